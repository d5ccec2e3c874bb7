#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace zinnia::traffic {

// How a generator thread waits between its rounds of scheduled packets. Its waits count as delay,
// so they are short unless it competes with the switches for a CPU. Then a shorter one would only
// add to their delay. See journal/traffic-generator.md.
class RoundPolicy {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  struct Load {
    // Sent and received together.
    double packets_per_s = 0;
    bool is_pinned = false;
    bool has_only_rings = false;
    bool has_thread_pool = false;
  };

  // The least time between two rounds of one port, whichever other ports share its thread. Each
  // write to a socket costs both ends a microsecond or more.
  static Duration get_port_interval(double packets_per_s, bool has_rings) {
    return has_rings || packets_per_s >= kHighRate ? Duration{} : kLongInterval;
  }

  RoundPolicy() = default;
  explicit RoundPolicy(const Load& load)
      : is_pinned_(load.is_pinned),
        may_spin_(load.packets_per_s >= (load.is_pinned ? kPinnedSpinRate : kHighRate)) {
    // A write to a ring needs no system call.
    const bool is_short = load.packets_per_s >= kHighRate || (may_spin_ && load.has_only_rings);
    min_interval_ = std::max(is_short ? kShortInterval : kLongInterval,
                             load.has_thread_pool ? kParallelInterval : Duration{});
  }

  // The least time between two rounds. It bounds the system calls on both ends of a socket, and
  // adds half its length to the mean delay.
  Duration get_interval() const {
    return is_contended() ? kLongInterval * (1 << backoff_count_) : min_interval_;
  }
  bool is_spinning() const { return may_spin_ && !is_contended(); }
  // Input then wakes the thread only once in each interval.
  bool is_contended() const { return backoff_count_ > 0; }

  // `wait_time` is the thread's total of the time that it was runnable without a CPU.
  void add_sample(Time now, Duration wait_time) {
    const Duration elapsed = now - std::exchange(sample_time_, now);
    const Duration wait = wait_time - std::exchange(wait_time_, wait_time);
    if (!is_pinned_ && wait * kBackoffDivisor > elapsed) {
      backoff_count_ = std::min(backoff_count_ + 1, kMaxBackoffCount);
    } else if (wait * kRecoveryDivisor < elapsed) {
      backoff_count_ = std::max(backoff_count_ - 1, 0);
    }
  }

 private:
  static constexpr double kHighRate = 400e3;
  // Waking an idle virtual CPU can take milliseconds.
  static constexpr double kPinnedSpinRate = 10e3;
  static constexpr Duration kShortInterval = 20us;
  static constexpr Duration kParallelInterval = 100us;
  static constexpr Duration kLongInterval = 250us;
  // The interval doubles if the thread waits for a quarter of the time, and halves below 1/16.
  static constexpr int kBackoffDivisor = 4;
  static constexpr int kRecoveryDivisor = 16;
  static constexpr int kMaxBackoffCount = 3;

  bool is_pinned_ = false;
  bool may_spin_ = false;
  Duration min_interval_{};
  int backoff_count_ = 0;
  Time sample_time_{};
  Duration wait_time_{};
};

}  // namespace zinnia::traffic
