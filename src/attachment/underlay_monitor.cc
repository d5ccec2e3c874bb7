#include "attachment/underlay_monitor.h"

#include <algorithm>

#include "base/gateway_timeouts.h"

namespace zinnia {

using Kind = UnderlayFault::Kind;

void UnderlayMonitor::record_missing_bgp_session(bool is_next_hop_unreachable) {
  if (had_bgp_session()) {
    session_ = is_next_hop_unreachable ? Session::kLostWithNextHop : Session::kLost;
  }
}

UnderlayFault UnderlayMonitor::diagnose_fault(const Observation& observation) const {
  if (!observation.link_error.empty()) {
    return {Kind::kConfirmed, observation.link_error};
  }
  if (session_ < Session::kLost || observation.has_ingress) {
    return {};
  }
  if (session_ == Session::kLostWithNextHop || observation.has_filtered_egress) {
    return {Kind::kConfirmed,
            "the gateway has lost its BGP session, and cannot send to vxlan.remote"};
  }
  return observation.has_echo_reply
             ? UnderlayFault{}
             : UnderlayFault{Kind::kSuspected,
                             "the gateway has lost its BGP session, and perhaps its route: no "
                             "frame or echo reply arrives"};
}

void UnderlayMonitor::update_state(const Observation& observation, Time now) {
  needs_echo_request_ = session_ >= Session::kLost && !observation.has_ingress;
  fault_ = diagnose_fault(observation);
  fault_start_ = fault_.kind != Kind::kNone ? std::min(fault_start_, now) : kNever;
  confirmation_start_ =
      fault_.kind == Kind::kConfirmed ? std::min(confirmation_start_, now) : kNever;
  if (fault_start_ > now - kUnderlayTimeout) {
    fault_ = {};
  } else if (confirmation_start_ > now - kUnderlayTimeout) {
    fault_.kind = Kind::kSuspected;
  }
}

void UnderlayMonitor::clear_fault() {
  fault_ = {};
  fault_start_ = confirmation_start_ = kNever;
}

}  // namespace zinnia
