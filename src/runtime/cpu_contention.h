#pragma once

// A switch is contended while its packet thread waits for a CPU far longer than it runs. Each
// datagram and wake-up then delays the machine's other switches, so it sends fewer, and detects
// failures later. These values apply meanwhile. See journal/cpu-contention.md.

#include <cstddef>

#include "base/time.h"

namespace zinnia {

// On a clean path, the peer may hold an acknowledgement this long for a datagram to carry it.
inline constexpr Duration kDeferredAckDelay = 100ms;
// The least failure timeout.
inline constexpr Duration kContendedFailureTimeout = 100ms;
// Between two sends of the log to the backup for which no commit waits.
inline constexpr Duration kContendedLogInterval = 200ms;
// How late an acknowledgement may be before a probe, or the log for the other backup, follows.
inline constexpr Duration kContendedAckMargin = 10ms;
// Between the probes of an idle path.
inline constexpr Duration kContendedIdleProbeInterval = 10s;
// Between two reads of a gateway's attachments.
inline constexpr Duration kContendedIngressPeriod = 20ms;
// A batch of up to this size is logged literally, so its input is freed without a second
// acknowledgement.
inline constexpr size_t kContendedLiteralBatchBytes = 2048;

}  // namespace zinnia
