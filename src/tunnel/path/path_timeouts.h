#pragma once

// The time constants of failure detection. See journal/failure-detection.md.

#include "base/time.h"

namespace zinnia {

// The least silence, on top of the round-trip time, after which a peer is unreachable.
inline constexpr Duration kDefaultFailureTimeout = 10ms;
// A path whose round trips keep exceeding this is degraded. It is also added to the failure
// timeout of a peer that has never answered, or for whose answer nothing waits.
inline constexpr Duration kMaxUsableRtt = 400ms;
// Between the probes of an idle path. Stalls never raise the failure timeout above it.
inline constexpr Duration kIdleProbeInterval = 2s;
// The same for a peer whose failure may cost packets that this switch does not see.
inline constexpr Duration kFrequentProbeInterval = 100ms;
// The effect of a stall or a wrong suspicion on the failure timeout halves in this time.
inline constexpr Duration kStallHalfLife = 4s;
// Each wrong suspicion that recurs doubles the half-life, up to this. Twice this time without one
// halves it again.
inline constexpr Duration kMaxStallHalfLife = 256s;

static_assert(kDefaultFailureTimeout < kMaxUsableRtt && kMaxUsableRtt < kIdleProbeInterval);
// An idle switch samples its stalls once per probe, and must remember them until the next.
static_assert(kStallHalfLife >= 2 * kIdleProbeInterval);

}  // namespace zinnia
