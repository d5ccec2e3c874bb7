#include "simulation/checkers/move_checker.h"

#include "reconciler/state/records.h"

namespace zinnia::simulation {

using proto::MoveView;
using proto::Placement;

void MoveChecker::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const auto& [before, after] : writes) {
    if (after.has_move()) {
      check_move(before.move(), after.move());
    } else if (before.has_vswitch()) {
      check_placement(before.vswitch().placement(), after.vswitch().placement());
    } else if (before.has_slice()) {
      check_slice(before.slice(), after.slice(),
                  std::ranges::any_of(writes, [](const RecordWrite& write) {
                    return write.after.has_move() || write.after.has_operation();
                  }));
    }
  }
}

void MoveChecker::check_move(const proto::MoveRecord& before, const proto::MoveRecord& after) {
  Environment& environment = cluster_.environment;
  const MoveView& view = after.view();
  if (reconciler::is_finished(before)) {
    environment.report_violation("P5: move {} changed after it had ended", view.id());
  }
  if (!reconciler::is_finished(after)) {
    return;
  }
  const Placement& placement = cluster_.store.get_vswitch(after.vswitch_id()).placement();
  if (view.state() == MoveView::STATE_COMMITTED &&
      placement.current().members(0).switch_name() != view.target()) {
    environment.report_violation("P5: move {} to {} committed with {}", view.id(), view.target(),
                                 format_placement(placement));
  }
  // A move that never started copying exercises nothing, so it is not counted.
  if (after.attempt_count() == 0) {
    return;
  }
  if (view.operation_id() == 0) {
    ++environment.counters["backup_repairs"];
    return;
  }
  ++environment.counters["moves"];
  ++environment.counters[view.state() == MoveView::STATE_COMMITTED ? "moves.committed"
                         : view.state() == MoveView::STATE_ABORTED ? "moves.aborted"
                                                                   : "moves.cancelled"];
}

void MoveChecker::check_placement(const Placement& before, const Placement& after) {
  Environment& environment = cluster_.environment;
  std::set<size_t> machines;
  for (const proto::Member& member : after.current().members()) {
    machines.insert(cluster_.get_switch(member).machine);
  }
  if (after.version() <= before.version() || after.current().epoch() < before.current().epoch() ||
      std::ssize(machines) != after.current().members_size() ||
      (after.phase() == Placement::PHASE_STABLE &&
       (after.has_pending() || !after.learners().empty()))) {
    environment.report_violation("P5: invalid step from {} to {}", format_placement(before),
                                 format_placement(after));
  }
  if (before.seal_epoch() != 0 && after.seal_epoch() > before.seal_epoch()) {
    ++environment.counters["repeated_seals"];
  }
  const Epoch epoch = before.pending().epoch();
  if (after.current().epoch() != before.current().epoch()) {
    environment.counters["recoveries"] += after.origin() == Placement::ORIGIN_HANDOFF ? 0 : 1;
    if (before.fallback_epoch() != 0 && after.current().epoch() - before.fallback_epoch() <= 1) {
      ++environment.counters[after.current().epoch() == before.fallback_epoch()
                                 ? "recoveries.fallback_to_source"
                                 : "recoveries.fallback_to_target"];
    }
  } else if (epoch != 0 && after.pending().epoch() != epoch) {
    aborted_epochs_.emplace(after.vswitch_id(), epoch);
    check_epoch(after.vswitch_id(), epoch);
  }
}

void MoveChecker::check_slice(const proto::SliceRecord& before, const proto::SliceRecord& after,
                              bool is_part_of_move) {
  Slice& slice = cluster_.slices[cluster_.get_slice(before.id()).index];
  const std::string serialized_spec = after.spec().SerializeAsString();
  const bool is_requested = std::ranges::any_of(slice.submitted_specs, [&](const auto& entry) {
    return entry.second.serialized_spec == serialized_spec;
  });
  // An answered request is not evaluated again, and this write invalidates the revision that any
  // transaction of it compares.
  std::erase_if(slice.submitted_specs, [](const auto& entry) { return entry.second.is_answered; });
  ++cluster_.environment.counters["configuration_changes"];
  if (after.generation() != before.generation() + 1 || is_part_of_move || !is_requested ||
      serialized_spec == before.spec().SerializeAsString()) {
    cluster_.environment.report_violation("P5: the record of {} changed without a request",
                                          slice.spec.name());
  }
}

void MoveChecker::handle_report(const SimulatedSwitch&, const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    if (entered_epochs_.emplace(status.vswitch_id(), status.log_epoch()).second) {
      check_epoch(status.vswitch_id(), status.log_epoch());
    }
  }
}

void MoveChecker::check_epoch(EndpointId id, Epoch epoch) {
  if (aborted_epochs_.contains({id, epoch}) && entered_epochs_.contains({id, epoch})) {
    cluster_.environment.report_violation(
        "P5: vswitch {} handed off to epoch {}, although that move was aborted", id, epoch);
  }
}

}  // namespace zinnia::simulation
