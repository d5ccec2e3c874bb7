#include "gateway/core/lane_path.h"

#include <ranges>

#include "gateway/core/lane_peers.h"

namespace zinnia {
namespace {

using PathReport = proto::LanePresence::Path;

bool reaches_tenant(const PathReport& path) {
  return !path.is_unreachable() && !path.is_outdated();
}

// Without a BGP session a gateway knows no uplink to bypass.
bool uses_uplink(const PathReport& path) {
  return !path.bypasses_uplinks() && !path.awaits_bgp_session();
}

// Returns a defect of `own` that `other` lacks, or an empty string.
std::string_view find_defect(const PathReport& own, const PathReport& other) {
  if (!reaches_tenant(other)) {
    return "";
  }
  if (own.is_outdated()) {
    return "it has not received a change of vxlan.vni, vxlan.remote or vxlan.listen";
  }
  if (own.is_unreachable()) {
    return "it has no route to vxlan.remote, or the next hop does not answer";
  }
  if (own.bypasses_uplinks() && uses_uplink(other)) {
    return "it has no route to vxlan.remote through an interface with a BGP session";
  }
  if (own.is_filtered() && !other.is_filtered()) {
    return "its firewall drops VXLAN packets to or from vxlan.remote";
  }
  if (own.missing_mtu() > other.missing_mtu()) {
    return "the MTU of its interface towards vxlan.remote is below vxlan.mtu plus 50 bytes";
  }
  if (own.has_hairpin_reply() && own.hairpin_reply() < other.hairpin_reply()) {
    return own.hairpin_reply() == static_cast<uint32_t>(EchoReply::kNone)
               ? "its router returns no datagram to its VXLAN port; check the filters on that link"
               : "its router returns no full-sized datagram; check the MTU of that link";
  }
  return own.awaits_bgp_session() && !other.awaits_bgp_session() ? "it has no BGP session" : "";
}

PathReport build_flawless_report() {
  PathReport report;
  report.set_hairpin_reply(static_cast<uint32_t>(EchoReply::kFullSize));
  return report;
}

}  // namespace

void LanePath::set_port_state(const PortState& port) {
  is_pending_ = port.lane_path.is_pending;
  report_.set_is_unreachable(port.lane_path.is_unreachable);
  report_.set_is_filtered(port.lane_path.is_filtered);
  report_.set_missing_mtu(port.required_mtu - std::min(port.underlay_mtu, port.required_mtu));
  report_.set_awaits_bgp_session(port.lane_path.awaits_bgp_session);
  report_.set_bypasses_uplinks(port.lane_path.bypasses_uplinks);
  if (const std::optional<EchoReply> reply = port.lane_path.hairpin_reply) {
    report_.set_hairpin_reply(static_cast<uint32_t>(*reply));
  } else {
    report_.clear_hairpin_reply();
  }
}

void LanePath::set_tunnel(const proto::LanePresence::Tunnel& tunnel) {
  tunnel_ = tunnel;
  handle_tunnel(tunnel);
}

void LanePath::handle_tunnel(const proto::LanePresence::Tunnel& tunnel) {
  if (tunnel.version() >= latest_tunnel_.version()) {
    latest_tunnel_ = tunnel;
  }
  const auto list_values = [](const proto::LanePresence::Tunnel& entry) {
    return std::tuple(entry.vni(), entry.local_address(), entry.remote_address());
  };
  report_.set_is_outdated(latest_tunnel_.version() > tunnel_.version() &&
                          list_values(latest_tunnel_) != list_values(tunnel_));
}

bool LanePath::can_send() const { return reaches_tenant(report_) && !report_.bypasses_uplinks(); }

void LanePath::cancel_wait() {
  wait_start_ = kNever;
  blocker_ = {};
}

bool LanePath::may_begin_session(const Presences& presences, size_t peer_count, Time now) {
  if (is_pending_) {
    return false;
  }
  blocker_ = {};
  wait_start_ = std::min(wait_start_, now);
  bool may_have_better_lane =
      presences.size() < peer_count && !find_defect(report_, build_flawless_report()).empty();
  for (const proto::LanePresence& presence : std::views::values(presences)) {
    // A running lane reports no path while its probes are pending, and may then prove the better.
    const bool is_unknown = presence.has_session() && !presence.has_path();
    const std::string_view defect =
        find_defect(report_, is_unknown ? build_flawless_report() : presence.path());
    may_have_better_lane |= !defect.empty();
    if (!defect.empty() && presence.has_session()) {
      blocker_ = defect;
      wait_start_ = now;
    }
  }
  if (may_have_better_lane && now < wait_start_ + LanePeers::kPresenceTimeout) {
    return false;
  }
  cancel_wait();
  return true;
}

bool LanePath::must_end_session(const Presences& presences) const {
  // A lane whose probes are pending reports no path.
  const auto can_replace = [this](const proto::LanePresence& other) {
    return other.lease_mask() != 0 && other.has_path() && reaches_tenant(other.path()) &&
           (!reaches_tenant(report_) || uses_uplink(other.path()));
  };
  return !can_send() && std::ranges::any_of(std::views::values(presences), can_replace);
}

}  // namespace zinnia
