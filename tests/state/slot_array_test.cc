#include "state/slot_array.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace zinnia::slot_array_test {
namespace {

// With 40 and 1,000 bytes, the last group of a page is partial.
TEST(SlotArrayTest, AllocatesTheLowestFreeSlot) {
  for (const size_t entry_size : {32, 40, 1000}) {
    HeapPageAllocator allocator;
    SlotArray slots(allocator, entry_size);
    std::set<Slot> free_slots;
    for (Slot slot = 0; slot < get_first_slot(4); ++slot) {
      if (slots.is_valid_slot(slot)) {
        free_slots.insert(slot);
      }
    }
    const size_t slot_count = free_slots.size();
    std::vector<Slot> occupied_slots;
    std::mt19937 random(1);
    for (int round = 0; round < 200; ++round) {
      for (size_t count = random() % (free_slots.size() + 1); count > 0; --count) {
        const Slot expected = free_slots.extract(free_slots.begin()).value();
        // A former primary applies its successor's insertions.
        if (random() % 8 == 0) {
          slots.prepare_slot(expected);
          slots.occupy_slot(expected);
        } else {
          ASSERT_EQ(slots.allocate_slot(), expected) << "entry_size " << entry_size;
        }
        ASSERT_FALSE(slots.is_page_empty(expected));
        occupied_slots.push_back(expected);
      }
      std::ranges::shuffle(occupied_slots, random);
      const size_t remaining_count = round % 10 == 0 ? 0 : random() % (occupied_slots.size() + 1);
      for (; occupied_slots.size() > remaining_count; occupied_slots.pop_back()) {
        slots.release_slot(occupied_slots.back());
        free_slots.insert(occupied_slots.back());
      }
      ASSERT_EQ(slots.get_occupied_count(), slot_count - free_slots.size());
    }
  }
}

}  // namespace
}  // namespace zinnia::slot_array_test
