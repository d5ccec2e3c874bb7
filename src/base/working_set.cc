#include "base/working_set.h"

#include <span>

namespace zinnia {
namespace {

constexpr size_t kMaxPrefetchBytes = 4096;

uintptr_t get_line_begin(uintptr_t address) { return address - address % kCacheLineSize; }

uintptr_t get_range_end(uintptr_t range) {
  return get_line_begin(range) + range % kCacheLineSize * kCacheLineSize;
}

[[gnu::always_inline]] inline void prefetch_addresses(uintptr_t begin, uintptr_t end) {
  for (begin = get_line_begin(begin); begin < end; begin += kCacheLineSize) {
    // GCC removes the calls of a function that contains only __builtin_prefetch().
    asm volatile("prefetcht0 (%0)" : : "r"(begin));
  }
}

}  // namespace

void prefetch_bytes(const void* begin, size_t size) {
  const auto address = reinterpret_cast<uintptr_t>(begin);
  prefetch_addresses(address, address + std::min(size, kMaxPrefetchBytes));
}

void WorkingSet::add_range(const void* begin, size_t size) {
  uintptr_t first_line = get_line_begin(reinterpret_cast<uintptr_t>(begin));
  const uintptr_t end = reinterpret_cast<uintptr_t>(begin) + size;
  if (size == 0 || is_full()) {
    return;
  }
  // Consecutive additions often share a line.
  if (const uintptr_t last = range_count_ > 0 ? ranges_[range_count_ - 1] : 0;
      first_line >= get_line_begin(last)) {
    first_line = std::max(first_line, get_range_end(last));
  }
  if (first_line < end) {
    const size_t count = std::min({(end - first_line + kCacheLineSize - 1) / kCacheLineSize,
                                   kCacheLineSize - 1, kMaxLineCount - line_count_});
    ranges_[range_count_++] = first_line + count;
    line_count_ += count;
  }
}

void WorkingSet::prefetch_lines() const {
  for (const uintptr_t range : std::span(ranges_).first(range_count_)) {
    prefetch_addresses(range, get_range_end(range));
  }
}

}  // namespace zinnia
