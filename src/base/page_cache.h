#pragma once

#include "base/page_allocator.h"

namespace zinnia {

// Reuses the same few pages for bytes that live for about one poll, so that they stay in the CPU's
// cache. In one free list they would be exchanged with the pages of retained packets, which do not.
class PageCache final : public PageAllocator {
 public:
  static constexpr size_t kMaxPageCount = 16;

  explicit PageCache(PageAllocator& allocator) : allocator_(allocator) {}
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache() override { release_pages(); }

  uint8_t* allocate_page() override {
    if (free_pages_.empty()) {
      return allocator_.allocate_page();
    }
    uint8_t* page = free_pages_.back();
    free_pages_.pop_back();
    return unpoison_page(page);
  }

  void free_page(uint8_t* page) override {
    free_pages_.size() < kMaxPageCount ? free_pages_.push_back(poison_page(page))
                                       : allocator_.free_page(page);
  }

  // Returns the unused pages to the underlying allocator.
  void release_pages() {
    for (uint8_t* page : free_pages_) {
      allocator_.free_page(page);
    }
    free_pages_.clear();
  }

 private:
  PageAllocator& allocator_;
  std::vector<uint8_t*> free_pages_;
};

}  // namespace zinnia
