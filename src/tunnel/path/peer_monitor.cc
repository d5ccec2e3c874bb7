#include "tunnel/path/peer_monitor.h"

#include <algorithm>
#include "base/stall_limits.h"

#include "tunnel/path/capacity_prover.h"
#include "tunnel/path/route_selector.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

struct PeerMonitor::Peer {
  // What listeners are told about.
  struct Status {
    PathState state = PathState::kUnknown;
    std::optional<Incarnation> incarnation;
    bool has_low_loss = false;
    bool may_be_congested = false;
    Time random_loss_start = kNever;
    bool is_random_loss_suspected = false;

    bool operator==(const Status&) const = default;
  };

  Peer(PeerMonitor& monitor, Tunnel& tunnel)
      : tunnel(tunnel),
        prober(monitor.outbox_, tunnel, monitor.stalls_, monitor.failure_timeout_),
        task(monitor.scheduler_, Priority::kPath,
             [this, &monitor](Time now) { return monitor.run_prober(*this, now); }) {
    tunnel.path.set_task(&monitor.scheduler_, &task);
  }
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer() { tunnel.path.set_task(nullptr, nullptr); }

  CapacityProver& get_capacity_prover(Outbox& outbox, bool is_parallel = false) {
    std::unique_ptr<CapacityProver>& prover = is_parallel ? parallel_prover : capacity_prover;
    if (prover == nullptr) {
      prover = std::make_unique<CapacityProver>(outbox, tunnel);
    }
    return *prover;
  }

  Tunnel& tunnel;
  // Null until the first proof in either direction.
  std::unique_ptr<CapacityProver> capacity_prover;
  // For the queries with parallel peers, whose proofs do not hold for this path alone.
  std::unique_ptr<CapacityProver> parallel_prover;
  PeerProber prober;
  // Null until a controller has sent tickets.
  std::unique_ptr<RouteSelector> route_selector;
  // As of the last publish_route(). Zero on the direct route.
  Address relay;
  Status status;
  std::vector<Task*> listeners;
  // The proof time for which each task waits.
  std::map<TaskId, Time> proof_listeners;
  Time deadline = kNever;
  Time receive_time = Time::min();
  Task task;
};

PeerMonitor::PeerMonitor(Scheduler& scheduler, Outbox& outbox, Duration failure_timeout)
    : scheduler_(scheduler), outbox_(outbox), failure_timeout_(failure_timeout) {
  outbox.set_tunnel_listener(
      [this](Tunnel& tunnel) { peers_[tunnel.address] = std::make_unique<Peer>(*this, tunnel); });
}

PeerMonitor::~PeerMonitor() { outbox_.set_tunnel_listener({}); }

PeerMonitor::Peer* PeerMonitor::find_peer(Address address) const {
  const auto entry = peers_.find(address);
  return entry == peers_.end() ? nullptr : entry->second.get();
}

PeerMonitor::Watch PeerMonitor::watch_peer(Address address, const SliceCipher& cipher,
                                           Task* listener) {
  Peer* peer = find_peer(outbox_.get_tunnel(address).address);
  if (peer == nullptr) {
    return nullptr;
  }
  peer->prober.add_cipher(cipher);
  peer->task.wake();
  if (listener != nullptr) {
    peer->listeners.push_back(listener);
  }
  return {peer, [this, &cipher, listener](Peer* watched) {
            watched->prober.remove_cipher(cipher);
            if (listener != nullptr) {
              watched->listeners.erase(std::ranges::find(watched->listeners, listener));
            }
            publish_state(*watched);
          }};
}

PathState PeerMonitor::get_state(Address address) const {
  const Peer* peer = find_peer(address);
  return peer == nullptr ? PathState::kUnknown : peer->status.state;
}

PathState PeerMonitor::get_state(Address address, const Incarnation& incarnation) const {
  const Peer* peer = find_peer(address);
  if (peer == nullptr || peer->status.state == PathState::kUnknown) {
    return PathState::kUnknown;
  }
  return peer->status.incarnation == incarnation ? peer->status.state : PathState::kUnreachable;
}

bool PeerMonitor::is_silent(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr && peer->prober.is_silent();
}

Time PeerMonitor::get_receive_time(Address address) const {
  const Peer* peer = find_peer(address);
  return peer == nullptr ? Time::min() : peer->receive_time;
}

bool PeerMonitor::may_be_congested(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr && peer->status.may_be_congested;
}

void PeerMonitor::expect_reply(Address address, Time now) {
  if (Peer* peer = find_peer(address); peer != nullptr && peer->tunnel.batch.is_started()) {
    peer->tunnel.path.request_ack(AckRequest::kDelayed, now);
  }
}

void PeerMonitor::check_liveness(Address address) {
  if (Peer* peer = find_peer(address); peer != nullptr && peer->prober.is_watched()) {
    peer->prober.check_liveness();
    peer->task.wake();
  }
}

void PeerMonitor::probe_frequently(Address address, Time end) {
  if (Peer* peer = find_peer(address)) {
    peer->prober.probe_frequently(end);
    peer->task.wake();
  }
}

void PeerMonitor::request_proof(Address address, Time min_time) {
  if (Peer* peer = find_peer(address); peer != nullptr && peer->prober.is_watched()) {
    peer->prober.request_proof(min_time);
    peer->task.wake();
  }
}

Time PeerMonitor::get_proof_time(Address address) const {
  const Peer* peer = find_peer(address);
  return peer == nullptr ? Time::min() : peer->prober.get_proof_time();
}

void PeerMonitor::notify_on_proof(Address address, Time min_time) {
  if (Peer* peer = find_peer(address)) {
    peer->proof_listeners[scheduler_.get_running_task_id()] = min_time;
  }
}

CapacityVerdict PeerMonitor::add_demand(const CapacityQuery& query, Time now,
                                        std::span<const Address> parallel_peers) {
  Peer* peer = find_peer(outbox_.get_tunnel(query.to).address);
  if (peer == nullptr) {
    return {CapacityVerdict::State::kProven};
  }
  peer->task.wake();
  peer->tunnel.path.update_rate(now);
  return peer->get_capacity_prover(outbox_, !parallel_peers.empty())
      .add_demand(query, now, parallel_peers);
}

void PeerMonitor::measure_loss(Address address, Time now) {
  if (Peer* peer = find_peer(address); peer != nullptr && peer->prober.is_watched()) {
    peer->prober.measure_loss(now);
    peer->task.wake();
  }
}

bool PeerMonitor::has_low_loss(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr && peer->status.has_low_loss;
}

Time PeerMonitor::get_random_loss_start(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr ? peer->status.random_loss_start : kNever;
}

bool PeerMonitor::is_random_loss_suspected(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr && peer->status.is_random_loss_suspected;
}

std::optional<double> PeerMonitor::get_mean_loss_ratio(Address address) const {
  const Peer* peer = find_peer(address);
  return peer != nullptr ? peer->tunnel.path.get_mean_loss_ratio() : std::nullopt;
}

std::optional<Duration> PeerMonitor::get_rtt(Address address) const {
  const Peer* peer = find_peer(address);
  if (peer == nullptr || !peer->tunnel.path.get_rtt().has_sample()) {
    return std::nullopt;
  }
  return peer->tunnel.path.get_rtt().get_minimum();
}

Duration PeerMonitor::get_smoothed_rtt(Address address) const {
  const Peer* peer = find_peer(address);
  return peer == nullptr ? Duration{} : peer->tunnel.path.get_rtt().get_smoothed();
}

std::optional<Duration> PeerMonitor::get_direct_rtt(Address address) const {
  const Peer* peer = find_peer(address);
  const bool is_relayed = peer != nullptr && peer->route_selector != nullptr &&
                          peer->route_selector->has_relayed_rtt(outbox_.get_time());
  return is_relayed ? std::nullopt : get_rtt(address);
}

std::vector<std::pair<Address, Duration>> PeerMonitor::list_rtts() const {
  std::vector<std::pair<Address, Duration>> rtts;
  for (const auto& [address, peer] : peers_) {
    if (get_rtt(address).has_value() && peer->prober.is_watched()) {
      rtts.emplace_back(address, get_direct_rtt(address).value_or(0ns));
    }
  }
  return rtts;
}

double PeerMonitor::get_peer_stall_ratio(Address address) const {
  const Peer* peer = find_peer(address);
  return peer == nullptr ? 0 : convert_to_ratio(peer->prober.get_peer_stall());
}

double PeerMonitor::compute_excess_stall_ratio(Time now) const {
  const Duration stall = stalls_.local.compute_stall(now);
  int balance = 0;
  for (const auto& [address, peer] : peers_) {
    if (peer->status.state <= PathState::kDegraded) {
      balance += stall > kStallExcessFactor * peer->prober.get_peer_stall() ? 1 : -1;
    }
  }
  return balance >= 0 ? convert_to_ratio(stall) : 0;
}

void PeerMonitor::handle_datagram(Address sender, const DatagramSummary& datagram, Time now) {
  Peer& peer = *find_peer(sender);
  peer.receive_time = now;
  peer.prober.handle_datagram(datagram, now);
  if (peer.tunnel.detour.has_value()) [[unlikely]] {
    peer.route_selector->handle_datagram(now);
    peer.task.wake();
  }
  if (datagram.probe.has_value() && datagram.probe->type == PeerProbe::Type::kProofReply) {
    std::erase_if(peer.proof_listeners, [&](const auto& listener) {
      const bool is_proven = peer.prober.get_proof_time() >= listener.second;
      if (is_proven) {
        scheduler_.wake_task(listener.first);
      }
      return is_proven;
    });
  }
  if (datagram.probe.has_value() && datagram.probe->type >= PeerProbe::Type::kCapacityLoad) {
    peer.get_capacity_prover(outbox_).handle_probe(datagram, now);
    if (peer.parallel_prover != nullptr &&
        datagram.probe->type == PeerProbe::Type::kCapacityReport) {
      peer.parallel_prover->handle_probe(datagram, now);
    }
  }
  publish_state(peer);
}

void PeerMonitor::set_relay_tickets(const proto::RelayTickets& tickets) {
  if (tickets.peer_address() == outbox_.get_address().value) {
    relay_echo_.send_probes(tickets, outbox_.get_time());
  } else if (Peer* peer = find_peer(outbox_.get_tunnel({tickets.peer_address()}).address)) {
    if (peer->route_selector == nullptr) {
      peer->route_selector =
          std::make_unique<RouteSelector>(outbox_, peer->tunnel, peer->prober, probe_budget_time_);
    }
    peer->route_selector->set_tickets(tickets);
    peer->task.wake();
  }
}

google::protobuf::RepeatedPtrField<proto::Detour> PeerMonitor::list_detours() const {
  google::protobuf::RepeatedPtrField<proto::Detour> detours;
  for (const auto& [address, relay] : relays_by_peer_) {
    proto::Detour& detour = *detours.Add();
    detour.set_peer_address(address.value);
    detour.set_relay_address(relay.value);
  }
  return detours;
}

void PeerMonitor::save_state(proto::SavedGateway& saved) const {
  for (const auto& [address, peer] : peers_) {
    if (peer->route_selector != nullptr) {
      peer->route_selector->save_tickets(*saved.add_relay_tickets());
    }
  }
  *saved.mutable_detours() = list_detours();
}

void PeerMonitor::restore_state(const proto::SavedGateway& saved, Time now) {
  for (const proto::RelayTickets& tickets : saved.relay_tickets()) {
    set_relay_tickets(tickets);
  }
  for (const proto::Detour& detour : saved.detours()) {
    if (const Peer* peer = find_peer({detour.peer_address()});
        peer != nullptr && peer->route_selector != nullptr) {
      peer->route_selector->restore_detour({detour.relay_address()}, now);
    }
  }
}

void PeerMonitor::handle_relayed_datagram(Address sender, Address relay, Time now) {
  if (Peer& peer = *find_peer(sender); peer.route_selector != nullptr) {
    peer.route_selector->handle_relayed_datagram(relay, now);
    peer.task.wake();
  }
}

proto::DropReason PeerMonitor::handle_route_probe(Address sender, const RelayHeader& header,
                                                  Bytes body, Time now) {
  if (sender == outbox_.get_address()) {
    return relay_echo_.handle_probe(header, body, now);
  }
  Peer* peer = find_peer(sender);
  if (peer == nullptr || peer->route_selector == nullptr) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  peer->task.wake();
  return peer->route_selector->handle_probe(header, body, now);
}

void PeerMonitor::publish_route(Peer& peer) {
  const Address relay = peer.tunnel.detour.value_or(RelayTicket{}).relay;
  if (std::exchange(peer.relay, relay) != relay) {
    // Its proofs were of the former route.
    peer.capacity_prover.reset();
    peer.parallel_prover.reset();
  }
  if (relay != Address{} && peer.status.state <= PathState::kDegraded) {
    have_suspects_changed_ |= std::exchange(relays_by_peer_[peer.tunnel.address], relay) != relay;
  } else {
    have_suspects_changed_ |= relays_by_peer_.erase(peer.tunnel.address) > 0;
  }
}

Time PeerMonitor::run_prober(Peer& peer, Time now) {
  const Duration local_timeout =
      std::max(failure_timeout_, StallMeter::compute_timeout(stalls_.local.get_stall()));
  // All timers that expired during one stall must together double the timeout only once.
  if (std::exchange(stall_sample_time_, now) != now || local_timeout == failure_timeout_) {
    stalls_.local.add_sample(now - std::min(peer.deadline, now), local_timeout, now);
    outbox_.set_stall(stalls_.local.get_stall());
  }
  stalls_.contention.apply_decay(now);
  peer.deadline = std::min(peer.prober.send_probes(now), peer.tunnel.path.wake_streams(now));
  if (peer.route_selector != nullptr) {
    peer.deadline = std::min(peer.deadline, peer.route_selector->send_probes(now));
    if (peer.relay != peer.tunnel.detour.value_or(RelayTicket{}).relay) {
      publish_route(peer);
    }
  }
  if (peer.capacity_prover != nullptr) {
    peer.deadline = std::min(peer.deadline, peer.capacity_prover->send_probes(now));
  }
  // The peer records only one round at a time.
  if (peer.parallel_prover != nullptr &&
      (peer.capacity_prover == nullptr || !peer.capacity_prover->has_round())) {
    peer.deadline = std::min(peer.deadline, peer.parallel_prover->send_probes(now));
  }
  publish_state(peer);
  return peer.deadline;
}

void PeerMonitor::publish_state(Peer& peer) {
  const PathState state = peer.prober.get_state();
  const Peer::Status status{
      state,
      peer.tunnel.path.get_incarnation(),
      peer.prober.has_low_loss(),
      peer.prober.may_be_congested(),
      peer.tunnel.path.get_random_loss_start(),
      state == PathState::kReachable && peer.tunnel.path.is_random_loss_suspected()};
  if (status == peer.status) {
    return;
  }
  peer.status = status;
  publish_route(peer);
  std::ranges::for_each(peer.listeners, &Task::wake);
  have_suspects_changed_ |= status.state == PathState::kUnreachable
                                ? suspects_.insert(peer.tunnel.address).second
                                : suspects_.erase(peer.tunnel.address) > 0;
}

}  // namespace zinnia
