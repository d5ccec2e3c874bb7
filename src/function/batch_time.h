#pragma once

#include "base/time_interval.h"

namespace zinnia {

// The times of one batch or one step of the timers, all on the vswitch's clock.
struct BatchTime {
  // For input that has not waited.
  template <typename Period>
  // NOLINTNEXTLINE(google-explicit-constructor)
  BatchTime(std::chrono::duration<int64_t, Period> current_clock)
      : BatchTime(current_clock, current_clock) {}
  // The same, while input from `oldest_time` on waits behind it or on other links.
  BatchTime(Time current_clock, Time oldest_time)
      : clock(current_clock),
        arrival{current_clock, current_clock},
        oldest_arrival(oldest_time),
        expiry_clock(oldest_time),
        watermark(oldest_time) {}

  Time clock;
  // Of the input packets at their ingress gateway.
  TimeInterval arrival;
  // The arrival of the oldest packet that waits for the vswitch.
  Time oldest_arrival;
  // The packets match the entries whose deadline is later. It is their own arrival, or after an
  // outage that of an earlier packet on another link.
  Time expiry_clock;
  // No packet that the vswitch has yet to read arrived before this, wherever it waits. Entries
  // whose deadline is later are not deleted. It is not after `expiry_clock`.
  Time watermark;
  // The input may come from several gateways, and so out of the order of arrival.
  bool may_be_merged = false;
  // For the timers: after a failover, neighbors may yet resend input from before `oldest_arrival`.
  bool may_have_unknown_backlog = false;
};

}  // namespace zinnia
