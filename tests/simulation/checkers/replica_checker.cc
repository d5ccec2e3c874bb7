#include "simulation/checkers/replica_checker.h"

#include "failover/replica.h"

namespace zinnia::simulation {

void ReplicaChecker::handle_tick() {
  for (const Slice& slice : cluster_.slices) {
    for (const proto::VSwitchView& vswitch : slice.view.vswitches()) {
      compare_replicas(vswitch.id());
    }
  }
}

void ReplicaChecker::check_final_state() {
  next_positions_.clear();
  handle_tick();
}

void ReplicaChecker::compare_replicas(EndpointId vswitch_id) {
  std::map<LogPrefix, const Replica*> replicas_by_log;
  for (const auto& host : cluster_.switches) {
    const Replica* replica = host->find_replica(vswitch_id);
    if (replica == nullptr || !replica->get_snapshots().is_complete()) {
      continue;
    }
    const LogPrefix prefix = replica->get_log().get_prefix();
    const Replica* other = replicas_by_log.try_emplace(prefix, replica).first->second;
    if (other == replica) {
      continue;
    }
    const StateStore& store = replica->get_log().get_state().get_store();
    const StateStore& other_store = other->get_log().get_state().get_store();
    bool is_equal = store.get_entry_count() == other_store.get_entry_count();
    // Digests are expensive, so the interval between two comparisons grows with the log.
    uint64_t& next_position = next_positions_[{vswitch_id, other->get_id(), replica->get_id()}];
    if (prefix.position >= next_position) {
      next_position = prefix.position + prefix.position / 4;
      is_equal &= store.compute_digest() == other_store.compute_digest();
    }
    if (!is_equal) {
      cluster_.environment.report_violation(
          "P1.replica_divergence",
          "replicas {} and {} of vswitch {} differ at log position {}, with {} and {} entries",
          other->get_id(), replica->get_id(), vswitch_id, prefix.position,
          other_store.get_entry_count(), store.get_entry_count());
    }
  }
}

}  // namespace zinnia::simulation
