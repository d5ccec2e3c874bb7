#pragma once

// Lets `systemctl reload` wait for the outcome of a restart in place. The requester binds an
// abstract Unix socket that is named after the gateway's process ID, and the gateway sends one
// datagram there.

#include <absl/status/status.h>
#include <sys/types.h>

#include "base/time.h"

namespace zinnia {

// For each start-up of the new program, and for the end of attachment moves and backlogs.
inline constexpr Duration kRestartTimeout = 30s;

// Signals the gateway `process_id`, and blocks until it has restarted or has failed to.
absl::Status request_restart(pid_t process_id);

// For the gateway's main process. Does nothing unless a requester waits.
void report_restart_outcome(const absl::Status& outcome);

}  // namespace zinnia
