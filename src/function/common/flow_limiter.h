#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "function/common/idle_history.h"
#include "function/packet_batch.h"
#include "state/state_store.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// Enforces a slice's limits on the entries that one function creates. A refusal evicts nothing.
class FlowLimiter {
 public:
  explicit FlowLimiter(const StateStore& store) : store_(store) {}

  // A limit of zero sets none.
  void set_limits(const proto::SliceLimits& limits);

  // Call once before creating a flow in a function that has `flow_count` flows. Returns
  // DROP_REASON_UNSPECIFIED if the flow is admitted, and otherwise the limit that refuses it.
  proto::DropReason admit_flow(size_t flow_count, const BatchTime& time);
  // The same, except that the rate applies only to the tenant's packets, and not to health checks.
  proto::DropReason admit_flow(size_t flow_count, const PacketBatch& batch) {
    return batch.is_from_timer() ? check_capacity(flow_count)
                                 : admit_flow(flow_count, batch.get_time());
  }

 private:
  proto::DropReason check_capacity(size_t flow_count) const;
  void refill_tokens(Time time);

  const StateStore& store_;
  proto::SliceLimits limits_;
  // Not replicated: a new primary starts with a full burst.
  std::optional<TokenBucket> new_flow_tokens_;
  Time refill_time_ = Time::min();
  // Ends at `refill_time_`.
  IdleHistory history_;
};

}  // namespace zinnia
