#include "gateway/protocol/underlay_monitor.h"

#include <algorithm>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

using Kind = UnderlayFault::Kind;

constexpr Duration kBaselineInterval = 30s;
// A router can drop the route up to a BGP hold time before the gateway's session ends.
constexpr Duration kBaselineLifetime = 180s + kBaselineInterval;
// Linux sends one ICMP error in this time to each address.
constexpr Duration kIcmpErrorInterval = 1s;

}  // namespace

UnderlayMonitor::UnderlayMonitor(bool had_bgp_session, bool expects_replies, Time now)
    : session_(had_bgp_session ? Session::kEstablished : Session::kNeverEstablished),
      last_reply_time_(expects_replies ? std::optional(now) : std::nullopt) {}

void UnderlayMonitor::record_missing_bgp_session(bool is_next_hop_unreachable) {
  if (had_bgp_session()) {
    session_ = is_next_hop_unreachable ? Session::kLostWithNextHop : Session::kLost;
  }
}

void UnderlayMonitor::record_replies(const EchoState& replies, Time now) {
  if (replies.has_reply() || replies.has_first_hop_reply) {
    last_reply_time_ = now;
  } else if (session_ == Session::kEstablished && last_reply_time_ < now - kBaselineLifetime) {
    last_reply_time_.reset();
  }
  if (replies.has_control_reply || replies.has_first_hop_control_reply) {
    last_control_time_ = now;
  }
  last_first_hop_time_ = replies.has_first_hop_reply ? now : last_first_hop_time_;
  last_remote_control_time_ = replies.has_control_reply ? now : last_remote_control_time_;
}

bool UnderlayMonitor::schedule_baseline_request(Time now) {
  active_start_ = std::min(active_start_, now);
  if (now < next_baseline_time_) {
    return false;
  }
  // Waiting for a reply adds a cost to each packet of the machine, so all addresses ask together.
  next_baseline_time_ = now - now % kBaselineInterval + kBaselineInterval;
  if (!expects_replies()) {
    // The route of a new address may still be converging.
    next_baseline_time_ = std::min(next_baseline_time_, now + (now - active_start_) / 2);
  }
  return true;
}

std::string_view UnderlayMonitor::find_send_error(const Observation& observation) const {
  if (!observation.link_error.empty() || session_ < Session::kLost || observation.has_ingress) {
    return observation.link_error;
  }
  return session_ == Session::kLostWithNextHop || observation.has_filtered_egress
             ? "the gateway has lost its BGP session, and cannot send to vxlan.remote"
             : "";
}

UnderlayFault UnderlayMonitor::diagnose_silence(Time now) const {
  if (last_first_hop_time_ >= now - kUnderlayTimeout) {
    // If the remote endpoint answers others, a filter or a route beyond the first hop is at fault.
    return {last_remote_control_time_ >= now - kUnderlayTimeout ? Kind::kUnknown : Kind::kNone};
  }
  if (!last_reply_time_.has_value() ||
      last_control_time_ <= std::max(*last_reply_time_, silence_start_) + kIcmpErrorInterval) {
    return {Kind::kUnknown};
  }
  return {Kind::kSuspected,
          "the gateway has lost its BGP session, and probably its route: replies to vxlan.listen "
          "have stopped"};
}

void UnderlayMonitor::update_state(const Observation& observation, Time now) {
  record_replies(observation.replies, now);
  const bool is_route_in_doubt = session_ >= Session::kLost && !observation.has_ingress;
  needs_echo_request_ = is_route_in_doubt || (had_bgp_session() && schedule_baseline_request(now));
  const bool is_silent = is_route_in_doubt && !observation.replies.has_reply();
  silence_start_ = is_silent ? std::min(silence_start_, now) : kNever;
  const std::string_view send_error = find_send_error(observation);
  send_error_start_ = !send_error.empty() ? std::min(send_error_start_, now) : kNever;
  if (send_error_start_ <= now - kUnderlayTimeout) {
    fault_ = {Kind::kConfirmed, send_error};
  } else {
    fault_ = silence_start_ <= now - kUnderlayTimeout ? diagnose_silence(now) : UnderlayFault{};
  }
}

void UnderlayMonitor::clear_fault() {
  fault_ = {};
  active_start_ = silence_start_ = send_error_start_ = kNever;
  next_baseline_time_ = Time::min();
}

}  // namespace zinnia
