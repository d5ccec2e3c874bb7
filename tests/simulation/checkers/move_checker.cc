#include "simulation/checkers/move_checker.h"

#include <bit>

#include "spec/shard_names.h"

namespace zinnia::simulation {

using proto::MoveView;

namespace {

// An update that adds or removes `sharding` renames a vswitch to its shard 0 or back, and a move
// keeps the name that it started with.
std::string normalize_name(const std::string& name) {
  return is_shard_name(name) ? name : format_shard_name(name, 0);
}

}  // namespace

void MoveChecker::handle_move_change(const MoveView& before, const MoveView& after) {
  Environment& environment = cluster_.environment;
  if (environment.is_tracing()) {
    environment.write_trace("move: {}", after.ShortDebugString());
  }
  if (is_move_finished(before)) {
    environment.report_violation("P5.move_outcome", "move {} changed after it had ended",
                                 after.id());
  }
  if (after.has_resharding()) {
    resharded_vswitches_.emplace(after.slice(), after.vswitch());
  }
  if (!is_move_finished(after)) {
    return;
  }
  if (after.has_resharding()) {
    check_resharding(after);
    return;
  }
  count_move(after);
  if (after.is_attachment()) {
    check_attachment_move(after);
    return;
  }
  const auto& vswitches = cluster_.get_slice(after.slice()).view.vswitches();
  const auto entry =
      std::ranges::find(vswitches, normalize_name(after.vswitch()),
                        [](const auto& view) { return normalize_name(view.name()); });
  if (entry == vswitches.end()) {
    moves_without_vswitch_.push_back(after);
    return;
  }
  const proto::VSwitchView& vswitch = *entry;
  // The new set may already have elected another of its members.
  if (after.state() == MoveView::STATE_COMMITTED && cluster_.views.is_consecutive() &&
      vswitch.primary() != after.target() &&
      (std::ranges::count(after.backups(), vswitch.primary()) == 0 ||
       std::ranges::count(cluster_.views.list_members(vswitch), after.target(), &Process::name) ==
           0)) {
    environment.report_violation("P5.move_outcome", "move {} to {} committed with {}", after.id(),
                                 after.target(), vswitch.ShortDebugString());
  }
}

void MoveChecker::check_resharding(const MoveView& move) {
  const bool is_committed = move.state() == MoveView::STATE_COMMITTED;
  ++cluster_.environment.counters[!is_committed                  ? "reshardings.uncommitted"
                                  : move.resharding().is_merge() ? "reshardings.merges"
                                                                 : "reshardings.splits"];
  const size_t shard_count = std::ranges::count(cluster_.get_slice(move.slice()).list_shard_names(),
                                                move.vswitch(), strip_shard_index);
  if (is_committed && cluster_.views.is_consecutive() &&
      shard_count != move.resharding().shard_count()) {
    cluster_.environment.report_violation("P5.move_outcome", "{{{}}} ended with {} shards",
                                          move.ShortDebugString(), shard_count);
  }
}

// Only a merge or an aborted split removes a shard, never shard 0, and that aborts its moves.
void MoveChecker::check_move_without_vswitch(const MoveView& move) {
  const std::string name(strip_shard_index(move.vswitch()));
  if (!resharded_vswitches_.contains({move.slice(), name}) ||
      normalize_name(move.vswitch()) == normalize_name(name) ||
      (cluster_.views.is_consecutive() && move.state() != MoveView::STATE_ABORTED)) {
    cluster_.environment.report_violation("P5.move_outcome", "{{{}}} ended without its vswitch",
                                          move.ShortDebugString());
  }
}

void MoveChecker::check_attachment_move(const MoveView& move) {
  const bool is_committed = move.state() == MoveView::STATE_COMMITTED;
  cluster_.environment.counters["moves.committed_by_gateways"] += is_committed ? 1 : 0;
  const proto::AttachmentView& attachment =
      *std::ranges::find(cluster_.get_slice(move.slice()).view.attachments(), move.vswitch(),
                         &proto::AttachmentView::name);
  const std::string& expected = is_committed ? move.target() : move.source();
  const bool is_ended_by_takeover =
      !is_committed &&
      move.detail().starts_with("gateway " + attachment.gateway() + " has taken over");
  if (cluster_.views.is_consecutive() && attachment.gateway() != expected &&
      !is_ended_by_takeover) {
    cluster_.environment.report_violation("P5.move_outcome", "move {{{}}} ended with {{{}}}",
                                          move.ShortDebugString(), attachment.ShortDebugString());
  }
}

void MoveChecker::count_move(const MoveView& move) {
  // A move that never started copying exercises nothing, so it is not counted.
  if (move.started_at_s() == 0) {
    return;
  }
  Counters& counters = cluster_.environment.counters;
  counters["entries_copied"] += move.entries_copied();
  if (move.operation_id() == 0) {
    ++counters["unrequested_moves"];
    return;
  }
  ++counters["moves"];
  ++counters[move.state() == MoveView::STATE_COMMITTED ? "moves.committed"
             : move.state() == MoveView::STATE_ABORTED ? "moves.aborted"
                                                       : "moves.cancelled"];
}

void MoveChecker::handle_views(const Reconciler& api) {
  for (const MoveView& move : std::exchange(moves_without_vswitch_, {})) {
    check_move_without_vswitch(move);
  }
  for (Slice& slice : cluster_.slices) {
    for (const proto::VSwitchView& vswitch : slice.view.vswitches()) {
      check_members(vswitch);
    }
    const uint64_t previous = std::exchange(generations_[slice.index], slice.view.generation());
    if (previous != 0 && previous != slice.view.generation()) {
      check_spec(slice, api.get_slice(slice.spec.name())->spec());
    }
  }
}

void MoveChecker::check_members(const proto::VSwitchView& vswitch) {
  const uint64_t previous_epoch = std::exchange(epochs_[vswitch.id()], vswitch.epoch());
  Switches members = cluster_.views.list_members(vswitch);
  members.resize(vswitch.backups_size() + 1);
  uint64_t member_mask = 0;
  uint64_t machine_mask = 0;
  for (const SimulatedSwitch* member : members) {
    member_mask |= uint64_t{1} << member->index;
    machine_mask |= uint64_t{1} << member->machine;
  }
  if (std::exchange(member_masks_[vswitch.id()], member_mask) != member_mask &&
      vswitch.epoch() == previous_epoch) {
    cluster_.environment.report_violation("P3.replica_set", "the members changed in one epoch: {}",
                                          vswitch.ShortDebugString());
  }
  if (vswitch.epoch() < previous_epoch || std::popcount(machine_mask) != std::ssize(members)) {
    cluster_.environment.report_violation(
        "P5.replica_set", "epoch {} was followed by a lower epoch or a shared machine: {}",
        previous_epoch, vswitch.ShortDebugString());
  }
}

void MoveChecker::check_spec(Slice& slice, const proto::SliceSpec& spec) {
  const std::string serialized_spec = spec.SerializeAsString();
  if (std::ranges::none_of(slice.submitted_specs, [&](const auto& entry) {
        return entry.second.serialized_spec == serialized_spec;
      })) {
    cluster_.environment.report_violation("P5.configuration", "{} changed without a request",
                                          spec.name());
  }
  // An answered request must not overwrite the latest change.
  if (cluster_.views.is_current()) {
    std::erase_if(slice.submitted_specs,
                  [](const auto& entry) { return entry.second.is_answered; });
  }
  ++cluster_.environment.counters["configuration_changes"];
}

}  // namespace zinnia::simulation
