#pragma once

#include <absl/container/inlined_vector.h>

#include "runtime/watchers.h"
#include "stream/byte_queue.h"
#include "tunnel/wire.h"

namespace zinnia {

// The retained part of a link's stream, of which this switch may lack some ranges: the holes. All
// offsets are record boundaries.
class SparseQueue {
 public:
  SparseQueue(PageAllocator& allocator, uint64_t begin) : bytes_(allocator, begin) {}

  uint64_t get_begin() const { return bytes_.get_begin(); }
  uint64_t get_end() const { return bytes_.get_end(); }
  // Only the bytes outside the holes may be read.
  const ByteQueue& get_bytes() const { return bytes_; }
  // Ascending, and not adjacent.
  std::span<const ByteRange> get_holes() const { return holes_; }
  bool overlaps_hole(ByteRange range) const;

  // Returns the first range without a hole from `offset` on. It is empty only at the end.
  ByteRange find_known_range(uint64_t offset) const;

  void append_record(Bytes body) { bytes_.append_record(body); }
  void append_records(Bytes records) { bytes_.append(records); }

  // Appends a hole if `offset` is above the end.
  void extend(uint64_t offset) {
    if (offset > get_end()) {
      append_hole(offset);
    }
  }

  // Stores the whole `records` that start at `offset`, except those below the beginning.
  void fill(uint64_t offset, Bytes records);

  // Frees everything below `offset`, or all of the queue if that is above the end.
  void trim(uint64_t offset) {
    offset = std::min(offset, get_end());
    if (offset > get_begin()) {
      bytes_.trim(offset);
      if (!holes_.empty()) {
        remove_holes({0, offset});
      }
    }
  }

  // Discards everything from `offset` on.
  void truncate(uint64_t offset);

  // For a vswitch: the log holds literally all that the queue has above this offset and the holes.
  uint64_t get_edit_end() const { return std::min(edit_end_, get_end()); }
  void raise_edit_end(uint64_t offset) { edit_end_ = std::max(edit_end_, offset); }

  // They are enqueued whenever a hole grows, or a part of one is filled or freed.
  Watchers& get_watchers() { return watchers_; }

 private:
  void append_hole(uint64_t end);
  void remove_holes(ByteRange range);

  ByteQueue bytes_;
  absl::InlinedVector<ByteRange, 1> holes_;
  uint64_t edit_end_ = 0;
  Watchers watchers_;
};

}  // namespace zinnia
