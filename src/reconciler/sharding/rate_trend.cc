#include "reconciler/sharding/rate_trend.h"

#include <algorithm>
#include <iterator>

namespace zinnia::reconciler {
namespace {

constexpr Duration kSampleInterval = 400ms;
constexpr Duration kSlopeInterval = 4s;
// A step takes this long to show in the load reports of all shards.
constexpr Duration kIntervalGap = 2s;
constexpr Duration kHistoryDuration = 2 * kSlopeInterval + kIntervalGap;
// Covers the cooldown after one split and the duration of the next.
constexpr Duration kForecastHorizon = 10s;

}  // namespace

void RateTrend::add_sample(Time now, double packets_per_s) {
  if (!samples_.empty() && now - samples_.back().first < kSampleInterval) {
    return;
  }
  if (!samples_.empty() && now - samples_.back().first > kIntervalGap) {
    samples_.clear();
  }
  samples_.emplace_back(now, packets_per_s);
  while (samples_.size() > 1 && samples_[1].first <= now - kHistoryDuration) {
    samples_.pop_front();
  }
}

double RateTrend::compute_growth_factor() const {
  if (samples_.empty() || samples_.back().first - samples_.front().first < kHistoryDuration) {
    return 1;
  }
  const auto get_rate = [&](Duration age) {
    return std::prev(std::ranges::upper_bound(samples_, samples_.back().first - age, {},
                                              &std::pair<Time, double>::first))
        ->second;
  };
  double peak_rate = 0;
  double largest_fall = 0;
  for (const auto& [time, rate] : samples_) {
    peak_rate = std::max(peak_rate, rate);
    largest_fall = std::max(largest_fall, peak_rate - rate);
  }
  const double rise =
      std::min(get_rate(0s) - get_rate(kSlopeInterval),
               get_rate(kSlopeInterval + kIntervalGap) - get_rate(kHistoryDuration)) -
      largest_fall;
  return rise > 0 ? 1 + rise / get_rate(0s) * (1.0 * kForecastHorizon / kSlopeInterval) : 1;
}

}  // namespace zinnia::reconciler
