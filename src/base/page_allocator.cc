#include "base/page_allocator.h"

#include <new>

namespace zinnia {
namespace {
constexpr std::align_val_t kAlignment{64};
}

HeapPageAllocator::~HeapPageAllocator() {
  for (uint8_t* page : free_pages_) {
    ::operator delete(page, kAlignment);
  }
}

uint8_t* HeapPageAllocator::allocate_page() {
  ++used_page_count_;
  if (free_pages_.empty()) {
    return static_cast<uint8_t*>(::operator new(kPageSize, kAlignment));
  }
  uint8_t* page = free_pages_.back();
  free_pages_.pop_back();
  return unpoison_page(page);
}

void HeapPageAllocator::free_page(uint8_t* page) {
  --used_page_count_;
  free_pages_.push_back(poison_page(page));
}

}  // namespace zinnia
