#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "tunnel/outbox.h"
#include "tunnel/path/peer_prober.h"

namespace zinnia {

// Proves that one direction of a path can carry its present traffic plus the *demands* of the moves
// that would add to it. See journal/bugs/MOV-51-move-to-a-narrow-path.md.
//
// Each *round* sends padding: a paced *load*, and then an unpaced *train*. The load doubles while
// the path does not delay it, which empties a shaper's token bucket. Once it does, the train's
// duration at the receiver shows the bottleneck's rate. Other traffic does not lower that rate, and
// must not: the slice's former path may cross the same bottleneck.
//
// With *parallel peers*, the path proves only its own part of a shared rate. Padding for the
// remainder goes to those peers ahead of each send, so a link that the paths share delays the train
// as if it had the whole rate, and a link of the peer does not.
class CapacityProver {
 public:
  // Every path must carry this rate, so it needs no proof.
  static constexpr double kMinBytesPerS = 125e3;
  // At a higher rate, the padding would measure the packet threads, and delay their packets.
  static constexpr double kMaxBytesPerS = 250e6;

  CapacityProver(Outbox& outbox, Tunnel& tunnel) : outbox_(outbox), tunnel_(tunnel) {}

  // Renews the demand of an endpoint, which soon expires otherwise.
  CapacityVerdict add_demand(const CapacityQuery& query, Time now,
                             std::span<const Address> parallel_peers);
  // Takes a datagram with a probe of one of the types kCapacity*.
  void handle_probe(const DatagramSummary& datagram, Time now);
  // Sends what is due, and returns the next deadline.
  Time send_probes(Time now);
  bool has_round() const { return attempt_.round.has_value(); }

 private:
  struct Demand {
    double bytes_per_s = 0;
    double shared_bytes_per_s = 0;
    Time expiry{};
  };

  struct Round {
    // Identifies the round.
    Time start_time;
    // Of this path.
    double required_bytes_per_s;
    // The padding of all paths divided by that of this one.
    double total_factor = 1;
    std::vector<Tunnel*> parallel_tunnels;
    // The last send of the load lies between these two. This thread may stall before it.
    Time load_end_time{};
    Time next_poll_time = kNever;
    uint64_t load_bytes = 0;
    // Zero until the load is complete.
    uint64_t train_bytes = 0;
    uint32_t request_count = 0;
  };

  // Lasts as long as there are demands.
  struct Attempt {
    double load_size = 0;
    // A policer or a short queue may have dropped a load, so the next ones are slower.
    bool has_lost_load = false;
    // Decaying sums of what has arrived of the trains.
    uint64_t train_bytes = 0;
    Duration train_duration{};
    double max_train_bytes_per_s = 0;
    // Rises with each train that is fast enough behind a delayed load, and falls with each failure.
    int score = 0;
    // The failed rounds with this `load_size`, and the result of the latest.
    int failure_count = 0;
    double measured_bytes_per_s = 0;
    Time next_send_time = Time::min();
    std::optional<Round> round;
  };

  // Datagrams are compared by number and not by time, so that jitter does not bias a duration.
  struct Arrival {
    uint32_t number = 0;
    Time time{};
  };

  // The peer's latest round.
  struct ReceivedRound {
    int64_t id = INT64_MIN;
    Arrival first;
    Arrival load_end;
    Arrival train_end;
    uint32_t load_bytes = 0;
    uint32_t train_bytes = 0;
  };

  double get_required_bytes_per_s(double shared_bytes_per_s) const;
  bool is_proven(double shared_bytes_per_s, Time now) const;
  // The lowest `shared_bytes_per_s` of an unproven demand. A higher one must not fail it.
  std::optional<double> find_unproven_demand(Time now) const;
  void start_round(double total_bytes_per_s, Time now);
  // Returns the bytes sent, which are `byte_count` rounded to whole datagrams.
  uint64_t send_padding(PeerProbe::Type type, double byte_count);
  uint64_t send_datagrams(Tunnel& tunnel, PeerProbe probe, double byte_count);
  void send_load(Time now);
  void request_report(Time now);
  void judge_round(const Round& round, const CapacityReport& report, Time now);
  void record_proof(double bytes_per_s, Time now);
  void record_arrival(const PeerProbe& probe, Arrival arrival);
  void send_report(const PeerProbe& request);

  Outbox& outbox_;
  Tunnel& tunnel_;
  std::map<EndpointId, Demand> demands_;
  double demand_bytes_per_s_ = 0;
  // Of the latest query.
  std::vector<Address> parallel_peers_;
  Time next_expiry_ = kNever;
  Attempt attempt_;
  double proven_bytes_per_s_ = 0;
  Time proof_expiry_ = Time::min();
  ReceivedRound received_;
};

}  // namespace zinnia
