#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "api_client/api_client.h"
#include "base/time.h"
#include "cli/console.h"

namespace zinnia::cli {

inline constexpr Duration kDefaultWaitTimeout = 10min;
inline constexpr Duration kEndpointRotationInterval = 3s;

// Calls `check_done` until it returns true or an error. Returns DEADLINE_EXCEEDED after `timeout`,
// where zero means no limit. UNAVAILABLE is shown as progress and does not end the wait, because
// the awaited change continues while controllers are down.
absl::Status poll_until(const std::function<absl::StatusOr<bool>()>& check_done, Duration timeout,
                        Console& console);

// Like poll_until(), for a condition that a controller derives from the switches' reports. One that
// is cut off from a switch never observes it, so `client` changes its endpoint periodically.
absl::Status poll_controllers_until(const std::function<absl::StatusOr<bool>()>& check_done,
                                    Duration timeout, ApiClient& client, Console& console);

}  // namespace zinnia::cli
