#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "traffic/verdict.h"
#include "zinnia/traffic.pb.h"

// Pure functions of recorded one-way delays. Maxima have a resolution of 1 ms in send time.
// Percentiles have a resolution of 100 ms in send time and 3% in delay, and round up.
namespace zinnia::traffic {

struct ExcessDelay {
  // Over the streams of the window's tenants.
  double max_us = 0;
  double worst_second_p99_us = 0;
  // Over the streams of all other tenants. Absent if they had no packet in the window.
  std::optional<double> bystander_worst_second_p99_us;
};

// Excess delay is delay minus the larger of the stream's medians in the `baseline` before and after
// `window`. Pass a move from its request until 1 s after its end, or a control window of equal
// length. Seconds count from the window's beginning, and each pools the packets of all its streams.
// Returns nullopt if the window's tenants had no packet in it.
std::optional<ExcessDelay> compute_excess_delay(const proto::TrafficResults& results,
                                                const Window& window, Duration baseline = 500ms);

struct ExcessSummary {
  double max_median_us = 0;
  double max_us = 0;
  double worst_second_p99_us = 0;
  std::optional<double> bystander_worst_second_p99_us;
};

// Combines compute_excess_delay() of all move windows, or of all control windows.
std::optional<ExcessSummary> summarize_excess_delay(const proto::TrafficResults& results,
                                                    const std::vector<Window>& windows);

struct DelaySummary {
  uint64_t packet_count = 0;
  double p50_us = 0;
  double p99_us = 0;
  double max_us = 0;
};

// One-way delay over the union of `windows`, such as the steady parts of a run.
DelaySummary summarize_delay(const proto::TrafficResults& results,
                             const std::vector<Window>& windows);

// The longest interruption among the streams of the window's tenants. For each millisecond of
// `window` in which a stream scheduled a packet, this is the time until the packets of that
// millisecond arrived, or the next ones if all were lost, minus the stream's median delay.
Duration compute_outage(const proto::TrafficResults& results, const Window& window);

struct DelayPoint {
  Time time{};
  DelaySummary delay;
};

// One point for each `step` of `window` that has packets. `step` is rounded up to a multiple of
// 100 ms.
std::vector<DelayPoint> compute_delay_series(const proto::TrafficResults& results,
                                             const Window& window, Duration step = 100ms);

}  // namespace zinnia::traffic
