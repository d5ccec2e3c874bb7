#include "gateway/core/anycast_route.h"

#include <ranges>
#include <set>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

using Intent = RouteVote::Intent;
using Presence = proto::LanePresence;

constexpr Duration kVoteInterval = 50ms;
// A failover or a readmission ends sooner, and so changes no route.
constexpr Duration kWithdrawalDelay = 1s;
// The other gateways hear of a state of the route within this time.
constexpr Duration kNoticeTime = 200ms;
// A drain does not finish while the underlay still sends frames here.
constexpr Duration kMinSilence = 100ms;

bool has_more_leases(std::span<const RouteVote> votes, Address gateway) {
  const EndpointId newest_id =
      std::ranges::max_element(votes, {}, &RouteVote::attachment_id)->attachment_id;
  bool has_further_lease = false;
  for (const RouteVote& vote : votes) {
    const auto presence = vote.presences.find(gateway);
    const uint32_t mask = presence != vote.presences.end() ? presence->second.lease_mask() : 0;
    if ((vote.lease_mask & ~mask) != 0) {
      return false;
    }
    // A gateway that no controller reaches has no vote for a new attachment.
    has_further_lease |=
        mask != vote.lease_mask ||
        (presence != vote.presences.end() && presence->second.newest_attachment_id() > newest_id);
  }
  return has_further_lease;
}

// Whether an announcement would take frames from a gateway that delivers them, and drop them. A
// controller that lacks that gateway's reports permits it.
bool lacks_started_lane(const RouteVote& vote) {
  return vote.is_new && vote.lease_mask == 0 &&
         std::ranges::any_of(std::views::values(vote.presences), [](const Presence& presence) {
           return presence.is_announced() && presence.lease_mask() != 0;
         });
}

// A change that follows a fault waits for no proof.
std::vector<IngressDemand> list_demands(std::span<const RouteVote> votes, bool is_withdrawn) {
  std::vector<IngressDemand> demands;
  if (std::ranges::any_of(votes, is_withdrawn ? &RouteVote::is_new : &RouteVote::is_draining)) {
    for (const RouteVote& vote : votes) {
      demands.insert(demands.end(), vote.demands.begin(), vote.demands.end());
    }
  }
  return demands;
}

}  // namespace

bool has_lower_connectivity(std::span<const RouteVote> votes) {
  std::set<Address> gateways;
  bool is_isolated = std::ranges::any_of(votes, &RouteVote::has_other_lanes);
  for (const RouteVote& vote : votes) {
    is_isolated &= vote.lease_mask == 0 && vote.presences.empty();
    for (const auto& [gateway, presence] : vote.presences) {
      if (presence.keeps_route()) {
        gateways.insert(gateway);
      }
    }
  }
  return is_isolated || std::ranges::any_of(gateways, std::bind_front(has_more_leases, votes));
}

void AnycastRoute::add_lane(EndpointId attachment_id, Voter voter) {
  voters_[attachment_id] = std::move(voter);
  task_.wake();
}

void AnycastRoute::restore_state(bool is_announced, Time change_time, Time now) {
  may_have_predecessor_ = false;
  has_announced_ = is_announced;
  // A refresh is due.
  expiry_ = is_announced ? now + kAddressLifetime - kAddressRefreshInterval : Time::min();
  is_justified_ = is_announced;
  change_time_ = std::min(change_time, now);
  // The former program's last frame is unknown, so no silence before now is proved.
  ingress_time_ = now;
}

Presence::RouteState AnycastRoute::get_state(Time now) const {
  if (now < change_time_ + kRouteConvergenceTime + kNoticeTime) {
    return Presence::ROUTE_STATE_CHANGING;
  }
  return waiting_since_ != kNever ? Presence::ROUTE_STATE_WAITING : Presence::ROUTE_STATE_STEADY;
}

Time AnycastRoute::get_converged_change(Time now) const {
  return now >= change_time_ + kRouteConvergenceTime ? change_time_ : Time{};
}

uint32_t AnycastRoute::get_ingress_silence_ms(Time now) const {
  const Time start = std::max({ingress_time_, change_time_ + kRouteConvergenceTime, now - 24h});
  return std::max(now - start, Duration{}) / 1ms;
}

void AnycastRoute::record_source_port(uint16_t port, Time now) {
  auto* const entry =
      std::ranges::find(recent_ports_.begin(), recent_ports_.end() - 1, port, &SourcePort::port);
  std::shift_right(recent_ports_.begin(), entry + 1, 1);
  recent_ports_.front() = {port, now};
}

bool AnycastRoute::is_route_ignored(const Presence& presence, Time now) const {
  // A shorter silence may lie between two bursts, and have ended since the presence was sent.
  const Duration silence = presence.ingress_silence_ms() * 1ms;
  return silence >= kMinSilence && recent_ports_.back().ingress_time > now - silence;
}

bool AnycastRoute::is_preceded(std::span<const RouteVote> votes, bool includes_converged) const {
  const auto goes_first = [&](const auto& entry) {
    const auto& [gateway, presence] = entry;
    return (presence.route_state() == Presence::ROUTE_STATE_CHANGING &&
            (includes_converged || presence.converged_change_ns() == 0)) ||
           (presence.route_state() == Presence::ROUTE_STATE_WAITING && gateway < gateway_);
  };
  return std::ranges::any_of(votes, [&](const RouteVote& vote) {
    return std::ranges::any_of(vote.presences, goes_first);
  });
}

// A claim orders only one change of a flow's lane, so the underlay must follow each change first.
// Before a withdrawal, the claims with a higher rank must end.
bool AnycastRoute::has_turn(std::span<const RouteVote> votes, Time now) const {
  const bool is_ready =
      expiry_ == Time::min() || (now - kNoticeTime / 2 >= leaving_since_ &&
                                 std::ranges::none_of(votes, &RouteVote::has_joining_claim));
  return is_ready && now - kNoticeTime >= waiting_since_ &&
         !is_preceded(votes, /*includes_converged=*/true);
}

Time AnycastRoute::get_silence_time() const {
  return expiry_ == Time::min() && intent_ == Intent::kWithdraw
             ? std::max(change_time_ + kRouteConvergenceTime, ingress_time_ + kMinSilence)
             : kNever;
}

void AnycastRoute::set_announced(EndpointId attachment_id, bool is_announced, Time now) {
  const bool has_changed = is_announced != (expiry_ != Time::min());
  if (has_changed ||
      (is_announced && now + kAddressLifetime - kAddressRefreshInterval >= expiry_)) {
    change_time_ = !has_changed ? change_time_ : std::min(now, is_announced ? now : expiry_);
    expiry_ = is_announced ? now + kAddressLifetime : Time::min();
    has_announced_ |= is_announced;
    host_.set_anycast_route(attachment_id, is_announced);
  }
}

Time AnycastRoute::run(Time now) {
  if (std::exchange(may_have_predecessor_, false)) {
    change_time_ = now;
    inheritance_end_ = now + kRouteConvergenceTime;
  }
  std::vector<RouteVote> votes;
  EndpointId open_attachment_id = 0;
  intent_ = Intent::kWithdraw;
  newest_attachment_id_ = 0;
  bool has_other_announcer = false;
  for (const auto& [attachment_id, voter] : voters_) {
    const RouteVote& vote = votes.emplace_back(voter(now));
    intent_ = std::max(intent_, vote.intent);
    newest_attachment_id_ = vote.lease_mask != 0 ? attachment_id : newest_attachment_id_;
    has_other_announcer |=
        std::ranges::any_of(std::views::values(vote.presences), &Presence::is_announced);
    open_attachment_id = vote.is_port_open ? attachment_id : open_attachment_id;
  }
  inferior_since_ = has_lower_connectivity(votes) ? std::min(inferior_since_, now) : kNever;
  is_justified_ = intent_ == Intent::kAnnounce && inferior_since_ == kNever;
  const bool is_withdrawn = expiry_ == Time::min();
  const bool intends_change = is_withdrawn
                                  ? is_justified_ && std::ranges::none_of(votes, lacks_started_lane)
                                  : intent_ == Intent::kWithdraw;
  const bool has_capacity =
      proof_.prove_demands(intends_change && has_other_announcer ? list_demands(votes, is_withdrawn)
                                                                 : std::vector<IngressDemand>(),
                           now);
  // A change that has failed its proof must not take the turn of another gateway.
  const bool has_planned_change = intends_change && !proof_.get_narrow_path().has_value();
  waiting_since_ = has_planned_change ? std::min(waiting_since_, now) : kNever;
  const bool is_next_to_leave = has_planned_change && !is_withdrawn &&
                                now >= change_time_ + kRouteConvergenceTime &&
                                !is_preceded(votes, /*includes_converged=*/false);
  leaving_since_ = is_next_to_leave ? std::min(leaving_since_, now) : kNever;
  // Packets are being lost, so this change waits for no other gateway.
  const bool has_urgent_change = is_withdrawn
                                     ? intent_ == Intent::kReturn && !has_other_announcer &&
                                           inferior_since_ == kNever && has_announced_
                                     : now - kWithdrawalDelay >= inferior_since_;
  const bool must_change = get_state(now) != Presence::ROUTE_STATE_CHANGING &&
                           (has_urgent_change || (has_capacity && has_turn(votes, now)));
  if (open_attachment_id != 0) {
    set_announced(open_attachment_id,
                  is_withdrawn ? must_change : is_announced(now) && !must_change, now);
  }
  return now + kVoteInterval;
}

std::shared_ptr<AnycastRoute> AnycastRoutes::acquire_route(uint32_t ip, Address gateway,
                                                           Scheduler& scheduler, PortHost& host) {
  const bool is_first = !routes_.contains(ip);
  std::shared_ptr<AnycastRoute> route = routes_[ip].lock();
  if (route == nullptr) {
    routes_[ip] = route = std::make_shared<AnycastRoute>(gateway, scheduler, host, is_first);
  }
  return route;
}

}  // namespace zinnia
