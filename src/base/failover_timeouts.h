#pragma once

// The time constants of a replica set. docs/failover.md lists them with those of the failure
// detector and the controller. Only the last two can cost a packet, and only after a double fault.

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// An unanswered request is repeated after a round trip plus an interval that doubles between these.
inline constexpr Duration kMinRetryInterval = 1ms;
inline constexpr Duration kMaxRetryInterval = 50ms;

// How long a member waits for a reachable primary-elect, and a primary for the target of a
// transfer.
inline constexpr Duration kSuccessorTimeout = 200ms;

// How long a backup must reach the neighbors better than its primary before it takes over.
inline constexpr Duration kTransferDelay = 20ms;

// How long the planned primary must be healthy before it takes over again.
inline constexpr Duration kRestorationDelay = 2s;

// How long a sender waits for its receiver to free packets. An idle sender then probes the
// receiver, which may have crashed, and a primary logs literally those that a follower could not
// rebuild.
inline constexpr Duration kFreeingTimeout = 50ms;

// How long a primary's holes may go unfilled before repairs and the other ports stop waiting.
inline constexpr Duration kDeferralTimeout = 200ms;

// How long a primary asks the other replicas for outputs that it cannot rebuild.
inline constexpr Duration kGapTimeout = 1s;

static_assert(kMaxRetryInterval < kSuccessorTimeout && kSuccessorTimeout < kRestorationDelay);
static_assert(kFreeingTimeout + 10 * kMaxRetryInterval < kGapTimeout);

// Spaces the repetitions of a request. The first is due at once. `rtt` is the current estimate of
// the time that an answer takes.
class RetryTimer {
 public:
  bool is_due(Time now, Duration rtt = {}) const { return now >= get_deadline(rtt); }
  Time get_deadline(Duration rtt = {}) const { return backoff_end_ + rtt; }
  int get_attempt_count() const { return attempt_count_; }

  void record_attempt(Time now) {
    const int exponent = std::min(attempt_count_, 10);
    attempt_count_ = exponent + 1;
    backoff_end_ = now + std::min(kMinRetryInterval * (1 << exponent), kMaxRetryInterval);
  }

 private:
  Time backoff_end_ = Time::min();
  int attempt_count_ = 0;
};

}  // namespace zinnia
