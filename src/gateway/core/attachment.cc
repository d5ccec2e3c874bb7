#include "gateway/core/attachment.h"

#include "gateway/core/attachment_role.h"
#include "gateway/core/control_frame.h"
#include "gateway/core/lane_kind.h"
#include "gateway/protocol/records.h"
#include "link/move_meter.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

constexpr Duration kOpenRetryInterval = 1s;

// The part of `spec` that identifies the port. A change of the rest must not reopen it.
std::string serialize_port(proto::AttachmentSpec spec, bool omits_socket_path) {
  spec.clear_name();
  spec.clear_addresses();
  spec.clear_next_hops();
  spec.clear_proxy_prefixes();
  spec.clear_mac_address();
  spec.clear_mtu();
  spec.clear_queue_delay_ms();
  // An absent key equals its default, and a key of a later release has no effect here.
  spec.set_all_active(spec.all_active());
  spec.DiscardUnknownFields();
  spec.set_site(is_movable(spec) ? "any" : "");
  spec.clear_gateways();
  if (spec.has_stream()) {
    spec.mutable_stream()->clear_peers();
    if (omits_socket_path) {
      spec.mutable_stream()->clear_listen();
    }
  } else if (spec.has_vxlan()) {
    spec.mutable_vxlan()->clear_mtu();
  }
  return spec.SerializeAsString();
}

}  // namespace

Attachment::Attachment(SliceContext& slice, RangeFetches& transfers, EndpointId id,
                       EndpointCounters& counters, PacketCaptures& captures, PortHost& host,
                       AnycastRoutes& routes, proto::SwitchMessage& report)
    : transfers_(transfers),
      routes_(routes),
      report_(report),
      end_{.id = id},
      task_(
          slice.local.scheduler, Priority::kForeground,
          [this](Time now) { return run_control(now); }, &slice.account),
      context_{.slice = slice,
               .id = id,
               .counters = counters,
               .host = host,
               .captures = captures,
               .task = task_,
               .kind = &fixed_kind_},
      turn_(slice.local.scheduler, Priority::kForeground,
            bind_work<&Attachment::run_turn, &Attachment::has_due_turn, &Attachment::check_state>(
                *this),
            &slice.account) {}

Attachment::~Attachment() {
  drain_.drop_held_frames();
  close_port();
  report_move();
}

void Attachment::apply_update(const proto::AttachmentUpdate& update) {
  // A controller replica that is behind may send the same version with an earlier fence.
  const uint64_t drain_fence = std::max(last_update_.drain_fence(), update.drain_fence());
  last_update_ = update;
  last_update_.set_drain_fence(drain_fence);
  const bool is_first_update = version_ == 0;
  context_.is_report_due |= std::exchange(version_, update.version()) != update.version();
  if (update.spec().SerializeAsString() != context_.spec.SerializeAsString()) {
    const std::string& listen = update.spec().stream().listen();
    const bool is_alias = listen != context_.spec.stream().listen() &&
                          context_.host.is_socket_alias(context_.id, listen);
    if (serialize_port(update.spec(), is_alias) != serialize_port(context_.spec, is_alias)) {
      close_port();
    }
    context_.spec = update.spec();
    context_.host.update_attachment(context_.id, context_.spec);
    context_.has_kernel_port = context_.spec.has_tap() || context_.spec.has_vxlan();
    ingress_.set_queue_delay(get_queue_delay_ms(context_.spec) * 1ms);
    update_routing();
  }
  if (update.limits().SerializeAsString() != context_.limits.SerializeAsString()) {
    context_.limits = update.limits();
    ingress_.update_limits(is_first_update);
  }
  commitment_ = update.port().commitment();
  select_kind(update);
  set_port(update.port(), version_);
  context_.kind->apply_update(update);
  update_move_meter(update);
  task_.wake();
}

void Attachment::set_kind(std::unique_ptr<AttachmentKind> kind) {
  context_.kind = kind != nullptr ? kind.get() : &fixed_kind_;
  other_kind_ = std::move(kind);
}

void Attachment::select_kind(const proto::AttachmentUpdate& update) {
  using enum AttachmentKind::Type;
  const proto::EndpointGroup::Member* lane = find_lane(update, context_.slice.local.incarnation);
  if (lane != nullptr ? !has_lane(lane->endpoint_id()) : context_.kind->get_type() == kLane) {
    close_port();
    for (const auto& link : take_links()) {
      link->get_sender().count_reset_drops();
    }
    end_.view = {};
    end_.generation = 0;
    set_kind(lane != nullptr ? LaneKind::create_kind(*this, routes_, *lane) : nullptr);
  }
  if (lane == nullptr && is_movable(context_.spec) != (context_.kind->get_type() == kMovable)) {
    set_kind(is_movable(context_.spec)
                 ? std::make_unique<AttachmentRole>(*this, transfers_, version_)
                 : nullptr);
  }
}

void Attachment::set_port(const proto::Port& port, uint64_t version) {
  if (version >= port_version_) {
    port_version_ = version;
    end_.link_id = port.link_id();
    end_.peer_id = port.peer_id();
  }
}

bool Attachment::may_start_view(const View& view) const {
  return view > end_.view && view >= context_.slice.forwarding.get_location(context_.id).view;
}

void Attachment::start_view(const View& view, uint32_t generation) {
  end_.view = view;
  end_.generation = generation;
  update_links();
  context_.kind->handle_activation();
  if (!context_.interface.has_value()) {
    update_routing();
  }
}

LinkPointers Attachment::take_links() {
  ingress_.flush_scheduled_frames();
  drain_.drop_held_frames();
  if (context_.interface.has_value()) {
    context_.interface->get_neighbors().drop_waiting_frames();
    // The gateway's own announcements, requests and replies are not the tenant's loss.
    for (Bytes records = context_.interface->get_output(); !records.empty();) {
      if (const Bytes frame = take_record(records);
          (frame[0] & 1) == 0 && !is_control_frame(frame)) {
        context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
      }
    }
    context_.interface.reset();
  }
  context_.is_report_due = true;
  return context_.links.take_links();
}

// A handoff and a takeover pass on one link, and validation refuses shards beside them.
const proto::EndpointGroup& Attachment::get_shards() const {
  return context_.kind->get_type() == AttachmentKind::Type::kMovable
             ? proto::EndpointGroup::default_instance()
             : context_.slice.forwarding.get_group(end_.peer_id);
}

void Attachment::update_links() {
  const Time now = context_.slice.local.outbox.get_time();
  std::vector<FlowQueues::Frame> rerouted =
      ingress_.take_rerouted_frames(build_link_end(), get_shards(), now);
  context_.is_report_due = true;
  context_.links.update_links(build_link_end(), get_shards(), context_.limits);
  for (const auto& link : context_.links) {
    link->set_commitment(commitment_);
  }
  ingress_.add_rerouted_frames(std::move(rerouted), get_shards(), now);
  context_.kind->follow_links();
}

void Attachment::update_routing() {
  // The controller has validated the specification.
  RoutingConfig config = parse_routing_config(context_.spec, context_.id).value_or(RoutingConfig{});
  if (config.addresses.empty() && context_.interface.has_value()) {
    context_.interface->get_neighbors().drop_waiting_frames();
  }
  // The link no longer has the routed output, so the interface stays until that is written.
  const bool has_output =
      context_.interface.has_value() && !context_.interface->get_output().empty();
  if ((config.addresses.empty() && !has_output) || !context_.is_active()) {
    context_.interface.reset();
    return;
  }
  if (context_.interface.has_value()) {
    context_.interface->set_config(std::move(config));
  } else {
    context_.interface.emplace(std::move(config), context_.counters.drops);
  }
  context_.kind->follow_interface(*context_.interface);
  if (context_.is_port_open) {
    context_.interface->announce_addresses();
  }
}

void Attachment::handle_forwarding_change(EndpointId endpoint_id) {
  if (endpoint_id == end_.peer_id || endpoint_id == context_.id ||
      context_.links.find_index(endpoint_id) < context_.links.size()) {
    has_peer_change_ = true;
    task_.wake();
  }
}

void Attachment::resume_egress() {
  context_.kind->handle_port_change();
  update_port_error(open_error_);
  egress_.unblock_port();
  task_.wake();
}

void Attachment::reopen_port() {
  context_.is_port_open = false;
  // The host may replace the port, which then never reports that it has room.
  egress_.unblock_port();
  next_open_time_ = Time::min();
  task_.wake();
}

void Attachment::close_port() {
  if (std::exchange(needs_close_, false)) {
    context_.host.close_attachment(context_.id);
  }
  context_.kind->handle_port_closed();
  context_.is_port_open = false;
  egress_.unblock_port();
  next_open_time_ = Time::min();
}

void Attachment::update_port_error(std::string error) {
  if (context_.is_port_open && context_.spec.has_vxlan()) {
    const PortState port = context_.get_port_state();
    error = port.is_flushing ? kPortOpeningMessage : port.underlay_error;
    if (const std::string_view blocker = context_.kind->follow_vxlan_port(port); !blocker.empty()) {
      error = blocker;
    }
  }
  context_.is_report_due |= std::exchange(open_error_, error) != error;
}

Time Attachment::open_port(Time now) {
  if (!context_.is_port_open && now >= next_open_time_) {
    const absl::Status status = context_.host.open_attachment(context_.id, context_.spec);
    needs_close_ = true;
    context_.is_port_open = status.ok();
    context_.kind->handle_port_opened();
    if (context_.is_port_open && context_.interface.has_value()) {
      context_.interface->announce_addresses();
    }
    update_port_error(std::string(status.message()));
    next_open_time_ = now + kOpenRetryInterval;
  }
  return context_.is_port_open ? kNever : next_open_time_;
}

void Attachment::handle_gateway_message(const proto::GatewayMessage& message, Time now) {
  if (message.has_restart_notice_reply()) {
    restart_announcement_.handle_reply(message);
  } else {
    context_.kind->handle_message(message, now);
  }
}

Time Attachment::compute_poll_time() const {
  return drain_.is_active() || context_.links.awaits_barrier() || ingress_.has_former_limits() ||
                 move_meter_ != nullptr
             ? Time::min()
             : context_.kind->get_poll_time();
}

Time Attachment::run_control(Time now) {
  Time deadline = open_port(now);
  if (std::exchange(has_peer_change_, false)) {
    context_.is_report_due = true;
    context_.kind->follow_location();
    if (context_.is_active()) {
      update_links();
    }
  }
  if (ingress_.has_queues() && !ingress_.may_schedule_frames()) {
    ingress_.flush_scheduled_frames();
  }
  deadline = std::min(deadline, context_.kind->run_first_steps(now));
  deadline = std::min(deadline, move_packets(now));
  turn_.set_deadline(kNever);
  deadline = std::min(deadline, context_.kind->run_last_steps(now));
  if (drain_.is_active()) {
    deadline = std::min(deadline, drain_.advance_drain(last_update_.drain_fence(), now));
  }
  if (ingress_.has_former_limits()) {
    deadline = std::min(deadline, ingress_.apply_lowered_limits(now));
  }
  context_.links.release_cursors();
  if (move_meter_ != nullptr) {
    move_meter_->set_paused(context_.kind->is_paused(now), now);
  }
  restart_announcement_.send_due_notice(context_.slice, context_.links, now);
  const uint64_t keys_version = context_.slice.cipher.get_keys_version();
  context_.is_report_due |= std::exchange(reported_keys_version_, keys_version) != keys_version;
  context_.is_report_due |= context_.links.update_status();
  if (std::exchange(context_.is_report_due, false)) {
    *report_.add_attachments() = build_status();
    context_.links.watch_peers(end_.peer_id);
  }
  poll_time_ = compute_poll_time();
  return deadline;
}

proto::AttachmentStatus Attachment::build_status() const {
  proto::AttachmentStatus status;
  status.set_attachment_id(context_.id);
  status.set_slice_id(context_.slice.cipher.get_slice_id());
  status.set_version(version_);
  status.set_slice_name(last_update_.slice_name());
  status.set_slice_generation(last_update_.slice_generation());
  status.set_home_gateway(last_update_.home_gateway());
  *status.mutable_spec() = context_.spec;
  if (context_.is_active()) {
    context_.links.add_status(status);
    status.set_epoch(end_.view.epoch);
    status.set_term(end_.view.term);
    status.set_generation(end_.generation);
  }
  drain_.add_status(status);
  status.set_keys_version(context_.slice.cipher.get_keys_version());
  status.set_error(open_error_);
  context_.kind->add_status(status);
  return status;
}

}  // namespace zinnia
