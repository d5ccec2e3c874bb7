#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zinnia {

// Limits the bytes between a link's ingress and the slice's egress, which frees them. Each hop
// buffers more than a slow bottleneck needs, and a queue is fair only at the ingress.
//
// The round trip through the slice is unknown, so the window is halved while the rate holds, and
// doubled when the rate falls. See journal/ingress-queues.md.
class IngressWindow {
 public:
  struct Sample {
    uint64_t freed_offset;
    uint64_t end_offset;
    // Frames wait for the link.
    bool is_saturated;
    // False while the backlog of a wait drains. A halving that lowers the rate would let it grow
    // like a standing queue.
    bool may_halve;
  };

  void add_sample(const Sample& sample, Duration target_delay, Time now);
  // For a wait, whose rate is not the bottleneck's.
  void discard_measurement() { measurement_.reset(); }

  void copy_size(const IngressWindow& other) { size_ = other.size_; }

  uint64_t get_size() const { return size_; }
  // What the slice has recently delivered in that time.
  uint64_t estimate_byte_count(Duration duration) const {
    return static_cast<uint64_t>(bytes_per_s_ * std::chrono::duration<double>(duration).count());
  }

 private:
  enum class Change : uint8_t { kNone, kHalved, kDoubled };

  struct Measurement {
    Time start_time;
    uint64_t start_offset;
    uint64_t max_unfreed_size;
    // In every sample.
    bool is_saturated;
  };

  void adjust_size(const Measurement& measurement, bool may_halve, Duration target_delay, Time now);

  uint64_t size_ = UINT64_MAX;
  double bytes_per_s_ = 0;
  Change last_change_ = Change::kNone;
  Time change_time_{};
  Duration halving_backoff_{};
  Time next_halving_time_ = Time::min();
  // A measurement starts, and then ends, no sooner than this offset is freed.
  uint64_t awaited_offset_ = 0;
  uint64_t freed_offset_ = 0;
  std::optional<Measurement> measurement_;
};

}  // namespace zinnia
