#pragma once

#include <cstdint>

namespace zinnia {

// Placement.state_loss_count if the store's lost writes may include state losses. It leaves a NAT
// no recovery ports after an empty restart.
inline constexpr uint32_t kUnknownStateLossCount = 1 << 16;

struct StateLossCount {
  // Release 0.3.1 stored and logged flags in the upper bits.
  static StateLossCount decode_count(uint32_t encoded) { return {encoded & ((1 << 21) - 1)}; }

  uint32_t total = 0;
};

}  // namespace zinnia
