#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "function/common/idle_history.h"
#include "function/packet_batch.h"
#include "function/sharding/shared_values.h"
#include "state/state_store.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// Enforces a slice's limits on the entries that one function creates. At a limit, it deletes only
// entries whose idle timeout has passed. See Table::reclaim_entries().
class FlowLimiter {
 public:
  // Returns the number of the function's flows.
  using FlowCounter = absl::FunctionRef<size_t()>;

  FlowLimiter(StateStore& store, uint64_t function_id) : store_(store), function_id_(function_id) {}

  // A limit of zero sets none.
  void set_limits(const proto::SliceLimits& limits, bool is_in_shard);

  // For Function::share_values(). Uses the value IDs below kSharedValueCount.
  static constexpr uint64_t kSharedValueCount = 3;
  void share_limits(SharedValues& values, size_t flow_count, Time clock);

  // Call once before creating a flow. Returns DROP_REASON_UNSPECIFIED if the flow is admitted, and
  // otherwise the limit that refuses it.
  proto::DropReason admit_flow(FlowCounter count_flows, const BatchTime& time);
  // The same, except that the rate applies only to the tenant's packets, and not to health checks.
  proto::DropReason admit_flow(FlowCounter count_flows, const PacketBatch& batch) {
    return batch.is_from_timer() ? reserve_capacity(count_flows)
                                 : admit_flow(count_flows, batch.get_time());
  }

 private:
  // The flows that a gateway read after one pause, whose ranges of arrival times start at `begin`.
  struct Pause {
    Time begin;
    // They have used the rate up to this time. The history alone would not bound them, because its
    // segments merge with older idle time.
    Time charge_time;
  };

  proto::DropReason check_capacity(size_t flow_count) const;
  proto::DropReason reserve_capacity(FlowCounter count_flows);
  void refill_tokens(Time time);
  // Makes the pause the most recently used one.
  Pause& find_or_add_pause(Time begin);
  // Charges a flow to the rate that was unused since its `arrival`. Returns false if there is none.
  bool consume_idle_time(const TimeInterval& arrival);

  StateStore& store_;
  uint64_t function_id_;
  proto::SliceLimits limits_;
  // Not replicated: a new primary starts with a full burst.
  std::optional<TokenBucket> new_flow_tokens_;
  Time refill_time_ = Time::min();
  // Ends at `refill_time_`.
  IdleHistory history_;
  // The least recently used is first.
  std::vector<Pause> pauses_;
  // What the other shards of the vswitch use.
  uint64_t sibling_flow_count_ = 0;
  uint64_t sibling_memory_bytes_ = 0;
  SharedRate new_flow_rate_;
};

}  // namespace zinnia
