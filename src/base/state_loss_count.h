#pragma once

#include <algorithm>
#include <cstdint>

namespace zinnia {

// The two parts of Placement.state_loss_count. As one number, it is still an upper bound.
struct StateLossCount {
  static constexpr int kRepeatShift = 24;

  static StateLossCount decode_count(uint32_t encoded) {
    return {encoded & ((1U << kRepeatShift) - 1), encoded >> kRepeatShift};
  }
  uint32_t encode_count() const { return total | std::min(repeat_count, 127U) << kRepeatShift; }

  uint32_t total = 0;
  // Without a remote replica: how many of the latest losses each came while replies to a NAT's UDP
  // and ICMP mappings from before the previous loss could still arrive.
  uint32_t repeat_count = 0;
};

}  // namespace zinnia
