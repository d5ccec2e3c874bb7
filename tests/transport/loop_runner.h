#pragma once

#include <functional>

#include "transport/event_loop.h"

namespace zinnia {

inline constexpr Duration kTestTimeout = 60s;

// Runs `loop` until `condition` holds. Returns false after kTestTimeout.
[[nodiscard]] inline bool run_until(EventLoop& loop, const std::function<bool()>& condition) {
  const Time deadline = read_clock() + kTestTimeout;
  Timer timer(loop);
  while (!condition()) {
    if (read_clock() > deadline) {
      return false;
    }
    timer.start(1ms, [&loop] { loop.stop(); });
    loop.run();
  }
  return true;
}

}  // namespace zinnia
