#include "node/attachment_role.h"

#include "attachment/records.h"
#include "node/attachment.h"

namespace zinnia {

using proto::GatewayMessage;

AttachmentRole::AttachmentRole(Attachment& attachment, RangeTransfers& transfers, uint64_t version)
    : attachment_(attachment),
      slice_(attachment.slice_),
      transfers_(transfers),
      id_(attachment.id_),
      token_(load<uint64_t>(slice_.local.incarnation.data()) + version) {}

bool AttachmentRole::is_floating() const { return attachment_.spec_.has_vxlan(); }

Address AttachmentRole::get_primary() const {
  return slice_.forwarding.get_location(attachment_.end_.peer_id).address;
}

bool AttachmentRole::has_recent_proof(Address address, Time now) const {
  const PeerMonitor& monitor = slice_.local.monitor;
  return monitor.get_state(address) != PathState::kUnreachable &&
         monitor.get_proof_time(address) >
             now - kSuccessorTimeout - 2 * slice_.estimate_rtt(address);
}

bool AttachmentRole::may_write_frames(Time now) const {
  if (is_floating()) {
    return lease_.is_valid(now);
  }
  return port_mode_.has_value() && port_mode_->first != PortMode::kDraining;
}

void AttachmentRole::apply_update(const proto::AttachmentUpdate& update) {
  const proto::AttachmentMove& request = update.move();
  if (move_.has_value() && move_->get_request().id() != request.id()) {
    move_.reset();
  }
  if (!move_.has_value() && attachment_.link_ != nullptr &&
      View{request.source_epoch(), request.source_term()} == attachment_.end_.view) {
    move_.emplace(slice_, id_, request, is_floating());
  }
  if (move_.has_value() && request.is_cancelled()) {
    move_->cancel_move();
  }
  if (std::exchange(move_id_, request.id()) == attracting_move_id_ &&
      move_id_ != attracting_move_id_) {
    attraction_end_ = Time::min();
  }
  if (!update.has_move()) {
    former_link_.reset();
  }
}

void AttachmentRole::handle_activation() {
  lease_ = {};
  move_.reset();
  fetcher_.reset();
  former_link_.reset();
  unconfirmed_handoff_.reset();
  attraction_end_ = Time::min();
  const LinkEnd& end = attachment_.end_;
  slice_.forwarding.update_location(id_, {end.view, end.generation, slice_.local.address});
}

std::unique_ptr<LinkPort> AttachmentRole::step_down() {
  move_.reset();
  fetcher_.reset();
  unconfirmed_handoff_.reset();
  retry_ = {};
  if (attachment_.link_ == nullptr) {
    return nullptr;
  }
  accepted_view_ = std::max(accepted_view_, attachment_.link_->get_admission().accepted_view);
  return attachment_.take_link();
}

void AttachmentRole::abandon_link() {
  if (const std::unique_ptr<LinkPort> link = step_down()) {
    link->get_sender().count_reset_drops();
  }
}

void AttachmentRole::follow_location() {
  const Location location = slice_.forwarding.get_location(id_);
  if (location.view > attachment_.end_.view) {
    abandon_link();
  }
  if (location.generation != attachment_.end_.generation) {
    former_link_.reset();
  }
  if (location.view != source_view_) {
    attraction_end_ = Time::min();
  }
  active_watch_ = location.view.epoch != 0 ? slice_.watch_peer(location.address) : nullptr;
}

void AttachmentRole::handle_message(const GatewayMessage& message, Time now) {
  const EndpointId vswitch_id = attachment_.end_.peer_id;
  switch (message.kind_case()) {
    case GatewayMessage::kQuery:
      handle_query(message, now);
      break;
    case GatewayMessage::kState:
      if (move_.has_value()) {
        move_->handle_state(message);
      }
      break;
    case GatewayMessage::kTakeover:
      accept_takeover(message.takeover(), now);
      send_state(get_reply_route(message, vswitch_id), 0, now);
      break;
    case GatewayMessage::kHandoff:
      accept_handoff(message, now);
      send_state(get_reply_route(message, id_), 0, now);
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
    default:
      break;
  }
}

void AttachmentRole::handle_query(const GatewayMessage& message, Time now) {
  const uint64_t move_id = message.query().move_id();
  const Location location = slice_.forwarding.get_location(id_);
  const GatewayRoute route =
      get_reply_route(message, move_id != 0 ? id_ : attachment_.end_.peer_id);
  slice_.local.monitor.request_proof(move_id != 0 ? get_primary() : location.address, now);
  if (message.query().should_attract() && get_attachment_view(message) == location.view) {
    attraction_end_ = now + kRouteConvergenceTime;
    source_view_ = location.view;
    source_route_ = route;
    attracting_move_id_ = move_id;
  }
  send_state(route, move_id, now);
}

void AttachmentRole::send_state(const GatewayRoute& route, uint64_t move_id, Time now) {
  const PortState port = attachment_.get_port_state();
  GatewayMessage message;
  GatewayMessage::State& state = *message.mutable_state();
  state.set_move_id(move_id);
  state.set_token(token_);
  state.set_is_standby(attachment_.link_ == nullptr && !unconfirmed_handoff_.has_value());
  state.set_is_open(attachment_.is_open_);
  state.set_has_client(port.has_client);
  state.set_is_attracting(port_mode_.has_value() && port_mode_->first == PortMode::kAttracting &&
                          port.is_settled);
  state.set_has_held_ingress(!held_records_.empty());
  state.set_reaches_vswitch(has_recent_proof(get_primary(), now));
  state.set_reaches_active_gateway(
      !slice_.local.monitor.is_silent(slice_.forwarding.get_location(id_).address));
  send_gateway_message(slice_, id_, route, std::move(message));
}

void AttachmentRole::accept_takeover(const GatewayMessage::Takeover& takeover, Time now) {
  const View view{takeover.epoch(), 0};
  if (takeover.token() == token_ && attachment_.may_start_view(view)) {
    attachment_.start_view(view, takeover.generation());
    release_held_frames(now);
  }
}

void AttachmentRole::accept_handoff(const GatewayMessage& message, Time now) {
  const GatewayMessage::Handoff& handoff = message.handoff();
  const View view{message.location().epoch(), Term{message.location().term()} + 1};
  if (handoff.token() != token_ || !attachment_.may_start_view(view) ||
      std::max(handoff.egress_cursor(), handoff.ingress_end()) > kMaxStreamOffset ||
      handoff.ingress_begin() > handoff.ingress_end() ||
      handoff.ingress_end() - handoff.ingress_begin() > kMaxRetainedBytes) {
    return;
  }
  const proto::LinkStatus& link = handoff.link();
  const LinkEnd end{handoff.port().link_id(),        id_,
                    handoff.port().peer_id(),        link.peer_generation(),
                    message.location().generation(), view};
  const auto ingress =
      std::make_shared<SparseQueue>(slice_.local.allocator, handoff.ingress_begin());
  ingress->extend(handoff.ingress_end());
  attachment_.set_port(handoff.port(), handoff.version());
  attachment_.link_ =
      std::make_unique<LinkPort>(slice_, attachment_.counters_, end,
                                 PeerAdmission{{handoff.fence_version(), link.fence_epoch()},
                                               {link.accepted_epoch(), link.accepted_term()}},
                                 handoff.egress_cursor(), ingress);
  attachment_.start_view(view, end.generation);

  fetcher_ = std::make_unique<RangeClient>(transfers_, ingress, LogPrefix{}, attachment_.task_);
  fetched_stream_ = end.get_output_id();
  predecessor_ = Address{message.origin()};
  predecessor_watch_ = slice_.watch_peer(predecessor_);
  fetch_wait_ = {};
  last_fetch_time_ = now;
  if (attachment_.interface_.has_value()) {
    attachment_.interface_->get_neighbors().learn_entries(view_string(handoff.neighbors()), now);
  }
  release_held_frames(now);
}

void AttachmentRole::handle_link_message(const LinkMessage& message, Time now) {
  if (!std::holds_alternative<Ack>(message.content)) {
    if (slice_.forwarding.get_location(id_).view > message.header.to_view) {
      slice_.send_redirect(message.header.origin, id_);
    }
  } else if (former_link_ != nullptr && message.header.link_id == former_link_->get_end().link_id) {
    former_link_->handle_message(message, now);
  }
}

void AttachmentRole::release_held_frames(Time now) {
  const ByteVector held = std::exchange(held_records_, {});
  for (Bytes records = held; !records.empty();) {
    const Bytes frame = take_record(records);
    attachment_.link_ != nullptr
        ? attachment_.forward_frame(frame, now)
        : attachment_.counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  }
}

void AttachmentRole::hold_frame(Bytes frame) {
  if (attraction_end_ == Time::min() ||
      held_records_.size() > get_retention_limit(attachment_.limits_)) {
    attachment_.counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
    return;
  }
  is_ingress_notice_due_ |= held_records_.empty();
  append_record(held_records_, frame);
}

void AttachmentRole::start_handoff(Time now) {
  GatewayMessage message;
  GatewayMessage::Handoff& handoff = *message.mutable_handoff();
  if (attachment_.interface_.has_value()) {
    handoff.set_neighbors(attachment_.interface_->get_neighbors().encode_recent_entries());
  }
  handoff.set_token(move_->get_target_token());
  successor_ = Address{move_->get_request().target().address()};
  former_link_ = step_down();
  // Releases the tenant's last frames.
  former_link_->stage_cursors(0);
  former_link_->commit(0);
  const LinkEnd& end = former_link_->get_end();
  handoff.set_version(attachment_.port_version_);
  handoff.mutable_port()->set_link_id(end.link_id);
  handoff.mutable_port()->set_peer_id(end.peer_id);
  *handoff.mutable_link() =
      build_link_status(slice_.forwarding, end, former_link_->get_admission());
  handoff.set_fence_version(former_link_->get_admission().fence.version);
  handoff.set_egress_cursor(former_link_->get_receiver().get_cursor());
  handoff.set_ingress_begin(former_link_->get_sender().get_queue().get_begin());
  handoff.set_ingress_end(former_link_->get_sender().get_cursor());
  unconfirmed_handoff_ = std::move(message);
  handoff_deadline_ = now + kGapTimeout;
  handoff_count_ = 0;
}

Time AttachmentRole::run_move(Time now) {
  if (!move_.has_value() || is_fetching()) {
    return kNever;
  }
  std::optional<RoutedInterface>& interface = attachment_.interface_;
  const AttachmentMove::Stage stage = move_->get_stage();
  const Time deadline =
      move_->run({.port = attachment_.get_port_state(),
                  .has_unwritten_frames = interface.has_value() && !interface->get_output().empty(),
                  .last_ingress_time = attachment_.last_ingress_time_,
                  .primary = get_primary()},
                 now);
  attachment_.is_report_due_ |= move_->get_stage() != stage;
  if (move_->get_stage() == AttachmentMove::Stage::kReady) {
    start_handoff(now);
  }
  return deadline;
}

Time AttachmentRole::run_fetcher(Time now) {
  if (!is_fetching()) {
    predecessor_watch_.reset();
    return kNever;
  }
  const Time deadline = fetcher_->run(fetched_stream_, predecessor_, now);
  // Neither a pause of this process nor an outage of the vswitch counts as waiting.
  const Duration elapsed = std::min(now - std::exchange(last_fetch_time_, now), kMaxRetryInterval);
  const PeerMonitor& monitor = slice_.local.monitor;
  const bool is_waiting =
      (fetcher_->is_exhausted() || monitor.get_state(predecessor_) == PathState::kUnreachable) &&
      monitor.get_state(get_primary()) != PathState::kUnreachable;
  fetch_wait_ = is_waiting ? fetch_wait_ + elapsed : Duration{};
  LinkSender& sender = attachment_.link_->get_sender();
  if (!sender.get_queue().get_holes().empty() && fetch_wait_ < kGapTimeout) {
    return deadline;
  }
  sender.set_hole_state(HoleState::kAbandoned);
  fetcher_.reset();
  attachment_.is_report_due_ = true;
  return kNever;
}

Time AttachmentRole::run_standby(Time now) {
  if (now >= attraction_end_) {
    attraction_end_ = Time::min();
    release_held_frames(now);
  } else if (std::exchange(is_ingress_notice_due_, false)) {
    send_state(source_route_, attracting_move_id_, now);
  }
  const Time deadline =
      std::min(attraction_end_ > now ? attraction_end_ : kNever,
               former_link_ != nullptr ? former_link_->get_sender().transmit(now) : kNever);
  if (slice_.forwarding.get_location(id_).address != slice_.local.address) {
    // An announcement must end soon after a takeover, which the source may not know of.
    const Duration interval =
        attraction_end_ > now ? kLeaseRenewalInterval : kLocationCheckInterval;
    if (now >= location_check_time_ + interval) {
      location_check_time_ = now;
      send_state({attachment_.end_.peer_id, get_primary()}, 0, now);
    }
    return std::min(deadline, location_check_time_ + interval);
  }
  // No later view is known, so either the target confirms the handoff or the vswitch must choose.
  if (retry_.is_due(now)) {
    retry_.record_attempt(now);
    if (now >= handoff_deadline_) {
      unconfirmed_handoff_.reset();
    }
    if (unconfirmed_handoff_.has_value()) {
      send_gateway_message(slice_, id_,
                           {id_, successor_, choose_relay(handoff_count_++, get_primary())},
                           *unconfirmed_handoff_);
    } else {
      for (const Address member : slice_.forwarding.list_members(attachment_.end_.peer_id)) {
        send_state({attachment_.end_.peer_id, member}, 0, now);
      }
    }
  }
  return std::min(deadline, retry_.get_deadline());
}

Time AttachmentRole::update_port_mode(Time now) {
  const bool is_active = attachment_.link_ != nullptr;
  PortMode mode = attraction_end_ > now ? PortMode::kAttracting : PortMode::kStandby;
  if (is_active) {
    mode = move_.has_value() ? move_->get_port_mode() : PortMode::kActive;
  }
  const std::pair setting(mode, attachment_.end_.view);
  const bool needs_refresh =
      is_floating() && (is_active ? lease_.is_valid(now) : mode == PortMode::kAttracting);
  if (attachment_.is_open_ &&
      (port_mode_ != setting || (needs_refresh && now >= next_refresh_time_))) {
    port_mode_ = setting;
    next_refresh_time_ = now + kAddressRefreshInterval;
    attachment_.host_.set_port_mode(id_, mode, attachment_.end_.view);
    attachment_.is_egress_blocked_ = false;
  }
  return needs_refresh && attachment_.is_open_ ? next_refresh_time_ : kNever;
}

Time AttachmentRole::run(Time now) {
  Time deadline = run_fetcher(now);
  deadline = std::min(deadline, run_move(now));
  deadline =
      std::min(deadline, attachment_.link_ != nullptr
                             ? lease_.run(slice_, id_, attachment_.end_.peer_id, is_floating(), now)
                             : run_standby(now));
  return std::min(deadline, update_port_mode(now));
}

void AttachmentRole::add_status(proto::AttachmentStatus& status) const {
  if (attachment_.link_ == nullptr) {
    // A link that starts here later obeys the same fence.
    const LinkEnd& end = attachment_.end_;
    *status.mutable_link() = build_link_status(
        slice_.forwarding, end, {slice_.forwarding.get_fence(end.peer_id), accepted_view_});
  }
  status.set_is_fetching(is_fetching());
  if (move_.has_value() && move_->get_stage() == AttachmentMove::Stage::kRefused) {
    status.set_refused_move_id(move_->get_request().id());
    status.set_refusal_reason(move_->get_error());
  }
}

}  // namespace zinnia
