#pragma once

#include "base/time.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

// An open-loop schedule of evenly spaced events. It never depends on when they are carried out.
class Pacer {
 public:
  // Schedules `rate` events per second from `now`, the first after `phase` (0 to 1) of an interval.
  // If `profile` is not null, its rate changes and bursts apply, counted from `profile_start`.
  void start_schedule(Time now, double rate, double phase,
                      const proto::TrafficProfile* profile = nullptr, Time profile_start = {});
  void stop_schedule() { next_time_ = kNever; }

  Time get_next_time() const { return next_time_; }

  void advance_schedule(double event_count = 1) {
    if (const double next_ns = next_ns_ + event_count * interval_ns_; next_ns < segment_end_ns_) {
      next_ns_ = next_ns;
      next_time_ = Time(static_cast<int64_t>(next_ns));
    } else {
      cross_segment_end(event_count);
    }
  }

 private:
  // A segment is a stretch of time with a constant rate.
  void load_segment();
  void cross_segment_end(double event_count);

  Time next_time_ = kNever;
  double next_ns_ = 0;
  double interval_ns_ = 0;
  double segment_end_ns_ = 0;
  double rate_ = 0;
  const proto::TrafficProfile* profile_ = nullptr;
  double profile_start_ns_ = 0;
};

}  // namespace zinnia::traffic
