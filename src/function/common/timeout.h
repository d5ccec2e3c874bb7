#pragma once

#include "base/time.h"

namespace zinnia {

inline constexpr double kMaxTimeoutSeconds = 365 * 24 * 3600;

// Converts a validated timeout setting, in which zero selects `default_timeout`.
inline Duration get_timeout(double seconds, Duration default_timeout) {
  return seconds == 0 ? default_timeout
                      : std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace zinnia
