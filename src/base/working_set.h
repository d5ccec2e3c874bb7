#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/inline_queue.h"

namespace zinnia {

inline constexpr size_t kCacheLineSize = 64;

// Starts to load the beginning of a range. The CPU's own prefetcher takes over on a longer one.
void prefetch_bytes(const void* begin, size_t size);

// The same for the members of one object from `first` to `last`.
template <typename First, typename Last>
[[gnu::always_inline]] inline void prefetch_members(const First& first, const Last& last) {
  const auto* end = reinterpret_cast<const uint8_t*>(&last + 1);
#pragma GCC unroll 16
  for (const auto* line = reinterpret_cast<const uint8_t*>(&first); line < end;
       line += kCacheLineSize) {
    __builtin_prefetch(line);
  }
  __builtin_prefetch(end - 1);
}

// The addresses that a turn or a commit reads. Code finds them by following pointers, one
// cache miss after another; a flat list loads them in parallel. The addresses are never
// dereferenced, so an outdated or incomplete list costs only time. See journal/thin-slices.md.
//
// A class takes part with a method `list_hot_memory(WorkingSet&) const`, which adds the members and
// heap blocks that each turn reads.
class WorkingSet {
 public:
  // Limits the cost of prefetch_lines(). Later additions are ignored.
  static constexpr size_t kMaxLineCount = 124;

  void clear() { line_count_ = 0; }

  void add_range(const void* begin, size_t size);

  // Adds the members of one object from `first` to `last`.
  template <typename First, typename Last>
  void add_members(const First& first, const Last& last) {
    add_range(&first, reinterpret_cast<uintptr_t>(&last + 1) - reinterpret_cast<uintptr_t>(&first));
  }
  template <typename T>
  void add_object(const T& object) {
    add_range(&object, sizeof(object));
  }

  // Adds the start of a vector's storage, which an empty vector is about to use.
  template <typename Vector>
  void add_storage(const Vector& vector) {
    const size_t count = std::min(std::max<size_t>(vector.size(), 1), vector.capacity());
    add_range(static_cast<const void*>(vector.data()),
              std::min(count * sizeof(*vector.data()), kMaxStorageBytes));
  }

  // The elements of a long queue keep moving, and are left out.
  template <typename T, size_t kInlineCount>
  void add_storage(const InlineQueue<T, kInlineCount>& queue) {
    if (queue.capacity() > kInlineCount && queue.capacity() * sizeof(T) <= kMaxStorageBytes) {
      add_range(queue.get_storage(), queue.capacity() * sizeof(T));
    }
  }

  void prefetch_lines() const;

 private:
  static constexpr size_t kMaxStorageBytes = 6 * kCacheLineSize;

  // prefetch_lines() takes this many lines per iteration.
  static constexpr size_t kGroupSize = 4;
  static_assert(kMaxLineCount % kGroupSize == 0);

  alignas(kCacheLineSize) uint32_t line_count_ = 0;
  // From this object, in units of 8 bytes. A line that is too distant for that is omitted.
  std::array<int32_t, kMaxLineCount> offsets_{};
};

}  // namespace zinnia
