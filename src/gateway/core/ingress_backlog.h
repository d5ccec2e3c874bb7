#pragma once

#include "runtime/pause_detector.h"

namespace zinnia {

// Extends a pause's range of arrival times for as long as one port is reading its backlog.
class IngressBacklog {
 public:
  // Precedes each read. `pause_begin` is `now` unless the gateway has just paused.
  void start_read(Time pause_begin, Time now) {
    if (pause_begin < get_earliest_arrival(now)) {
      begin_ = pause_begin;
      end_ = now + PauseDetector::kBacklogDuration;
    } else if (has_unread_input_ && now < max_end_) {
      end_ = now + PauseDetector::kBacklogDuration;
    }
    if (pause_begin < now) {
      max_end_ = std::max(max_end_, now + (now - pause_begin));
    }
    has_unread_input_ = false;
    max_end_ = now < end_ ? max_end_ : Time::min();
  }

  // The latest read has left input in the port, or may have unblocked its client.
  void report_unread_input() { has_unread_input_ = true; }

  Time get_earliest_arrival(Time now) const {
    return now < max_end_ && (has_unread_input_ || now < end_) ? begin_ : now;
  }

 private:
  Time begin_{};
  // A client refills an empty socket by this time.
  Time end_ = Time::min();
  // A flood never leaves its port empty, and must not hold the watermark for ever. A backlog may
  // take as long to read as its pause lasted.
  Time max_end_ = Time::min();
  bool has_unread_input_ = false;
};

}  // namespace zinnia
