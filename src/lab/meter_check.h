#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <cstdint>

#include "lab/lab.h"
#include "traffic/engine.h"

namespace zinnia::lab {

struct MeterCheck {
  // Flows whose counters were compared, summed over the slice's meters.
  uint64_t checked = 0;
  // Flows whose counters differ from what was sent, or that a meter does not list.
  uint64_t mismatched = 0;
  // The part of `mismatched` that lost packets cannot explain: counters above what was sent.
  uint64_t overcounted = 0;
  // Another part: counters below what their own flow has delivered, if it has lost fewer than
  // kFlowCountModulus packets.
  uint64_t undercounted = 0;

  // A packet that was lost before the meter is rightly missing from its counters.
  uint64_t count_violations(uint64_t lost_count) const {
    return std::max(overcounted + (lost_count < traffic::kFlowCountModulus ? undercounted : 0),
                    mismatched - std::min(mismatched, lost_count));
  }

  // Returns whether the meter's entry `flow` equals what was sent.
  bool compare_flow(const proto::Flow& flow, const traffic::FlowTotals& sent);
};

// Compares each meter of `slice`, flow by flow, with what `engine` sent for tenant `tenant_id`.
// Traffic must have stopped. Each meter must list at least `min_flow_count` of the tenant's
// persistent and idle flows.
absl::StatusOr<MeterCheck> check_meters(Lab& lab, const proto::SliceSpec& slice,
                                        traffic::Engine& engine, uint32_t tenant_id,
                                        uint64_t min_flow_count);

}  // namespace zinnia::lab
