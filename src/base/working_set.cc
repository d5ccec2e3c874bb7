#include "base/working_set.h"

#include <span>
#include <utility>

namespace zinnia {
namespace {

constexpr size_t kMaxPrefetchBytes = 4096;
constexpr intptr_t kOffsetUnit = 8;

uintptr_t get_line_begin(const void* pointer) {
  return reinterpret_cast<uintptr_t>(pointer) / kCacheLineSize * kCacheLineSize;
}

}  // namespace

void prefetch_bytes(const void* begin, size_t size) {
  const uintptr_t end = reinterpret_cast<uintptr_t>(begin) + std::min(size, kMaxPrefetchBytes);
  for (uintptr_t line = get_line_begin(begin); line < end; line += kCacheLineSize) {
    // GCC removes the calls of a function that contains only __builtin_prefetch().
    asm volatile("prefetcht0 (%0)" : : "r"(line));
  }
}

void WorkingSet::add_range(const void* begin, size_t size) {
  const uintptr_t end = reinterpret_cast<uintptr_t>(begin) + size;
  for (uintptr_t line = get_line_begin(begin);
       size != 0 && line < end && line_count_ < kMaxLineCount; line += kCacheLineSize) {
    const intptr_t offset = static_cast<intptr_t>(line - get_line_begin(this)) / kOffsetUnit;
    // Consecutive additions often share a line.
    if (std::in_range<int32_t>(offset) &&
        (line_count_ == 0 || offsets_[line_count_ - 1] != offset)) {
      offsets_[line_count_++] = static_cast<int32_t>(offset);
    }
  }
}

void WorkingSet::prefetch_lines() const {
  for (size_t group = 0; group < line_count_; group += kGroupSize) {
#pragma GCC unroll 4
    for (const intptr_t offset : std::span(offsets_).subspan(group).first<kGroupSize>()) {
      asm volatile("prefetcht0 (%0,%1,%c2)" : : "r"(this), "r"(offset), "i"(kOffsetUnit));
    }
  }
}

}  // namespace zinnia
