#pragma once

#include <array>

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// When this replica first saw each condition of one vswitch. kNever means not yet.
struct VSwitchTimers {
  // Phase, last allocated epoch and first move. A change restarts the timers of the phase.
  std::array<uint64_t, 3> phase_identity{};
  Time phase_started_at = kNever;
  Time missing_path_since = kNever;
  Time narrow_path_since = kNever;
  Time forced_since = kNever;
  Time progress_seen_at = kNever;
  uint64_t copied_entry_count = 0;
  // The lowest non-zero ReplicaStatus.unsettled_bytes in this phase.
  uint64_t min_unsettled_bytes = UINT64_MAX;
  struct MoveStart {
    Time seen_at = kNever;
    // False if the move may be older than this process.
    bool is_observed = false;
  };
  // When this replica first saw that each unfinished move had started, by move ID.
  std::map<uint64_t, MoveStart> move_starts;
  Time fence_needed_since = kNever;
  Time deposition_needed_since = kNever;
  // The last change of the record's stalled_paths, or zero. Attachments use it too.
  Time stalled_paths_changed_at{};
  // Since when the primary has not been the planned one.
  Time failed_over_at = kNever;
  // Since when the primary has reported each replica as unreachable.
  std::map<ReplicaId, Time> unreachable_since;
  // When each switch last failed as a learner.
  std::map<std::string, Time> failed_learners;
};

// Keeps `since` at the time when `condition` became true, or at kNever, and returns it.
Time track_condition(Time& since, bool condition, Time now);

// A step that concerns one vswitch. `record` and `placement` are the cached values, which edits do
// not change.
struct VSwitchStep {
  VSwitchStep(Step& step, const proto::VSwitchRecord& record, VSwitchTimers& timers);

  proto::VSwitchRecord& edit_record() const { return step.edit_vswitch(placement.vswitch_id()); }
  proto::Placement& edit_placement() const { return *edit_record().mutable_placement(); }
  uint64_t allocate_epoch() const;
  void log_event(std::string_view text) const;
  // Null if no move is queued.
  const proto::MoveRecord* find_first_move() const;
  std::set<std::string> list_failed_learners() const;
  // Whether the primary has reported `member` as unreachable for `timeout`.
  bool has_been_unreachable(const proto::Member& member, Duration timeout) const;
  // Returns to PHASE_STABLE with the current set.
  void drop_pending_set() const;
  // Moves `member` to `retiring`, from the current set if it is there.
  void retire_member(const proto::Member& member) const;
  // Makes `set` current, which ends a recovery. The former members outside it start to retire.
  void install_replica_set(const proto::ReplicaSet& set, proto::Placement::Origin origin) const;
  // Puts `primary` first in the current set. If it was not, that is a failover in `view`.
  void set_primary(const proto::Member& primary, View view) const;

  Step& step;
  const ClusterState& state;
  const proto::VSwitchRecord& record;
  const proto::Placement& placement;
  VSwitchTimers& timers;
};

// Returns a set in a new epoch on the registered processes of `switch_names`, whose first is the
// primary. A process keeps the replica ID that it has in `kept_set`, and otherwise gets a new one.
proto::ReplicaSet allocate_replica_set(const ClusterState& state, proto::VSwitchRecord& record,
                                       const std::vector<std::string>& switch_names,
                                       const proto::ReplicaSet& kept_set);

// Raises the fence to a new epoch.
void fence_replicas(const VSwitchStep& vswitch, std::string_view reason);

}  // namespace zinnia::reconciler
