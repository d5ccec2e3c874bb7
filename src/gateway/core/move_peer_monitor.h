#pragma once

#include "base/gateway_timeouts.h"
#include "link/gateway_message.h"

namespace zinnia {

// Watches the other gateway of a move, the *partner*, while that may hold the tenant's packets.
// A gateway never gives up on its partner by itself. It reports its suspicion to the vswitch, whose
// primary decides a takeover as it does for an active gateway.
class MovePeerMonitor {
 public:
  // The partner has answered, perhaps through a relay.
  void handle_answer() { suspicion_start_ = kNever; }
  bool is_suspecting() const { return suspicion_start_ != kNever; }
  // Whether `verdict` confirms the current suspicion, and the partner's lease has expired.
  bool accepts_verdict(const proto::GatewayMessage::Suspicion& verdict) const;

  // `partner` is Address{} while there is none. Returns the next deadline.
  Time run(const SliceContext& slice, EndpointId attachment_id, EndpointId vswitch_id,
           Address partner, Time now);

 private:
  Address partner_;
  PeerMonitor::Watch watch_;
  Duration rtt_{};
  Time suspicion_start_ = kNever;
  Time next_check_time_ = Time::min();
};

}  // namespace zinnia
