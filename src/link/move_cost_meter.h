#pragma once

#include <cstdint>

#include "base/time.h"

namespace zinnia {

// Measures the bytes that moves add to a backlog: those that would have drained at the rate without
// moves, less those that have.
class MoveCostMeter {
 public:
  // Forgets the drain rate, and keeps the cost. No move may start while is_calibrating().
  void start_calibration(uint64_t drained_offset, Time now);
  bool is_calibrating(Time now) const { return now < calibration_end_; }

  // The stream has left the backlog up to `drained_offset`.
  void update_cost(uint64_t drained_offset, bool is_move_recent, Time now);
  uint64_t get_cost() const { return static_cast<uint64_t>(cost_); }
  void set_cost(uint64_t byte_count) { cost_ = static_cast<double>(byte_count); }
  // For a move that this meter does not outlast.
  uint64_t estimate_move_cost() const;

 private:
  double cost_ = 0;
  // In bytes per second. The first is the maximum since the last two intervals without a move.
  double drain_rate_ = 0;
  double last_interval_rate_ = 0;
  Time calibration_end_ = Time::min();
  Time interval_start_{};
  uint64_t interval_offset_ = 0;
  bool has_move_in_interval_ = false;
  // Of the last update_cost().
  Time last_time_{};
  uint64_t last_offset_ = 0;
};

}  // namespace zinnia
