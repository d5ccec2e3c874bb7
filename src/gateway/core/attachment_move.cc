#include "gateway/core/attachment_move.h"

#include <fmt/format.h>

#include "base/narrow_path.h"
#include "base/refusals.h"

namespace zinnia {
namespace {

// A stall can make a port look quiet, so it is read once more before the handoff.
constexpr Duration kQuietConfirmationDelay = 100us;
// The host does not report when the kernel has sent the last frame.
constexpr Duration kEgressPollInterval = 1ms;
constexpr uint32_t kMaxUnansweredCount = 4;

}  // namespace

AttachmentMove::AttachmentMove(SliceContext& slice, EndpointId attachment_id,
                               proto::AttachmentMove request, uint64_t version, bool is_floating)
    : slice_(slice),
      attachment_id_(attachment_id),
      request_(std::move(request)),
      version_(version),
      is_floating_(is_floating),
      capacity_check_(slice, attachment_id) {}

void AttachmentMove::handle_state(const proto::GatewayMessage& message) {
  if (is_announcing() && message.state().token() != target_.token()) {
    replace_target("has restarted");
  } else if (is_announcing() && !message.state().is_open()) {
    replace_target("has closed the port");
  }
  has_new_answer_ = unanswered_count_ <= kMaxUnansweredCount;
  target_ = message.state();
  unanswered_count_ = message.relay() == 0 ? 0 : 2;
}

void AttachmentMove::replace_target(std::string_view cause) {
  has_replaced_target_ = true;
  refuse_move(fmt::format("gateway {} {}", request_.target().switch_name(), cause));
}

void AttachmentMove::cancel_move() {
  if (!should_announce_ && stage_ < Stage::kReady) {
    refuse_move("cancelled by request");
  }
}

void AttachmentMove::enter_stage(Stage stage, Time now) {
  stage_ = stage;
  stage_start_ = now;
}

void AttachmentMove::refuse_move(std::string error) {
  stage_ = Stage::kRefused;
  port_mode_ = PortMode::kActive;
  error_ = std::move(error);
}

std::string AttachmentMove::describe_blocker(const Source& source) const {
  const std::string gateway = "gateway " + request_.target().switch_name();
  if (target_.move_id() == 0 || unanswered_count_ > kMaxUnansweredCount) {
    return gateway + " does not answer";
  }
  if (!target_.is_open()) {
    return gateway + " cannot open the port";
  }
  if (source.port.is_underlay_error_suspected && !request_.allow_unverified() && is_floating_ &&
      !target_.has_path()) {
    return gateway + " cannot announce a backup route; upgrade it, or use --allow-unverified";
  }
  if (!target_.reaches_vswitch()) {
    return gateway + " does not reach the vswitch";
  }
  return source.port.has_client() && !target_.has_client()
             ? "the stream client is not connected to " + gateway
             : "";
}

// If neither gateway has a session, the underlay may use another routing protocol.
std::string AttachmentMove::describe_bgp_blocker(const Source& source) const {
  return target_.lacks_bgp_session() && !source.port.lacks_bgp_session
             ? fmt::format("gateway {} has no BGP session", request_.target().switch_name())
             : "";
}

Time AttachmentMove::check_capacity(const Source& source, Time now) {
  PathDemands demands;
  // A primary that is lossy or down would fail the proof of any path.
  if (slice_.local.monitor.get_state(source.primary) == PathState::kReachable) {
    source.traffic.add_demands(slice_.local, {request_.target().address()}, source.primary,
                               demands);
  }
  return capacity_check_.ask_switches(demands, now);
}

std::string AttachmentMove::describe_capacity_blocker() const {
  const std::string gateway = "gateway " + request_.target().switch_name();
  if (const auto& path = capacity_check_.get_narrow_path()) {
    const auto describe_end = [&](uint64_t address) {
      return address == request_.target().address() ? gateway : "the vswitch";
    };
    return describe_narrow_path(describe_end(path->from_address()),
                                describe_end(path->to_address()), path->measured_bytes_per_s(),
                                path->required_bytes_per_s());
  }
  return capacity_check_.is_proven() ? "" : gateway + " has not proved the capacity of its paths";
}

void AttachmentMove::wait_for_target(const Source& source, Time now) {
  std::string blocker = describe_blocker(source);
  if (blocker.empty() && is_floating_ && target_.lacks_tenant_path() &&
      (source.has_path_proof ||
       std::min(now, source.port.path_probe_time) < stage_start_ + kTenantPathTimeout)) {
    blocker = fmt::format("gateway {} does not reach the next hop to vxlan.remote",
                          request_.target().switch_name());
  }
  if (blocker.empty()) {
    blocker = describe_bgp_blocker(source);
  }
  // The target keeps what its announcement releases, so the source's must have emptied that queue.
  if (blocker.empty() && (source.port.is_flushing ||
                          (!source.has_path_proof && now < source.port.remote_queue_expiry))) {
    blocker = "the remote endpoint may still queue packets that are older than the port";
  }
  if (blocker.empty() && target_.is_outdated()) {
    blocker =
        fmt::format("gateway {} has an outdated specification", request_.target().switch_name());
  }
  if (blocker.empty() && is_floating_) {
    blocker = PathProof(request_, source.path, target_).describe_blocker();
  }
  if (blocker.empty()) {
    blocker = describe_capacity_blocker();
  }
  if (blocker.empty() && slice_.moves.has_full_queue(now)) {
    blocker = "a queue of the slice has no room for the pause of a further move";
  }
  if (blocker.empty()) {
    enter_stage(is_floating_ ? Stage::kAnnouncing : Stage::kDraining, now);
    is_route_repair_ = source.port.is_underlay_error_suspected && source.path.has_underlay_error;
    port_mode_ = is_route_repair_ ? PortMode::kActive : PortMode::kActiveWithoutAnnouncement;
  } else if (now >= stage_start_ + kTargetReadyTimeout) {
    refuse_move(std::move(blocker));
  }
}

void AttachmentMove::wait_for_route(const Source& source, Time now) {
  if (!should_announce_ && source.port.is_settled) {
    should_announce_ = true;
    retry_ = {};
  }
  if (!target_.is_announcing() || source.port.is_metric_pending) {
    stage_start_ = now;
  }
  const PathProof proof(request_, source.path, target_);
  using enum PathProof::RouteState;
  route_ = proof.get_route_state(stage_start_, now);
  const std::string bgp_blocker = describe_bgp_blocker(source);
  if (route_ == kAtTarget && !bgp_blocker.empty() && !target_.has_held_ingress()) {
    // The reply may have preceded the loss of the session.
    route_ = proof.get_source_route_state(stage_start_, now);
  }
  // The withdrawal of a backup route cannot return the tenant's frames to the source.
  if (route_ == kUnchanged || (route_ == kUnknown && is_route_repair_)) {
    error_ = bgp_blocker.empty() ? proof.describe_unchanged_route(stage_start_) : bgp_blocker;
    enter_stage(Stage::kRetracting, now);
    port_mode_ = PortMode::kActive;
    retry_ = {};
  } else if (route_ == kAtTarget && !source.may_share_route) {
    enter_stage(Stage::kDraining, now);
  }
}

void AttachmentMove::wait_for_retraction(const Source& source, Time now) {
  if (target_.has_held_ingress()) {
    // The frame proves the route, and a refusal would drop it. The routers may still follow the
    // withdrawal before the new announcement, so the source must receive until both have converged.
    if (std::exchange(port_mode_, PortMode::kActiveWithoutAnnouncement) !=
            PortMode::kActiveWithoutAnnouncement ||
        !target_.is_announcing() || source.port.is_metric_pending) {
      stage_start_ = now;
    } else if (now >= stage_start_ + kRouteConvergenceTime) {
      enter_stage(Stage::kDraining, now);
    }
  } else if (target_.path().is_withdrawal_pending()) {
    stage_start_ = now;
  } else if (now >= stage_start_ + kRouteConvergenceTime && has_new_answer_) {
    // Only a current answer shows that the target holds no frame.
    stage_ = Stage::kRefused;
  }
}

Time AttachmentMove::wait_for_drain(const Source& source, Time now) {
  if (is_floating_ && source.path.last_ingress_time >= stage_start_ + kPortDrainTimeout) {
    refuse_move("the underlay still sends to the source");
    return now;
  }
  if (!is_floating_ && now >= stage_start_ + kPortDrainTimeout) {
    const std::string blocker = describe_blocker(source);
    refuse_move(blocker.empty() ? kUnansweredStopRefusal : blocker);
    return now;
  }
  if (port_mode_ != PortMode::kDraining && (is_floating_ || !source.has_unwritten_frames)) {
    port_mode_ = PortMode::kDraining;
    return now;
  }
  if (is_floating_) {
    const Time drain_time = check_floating_drain(source, now);
    if (now >= drain_time) {
      enter_stage(Stage::kReady, now);
    }
    return drain_time;
  }
  if (port_mode_ == PortMode::kDraining && source.port.is_settled &&
      describe_blocker(source).empty()) {
    enter_stage(Stage::kReady, now);
  }
  return kNever;
}

Time AttachmentMove::check_floating_drain(const Source& source, Time now) {
  // Without a frame at the target, only silence shows that the route has changed.
  const Time ingress_end_time =
      target_ingress_time_ != kNever
          ? std::max(target_ingress_time_, source.path.last_ingress_time) + kMaxUnderlaySkew
          : std::max(stage_start_, source.path.last_ingress_time) + kRouteConvergenceTime;
  const bool is_quiet = std::min(now, source.port.unread_since) >= ingress_end_time;
  quiet_time_ = is_quiet ? std::min(quiet_time_, now) : kNever;
  is_route_silent_ = is_quiet && unanswered_count_ <= kMaxUnansweredCount;
  const bool is_sent =
      has_stopped_egress() && source.port.is_settled && !source.has_unwritten_frames;
  egress_end_time_ = is_sent ? std::min(egress_end_time_, now) : kNever;
  if (!is_quiet) {
    return now < ingress_end_time ? ingress_end_time : now + kQuietConfirmationDelay;
  }
  if (!is_sent) {
    return has_stopped_egress() ? now + kEgressPollInterval : kNever;
  }
  return std::max(quiet_time_ + kQuietConfirmationDelay, egress_end_time_ + kMaxUnderlaySkew);
}

Time AttachmentMove::query_target(const Source& source, Time now) {
  const Address target{request_.target().address()};
  const Duration rtt = slice_.estimate_rtt(target);
  if (retry_.is_due(now, rtt)) {
    retry_.record_attempt(now);
    proto::GatewayMessage message;
    proto::GatewayMessage::Query& query = *message.mutable_query();
    query.set_move_id(request_.id());
    query.set_should_announce(should_announce_);
    query.set_should_withdraw(stage_ == Stage::kRetracting);
    query.set_should_announce_backup(is_route_repair_);
    query.set_token(target_.token());
    query.set_state_sent_at_ns(target_.sent_at_ns());
    query.set_version(version_);
    query.set_source_lacks_client(!is_floating_ && !source.port.has_client());
    query.set_min_path_mtu(min_path_mtu_);
    send_gateway_message(
        slice_, attachment_id_,
        {attachment_id_, target, choose_relay(unanswered_count_++, source.primary)}, message);
  }
  return retry_.get_deadline(rtt);
}

Time AttachmentMove::run(const Source& source, Time now) {
  stage_start_ = std::min(stage_start_, now) + (now - std::min(deadline_, now));
  if (target_.has_held_ingress()) {
    target_ingress_time_ = std::min(target_ingress_time_, now);
  }
  const Stage stage = stage_;
  Time deadline = kNever;
  switch (stage) {
    case Stage::kPreparing:
      deadline = check_capacity(source, now);
      wait_for_target(source, now);
      break;
    case Stage::kAnnouncing:
      wait_for_route(source, now);
      break;
    case Stage::kRetracting:
      wait_for_retraction(source, now);
      break;
    case Stage::kDraining:
      deadline = wait_for_drain(source, now);
      break;
    default:
      return deadline_ = kNever;
  }
  has_new_answer_ = false;
  deadline_ = std::max(now, stage_ != stage ? now : std::min(deadline, query_target(source, now)));
  return deadline_;
}

}  // namespace zinnia
