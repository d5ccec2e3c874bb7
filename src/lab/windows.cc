#include "lab/windows.h"

#include <algorithm>

namespace zinnia::lab {
namespace {

using traffic::Window;

// Of a longer series of overlapping moves, only those that end within this time get a control.
constexpr Duration kMaxControlSpan = 90s;

// Returns the union of `windows` as sorted, disjoint windows without tenants.
std::vector<Window> merge_windows(std::vector<Window> windows) {
  std::ranges::sort(windows, {}, &Window::begin);
  std::vector<Window> merged;
  for (const Window& window : windows) {
    if (merged.empty() || merged.back().end < window.begin) {
      merged.push_back({window.begin, window.end});
    }
    merged.back().end = std::max(merged.back().end, window.end);
  }
  return merged;
}

// Moves that overlap keep their relative times, so the controls take no longer than the moves did.
std::vector<Window> plan_controls(const std::vector<Window>& moves, std::vector<Window> gaps) {
  std::vector<Window> controls;
  for (Window span : merge_windows(moves)) {
    if (std::ranges::any_of(moves, [&](const Window& move) {
          return move.begin >= span.begin && move.end <= span.begin + kMaxControlSpan;
        })) {
      span.end = std::min(span.end, span.begin + kMaxControlSpan);
    }
    // The first gap after the moves, so that both see the same background noise.
    Window& gap = *std::ranges::find_if(gaps, [&](const Window& candidate) {
      return candidate.begin >= span.end &&
             candidate.end - candidate.begin >= span.end - span.begin;
    });
    const Duration offset = gap.begin - span.begin;
    for (const Window& move : moves) {
      if (move.begin >= span.begin && move.end <= span.end) {
        controls.push_back({move.begin + offset, move.end + offset, move.tenants});
      }
    }
    gap.begin = span.end + offset;
  }
  return controls;
}

}  // namespace

Windows plan_windows(const EventResults& events, Time measurement_begin,
                     const traffic::ExcessAnalysis& analysis) {
  Windows windows;
  std::vector<Window> disturbances;
  const auto add_disturbance = [&](Window window) {
    window.end = analysis.find_recovery_time(window.end + kSettlingTime);
    disturbances.push_back({window.begin - kInFlightTime, window.end});
    return window;
  };
  for (const OperationRecord& operation : events.operations) {
    if (const Window window = add_disturbance(operation.window); !window.tenants.empty()) {
      windows.moves.push_back(window);
    }
  }
  std::ranges::transform(events.updates, std::back_inserter(windows.updates), add_disturbance);
  for (const FaultRecord& fault : events.faults) {
    add_disturbance({fault.injection.begin, fault.repair_time});
    windows.outages.push_back(disturbances.back());
  }
  Time gap_begin = measurement_begin;
  for (const Window& disturbance : merge_windows(std::move(disturbances))) {
    if (gap_begin < disturbance.begin) {
      windows.steady.push_back({gap_begin, disturbance.begin});
    }
    gap_begin = disturbance.end;
  }
  windows.steady.push_back({gap_begin, kNever});
  windows.controls =
      plan_controls(windows.moves.empty() ? windows.updates : windows.moves, windows.steady);
  return windows;
}

}  // namespace zinnia::lab
