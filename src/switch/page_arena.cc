#include "switch/page_arena.h"

#include <sys/mman.h>

#include <bit>
#include <new>

#include "io/file_descriptor.h"

namespace zinnia {
namespace {

constexpr uint32_t kAllPagesFree = ~uint32_t{0};
static_assert(std::popcount(kAllPagesFree) == PageArena::kPagesPerHugePage);

constexpr size_t kKernelPageSize = 4096;
constexpr std::align_val_t kHeapPageAlignment{64};

}  // namespace

PageArena::PageArena()
    : size_(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / kHugePageSize * kHugePageSize),
      mapping_(mmap(nullptr, size_ + kHugePageSize, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  check_system_call(mapping_ == MAP_FAILED ? -1 : 0, "mmap of the page arena");
  base_ = static_cast<uint8_t*>(mapping_) + -reinterpret_cast<uintptr_t>(mapping_) % kHugePageSize;
  // The arena also works, with more TLB misses, where the kernel has no transparent huge pages.
  madvise(base_, size_, MADV_HUGEPAGE);
}

PageArena::~PageArena() { munmap(mapping_, size_ + kHugePageSize); }

uint8_t* PageArena::allocate_heap_page() {
  return static_cast<uint8_t*>(operator new(kPageSize, kHeapPageAlignment));
}

PageList PageArena::prepare_pages(size_t max_count) {
  PageList pages = take_pages(max_count);
  for (uint8_t* page : pages) {
    // A write fault locks only this mapping, whereas MADV_POPULATE_WRITE locks all of them.
    for (size_t offset = 0; offset < kPageSize; offset += kKernelPageSize) {
      page[offset] = 0;
    }
  }
  return pages;
}

PageList PageArena::take_pages(size_t max_count) {
  const std::lock_guard lock(mutex_);
  if (free_masks_.empty()) {
    if (huge_page_count_ == size_ / kHugePageSize) {
      return {allocate_heap_page()};
    }
    free_masks_[huge_page_count_++] = kAllPagesFree;
  }
  auto& [index, mask] = *free_masks_.begin();
  releasable_indexes_.erase(index);
  PageList pages;
  for (; mask != 0 && pages.size() < max_count; mask &= mask - 1) {
    pages.push_back(base_ + index * kHugePageSize + std::countr_zero(mask) * kPageSize);
  }
  if (mask == 0) {
    free_masks_.erase(free_masks_.begin());
  }
  return pages;
}

void PageArena::return_pages(std::span<uint8_t* const> pages) {
  const std::lock_guard lock(mutex_);
  for (uint8_t* page : pages) {
    const size_t offset = reinterpret_cast<uintptr_t>(page) - reinterpret_cast<uintptr_t>(base_);
    if (offset >= size_) {
      operator delete(page, kHeapPageAlignment);
      continue;
    }
    uint32_t& mask = free_masks_[offset / kHugePageSize];
    mask |= uint32_t{1} << (offset % kHugePageSize / kPageSize);
    if (mask == kAllPagesFree) {
      releasable_indexes_.insert(offset / kHugePageSize);
    }
  }
}

bool PageArena::release_huge_page() {
  const std::lock_guard lock(mutex_);
  if (releasable_indexes_.empty()) {
    return false;
  }
  const size_t index = releasable_indexes_.extract(std::prev(releasable_indexes_.end())).value();
  madvise(base_ + index * kHugePageSize, kHugePageSize, MADV_DONTNEED);
  return true;
}

}  // namespace zinnia
