#pragma once

#include "base/time_interval.h"

namespace zinnia {

// The times of one batch or one step of the timers, all on the vswitch's clock.
struct BatchTime {
  // For input that has not waited.
  template <typename Period>
  // NOLINTNEXTLINE(google-explicit-constructor)
  BatchTime(std::chrono::duration<int64_t, Period> current_clock) : clock(current_clock) {}

  Time clock;
  // When the batch's packets arrived at their ingress gateway.
  TimeInterval arrival{clock, clock};
  // The arrival of the oldest packet that waits for the vswitch.
  Time oldest_arrival = clock;
  // An entry whose deadline is later has not expired, because a waiting packet may refresh it. It
  // equals `oldest_arrival`, except that it keeps running while an output has no room.
  Time expiry_clock = clock;
};

}  // namespace zinnia
