#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/protocol.h"
#include "base/time.h"

namespace zinnia {

// What one slice may take of a packet thread. Its turns run first while they stay within its
// committed packet rate. All others share the remaining time in proportion to their slices'
// weights. See journal/slice-accounts.md.
class SliceAccount {
 public:
  // How far a slice with a backlog may get ahead of another one, in units of cost.
  static constexpr uint64_t kQuantum = uint64_t{256} * 1024;
  static constexpr uint32_t kMaxWeight = 100;

  // The slice's committed rate is the sum over its endpoints on this thread.
  void set_committed_rate(EndpointId endpoint_id, uint64_t packets_per_s);
  uint64_t get_committed_rate(EndpointId endpoint_id) const;

  // Values outside 1 to kMaxWeight select the nearest of those.
  void set_weight(uint32_t weight) {
    weight_ = std::clamp(weight, 1U, kMaxWeight);
    virtual_time_per_cost_ = kVirtualTimeScale / weight_;
  }
  uint32_t get_weight() const { return weight_; }

  // Charges the running turn, and has no effect outside one. A unit of cost is about the time to
  // process one byte of a packet, or a nanosecond. A turn whose functions took longer than its
  // packets suggest costs `function_time`.
  void add_cost(uint64_t packet_count, uint64_t byte_count, Duration function_time = {}) {
    const uint64_t time_cost = std::min<uint64_t>(function_time / 1ns, kMaxTurnCost);
    turn_cost_ = static_cast<uint32_t>(
        std::min(turn_cost_ + std::max(packet_count * kCostPerPacket + byte_count, time_cost),
                 kMaxTurnCost));
    turn_token_count_ += static_cast<uint32_t>(std::max(packet_count, time_cost / kCostPerToken));
  }

  bool has_commitment() const { return packets_per_s_ != 0; }

 private:
  friend class Scheduler;

  // The cost of a slice of weight 1, times kVirtualTimeScale. It wraps around.
  using VirtualTime = uint64_t;

  static constexpr uint64_t kCostPerPacket = 128;
  static constexpr uint64_t kMaxTurnCost = 8 * kQuantum;
  // A token pays for one packet, or for this much time in functions. A slice whose packets are
  // slower gets priority for fewer of them.
  static constexpr uint64_t kCostPerToken = 4096;
  static constexpr uint32_t kVirtualTimeScale = 4096;

  bool has_tokens(Time now) const;
  void start_turn() { turn_cost_ = turn_token_count_ = 0; }
  // Each charges the turn since start_turn(): to the token bucket, or to the weighted share.
  void charge_tokens(Time now);
  void charge_share(VirtualTime round_end) {
    lead_ = std::max(get_lead(round_end), -get_virtual_quantum()) +
            int64_t{turn_cost_} * virtual_time_per_cost_;
    charged_round_end_ = round_end;
  }
  // How far the slice's turns extend beyond `round_end`. It may run while this is negative.
  int64_t get_lead(VirtualTime round_end) const {
    return lead_ -
           static_cast<int64_t>(std::min(round_end - charged_round_end_, kMaxRoundDistance));
  }
  int64_t get_virtual_quantum() const { return int64_t{kQuantum} * virtual_time_per_cost_; }

  // Exceeds every lead.
  static constexpr VirtualTime kMaxRoundDistance = VirtualTime{1} << 60;

  // Relative to `charged_round_end_`.
  int64_t lead_ = -1;
  VirtualTime charged_round_end_ = 0;
  uint64_t packets_per_s_ = 0;
  // When the token bucket will be full again.
  Time refill_end_ = Time::min();
  uint32_t virtual_time_per_cost_ = kVirtualTimeScale;
  uint32_t turn_cost_ = 0;
  uint32_t turn_token_count_ = 0;
  uint32_t weight_ = 1;
  // Has no rate of zero.
  std::map<EndpointId, uint64_t> endpoint_rates_;
};

}  // namespace zinnia
