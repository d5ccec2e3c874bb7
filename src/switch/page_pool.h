#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "base/page_allocator.h"

namespace zinnia {

using PageList = std::vector<uint8_t*>;

// The packet thread's page allocator: a LIFO list of resident pages, which a PageArena on the
// control thread refills ahead of use. Not thread-safe.
//
// The reserve follows the number of pages in use and its recent growth. An idle switch keeps only
// the pages that its endpoints need for their first packets. If the reserve runs out, pages
// come from the heap and are first touched by the caller.
class PagePool final : public PageAllocator {
 public:
  // `request_pages` must arrange for add_pages() to be called later with that many pages in total.
  explicit PagePool(std::function<void(size_t page_count)> request_pages)
      : request_pages_(std::move(request_pages)) {}

  uint8_t* allocate_page() override;
  void free_page(uint8_t* page) override;
  bool has_reserve() override;
  uint64_t count_free_bytes() const override {
    return capacity_bytes_ - std::min(capacity_bytes_, used_count_ * kPageSize);
  }

  void set_capacity(uint64_t byte_count) { capacity_bytes_ = byte_count; }

  // The reserve covers a sudden growth to `page_count` pages in use.
  void set_expected_page_count(size_t page_count);

  // Counts `page_count` pages that a CopyThread has taken from the arena, and that free_page() may
  // get. It is negative if that thread has returned more.
  void adopt_pages(int64_t page_count) {
    used_count_ += page_count;
    // They predict no demand for the reserve.
    min_used_count_ = std::min(used_count_, min_used_count_ + std::max<int64_t>(page_count, 0));
  }

  void add_pages(std::span<uint8_t* const> pages);

  // Call about once a second. Removes the pages that exceed the reserve and have stayed free since
  // the previous call, for PageArena::return_pages().
  PageList take_surplus_pages();
  // Removes every free page, for shutdown.
  PageList take_free_pages() { return take_oldest_pages(free_pages_.size()); }

  size_t get_used_page_count() const { return used_count_; }
  // The number of pages allocated while the reserve was empty.
  uint64_t get_reserve_miss_count() const { return reserve_miss_count_; }

 private:
  size_t compute_reserve_target() const;
  void refill_reserve();
  void request_missing_pages(size_t target);
  PageList take_oldest_pages(size_t count);

  std::function<void(size_t)> request_pages_;
  // The most recently freed page is at the back.
  std::deque<uint8_t*> free_pages_;
  uint64_t capacity_bytes_ = UINT64_MAX;
  size_t used_count_ = 0;
  size_t expected_count_ = 0;
  size_t requested_count_ = 0;
  uint64_t reserve_miss_count_ = 0;
  // These three describe the time since the last take_surplus_pages().
  size_t min_used_count_ = 0;
  size_t min_free_count_ = 0;
  bool has_demand_ = false;
};

}  // namespace zinnia
