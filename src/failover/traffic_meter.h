#pragma once

#include "failover/members.h"
#include "link/capacity_check.h"
#include "replication/log_shipper.h"
#include "replication/primary.h"

namespace zinnia {

// Measures the packets and the log of a primary, which the new paths of a move must carry.
class TrafficMeter {
 public:
  TrafficMeter(const SliceContext& slice, const ReplicaLog& log) : slice_(slice), log_(log) {}

  void add_samples(const Primary& primary, const LogShipper& shipper,
                   const proto::Placement& placement, Time now);
  PathDemands list_demands(const proto::ReplicaSet& pending) const;
  // Adds nothing until the samples cover kTrafficInterval.
  void add_statistics(proto::EndpointStatistics& statistics) const;

 private:
  struct Link {
    EndpointId peer_id = 0;
    LinkRateMeter meter;
  };

  const SliceContext& slice_;
  const ReplicaLog& log_;
  Time first_sample_time_ = kNever;
  bool covers_interval_ = false;
  std::map<LinkId, Link> links_;
  RateMeter commits_;
  // The log that each follower applies.
  std::map<ReplicaId, RateMeter> followers_;
};

}  // namespace zinnia
