#pragma once

#include "failover/path_check.h"
#include "replication/log_shipper.h"

namespace zinnia {

// Decides when a primary hands over to another member of its set: to one that reaches the neighbors
// better or whose thread stalls far less, or to the planned primary once that is healthy.
class PrimaryTransferPolicy {
 public:
  // `header` is for the check's requests. `last_series` is shared with other checks of the term.
  PrimaryTransferPolicy(const VSwitchContext& context, const ReplicaHeader& header,
                        const ReplicaLog& log, uint64_t& last_series)
      : context_(context), header_(header), log_(log), last_series_(last_series) {}

  // Returns the next deadline. `may_restore` is false during a move.
  Time run(const LogShipper& shipper, bool may_restore, Time now);

  void handle_check_reply(ReplicaId replica_id, ByteReader reader);

  // The member that should take over, or zero. The primary takes no input meanwhile, so that the
  // member can catch up.
  ReplicaId get_successor_id() const { return successor_id_; }

 private:
  // Returns the member that is better than this replica, and for how long it must stay so.
  std::pair<ReplicaId, Duration> choose_candidate(const LogShipper& shipper,
                                                  std::span<const Address> neighbors, int own_cost,
                                                  ReplicaId planned_id) const;

  const VSwitchContext& context_;
  ReplicaHeader header_;
  const ReplicaLog& log_;
  uint64_t& last_series_;
  std::optional<PathCheck> check_;
  // This replica's cost when `check_` began.
  int checked_cost_ = 0;
  std::pair<ReplicaId, Duration> candidate_;
  Time candidate_since_{};
  // The neighbors whose paths have been degraded since there is a candidate.
  std::vector<Address> degraded_neighbors_;
  ReplicaId successor_id_ = 0;
};

}  // namespace zinnia
