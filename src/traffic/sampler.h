#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "traffic/random.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

// Draws persistent flows: heavy ones with their share, the others by a Zipf distribution.
class FlowSampler {
 public:
  explicit FlowSampler(const proto::TrafficProfile& profile);

  // The profile must have persistent flows.
  uint32_t draw_flow(Random& random) const;

 private:
  static constexpr uint32_t kQuantileCount = 1024;

  uint32_t flow_count_;
  uint32_t heavy_count_;
  uint64_t heavy_threshold_;
  // The inverse of the continuous power law's distribution function, interpolated linearly.
  std::array<double, kQuantileCount + 1> quantiles_{};
};

class SizeSampler {
 public:
  explicit SizeSampler(const proto::TrafficProfile& profile);

  uint32_t draw_size(Random& random) const {
    const uint32_t bits = random.draw_bits();
    size_t index = 0;
    for (const uint64_t threshold : thresholds_) {
      index += bits >= threshold ? 1 : 0;
    }
    return sizes_[index];
  }

 private:
  std::vector<uint32_t> sizes_;
  // One fewer than sizes_.
  std::vector<uint64_t> thresholds_;
};

}  // namespace zinnia::traffic
