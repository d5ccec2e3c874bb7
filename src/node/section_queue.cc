#include "node/section_queue.h"

namespace zinnia {
namespace {

void take_sections(SectionQueue::Entry& entry, SectionQueue::Handler handler) {
  for (const Bytes section : entry.sections) {
    handler(load<SectionOrigin>(section.data()), section.subspan(sizeof(SectionOrigin)));
  }
  entry.sections.clear();
}

}  // namespace

void SectionQueue::push_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                Handler overflow_handler) {
  const auto [number, is_new] = numbers_.try_emplace(slice_id, popped_count_ + entries_.size());
  if (is_new) {
    entries_.push_back({.slice_id = slice_id, .buffer_offset = buffer_.get_end()});
  }
  Entry& entry = entries_[number->second - popped_count_];
  const size_t size = sizeof(origin) + messages.size();
  entry.byte_count += size;
  if (entry.byte_count > kMaxBytesPerSlice) {
    take_sections(entry, overflow_handler);
    overflow_handler(origin, messages);
    return;
  }
  const MutableBytes section = buffer_.append_contiguous(size);
  store(section.data(), origin);
  std::copy(messages.begin(), messages.end(), section.data() + sizeof(origin));
  entry.sections.push_back(section);
  entry.has_packets |= get_first_message_type(messages) == MessageType::kLinkData;
}

void SectionQueue::pop_entry(Handler handler) {
  take_sections(entries_.front(), handler);
  numbers_.erase(entries_.front().slice_id);
  entries_.pop_front();
  ++popped_count_;
  buffer_.trim(entries_.empty() ? buffer_.get_end() : entries_.front().buffer_offset);
}

}  // namespace zinnia
