#include "replication/output_copies.h"

#include <optional>
#include <utility>

namespace zinnia {
namespace {

constexpr Duration kRateWindow = 1s;
// Bounds a follower's memory for one link while the receiver does not acknowledge.
constexpr uint64_t kMaxCopyBytes = uint64_t{256} * 1024;

// Returns the size of the first whole records of `records` that leave at most `max_remainder`
// bytes, or nullopt if one of them is truncated.
std::optional<size_t> measure_leading_records(Bytes records, size_t max_remainder) {
  ByteReader reader(records);
  while (!reader.has_failed() && reader.get_remaining().size() > max_remainder) {
    reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>()));
  }
  return reader.has_failed() ? std::nullopt
                             : std::optional(records.size() - reader.get_remaining().size());
}

}  // namespace

void OutputCopies::write_outputs(LinkId link_id, const ByteQueue& queue, uint64_t begin, Time now,
                                 ByteVector& record) {
  Link& link = links_[link_id];
  if (link.window_start == kNever || now - link.window_start >= kRateWindow) {
    link.is_light =
        link.window_start == kNever ? link.is_light : link.window_bytes <= max_bytes_per_s_;
    link.window_start = now;
    link.window_bytes = 0;
  }
  link.end = queue.get_end();
  const size_t size = link.end - begin;
  link.window_bytes += size;
  link.is_light &= link.window_bytes <= max_bytes_per_s_;
  if (!link.is_light || queue.get_size() > kMaxCopyBytes) {
    append_object(record, kNotCopied);
    return;
  }
  append_object(record, static_cast<uint32_t>(queue.get_size()));
  record.resize(record.size() + size);
  queue.read(begin, MutableBytes(record).last(size));
}

bool OutputCopies::apply_outputs(LinkId link_id, uint64_t begin, uint64_t end, ByteReader& reader) {
  const auto queue_size = reader.read_object<uint32_t>();
  Link& link = links_[link_id];
  if (queue_size == kNotCopied || link.end != begin) {
    link.records = ByteVector();
  }
  link.is_light = queue_size != kNotCopied;
  link.window_start = kNever;
  link.end = end;
  if (!link.is_light) {
    return true;
  }
  const Bytes records = reader.read_bytes(end - begin);
  if (reader.has_failed() || queue_size > kMaxCopyBytes || !measure_leading_records(records, 0)) {
    links_.erase(link_id);
    return false;
  }
  append_bytes(link.records, records);
  const size_t acknowledged_size = measure_leading_records(link.records, queue_size).value_or(0);
  link.records.erase(link.records.begin(),
                     link.records.begin() + static_cast<ptrdiff_t>(acknowledged_size));
  if (link.records.capacity() > kPageSize + 4 * link.records.size()) {
    link.records.shrink_to_fit();
  }
  return true;
}

void OutputCopies::retain_links(const std::map<LinkId, uint64_t>& output_cursors) {
  std::erase_if(links_, [&](const auto& entry) {
    const auto cursor = output_cursors.find(entry.first);
    return cursor == output_cursors.end() || cursor->second != entry.second.end;
  });
}

ByteVector OutputCopies::take_records(LinkId link_id) {
  const auto entry = links_.find(link_id);
  return entry == links_.end() ? ByteVector() : std::exchange(entry->second.records, {});
}

void OutputCopies::list_hot_memory(WorkingSet& set) const {
  set.add_entries(links_);
  for (const auto& [link_id, link] : links_) {
    set.add_storage(link.records);
  }
}

}  // namespace zinnia
