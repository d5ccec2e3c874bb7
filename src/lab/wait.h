#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "base/clock.h"

namespace zinnia::lab {

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Makes SIGINT, SIGTERM and SIGHUP cancel every wait below. A second signal ends the process.
void install_interrupt_handler();
bool is_interrupted();

// Polls `condition` until it returns OK or kAborted, and returns that. After `timeout` it returns
// kDeadlineExceeded with the condition's last message, and after an interrupt kCancelled.
absl::Status wait_until(absl::FunctionRef<absl::Status()> condition, Duration timeout,
                        Duration poll_interval = 20ms);

// Returns kCancelled after an interrupt.
absl::Status sleep_for(Duration duration);

}  // namespace zinnia::lab
