#pragma once

#include <cstdint>

namespace zinnia {

// Packets from the inside pass a vswitch's functions in order; those from the outside, in reverse.
enum class Side : uint8_t { kInside, kOutside };

inline Side get_opposite_side(Side side) {
  return side == Side::kInside ? Side::kOutside : Side::kInside;
}

}  // namespace zinnia
