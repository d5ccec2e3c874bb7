#pragma once

#include <vector>

#include "tunnel/outbox.h"
#include "tunnel/stall_meter.h"

namespace zinnia {

// Ordered from best to worst. Every state is about round trips, so a one-way cut is kUnreachable at
// both ends.
enum class PathState : uint8_t {
  kReachable,
  // Either direction keeps losing over 20% of its datagrams, or round trips exceed kMaxUsableRtt.
  kDegraded,
  // Not watched, or no verdict yet.
  kUnknown,
  kUnreachable,
};

// An authentic datagram that is no replay.
struct DatagramSummary {
  DatagramHeader header;
  // See Inbox::handle_datagram().
  Time arrival_time{};
  Incarnation incarnation{};
  // It has a section of a slice.
  bool has_messages = false;
  std::optional<PeerProbe> probe;
  Bytes probe_payload;
};

// Sends one tunnel's probes and lone acknowledgements, and decides its PathState.
//
// Silence is the sum of the planned intervals between unanswered probes rather than a span of time,
// so a stall of this process cannot make it suspect others. Probing starts when an acknowledgement
// is overdue, when a steady stream of messages stops, after a loss, and otherwise after
// kIdleProbeInterval. A failover gains nothing while only probes wait for the peer, so the timeout
// is longer then.
class PeerProber {
 public:
  PeerProber(Outbox& outbox, Tunnel& tunnel, SwitchStalls& switch_stalls, Duration min_timeout)
      : outbox_(outbox),
        tunnel_(tunnel),
        path_(tunnel.path),
        switch_stalls_(switch_stalls),
        min_timeout_(min_timeout) {}

  // One call per watch. A peer without a session is probed under the keys of these slices.
  void add_cipher(const SliceCipher& cipher);
  void remove_cipher(const SliceCipher& cipher);
  bool is_watched() const { return !ciphers_.empty(); }

  void handle_datagram(const DatagramSummary& datagram, Time now);
  void check_liveness() { is_check_requested_ = true; }
  void probe_frequently(Time end) { frequent_probing_end_ = end; }
  void request_proof(Time min_time);
  void measure_loss(Time now);
  // Probes the new route at once. The former one's proofs do not apply to it.
  void handle_route_change(Time now);

  // Sends what is due, and returns the next deadline.
  Time send_probes(Time now);

  PathState get_state() const;
  // This precedes kUnreachable if only probes wait for the peer.
  bool has_timed_out() const { return has_timed_out_; }
  bool is_silent() const { return get_state() == PathState::kUnreachable && !is_one_way_; }
  bool may_be_congested() const { return may_be_congested_; }
  bool has_low_loss() const {
    return measurement_end_ != kNever && get_state() == PathState::kReachable &&
           path_.has_low_loss();
  }
  Time get_proof_time() const { return proof_time_; }
  Duration get_failure_timeout() const;
  Duration get_peer_stall() const { return peer_stall_; }

 private:
  // The MTU probe in flight.
  struct MtuProbe {
    uint64_t number;
    // Set once a later datagram is acknowledged.
    Time loss_time = kNever;
  };

  void handle_header(const DatagramSummary& datagram, Time now);
  // Takes an acknowledgement that arrived `stall` after it was due.
  void record_stall(Duration stall, Time now);
  void handle_probe(const PeerProbe& probe, Time now);

  // Each sends what is due, and returns its next deadline.
  Time probe_liveness(Time now);
  Time probe_mtu(Time now);
  Time probe_full_size(Time now);

  bool is_peer_busy() const;
  Time get_first_probe_time() const;
  Duration get_probe_interval() const;
  // Adds the wait that has just ended to the silence, and returns the next wait.
  Duration advance_silence();
  void reset_silence();
  void end_idle_check(Time now);
  void send_ack_request(Time now);

  Outbox& outbox_;
  Tunnel& tunnel_;
  Path& path_;
  SwitchStalls& switch_stalls_;
  Duration min_timeout_;
  std::vector<const SliceCipher*> ciphers_;
  size_t next_cipher_index_ = 0;

  // Late acknowledgements, and what the peer reports of its own thread.
  StallMeter path_stalls_;
  Duration peer_stall_{};

  // Since the last acknowledgement.
  uint32_t probe_count_ = 0;
  uint32_t peer_probe_count_ = 0;
  Duration silence_{};
  Time last_probe_time_{};
  Time next_probe_time_ = kNever;
  // Only this prober's own requests are unanswered, the latest in the datagram `probe_number_`.
  bool is_idle_check_ = false;
  uint64_t probe_number_ = 0;
  // The silence has reached get_failure_timeout().
  bool has_timed_out_ = false;
  bool may_be_congested_ = false;
  // kUnknown, kReachable or kUnreachable.
  PathState liveness_ = PathState::kUnknown;
  // A datagram has arrived since the peer became unreachable, and has acknowledged nothing new.
  bool is_one_way_ = false;
  // A datagram came from another incarnation than the latest acknowledgement.
  bool has_unverified_process_ = false;
  bool is_check_requested_ = false;
  // Doubles up to kIdleProbeInterval, because the first round trips may include the peer's start.
  Duration idle_interval_ = kIdleProbeInterval / 32;
  Time frequent_probing_end_ = Time::min();

  Time last_message_time_ = Time::min();
  uint32_t steady_batch_count_ = 0;

  // kNever unless measure_loss() is in effect.
  Time measurement_end_ = kNever;
  std::optional<MtuProbe> mtu_probe_;
  Time proof_time_ = Time::min();
  Time full_size_proof_time_ = Time::min();
  Time min_proof_time_ = Time::min();
  Time last_proof_probe_time_ = Time::min();
  uint32_t remaining_proof_count_ = 0;
  uint32_t unanswered_proof_count_ = 0;
};

}  // namespace zinnia
