#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/page_allocator.h"
#include "base/working_set.h"

namespace zinnia {

// An array that grows by pages, so elements never move.
template <Plain T>
class PagedArray {
 public:
  explicit PagedArray(PageAllocator& allocator) : allocator_(&allocator) {}
  PagedArray(const PagedArray&) = delete;
  PagedArray& operator=(const PagedArray&) = delete;
  ~PagedArray() {
    while (free_last_page()) {
    }
  }

  // `allocator` must accept the present pages.
  void set_allocator(PageAllocator& allocator) { allocator_ = &allocator; }

  T& operator[](uint32_t index) const { return get_element(pages_.data(), index); }
  // Valid until the array grows.
  T* const* get_pages() const { return pages_.data(); }
  static T& get_element(T* const* pages, uint32_t index) {
    return pages[index / kPageLength][index % kPageLength];
  }
  uint32_t get_length() const { return length_; }
  size_t get_memory_bytes() const { return pages_.size() * kPageSize; }

  // Returns the index of a new, uninitialized element.
  uint32_t append_element() {
    if (length_ % kPageLength == 0) {
      pages_.push_back(reinterpret_cast<T*>(allocator_->allocate_page()));
    }
    return length_++;
  }

  // Removes the elements of the last page. Returns false if the array was empty.
  bool free_last_page() {
    if (pages_.empty()) {
      return false;
    }
    allocator_->free_page(reinterpret_cast<uint8_t*>(pages_.back()));
    pages_.pop_back();
    length_ = pages_.size() * kPageLength;
    return true;
  }

  void list_hot_memory(WorkingSet& set) const { set.add_storage(pages_); }

 private:
  static constexpr uint32_t kPageLength = kPageSize / sizeof(T);

  PageAllocator* allocator_;
  std::vector<T*> pages_;
  uint32_t length_ = 0;
};

}  // namespace zinnia
