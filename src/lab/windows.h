#pragma once

#include <vector>

#include "base/time.h"
#include "lab/event_runner.h"
#include "traffic/verdict.h"

namespace zinnia::lab {

// A move's window lasts this much longer than the move, and a fault's than its repair.
inline constexpr Duration kSettlingTime = 1s;

// How a measurement divides into disturbed and steady time.
struct Windows {
  // One for each operation on a slice with traffic.
  std::vector<traffic::Window> moves;
  // For each of `moves`, a window of equal length and tenants that overlaps no move or fault. Those
  // that fit no earlier gap follow the last disturbance.
  std::vector<traffic::Window> controls;
  // The gaps between disturbances. The last begins after the last disturbance and has no end.
  std::vector<traffic::Window> steady;
};

Windows plan_windows(const EventResults& events, Time measurement_begin);

}  // namespace zinnia::lab
