#include "gateway/core/ingress_policer.h"

#include <utility>

#include "base/gateway_timeouts.h"
#include "base/protocol.h"
#include "gateway/core/control_frame.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using Seconds = std::chrono::duration<double>;

// Covers the backlog of a takeover, and of the first kMaxGatewayStall of any pause.
constexpr Duration kBurstDuration = kMaxGatewayStall + 2 * kGatewayLeaseTime;
constexpr double kMinBurstPackets = 64;
// A credit lasts as long as its pause, and this much longer.
constexpr Duration kCreditLifetime = 10s;
// A lane shares its usage once it amounts to this time at the contracted rate. The unshared usage
// of kMaxGroupSize lanes stays below half of the policer's burst.
constexpr Duration kMaxUnsharedUsage = 10ms;
// The longest wait of a client for a flush record's echo that loses no frame. A drain's timeout.
constexpr Duration kMaxLaneChangeDuration = 10s;

}  // namespace

void IngressPolicer::set_limits(const proto::SliceLimits& limits) {
  const auto create_limit = [](double rate, double min_burst, double max_debt) {
    const double burst = std::max(rate * Seconds(kBurstDuration).count(), min_burst);
    return rate == 0 ? Limit{}
                     : Limit{.tokens_per_s = rate,
                             .bucket = TokenBucket(rate, burst),
                             .burst = burst,
                             .control_bucket = TokenBucket(rate / kControlShareDivisor,
                                                           std::min(burst, max_debt)),
                             .priority_bucket = TokenBucket(rate, burst)};
  };
  const auto update_limit = [](Limit& limit, Limit next, uint64_t& unshared_usage) {
    if (next.tokens_per_s == limit.tokens_per_s) {
      return;
    }
    // The former limit has admitted it.
    unshared_usage = 0;
    // The frames that these tokens are for have arrived under the former limit.
    if (next.bucket.has_value() && limit.bucket.has_value()) {
      const double backlog_credit = std::min(limit.backlog_credit, limit.credit);
      // Nothing else bounds the credit of a flood that was below the former rate.
      next.backlog_credit =
          next.tokens_per_s < limit.tokens_per_s
              ? std::min(backlog_credit, next.tokens_per_s * Seconds(kCreditLifetime).count())
              : backlog_credit;
      next.credit = limit.credit - backlog_credit + next.backlog_credit;
      next.priority_credit = limit.priority_credit;
      next.unshared_credit = limit.unshared_credit;
      next.retained_tokens = limit.retained_tokens;
    }
    limit = next;
  };
  update_limit(packets_,
               create_limit(static_cast<double>(limits.packets_per_s()), kMinBurstPackets,
                            kMaxExcessControlFrames),
               unshared_usage_.packet_count);
  update_limit(bytes_,
               create_limit(static_cast<double>(limits.bits_per_s()) / 8,
                            kMinBurstPackets * kMaxPacketSize, kMaxExcessControlBytes),
               unshared_usage_.byte_count);
}

void IngressPolicer::raise_limits(const proto::SliceLimits& limits) {
  // Zero is unlimited.
  const auto select_higher_rate = [](double former_rate, uint64_t rate) -> uint64_t {
    return former_rate == 0 || rate == 0
               ? 0
               : std::max(static_cast<uint64_t>(std::min(former_rate, double{1LL << 62})), rate);
  };
  proto::SliceLimits raised;
  raised.set_packets_per_s(select_higher_rate(packets_.tokens_per_s, limits.packets_per_s()));
  raised.set_bits_per_s(select_higher_rate(bytes_.tokens_per_s * 8, limits.bits_per_s()));
  set_limits(raised);
}

void IngressPolicer::save_state(proto::SavedAttachment& saved) const {
  proto::SavedAttachment::Policer& policer = *saved.mutable_policer();
  const auto count_tokens = [](double tokens) {
    return static_cast<uint64_t>(std::clamp(tokens, 0.0, double{1LL << 62}));
  };
  for (const auto& [limit, output] :
       {std::pair(&packets_, policer.mutable_packets()), {&bytes_, policer.mutable_bytes()}}) {
    output->set_credit(count_tokens(limit->credit));
    output->set_priority_credit(count_tokens(limit->priority_credit));
    output->set_unshared_credit(limit->unshared_credit);
    output->set_backlog_credit(count_tokens(limit->backlog_credit));
    output->set_retained_tokens(count_tokens(limit->retained_tokens));
  }
  policer.set_credit_expiry_ns(std::max(credit_expiry_, Time{}).count());
  policer.set_retention_start_ns(std::max(retention_start_, Time{}).count());
  policer.set_retention_end_ns(std::max(retention_end_, Time{}).count());
}

void IngressPolicer::restore_state(const proto::SavedAttachment& saved, Time now) {
  const proto::SavedAttachment::Policer& policer = saved.policer();
  for (const auto& [limit, input] :
       {std::pair(&packets_, &policer.packets()), {&bytes_, &policer.bytes()}}) {
    if (limit->bucket.has_value()) {
      limit->credit = static_cast<double>(input->credit());
      limit->priority_credit = static_cast<double>(input->priority_credit());
      limit->unshared_credit = input->unshared_credit();
      limit->backlog_credit = static_cast<double>(input->backlog_credit());
      limit->retained_tokens = static_cast<double>(input->retained_tokens());
    }
  }
  credit_expiry_ = Time(policer.credit_expiry_ns());
  if (Time(policer.retention_end_ns()) > now) {
    retention_start_ = std::clamp(Time(policer.retention_start_ns()), Time{}, now);
    retention_end_ = std::min(Time(policer.retention_end_ns()), now + kMaxLaneChangeDuration);
  }
}

void IngressPolicer::credit_pause(IngressPause pause) {
  const Duration duration = pause.end - std::max(pause.start + kMaxGatewayStall, credited_until_);
  if (duration <= Duration{}) {
    return;
  }
  for (Limit* limit : {&packets_, &bytes_}) {
    const double tokens = limit->tokens_per_s * Seconds(duration).count();
    limit->credit = (pause.end < credit_expiry_ ? limit->credit
                                                : std::min(limit->credit, limit->backlog_credit)) +
                    tokens;
    limit->unshared_credit =
        (pause.end < credit_expiry_ ? limit->unshared_credit : 0) + static_cast<uint64_t>(tokens);
    limit->priority_credit = limit->credit;
  }
  credited_until_ = pause.end;
  credit_expiry_ = pause.end + (pause.end - pause.start) + kCreditLifetime;
}

std::optional<IngressUsage> IngressPolicer::collect_usage(const IngressUsage& usage) {
  const auto deduct_credit = [](Limit& limit, uint64_t tokens) {
    const uint64_t credited_tokens = std::min(tokens, limit.unshared_credit);
    limit.unshared_credit -= credited_tokens;
    return tokens - credited_tokens;
  };
  unshared_usage_.packet_count += deduct_credit(packets_, usage.packet_count);
  unshared_usage_.byte_count += deduct_credit(bytes_, usage.byte_count);
  const auto exceeds_limit = [&](const Limit& limit, uint64_t tokens) {
    return limit.bucket.has_value() &&
           static_cast<double>(tokens) > limit.tokens_per_s * Seconds(kMaxUnsharedUsage).count();
  };
  if (!exceeds_limit(packets_, unshared_usage_.packet_count) &&
      !exceeds_limit(bytes_, unshared_usage_.byte_count)) {
    return std::nullopt;
  }
  return std::exchange(unshared_usage_, {});
}

void IngressPolicer::retain_unused_tokens(Time now) {
  if (now >= retention_end_) {
    retention_start_ = now;
    packets_.retained_tokens = bytes_.retained_tokens = 0;
  }
  retention_end_ = lane_count_ > 1 ? now + kMaxLaneChangeDuration : retention_end_;
}

void IngressPolicer::refill_bucket(Limit& limit, Duration credited_time, Time now) const {
  if (now >= retention_end_) [[likely]] {
    limit.retained_tokens = 0;
  } else if (const Time start = std::max(limit.bucket->get_full_time(), retention_start_);
             start < now - credited_time) {
    limit.retained_tokens = std::min(
        limit.retained_tokens + limit.tokens_per_s * Seconds(now - credited_time - start).count(),
        limit.tokens_per_s * Seconds(kMaxLaneChangeDuration).count());
  }
  limit.bucket->refill_tokens(now);
}

void IngressPolicer::charge_usage(const IngressUsage& usage, Time now) {
  const auto charge_limit = [&](Limit& limit, uint64_t tokens) {
    if (!limit.bucket.has_value()) {
      return;
    }
    refill_bucket(limit, {}, now);
    limit.consume_tokens(static_cast<double>(tokens));
    if (limit.retained_tokens < 0) {
      limit.bucket->consume_tokens(-std::exchange(limit.retained_tokens, 0));
    }
    // Simultaneous bursts cause no more debt. A lane that still has a higher limit would.
    const double max_debt = limit.burst * std::max(lane_count_ - 1, 1);
    const double debt = limit.tokens_per_s * Seconds(limit.bucket->get_ready_time() - now).count();
    limit.bucket->consume_tokens(std::min(0.0, max_debt - debt));
  };
  charge_limit(packets_, usage.packet_count);
  charge_limit(bytes_, usage.byte_count);
}

bool IngressPolicer::borrow_tokens(Bytes frame) {
  for (const auto& [limit, tokens] :
       {std::pair(&packets_, 1.0), {&bytes_, double{kMaxPacketSize}}}) {
    if (limit->bucket.has_value()) {
      limit->control_bucket->refill_tokens(refill_time_);
      limit->priority_bucket->refill_tokens(refill_time_);
    }
    if (limit->priority_credit > 0 && !limit->priority_bucket->has_tokens()) {
      limit->priority_credit -= tokens;
      limit->priority_bucket->consume_tokens(-tokens);
    }
  }
  const auto borrow_from = [&](std::optional<TokenBucket> Limit::* bucket, auto is_eligible) {
    const auto may_borrow = [&](const Limit& limit) {
      return !(limit.*bucket).has_value() || (limit.*bucket)->has_tokens();
    };
    if (!may_borrow(packets_) || !may_borrow(bytes_) || !is_eligible(frame)) {
      return false;
    }
    if ((packets_.*bucket).has_value()) {
      (packets_.*bucket)->consume_tokens(1);
    }
    if ((bytes_.*bucket).has_value()) {
      (bytes_.*bucket)->consume_tokens(static_cast<double>(frame.size()));
    }
    return true;
  };
  return borrow_from(&Limit::control_bucket, is_control_frame) ||
         (has_priority_class_ && borrow_from(&Limit::priority_bucket, has_priority_dscp));
}

void IngressPolicer::refill_tokens(Time now) {
  const Duration node_delay = node_delay_ - std::exchange(node_delay_at_refill_, node_delay_);
  // credit_pause() has covered the rest of a longer stall.
  const Duration max_wait = has_dropped_frame_  ? 0s
                            : has_unread_input_ ? kMaxGatewayStall
                                                : std::min<Duration>(node_delay, kMaxGatewayStall);
  for (Limit* limit : {&packets_, &bytes_}) {
    if (limit->bucket.has_value()) {
      // The tokens that the full bucket loses go to the frames that wait. Without such frames they
      // reduce that credit.
      const Duration overflow_time =
          max_wait > 0s || limit->backlog_credit > 0
              ? std::max<Duration>(now - limit->bucket->get_full_time(), 0s)
              : 0s;
      const Duration wait = std::min(overflow_time, max_wait);
      const Duration idle_time =
          has_unread_input_ ? 0s : std::max<Duration>(overflow_time - node_delay, 0s);
      const double unused = std::min(limit->credit, limit->backlog_credit);
      limit->backlog_credit =
          std::max(0.0, unused + limit->tokens_per_s * Seconds(wait - idle_time).count());
      limit->credit += limit->backlog_credit - unused;
      refill_bucket(*limit, wait, now);
    }
    limit->credit = now < credit_expiry_ ? limit->credit : limit->backlog_credit;
    limit->priority_credit = now < credit_expiry_ ? limit->priority_credit : 0;
    limit->unshared_credit = now < credit_expiry_ ? limit->unshared_credit : 0;
  }
  refill_time_ = now;
  has_unread_input_ = has_dropped_frame_ = false;
}

}  // namespace zinnia
