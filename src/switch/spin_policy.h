#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

#include "base/time_slice.h"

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

  // Records one iteration of the spin loop. A long one means that another thread needed the core,
  // unless the hypervisor or an interrupt took the time, so `count_preemptions` is consulted too.
  void record_spin_iteration(Time start, Time end, absl::FunctionRef<long()> count_preemptions) {
    if (end - start > kPreemptionThreshold) {
      const long count = count_preemptions();
      if (std::exchange(preemption_count_, count) != count) {
        suspended_until_ = end + kSuspension;
      }
    }
  }

 private:
  static constexpr int kWeight = 8;
  // One turn of another packet thread exceeds it.
  static constexpr Duration kPreemptionThreshold = kShortTimeSlice * 5 / 6;
  static constexpr Duration kSuspension = 50ms;

  Duration limit_;
  Duration mean_idle_time_;
  Time suspended_until_{};
  long preemption_count_ = 0;
};

}  // namespace zinnia
