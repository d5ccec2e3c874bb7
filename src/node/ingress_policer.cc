#include "node/ingress_policer.h"

#include "base/gateway_timeouts.h"
#include "base/protocol.h"
#include "node/control_frame.h"

namespace zinnia {
namespace {

using Seconds = std::chrono::duration<double>;

// Covers the backlog of a takeover, and of the first kMaxGatewayStall of any pause.
constexpr Duration kBurstDuration = kMaxGatewayStall + 2 * kGatewayLeaseTime;
constexpr double kMinBurstPackets = 64;
// A credit lasts as long as its pause, and this much longer.
constexpr Duration kCreditLifetime = 10s;

}  // namespace

void IngressPolicer::set_limits(const proto::SliceLimits& limits) {
  const auto create_limit = [](double rate, double min_burst) {
    return rate == 0
               ? Limit{}
               : Limit{rate, TokenBucket(rate, std::max(rate * Seconds(kBurstDuration).count(),
                                                        min_burst))};
  };
  packets_ = create_limit(static_cast<double>(limits.packets_per_s()), kMinBurstPackets);
  bytes_ =
      create_limit(static_cast<double>(limits.bits_per_s()) / 8, kMinBurstPackets * kMaxPacketSize);
}

void IngressPolicer::credit_pause(IngressPause pause) {
  const Duration duration = pause.end - std::max(pause.start + kMaxGatewayStall, credited_until_);
  if (duration <= Duration{}) {
    return;
  }
  for (Limit* limit : {&packets_, &bytes_}) {
    limit->credit = (pause.end < credit_expiry_ ? limit->credit : 0) +
                    limit->tokens_per_s * Seconds(duration).count();
  }
  credited_until_ = pause.end;
  credit_expiry_ = pause.end + (pause.end - pause.start) + kCreditLifetime;
}

bool IngressPolicer::may_borrow_tokens(Bytes frame) const {
  const auto compute_debt = [&](const Limit& limit) {
    return limit.bucket.has_value()
               ? Seconds(limit.bucket->get_ready_time() - refill_time_).count() * limit.tokens_per_s
               : 0;
  };
  // The other frames wait no longer than a burst takes to refill.
  const double max_packet_debt =
      std::clamp<double>(packets_.tokens_per_s * Seconds(kBurstDuration).count(), kMinBurstPackets,
                         kMaxExcessControlFrames);
  return is_control_frame(frame) && compute_debt(packets_) < max_packet_debt &&
         compute_debt(bytes_) < kMaxExcessControlBytes;
}

void IngressPolicer::refill_tokens(Time now) {
  refill_time_ = now;
  for (Limit* limit : {&packets_, &bytes_}) {
    if (limit->bucket.has_value()) {
      limit->bucket->refill_tokens(now);
    }
    limit->credit = now < credit_expiry_ ? limit->credit : 0;
  }
}

}  // namespace zinnia
