#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/inline_queue.h"

namespace zinnia {

// The addresses that one packet's processing reads. Code finds them by following pointers, one
// cache miss after another; a flat list loads them in parallel. The addresses are never
// dereferenced, so an outdated or incomplete list costs only time. See journal/thin-slices.md.
//
// A class takes part with a method `list_hot_memory(WorkingSet&) const`, which adds the heap blocks
// that the object owns. The object's own bytes are added by its owner.
class WorkingSet {
 public:
  // Limits the cost of prefetch_lines(). Later additions are ignored.
  static constexpr size_t kMaxLineCount = 512;

  void clear() {
    ranges_.clear();
    line_count_ = 0;
  }

  void add_range(const void* begin, size_t size) {
    add_addresses(reinterpret_cast<uintptr_t>(begin), size);
  }

  // Adds the object that `pointer` owns, if any, and its heap blocks.
  template <typename Pointer>
  void add_owned(const Pointer& pointer) {
    if (pointer != nullptr && line_count_ < kMaxLineCount) {
      add_range(&*pointer, sizeof(*pointer));
      pointer->list_hot_memory(*this);
    }
  }

  // Adds the start of a vector's storage, which an empty vector is about to use.
  template <typename Vector>
  void add_storage(const Vector& vector) {
    const size_t count = std::min(std::max<size_t>(vector.size(), 1), vector.capacity());
    add_range(static_cast<const void*>(vector.data()),
              std::min(count * sizeof(*vector.data()), kMaxStorageBytes));
  }

  template <typename T, size_t kInlineCount>
  void add_storage(const InlineQueue<T, kInlineCount>& queue) {
    // The elements of a longer queue keep moving.
    if (!queue.is_inline() && queue.size() <= kInlineCount) {
      add_range(queue.begin(), sizeof(T));
    }
  }

  // Adds a map's entries, each with the node header or control bytes that may precede it.
  template <typename Map>
  void add_entries(const Map& map) {
    for (auto entry = map.begin(); entry != map.end() && line_count_ < kMaxLineCount; ++entry) {
      add_addresses(reinterpret_cast<uintptr_t>(&*entry) - kNodeHeaderSize,
                    kNodeHeaderSize + sizeof(*entry));
    }
  }

  // Adds the entries of a map of owning pointers, and what they own.
  template <typename Map>
  void add_owned_values(const Map& map) {
    add_entries(map);
    for (auto entry = map.begin(); entry != map.end() && line_count_ < kMaxLineCount; ++entry) {
      add_owned(entry->second);
    }
  }

  void prefetch_lines() const;

 private:
  static constexpr size_t kLineSize = 64;
  static constexpr size_t kMaxStorageBytes = 4 * kLineSize;
  static constexpr size_t kNodeHeaderSize = 32;

  void add_addresses(uintptr_t begin, size_t size) {
    const size_t count = std::min({(begin % kLineSize + size + kLineSize - 1) / kLineSize,
                                   kLineSize - 1, kMaxLineCount - line_count_});
    if (size > 0 && count > 0) {
      ranges_.push_back(begin - begin % kLineSize + count);
      line_count_ += count;
    }
  }

  // Each is the address of a cache line plus a number of lines, which is below kLineSize.
  std::vector<uintptr_t> ranges_;
  size_t line_count_ = 0;
};

}  // namespace zinnia
