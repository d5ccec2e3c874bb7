#include "failover/election.h"

namespace zinnia {
namespace {

using enum Vote::Kind;

// A new primary that saturates its path to a member degrades it within this time.
constexpr Duration kTransferLossWindow = 2s;
// A measurement takes 16 round trips, so on a longer path it must overlap the verdict on the
// primary. On a shorter one, it would only shorten the time in which congestion control ends a
// loss.
constexpr Duration kMinEarlyMeasurementRtt = 20ms;
// The measured loss ratios of two paths across one lossy link differ by less.
constexpr double kMinLossRatioDifference = 0.25;

// Whether the path to `primary` has loss that neither congestion nor the loss of the path to
// `gateway` explains.
bool is_primary_lossier(const PeerMonitor& monitor, Address primary, Address gateway) {
  return monitor.get_random_loss_start(primary) != kNever &&
         monitor.get_mean_loss_ratio(primary).value_or(0) >
             monitor.get_mean_loss_ratio(gateway).value_or(1) + kMinLossRatioDifference;
}

}  // namespace

View Election::get_view(Epoch epoch) const {
  const auto ballot = ballots_.find(epoch);
  return {epoch, ballot == ballots_.end() ? 0 : ballot->second.term};
}

bool Election::is_past(const View& view) const {
  const Epoch epoch = log_.get_view().epoch;
  // Term 0 carries only the committed end of the previous epoch.
  return view.epoch < epoch ||
         (view < get_view(view.epoch) && (view.term != 0 || view.epoch == epoch));
}

void Election::follow_log(Time now) {
  const View view = log_.get_view();
  ballots_.erase(ballots_.begin(), ballots_.lower_bound(view.epoch));
  enter_view(view, now);
}

bool Election::enter_view(const View& view, Time now) {
  const Ballot fresh{.term = view.term, .started_at = now};
  Ballot& ballot = ballots_.try_emplace(view.epoch, fresh).first->second;
  if (view.term <= ballot.term) {
    return false;
  }
  ballot = fresh;
  retry_ = {};
  return true;
}

void Election::handle_primary(const ReplicaHeader& header) {
  ballots_[header.view.epoch].primary_id = header.from_replica;
}

bool Election::claim_first_term(Time now) {
  const View first_view{log_.get_view().epoch, 1};
  if (log_.get_view().term != 0 || get_view() > first_view ||
      log_.get_state().get_replica_set().planned_primary_id() != id_) {
    return false;
  }
  enter_view(first_view, now);
  return true;
}

const proto::Member* Election::find_primary() const {
  const Ballot& ballot = get_ballot();
  if (ballot.primary_id != 0 || ballot.is_vacant) {
    return find_member(get_members(), ballot.primary_id);
  }
  const ReplicaId expected_id =
      ballot.term <= 1 ? log_.get_state().get_replica_set().planned_primary_id() : ballot.voted_id;
  return expected_id == id_ ? nullptr : find_member(get_members(), expected_id);
}

// A successor with such paths would transfer the role back. See PrimaryTransferPolicy. Neighboring
// vswitches do not count: those that share a lossy uplink would all wait for each other.
bool Election::are_most_gateways_degraded(const proto::Member& primary) const {
  std::vector<Address> gateways;
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    if (!link.is_lane() && !is_vswitch(context_.slice, link.end.peer_id)) {
      gateways.push_back(context_.slice.forwarding.get_location(link.end.peer_id).address);
    }
  }
  // A port counts once, with its best lane.
  for (const std::vector<Address>& lanes : list_lane_gateways(log_.get_state())) {
    gateways.push_back(std::ranges::min(
        lanes, {}, [&](Address lane) { return get_path_state(context_.slice, lane); }));
  }
  remove_duplicates(gateways);
  int balance = 0;
  for (const Address gateway : gateways) {
    if (gateway != Address{primary.address()}) {
      PathState state = get_path_state(context_.slice, gateway);
      if (state == PathState::kDegraded &&
          is_primary_lossier(context_.slice.local.monitor, Address{primary.address()}, gateway)) {
        state = PathState::kReachable;
      }
      balance += state == PathState::kDegraded ? 1 : state == PathState::kReachable ? -1 : 0;
    }
  }
  return balance > 0;
}

bool Election::has_usable_primary(Time now) const {
  const proto::Member* primary = find_primary();
  if (primary == nullptr || primary->replica_id() == id_) {
    return primary != nullptr;
  }
  if (get_ballot().primary_id == 0 &&
      now >= get_ballot().started_at +
                 compute_successor_timeout(context_.slice, Address{primary->address()})) {
    return false;
  }
  const PathState state = get_path_state(context_.slice, *primary);
  if (state == PathState::kDegraded) {
    // Loss that begins later, or in a first term, is no result of a transfer across a narrow link.
    const bool follows_transfer =
        get_ballot().term > 1 &&
        std::min(get_ballot().degraded_at, now) < get_ballot().started_at + kTransferLossWindow;
    // If every path is bad, the cause is here or common to all members.
    return (follows_transfer && are_most_gateways_degraded(*primary)) ||
           std::ranges::none_of(get_members(), [&](const proto::Member& member) {
             return get_path_state(context_.slice, member) == PathState::kReachable &&
                    context_.slice.local.monitor.has_low_loss(Address{member.address()});
           });
  }
  return state != PathState::kUnreachable ||
         context_.slice.local.monitor.may_be_congested(Address{primary->address()});
}

// A replica without the handoff cannot judge the primary. It stays with its last vote for a while,
// because each new term restarts its catching up, and two rivals would depose each other without
// end.
bool Election::grants_early_pre_vote(const ReplicaHeader& header, Time now) {
  const Ballot& ballot = ballots_[header.view.epoch];
  return ballot.voted_id == 0 || ballot.voted_id == header.from_replica ||
         now >= ballot.started_at +
                    compute_successor_timeout(context_.slice, ballot.candidate_address) ||
         !probe_switch(context_.slice, ballot.candidate_address);
}

// A candidate that supported a rival and then won would be deposed at once. While the third member
// is too far behind to take the record of either, the two could repeat that without end.
bool Election::is_vote_outstanding(ReplicaId candidate_id, Time now) const {
  const Ballot& ballot = get_ballot();
  return ballot.voted_id == id_ && log_.get_view() < get_view() &&
         std::ranges::any_of(
             get_members(),
             [&](const proto::Member& member) {
               return member.replica_id() != id_ && member.replica_id() != candidate_id &&
                      get_path_state(context_.slice, member) <= PathState::kDegraded &&
                      now < ballot.started_at + kMinRetryInterval +
                                2 * context_.slice.estimate_rtt(Address{member.address()});
             });
}

bool Election::grants_pre_vote(const ReplicaHeader& header, const Vote& vote, Time now) {
  if (header.view.epoch > log_.get_view().epoch) {
    return grants_early_pre_vote(header, now);
  }
  if (is_vote_outstanding(header.from_replica, now)) {
    return false;
  }
  if (const proto::Member* primary = find_primary()) {
    if (primary->replica_id() == header.from_replica) {
      record_step_down();
    } else {
      context_.slice.local.monitor.check_liveness(Address{primary->address()});
    }
  }
  if (has_usable_primary(now)) {
    return false;
  }
  if (std::pair(vote.log, id_) > std::pair(log_.get_prefix(), header.from_replica)) {
    return true;
  }
  // The sender is ready to support this replica instead.
  retry_ = {};
  return false;
}

bool Election::grants_vote(const ReplicaHeader& header, const Vote& vote, Address sender,
                           Time now) {
  Ballot& ballot = ballots_[header.view.epoch];
  if (ballot.voted_id == 0 && vote.log >= log_.get_prefix()) {
    ballot.voted_id = header.from_replica;
    ballot.candidate_address = sender;
    ballot.started_at = now;
  }
  return ballot.voted_id == header.from_replica;
}

bool Election::handle_vote(const ReplicaHeader& header, const Vote& vote, Address sender,
                           Time now) {
  if (vote.kind == kPreRequest) {
    if (grants_pre_vote(header, vote, now)) {
      send_vote(kPreGrant, header.view, header.from_replica, sender);
    }
    return false;
  }
  if (vote.kind == kRequest) {
    send_vote(grants_vote(header, vote, sender, now) ? kGrant : kRefusal, header.view,
              header.from_replica, sender);
    return false;
  }
  if (header.view != get_view() || find_member(get_members(), id_) == nullptr ||
      has_usable_primary(now)) {
    return false;
  }
  if (vote.kind == kPreGrant) {
    enter_view({header.view.epoch, std::max<Term>(header.view.term, 1) + 1}, now);
    get_ballot().voted_id = id_;
  } else if (vote.kind == kRefusal) {
    get_ballot().is_vacant = true;
  }
  // A transfer's vote was not requested, so the candidate checks the logs for the voter.
  return vote.kind == kGrant && log_.get_view() < header.view && log_.get_prefix() >= vote.log &&
         (get_ballot().voted_id == 0 || get_ballot().voted_id == id_);
}

void Election::send_vote(Vote::Kind kind, const View& view, ReplicaId to, Address address) const {
  context_.slice.get_writer(address).send_message(
      MessageType::kVote, view_object(ReplicaHeader{context_.id, to, id_, view}),
      view_object(Vote{kind, log_.get_prefix()}));
}

void Election::send_refusal(const ReplicaHeader& header, Address sender) const {
  if (header.view.epoch >= log_.get_view().epoch) {
    send_vote(kRefusal, get_view(header.view.epoch), header.from_replica, sender);
  }
}

void Election::vote_for_successor(ReplicaId successor_id, Time now) {
  enter_view({get_view().epoch, get_view().term + 1}, now);
  get_ballot().voted_id = successor_id;
}

Time Election::measure_other_paths(Time now) {
  const proto::Member* primary = find_primary();
  if (primary == nullptr) {
    return kNever;
  }
  PeerMonitor& monitor = context_.slice.local.monitor;
  const bool is_degraded = get_path_state(context_.slice, *primary) == PathState::kDegraded;
  const Address address{primary->address()};
  if (!is_degraded && !(monitor.is_random_loss_suspected(address) &&
                        context_.slice.estimate_rtt(address) >= kMinEarlyMeasurementRtt)) {
    return kNever;
  }
  for (const proto::Member& member : get_members()) {
    monitor.measure_loss(Address{member.address()}, now);
  }
  if (is_degraded) {
    get_ballot().degraded_at = std::min(get_ballot().degraded_at, now);
    for (const Address neighbor : list_neighbor_addresses(context_.slice, log_.get_state())) {
      monitor.measure_loss(neighbor, now);
    }
  }
  return now + kSuccessorTimeout;
}

Time Election::run(Time now) { return std::min(measure_other_paths(now), request_votes(now)); }

Time Election::request_votes(Time now) {
  const Ballot& ballot = get_ballot();
  const bool is_candidate = !has_usable_primary(now);
  if (!is_candidate && (ballot.primary_id != 0 || ballot.voted_id == 0)) {
    retry_ = {};
    return ballot.primary_id != 0
               ? kNever
               : ballot.started_at +
                     compute_successor_timeout(context_.slice, Address{find_primary()->address()});
  }
  const auto is_addressee = [&](const proto::Member& member) {
    return is_candidate ? member.replica_id() != id_ : member.replica_id() == ballot.voted_id;
  };
  Duration rtt = kMaxRetryInterval;
  for (const proto::Member& member : get_members()) {
    if (is_addressee(member)) {
      rtt = std::min(rtt, context_.slice.estimate_rtt(Address{member.address()}));
    }
  }
  if (retry_.is_due(now, rtt)) {
    const Vote::Kind request = ballot.voted_id == id_ && !ballot.is_vacant ? kRequest : kPreRequest;
    for (const proto::Member& member : get_members()) {
      if (is_addressee(member)) {
        const Address address{member.address()};
        send_vote(is_candidate ? request : kGrant, get_view(), member.replica_id(), address);
        context_.slice.local.monitor.check_liveness(address);
      }
    }
    retry_.record_attempt(now);
  }
  return retry_.get_deadline(rtt);
}

}  // namespace zinnia
