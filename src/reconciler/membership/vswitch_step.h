#pragma once

#include <array>

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// When this replica first saw each condition of one vswitch. kNever means not yet.
struct VSwitchTimers {
  // Phase, last allocated epoch and first move. A change restarts the timers of the phase.
  std::array<uint64_t, 3> phase_identity{};
  Time phase_started_at = kNever;
  Time handoff_seen_at = kNever;
  Time quorum_seen_at = kNever;
  Time primary_answer_seen_at = kNever;
  Time forced_at = kNever;
  Time proposal_seen_at = kNever;
  Time progress_seen_at = kNever;
  uint64_t copied_entry_count = 0;
  // The first move, once it has started, and when this replica saw that. `saw_move_start` is false
  // if the move may be older than this process.
  uint64_t started_move_id = 0;
  Time move_seen_at = kNever;
  bool saw_move_start = false;
  Epoch announced_epoch = 0;
  // Suspicions older than the last recovery have been acted on.
  Time recovered_at = Time::min();
  Time senders_probed_at = Time::min();
  Time adoption_started_at = kNever;
  // When each retiring member was first seen as such, by replica ID.
  std::map<uint64_t, Time> retiring_since;
  // When each switch last failed as a learner.
  std::map<std::string, Time> failed_learners;
};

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
  // Returns to PHASE_STABLE with the current set.
  void drop_pending_set() const;
  // Makes `set` current. Whoever else may have been primary starts to retire.
  void install_replica_set(const proto::ReplicaSet& set, proto::Placement::Origin origin,
                           uint64_t base_position) const;

  Step& step;
  const ClusterState& state;
  const proto::VSwitchRecord& record;
  const proto::Placement& placement;
  VSwitchTimers& timers;
};

// Returns a member with a new replica ID on the registered process of `switch_name`.
proto::Member allocate_member(const ClusterState& state, proto::VSwitchRecord& record,
                              const std::string& switch_name);

// Takes the vswitch's next step, if there is one.
void reconcile_vswitch(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
