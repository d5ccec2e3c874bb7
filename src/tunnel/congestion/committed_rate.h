#pragma once

#include <algorithm>
#include <cstdint>

#include "tunnel/path/path_timeouts.h"

namespace zinnia {

// The token bucket of the bytes that a stream sends regardless of its path's window and pacing.
// Admission keeps the sum of these rates below the capacity of each link between sites. See
// journal/committed-rates.md.
class CommittedRate {
 public:
  // `bytes_per_s` must not be zero.
  void set_rate(uint64_t bytes_per_s) { bytes_per_s_ = static_cast<double>(bytes_per_s); }

  // Returns how many bytes may be sent, which is zero before get_next_send_time(). A thread that
  // has stalled for up to `host_stall` loses no tokens.
  uint64_t update_allowance(Duration host_stall, Time now) {
    empty_time_ = std::max(empty_time_, now - kBucketDepth - host_stall);
    return now < get_next_send_time() ? 0 : std::min(count_bytes(now - empty_time_) + 1, kMaxBurst);
  }
  // `byte_count` may exceed the allowance by one segment and the copies of a repair.
  void consume_tokens(uint64_t byte_count) {
    empty_time_ += std::chrono::duration_cast<Duration>(1.0s * byte_count / bytes_per_s_);
  }
  Time get_next_send_time() const { return empty_time_ + kMinSendInterval; }

  // The stream's further bytes in flight. It bounds what a receiver that stalls has to buffer.
  uint64_t get_window(Duration rtt) const {
    return count_bytes(std::min(kRttsPerWindow * rtt, kMaxUsableRtt));
  }

 private:
  static constexpr Duration kBucketDepth = 20ms;
  static constexpr Duration kMinSendInterval = 500us;
  static constexpr uint64_t kMaxBurst = uint64_t{256} << 10;
  static constexpr int kRttsPerWindow = 4;

  uint64_t count_bytes(Duration duration) const {
    return static_cast<uint64_t>(bytes_per_s_ * (duration / 1.0s));
  }

  double bytes_per_s_ = 0;
  // When the bucket was empty, or will be.
  Time empty_time_ = Time::min();
};

}  // namespace zinnia
