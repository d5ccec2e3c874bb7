#include "failover/primary_transfer_policy.h"

#include "base/stall_limits.h"

namespace zinnia {
namespace {

// A member that is further behind would prolong the pause of a transfer.
constexpr uint64_t kMaxSuccessorLag = uint64_t{1} << 20;
constexpr int kStoppingCost = 1 << 30;

// Both conditions are relative too, because contention that all members share must move no primary.
// Their factors differ, so that no failback follows a transfer.
bool is_much_steadier(const SliceContext& slice, const proto::Member& member) {
  const PeerMonitor& monitor = slice.local.monitor;
  return Address{member.address()} != slice.local.address &&
         get_path_state(slice, member) == PathState::kReachable &&
         monitor.get_local_stall_ratio() >
             std::max(kMinStallingRatio,
                      kStallExcessFactor * monitor.get_peer_stall_ratio({member.address()}));
}

bool is_steady_enough(const SliceContext& slice, const proto::Member& member) {
  const PeerMonitor& monitor = slice.local.monitor;
  return monitor.get_peer_stall_ratio({member.address()}) <=
         std::max(kMaxSteadyRatio, 2 * monitor.get_local_stall_ratio());
}

bool has_steadier_member(const SliceContext& slice, const proto::ReplicaSet& replica_set) {
  return std::ranges::any_of(replica_set.members(), [&](const proto::Member& member) {
    return is_much_steadier(slice, member);
  });
}

int get_path_cost(PathState state) {
  return state == PathState::kReachable ? 0 : state == PathState::kDegraded ? 1 : 2;
}

// A port without any reachable peer outweighs all single lanes. Without lanes, the paths' costs
// count the ports already.
int compute_port_cost(const SliceContext& slice, const ReplicaState& state,
                      absl::FunctionRef<bool(Address)> is_reachable) {
  if (state.get_metadata().lane_maps.empty()) {
    return 0;
  }
  std::vector<bool> has_peer(state.get_config().ports_size());
  for (const ReplicaState::Link& link : state.get_links()) {
    const Address peer = link.is_lane() ? link.lane_address
                                        : slice.forwarding.get_location(link.end.peer_id).address;
    if (link.port < has_peer.size() &&
        (peer == Address{} || peer == slice.local.address || is_reachable(peer))) {
      has_peer[link.port] = true;
    }
  }
  return static_cast<int>(std::ranges::count(has_peer, false) * std::ssize(state.get_links())) *
         get_path_cost(PathState::kUnreachable);
}

}  // namespace

void PrimaryTransferPolicy::handle_check_reply(ReplicaId replica_id, ByteReader reader) {
  if (check_.has_value()) {
    check_->handle_reply(replica_id, reader);
  }
}

std::pair<ReplicaId, Duration> PrimaryTransferPolicy::choose_candidate(
    const LogShipper& shipper, std::span<const Address> neighbors, int own_cost,
    ReplicaId planned_id) const {
  // Both primaries see a cut between them. If both handed over, their successors might be cut too.
  const bool defers_to_neighbor =
      std::ranges::any_of(log_.get_state().get_links(), [&](const ReplicaState::Link& link) {
        const Location peer = context_.slice.forwarding.get_location(link.end.peer_id);
        return is_vswitch(context_.slice, link.end.peer_id) && link.end.peer_id < context_.id &&
               get_path_state(context_.slice, peer.address) != PathState::kReachable;
      });
  std::pair<ReplicaId, Duration> best;
  int best_cost = own_cost;
  const bool is_stalling = has_steadier_member(context_.slice, log_.get_state().get_replica_set());
  for (const proto::Member& member : log_.get_state().get_replica_set().members()) {
    const ReplicaId id = member.replica_id();
    const PathState state = get_path_state(context_.slice, member);
    const LogShipper::Progress progress = shipper.get_progress(id);
    if (!progress.is_complete ||
        log_.get_commit_position() > progress.position + kMaxSuccessorLag ||
        state > PathState::kDegraded) {
      continue;
    }
    int cost = compute_port_cost(context_.slice, log_.get_state(), [&](Address peer) {
      return check_->get_state(id, peer) <= PathState::kDegraded;
    });
    cost += is_stalling && !is_much_steadier(context_.slice, member) ? 1 : 0;
    for (const Address neighbor : neighbors) {
      // A neighbor on this switch has the same bad paths, and would otherwise hold both here.
      if (own_cost == 0 || neighbor != context_.slice.local.address) {
        cost += get_path_cost(check_->get_state(id, neighbor));
      }
    }
    if (cost < best_cost) {
      best = {id, defers_to_neighbor ? kSuccessorTimeout : kTransferDelay};
      best_cost = cost;
    } else if (id == planned_id && best.first == 0 && cost == own_cost &&
               state == PathState::kReachable) {
      best = {id, kRestorationDelay};
    }
  }
  return best;
}

Time PrimaryTransferPolicy::run(const LogShipper& shipper, bool may_restore, Time now) {
  const proto::ReplicaSet& replica_set = log_.get_state().get_replica_set();
  const std::vector<Address> neighbors = list_neighbor_addresses(context_.slice, log_.get_state());
  int own_cost = compute_port_cost(context_.slice, log_.get_state(), [&](Address peer) {
    return get_path_state(context_.slice, peer) != PathState::kUnreachable;
  });
  bool is_degraded = false;
  if (candidate_.first == 0) {
    degraded_neighbors_.clear();
  }
  for (const Address neighbor : neighbors) {
    PathState state = get_path_state(context_.slice, neighbor);
    // Congestion control ends the loss on a narrow link before a deferred transfer is due.
    if (std::ranges::count(degraded_neighbors_, neighbor) > 0) {
      state = std::max(state, PathState::kDegraded);
    } else if (state == PathState::kDegraded) {
      degraded_neighbors_.push_back(neighbor);
    }
    own_cost += state == PathState::kUnknown ? 0 : get_path_cost(state);
    is_degraded |= state == PathState::kDegraded;
  }
  own_cost += has_steadier_member(context_.slice, replica_set) ? 1 : 0;
  // Any member is better than one that is about to exit.
  own_cost += context_.slice.local.is_stopping ? kStoppingCost : 0;
  const proto::Member* planned =
      find_member(replica_set.members(), replica_set.planned_primary_id());
  const bool is_restoring = may_restore && !is_degraded && planned != nullptr &&
                            planned->replica_id() != header_.from_replica &&
                            get_path_state(context_.slice, *planned) == PathState::kReachable &&
                            is_steady_enough(context_.slice, *planned);
  successor_id_ = 0;
  if (own_cost == 0 && !is_restoring) {
    check_.reset();
    candidate_ = {};
    return kNever;
  }
  // Answers from before a path failed here may be outdated too.
  if ((std::exchange(checked_cost_, own_cost) == 0 && own_cost > 0) || !check_.has_value() ||
      (is_degraded && !check_->needs_low_loss())) {
    check_.emplace(context_, header_, ++last_series_);
    if (is_degraded) {
      check_->require_low_loss();
    }
  }
  const Time check_deadline = check_->ask_members(replica_set.members(), neighbors, now);
  const auto candidate =
      choose_candidate(shipper, neighbors, own_cost, is_restoring ? planned->replica_id() : 0);
  if (std::exchange(candidate_, candidate).second != candidate.second) {
    candidate_since_ = now;
    return now;
  }
  if (candidate.first == 0) {
    return check_deadline;
  }
  const Duration timeout = compute_successor_timeout(
      context_.slice, Address{find_member(replica_set.members(), candidate.first)->address()});
  // A neighbor to which this replica defers has backups at about the same distance.
  const Time transfer_time =
      candidate_since_ + (candidate.second == kSuccessorTimeout ? timeout : candidate.second);
  if (now < transfer_time) {
    return std::min(check_deadline, transfer_time);
  }
  if (now >= transfer_time + timeout) {
    candidate_since_ = now + timeout;
  } else {
    successor_id_ = candidate.first;
  }
  return check_deadline;
}

}  // namespace zinnia
