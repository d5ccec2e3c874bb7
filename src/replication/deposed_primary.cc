#include "replication/deposed_primary.h"

#include "replication/skip_wait.h"

namespace zinnia {
namespace {

constexpr Duration kRedirectInterval = 50ms;

}  // namespace

DeposedPrimary::DeposedPrimary(const VSwitchContext& context, const proto::Member& member, Time now)
    : id_(member.replica_id()),
      address_{member.address()},
      is_responsive_(context.slice.local.monitor.get_state(address_) == PathState::kReachable),
      next_redirect_time_(is_responsive_ ? now : kNever),
      last_redirect_time_(now + kLivePrimaryWait) {}

Time DeposedPrimary::transmit(const VSwitchContext& context, Time now) {
  if (now >= next_redirect_time_) {
    context.slice.send_redirect(address_, context.id);
    next_redirect_time_ = now < last_redirect_time_ ? now + kRedirectInterval : kNever;
  }
  return next_redirect_time_;
}

}  // namespace zinnia
