#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace zinnia {

// The kernel's totals for one thread.
struct SchedulerCounters {
  Duration run_time{};
  // Runnable, but without a CPU.
  Duration wait_time{};
  int64_t timeslice_count = 0;
};

// Decides whether the packet thread is contended in the sense of link/cpu_contention.h.
class ContentionPolicy {
 public:
  bool is_contended() const { return is_contended_; }

  // Call about once a second.
  void add_sample(const SchedulerCounters& totals) {
    const int64_t timeslice_count = totals.timeslice_count - previous_.timeslice_count;
    if (timeslice_count < kMinTimesliceCount) {
      return;
    }
    const Duration wait = (totals.wait_time - previous_.wait_time) / timeslice_count;
    const Duration run = (totals.run_time - previous_.run_time) / timeslice_count;
    previous_ = totals;
    // A thread with long timeslices has large batches already.
    const Duration entry_wait = std::max(kEntryWait, kMinWaitToRunRatio * run);
    // After a pause in the load, the switches that stayed contended keep the waits short.
    const bool is_long_wait = wait >= (recent_sample_count_ > 0 ? entry_wait / 2 : entry_wait);
    long_wait_count_ = is_long_wait ? long_wait_count_ + 1 : 0;
    mean_wait_ += (std::min(wait, kEntryWait) - mean_wait_) / kWeight;
    if (long_wait_count_ >= kEntrySampleCount) {
      is_contended_ = true;
      mean_wait_ = kEntryWait;
    }
    is_contended_ &= mean_wait_ >= kExitWait;
    recent_sample_count_ =
        is_contended_ ? kRecentSampleCount : std::max(recent_sample_count_ - 1, 0);
  }

 private:
  static constexpr int64_t kMinTimesliceCount = 20;
  static constexpr int kMinWaitToRunRatio = 4;
  static constexpr int kEntrySampleCount = 3;
  // The waits fall once the switches of a machine are contended, hence the hysteresis.
  static constexpr Duration kEntryWait = 400us;
  static constexpr Duration kExitWait = 100us;
  static constexpr int kWeight = 16;
  static constexpr int kRecentSampleCount = 120;

  SchedulerCounters previous_;
  int long_wait_count_ = 0;
  // For this many more samples, the contention counts as recent.
  int recent_sample_count_ = 0;
  Duration mean_wait_{};
  bool is_contended_ = false;
};

}  // namespace zinnia
