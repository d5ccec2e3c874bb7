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
  const auto create_limit = [](double rate, double min_burst, double max_debt) {
    const double burst = std::max(rate * Seconds(kBurstDuration).count(), min_burst);
    return rate == 0 ? Limit{}
                     : Limit{rate, TokenBucket(rate, burst),
                             TokenBucket(rate / kControlShareDivisor, std::min(burst, max_debt))};
  };
  packets_ = create_limit(static_cast<double>(limits.packets_per_s()), kMinBurstPackets,
                          kMaxExcessControlFrames);
  bytes_ = create_limit(static_cast<double>(limits.bits_per_s()) / 8,
                        kMinBurstPackets * kMaxPacketSize, kMaxExcessControlBytes);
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

bool IngressPolicer::borrow_tokens(Bytes frame) {
  const auto may_borrow = [](const Limit& limit) {
    return !limit.control_bucket.has_value() || limit.control_bucket->has_tokens();
  };
  if (!may_borrow(packets_) || !may_borrow(bytes_) || !is_control_frame(frame)) {
    return false;
  }
  if (packets_.control_bucket.has_value()) {
    packets_.control_bucket->consume_tokens(1);
  }
  if (bytes_.control_bucket.has_value()) {
    bytes_.control_bucket->consume_tokens(static_cast<double>(frame.size()));
  }
  return true;
}

void IngressPolicer::refill_tokens(Time now) {
  for (Limit* limit : {&packets_, &bytes_}) {
    if (limit->bucket.has_value()) {
      limit->bucket->refill_tokens(now);
    }
    if (limit->control_bucket.has_value()) {
      limit->control_bucket->refill_tokens(now);
    }
    limit->credit = now < credit_expiry_ ? limit->credit : 0;
  }
}

}  // namespace zinnia
