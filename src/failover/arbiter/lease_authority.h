#pragma once

#include "base/lane_timeouts.h"
#include "replication/primary.h"

namespace zinnia {

// Bounds the leases that a primary grants to VXLAN lanes. A record that commits proves that no
// successor existed when it was appended, so a deposed primary's leases end before its successor
// evicts a lane.
class LeaseAuthority {
 public:
  explicit LeaseAuthority(const ReplicaLog& log) : log_(log) {}

  // Returns the latest allowed end of a lease, which may have passed.
  Time request_lease_end(Time now) {
    if (position_ <= log_.get_commit_position()) {
      proven_time_ = append_time_;
      needs_record_ = now >= append_time_ + kLaneRenewalInterval / 2;
    }
    return proven_time_ + kLaneLeaseTime;
  }

  bool needs_record() const { return needs_record_; }
  void append_needed_record(Primary& primary, Time now) {
    if (std::exchange(needs_record_, false)) {
      primary.append_barrier(now);
      position_ = log_.get_position();
      append_time_ = now;
    }
  }

 private:
  const ReplicaLog& log_;
  Time proven_time_ = Time::min();
  // Of the latest record.
  Time append_time_ = Time::min();
  uint64_t position_ = 0;
  bool needs_record_ = false;
};

}  // namespace zinnia
