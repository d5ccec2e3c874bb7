#include "switch/page_pool.h"

#include <algorithm>

#include "switch/page_arena.h"

namespace zinnia {
namespace {

// Covers the channel buffers that a replica needs at once when it becomes a primary.
constexpr size_t kMinReservePages = (size_t{3} << 20) / kPageSize;
// Covers 60 ms of a learner's copy at 1 GB/s.
constexpr size_t kMaxReservePages = (size_t{64} << 20) / kPageSize;

}  // namespace

uint8_t* PagePool::allocate_page() {
  ++used_count_;
  refill_reserve();
  if (free_pages_.empty()) {
    ++reserve_miss_count_;
    return PageArena::allocate_heap_page();
  }
  uint8_t* page = free_pages_.back();
  free_pages_.pop_back();
  min_free_count_ = std::min(min_free_count_, free_pages_.size());
  return unpoison_page(page);
}

void PagePool::free_page(uint8_t* page) {
  free_pages_.push_back(poison_page(page));
  min_used_count_ = std::min(min_used_count_, --used_count_);
}

bool PagePool::has_reserve() {
  refill_reserve();
  // The last quarter is kept for work that cannot wait.
  return free_pages_.size() >= compute_reserve_target() / 4;
}

void PagePool::set_expected_page_count(size_t page_count) {
  expected_count_ = std::min(page_count, kMaxReservePages);
  request_missing_pages(expected_count_ - std::min(expected_count_, used_count_));
}

void PagePool::add_pages(std::span<uint8_t* const> pages) {
  requested_count_ -= pages.size();
  free_pages_.insert(free_pages_.begin(), pages.begin(), pages.end());
}

PageList PagePool::take_surplus_pages() {
  const size_t target = used_count_ > 0 || has_demand_ ? compute_reserve_target() : expected_count_;
  PageList surplus = take_oldest_pages(min_free_count_ - std::min(min_free_count_, target));
  min_used_count_ = used_count_;
  min_free_count_ = free_pages_.size();
  has_demand_ = false;
  return surplus;
}

size_t PagePool::compute_reserve_target() const {
  const size_t growth = used_count_ - min_used_count_;
  return std::clamp(kMinReservePages + used_count_ / 4 + growth,
                    expected_count_ - std::min(expected_count_, used_count_), kMaxReservePages);
}

void PagePool::refill_reserve() {
  has_demand_ = true;
  request_missing_pages(compute_reserve_target());
}

void PagePool::request_missing_pages(size_t target) {
  const size_t available_count = free_pages_.size() + requested_count_;
  if (available_count < target * 3 / 4) {
    requested_count_ += target - available_count;
    request_pages_(target - available_count);
  }
}

PageList PagePool::take_oldest_pages(size_t count) {
  const auto end = free_pages_.begin() + static_cast<ptrdiff_t>(count);
  PageList pages(free_pages_.begin(), end);
  free_pages_.erase(free_pages_.begin(), end);
  std::ranges::for_each(pages, unpoison_page);
  return pages;
}

}  // namespace zinnia
