#pragma once

#include <absl/container/flat_hash_map.h>

#include "stream/byte_queue.h"
#include "tunnel/inbox.h"

namespace zinnia {

// Whether a section that starts with `type` has packets. A kLinkSkip may announce their arrival
// times, and a turn sends its watermark messages first.
inline bool precedes_packets(MessageType type) {
  return type == MessageType::kLinkData || type == MessageType::kLinkSkip ||
         type == MessageType::kWatermarkQuery || type == MessageType::kWatermarkReport;
}

// Copies of received sections, grouped by slice in the order of each slice's first one. All slices
// share one sequential buffer, so that an arrival touches no memory of its slice.
class SectionQueue {
 public:
  // Beyond this size, copying a slice's sections costs more than loading the slice twice.
  static constexpr size_t kMaxBytesPerSlice = size_t{32} * 1024;

  using Handler = absl::FunctionRef<void(const SectionOrigin& origin, Bytes messages)>;

  struct Entry {
    SliceId slice_id = 0;
    // See precedes_packets().
    bool has_packets = false;
    // Of all sections that were offered to this entry.
    size_t byte_count = 0;
    // No section of this entry or a later one lies below these.
    uint64_t min_buffer_offset = 0;
    uint64_t min_section_number = 0;
    // The ends of a linked list, which is empty if the first is zero.
    uint64_t first_section_number = 0;
    uint64_t last_section_number = 0;
  };

  explicit SectionQueue(PageAllocator& allocator) : buffer_(allocator, 0) {}

  // Oldest first. Every change invalidates them.
  std::span<const Entry> get_entries() const { return {entries_.begin(), entries_.end()}; }
  bool is_empty() const { return entries_.empty(); }
  bool has_slice(SliceId slice_id) const;
  void visit_sections(const Entry& entry, Handler handler) const;
  // Loads most of what visit_sections() itself reads.
  void prefetch_list(const Entry& entry) const;

  // Copies a section. Once its slice's entry exceeds kMaxBytesPerSlice, the entry's sections and
  // this one go to `overflow_handler` instead.
  void push_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                    Handler overflow_handler);
  // Passes the sections of the oldest entry to `handler`, and removes the entry.
  void pop_entry(Handler handler);

 private:
  struct Section {
    SectionOrigin origin{};
    // In `buffer_`.
    Bytes messages;
    // Of the same slice, or zero.
    uint64_t next_number = 0;
  };

  void take_sections(Entry& entry, Handler handler);

  ByteQueue buffer_;
  // The elements of each are numbered consecutively.
  InlineQueue<Section, 1> sections_;
  InlineQueue<Entry, 1> entries_;
  uint64_t first_section_number_ = 1;
  uint64_t first_entry_number_ = 1;
  // Of each slice's latest entry.
  absl::flat_hash_map<SliceId, uint64_t> entry_numbers_;
};

// The value is invalid if `messages` is malformed.
inline MessageType get_first_message_type(Bytes messages) {
  return ByteReader(messages).read_object<MessageHeader>().type;
}

}  // namespace zinnia
