#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/page_allocator.h"
#include "base/working_set.h"
#include "state/deadline.h"
#include "state/slot.h"

namespace zinnia {

inline constexpr uint32_t kSlotsPerGroup = 64;
inline constexpr size_t kMinEntrySize = kPageSize >> kSlotIndexBits;
// Limits a table to 4 GiB of entries.
inline constexpr uint32_t kMaxPageCount = 1 << 16;

// Metadata of 64 consecutive slots, one bit per slot.
struct SlotGroup {
  uint64_t occupied = 0;
  // Already in the change set that is being written, and zero at other times.
  uint64_t dirty = 0;
  // Changed by the log while this replica was a learner.
  uint64_t touched = 0;
  // No deadline in the group is earlier.
  Tick earliest_deadline = kNoDeadline;
};

inline uint64_t get_slot_bit(Slot slot) { return uint64_t{1} << (slot % kSlotsPerGroup); }
inline uint32_t get_page_number(Slot slot) { return slot >> kSlotIndexBits; }
inline Slot get_first_slot(uint32_t page_number) { return page_number << kSlotIndexBits; }

[[gnu::always_inline]] inline void prefetch_entry(const uint8_t* entry, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  __builtin_prefetch(entry);
  // An entry of 16, 32 or 64 bytes is within one cache line.
  if (size > kCacheLineSize || (size & (size - 1)) != 0) {
    __builtin_prefetch(entry + size - 1);
  }
}

// Fixed-size entries in stable slots. Only pages with an occupied slot hold memory, and pages are
// never zeroed. The free slots follow from the occupied ones, so a follower needs no allocator
// state from its primary.
class SlotArray {
 public:
  SlotArray(PageAllocator& allocator, size_t entry_size);
  SlotArray(const SlotArray&) = delete;
  SlotArray& operator=(const SlotArray&) = delete;
  ~SlotArray();

  // `allocator` must accept the present pages.
  void set_allocator(PageAllocator& allocator) { allocator_ = &allocator; }

  bool is_valid_slot(Slot slot) const {
    return get_page_number(slot) < kMaxPageCount && get_index(slot) < slots_per_page_;
  }
  // Creates the metadata of a valid slot's page if it is missing.
  void prepare_slot(Slot slot) {
    if (!has_metadata(slot)) {
      create_metadata(get_page_number(slot));
    }
  }
  bool has_metadata(Slot slot) const {
    const uint32_t number = get_page_number(slot);
    return number < pages_.size() && pages_[number].groups != nullptr;
  }

  // Occupies and returns the lowest free slot, or returns kNoSlot if kMaxPageCount pages are full.
  Slot allocate_slot() {
    if (open_group_ != kNoSlot) [[likely]] {
      Page& page = pages_[get_page_number(open_group_)];
      uint64_t& occupied = get_group(open_group_).occupied;
      if (occupied != ~uint64_t{0} && page.occupied_count + 1U < slots_per_page_) [[likely]] {
        const Slot slot = open_group_ + std::countr_one(occupied);
        occupied |= occupied + 1;
        ++page.occupied_count;
        ++occupied_count_;
        return slot;
      }
    }
    return allocate_in_next_group();
  }

  // The following functions require a prepared slot.
  SlotGroup& get_group(Slot slot) const {
    return pages_[get_page_number(slot)].groups[get_index(slot) / kSlotsPerGroup];
  }
  bool is_occupied(Slot slot) const { return (get_group(slot).occupied & get_slot_bit(slot)) != 0; }
  bool is_page_empty(Slot slot) const { return pages_[get_page_number(slot)].entries == nullptr; }
  // Requires a page that is not empty.
  uint8_t* get_entry(Slot slot) const { return get_entry(slot, entry_size_); }
  // For a caller that has the entry size as a constant.
  uint8_t* get_entry(Slot slot, size_t entry_size) const {
    return pages_[get_page_number(slot)].entries + get_index(slot) * entry_size;
  }
  void occupy_slot(Slot slot) {
    const uint32_t page_number = get_page_number(slot);
    Page& page = pages_[page_number];
    if (page.entries == nullptr) [[unlikely]] {
      page.entries = allocator_->allocate_page();
      memory_bytes_ += kPageSize;
    }
    get_group(slot).occupied |= get_slot_bit(slot);
    ++occupied_count_;
    if (++page.occupied_count == slots_per_page_) {
      full_pages_[page_number / 64] |= uint64_t{1} << (page_number % 64);
    }
  }
  // Frees the `count` occupied slots in the group of `slot` that have a bit in `bits`.
  void release_slots(Slot slot, uint64_t bits, uint32_t count) {
    const uint32_t page_number = get_page_number(slot);
    Page& page = pages_[page_number];
    get_group(slot).occupied &= ~bits;
    occupied_count_ -= count;
    open_group_ = kNoSlot;
    page.first_free_group =
        std::min<uint16_t>(page.first_free_group, get_index(slot) / kSlotsPerGroup);
    full_pages_[page_number / 64] &= ~(uint64_t{1} << (page_number % 64));
    first_free_word_ = std::min(first_free_word_, page_number / 64);
    page.occupied_count -= count;
    if (page.occupied_count == 0) {
      free_entries(page);
    }
  }
  void release_slot(Slot slot) { release_slots(slot, get_slot_bit(slot), 1); }
  // A lower bound on the deadlines in the slot's page.
  Tick& get_page_deadline(Slot slot) { return pages_[get_page_number(slot)].earliest_deadline; }

  // Returns the first slot of the group after that of `slot`, skipping the rest of an empty page.
  // `slot` is below get_end_slot().
  Slot get_next_group(Slot slot) const {
    const Slot next = (slot | (kSlotsPerGroup - 1)) + 1;
    return is_page_empty(slot) || get_index(next) >= slots_per_page_
               ? get_first_slot(get_page_number(slot) + 1)
               : next;
  }
  Slot get_end_slot() const { return get_first_slot(pages_.size()); }
  size_t get_occupied_count() const { return occupied_count_; }
  size_t get_memory_bytes() const { return memory_bytes_ + pages_.capacity() * sizeof(Page); }

  // Frees one page, after which only this function and the destructor may be called. Returns false
  // if no page was left.
  bool free_last_page();

  void list_hot_memory(WorkingSet& set) const { set.add_storage(pages_); }

 private:
  // The metadata is on the heap: at a fixed offset in 64 KiB pages it would share a few cache sets,
  // and it must outlive the entries while a deletion is dirty or touched.
  struct Page {
    uint8_t* entries = nullptr;
    std::unique_ptr<SlotGroup[]> groups;
    Tick earliest_deadline = kNoDeadline;
    uint16_t occupied_count = 0;
    // Every group before this one is full.
    uint16_t first_free_group = 0;
  };

  static uint32_t get_index(Slot slot) { return slot & ((1U << kSlotIndexBits) - 1); }
  size_t get_group_count() const { return (slots_per_page_ + kSlotsPerGroup - 1) / kSlotsPerGroup; }
  Slot allocate_in_next_group();
  void create_metadata(uint32_t page_number);
  void free_entries(Page& page);

  PageAllocator* allocator_;
  uint32_t entry_size_;
  uint32_t slots_per_page_;
  std::vector<Page> pages_;
  // One bit per page, set if the page is full.
  std::vector<uint64_t> full_pages_;
  // Every word of full_pages_ before this one has all bits set.
  uint32_t first_free_word_ = 0;
  // kNoSlot, or the first slot of a group whose page has entries and before which no slot is free.
  Slot open_group_ = kNoSlot;
  size_t occupied_count_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace zinnia
