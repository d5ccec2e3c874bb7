#include "traffic/sampler.h"

#include <algorithm>
#include <cmath>

namespace zinnia::traffic {

FlowSampler::FlowSampler(const proto::TrafficProfile& profile)
    : flow_count_(profile.persistent_flows()),
      heavy_count_(std::min(profile.heavy_flows(), flow_count_)),
      heavy_threshold_(heavy_count_ == 0 ? 0 : make_threshold(profile.heavy_flow_share())) {
  // Rank R, counted from 1, gets the integral of x^-exponent from R - 0.5 to R + 0.5.
  const double power = 1 - profile.zipf_exponent();
  const double ratio = 2.0 * flow_count_ + 1;
  for (uint32_t index = 0; index <= kQuantileCount; ++index) {
    const double fraction = static_cast<double>(index) / kQuantileCount;
    const double scale = std::abs(power) < 1e-6
                             ? std::pow(ratio, fraction)
                             : std::pow(1 + fraction * (std::pow(ratio, power) - 1), 1 / power);
    quantiles_[index] = std::clamp<double>((scale - 1) / 2, 0, flow_count_);
  }
}

uint32_t FlowSampler::draw_flow(Random& random) const {
  uint32_t rank = 0;
  if (heavy_threshold_ != 0 && random.draw_event(heavy_threshold_)) {
    rank = random.draw_below(heavy_count_);
  } else {
    const double position = random.draw_fraction() * kQuantileCount;
    const auto index = static_cast<uint32_t>(position);
    rank = static_cast<uint32_t>(quantiles_[index] +
                                 (position - index) * (quantiles_[index + 1] - quantiles_[index]));
  }
  // A prime multiplier permutes the ranks. Otherwise the busiest flows would be opened first and
  // share cache lines in the tables under test.
  constexpr uint64_t kPrime = 2654435761;
  return rank * kPrime % flow_count_;
}

SizeSampler::SizeSampler(const proto::TrafficProfile& profile) {
  double total_weight = 0;
  for (const proto::FrameSize& size : profile.sizes()) {
    total_weight += size.weight();
  }
  double cumulative_weight = 0;
  for (const proto::FrameSize& size : profile.sizes()) {
    cumulative_weight += size.weight();
    sizes_.push_back(size.bytes());
    thresholds_.push_back(make_threshold(cumulative_weight / total_weight));
  }
  thresholds_.pop_back();
}

}  // namespace zinnia::traffic
