#include "tunnel/path/route_selector.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// The lists of three controllers that disagree, and a former one.
constexpr size_t kMaxTicketCount = 16;
// A search doubles its interval up to this, which bounds the cost of a dead peer.
constexpr Duration kMaxSearchInterval = 500ms;
// The direct route has not proved itself on a detour, so the relays answer a search first.
constexpr Duration kDirectSearchDelay = 4 * kDefaultFailureTimeout;
// Unlike a relay, the direct route works without a ticket at the peer. A tunnel returns to it if
// its relay has answered no search for this long.
constexpr Duration kDetourTimeout = 2s;
// The same for a tunnel that neither end uses.
constexpr Duration kUnusedDetourTimeout = 2 * kContendedIdleProbeInterval;
// A score rises on average below 1 / (1 + kLossPenalty) of loss per round trip, which is 8%.
constexpr int64_t kLossPenalty = 12;
constexpr int64_t kRequiredScore = 64;
// Without loss, a candidate reaches the score in 0.3 s, and the direct route in 3.2 s.
constexpr Duration kCandidateProbeInterval = 5ms;
// The loss may be on a link that all routes share, so the interval grows by this fraction of the
// measurement's duration, unless a candidate has kPromisingScore.
constexpr int kBackoffDivisor = 64;
constexpr Duration kMaxCandidateProbeInterval = 1s;
constexpr int64_t kPromisingScore = 24;
// The backoff starts again after this long without a degradation.
constexpr Duration kBackoffLifetime = 10s;
// Between the probes of candidates of all tunnels of a switch, on average.
constexpr Duration kProbeBudgetInterval = 250us;
constexpr Duration kDirectProbeInterval = 50ms;
// A detour that starts this soon after a return doubles the score that the next return requires.
constexpr Duration kRecurrenceWindow = 60s;
constexpr int kMaxRecurrenceCount = 4;
// RttEstimator::get_minimum() covers at most this.
constexpr Duration kMinRttLifetime = 20s;

}  // namespace

RouteSelector::Route* RouteSelector::find_route(Address relay) {
  const auto route = std::ranges::find(relay_routes_, relay,
                                       [](const Route& other) { return other.ticket.relay; });
  return route != relay_routes_.end() ? &*route : nullptr;
}

RouteSelector::Route& RouteSelector::get_current_route() {
  return tunnel_.detour.has_value() ? *find_route(tunnel_.detour->relay) : direct_route_;
}

void RouteSelector::set_tickets(const proto::RelayTickets& tickets) {
  for (Route& route : relay_routes_) {
    route.is_candidate = false;
  }
  for (const proto::RelayTickets::Ticket& ticket : tickets.tickets()) {
    const Address relay{ticket.relay_address()};
    Route* known = find_route(relay);
    Route& route = known != nullptr ? *known : relay_routes_.emplace_back();
    route.ticket = {relay, read_relay_key(view_string(ticket.key()))};
    route.is_candidate = true;
  }
  const Address current = tunnel_.detour.value_or(RelayTicket{}).relay;
  // Former relays stay while there is room, the earliest first.
  for (size_t index = relay_routes_.size();
       index-- > 0 && relay_routes_.size() > kMaxTicketCount;) {
    if (const Route& route = relay_routes_[index];
        !route.is_candidate && route.ticket.relay != current) {
      relay_routes_.erase(relay_routes_.begin() + static_cast<ptrdiff_t>(index));
    }
  }
  // A relay that has restarted has another key.
  if (tunnel_.detour.has_value()) {
    tunnel_.detour = get_current_route().ticket;
  }
}

void RouteSelector::send_probe(const RelayTicket& ticket, RouteProbe probe) {
  probe.version = kRouteProbeVersion;
  probe.port = outbox_.get_address().get_port();
  probe.ip = outbox_.get_address().get_ip();
  const Bytes body = view_object(probe);
  RelayWriter& writer = outbox_.get_relay_writer();
  if ((probe.flags & RouteProbe::kDirect) == 0) {
    writer.send_datagrams(ticket, tunnel_.address, body, body.size());
    return;
  }
  writer.append_datagram(
      tunnel_.address,
      make_relay_header(RelayHeader::Hop::kLast, ticket.relay, compute_relay_tag(ticket.key, body)),
      body);
}

void RouteSelector::send_request(Route& route, Time now) {
  RouteProbe probe{.serial = ++route.sent_serial, .sent_at_ns = now.count()};
  if (&route != &direct_route_) {
    send_probe(route.ticket, probe);
    return;
  }
  // A peer that has restarted has only the present candidates' tickets.
  const Route& current = get_current_route();
  probe.flags = RouteProbe::kDirect;
  send_probe((current.is_candidate ? current : relay_routes_.front()).ticket, probe);
}

void RouteSelector::probe_candidates(Time now) {
  for (Route& route : relay_routes_) {
    if (route.is_candidate || &route == &get_current_route()) {
      send_request(route, now);
    }
  }
}

proto::DropReason RouteSelector::handle_probe(const RelayHeader& header, Bytes body, Time now) {
  Route* route = find_route(header.get_address());
  if (route == nullptr) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  if (compute_relay_tag(route->ticket.key, body) != header.tag) {
    return proto::DROP_REASON_TUNNEL_UNAUTHENTICATED;
  }
  auto probe = ByteReader(body).read_object<RouteProbe>();
  const bool is_direct = (probe.flags & RouteProbe::kDirect) != 0;
  if ((probe.flags & RouteProbe::kReply) != 0) {
    handle_reply(is_direct ? direct_route_ : *route, probe, now);
  } else {
    route->request_time = is_direct ? route->request_time : now;
    probe.flags |= RouteProbe::kReply;
    send_probe(route->ticket, probe);
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

void RouteSelector::handle_reply(Route& route, const RouteProbe& reply, Time now) {
  const Time sent_at(reply.sent_at_ns);
  if (sent_at > now || sent_at < std::max(now - kMaxUsableRtt, change_time_) ||
      reply.serial > route.sent_serial || reply.serial == route.answered_serial) {
    return;
  }
  // A reordered reply was counted as lost.
  const int64_t lost_count = reply.serial > route.answered_serial
                                 ? static_cast<int64_t>(reply.serial - route.answered_serial) - 1
                                 : -1;
  route.score = std::max<int64_t>(route.score - kLossPenalty * lost_count, 0) + 1;
  route.answered_serial = std::max(route.answered_serial, reply.serial);
  route.answer_time = std::max(route.answer_time, sent_at);
  if (&route == &get_current_route()) {
    if (std::exchange(needs_rtt_sample_, false)) {
      tunnel_.path.reset_rtt(now - sent_at, now);
    }
  } else if (is_better_route(route, sent_at)) {
    select_route(route, now);
    tunnel_.path.reset_rtt(now - sent_at, now);
  }
}

bool RouteSelector::is_better_route(const Route& route, Time sent_at) {
  const Route& current = get_current_route();
  const bool has_failed =
      prober_.has_timed_out() && sent_at >= search_start_ &&
      (&current == &direct_route_ || current.answer_time < sent_at - kMaxUsableRtt);
  const bool is_withdrawn = &current != &direct_route_ && !current.is_candidate;
  if (&route == &direct_route_) {
    return route.score >= (is_withdrawn ? kPromisingScore : kRequiredScore << recurrence_count_) ||
           (has_failed && sent_at >= search_start_ + kDirectSearchDelay);
  }
  return route.is_candidate && (has_failed || is_withdrawn ||
                                (tunnel_.path.is_degraded() && route.score >= kRequiredScore));
}

// If both ends have searched at once, each keeps its own relay. The peer also probes a withdrawn
// relay until it has left it, which must not end a working route.
void RouteSelector::handle_relayed_datagram(Address relay, Time now) {
  last_relayed_time_ = now;
  Route* route = find_route(relay);
  if (route != nullptr && route->request_time > change_time_ &&
      (route->is_candidate || prober_.has_timed_out() || tunnel_.path.is_degraded()) &&
      get_current_route().request_time < route->request_time - kMaxUsableRtt) {
    select_route(*route, now);
  }
}

void RouteSelector::select_route(Route& route, Time now) {
  if (!tunnel_.detour.has_value()) {
    recurrence_count_ = change_time_ > now - kRecurrenceWindow
                            ? std::min(recurrence_count_ + 1, kMaxRecurrenceCount)
                            : 0;
  }
  const bool is_direct = &route == &direct_route_;
  outbox_.set_detour(tunnel_, is_direct ? std::nullopt : std::optional(route.ticket));
  tunnel_.path.handle_route_change(now);
  prober_.handle_route_change(now);
  change_time_ = last_relayed_time_ = route.answer_time = now;
  direct_route_.score = 0;
  for (Route& other : relay_routes_) {
    other.score = 0;
  }
  // The acknowledgements of the next round trip may still measure the former route.
  needs_rtt_sample_ = !is_direct;
  if (needs_rtt_sample_) {
    send_request(route, now);
  }
}

Time RouteSelector::send_probes(Time now) {
  return std::min({search_routes(now), measure_candidates(now), measure_direct_route(now)});
}

Time RouteSelector::search_routes(Time now) {
  const bool is_withdrawn = tunnel_.detour.has_value() && !get_current_route().is_candidate;
  if (!is_withdrawn && !(prober_.has_timed_out() && prober_.is_watched())) {
    search_start_ = kNever;
    return kNever;
  }
  if (search_start_ == kNever) {
    search_start_ = next_search_time_ = now;
  }
  if (now < next_search_time_) {
    return next_search_time_;
  }
  if (tunnel_.detour.has_value() &&
      std::max(search_start_, get_current_route().answer_time) < now - kDetourTimeout) {
    select_route(direct_route_, now);
  }
  probe_candidates(now);
  next_search_time_ =
      now + std::clamp(now - search_start_, kDefaultFailureTimeout, kMaxSearchInterval);
  return next_search_time_;
}

Time RouteSelector::measure_candidates(Time now) {
  if (!tunnel_.path.is_degraded() || prober_.get_state() != PathState::kDegraded) {
    return kNever;
  }
  if (now >= next_candidate_probe_time_) {
    if (next_candidate_probe_time_ < std::max(now - kBackoffLifetime, change_time_)) {
      measurement_start_ = now;
    }
    const bool is_promising = std::ranges::any_of(relay_routes_, [&](const Route& route) {
      return &route != &get_current_route() && route.score >= kPromisingScore &&
             route.answer_time > now - kMaxCandidateProbeInterval - kMaxUsableRtt;
    });
    const Duration backoff = is_promising ? 0ms : (now - measurement_start_) / kBackoffDivisor;
    budget_time_ =
        std::max(budget_time_, now) +
        std::ranges::count_if(relay_routes_, &Route::is_candidate) * kProbeBudgetInterval;
    next_candidate_probe_time_ =
        std::max(budget_time_,
                 now + std::clamp(backoff, kCandidateProbeInterval, kMaxCandidateProbeInterval));
    probe_candidates(now);
  }
  return next_candidate_probe_time_;
}

Time RouteSelector::measure_direct_route(Time now) {
  if (!tunnel_.detour.has_value()) {
    return kNever;
  }
  if (!prober_.is_watched() &&
      std::max(change_time_, tunnel_.path.get_last_ack_time()) < now - kUnusedDetourTimeout) {
    select_route(direct_route_, now);
    return kNever;
  }
  // The peer has returned, and the relay may have failed. A tunnel that only acknowledges would
  // notice that too late. An earlier direct datagram may precede the peer's change to the relay.
  if (last_datagram_time_ > std::max(last_relayed_time_, change_time_ + kMaxUsableRtt) &&
      direct_route_.answer_time > std::max(change_time_, now - kMaxUsableRtt)) {
    select_route(direct_route_, now);
    return kNever;
  }
  if (now >= next_direct_probe_time_) {
    next_direct_probe_time_ = now + kDirectProbeInterval;
    send_request(direct_route_, now);
  }
  return next_direct_probe_time_;
}

bool RouteSelector::has_relayed_rtt(Time now) const {
  return tunnel_.detour.has_value() || last_relayed_time_ > now - kMinRttLifetime;
}

void RouteSelector::save_tickets(proto::RelayTickets& tickets) const {
  tickets.set_peer_address(tunnel_.address.value);
  for (const Route& route : relay_routes_) {
    if (route.is_candidate) {
      proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
      ticket.set_relay_address(route.ticket.relay.value);
      ticket.set_key(route.ticket.key.data(), route.ticket.key.size());
    }
  }
}

void RouteSelector::restore_detour(Address relay, Time now) {
  if (Route* route = find_route(relay)) {
    select_route(*route, now);
  }
}

}  // namespace zinnia
