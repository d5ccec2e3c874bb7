#include "state/slot_array.h"

namespace zinnia {

SlotArray::SlotArray(PageAllocator& allocator, size_t entry_size)
    : allocator_(&allocator), entry_size_(entry_size), slots_per_page_(kPageSize / entry_size) {}

SlotArray::~SlotArray() {
  while (free_last_page()) {
  }
}

Slot SlotArray::allocate_in_next_group() {
  while (first_free_word_ < full_pages_.size() && full_pages_[first_free_word_] == ~uint64_t{0}) {
    ++first_free_word_;
  }
  uint32_t page_number = first_free_word_ * 64;
  if (first_free_word_ < full_pages_.size()) {
    page_number += std::countr_one(full_pages_[first_free_word_]);
  }
  if (page_number == kMaxPageCount) {
    return kNoSlot;
  }
  prepare_slot(get_first_slot(page_number));
  Page& page = pages_[page_number];
  while (page.groups[page.first_free_group].occupied == ~uint64_t{0}) {
    ++page.first_free_group;
  }
  open_group_ = get_first_slot(page_number) + page.first_free_group * kSlotsPerGroup;
  const Slot slot = open_group_ + std::countr_one(page.groups[page.first_free_group].occupied);
  occupy_slot(slot);
  return slot;
}

bool SlotArray::free_last_page() {
  if (pages_.empty()) {
    return false;
  }
  if (pages_.back().entries != nullptr) {
    free_entries(pages_.back());
  }
  if (pages_.back().groups != nullptr) {
    memory_bytes_ -= get_group_count() * sizeof(SlotGroup);
  }
  pages_.pop_back();
  return true;
}

void SlotArray::create_metadata(uint32_t page_number) {
  if (page_number >= pages_.size()) {
    pages_.resize(page_number + 1);
    full_pages_.resize(page_number / 64 + 1);
  }
  pages_[page_number].groups = std::make_unique<SlotGroup[]>(get_group_count());
  memory_bytes_ += get_group_count() * sizeof(SlotGroup);
}

void SlotArray::free_entries(Page& page) {
  allocator_->free_page(page.entries);
  page.entries = nullptr;
  page.earliest_deadline = kNoDeadline;
  memory_bytes_ -= kPageSize;
}

}  // namespace zinnia
