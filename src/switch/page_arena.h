#pragma once

#include <map>
#include <mutex>
#include <set>

#include "switch/page_pool.h"

namespace zinnia {

// The control thread's side of a PagePool. It carves pages from transparent huge pages, faults them
// in, and gives unused huge pages back to the kernel. Each call handles one huge page, so that
// control messages are served in between. Thread-safe.
class PageArena {
 public:
  static constexpr size_t kHugePageSize = size_t{2} << 20;
  static constexpr size_t kPagesPerHugePage = kHugePageSize / kPageSize;

  // Reserves address space for the machine's physical memory, so that no later call changes the
  // process's mappings: that would take a lock which the packet thread's heap also needs.
  PageArena();
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;
  ~PageArena();

  // Returns a page outside any arena, which return_pages() accepts too.
  static uint8_t* allocate_heap_page();

  // Returns from 1 to `max_count` resident pages, lowest addresses first.
  PageList prepare_pages(size_t max_count);
  void return_pages(std::span<uint8_t* const> pages);
  // Gives back one huge page whose pages have all been returned. Returns false if there is none.
  bool release_huge_page();

 private:
  PageList take_pages(size_t max_count);

  size_t size_;
  void* mapping_;
  uint8_t* base_;
  // Guards the rest. It is not held across a page fault.
  std::mutex mutex_;
  size_t huge_page_count_ = 0;
  // By huge page index: one bit for each free page. Huge pages without a free page are absent.
  std::map<size_t, uint32_t> free_masks_;
  // Huge pages that are resident and entirely free.
  std::set<size_t> releasable_indexes_;
};

}  // namespace zinnia
