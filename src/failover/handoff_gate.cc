#include "failover/handoff_gate.h"

namespace zinnia {
namespace {

// A check costs about 36 datagrams, and the armed gate proves every path again.
constexpr Duration kProvenCheckDelay = 400ms;
// After this long, a move that restores a backup accepts a longer pause. A barrier on a saturated
// path takes so long that allowed_lag_ would not reach it before the controller aborts the move.
constexpr Duration kRepairBarrierTimeout = 1s;
// A barrier may take one further round trip for each such interval since the first, up to
// kMaxBarrierRepairCount. Behind lost datagrams, learners lag by that much without a backlog, and
// on a long path there is no time to wait for a barrier that meets no loss.
constexpr Duration kBarrierRepairInterval = 400ms;
constexpr double kMaxBarrierRepairCount = 3;
// On a longer path, an RTT above the minimum may be a queue that a handoff must not wait behind.
constexpr Duration kMaxLocalBarrierRtt = 1ms;

// On a local path, includes the batches of both switches, which no further barrier avoids.
Duration estimate_barrier_rtt(const SliceContext& slice, const proto::Member& member) {
  const Address address{member.address()};
  const Duration minimum = slice.estimate_rtt(address);
  return minimum < kMaxLocalBarrierRtt
             ? std::max(minimum, slice.local.monitor.get_smoothed_rtt(address))
             : minimum;
}

}  // namespace

HandoffGate::HandoffGate(const VSwitchContext& context, const ReplicaHeader& header,
                         uint64_t series, const ReplicaLog& log, proto::ReplicaSet pending,
                         bool is_armed)
    : context_(context),
      source_id_(header.from_replica),
      log_(log),
      pending_(std::move(pending)),
      is_armed_(is_armed),
      armed_position_(log.get_position()),
      check_(context, header, series),
      capacity_check_(context.slice, context.id, &context.control_task) {}

std::vector<Address> HandoffGate::list_required_neighbors(const proto::Placement& placement,
                                                          Time now) {
  std::vector<Address> addresses = list_neighbor_addresses(context_.slice, log_.get_state());
  for (const uint64_t address : placement.neighbor_target_addresses()) {
    addresses.push_back({address});
  }
  std::erase_if(addresses, [&](Address neighbor) {
    if (get_path_state(context_.slice, neighbor) != PathState::kUnreachable) {
      neighbor_loss_times_.erase(neighbor);
      return false;
    }
    // A short stall of a neighbor must not admit a new primary that is cut off from it.
    const Time loss_time = neighbor_loss_times_.try_emplace(neighbor, now).first->second;
    return pending_.planned_primary_id() == source_id_ || loss_time <= now - kSuccessorTimeout;
  });
  return addresses;
}

Time HandoffGate::check_paths(const proto::Placement& placement, const TrafficMeter& traffic,
                              Time now) {
  // A resumption only restores a former backup, and traffic is stopped until then.
  const bool is_resumption = pending_.epoch() == placement.resumption_set().epoch();
  std::vector<Address> addresses =
      is_resumption ? std::vector<Address>() : list_required_neighbors(placement, now);
  for (const proto::Member& member : pending_.members()) {
    addresses.push_back({member.address()});
  }
  remove_duplicates(addresses);
  are_paths_proven_ = true;
  missing_paths_.clear();
  for (const proto::Member& member : pending_.members()) {
    const ReplicaId id = member.replica_id();
    if (id == source_id_ || (id != pending_.planned_primary_id() &&
                             find_member(log_.get_state().get_replica_set().members(), id))) {
      continue;
    }
    for (const Address address : addresses) {
      const PathState state = check_.get_state(id, address);
      are_paths_proven_ &= state <= PathState::kDegraded;
      if (state == PathState::kUnreachable) {
        missing_paths_.emplace_back(id, address);
        // It may be gone for everyone.
        context_.slice.local.monitor.check_liveness(address);
      }
    }
  }
  const Time deadline =
      check_.ask_members(pending_.members(), addresses, now,
                         are_paths_proven_ && !is_armed_ ? kProvenCheckDelay : Duration{});
  const PathDemands demands =
      placement.needs_capacity_proof() && pending_.epoch() == placement.pending().epoch()
          ? traffic.list_demands(pending_)
          : PathDemands();
  return std::min(deadline, capacity_check_.ask_switches(demands, now));
}

bool HandoffGate::has_applied(const LogShipper& shipper, const proto::Member& member,
                              uint64_t position) const {
  const LogShipper::Progress progress = shipper.get_progress(member.replica_id());
  return member.replica_id() == source_id_ ||
         (progress.is_complete && progress.position >= position &&
          get_path_state(context_.slice, member) != PathState::kUnreachable);
}

bool HandoffGate::has_unreachable_member() const {
  return std::ranges::any_of(
      log_.get_state().get_replica_set().members(), [&](const proto::Member& member) {
        return get_path_state(context_.slice, member) == PathState::kUnreachable;
      });
}

bool HandoffGate::is_postponed(Time now) const {
  return (context_.slice.moves.has_full_queue(now) || is_takeover_pending_) &&
         pending_.planned_primary_id() != source_id_ && !has_unreachable_member();
}

bool HandoffGate::accepts_any_pause() const {
  const Members& members = log_.get_state().get_replica_set().members();
  // Such a backup delays every commit, a barrier's too.
  const bool replaces_lossy_backup =
      members.size() == 2 && find_member(pending_.members(), members[1].replica_id()) == nullptr &&
      context_.slice.local.monitor.get_random_loss_start(Address{members[1].address()}) != kNever;
  // A survivor forwards nothing before its handoff. No repair starts during a move, so a set that
  // has just lost a member must not wait either.
  return members.size() == 1 || has_unreachable_member() || replaces_lossy_backup;
}

bool HandoffGate::lacks_capacity() const {
  return accepts_any_pause() ? capacity_check_.get_narrow_path().has_value()
                             : !capacity_check_.is_proven();
}

Duration HandoffGate::compute_repair_margin(Time now) const {
  const bool restores_backup =
      pending_.members_size() > log_.get_state().get_replica_set().members_size();
  return restores_backup ? std::max(now - first_barrier_time_ - kRepairBarrierTimeout, Duration{})
                         : Duration{};
}

Duration HandoffGate::estimate_commit_duration(const LogShipper& shipper) const {
  std::optional<Duration> fastest;
  for (const proto::Member& member : log_.get_state().get_replica_set().members()) {
    if (member.replica_id() != source_id_) {
      fastest =
          std::min(fastest.value_or(Duration::max()), estimate_barrier_rtt(context_.slice, member));
    }
  }
  return std::max(fastest.value_or(Duration{}), shipper.get_commit_rtt().value_or(Duration{}));
}

HandoffGate::Action HandoffGate::get_action(const LogShipper& shipper, Time now) {
  const Members& members = pending_.members();
  const proto::Member* target = find_member(members, pending_.planned_primary_id());
  if (!is_armed_ || !are_paths_proven_ || target == nullptr || is_postponed(now) ||
      lacks_capacity() || !std::ranges::all_of(members, [&](const auto& member) {
        return has_applied(shipper, member, armed_position_);
      })) {
    barrier_time_ = kNever;
    return Action::kWait;
  }
  if (accepts_any_pause()) {
    return Action::kHandOff;
  }
  if (barrier_time_ != kNever) {
    const auto backup = std::ranges::find_if(members, [&](const proto::Member& member) {
      return &member != target && has_applied(shipper, member, barrier_position_ + 1);
    });
    if (!has_applied(shipper, *target, barrier_position_ + 1) || backup == members.end()) {
      return Action::kWait;
    }
    const Duration rtt = std::max(estimate_barrier_rtt(context_.slice, *target),
                                  estimate_barrier_rtt(context_.slice, *backup)) +
                         estimate_commit_duration(shipper);
    const auto repair_delay = std::chrono::duration_cast<Duration>(
        rtt * std::min(1.0 * (now - first_barrier_time_) / kBarrierRepairInterval,
                       kMaxBarrierRepairCount));
    if (now - barrier_time_ <= rtt + std::max(allowed_lag_, repair_delay) +
                                   compute_repair_margin(now) +
                                   context_.slice.local.get_contention_margin() / 2) {
      return Action::kHandOff;
    }
    allowed_lag_ += std::max(allowed_lag_, rtt / 4) / 8;
  }
  barrier_position_ = log_.get_position();
  barrier_time_ = now;
  first_barrier_time_ = std::min(first_barrier_time_, now);
  return Action::kAppendBarrier;
}

}  // namespace zinnia
