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
  has_unread_input_ = false;
  packets_ = create_limit(static_cast<double>(limits.packets_per_s()), kMinBurstPackets,
                          kMaxExcessControlFrames);
  bytes_ = create_limit(static_cast<double>(limits.bits_per_s()) / 8,
                        kMinBurstPackets * kMaxPacketSize, kMaxExcessControlBytes);
}

void IngressPolicer::credit_pause(IngressPause pause) {
  if (pause.end == kNever) {
    has_unread_input_ = true;
    return;
  }
  const Duration duration = pause.end - std::max(pause.start + kMaxGatewayStall, credited_until_);
  if (duration <= Duration{}) {
    return;
  }
  for (Limit* limit : {&packets_, &bytes_}) {
    limit->credit = (pause.end < credit_expiry_ ? limit->credit
                                                : std::min(limit->credit, limit->backlog_credit)) +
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
      // The tokens that the full bucket loses go to the frames that wait. Without such frames they
      // reduce that credit. credit_pause() has covered the rest of a longer stall.
      const Duration overflow_time =
          has_unread_input_ || limit->backlog_credit > 0
              ? std::clamp<Duration>(now - limit->bucket->get_full_time(), 0s, kMaxGatewayStall)
              : 0s;
      const double overflow = limit->tokens_per_s * Seconds(overflow_time).count();
      const double unused = std::min(limit->credit, limit->backlog_credit);
      limit->backlog_credit = std::max(0.0, unused + (has_unread_input_ ? overflow : -overflow));
      limit->credit += limit->backlog_credit - unused;
      limit->bucket->refill_tokens(now);
    }
    if (limit->control_bucket.has_value()) {
      limit->control_bucket->refill_tokens(now);
    }
    limit->credit = now < credit_expiry_ ? limit->credit : limit->backlog_credit;
  }
  has_unread_input_ = false;
}

}  // namespace zinnia
