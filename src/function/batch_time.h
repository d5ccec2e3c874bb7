#pragma once

#include <span>

#include "base/time_interval.h"

namespace zinnia {

// The times of one batch or one step of the timers, all on the vswitch's clock.
struct BatchTime {
  // The input packets below the index `end` that no earlier run has.
  struct Run {
    size_t end;
    // At the ingress gateway.
    TimeInterval arrival;
  };

  // For input that has not waited.
  template <typename Period>
  // NOLINTNEXTLINE(google-explicit-constructor)
  BatchTime(std::chrono::duration<int64_t, Period> current_clock)
      : BatchTime(current_clock, current_clock, {}) {}
  BatchTime(Time current_clock, Time oldest_time, std::span<const Run> arrival_runs)
      : clock(current_clock),
        oldest_arrival(oldest_time),
        expiry_clock(oldest_time),
        watermark(oldest_time),
        runs(arrival_runs),
        may_be_merged(!arrival_runs.empty()) {}

  // Of all packets together.
  TimeInterval get_arrival() const {
    TimeInterval arrival = get_arrival(0);
    for (const Run& run : runs) {
      arrival = arrival.make_union(run.arrival);
    }
    return arrival;
  }
  // An `index` beyond the input counts as the last one.
  TimeInterval get_arrival(size_t index) const {
    return runs.empty()
               ? TimeInterval{clock, clock}
               : std::ranges::upper_bound(runs.begin(), runs.end() - 1, index, {}, &Run::end)
                     ->arrival;
  }

  Time clock;
  // The arrival of the oldest packet that waits for the vswitch.
  Time oldest_arrival;
  // The packets match the entries whose deadline is later. It is their own arrival, or after an
  // outage that of an earlier packet on another link.
  Time expiry_clock;
  // No packet that the vswitch has yet to read arrived before this, wherever it waits. Entries
  // whose deadline is later are not deleted. It is not after `expiry_clock`.
  Time watermark;
  std::span<const Run> runs;
  // The input may come from several gateways, and so out of the order of arrival.
  bool may_be_merged;
  // For the timers: after a failover, neighbors may yet resend input from before `oldest_arrival`.
  bool may_have_unknown_backlog = false;
};

}  // namespace zinnia
