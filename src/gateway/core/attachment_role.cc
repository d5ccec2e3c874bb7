#include "gateway/core/attachment_role.h"

#include "gateway/core/attachment.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

namespace {

using proto::GatewayMessage;

// A controller's move loses nothing, so it has this long to precede a route trial.
constexpr Duration kMoveRequestTimeout = 1s;
// The longest outage before a takeover for which the policer admits a stream client's backlog.
constexpr Duration kMaxCreditedOutage = 10s;
constexpr Duration kTrafficSampleInterval = kTrafficInterval / 8;

}  // namespace

AttachmentRole::AttachmentRole(Attachment& attachment, RangeFetches& transfers, uint64_t version)
    : AttachmentKind(attachment, Type::kMovable),
      slice_(context_.slice),
      transfers_(transfers),
      id_(context_.id),
      token_(load<uint64_t>(slice_.local.incarnation.data()) + version),
      standby_updates_(slice_, context_.host, id_) {}

bool AttachmentRole::is_floating() const { return context_.spec.has_vxlan(); }

bool AttachmentRole::is_outdated() const {
  const SpecRevision latest = slice_.forwarding.get_spec_revision(id_);
  return latest.version > attachment_.version_ &&
         latest.digest != attachment_.last_update_.spec_digest();
}

Address AttachmentRole::get_primary() const {
  return slice_.forwarding.get_location(attachment_.end_.peer_id).address;
}

bool AttachmentRole::has_recent_proof(Address address, Time now) const {
  const PeerMonitor& monitor = slice_.local.monitor;
  return monitor.get_state(address) != PathState::kUnreachable &&
         monitor.get_proof_time(address) >
             now - kSuccessorTimeout - 2 * slice_.estimate_rtt(address);
}

void AttachmentRole::request_path_proof(uint64_t move_id, Time now) {
  if (std::exchange(proof_move_id_, move_id) != move_id) {
    proof_request_time_ = now;
  }
  context_.host.probe_tenant_path(id_, proof_request_time_);
}

bool AttachmentRole::has_path_proof(const PortState& port, uint64_t move_id) const {
  return move_id == 0
             ? port.path_proof_time.has_value()
             : port.path_proof_time >= (move_id == proof_move_id_ ? proof_request_time_ : kNever);
}

bool AttachmentRole::may_serve_tenant(Time now) const {
  return is_floating() ? lease_.is_valid(now)
                       : confirmation_.allows_generation(attachment_.end_.generation);
}

bool AttachmentRole::is_handoff_confirmed() const {
  return handoff_confirmation_.allows_generation(attachment_.end_.generation);
}

bool AttachmentRole::may_write_frames(Time now) const {
  return may_serve_tenant(now) && is_handoff_confirmed() &&
         (is_floating() || (port_mode_.has_value() && port_mode_->first != PortMode::kDraining));
}

void AttachmentRole::handle_port_opened() {
  port_mode_.reset();
  confirmation_ = {};
  handle_port_change();
}

void AttachmentRole::handle_ingress(Bytes records, Time now) {
  if (context_.is_active()) {
    ingress_.admit_frames(records, now);
  } else {
    ingress_.admit_frames(records, now, [&](Bytes frame) { hold_frame(frame, now); });
  }
}

bool AttachmentRole::start_egress(Time now) {
  if (!may_write_frames(now)) {
    return false;
  }
  // The gateway has its lease now, and a takeover follows that by kMaxGatewayStall.
  if (is_floating() && context_.is_port_open) {
    context_.host.set_egress_deadline(id_, now + kMaxGatewayStall - kMaxUnderlaySkew);
  }
  return true;
}

// The source's part ends when it learns of the target's view, so the two overlap by one message.
bool AttachmentRole::is_paused(Time now) const {
  return slice_.forwarding.get_location(id_).address == slice_.local.address &&
         !(context_.is_active() && may_write_frames(now) && may_read_link(0, now));
}

// A move and the handover after an underlay error wait for the link. Otherwise only the traffic's
// rate does.
Time AttachmentRole::get_poll_time() const {
  return !context_.is_active() || is_moving() || move_.has_value() ||
                 !attachment_.open_error_.empty()
             ? Time::min()
             : traffic_sample_time_ + kTrafficSampleInterval;
}

std::optional<RangeSource> AttachmentRole::find_outputs(const LinkStreamId& stream) const {
  if (is_fetching()) {
    return std::nullopt;
  }
  return find_link_outputs(context_.is_active() ? &get_link() : former_link_.get(), stream);
}

void AttachmentRole::apply_update(const proto::AttachmentUpdate& update) {
  if (!update.is_observed() && attachment_.may_start_view({update.epoch(), update.term()}) &&
      std::ranges::equal(view_string(update.incarnation()), slice_.local.incarnation)) {
    AttachmentKind::apply_update(update);
  } else if (context_.is_active()) {
    attachment_.update_links();
  }
  follow_location();
  follow_move_request(update);
}

void AttachmentRole::follow_move_request(const proto::AttachmentUpdate& update) {
  standby_updates_.set_spec_digest(update.spec_digest());
  const proto::AttachmentMove& request = update.move();
  // The target of a route trial may hold frames, so a requested move waits for its end.
  if (has_route_trial()
          ? std::ranges::count(update.members(), move_->get_request().target().address(),
                               &proto::Member::address) == 0
          : move_.has_value() && move_->get_request().id() != request.id()) {
    move_.reset();
  }
  if (!move_.has_value() && context_.is_active() &&
      View{request.source_epoch(), request.source_term()} == attachment_.end_.view) {
    move_.emplace(slice_, id_, request, update.version(), is_floating());
  }
  if (move_.has_value() && !has_route_trial() && request.is_cancelled()) {
    move_->cancel_move();
  }
  move_id_ = request.id();
  if (!update.has_move()) {
    former_link_.reset();
  }
}

void AttachmentRole::handle_activation() {
  lease_ = {};
  traffic_ = {};
  handoff_confirmation_ = {};
  abandoned_handoff_.reset();
  move_.reset();
  fetcher_.reset();
  former_link_.reset();
  unconfirmed_handoff_.reset();
  const LinkEnd& end = attachment_.end_;
  slice_.forwarding.update_location(id_, {end.view, end.generation, slice_.local.address});
}

std::unique_ptr<Link> AttachmentRole::step_down() {
  handoff_confirmation_ = {};
  move_.reset();
  fetcher_.reset();
  unconfirmed_handoff_.reset();
  retry_ = {};
  if (!context_.is_active()) {
    return nullptr;
  }
  accepted_view_ = std::max(accepted_view_, get_link().get_admission().accepted_view);
  return std::move(attachment_.take_links().front());
}

void AttachmentRole::abandon_link() {
  if (const std::unique_ptr<Link> link = step_down()) {
    link->get_sender().count_reset_drops();
  }
}

bool AttachmentRole::can_take_over() const {
  const PortState port = context_.get_port_state();
  return context_.is_port_open && has_path_proof(port, 0) && !port.lacks_bgp_session &&
         !is_outdated() && slice_.local.monitor.get_state(get_primary()) != PathState::kUnreachable;
}

void AttachmentRole::set_requested_move_targets(std::vector<Address> targets) {
  context_.is_report_due |= requested_move_targets_ != targets;
  requested_move_targets_ = std::move(targets);
  if (requested_move_targets_.empty()) {
    route_trial_time_ = kNever;
  }
}

Time AttachmentRole::request_move(Time now) {
  last_move_request_time_ = now;
  set_requested_move_targets(now >= next_move_request_time_ ? standby_leases_.list_successors(now)
                                                            : std::vector<Address>());
  if (!requested_move_targets_.empty()) {
    route_trial_time_ = std::min(route_trial_time_, now + kMoveRequestTimeout);
  }
  // The lease shows that a primary can decide the takeover. Only a routed move takes no silence for
  // a proof.
  if (now >= route_trial_time_ && lease_.is_valid(now) && context_.get_port_state().is_routed) {
    const Address target =
        requested_move_targets_[route_trial_count_++ % requested_move_targets_.size()];
    const auto& members = attachment_.last_update_.members();
    if (const auto member = std::ranges::find(members, target.value, &proto::Member::address);
        member != members.end()) {
      proto::AttachmentMove request;
      request.set_id(kRouteTrialFlag | static_cast<uint64_t>(now.count()));
      *request.mutable_target() = *member;
      // With version zero, it replaces no announcement of a controller's move.
      move_.emplace(slice_, id_, std::move(request), 0, true);
      return now;
    }
  }
  return standby_leases_.request_leases(attachment_.last_update_, now);
}

Time AttachmentRole::handle_underlay_error(Time now) {
  if (attachment_.open_error_.empty()) {
    refused_targets_.clear();
  }
  if (attachment_.open_error_.empty() || !context_.is_active() || is_moving() ||
      context_.get_port_state().underlay_error.empty()) {
    set_requested_move_targets({});
    ingress_drain_deadline_ = kNever;
    return kNever;
  }
  if (context_.get_port_state().is_underlay_error_suspected) {
    ingress_drain_deadline_ = kNever;
    return request_move(now);
  }
  set_requested_move_targets({});
  // The lease shows that a primary can decide the takeover, which discards the link's ingress.
  ingress_drain_deadline_ =
      lease_.is_valid(now) ? std::min(ingress_drain_deadline_, now + kPortDrainTimeout) : kNever;
  if (standby_leases_.has_successor(now) && lease_.is_valid(now) &&
      (get_link().get_sender().is_drained() || now >= ingress_drain_deadline_)) {
    takeover_holddown_end_ = now + kMaxGatewayLeaseTime;
    abandon_link();
    return now;
  }
  return standby_leases_.request_leases(attachment_.last_update_, now);
}

void AttachmentRole::handle_port_change() {
  has_port_change_ = true;
  const PortState port = context_.get_port_state();
  is_port_route_unknown_ = is_floating() && port.is_route_unknown;
  const bool has_client = !is_floating() && port.has_client();
  context_.is_report_due |= std::exchange(has_client_, has_client) != has_client;
}

void AttachmentRole::update_route_status() {
  const bool is_unknown =
      is_port_route_unknown_ || (move_.has_value() && move_->is_route_unknown());
  context_.is_report_due |= std::exchange(is_route_unknown_, is_unknown) != is_unknown;
}

void AttachmentRole::follow_location() {
  const Location location = slice_.forwarding.get_location(id_);
  if (location.view > attachment_.end_.view) {
    abandon_link();
    abandoned_handoff_.reset();
  }
  if (location.generation != attachment_.end_.generation) {
    former_link_.reset();
  }
  active_watch_ = location.view.epoch != 0 ? slice_.watch_peer(location.address) : nullptr;
}

void AttachmentRole::handle_message(const GatewayMessage& message, Time now) {
  context_.task.wake();
  const EndpointId vswitch_id = attachment_.end_.peer_id;
  switch (message.kind_case()) {
    case GatewayMessage::kQuery:
      handle_query(message, now);
      break;
    case GatewayMessage::kState:
      handle_state(message, now);
      break;
    case GatewayMessage::kTakeover:
      accept_takeover(message.takeover(), now);
      send_state(get_reply_route(message, vswitch_id), 0, now);
      break;
    case GatewayMessage::kHandoff:
      accept_handoff(message, now);
      send_state(get_reply_route(message, id_), message.handoff().move_id(), now);
      break;
    case GatewayMessage::kLeaseReply:
      if (get_attachment_view(message) == attachment_.end_.view) {
        lease_.handle_reply(message.lease_reply(), now);
        // Only a vswitch that has lost its state can have offered the view twice.
        if (Address{message.location().address()} != slice_.local.address) {
          abandon_link();
        }
      }
      break;
    case GatewayMessage::kStandbyLeaseRequest:
      standby_leases_.handle_request(message, can_take_over(), now);
      break;
    case GatewayMessage::kStandbyLeaseReply:
      standby_leases_.handle_reply(message, now);
      break;
    case GatewayMessage::kConfirmationReply:
      confirmation_.handle_reply(message.confirmation_reply());
      handoff_confirmation_.handle_reply(message.confirmation_reply());
      break;
    case GatewayMessage::kStandbyUpdate:
      standby_updates_.handle_update(message.standby_update());
      break;
    case GatewayMessage::kVerdict:
      if (move_peer_monitor_.accepts_verdict(message.verdict()) &&
          (!pause_monitor_.is_paused(get_move_peer(), is_floating(), now) ||
           slice_.moves.has_full_queue(now))) {
        replace_partner();
      }
      break;
    default:
      break;
  }
}

GatewayMessage AttachmentRole::build_state(uint64_t move_id, Time now) const {
  const PortState port = context_.get_port_state();
  GatewayMessage message;
  GatewayMessage::State& state = *message.mutable_state();
  state.set_move_id(move_id);
  state.set_token(token_);
  state.set_sent_at_ns(now.count());
  state.set_is_standby(!context_.is_active() && !unconfirmed_handoff_.has_value());
  state.set_is_open(context_.is_port_open && (move_id != 0 || now >= takeover_holddown_end_));
  state.set_is_outdated(is_outdated());
  state.set_confirms_handoff(true);
  state.set_lacks_link(!context_.is_active() && former_link_ == nullptr);
  if (abandoned_handoff_.has_value()) {
    *state.mutable_abandoned_handoff() = abandoned_handoff_->report;
  }
  // After a takeover the client closes its connection to the deposed gateway, and a partition
  // delays that. The connection counts again only when the client has answered its stop record.
  const bool is_stopped = !port_mode_.has_value() || port_mode_->first == PortMode::kStandby;
  const bool has_proof = has_path_proof(port, move_id);
  state.set_has_client(port.has_client() && is_stopped && port.is_settled && has_proof);
  state.set_lacks_tenant_path(is_floating() ? !has_proof : !state.has_client());
  state.set_lacks_bgp_session(port.lacks_bgp_session);
  if (is_floating()) {
    const EchoState echo = get_echo_state(move_id);
    state.set_lacks_echo_reply(echo.has_only_control_reply());
    *state.mutable_path() = build_path_report(port, echo);
  }
  if (announcement_.has_value() && (move_id == 0 || move_id == announcement_->move_id)) {
    state.set_is_announcing(has_announcement_lease(now) && port_mode_.has_value() &&
                            !announcement_->is_retracted() &&
                            port_mode_->first == announcement_->get_port_mode() && port.is_settled);
    state.set_has_held_ingress(!announcement_->held_records.empty());
  }
  state.set_neighbors_size(move_id == received_move_id_ ? received_neighbors_.size() : 0);
  state.set_is_sending_ingress(former_link_ != nullptr &&
                               !former_link_->get_sender().is_drained() &&
                               !former_link_->get_sender().is_stalled());
  state.set_reaches_vswitch(has_recent_proof(get_primary(), now));
  const Address active_address = slice_.forwarding.get_location(id_).address;
  state.set_reaches_active_gateway(!slice_.local.monitor.is_silent(active_address));
  state.set_is_active_gateway_paused(pause_monitor_.is_paused(active_address, is_floating(), now));
  return message;
}

void AttachmentRole::send_state(const GatewayRoute& route, uint64_t move_id, Time now) {
  send_gateway_message(slice_, id_, route, build_state(move_id, now));
}

void AttachmentRole::accept_takeover(const GatewayMessage::Takeover& takeover, Time now) {
  const View view{takeover.epoch(), 0};
  if (takeover.token() == token_ && attachment_.may_start_view(view) &&
      standby_leases_.allows_takeover(now) && !is_outdated()) {
    // The client has queued its frames since the failure of the replaced gateway at the earliest.
    const Time last_contact =
        slice_.local.monitor.get_receive_time(slice_.forwarding.get_location(id_).address);
    const Time failure_time =
        last_contact == Time::min() ? now : std::max(last_contact, now - kMaxCreditedOutage);
    record_takeover(view.epoch);
    standby_updates_.restore_path_mtus();
    const std::optional<PendingHandoff> handoff = std::exchange(abandoned_handoff_, std::nullopt);
    attachment_.start_view(view, takeover.generation());
    if (proto::SavedAttachment saved; handoff.has_value() && takeover.reverts_handoff() &&
                                      saved.ParseFromString(handoff->neighbors)) {
      attachment_.restore_tenant_state(saved, now);
    }
    egress_.start_neighbor_wait(now);
    if (!is_floating()) {
      ingress_.credit_pause(
          {std::min({now - kLocationCheckInterval - kDisputedTakeoverDelay, failure_time,
                     handoff.has_value() ? handoff->start_time : now}),
           now});
    }
    end_announcement(now);
  }
}

void AttachmentRole::handle_standby_message(const LinkMessage& message, Time now) {
  if (!std::holds_alternative<Ack>(message.content)) {
    if (slice_.forwarding.get_location(id_).view > message.header.to_view) {
      slice_.send_redirect(message.header.origin, id_);
    }
  } else if (former_link_ != nullptr && message.header.link_id == former_link_->get_end().link_id) {
    former_link_->handle_message(message, now);
  }
}

Time AttachmentRole::run_standby(Time now) {
  if (slice_.forwarding.get_location(id_).address != slice_.local.address) {
    // An announcement must end soon after a takeover, which the source may not know of.
    const Duration interval =
        announcement_.has_value() ? kLeaseRenewalInterval : kLocationCheckInterval;
    if (now >= location_check_time_ + interval) {
      location_check_time_ = now;
      context_.host.probe_tenant_path(id_, Time::min());
      send_state({attachment_.end_.peer_id, get_primary()}, 0, now);
    }
    return location_check_time_ + interval;
  }
  // No later view is known, so either the target confirms the handoff or the vswitch must choose.
  if (retry_.is_due(now)) {
    retry_.record_attempt(now);
    if (unconfirmed_handoff_.has_value()) {
      slice_.moves.report_move();
      send_handoff();
    } else {
      send_to_members(slice_, id_, attachment_.end_.peer_id, build_state(0, now));
    }
  }
  return retry_.get_deadline();
}

void AttachmentRole::apply_min_path_mtu(uint32_t mtu) {
  proto::SavedAttachment learned;
  learned.set_min_path_mtu(mtu);
  context_.host.restore_learned_state(id_, learned);
}

void AttachmentRole::set_port_mode(PortMode mode, Time now) {
  port_mode_ = {mode, attachment_.end_.view};
  has_inherited_address_ = false;
  next_refresh_time_ = now + kAddressRefreshInterval;
  context_.host.set_port_mode(id_, mode, attachment_.end_.view);
  egress_.unblock_port();
}

Time AttachmentRole::retain_address(PortMode mode, Time now) {
  if (now >= next_refresh_time_) {
    if (!standby_leases_.are_valid(attachment_.last_update_, now)) {
      return standby_leases_.request_leases(attachment_.last_update_, now);
    }
    set_port_mode(mode, now);
  }
  return next_refresh_time_;
}

Time AttachmentRole::update_port_mode(Time now) {
  const bool is_active = context_.is_active();
  PortMode mode = PortMode::kStandby;
  if (is_active) {
    mode = move_.has_value() ? move_->get_port_mode() : PortMode::kActive;
  } else if (announcement_.has_value()) {
    mode = announcement_->get_port_mode();
  }
  // Without its lease or confirmation, a gateway could draw the tenant from one that has replaced
  // it.
  const bool is_authorized = is_active ? may_serve_tenant(now) : has_announcement_lease(now);
  const std::pair setting(mode, attachment_.end_.view);
  if (!is_authorized && mode != PortMode::kStandby && mode != PortMode::kDraining) {
    const bool has_address =
        is_floating() && context_.is_port_open &&
        (port_mode_.has_value() ? port_mode_->first != PortMode::kStandby : has_inherited_address_);
    return is_active && has_address ? retain_address(mode, now) : kNever;
  }
  const bool needs_refresh = is_floating() && is_authorized;
  if (context_.is_port_open &&
      (port_mode_ != setting || (needs_refresh && now >= next_refresh_time_))) {
    set_port_mode(mode, now);
  }
  return needs_refresh && context_.is_port_open ? next_refresh_time_ : kNever;
}

Time AttachmentRole::run_confirmation(Time now) {
  if (std::exchange(has_port_change_, false) &&
      confirmation_.set_client(context_.get_port_state().client_serial, now)) {
    port_mode_.reset();
  }
  const LinkEnd& end = attachment_.end_;
  const std::optional<uint32_t> generation =
      context_.is_active() ? std::optional(end.generation) : std::nullopt;
  return std::min(confirmation_.run(slice_, id_, end.peer_id, generation, now),
                  handoff_confirmation_.run(slice_, id_, end.peer_id, generation, now));
}

Time AttachmentRole::run_first_steps(Time now) {
  run_announcement(now);
  if (context_.is_active()) {
    standby_updates_.send_updates(now);
    traffic_.add_sample(get_link(), now);
    traffic_sample_time_ = now;
  }
  Time deadline = run_fetcher(now);
  deadline = std::min(deadline, run_move(now));
  deadline = std::min(deadline, handle_underlay_error(now));
  update_route_status();
  deadline = std::min(
      {deadline, run_confirmation(now),
       move_peer_monitor_.run(slice_, id_, attachment_.end_.peer_id, get_move_peer(), now)});
  if (move_peer_monitor_.is_suspecting()) {
    pause_monitor_.probe_gateway(get_move_peer(), now);
  }
  deadline =
      std::min(deadline, context_.is_active()
                             ? lease_.run(slice_, id_, attachment_.end_.peer_id, is_floating(), now)
                             : run_standby(now));
  return std::min(deadline, update_port_mode(now));
}

void AttachmentRole::record_takeover(Epoch epoch) {
  constexpr size_t kMaxReportedTakeoverCount = 16;
  if (takeovers_.size() == kMaxReportedTakeoverCount) {
    takeovers_.erase(takeovers_.begin());
  }
  const Location replaced = slice_.forwarding.get_location(id_);
  proto::AttachmentStatus::Takeover& takeover = takeovers_.emplace_back();
  takeover.set_epoch(epoch);
  takeover.set_replaced_epoch(replaced.view.epoch);
  takeover.set_replaced_address(replaced.address.value);
}

void AttachmentRole::add_status(proto::AttachmentStatus& status) const {
  if (!context_.is_active()) {
    // A link that starts here later obeys the same fence.
    const LinkEnd& end = attachment_.end_;
    *status.mutable_link() = build_link_status(
        slice_.forwarding, end, {slice_.forwarding.get_fence(end.peer_id), accepted_view_});
  }
  status.set_source_move_id(move_.has_value() ? move_->get_request().id() : 0);
  status.set_is_route_unknown(is_route_unknown_);
  if (!is_floating()) {
    status.set_has_client(has_client_);
  }
  status.set_is_fetching(is_fetching());
  for (const Address target : requested_move_targets_) {
    status.add_requested_move_targets(target.value);
  }
  status.set_takeover_move_id(takeover_move_id_);
  status.mutable_takeovers()->Assign(takeovers_.begin(), takeovers_.end());
  if (move_.has_value() && move_->get_stage() == AttachmentMove::Stage::kRefused) {
    status.set_refused_move_id(move_->get_request().id());
    status.set_refusal_reason(move_->get_error());
  }
}

}  // namespace zinnia
