#include "tunnel/path/capacity_probe.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr uint64_t kMinBurst = uint64_t{16} * 1024;
// A burst occupies the packet threads of both switches.
constexpr uint64_t kMaxBurst = uint64_t{128} * 1024;

}  // namespace

void CapacityProbe::handle_transmission(uint64_t byte_count, bool is_probing, Time now) {
  bytes_in_flight_ += byte_count;
  if (is_due() && is_probing) {
    sent_at_ = now;
    burst_size_ = byte_count;
    remaining_bytes_ = bytes_in_flight_;
  }
}

void CapacityProbe::handle_delivery(uint64_t byte_count, Duration min_rtt, Duration interval,
                                    Time now) {
  bytes_in_flight_ -= std::min(bytes_in_flight_, byte_count);
  remaining_bytes_ -= std::min(remaining_bytes_, byte_count);
  if (is_due() || remaining_bytes_ > 0) {
    return;
  }
  const Duration delay = std::max(now - sent_at_ - min_rtt, interval);
  // The decay follows a shaper that passes bursts only while it has tokens to spare.
  bytes_per_interval_ = std::max(burst_size_ * interval.count() / delay.count(),
                                 bytes_per_interval_ - bytes_per_interval_ / 8);
  sent_at_ = kNever;
}

uint64_t CapacityProbe::get_burst_size() const {
  return std::clamp(bytes_per_interval_ * 3 / 2, kMinBurst, kMaxBurst);
}

}  // namespace zinnia
