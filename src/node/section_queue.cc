#include "node/section_queue.h"

namespace zinnia {
namespace {

// `entry_numbers_` is cleared above this size, because it keeps the IDs of removed slices.
constexpr size_t kMaxRememberedSliceCount = 4096;
constexpr size_t kPrefetchDistance = 2048;

}  // namespace

bool SectionQueue::has_slice(SliceId slice_id) const {
  if (is_empty()) {
    return false;
  }
  const auto number = entry_numbers_.find(slice_id);
  return number != entry_numbers_.end() && number->second >= first_entry_number_;
}

void SectionQueue::push_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                Handler overflow_handler) {
  const uint64_t section_number = first_section_number_ + sections_.size();
  uint64_t& entry_number = entry_numbers_[slice_id];
  if (entry_number < first_entry_number_) {
    entry_number = first_entry_number_ + entries_.size();
    entries_.push_back({.slice_id = slice_id,
                        .min_buffer_offset = buffer_.get_end(),
                        .min_section_number = section_number});
  }
  Entry& entry = entries_[entry_number - first_entry_number_];
  entry.byte_count += sizeof(Section) + messages.size();
  if (entry.byte_count > kMaxBytesPerSlice) {
    take_sections(entry, overflow_handler);
    overflow_handler(origin, messages);
    return;
  }
  const MutableBytes copy = buffer_.append_contiguous(messages.size());
  std::copy(messages.begin(), messages.end(), copy.begin());
  sections_.push_back({origin, copy});
  // A store that misses the cache holds up every later one.
  const uint64_t prefetch_end = buffer_.get_end() + kPrefetchDistance;
  buffer_.prefetch_range(prefetch_end - std::min(copy.size(), kPrefetchDistance), prefetch_end);
  prefetch_bytes(sections_.end(), 4 * sizeof(Section));
  if (entry.first_section_number == 0) {
    entry.first_section_number = section_number;
  } else {
    sections_[entry.last_section_number - first_section_number_].next_number = section_number;
  }
  entry.last_section_number = section_number;
  entry.has_packets |= precedes_packets(get_first_message_type(messages));
}

void SectionQueue::visit_sections(const Entry& entry, Handler handler) const {
  for (uint64_t number = entry.first_section_number; number != 0;) {
    const Section& section = sections_[number - first_section_number_];
    handler(section.origin, section.messages);
    number = section.next_number;
  }
}

void SectionQueue::prefetch_list(const Entry& entry) const {
  if (entry.first_section_number != 0) {
    for (const uint64_t number : {entry.first_section_number, entry.last_section_number}) {
      prefetch_bytes(&sections_[number - first_section_number_], 2 * sizeof(Section));
    }
  }
}

void SectionQueue::take_sections(Entry& entry, Handler handler) {
  visit_sections(entry, handler);
  entry.first_section_number = 0;
}

void SectionQueue::pop_entry(Handler handler) {
  take_sections(entries_.front(), handler);
  entries_.pop_front();
  ++first_entry_number_;
  while (!sections_.empty() &&
         (is_empty() || first_section_number_ < entries_.front().min_section_number)) {
    sections_.pop_front();
    ++first_section_number_;
  }
  buffer_.trim(is_empty() ? buffer_.get_end() : entries_.front().min_buffer_offset);
  if (is_empty() && entry_numbers_.size() > kMaxRememberedSliceCount) {
    entry_numbers_.clear();
  }
}

}  // namespace zinnia
