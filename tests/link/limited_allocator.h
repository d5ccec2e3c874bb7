#pragma once

#include "base/page_allocator.h"

namespace zinnia {

class LimitedAllocator final : public PageAllocator {
 public:
  uint8_t* allocate_page() override { return heap_.allocate_page(); }
  void free_page(uint8_t* page) override { heap_.free_page(page); }
  bool is_over_capacity() const override { return get_used_byte_count() > capacity_bytes; }
  uint64_t get_used_byte_count() const { return heap_.get_used_page_count() * kPageSize; }

  uint64_t capacity_bytes = UINT64_MAX;

 private:
  HeapPageAllocator heap_;
};

}  // namespace zinnia
