#include "reconciler/health/remote_replicas.h"

#include <fmt/format.h>

#include <algorithm>

#include "function/nat/nat_settings.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/slices/function_matching.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

// An older copy makes its vswitch degraded.
constexpr Duration kMaxCopyAge = 1s;
// No report triggers an evaluation after a cordon, or when another site gains room.
constexpr Duration kPollInterval = 1s;

Duration get_copy_age(const ClusterState& state, const Placement& placement,
                      const proto::Member& member) {
  const Session* session = state.observations.find_session(member.incarnation());
  const EndpointLoad* load =
      session != nullptr ? find_value(session->loads, placement.vswitch_id()) : nullptr;
  return load != nullptr ? load->copy_age : Duration{};
}

bool has_reported_copy(const ClusterState& state, const Placement& placement,
                       const proto::Member& member) {
  return !state.is_gone(member) && state.is_reachable(member) &&
         state.has_complete_replica(placement, member);
}

// Until a consolidation has started all its moves, the room that they need counts as free.
bool must_leave_standby_switch(const StoreCache& store, const proto::Hello& identity) {
  return is_on_standby(store, identity) &&
         std::ranges::none_of(store.get_indexes().running_planned_operation_ids, [&](uint64_t id) {
           return count_pending_moves(store, *store.find_operation(id)) > 0;
         });
}

// A brief outage of the path costs no copy.
bool is_switch_unusable(const VSwitchStep& vswitch, const proto::Member& member) {
  const ClusterState& state = vswitch.state;
  return vswitch.has_been_unreachable(member, kSilenceTimeout) ||
         (vswitch.step.has_elapsed(state.get_unreachable_since(member),
                                   kUnreachableLearnerTimeout) &&
          !state.is_reachable_only_elsewhere({&member})) ||
         is_cordoned(state.store, state.get_identity(member.switch_name())) ||
         is_in_site_of(state, member.switch_name(), get_primary(vswitch.placement.current()));
}

bool has_copy_failed(const VSwitchStep& vswitch, const proto::Learner& remote) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const proto::Member& member = remote.member();
  if (state.is_lagging(placement, member)) {
    return true;
  }
  if (remote.has_snapshot_source()) {
    return !state.is_backup_healthy(placement, remote.snapshot_source()) &&
           !state.is_reachable_only_elsewhere({&remote.snapshot_source()});
  }
  return state.get_switch_status(placement, member).placement_version() >= placement.version() &&
         !state.has_complete_replica(placement, member);
}

// `standby_name` is the switch of a healthy copy that is on standby, or empty. That switch returns
// to service instead of another one.
void start_copy(const VSwitchStep& vswitch, const std::string& standby_name = "") {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const proto::Member& primary = get_primary(placement.current());
  std::set<std::string> excluded = vswitch.list_failed_learners();
  for (const proto::Member* member : list_named_members(placement)) {
    if (!is_remote_replica(placement, *member) || is_switch_unusable(vswitch, *member) ||
        must_leave_standby_switch(state.store, state.get_identity(member->switch_name()))) {
      excluded.insert(member->switch_name());
    }
  }
  const absl::StatusOr<std::string> name =
      ReplicaSelector(state, std::move(excluded))
          .select_remote_replica(vswitch.record, primary.switch_name());
  if (!standby_name.empty() &&
      (!name.ok() || is_on_standby(state.store, state.get_identity(*name)))) {
    claim_switches(vswitch.step, {&standby_name, 1});
    return;
  }
  if (!name.ok() ||
      state.load_history.has_pending_rtt(state.get_identity(primary.switch_name()).site())) {
    return;
  }
  claim_switches(vswitch.step, {&*name, 1});
  proto::VSwitchRecord& edited = vswitch.edit_record();
  edited.set_last_replica_id(state.store.get_successor(edited.last_replica_id()));
  proto::Learner& remote = *edited.mutable_placement()->add_remote_replicas();
  *remote.mutable_member() = state.make_member(*name);
  remote.mutable_member()->set_replica_id(edited.last_replica_id());
  remote.mutable_member()->set_checks_logged_gateways(true);
  const MemberList backups = list_backups(placement.current());
  const auto source = std::ranges::find_if(backups, [&](const proto::Member* backup) {
    return state.is_backup_healthy(placement, *backup);
  });
  *remote.mutable_snapshot_source() = source != backups.end() ? **source : primary;
  vswitch.log_event(fmt::format("switch {} becomes the remote replica", *name));
}

// Returns nothing if `nat` has no recovery ports.
std::optional<PortRange> get_recovery_ports(const NatSettings& nat, bool has_remote_replica) {
  if (!has_remote_replica || nat.recovery_port_count == 0) {
    return std::nullopt;
  }
  return PortRange{static_cast<uint16_t>(nat.ports.last - nat.recovery_port_count + 1),
                   nat.ports.last};
}

// Refuses a `spec` under which NAT `function` could allocate the port of a mapping that a recovery
// has lost, or that the remote replica lacks.
absl::Status check_nat_update(const Step& step, const proto::VSwitchRecord& vswitch,
                              const proto::VSwitchConfig& config,
                              const proto::FunctionSpec& function, const proto::SliceSpec& spec) {
  const proto::FunctionSpec* kept =
      function.has_nat() ? find_updated_function(config, function, spec) : nullptr;
  const proto::NatSpec* nat = kept != nullptr ? &kept->nat() : nullptr;
  const bool had_remote_replica = config.has_remote_replica();
  NatSettings current;
  NatSettings updated;
  if (nat == nullptr || parse_nat_settings(function.nat(), current) ||
      parse_nat_settings(*nat, updated) ||
      (nat->has_recovery_ports() && nat->recovery_ports() == 0)) {
    return absl::OkStatus();
  }
  const std::optional<PortRange> ports = get_recovery_ports(current, had_remote_replica);
  const bool changes_ports = get_recovery_ports(updated, spec.remote_replica()) != ports;
  const std::string subject =
      fmt::format("the NAT of {}/{} {}", spec.name(), config.name(),
                  ports ? fmt::format("needs its recovery ports {}-{}", ports->first, ports->last)
                        : "cannot get recovery ports");
  const double lost_at_s =
      has_unrecorded_state_loss(step.state, vswitch.placement())
          ? step.unix_time_s
          : std::max(vswitch.state_lost_at_s(), vswitch.acknowledged_state_lost_at_s());
  for (const uint8_t protocol : kNatProtocols) {
    const Duration period = current.get_recovery_period(protocol);
    const double remaining_s = lost_at_s + period / 1.0s - step.unix_time_s;
    if (ports && lost_at_s != 0 && remaining_s > 0 &&
        (changes_ports || updated.get_recovery_period(protocol) < period)) {
      return absl::FailedPreconditionError(fmt::format(
          "{} for {:.0f} s more after its loss of state, so {}; to risk the reuse of lost "
          "mappings, first apply recovery_ports: 0",
          subject, remaining_s,
          !spec.remote_replica() ? "`remote_replica` must stay"
          : changes_ports        ? "`ports` and `recovery_ports` cannot select others"
                                 : "`timeouts` cannot shorten that time"));
    }
  }
  // No report proves that a copy will get this update. A new copy starts after its commit.
  if (changes_ports && spec.remote_replica() &&
      (had_remote_replica || !vswitch.placement().remote_replicas().empty())) {
    return absl::FailedPreconditionError(fmt::format(
        "{} while it has a remote replica, whose copy could miss a change of `ports` or "
        "`recovery_ports`; first apply the slice without `remote_replica`, which discards that "
        "copy",
        subject));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_nat_updates(const Step& step, const proto::SliceSpec& spec,
                               const proto::SliceRecord& previous) {
  absl::Status status;
  for (const EndpointId id : list_shard_ids(previous)) {
    // The store lacks the vswitches of a slice that is being adopted. Compared with their first
    // placement, the reported one shows any loss of state.
    proto::VSwitchRecord first_record;
    first_record.mutable_placement()->set_slice_id(previous.id());
    first_record.mutable_placement()->set_vswitch_id(id);
    first_record.mutable_placement()->set_generation(1);
    const proto::VSwitchRecord* stored = step.store.find_vswitch(id);
    const proto::VSwitchRecord* vswitch = stored != nullptr ? stored : &first_record;
    // After a restore, this is the outline of a vswitch whose stored configuration is outdated.
    const proto::VSwitchConfig& config = get_vswitch_entry(previous, id).config();
    for (const proto::FunctionSpec& function : config.functions()) {
      status.Update(check_nat_update(step, *vswitch, config, function, spec));
    }
  }
  return status;
}

void maintain_remote_replica(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const auto& remotes = placement.remote_replicas();
  const auto remove_remotes = [&](ptrdiff_t first, int count) {
    vswitch.edit_placement().mutable_remote_replicas()->DeleteSubrange(static_cast<int>(first),
                                                                       count);
  };
  if (!state.store.get_slice_of(vswitch.record).spec().remote_replica()) {
    if (!remotes.empty()) {
      remove_remotes(0, remotes.size());
    }
    return;
  }
  vswitch.step.schedule_retry(kPollInterval);
  const auto gone = std::ranges::find_if(remotes, [&](const proto::Learner& remote) {
    return is_proved_gone(state, remote.member());
  });
  if (gone != remotes.end()) {
    remove_remotes(gone - remotes.begin(), 1);
    return;
  }
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  // A copy starts beside a move only if that may take long.
  const proto::MoveRecord* move = vswitch.find_first_move();
  const bool awaits_move =
      placement.has_pending() && (move == nullptr || !may_delay_protection(vswitch, *move));
  if (is_recovering(placement) || awaits_move || state.has_partial_view || !primary.committed() ||
      primary.lacks_majority() ||
      primary.config_version() != state.store.get_config(vswitch.record).version()) {
    return;
  }
  if (remotes.empty()) {
    start_copy(vswitch);
    return;
  }
  const proto::Learner& last = *remotes.rbegin();
  const bool has_failed =
      has_copy_failed(vswitch, last) || is_switch_unusable(vswitch, last.member());
  const std::string& name = last.member().switch_name();
  const bool must_leave = must_leave_standby_switch(state.store, state.get_identity(name));
  if (!last.has_snapshot_source()) {
    if (has_failed || must_leave) {
      start_copy(vswitch, has_failed ? "" : name);
    }
  } else if (has_reported_copy(state, placement, last.member())) {
    remove_remotes(0, remotes.size() - 1);
    vswitch.edit_placement().mutable_remote_replicas(0)->clear_snapshot_source();
  } else if (has_failed || must_leave) {
    vswitch.timers.failed_learners[name] = vswitch.step.now;
    remove_remotes(remotes.size() - 1, 1);
  }
}

std::optional<std::string> diagnose_remote_replica(const ClusterState& state,
                                                   const proto::VSwitchRecord& vswitch) {
  if (!state.store.get_slice_of(vswitch).spec().remote_replica()) {
    return std::nullopt;
  }
  const Placement& placement = vswitch.placement();
  const proto::Member& primary = get_primary(placement.current());
  std::string detail = "the remote replica needs a switch outside site " +
                       state.get_identity(primary.switch_name()).site();
  for (const proto::Learner& remote : placement.remote_replicas()) {
    const proto::Member& member = remote.member();
    const Duration age = get_copy_age(state, placement, member);
    if (is_in_site_of(state, member.switch_name(), primary)) {
      continue;
    }
    detail = "the remote replica on " + member.switch_name();
    if (remote.has_snapshot_source()) {
      detail += " is copying the state";
    } else if (!state.is_backup_healthy(placement, member)) {
      detail += " is unresponsive or behind";
    } else if (age > kMaxCopyAge) {
      detail += fmt::format(" is {:.1f} s behind", age / 1.0s);
    } else {
      return std::nullopt;
    }
  }
  return detail;
}

proto::RemoteReplicaView build_remote_replica_view(const ClusterState& state,
                                                   const Placement& placement) {
  const proto::Learner& remote = placement.remote_replicas(0);
  proto::RemoteReplicaView view;
  view.set_switch_name(remote.member().switch_name());
  view.set_site(state.get_identity(view.switch_name()).site());
  view.set_is_complete(!remote.has_snapshot_source());
  view.set_age_s(get_copy_age(state, placement, remote.member()) / 1.0s);
  return view;
}

const proto::Member* find_latest_copy(const ClusterState& state, const Placement& placement,
                                      const proto::Member* survivor) {
  const auto get_log = [&](const proto::Member& member) {
    const proto::ReplicaStatus& status = state.get_replica_status(placement, member);
    return std::pair(get_log_view(status), status.log_position());
  };
  for (const proto::Learner& remote : placement.remote_replicas()) {
    const proto::Member& member = remote.member();
    if (has_reported_copy(state, placement, member) &&
        state.get_replica_status(placement, member).fence_epoch() == placement.fence_epoch() &&
        (survivor == nullptr || get_log(member) > get_log(*survivor))) {
      survivor = &member;
    }
  }
  return survivor;
}

}  // namespace zinnia::reconciler
