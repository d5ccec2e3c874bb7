#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "tunnel/path/peer_prober.h"
#include "tunnel/path/relay_echo.h"

namespace zinnia {

// Runs a PeerProber for each tunnel, and tells the endpoints of all slices about the results.
class PeerMonitor {
 public:
  // Keeps a peer under observation until it is destroyed.
  using Watch = std::shared_ptr<void>;

  // `failure_timeout` is the least timeout. Measured stalls and wrong suspicions raise it.
  PeerMonitor(Scheduler& scheduler, Outbox& outbox, Duration failure_timeout);
  PeerMonitor(const PeerMonitor&) = delete;
  PeerMonitor& operator=(const PeerMonitor&) = delete;
  ~PeerMonitor();

  // `address` is another switch's. `cipher` and `listener` must outlive the watch. `listener` is
  // woken when the peer's state, incarnation or has_low_loss() changes.
  Watch watch_peer(Address address, const SliceCipher& cipher, Task* listener = nullptr);

  // kUnknown unless `address` is watched.
  PathState get_state(Address address) const;
  // kUnreachable also if the process that now answers at `address` is not `incarnation`.
  PathState get_state(Address address, const Incarnation& incarnation) const;
  // Whether `address` is kUnreachable, and no datagram has arrived from it since that verdict.
  bool is_silent(Address address) const;
  // When the latest datagram from `address` arrived, or Time::min().
  Time get_receive_time(Address address) const;

  // Whether `address` has just become kUnreachable while its own probes arrive. A queue in front of
  // it then explains the verdict as well as a one-way cut does.
  bool may_be_congested(Address address) const;

  // Notes that a message which needs a reply was just appended to the outbox.
  void expect_reply(Address address, Time now);

  // Probes a watched peer with a small datagram, unless an acknowledgement is outstanding.
  void check_liveness(Address address);
  // Probes an idle path every kFrequentProbeInterval until `end`.
  void probe_frequently(Address address, Time end);
  // Probes a watched peer at once, with a datagram of the path's full size that is answered by one.
  // Both have kMinDatagramSize if that has succeeded in the last 10 s.
  // The result is a get_proof_time() from `min_time` on, or kUnreachable.
  void request_proof(Address address, Time min_time);
  // When the latest answered full-size probe was sent, or Time::min(). A change wakes no listener.
  Time get_proof_time(Address address) const;
  // Wakes the running task once, when get_proof_time() reaches `min_time`.
  void notify_on_proof(Address address, Time min_time);

  // See CapacityProver.
  CapacityVerdict add_demand(const CapacityQuery& query, Time now,
                             std::span<const Address> parallel_peers = {});

  // Probes a watched peer continuously for the next kMaxUsableRtt.
  void measure_loss(Address address, Time now);
  // Whether a running measurement shows a kReachable path with under half the loss of a kDegraded
  // one. Loss shows only on a path with traffic, so kReachable alone does not make it the better.
  bool has_low_loss(Address address) const;
  // Since when the path is kDegraded by loss that no congestion explains, or kNever.
  Time get_random_loss_start(Address address) const;
  // Whether a path that is still kReachable has begun to lose that much. A change wakes listeners.
  bool is_random_loss_suspected(Address address) const;
  // Absent until a kDegraded path has enough samples. A change wakes no listener.
  std::optional<double> get_mean_loss_ratio(Address address) const;

  std::optional<Duration> get_rtt(Address address) const;
  // Zero without a sample.
  Duration get_smoothed_rtt(Address address) const;
  // Absent also if a detour may have affected it. Placement must not depend on one.
  std::optional<Duration> get_direct_rtt(Address address) const;
  // The same, or zero, for the watched peers that have answered, in no particular order.
  std::vector<std::pair<Address, Duration>> list_rtts() const;
  // The longest recent stall of this switch's thread, and what a peer reports of its own, in units
  // of the least failure timeout. A change wakes no listener.
  double get_local_stall_ratio() const { return convert_to_ratio(stalls_.local.get_stall()); }
  double get_peer_stall_ratio(Address address) const;
  // See LoadReport.excess_stall_ratio.
  double compute_excess_stall_ratio(Time now) const;
  // The watched peers that are kUnreachable.
  const std::set<Address>& get_suspects() const { return suspects_; }
  // Returns true once after each change of get_suspects() or list_detours().
  bool take_suspects_change() { return std::exchange(have_suspects_changed_, false); }

  // See RouteSelector, or RelayEcho if the peer is this switch.
  void set_relay_tickets(const proto::RelayTickets& tickets);
  std::map<Address, Duration> take_echo_rtts() { return relay_echo_.take_rtts(); }
  // Those of the watched peers that answer.
  google::protobuf::RepeatedPtrField<proto::Detour> list_detours() const;

  // For a restart in place.
  void save_state(proto::SavedGateway& saved) const;
  void restore_state(const proto::SavedGateway& saved, Time now);

  // For the Inbox.
  void handle_datagram(Address sender, const DatagramSummary& datagram, Time now);
  void handle_relayed_datagram(Address sender, Address relay, Time now);
  proto::DropReason handle_route_probe(Address sender, const RelayHeader& header, Bytes body,
                                       Time now);

 private:
  struct Peer;

  Peer* find_peer(Address address) const;
  double convert_to_ratio(Duration stall) const {
    return std::chrono::duration<double>(stall) / failure_timeout_;
  }
  Time run_prober(Peer& peer, Time now);
  void publish_state(Peer& peer);
  void publish_route(Peer& peer);

  Scheduler& scheduler_;
  Outbox& outbox_;
  Duration failure_timeout_;
  SwitchStalls stalls_;
  Time stall_sample_time_ = Time::min();
  RelayEcho relay_echo_{outbox_};
  // See RouteSelector.
  Time probe_budget_time_ = Time::min();
  absl::flat_hash_map<Address, std::unique_ptr<Peer>> peers_;
  std::set<Address> suspects_;
  // The relay of each peer in list_detours().
  std::map<Address, Address> relays_by_peer_;
  bool have_suspects_changed_ = false;
};

}  // namespace zinnia
