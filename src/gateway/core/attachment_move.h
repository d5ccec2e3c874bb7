#pragma once

#include "base/gateway_timeouts.h"
#include "gateway/core/port_host.h"
#include "gateway/protocol/path_proof.h"
#include "link/capacity_check.h"
#include "link/gateway_message.h"

namespace zinnia {

// A route trial is a move that a gateway starts without a controller, when it suspects that it has
// lost its route. It needs the same proofs, and ends in a takeover instead of a handoff.
inline constexpr uint64_t kRouteTrialFlag = uint64_t{1} << 63;
inline bool is_route_trial(uint64_t move_id) { return (move_id & kRouteTrialFlag) != 0; }

// A planned move at its source, up to the handoff. Until then the source may refuse the move, and
// continues with nothing lost. Once the target may hold the tenant's frames, no silence makes it.
class AttachmentMove {
 public:
  enum class Stage : uint8_t {
    // Waits until the target has a port, and paths to the tenant and to the vswitch.
    kPreparing,
    // Both gateways announce a floating address.
    kAnnouncing,
    // The underlay does not use the target's route. The target withdraws it before the refusal.
    kRetracting,
    // Waits for the tenant's last frame.
    kDraining,
    kReady,
    kRefused,
  };

  struct Source {
    PortState port;
    // Egress that has left the link and has not been written.
    bool has_unwritten_frames = false;
    // The tenant's side has answered the source since the move began.
    bool has_path_proof = false;
    // A frame has reached the target, but PortHost::has_route_left() is false.
    bool may_share_route = false;
    SourcePath path;
    // Relays the messages if the target does not answer.
    Address primary;
    LinkRateMeter traffic;
  };

  AttachmentMove(SliceContext& slice, EndpointId attachment_id, proto::AttachmentMove request,
                 uint64_t version, bool is_floating);

  void handle_state(const proto::GatewayMessage& message);
  // For the following queries.
  void set_min_path_mtu(uint32_t mtu) { min_path_mtu_ = mtu; }
  // Has no effect once the tenant may be sending to the target.
  void cancel_move();

  // Takes a floating address back from a target that is lost, with the frames that it holds.
  void replace_target(std::string_view cause);

  // Returns the next deadline.
  Time run(const Source& source, Time now);

  const proto::AttachmentMove& get_request() const { return request_; }
  Stage get_stage() const { return stage_; }
  Time get_stage_start() const { return stage_start_; }
  PortMode get_port_mode() const { return port_mode_; }
  // A route may take a second to change, so a floating address sends until it has.
  bool has_stopped_egress() const {
    return stage_ == Stage::kDraining &&
           (!is_floating_ || target_ingress_time_ != kNever || is_route_silent_);
  }
  // The tenant may be sending to the target.
  bool is_announcing() const { return should_announce_ && stage_ < Stage::kReady; }
  // See PathProof::RouteState::kUnknown.
  bool is_route_unknown() const {
    return stage_ == Stage::kAnnouncing && route_ == PathProof::RouteState::kUnknown;
  }
  bool has_replaced_target() const { return has_replaced_target_; }
  const proto::GatewayMessage::State& get_target_state() const { return target_; }
  // Why the move was refused, or will be after kRetracting.
  const std::string& get_error() const { return error_; }

 private:
  void enter_stage(Stage stage, Time now);
  void refuse_move(std::string error);
  std::string describe_blocker(const Source& source) const;
  std::string describe_bgp_blocker(const Source& source) const;
  std::string describe_capacity_blocker() const;
  Time check_capacity(const Source& source, Time now);
  void wait_for_target(const Source& source, Time now);
  void wait_for_route(const Source& source, Time now);
  void wait_for_retraction(const Source& source, Time now);
  Time wait_for_drain(const Source& source, Time now);
  // Returns when a floating address has no frame on its way in either direction. Before that is
  // known, the result is the time of the next check.
  Time check_floating_drain(const Source& source, Time now);
  Time query_target(const Source& source, Time now);

  const SliceContext& slice_;
  EndpointId attachment_id_;
  proto::AttachmentMove request_;
  uint64_t version_;
  bool is_floating_;
  Stage stage_ = Stage::kPreparing;
  // A pause of this process moves it, and so counts towards no timeout.
  Time stage_start_ = kNever;
  Time deadline_ = kNever;
  PortMode port_mode_ = PortMode::kActive;
  bool should_announce_ = false;
  // The source's route was suspected, so the target's reverse path is unproved. Its announcement
  // must not displace that route, because a strict filter would then drop the source's egress.
  bool is_route_repair_ = false;
  PathProof::RouteState route_ = PathProof::RouteState::kConverging;
  bool has_replaced_target_ = false;
  // The latest answer. Its move ID is zero before the first.
  proto::GatewayMessage::State target_;
  // It has arrived since the last run, and without a long delay.
  bool has_new_answer_ = false;
  // When the target was first known to receive the tenant's frames.
  Time target_ingress_time_ = kNever;
  // When the port was first found to be quiet for long enough.
  Time quiet_time_ = kNever;
  // The target answers, and neither gateway has received a frame while the route converged.
  bool is_route_silent_ = false;
  // Since when egress has been stopped, with all of it sent.
  Time egress_end_time_ = kNever;
  uint32_t min_path_mtu_ = 0;
  CapacityCheck capacity_check_;
  RetryTimer retry_;
  uint32_t unanswered_count_ = 0;
  std::string error_;
};

// Attempts alternate between the direct path and the relay once two have been unanswered.
inline Address choose_relay(uint32_t unanswered_count, Address relay) {
  return unanswered_count >= 2 && unanswered_count % 2 == 0 ? relay : Address{};
}

}  // namespace zinnia
