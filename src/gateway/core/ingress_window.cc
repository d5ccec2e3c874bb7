#include "gateway/core/ingress_window.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

constexpr uint64_t kMinSize = uint64_t{32} << 10;
// An egress frees a batch at a time, which is 8 ms at 200 Mbit/s.
constexpr Duration kMinMeasurementDuration = 60ms;
// A smaller ratio of two rates is noise.
constexpr double kMinRateRatio = 1.2;
// The wait before a doubling that tests for a higher rate. It is also the longest wait after a
// halving that lowered the rate.
constexpr Duration kProbeInterval = 2s;

}  // namespace

void IngressWindow::add_sample(const Sample& sample, Duration target_delay, Time now) {
  const bool has_progressed = std::exchange(freed_offset_, sample.freed_offset) != freed_offset_;
  if (measurement_.has_value()) {
    measurement_->max_unfreed_size =
        std::max(measurement_->max_unfreed_size, sample.end_offset - freed_offset_);
    measurement_->is_saturated &= sample.is_saturated;
  }
  if (!has_progressed || freed_offset_ < awaited_offset_) {
    return;
  }
  if (!measurement_.has_value()) {
    if (sample.is_saturated) {
      measurement_ = {now, freed_offset_, sample.end_offset - freed_offset_, true};
      awaited_offset_ = sample.end_offset;
    }
  } else if (now >= measurement_->start_time + kMinMeasurementDuration) {
    adjust_size(*measurement_, sample.may_halve, target_delay, now);
    measurement_.reset();
    awaited_offset_ = sample.end_offset;
  }
}

void IngressWindow::adjust_size(const Measurement& measurement, bool may_halve,
                                Duration target_delay, Time now) {
  const std::chrono::duration<double> duration = now - measurement.start_time;
  const double rate =
      static_cast<double>(freed_offset_ - measurement.start_offset) / duration.count();
  // Without saturation, the rate is the tenant's and not the bottleneck's.
  const double former_rate =
      std::exchange(bytes_per_s_, measurement.is_saturated ? rate : std::max(rate, bytes_per_s_));
  const Change change = std::exchange(last_change_, Change::kNone);
  const uint64_t min_size = std::max(kMinSize, estimate_byte_count(target_delay * 3 / 4));
  const bool has_fallen = bytes_per_s_ * kMinRateRatio < former_rate;
  const bool has_risen = bytes_per_s_ > former_rate * kMinRateRatio;
  const uint64_t used_size = std::min(size_, measurement.max_unfreed_size);
  if (change == Change::kHalved && has_fallen) {
    halving_backoff_ = std::clamp(2 * halving_backoff_, kProbeInterval / 16, kProbeInterval);
    next_halving_time_ = now + halving_backoff_;
  }
  if (measurement.is_saturated && used_size == size_ &&
      (has_fallen || (has_risen && change == Change::kDoubled) ||
       now - kProbeInterval >= change_time_)) {
    size_ *= 2;
    last_change_ = Change::kDoubled;
  } else if (may_halve && now >= next_halving_time_ && used_size > min_size + min_size / 4) {
    size_ = used_size / 2;
    last_change_ = Change::kHalved;
  }
  size_ = std::max(size_, min_size);
  change_time_ = last_change_ == Change::kNone ? change_time_ : now;
}

}  // namespace zinnia
