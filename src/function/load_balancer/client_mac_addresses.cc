#include "function/load_balancer/client_mac_addresses.h"

#include <algorithm>

#include "function/common/identification_allocator.h"
#include "function/common/mix_hash.h"

namespace zinnia {
namespace {

constexpr uint32_t kAttemptCount = 16;

uint64_t make_key(uint8_t index) { return IdentificationAllocator::kCounterCount + index; }

}  // namespace

ClientMacAddresses::PairTable& ClientMacAddresses::prepare_table() {
  if (pairs_.get_entry_count() != 0) {
    return pairs_;
  }
  for (uint64_t key = make_key(1); key <= make_key(UINT8_MAX); ++key) {
    if (const auto entry = level_2_pairs_.find_stored_entry(key)) {
      pairs_.write_entry({}, key, entry->value, kNoDeadline);
      level_2_pairs_.erase_entry(entry);
    }
  }
  return pairs_;
}

uint8_t ClientMacAddresses::record_addresses(Bytes frame) {
  const auto pair = load<AddressPair>(frame.data());
  if (pair == AddressPair{}) {
    return 0;
  }
  PairTable& table = prepare_table();
  const uint32_t hash = mix_hash(load<uint64_t>(pair.data()), load<uint32_t>(&pair[8]));
  for (uint32_t attempt = 1;; ++attempt) {
    const uint8_t index = 1 + mix_hash(hash, attempt) % UINT8_MAX;
    const auto entry = table.find_stored_entry(make_key(index));
    if (entry && entry->value == pair) {
      return index;
    }
    if (!entry || attempt == kAttemptCount) {
      table.write_entry(entry, make_key(index), pair, kNoDeadline);
      return index;
    }
  }
}

auto ClientMacAddresses::find_pair(uint8_t index) const -> PairTable::Reference {
  return (pairs_.get_entry_count() != 0 ? pairs_ : level_2_pairs_)
      .find_stored_entry(make_key(index));
}

void ClientMacAddresses::append_addresses(uint8_t index, ByteVector& output) const {
  if (const auto entry = find_pair(index)) {
    append_object(output, entry->value);
  }
}

void ClientMacAddresses::write_reply_addresses(uint8_t index, MutableBytes frame) const {
  if (const auto entry = find_pair(index)) {
    const AddressPair& pair = entry->value;
    std::ranges::rotate_copy(pair, pair.begin() + pair.size() / 2, frame.begin());
  }
}

}  // namespace zinnia
