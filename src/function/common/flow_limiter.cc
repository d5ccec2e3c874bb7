#include "function/common/flow_limiter.h"

namespace zinnia {
namespace {

constexpr double kBurstSeconds = 1;

}  // namespace

void FlowLimiter::set_limits(const proto::SliceLimits& limits) {
  const auto rate = static_cast<double>(limits.new_flows_per_s());
  if (limits.new_flows_per_s() == 0) {
    new_flow_tokens_.reset();
  } else if (limits.new_flows_per_s() != limits_.new_flows_per_s()) {
    new_flow_tokens_.emplace(rate, rate * kBurstSeconds);
  }
  limits_ = limits;
}

proto::DropReason FlowLimiter::admit_flow(size_t flow_count, Time clock) {
  if (limits_.flows() != 0 && flow_count >= limits_.flows()) {
    return proto::DROP_REASON_TABLE_FULL;
  }
  if (limits_.memory_bytes() != 0 && store_.get_charged_bytes() >= limits_.memory_bytes()) {
    return proto::DROP_REASON_MEMORY_LIMIT;
  }
  if (new_flow_tokens_) {
    new_flow_tokens_->refill_tokens(clock);
    if (!new_flow_tokens_->has_tokens()) {
      return proto::DROP_REASON_NEW_FLOW_RATE;
    }
    new_flow_tokens_->consume_tokens(1);
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

}  // namespace zinnia
