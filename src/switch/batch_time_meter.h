#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace zinnia {

// How long the packet thread's batches take. A batch handles whatever has arrived during the
// previous one, so this time grows without bound as the thread nears its capacity, whereas its CPU
// load is near 100% long before. See journal/batch-feedback.md.
class BatchTimeMeter {
 public:
  // The mean of the last few windows. Each batch weighs as much as its share of their time.
  Duration get_batch_time() const { return batch_time_; }
  // The longest of that and of those that peers have reported in the last window.
  Duration get_max_batch_time() const { return std::max(batch_time_, peer_batch_time_); }

  // Returns true if the batch has ended a window. Then call finish_window().
  bool record_batch(Time start, Time end) {
    const int64_t duration_us = std::min(end - start, kMaxBatchTime) / 1us;
    square_sum_ += duration_us * duration_us;
    return end - window_start_ >= kWindow;
  }

  void finish_window(Time now, Duration peer_batch_time) {
    const Duration window = now - std::exchange(window_start_, now);
    const Duration sample = std::exchange(square_sum_, 0) * 1us * 1000 / window.count();
    batch_time_ += (sample - batch_time_) * std::min(window, kHorizon).count() / kHorizon.count();
    peer_batch_time_ = peer_batch_time;
  }

 private:
  static constexpr Duration kWindow = 10ms;
  // Several times as long as the gateways take to react, so that the feedback does not oscillate.
  static constexpr Duration kHorizon = 100ms;
  // A longer batch was preempted.
  static constexpr Duration kMaxBatchTime = 2ms;

  Time window_start_{};
  int64_t square_sum_ = 0;
  Duration batch_time_{};
  Duration peer_batch_time_{};
};

}  // namespace zinnia
