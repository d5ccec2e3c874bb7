#pragma once

#include "base/token_bucket.h"
#include "packet/reply.h"

namespace zinnia {

// Limits the rate of originated ICMP errors (RFC 1812 4.3.2.8, RFC 4443 2.4).
class IcmpRateLimiter {
 public:
  static constexpr double kDefaultErrorsPerS = 1000;

  // The burst is the number of errors for one second.
  explicit IcmpRateLimiter(double errors_per_s = kDefaultErrorsPerS)
      : bucket_(errors_per_s, errors_per_s) {}

  // Returns true if an error may answer `cause` now, and charges the limit for it.
  bool admit_error(const PacketView& cause, Time clock) {
    if (!can_answer_with_error(cause)) {
      return false;
    }
    bucket_.refill_tokens(clock);
    if (!bucket_.has_tokens()) {
      ++suppressed_count_;
      return false;
    }
    bucket_.consume_tokens(1);
    return true;
  }

  uint64_t get_suppressed_count() const { return suppressed_count_; }

 private:
  TokenBucket bucket_;
  uint64_t suppressed_count_ = 0;
};

}  // namespace zinnia
