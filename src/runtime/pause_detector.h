#pragma once

#include "base/time_interval.h"

namespace zinnia {

// Bounds the time for which input has waited in the sockets of a switch that did not run.
class PauseDetector {
 public:
  // Reading full sockets takes less time than this.
  static constexpr Duration kBacklogDuration = 20ms;

  // Call after each poll, with the time at which the next one is due.
  void record_poll(Time now, Time deadline) {
    if (is_overdue(now)) {
      pause_begin_ = estimate_pause_begin();
      backlog_end_ = now + kBacklogDuration;
    }
    last_poll_ = now;
    deadline_ = std::max(deadline, now);
  }

  // A port that was last read at `read_time` is still waiting for its turn.
  void record_waiting_port(Time read_time, Time now) {
    if (now - kMinPause > read_time) {
      pause_begin_ = read_time;
      backlog_end_ = now + kBacklogDuration;
    }
  }

  // When the input that is read at `now` has reached the machine.
  TimeInterval get_receipt_time(Time now) const {
    return {std::min(is_overdue(now) ? estimate_pause_begin() : now,
                     now < backlog_end_ ? pause_begin_ : now),
            now};
  }

 private:
  static constexpr Duration kMinPause = 5ms;
  // A switch with traffic always has a deadline within this time.
  static constexpr Duration kMaxDeadlineDistance = 25ms;

  bool is_overdue(Time now) const { return now - kMinPause > deadline_; }
  Time estimate_pause_begin() const {
    return std::max(last_poll_, deadline_ - kMaxDeadlineDistance);
  }

  Time last_poll_{};
  Time deadline_ = kNever;
  Time pause_begin_{};
  Time backlog_end_ = Time::min();
};

}  // namespace zinnia
