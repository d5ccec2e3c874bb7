#include "attachment/underlay_monitor.h"

#include <bit>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

using Kind = UnderlayFault::Kind;

constexpr int kMaxVerificationRequestCount = 8;

// Selects runs of 4 renewals with exponential backoff, which restarts when `renewal_index` wraps.
bool is_echo_request_due(uint8_t renewal_index) {
  return renewal_index - std::bit_floor(renewal_index) < 4;
}

}  // namespace

UnderlayMonitor::UnderlayMonitor(bool had_bgp_session, bool had_echo_reply)
    : session_(had_bgp_session ? Session::kEstablished : Session::kNeverEstablished),
      echo_(Unanswered{}) {
  if (had_echo_reply) {
    echo_ = Answered{};
  }
}

void UnderlayMonitor::record_missing_bgp_session(bool is_next_hop_unreachable) {
  if (had_bgp_session()) {
    session_ = is_next_hop_unreachable ? Session::kLostWithNextHop : Session::kLost;
  }
}

bool UnderlayMonitor::advance_echo_state(bool has_ingress, Time now) {
  if (auto* unanswered = std::get_if<Unanswered>(&echo_)) {
    return is_echo_request_due(unanswered->renewal_index++);
  }
  if (const auto* answered = std::get_if<Answered>(&echo_)) {
    if (!has_ingress || now < answered->verification_time) {
      return false;
    }
    echo_ = Verifying{};
  }
  if (int& count = std::get<Verifying>(echo_).request_count; count < kMaxVerificationRequestCount) {
    ++count;
    return true;
  }
  // Ingress after unanswered requests proves the route, so a filter drops them or their replies.
  if (has_ingress) {
    echo_ = Unanswered{};
  }
  return false;
}

UnderlayFault UnderlayMonitor::diagnose_fault(const Observation& observation,
                                              bool may_lack_route) const {
  if (!observation.link_error.empty()) {
    return {Kind::kConfirmed, observation.link_error};
  }
  if (may_lack_route &&
      (session_ == Session::kLostWithNextHop || observation.has_filtered_egress)) {
    return {Kind::kConfirmed, "the gateway has lost its BGP session"};
  }
  if (may_lack_route && had_echo_reply() && observation.echo.has_only_control_reply()) {
    return {Kind::kSuspected,
            "the gateway has lost its BGP session, and no echo reply reaches vxlan.listen"};
  }
  return {};
}

void UnderlayMonitor::update_state(const Observation& observation, Time now) {
  if (observation.echo.has_reply()) {
    echo_ = Answered{now + kEchoVerificationInterval};
  }
  const bool may_lack_route = session_ >= Session::kLost && !observation.has_ingress;
  needs_echo_request_ = session_ == Session::kEstablished
                            ? advance_echo_state(observation.has_ingress, now)
                            : may_lack_route;
  if (session_ >= Session::kLost && had_echo_reply()) {
    // Its unanswered requests would not show a filter, so a verification starts again.
    echo_ = Answered{now};
  }

  fault_ = diagnose_fault(observation, may_lack_route);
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
