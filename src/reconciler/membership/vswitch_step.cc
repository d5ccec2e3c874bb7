#include "reconciler/membership/vswitch_step.h"

#include <fmt/format.h>

#include "reconciler/membership/adoption.h"
#include "reconciler/membership/cleanup.h"
#include "reconciler/membership/failure_detection.h"
#include "reconciler/membership/move_machine.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/membership/repair.h"
#include "reconciler/membership/sender_repair.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// A recovery that yields `set` judges the primary that it deposes, and former ones that are silent.
// A source that has handed off is not judged by the suspicion that caused the recovery, nor by a
// control connection that has only just closed.
bool is_judged_lost(const VSwitchStep& vswitch, const proto::Member& former,
                    const proto::ReplicaSet& set, proto::Placement::Origin origin) {
  const proto::Member& serving = get_primary(vswitch.state.get_serving_set(vswitch.placement));
  return std::ranges::count(vswitch.placement.lost_replica_ids(), former.replica_id()) > 0 ||
         (origin != proto::Placement::ORIGIN_HANDOFF &&
          find_member(set, former.incarnation()) == nullptr &&
          (former.replica_id() == serving.replica_id() ||
           vswitch.step.has_elapsed(vswitch.state.get_unreachable_since(former), kSilenceTimeout)));
}

}  // namespace

VSwitchStep::VSwitchStep(Step& step, const proto::VSwitchRecord& record, VSwitchTimers& timers)
    : step(step), state(step.state), record(record), placement(record.placement()), timers(timers) {
  const std::array<uint64_t, 3> identity{static_cast<uint64_t>(placement.phase()),
                                         record.last_epoch(),
                                         record.move_ids().empty() ? 0 : record.move_ids(0)};
  if (const proto::MoveRecord* move = find_first_move();
      move != nullptr && move->attempt_count() > 0 && move->view().id() != timers.started_move_id) {
    timers.started_move_id = move->view().id();
    timers.move_seen_at = step.now;
    timers.saw_move_start = timers.announced_epoch != 0;
  }
  const Epoch epoch = get_announced_set(placement).epoch();
  if (std::exchange(timers.announced_epoch, epoch) != epoch &&
      (placement.has_proposal() || placement.origin() == proto::Placement::ORIGIN_RECOVERY)) {
    timers.recovered_at = step.now;
  }
  if (identity != timers.phase_identity) {
    timers.phase_identity = identity;
    timers.phase_started_at = step.now;
    timers.progress_seen_at = step.now;
    timers.handoff_seen_at = kNever;
    timers.quorum_seen_at = kNever;
    timers.primary_answer_seen_at = kNever;
    timers.forced_at = kNever;
    timers.proposal_seen_at = kNever;
  }
}

uint64_t VSwitchStep::allocate_epoch() const {
  proto::VSwitchRecord& edited = edit_record();
  edited.set_last_epoch(state.store.get_successor(edited.last_epoch()));
  return edited.last_epoch();
}

void VSwitchStep::log_event(std::string_view text) const {
  step.events.push_back(fmt::format("{}: {}", state.store.get_full_name(record), text));
}

const proto::MoveRecord* VSwitchStep::find_first_move() const {
  return record.move_ids().empty() ? nullptr : state.store.find_move(record.move_ids(0));
}

std::set<std::string> VSwitchStep::list_failed_learners() const {
  std::set<std::string> names;
  for (const auto& [name, failed_at] : timers.failed_learners) {
    if (step.now < failed_at + kFailedLearnerExclusion) {
      names.insert(name);
    }
  }
  return names;
}

void VSwitchStep::drop_pending_set() const {
  proto::Placement& edited = edit_placement();
  edited.set_phase(proto::Placement::PHASE_STABLE);
  edited.clear_pending();
  edited.clear_learners();
  edited.clear_seal_epoch();
  edited.clear_fallback_epoch();
  edited.clear_proposal();
  edited.clear_copy_bytes_per_s();
}

void VSwitchStep::install_replica_set(const proto::ReplicaSet& set, proto::Placement::Origin origin,
                                      uint64_t base_position) const {
  drop_pending_set();
  proto::Placement& edited = edit_placement();
  *edited.mutable_current() = set;
  edited.set_origin(origin);
  edited.set_base_position(base_position);
  edit_record().set_current_since_version(edited.version());

  MemberList former_primaries{&get_primary(placement.current())};
  if (is_handoff_possible(placement)) {
    former_primaries.push_back(&get_primary(placement.pending()));
  }
  for (const proto::Member& member : placement.retiring()) {
    former_primaries.push_back(&member);
  }
  edited.clear_retiring();
  edited.clear_lost_replica_ids();
  std::set<IncarnationId> seen{get_primary(set).incarnation()};
  for (const proto::Member* member : former_primaries) {
    if (!state.is_gone(*member) && seen.insert(member->incarnation()).second) {
      *edited.add_retiring() = *member;
      if (is_judged_lost(*this, *member, set, origin)) {
        edited.add_lost_replica_ids(member->replica_id());
      }
    }
  }
}

proto::Member allocate_member(const ClusterState& state, proto::VSwitchRecord& record,
                              const std::string& switch_name) {
  proto::Member member = state.make_member(switch_name);
  record.set_last_replica_id(state.store.get_successor(record.last_replica_id()));
  member.set_replica_id(record.last_replica_id());
  return member;
}

void reconcile_vswitch(const VSwitchStep& vswitch) {
  if (!is_confirmed(vswitch.state.store, vswitch.placement)) {
    adopt_placement(vswitch);
    return;
  }
  vswitch.timers.adoption_started_at = kNever;
  // In order of precedence. A complete handoff is recorded even if its source has failed since.
  for (const auto decide :
       {complete_recovery, commit_handoff, seal_failed_primary, advance_move, stop_queued_moves,
        repair_backups, remove_retired_members, move_primary_to_senders}) {
    decide(vswitch);
    if (vswitch.step.has_writes()) {
      return;
    }
  }
}

}  // namespace zinnia::reconciler
