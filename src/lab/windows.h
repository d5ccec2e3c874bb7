#pragma once

#include <vector>

#include "base/time.h"
#include "lab/event_runner.h"
#include "traffic/delay_analysis.h"

namespace zinnia::lab {

// An event's window lasts at least this much longer than the move, the update or the fault, and
// then until the delay is back at the baseline.
inline constexpr Duration kSettlingTime = 1s;
// An event can delay packets that were sent this much earlier and are still in flight.
inline constexpr Duration kInFlightTime = 100ms;

// How a measurement divides into disturbed and steady time.
struct Windows {
  // One for each operation on a slice with traffic.
  std::vector<traffic::Window> moves;
  // One for each of EventResults::updates.
  std::vector<traffic::Window> updates;
  // One for each of EventResults::faults, for all tenants.
  std::vector<traffic::Window> outages;
  // For each of `moves`, or of `updates` if there is no move, a window of equal length and tenants
  // that overlaps no disturbance. Those that fit no earlier gap follow the last disturbance.
  std::vector<traffic::Window> controls;
  // The gaps between disturbances. The last begins after the last disturbance and has no end.
  std::vector<traffic::Window> steady;
};

Windows plan_windows(const EventResults& events, Time measurement_begin,
                     const traffic::ExcessAnalysis& analysis);

}  // namespace zinnia::lab
