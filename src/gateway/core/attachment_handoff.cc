// The part of AttachmentRole in a planned move, at its source and at its target.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/protocol/records.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using proto::GatewayMessage;

// Leaves room for the other fields of a Handoff in kMaxUnsplitMessageSize.
constexpr size_t kNeighborsPartSize = 512;
constexpr size_t kNeighborsWindowSize = 128 * kNeighborsPartSize;

}  // namespace

Time AttachmentRole::compute_target_lease_end(int64_t state_sent_at_ns, Address source,
                                              Time now) const {
  return std::min(Time{state_sent_at_ns}, now) + kAnnouncementLeaseTime +
         2 * slice_.estimate_rtt(source);
}

void AttachmentRole::ping_remote(EchoSender sender) {
  if (is_floating()) {
    echo_move_id_ = sender.move_id;
    echo_state_ = context_.host.ping_remote(id_, sender);
  }
}

SourcePath AttachmentRole::build_source_path(const PortState& port) const {
  const uint64_t move_id = move_->get_request().id();
  const bool has_new_probe =
      move_id == proof_move_id_ && port.path_probe_time >= proof_request_time_;
  const auto is_target_or_refused = [&](Address standby) {
    return standby.value == move_->get_request().target().address() ||
           refused_targets_.contains(standby);
  };
  return {.is_routed = port.is_routed,
          .underlay_mtu = has_new_probe ? port.underlay_mtu : port.required_mtu,
          .required_mtu = port.required_mtu,
          .has_underlay_error = !port.underlay_error.empty(),
          .echo = get_echo_state(move_id),
          .last_ingress_time = ingress_.get_last_read_time(),
          .is_last_candidate = std::ranges::all_of(
              standby_leases_.list_successors(last_move_request_time_), is_target_or_refused)};
}

GatewayMessage::PathReport AttachmentRole::build_path_report(const PortState& port,
                                                             const EchoState& echo) const {
  GatewayMessage::PathReport report;
  report.set_underlay_mtu(port.underlay_mtu);
  report.set_lacks_mtu(port.underlay_mtu < port.required_mtu);
  report.set_is_egress_filtered(echo.is_egress_filtered);
  if (echo.hairpin_reply.has_value()) {
    report.set_hairpin_reply(static_cast<uint32_t>(*echo.hairpin_reply));
  }
  report.set_has_echo_reply(echo.has_reply());
  report.set_target_reply(static_cast<uint32_t>(echo.target_reply));
  const bool has_withdrawn =
      port_mode_.has_value() && port_mode_->first == PortMode::kDraining && port.is_settled;
  report.set_is_withdrawal_pending(announcement_.has_value() && announcement_->is_retracted() &&
                                   !has_withdrawn);
  return report;
}

void AttachmentRole::handle_query(const GatewayMessage& message, Time now) {
  const GatewayMessage::Query& query = message.query();
  const uint64_t move_id = query.move_id();
  const Location location = slice_.forwarding.get_location(id_);
  const EndpointId vswitch_id =
      query.vswitch_id() != 0 ? query.vswitch_id() : attachment_.end_.peer_id;
  const GatewayRoute route = get_reply_route(message, move_id != 0 ? id_ : vswitch_id);
  slice_.local.monitor.request_proof(move_id != 0 ? get_primary() : location.address, now);
  if (move_id == 0) {
    standby_leases_.handle_search(now);
    if (location.address != slice_.local.address) {
      pause_monitor_.probe_gateway(location.address, now);
    }
  } else if (!query.source_lacks_client()) {
    request_path_proof(move_id, now);
    ping_remote({move_id, true});
  }
  if (query.should_announce() && query.token() == token_ &&
      get_attachment_view(message) == location.view) {
    if (!announcement_.has_value() || announcement_->version < query.version() ||
        (is_route_trial(move_id) && announcement_->is_expired)) {
      end_announcement(now);
      announcement_ = {move_id, query.version(), location.view};
    }
    if (announcement_->move_id == move_id) {
      apply_min_path_mtu(query.min_path_mtu());
      announcement_->source_route = route;
      announcement_->should_withdraw |= query.should_withdraw();
      announcement_->announcing_mode =
          query.should_announce_backup() ? PortMode::kBackup : PortMode::kAnnouncing;
      announcement_->lease_end =
          std::max(announcement_->lease_end,
                   compute_target_lease_end(query.state_sent_at_ns(), location.address, now));
    }
  }
  send_state(route, move_id, now);
}

void AttachmentRole::end_announcement(Time now) {
  const std::optional<RouteAnnouncement> announcement = std::exchange(announcement_, std::nullopt);
  for (Bytes records = announcement.has_value() ? announcement->held_records : Bytes();
       !records.empty();) {
    const Bytes frame = take_record(records);
    if (!context_.is_active()) {
      context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
    } else if (ingress_.filter_frame(frame, now)) {
      // hold_frame() has admitted it, whatever the backlog of the source.
      ingress_.record_pause({announcement->first_arrival, now});
      ingress_.queue_frame(frame, now);
    }
  }
}

void AttachmentRole::hold_frame(Bytes frame, Time now) {
  if (!announcement_.has_value()) {
    context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  } else if (announcement_->held_records.size() > get_retention_limit(context_.limits)) {
    context_.counters.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
  } else {
    if (announcement_->held_records.empty()) {
      announcement_->is_ingress_notice_due = true;
      announcement_->first_arrival = now;
    }
    append_record(announcement_->held_records, frame);
  }
}

void AttachmentRole::run_announcement(Time now) {
  if (!announcement_.has_value()) {
    return;
  }
  announcement_->is_expired = now > announcement_->lease_end + 2 * kAddressLifetime;
  // No update reports the end of a route trial.
  const bool is_aborted =
      is_route_trial(announcement_->move_id)
          ? announcement_->is_expired
          : attachment_.version_ >= announcement_->version && move_id_ != announcement_->move_id;
  if (is_aborted || slice_.forwarding.get_location(id_).view != announcement_->source_view) {
    end_announcement(now);
  } else if (std::exchange(announcement_->is_ingress_notice_due, false)) {
    send_state(announcement_->source_route, announcement_->move_id, now);
  }
}

Address AttachmentRole::get_move_peer() const {
  if (unconfirmed_handoff_.has_value()) {
    return unconfirmed_handoff_->target;
  }
  if (is_fetching()) {
    return predecessor_;
  }
  return move_.has_value() && move_->is_announcing()
             ? Address{move_->get_request().target().address()}
             : Address{};
}

void AttachmentRole::handle_state(const GatewayMessage& message, Time now) {
  if (Address{message.origin()} == get_move_peer()) {
    move_peer_monitor_.handle_answer();
    if (is_fetching() && message.state().move_id() == received_move_id_ &&
        message.state().lacks_link()) {
      replace_partner();
    }
  }
  if (move_.has_value() && message.state().move_id() == move_->get_request().id()) {
    move_->handle_state(message);
    move_->set_min_path_mtu(context_.host.get_min_path_mtu(id_));
    if (move_->get_stage() <= AttachmentMove::Stage::kAnnouncing) {
      ping_remote({message.state().move_id(), false});
    }
    const PortState port = context_.get_port_state();
    if (message.state().lacks_tenant_path() || message.state().lacks_bgp_session() ||
        message.state().path().underlay_mtu() < port.required_mtu ||
        now < port.remote_queue_expiry) {
      request_path_proof(message.state().move_id(), now);
    }
  } else if (unconfirmed_handoff_.has_value() &&
             message.state().move_id() == unconfirmed_handoff_->message.handoff().move_id()) {
    PendingHandoff& pending = *unconfirmed_handoff_;
    const size_t size = message.state().neighbors_size();
    if (message.state().token() != pending.message.handoff().token()) {
      replace_partner();
    } else if (size > pending.acked_size && size < pending.neighbors.size()) {
      pending.acked_size = size;
      retry_ = size >= pending.sent_size ? RetryTimer() : retry_;
    }
  }
}

void AttachmentRole::replace_partner() {
  if (unconfirmed_handoff_.has_value()) {
    // The target may still accept it, so only a reset of the link is safe.
    abandoned_handoff_ = std::exchange(unconfirmed_handoff_, std::nullopt);
    retry_ = {};
  } else if (is_fetching()) {
    takeover_move_id_ = received_move_id_;
    finish_fetch();
  } else if (move_.has_value() && move_->is_announcing()) {
    move_->replace_target("is unreachable");
  }
}

Time AttachmentRole::run_move(Time now) {
  if (!move_.has_value() || attachment_.drain_.has_local_state() || is_fetching() ||
      !is_handoff_confirmed()) {
    return kNever;
  }
  // The first query makes the target ping, and this gateway must already watch for the reply.
  if (const uint64_t move_id = move_->get_request().id(); move_id != echo_move_id_) {
    ping_remote({move_id, false});
  }
  std::optional<RoutedInterface>& interface = context_.interface;
  const AttachmentMove::Stage stage = move_->get_stage();
  const PortState port = context_.get_port_state();
  if (has_route_trial() && port.underlay_error.empty()) {
    move_->cancel_move();
  }
  const bool may_share_route = stage == AttachmentMove::Stage::kAnnouncing &&
                               move_->get_target_state().has_held_ingress() &&
                               !context_.host.has_route_left(id_);
  Time deadline =
      move_->run({.port = port,
                  .has_unwritten_frames = interface.has_value() && !interface->get_output().empty(),
                  .has_path_proof = has_path_proof(port, move_->get_request().id()),
                  .may_share_route = may_share_route,
                  .path = build_source_path(port),
                  .primary = get_primary(),
                  .traffic = traffic_},
                 now);
  if (!is_floating() && move_->get_stage() == AttachmentMove::Stage::kDraining) {
    ingress_.credit_pause({move_->get_stage_start(), now});
    // No frame is written behind the stop record, so the slice's queues need their reserve.
    slice_.moves.report_move();
    deadline = std::min(deadline, now + kMaxRetryInterval);
  }
  context_.is_report_due |= move_->get_stage() != stage;
  if (const uint64_t move_id = move_->get_request().id(); move_->has_replaced_target()) {
    context_.is_report_due |= std::exchange(takeover_move_id_, move_id) != move_id;
  }
  if (move_->get_stage() == AttachmentMove::Stage::kReady) {
    if (has_route_trial()) {
      return finish_route_trial(now);
    }
    start_handoff(now);
  } else if (move_->get_stage() == AttachmentMove::Stage::kRefused) {
    next_move_request_time_ = now + kMoveRequestInterval;
    refused_targets_.insert(Address{move_->get_request().target().address()});
    if (has_route_trial()) {
      move_.reset();
      follow_move_request(attachment_.last_update_);
      return now;
    }
  }
  return deadline;
}

Time AttachmentRole::finish_route_trial(Time now) {
  // The takeover discards the link's ingress.
  const Time deadline = move_->get_stage_start() + kPortDrainTimeout;
  if (!get_link().get_sender().is_drained() && now < deadline) {
    return deadline;
  }
  takeover_holddown_end_ = now + kMaxGatewayLeaseTime;
  abandon_link();
  return now;
}

void AttachmentRole::start_handoff(Time now) {
  const GatewayMessage::State target_state = move_->get_target_state();
  PendingHandoff pending{.target = {move_->get_request().target().address()}, .start_time = now};
  proto::SavedAttachment saved;
  attachment_.save_tenant_state(saved);
  pending.neighbors = saved.SerializeAsString();
  // Its waiting frames must not count as drops.
  context_.interface.reset();
  GatewayMessage::Handoff& handoff = *pending.message.mutable_handoff();
  handoff.set_token(target_state.token());
  handoff.set_state_sent_at_ns(target_state.sent_at_ns());
  handoff.set_move_id(move_->get_request().id());
  former_link_ = step_down();
  // Releases the tenant's last frames.
  former_link_->get_sender().release_output(former_link_->get_sender().get_cursor());
  former_link_->stop_acknowledging();
  const LinkEnd& end = former_link_->get_end();
  handoff.set_version(attachment_.port_version_);
  handoff.mutable_port()->set_link_id(end.link_id);
  handoff.mutable_port()->set_peer_id(end.peer_id);
  *handoff.mutable_link() =
      build_link_status(slice_.forwarding, end, former_link_->get_admission());
  handoff.set_fence_version(former_link_->get_admission().fence.version);
  handoff.set_egress_cursor(former_link_->get_receiver().get_cursor());
  handoff.set_ingress_begin(former_link_->get_sender().get_queue().get_begin());
  handoff.set_ingress_committed(former_link_->get_sender().get_peer_committed());
  handoff.set_ingress_end(former_link_->get_sender().get_cursor());
  const View vswitch_view = slice_.forwarding.get_location(end.peer_id).view;
  GatewayMessage::AbandonedHandoff& report = pending.report;
  report.set_link_id(end.link_id);
  report.set_epoch(end.view.epoch);
  report.set_term(end.view.term);
  report.set_egress_cursor(handoff.egress_cursor());
  report.set_vswitch_epoch(vswitch_view.epoch);
  report.set_vswitch_term(vswitch_view.term);
  report.set_vswitch_generation(end.peer_generation);
  unconfirmed_handoff_ = std::move(pending);
}

void AttachmentRole::send_handoff() {
  PendingHandoff& pending = *unconfirmed_handoff_;
  const GatewayRoute route{id_, pending.target,
                           choose_relay(pending.attempt_count++, get_primary())};
  GatewayMessage::Handoff& handoff = *pending.message.mutable_handoff();
  handoff.set_neighbors_size(pending.neighbors.size());
  if (former_link_ != nullptr) {
    handoff.set_stream_clock_ns(
        (slice_.local.outbox.get_time() + former_link_->get_sender().get_clock_offset()).count());
  }
  pending.sent_size = pending.acked_size;
  do {
    handoff.set_neighbors_offset(pending.sent_size);
    handoff.set_neighbors(pending.neighbors.substr(pending.sent_size, kNeighborsPartSize));
    pending.sent_size += handoff.neighbors().size();
    send_gateway_message(slice_, id_, route, pending.message);
  } while (pending.sent_size <
           std::min(pending.neighbors.size(), pending.acked_size + kNeighborsWindowSize));
}

bool AttachmentRole::receive_neighbors(const GatewayMessage::Handoff& handoff) {
  if (std::exchange(received_move_id_, handoff.move_id()) != handoff.move_id()) {
    received_neighbors_.clear();
  }
  if (handoff.neighbors_offset() == received_neighbors_.size()) {
    received_neighbors_ += handoff.neighbors();
  }
  return received_neighbors_.size() >= handoff.neighbors_size();
}

void AttachmentRole::accept_handoff(const GatewayMessage& message, Time now) {
  const GatewayMessage::Handoff& handoff = message.handoff();
  const View view{message.location().epoch(), Term{message.location().term()} + 1};
  if (handoff.token() != token_ || !attachment_.may_start_view(view) ||
      std::max(handoff.egress_cursor(), handoff.ingress_end()) > kMaxStreamOffset ||
      handoff.ingress_begin() > handoff.ingress_end() ||
      handoff.ingress_end() - handoff.ingress_begin() > kMaxRetainedBytes ||
      !receive_neighbors(handoff)) {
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
  context_.links.take_links();
  context_.links.adopt_link(
      std::make_unique<Link>(slice_, context_.counters, end,
                             PeerAdmission{{handoff.fence_version(), link.fence_epoch()},
                                           {link.accepted_epoch(), link.accepted_term()}},
                             handoff.egress_cursor(), ingress));
  get_link().get_sender().inherit_peer_committed(handoff.ingress_committed());
  if (handoff.has_stream_clock_ns()) {
    get_link().get_sender().set_clock_offset(
        std::clamp(Time(handoff.stream_clock_ns()), Time{}, kMaxStreamClock) +
        slice_.estimate_rtt(Address{message.origin()}) / 2 - now);
  }
  attachment_.start_view(view, end.generation);
  // A request for the client may have left at the same time, with the former view.
  handoff_confirmation_.require_reply(-now);
  if (now >= compute_target_lease_end(handoff.state_sent_at_ns(), Address{message.origin()}, now)) {
    confirmation_.require_reply(-now);
  }
  if (!is_floating() && proof_move_id_ == handoff.move_id()) {
    ingress_.credit_pause({proof_request_time_, now});
  }

  fetcher_ = std::make_unique<RangeClient>(transfers_, ingress, LogPrefix{}, context_.task);
  fetched_stream_ = end.get_output_id();
  predecessor_ = Address{message.origin()};
  if (proto::SavedAttachment saved; saved.ParseFromString(std::exchange(received_neighbors_, {}))) {
    attachment_.restore_tenant_state(saved, now);
  }
  end_announcement(now);
}

void AttachmentRole::finish_fetch() {
  get_link().get_sender().set_hole_state(HoleState::kAbandoned);
  fetcher_.reset();
  context_.is_report_due = true;
}

Time AttachmentRole::report_lost_ingress(Time now) {
  if (!context_.is_active() || get_link().get_sender().get_queue().get_holes().empty()) {
    return kNever;
  }
  if (now >= next_loss_report_time_) {
    next_loss_report_time_ = now + kMaxRetryInterval;
    GatewayMessage message;
    message.mutable_suspicion()->set_suspect(predecessor_.value);
    send_gateway_message(slice_, id_, {attachment_.end_.peer_id, get_primary()}, message);
  }
  return next_loss_report_time_;
}

Time AttachmentRole::query_predecessor(Time now) {
  if (slice_.local.monitor.get_state(predecessor_) != PathState::kUnreachable) {
    return kNever;
  }
  if (now >= next_predecessor_query_time_) {
    next_predecessor_query_time_ = now + kMaxRetryInterval;
    GatewayMessage message;
    message.mutable_query()->set_move_id(received_move_id_);
    // No proof of the tenant's path is needed.
    message.mutable_query()->set_source_lacks_client(true);
    send_gateway_message(slice_, id_, {id_, predecessor_, get_primary()}, message);
  }
  return next_predecessor_query_time_;
}

// The source also sends its ingress to the vswitch, so the holes are freed even without a path to
// it. It has nothing more only after a crash.
Time AttachmentRole::run_fetcher(Time now) {
  if (!is_fetching()) {
    // That report would restart the delay of a verdict on the next partner.
    return get_move_peer() == Address{} ? report_lost_ingress(now) : kNever;
  }
  const Time deadline = fetcher_->run(fetched_stream_, predecessor_, now);
  if (fetcher_->is_exhausted() || get_link().get_sender().get_queue().get_holes().empty()) {
    finish_fetch();
    return deadline;
  }
  return std::min(deadline, query_predecessor(now));
}

}  // namespace zinnia
