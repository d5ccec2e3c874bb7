#pragma once

// What the target of a floating address's move must prove. It must carry whatever the source is
// known to carry. A timeout aborts the move only before the target's announcement.

#include <string>

#include "base/time.h"
#include "gateway/protocol/echo_state.h"
#include "zinnia/gateway.pb.h"

namespace zinnia {

// What the source knows about its own path to the remote endpoint.
struct SourcePath {
  // See PortState.
  bool is_routed = false;
  uint32_t underlay_mtu = 0;
  uint32_t required_mtu = 0;
  bool has_underlay_error = false;
  // Of this move.
  EchoState echo;
  Time last_ingress_time{};
  // Each other standby that can take over has had a refused move since the underlay error began.
  bool is_last_candidate = false;
};

class PathProof {
 public:
  enum class RouteState : uint8_t {
    kConverging,
    // The source may withdraw its route.
    kAtTarget,
    // The target may withdraw its route.
    kUnchanged,
    // Neither may. If the route led to the target, its withdrawal would let the tenant's next
    // frames overtake those that the target holds.
    kUnknown,
  };

  // The arguments must outlive the object.
  PathProof(const proto::AttachmentMove& request, const SourcePath& source,
            const proto::GatewayMessage::State& target)
      : request_(request), source_(source), target_(target) {}

  // Checks the MTU and the reverse path. Returns why the target must not announce the address yet,
  // or an empty string.
  std::string describe_blocker() const;

  // Since `change_time`, the announcements have made the target's route the preferred one.
  RouteState get_route_state(Time change_time, Time now) const;
  // The same without the target's evidence, so never kAtTarget.
  RouteState get_source_route_state(Time change_time, Time now) const;
  // For RouteState::kUnchanged.
  std::string describe_unchanged_route(Time change_time) const;

 private:
  bool has_echo_reply() const;
  // Whether the move may omit the proofs that need an answer from the remote endpoint, if none
  // comes.
  bool allows_silence() const;
  std::string describe_reverse_path_blocker() const;

  const proto::AttachmentMove& request_;
  const SourcePath& source_;
  const proto::GatewayMessage::State& target_;
};

}  // namespace zinnia
