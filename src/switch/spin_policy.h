#pragma once

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// Decides whether the packet thread spins before it sleeps. Spinning saves a wake-up per batch and
// costs a core, so it happens only while idle periods are short and no other thread needs the core.
class SpinPolicy {
 public:
  explicit SpinPolicy(Duration limit) : limit_(limit), mean_idle_time_(limit * kWeight) {}

  Duration get_spin_duration(Time now) const {
    return mean_idle_time_ < limit_ && now >= suspended_until_ ? limit_ : Duration::zero();
  }

  // Records the time from the end of one batch to the start of the next, whether it was spent
  // spinning or sleeping. The cap lets dense traffic outweigh a long silence within 20 batches.
  void record_idle_time(Duration idle_time) {
    mean_idle_time_ += (std::min(idle_time, limit_ * kWeight) - mean_idle_time_) / kWeight;
  }

  // Records one iteration of the spin loop. A long one means that the thread was preempted.
  void record_spin_iteration(Time start, Time end) {
    if (end - start > kPreemptionThreshold) {
      suspended_until_ = end + kSuspension;
    }
  }

 private:
  static constexpr int kWeight = 8;
  static constexpr Duration kPreemptionThreshold = 100us;
  static constexpr Duration kSuspension = 50ms;

  Duration limit_;
  Duration mean_idle_time_;
  Time suspended_until_{};
};

}  // namespace zinnia
