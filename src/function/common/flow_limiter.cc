#include "function/common/flow_limiter.h"

namespace zinnia {
namespace {

constexpr double kBurstSeconds = 1;
// The flows of a gateway's shorter pause use the burst.
constexpr Duration kMinPauseDuration = 100ms;
// The ranges of one pause begin within this time, because each vswitch rounds them outward.
constexpr Duration kMaxPauseBeginError = 16ms;
// One for each attachment that a slice may have.
constexpr size_t kMaxPauseCount = 64;

}  // namespace

void FlowLimiter::set_limits(const proto::SliceLimits& limits, bool is_in_shard) {
  const auto rate = static_cast<double>(limits.new_flows_per_s());
  if (limits.new_flows_per_s() == 0) {
    new_flow_tokens_.reset();
  } else if (limits.new_flows_per_s() != limits_.new_flows_per_s()) {
    new_flow_tokens_.emplace(rate, rate * kBurstSeconds);
    refill_time_ = Time::min();
  }
  limits_ = limits;
  // Only a shard calls share_limits(), whose last results would otherwise remain.
  if (!is_in_shard) {
    sibling_flow_count_ = 0;
    sibling_memory_bytes_ = 0;
    new_flow_rate_ = {};
    if (new_flow_tokens_) {
      new_flow_tokens_->set_rate(rate);
    }
  }
}

void FlowLimiter::share_limits(SharedValues& values, size_t flow_count, Time clock) {
  if (limits_.flows() != 0) {
    sibling_flow_count_ = values.share_count({function_id_, 0}, flow_count, limits_.flows());
  }
  if (limits_.memory_bytes() != 0) {
    sibling_memory_bytes_ =
        values.share_count({function_id_, 1}, store_.get_charged_bytes(), limits_.memory_bytes());
  }
  if (new_flow_tokens_) {
    new_flow_tokens_->set_rate(new_flow_rate_.share_rate(
        values, {function_id_, 2}, static_cast<double>(limits_.new_flows_per_s()), 1, clock));
  }
}

proto::DropReason FlowLimiter::check_capacity(size_t flow_count) const {
  if (limits_.flows() != 0 && flow_count + sibling_flow_count_ >= limits_.flows()) {
    return proto::DROP_REASON_TABLE_FULL;
  }
  if (limits_.memory_bytes() != 0 &&
      store_.get_charged_bytes() + sibling_memory_bytes_ >= limits_.memory_bytes()) {
    return proto::DROP_REASON_MEMORY_LIMIT;
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

proto::DropReason FlowLimiter::reserve_capacity(FlowCounter count_flows) {
  proto::DropReason reason = check_capacity(count_flows());
  // The memory limit is common to all functions.
  while (reason != proto::DROP_REASON_UNSPECIFIED &&
         store_.reclaim_flows(reason == proto::DROP_REASON_TABLE_FULL ? std::optional(function_id_)
                                                                      : std::nullopt)) {
    reason = check_capacity(count_flows());
  }
  return reason;
}

void FlowLimiter::refill_tokens(Time time) {
  if (refill_time_ != Time::min()) {
    history_.append_segment(time - refill_time_, time - new_flow_tokens_->get_full_time());
  }
  refill_time_ = time;
  new_flow_tokens_->refill_tokens(time);
}

FlowLimiter::Pause& FlowLimiter::find_or_add_pause(Time begin) {
  Pause pause{begin, begin};
  const auto known = std::ranges::find_if(pauses_, [&](const Pause& other) {
    return std::chrono::abs(other.begin - begin) <= kMaxPauseBeginError;
  });
  if (known != pauses_.end()) {
    pause = *known;
    pauses_.erase(known);
  } else if (pauses_.size() == kMaxPauseCount) {
    pauses_.erase(pauses_.begin());
  }
  return pauses_.emplace_back(pause);
}

bool FlowLimiter::consume_idle_time(const TimeInterval& arrival) {
  const Duration cost = new_flow_tokens_->get_token_interval() + 1ns;
  if (std::min(arrival.latest, refill_time_) - arrival.earliest < kMinPauseDuration) {
    return arrival.latest < refill_time_ &&
           history_.consume_idle_time(refill_time_ - arrival.earliest, cost);
  }
  Pause& pause = find_or_add_pause(arrival.earliest);
  if (!history_.consume_idle_time(refill_time_ - pause.charge_time, cost)) {
    return false;
  }
  pause.charge_time += cost;
  return true;
}

proto::DropReason FlowLimiter::admit_flow(FlowCounter count_flows, const BatchTime& time) {
  if (const proto::DropReason reason = reserve_capacity(count_flows)) {
    return reason;
  }
  if (new_flow_tokens_) {
    new_flow_rate_.count_demand(1);
    // The flow takes its token at the earliest time at which it may have arrived and had one.
    const TimeInterval arrival = time.arrival;
    if (arrival.earliest > refill_time_) {
      refill_tokens(arrival.earliest);
    } else if (consume_idle_time(arrival)) {
      return proto::DROP_REASON_UNSPECIFIED;
    }
    if (!new_flow_tokens_->has_tokens() && new_flow_tokens_->get_ready_time() <= arrival.latest) {
      refill_tokens(new_flow_tokens_->get_ready_time());
    }
    if (!new_flow_tokens_->has_tokens()) {
      return proto::DROP_REASON_NEW_FLOW_RATE;
    }
    new_flow_tokens_->consume_tokens(1);
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

}  // namespace zinnia
