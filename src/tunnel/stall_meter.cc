#include "tunnel/stall_meter.h"

#include <bit>
#include <cmath>
#include <utility>

namespace zinnia {
namespace {

constexpr int kMaxSuspicionCount = std::bit_width<uint32_t>(kMaxStallHalfLife / kStallHalfLife);

}  // namespace

void StallMeter::decay_stall(Time now) {
  const Duration elapsed = now - std::exchange(decay_time_, now);
  const Duration half_life = kStallHalfLife * (1 << std::max(suspicion_count_ - 1, 0));
  stall_ = std::chrono::duration_cast<Duration>(stall_ * std::exp2(-1.0 * elapsed / half_life));
  if (suspicion_count_ > 0 && now >= count_change_time_ + 2 * kMaxStallHalfLife) {
    --suspicion_count_;
    count_change_time_ = now;
  }
}

void StallMeter::add_wrong_suspicion(Time now) {
  if (now >= count_change_time_ + kIdleProbeInterval) {
    suspicion_count_ = std::min(suspicion_count_ + 1, kMaxSuspicionCount);
    count_change_time_ = now;
  }
}

void ContentionMeter::add_stall(Address peer, Duration stall, Duration timeout, bool was_suspected,
                                Time now) {
  const bool is_simultaneous = std::exchange(machine_stall_end_, now) > now - stall / 2;
  if (machine_peers_.empty() || is_simultaneous || machine_peers_.contains(peer)) {
    machine_peers_.insert(peer);
    return;
  }
  machine_peers_ = {peer};
  if (was_suspected) {
    meter_.add_wrong_suspicion(now);
  }
  if (now >= stall_end_) {
    stall_end_ = now + stall;
    stall_timeout_ = timeout;
  }
  if (meter_.has_wrong_suspicions()) {
    meter_.add_sample(stall, stall_timeout_, now);
  }
}

}  // namespace zinnia
