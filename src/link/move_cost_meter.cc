#include "link/move_cost_meter.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRateInterval = 1s;
// A move that has started ends within the first interval.
constexpr Duration kCalibrationTime = 2 * kRateInterval;
constexpr Seconds kEstimatedMovePause = 250ms;

}  // namespace

void MoveCostMeter::start_calibration(uint64_t drained_offset, Time now) {
  drain_rate_ = last_interval_rate_ = 0;
  calibration_end_ = now + kCalibrationTime;
  interval_start_ = last_time_ = now;
  interval_offset_ = last_offset_ = drained_offset;
}

void MoveCostMeter::update_cost(uint64_t drained_offset, bool is_move_recent, Time now) {
  if (is_move_recent && !is_calibrating(now)) {
    cost_ = std::max(0.0, cost_ + drain_rate_ * Seconds(now - last_time_).count() -
                              static_cast<double>(drained_offset - last_offset_));
  }
  last_time_ = now;
  last_offset_ = drained_offset;
  has_move_in_interval_ |= is_move_recent;
  if (now >= interval_start_ + kRateInterval) {
    const double rate =
        static_cast<double>(drained_offset - std::exchange(interval_offset_, drained_offset)) /
        Seconds(now - std::exchange(interval_start_, now)).count();
    drain_rate_ = std::max(rate, has_move_in_interval_ ? drain_rate_ : last_interval_rate_);
    last_interval_rate_ = has_move_in_interval_ ? drain_rate_ : rate;
    has_move_in_interval_ = false;
  }
}

uint64_t MoveCostMeter::estimate_move_cost() const {
  return static_cast<uint64_t>(drain_rate_ * kEstimatedMovePause.count());
}

}  // namespace zinnia
