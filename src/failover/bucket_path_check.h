#pragma once

#include "failover/traffic_meter.h"
#include "replication/transfer_state.h"

namespace zinnia {

// Gives a bucket transfer the proofs of a move, between the end of its copy and its arming. The
// target proves its paths to the neighbors, and the source that they carry the buckets' traffic.
class BucketPathCheck {
 public:
  BucketPathCheck(const VSwitchContext& context, const ReplicaLog& log)
      : context_(context), log_(log) {}

  // Returns the next deadline.
  Time run(const TrafficMeter& traffic, Time now);
  // `status` is that of the committed state.
  void add_status(proto::BucketTransferStatus& status) const;

 private:
  struct Attempt {
    uint64_t transfer_id;
    Time start_time;
    RetryTimer retry;
    // Of the source.
    std::unique_ptr<CapacityCheck> capacity_check;
  };

  // Returns nullopt unless this shard is an end of a transfer that awaits its proofs.
  std::optional<TransferRole> find_role() const;
  std::vector<Address> list_required_neighbors() const;
  PathDemands list_demands(const TrafficMeter& traffic) const;

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  std::optional<Attempt> attempt_;
  // Of the target. Zero once all paths are proved.
  Address unproven_address_;
};

}  // namespace zinnia
