#pragma once

#include <cstdint>

namespace zinnia {

// The position of an entry in its table, equal on every replica: a page number in the high bits and
// an index within the page in the low kSlotIndexBits.
using Slot = uint32_t;
inline constexpr Slot kNoSlot = ~Slot{0};
inline constexpr int kSlotIndexBits = 12;

}  // namespace zinnia
