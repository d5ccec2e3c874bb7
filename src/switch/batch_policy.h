#pragma once

#include <algorithm>

#include "link/activity_meter.h"

namespace zinnia {

// Interrupt moderation: a thread that starts a batch whenever there is input spends its whole core
// on system calls. See journal/cpu-per-packet.md and journal/tunnel-sessions.md.
class BatchPolicy {
 public:
  BatchPolicy(Duration max_interval, bool is_gateway)
      : max_interval_(max_interval), is_gateway_(is_gateway) {}

  // True if so many slices are active that neither their timers nor spinning may start a batch
  // early: one of them always has work, and each batch costs a send to most peers.
  bool is_shared(const ActivityMeter& activity) const {
    return max_interval_ > Duration{} && activity.is_shared();
  }

  // The earliest start of the batch after the one that began at `start`, for the node's `deadline`.
  Time get_next_start(const ActivityMeter& activity, Time start, Time deadline) const {
    if (is_shared(activity) && deadline > start) {
      return start + std::min(max_interval_, activity.get_active_slice_count() * kIntervalPerSlice);
    }
    return is_gateway_ && activity.is_bulk() ? std::min(deadline, start + max_interval_) : start;
  }

 private:
  static constexpr Duration kIntervalPerSlice = 15us;

  Duration max_interval_;
  bool is_gateway_;
};

}  // namespace zinnia
