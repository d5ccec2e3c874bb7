#pragma once

#include <deque>
#include <utility>

#include "base/time.h"

namespace zinnia::reconciler {

// Forecasts the packet rate of a vswitch from that of the last 10 s.
class RateTrend {
 public:
  void add_sample(Time now, double packets_per_s);

  // The factor by which the rate will have grown in 10 s, from 1 to 2.25. A rise counts only if it
  // shows in two separate intervals and exceeds every fall, so steps and bursts are not
  // extrapolated.
  double compute_growth_factor() const;

 private:
  // Oldest first. Only the first is older than the two intervals.
  std::deque<std::pair<Time, double>> samples_;
};

}  // namespace zinnia::reconciler
