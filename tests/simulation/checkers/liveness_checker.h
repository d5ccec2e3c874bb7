#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// Within a second of its seal, no recovery deposes a primary that runs and reaches a backup,
// whatever the suspicions say and however late the primary's own reports are. The limit is 200 ms
// if a switch may have kept reporting it: one that could not reach it, or whose reports were late.
class LivenessChecker : public Observer {
 public:
  explicit LivenessChecker(Cluster& cluster) : cluster_(cluster) {}

 private:
  void handle_transaction(const std::vector<RecordWrite>& writes) override;
  void handle_tick() override;
  void check_final_state() override;

  // Whether the primary of `set` serves, and has had a path to a backup since `since`.
  bool is_primary_healthy(EndpointId id, const proto::ReplicaSet& set, Time since) const;
  bool may_suspicion_persist(const SimulatedSwitch& primary, Time since) const;

  Cluster& cluster_;
  // Reported last, so that it does not hide a loss that the same recovery causes.
  std::string first_violation_;
  // When each vswitch entered PHASE_SEALING.
  std::map<EndpointId, Time> seal_times_;
  // The last tick at which either of two switches was stopped or a path between them dropped
  // datagrams, by their indexes in either order.
  std::map<std::pair<size_t, size_t>, Time> impairment_times_;
  // The last tick at which a switch's reports were delayed, by its index.
  std::map<size_t, Time> report_delay_times_;
};

}  // namespace zinnia::simulation
