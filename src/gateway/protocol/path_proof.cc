#include "gateway/protocol/path_proof.h"

#include <fmt/format.h>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

std::string describe_silence(const proto::AttachmentMove& request) {
  return fmt::format(
      "vxlan.remote answers no ping from vxlan.listen, so gateway {} cannot prove its path; permit "
      "ICMP echo, or use --allow-unverified",
      request.target().switch_name());
}

}  // namespace

bool PathProof::has_echo_reply() const {
  return source_.echo.has_reply() || target_.path().has_echo_reply();
}

// On a shared segment, the next hop's ARP reply has shown that it can send to the target.
bool PathProof::allows_silence() const { return !source_.is_routed || request_.allow_unverified(); }

std::string PathProof::describe_reverse_path_blocker() const {
  const std::string& name = request_.target().switch_name();
  const auto target_reply = std::max<uint32_t>(static_cast<uint32_t>(source_.echo.target_reply),
                                               target_.path().target_reply());
  if (target_reply >= static_cast<uint32_t>(EchoReply::kFullSize)) {
    return "";
  }
  if (source_.echo.is_pending) {
    return "the pings to vxlan.remote have not finished";
  }
  // A target without a PathReport sends no request before it announces the address.
  if (!target_.has_path() || target_reply >= static_cast<uint32_t>(source_.echo.source_reply)) {
    return "";
  }
  return target_reply == static_cast<uint32_t>(EchoReply::kNone)
             ? fmt::format(
                   "vxlan.remote does not answer the pings that gateway {} sends from "
                   "vxlan.listen; check for a strict reverse-path filter or a firewall",
                   name)
             : fmt::format("the path from gateway {} to vxlan.remote has too small an MTU", name);
}

std::string PathProof::describe_blocker() const {
  const uint32_t mtu = target_.path().underlay_mtu();
  // Without its route the source carries no ingress of any size, so any MTU is an improvement.
  const bool allows_any_mtu = source_.has_underlay_error && source_.is_last_candidate &&
                              source_.echo.has_only_control_reply();
  if (const uint32_t min_mtu = std::min(source_.underlay_mtu, source_.required_mtu);
      mtu != 0 && mtu < min_mtu && !allows_any_mtu) {
    return fmt::format("gateway {} has an MTU of {} towards vxlan.remote, but the frames need {}",
                       request_.target().switch_name(), mtu, min_mtu);
  }
  if (target_.path().is_egress_filtered() && !source_.echo.is_egress_filtered) {
    return fmt::format("the firewall of gateway {} drops VXLAN packets to or from vxlan.remote",
                       request_.target().switch_name());
  }
  if (std::string blocker = describe_reverse_path_blocker(); !blocker.empty()) {
    return blocker;
  }
  // A filter that permits only the tenant's addresses fails this proof too, hence the option.
  if (source_.echo.hairpin_reply > EchoReply::kNone && target_.path().has_hairpin_reply() &&
      target_.path().hairpin_reply() == static_cast<uint32_t>(EchoReply::kNone) &&
      !request_.allow_unverified()) {
    return fmt::format(
        "the router of gateway {} returns no datagram to that gateway's VXLAN port, unlike the "
        "source's; check its filters, or use --allow-unverified",
        request_.target().switch_name());
  }
  // Replies need the source's route. If that may be lost, only an announcement can restore traffic.
  return has_echo_reply() || allows_silence() || source_.has_underlay_error
             ? ""
             : describe_silence(request_);
}

PathProof::RouteState PathProof::get_route_state(Time change_time, Time now) const {
  if (target_.has_held_ingress()) {
    return RouteState::kAtTarget;
  }
  const Time convergence_time = change_time + kRouteConvergenceTime;
  const Time deadline = convergence_time + kPortDrainTimeout;
  // A target without a PathReport reports only the absence of replies.
  const bool has_target_reply = target_.has_path()
                                    ? target_.path().has_echo_reply()
                                    : source_.echo.has_reply() && !target_.lacks_echo_reply();
  // Multipath routing can separate replies from frames, so the tenant's next frame takes
  // precedence.
  const bool expects_ingress = source_.last_ingress_time > change_time + kMaxUnderlaySkew;
  if ((has_target_reply || (!has_echo_reply() && allows_silence())) &&
      source_.last_ingress_time < convergence_time &&
      now >= (expects_ingress ? deadline : convergence_time)) {
    return RouteState::kAtTarget;
  }
  return get_source_route_state(change_time, now);
}

PathProof::RouteState PathProof::get_source_route_state(Time change_time, Time now) const {
  const Time convergence_time = change_time + kRouteConvergenceTime;
  if (now < convergence_time + kPortDrainTimeout) {
    return RouteState::kConverging;
  }
  const bool is_at_source = source_.last_ingress_time >= convergence_time ||
                            source_.echo.last_reply_time >= now - kEchoRequestInterval;
  // A source without its underlay receives no frame that could overtake another. A target without
  // a PathReport sends no request whose reply the source could attribute.
  return is_at_source || source_.has_underlay_error || !target_.has_path() ? RouteState::kUnchanged
                                                                           : RouteState::kUnknown;
}

std::string PathProof::describe_unchanged_route(Time change_time) const {
  if (!has_echo_reply() && source_.last_ingress_time < change_time + kRouteConvergenceTime) {
    return describe_silence(request_);
  }
  return fmt::format(
      "the underlay does not send to gateway {}; check that {}", request_.target().switch_name(),
      source_.is_routed ? "no policy filters its route, and that the source's route-map prepends "
                          "the AS path for metric 1"
                        : "the next hop accepts gratuitous ARP");
}

}  // namespace zinnia
