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

struct ExcessSummary {
  double max_median_us = 0;
  double max_us = 0;
  double worst_second_p99_us = 0;
  std::optional<double> bystander_worst_second_p99_us;
};

// Delay that the topology's links add to both streams of a path, for packets sent in `window`.
struct AddedPropagation {
  Window window;
  uint32_t path = 0;
  Duration delay{};
};

// A stream's baseline is its median delay in `window`, which ends before the first event, plus the
// largest addition that applies. A stream without a packet in `window` uses its lowest delay.
struct Baseline {
  Window window;
  std::vector<AddedPropagation> additions;
};

// Excess delay: one-way delay minus the stream's baseline.
class ExcessAnalysis {
 public:
  // `results` must outlive this object.
  ExcessAnalysis(const proto::TrafficResults& results, const Baseline& baseline);

  // Seconds count from the window's beginning, and each pools the packets of all its streams.
  // Returns nullopt if the window's tenants had no packet in it.
  std::optional<ExcessDelay> compute_excess_delay(const Window& window) const;
  // Combines compute_excess_delay() of all move windows, or of all control windows.
  std::optional<ExcessSummary> summarize_excess_delay(const std::vector<Window>& windows) const;

  // The longest interruption among the streams of the window's tenants. For each millisecond of
  // `window` in which a stream scheduled a packet, this is the time until the packets of that
  // millisecond arrived, or the next ones if all were lost, minus the baseline.
  Duration compute_outage(const Window& window) const;

  // The send time, not before `earliest`, by which every stream has returned to its baseline: the
  // median of a 100 ms interval exceeds it by at most 25% plus 1 ms. A stream that does not return
  // counts until its last packet.
  Time find_recovery_time(Time earliest) const;

 private:
  struct Stream {
    uint32_t get_baseline_ticks(Time send_time) const;
    Duration compute_outage(const Window& window) const;

    const proto::ReceiverRecord* receiver = nullptr;
    const proto::SenderRecord* sender = nullptr;
    uint32_t median_ticks = 0;
    // The median of the intervals' medians, which find_recovery_time() compares them with.
    uint32_t interval_median_ticks = 0;
    std::vector<AddedPropagation> additions;
  };

  std::vector<Stream> streams_;
};

struct DelaySummary {
  uint64_t packet_count = 0;
  double p50_us = 0;
  double p99_us = 0;
  double max_us = 0;
};

// One-way delay over the union of `windows`, such as the steady parts of a run.
DelaySummary summarize_delay(const proto::TrafficResults& results,
                             const std::vector<Window>& windows);

// The longest delay of the packets scheduled in `window`.
Duration find_max_delay(const proto::TrafficResults& results, const Window& window);

uint64_t count_delays_below(const proto::TrafficResults& results, Duration limit);

struct DelayPoint {
  Time time{};
  DelaySummary delay;
};

// One point for each `step` of `window` that has packets. `step` is rounded up to a multiple of
// 100 ms.
std::vector<DelayPoint> compute_delay_series(const proto::TrafficResults& results,
                                             const Window& window, Duration step = 100ms);

}  // namespace zinnia::traffic
