#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "link/outbox.h"
#include "link/scheduler.h"

namespace zinnia {

// Measures the round-trip time to peer switches and detects silent ones.
//
// A peer is suspected after a number of spaced, unanswered probes rather than after a span of time,
// so a stall of this process cannot make it suspect others. A peer that sends but does not reply
// gets longer: it is either congested, or cannot hear and is as useless as a dead one.
//
// Probing starts when a reply is overdue, when a steady stream of frames stops, and otherwise after
// an idle interval.
class PeerMonitor {
 public:
  // Keeps a peer under observation until it is destroyed.
  using Watch = std::shared_ptr<void>;

  PeerMonitor(Scheduler& scheduler, Outbox& outbox, Duration failure_timeout);
  PeerMonitor(const PeerMonitor&) = delete;
  PeerMonitor& operator=(const PeerMonitor&) = delete;
  ~PeerMonitor();

  // Probes use the keys of the slices that watch the peer. `cipher` must outlive the watch.
  // A `listener` makes the probing continuous, and is woken when is_unresponsive() changes.
  Watch watch_peer(Address address, const SliceCipher& cipher, Task* listener = nullptr);

  // Notes that a message which needs a reply was sent. Unwatched peers are ignored.
  void expect_reply(Address address, Time now);
  // Notes an authenticated frame, before its messages are handled.
  void handle_frame(Address address, Time now);
  void handle_reply(Address address);
  void handle_pong(Address address, const PeerProbe& probe, Time now);

  // Whether the peer has failed the probes of the failure timeout that ends now. A suspicion may be
  // older, because probes back off and only a reply withdraws it.
  bool is_unresponsive(Address address) const;
  // Whether the peer has answered a probe within half of the failure timeout.
  bool is_answering_probes(Address address, Time now) const;
  std::optional<Duration> get_rtt(Address address) const;
  // The peers that have answered a probe, in no particular order.
  std::vector<std::pair<Address, Duration>> list_rtts() const;
  const std::set<Address>& get_suspects() const { return suspects_; }

  // Returns true once after each change of get_suspects().
  std::vector<Address> take_refuted_suspects() { return std::exchange(refuted_suspects_, {}); }
  bool take_suspects_change() { return std::exchange(have_suspects_changed_, false); }

 private:
  struct Peer;

  Time probe_peer(Peer& peer, Time now);
  Duration get_probe_interval(const Peer& peer) const;
  void schedule_first_probe(Peer& peer) const;
  void set_suspected(Address address, bool is_suspected);

  Scheduler& scheduler_;
  Outbox& outbox_;
  Duration failure_timeout_;
  absl::flat_hash_map<Address, std::unique_ptr<Peer>> peers_;
  std::set<Address> suspects_;
  std::vector<Address> refuted_suspects_;
  bool have_suspects_changed_ = false;
};

}  // namespace zinnia
