#include "gateway/core/move_peer_monitor.h"

namespace zinnia {

bool MovePeerMonitor::accepts_verdict(const proto::GatewayMessage::Suspicion& verdict) const {
  return Address{verdict.suspect()} == partner_ && suspicion_start_ != kNever &&
         Time{verdict.sent_at_ns()} >= suspicion_start_ + kDisputedTakeoverDelay + 2 * rtt_;
}

Time MovePeerMonitor::run(const SliceContext& slice, EndpointId attachment_id,
                          EndpointId vswitch_id, Address partner, Time now) {
  if (std::exchange(partner_, partner) != partner) {
    watch_ = partner != Address{} ? slice.watch_peer(partner) : nullptr;
    next_check_time_ = now + kLeaseRenewalInterval;
    suspicion_start_ = kNever;
  }
  if (partner == Address{}) {
    return kNever;
  }
  if (now < next_check_time_) {
    return next_check_time_;
  }
  next_check_time_ = now + kLeaseRenewalInterval;
  if (slice.local.monitor.get_state(partner) == PathState::kUnreachable) {
    suspicion_start_ = std::min(suspicion_start_, now);
    rtt_ = slice.estimate_rtt(partner);
    proto::GatewayMessage message;
    message.mutable_suspicion()->set_suspect(partner.value);
    message.mutable_suspicion()->set_sent_at_ns(now.count());
    send_to_members(slice, attachment_id, vswitch_id, message);
  } else {
    suspicion_start_ = kNever;
    slice.local.monitor.check_liveness(partner);
  }
  return next_check_time_;
}

}  // namespace zinnia
