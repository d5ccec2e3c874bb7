#pragma once

#include <algorithm>
#include <set>

#include "base/address.h"
#include "tunnel/path/path_timeouts.h"

namespace zinnia {

// The longest recent stall, which decays. See journal/stable-leadership.md.
class StallMeter {
 public:
  // The failure timeout that tolerates `stall`.
  static Duration compute_timeout(Duration stall) {
    return std::min(stall * 3 / 2, kIdleProbeInterval);
  }

  // One sample at most doubles the current `timeout`, because a single pause or outage does not
  // predict another.
  void add_sample(Duration stall, Duration timeout, Time now) {
    apply_decay(now);
    stall_ = std::max(stall_, std::min({stall, timeout * 4 / 3, kIdleProbeInterval}));
  }

  void apply_decay(Time now) {
    if (now - decay_time_ >= kStallHalfLife / 64) {
      decay_stall(now);
    }
  }

  // A wrong suspicion that recurs shows that the decay was too fast, and doubles the half-life.
  void add_wrong_suspicion(Time now);
  bool has_wrong_suspicions() const { return suspicion_count_ > 0; }

  // As of the latest decay.
  Duration get_stall() const { return stall_; }
  Duration compute_stall(Time now) const {
    StallMeter decayed = *this;
    decayed.apply_decay(now);
    return decayed.stall_;
  }

 private:
  void decay_stall(Time now);

  Duration stall_{};
  Time decay_time_{};
  // Suspicions within kIdleProbeInterval count once.
  int suspicion_count_ = 0;
  Time count_change_time_ = Time::min();
};

// The stalls that the paths to several machines have in common. Their cause is contention for CPUs
// or links, so they predict stalls of every other path. Peers that stall together count as one
// machine.
class ContentionMeter {
 public:
  // `timeout` is the failure timeout that the stall met.
  void add_stall(Address peer, Duration stall, Duration timeout, bool was_suspected, Time now);
  void apply_decay(Time now) { meter_.apply_decay(now); }

  // Zero until a stall has caused a wrong suspicion.
  Duration get_stall() const { return meter_.get_stall(); }

 private:
  StallMeter meter_;
  // The peers on the machine that has stalled last, and the end of that stall.
  std::set<Address> machine_peers_;
  Time machine_stall_end_ = Time::min();
  // The stalls that end before `stall_end_` have one cause, and together double
  // `stall_timeout_` only once.
  Time stall_end_ = Time::min();
  Duration stall_timeout_{};
};

// What all paths of a switch share.
struct SwitchStalls {
  // Of its own thread.
  StallMeter local;
  ContentionMeter contention;
};

}  // namespace zinnia
