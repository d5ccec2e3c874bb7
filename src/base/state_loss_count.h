#pragma once

#include <algorithm>
#include <cstdint>

namespace zinnia {

// Placement.state_loss_count if the store's lost writes may include state losses. It leaves a NAT
// no recovery ports after an empty restart.
inline constexpr uint32_t kUnknownStateLossCount = 1 << 16;

// The parts of Placement.state_loss_count. As one number, it is still an upper bound.
struct StateLossCount {
  static constexpr uint32_t kMixedRangesFlag = 1 << 21;
  static constexpr uint32_t kUdpPeriodFlag = 1 << 22;
  static constexpr uint32_t kPeriodFlag = 1 << 23;
  static constexpr int kRepeatShift = 24;

  static StateLossCount decode_count(uint32_t encoded) {
    return {.total = encoded & (kMixedRangesFlag - 1),
            .repeat_count = encoded >> kRepeatShift,
            .has_mixed_ranges = (encoded & kMixedRangesFlag) != 0,
            .has_udp_period_ended = (encoded & kUdpPeriodFlag) != 0,
            .has_period_ended = (encoded & kPeriodFlag) != 0};
  }
  uint32_t encode_count() const {
    return total | std::min(repeat_count, 127U) << kRepeatShift |
           (has_mixed_ranges ? kMixedRangesFlag : 0) | (has_udp_period_ended ? kUdpPeriodFlag : 0) |
           (has_period_ended ? kPeriodFlag : 0);
  }

  uint32_t total = 0;
  // Without a remote replica: how many of the latest losses each came while replies to a NAT's UDP
  // and ICMP mappings from before the previous loss could still arrive.
  uint32_t repeat_count = 0;
  // A transfer may have brought mappings, or lost ones, of the other alternating range.
  bool has_mixed_ranges = false;
  // A new shard has a sibling's count, but its own clock. These say that the recovery period of UDP
  // and ICMP, or of all protocols, had ended when it was created.
  bool has_udp_period_ended = false;
  bool has_period_ended = false;
};

}  // namespace zinnia
