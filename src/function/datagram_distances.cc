#include "function/datagram_distances.h"

namespace zinnia {
namespace {

constexpr FeatureLevel kDatagramDistanceLevel = 5;

DatagramKey make_sender_key(DatagramKey key) {
  key.identification = 0;
  key.chunk_index = 1;
  return key;
}

}  // namespace

uint32_t DatagramDistances::get_distance(const DatagramKey& key) const {
  const auto datagram = counts_.find_stored_entry(key);
  const auto sender = counts_.find_stored_entry(make_sender_key(key));
  return datagram && sender ? sender->value.started_count - datagram->value.started_count : 0;
}

void DatagramDistances::count_started_datagram(const DatagramKey& key) {
  if (const auto sender = counts_.find_stored_entry(make_sender_key(key))) {
    counts_.update_entry(sender, {sender->value.started_count + 1, sender->value.incomplete_count},
                         kNoDeadline);
  }
}

void DatagramDistances::record_fragment(const DatagramKey& key) {
  if (key.network_protocol != NetworkProtocol::kIpv4 ||
      store_.get_feature_level() < kDatagramDistanceLevel) {
    return;
  }
  const auto datagram = counts_.find_stored_entry(key);
  const auto sender = counts_.find_stored_entry(make_sender_key(key));
  Count count = sender ? sender->value : Count{};
  if (!datagram) {
    ++count.incomplete_count;
    counts_.write_entry(sender, make_sender_key(key), count, kNoDeadline);
  }
  counts_.write_entry(datagram, key, {count.started_count}, kNoDeadline);
}

void DatagramDistances::erase_datagram(const DatagramKey& key) {
  const auto datagram = counts_.find_stored_entry(key);
  if (!datagram) {
    return;
  }
  counts_.erase_entry(datagram);
  const auto sender = counts_.find_stored_entry(make_sender_key(key));
  if (sender && sender->value.incomplete_count > 1) {
    counts_.update_entry(sender, {sender->value.started_count, sender->value.incomplete_count - 1},
                         kNoDeadline);
  } else if (sender) {
    counts_.erase_entry(sender);
  }
}

}  // namespace zinnia
