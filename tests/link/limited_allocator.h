#pragma once

#include <algorithm>

#include "base/page_allocator.h"

namespace zinnia {

class LimitedAllocator final : public PageAllocator {
 public:
  uint8_t* allocate_page() override { return heap_.allocate_page(); }
  void free_page(uint8_t* page) override { heap_.free_page(page); }
  uint64_t count_free_bytes() const override {
    return capacity_bytes - std::min(capacity_bytes, get_used_byte_count());
  }
  uint64_t get_used_byte_count() const { return heap_.get_used_page_count() * kPageSize; }

  uint64_t capacity_bytes = UINT64_MAX;

 private:
  HeapPageAllocator heap_;
};

}  // namespace zinnia
