#pragma once

#include <map>

#include "base/address.h"
#include "gateway/core/port_host.h"
#include "zinnia/lane.pb.h"

namespace zinnia {

// Decides whether the path of a VXLAN lane to its remote endpoint permits a session. A defect
// counts only against a lane without it, so an attachment whose lanes all have one still gets their
// service.
class LanePath {
 public:
  // By gateway.
  using Presences = std::map<Address, proto::LanePresence>;

  void set_port_state(const PortState& port);
  void set_tunnel(const proto::LanePresence::Tunnel& tunnel);
  const proto::LanePresence::Tunnel& get_tunnel() const { return tunnel_; }
  // Takes that of another lane. A gateway that no controller reaches hears of no other update.
  void handle_tunnel(const proto::LanePresence::Tunnel& tunnel);
  const proto::LanePresence::Path& get_report() const { return report_; }

  // For a lane without a session, at each of its runs. `peer_count` is the number of other lanes.
  bool may_begin_session(const Presences& presences, size_t peer_count, Time now);
  // That decision needs the presences of the other lanes.
  bool needs_presences() const { return wait_start_ != kNever; }
  // For a lane that neither has nor awaits a session.
  void cancel_wait();
  // Why the lane begins no session, or empty. A static string.
  std::string_view get_blocker() const { return blocker_; }

  bool can_send() const;
  // See LanePathState.
  bool is_pending() const { return is_pending_; }
  // The end of a session loses packets, so only a lane that can send none ends it.
  bool must_end_session(const Presences& presences) const;

 private:
  bool is_pending_ = false;
  proto::LanePresence::Tunnel tunnel_;
  // The one with the highest version among all lanes.
  proto::LanePresence::Tunnel latest_tunnel_;
  proto::LanePresence::Path report_;
  // Since when the lane has waited without hearing of a better lane with a session.
  Time wait_start_ = kNever;
  std::string_view blocker_;
};

}  // namespace zinnia
