#pragma once

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// A rate limit that starts full and may go into debt, so a cost need not be known in advance.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_s, double burst)
      : tokens_per_ns_(tokens_per_s / 1e9), burst_(burst), tokens_(burst) {}

  void refill_tokens(Time now) {
    if (last_refill_ < now) {
      tokens_ = std::min(
          burst_, tokens_ + tokens_per_ns_ * static_cast<double>((now - last_refill_).count()));
    }
    last_refill_ = now;
  }
  // Applies from the last refill on.
  void set_rate(double tokens_per_s) { tokens_per_ns_ = tokens_per_s / 1e9; }
  Duration get_token_interval() const { return Duration(static_cast<int64_t>(1 / tokens_per_ns_)); }
  bool has_tokens() const { return tokens_ > 0; }
  void consume_tokens(double tokens) { tokens_ -= tokens; }

  // The time after the last refill at which has_tokens() becomes true.
  Time get_ready_time() const {
    return last_refill_ +
           Duration(static_cast<int64_t>(std::max(0.0, -tokens_) / tokens_per_ns_) + 1);
  }
  // The time after the last refill at which the bucket is full.
  Time get_full_time() const {
    return last_refill_ + Duration(static_cast<int64_t>((burst_ - tokens_) / tokens_per_ns_));
  }

 private:
  double tokens_per_ns_;
  double burst_;
  double tokens_;
  Time last_refill_ = kNever;
};

}  // namespace zinnia
