#pragma once

#include <vector>

#include "tunnel/path/peer_prober.h"

namespace zinnia {

// Chooses whether one tunnel's datagrams go directly or through a relay. See docs/detours.md.
//
//   The peer times out       It probes all routes, and takes the first that answers.
//   The route is degraded    It takes the first relay whose probes show low loss.
//   The peer changes route   It follows: to the direct route if that answers its probes.
//   On a detour              It returns once the probes of the direct route show low loss.
//
// A healthy direct route costs no probe. The search does not delay the verdict of the PeerProber.
class RouteSelector {
 public:
  // All tunnels of a switch share `budget_time`, until which its probes of candidates are booked.
  RouteSelector(Outbox& outbox, Tunnel& tunnel, PeerProber& prober, Time& budget_time)
      : outbox_(outbox), tunnel_(tunnel), prober_(prober), budget_time_(budget_time) {}

  // Replaces the candidates. Recent former tickets still answer the peer, whose list may differ.
  void set_tickets(const proto::RelayTickets& tickets);

  // `body` is a RouteProbe from the peer. Returns DROP_REASON_UNSPECIFIED if it is authentic.
  proto::DropReason handle_probe(const RelayHeader& header, Bytes body, Time now);
  // An authentic datagram that is no replay has arrived on a detour, by any route.
  void handle_datagram(Time now) { last_datagram_time_ = now; }
  // Such a datagram has arrived through `relay`.
  void handle_relayed_datagram(Address relay, Time now);

  // Sends what is due, and returns the next deadline.
  Time send_probes(Time now);

  // Whether the minimum round-trip time of the tunnel's Path may be that of a detour.
  bool has_relayed_rtt(Time now) const;

  // For a restart in place. restore_detour() follows set_tickets().
  void save_tickets(proto::RelayTickets& tickets) const;
  void restore_detour(Address relay, Time now);

 private:
  struct Route {
    // Zero for the direct route.
    RelayTicket ticket{};
    bool is_candidate = false;
    // When the peer's latest probe arrived, and when the latest answered own one was sent.
    Time request_time = Time::min();
    Time answer_time = Time::min();
    uint64_t sent_serial = 0;
    uint64_t answered_serial = 0;
    // Rises with each answer and falls faster with each loss.
    int64_t score = 0;
  };

  Route* find_route(Address relay);
  Route& get_current_route();
  // `probe` has its flags, serial and time.
  void send_probe(const RelayTicket& ticket, RouteProbe probe);
  void send_request(Route& route, Time now);
  void probe_candidates(Time now);
  void handle_reply(Route& route, const RouteProbe& reply, Time now);
  // Whether `route`, which has answered a probe of `sent_at`, should replace the current one.
  bool is_better_route(const Route& route, Time sent_at);
  void select_route(Route& route, Time now);

  // Each sends what is due, and returns its next deadline.
  Time search_routes(Time now);
  Time measure_candidates(Time now);
  Time measure_direct_route(Time now);

  Outbox& outbox_;
  Tunnel& tunnel_;
  PeerProber& prober_;
  Time& budget_time_;
  Route direct_route_;
  // The most recently listed first.
  std::vector<Route> relay_routes_;
  Time change_time_ = Time::min();
  // The next answer on the current route replaces the Path's round-trip time.
  bool needs_rtt_sample_ = false;
  // kNever without a search.
  Time search_start_ = kNever;
  Time next_search_time_{};
  // Of the measurement of the candidates on the present route.
  Time measurement_start_{};
  Time next_candidate_probe_time_ = Time::min();
  Time next_direct_probe_time_ = Time::min();
  // The consecutive detours that began soon after a return.
  int recurrence_count_ = 0;
  Time last_relayed_time_ = Time::min();
  Time last_datagram_time_ = Time::min();
};

}  // namespace zinnia
