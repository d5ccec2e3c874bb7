#pragma once

#include <cstdint>

#include "base/time.h"

namespace zinnia {

// Estimates how many bytes a path's bottleneck sends in a short interval. About once per round
// trip, the sender transmits an unpaced burst, whose last byte is delayed by the burst's
// serialization. Other traffic and jitter only lower the estimate.
class CapacityProbe {
 public:
  // Both take all bytes, also while the sender is not `is_probing`.
  void handle_transmission(uint64_t byte_count, bool is_probing, Time now);
  void handle_delivery(uint64_t byte_count, Duration min_rtt, Duration interval, Time now);

  // True if the next transmission is the burst.
  bool is_due() const { return sent_at_ == kNever; }
  uint64_t get_burst_size() const;
  uint64_t get_bytes_per_interval() const { return bytes_per_interval_; }

 private:
  uint64_t bytes_per_interval_ = 0;
  uint64_t bytes_in_flight_ = 0;
  // Of the burst in flight.
  Time sent_at_ = kNever;
  uint64_t burst_size_ = 0;
  // The undelivered bytes up to its end.
  uint64_t remaining_bytes_ = 0;
};

}  // namespace zinnia
