#include "gateway/core/attachment.h"

#include "gateway/core/attachment_role.h"
#include "gateway/core/control_frame.h"
#include "gateway/core/vxlan_lane.h"
#include "gateway/protocol/records.h"
#include "link/move_meter.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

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

// An assignment is subject to the PeerAdmission of its link. It has no view, but follows a
// redirect, so that of the known primary applies.
bool accept_assignment_sender(const ForwardingTable& forwarding, const AttachmentLinks& links,
                              const proto::GatewayMessage& message) {
  const EndpointId vswitch_id = message.lane_assignment().vswitch_id();
  const size_t index = links.find_index(vswitch_id);
  const Location primary = forwarding.get_location(vswitch_id);
  if (index == links.size() || primary.address.value != message.origin() ||
      primary.view.epoch < links[index].get_admission().fence.epoch) {
    return false;
  }
  links[index].accept_view(primary.view);
  return true;
}

}  // namespace

Attachment::Attachment(SliceContext& slice, RangeFetches& transfers, EndpointId id,
                       EndpointCounters& counters, PacketCaptures& captures, PortHost& host,
                       AnycastRoutes& routes, proto::SwitchMessage& report)
    : slice_(slice),
      transfers_(transfers),
      id_(id),
      counters_(counters),
      host_(host),
      routes_(routes),
      report_(report),
      end_{.id = id},
      links_(slice, counters),
      captures_(captures),
      task_(
          slice.local.scheduler, Priority::kForeground, [this](Time now) { return run(now); },
          &slice.tasks) {}

Attachment::~Attachment() {
  drop_held_ingress();
  close_port();
  report_move();
}

void Attachment::apply_update(const proto::AttachmentUpdate& update) {
  // A controller replica that is behind may send the same version with an earlier fence.
  const uint64_t drain_fence = std::max(last_update_.drain_fence(), update.drain_fence());
  last_update_ = update;
  last_update_.set_drain_fence(drain_fence);
  const bool is_first_update = version_ == 0;
  is_report_due_ |= std::exchange(version_, update.version()) != update.version();
  if (update.spec().SerializeAsString() != spec_.SerializeAsString()) {
    const std::string& listen = update.spec().stream().listen();
    const bool is_alias = listen != spec_.stream().listen() && host_.is_socket_alias(id_, listen);
    if (serialize_port(update.spec(), is_alias) != serialize_port(spec_, is_alias)) {
      close_port();
    }
    spec_ = update.spec();
    host_.update_attachment(id_, spec_);
    has_kernel_port_ = spec_.has_tap() || spec_.has_vxlan();
    // A queue keeps its target, and without one the next frames would overtake it.
    if (const Duration delay = get_queue_delay_ms(spec_) * 1ms;
        std::exchange(queue_delay_, delay) != delay) {
      flush_scheduled_ingress();
    }
    policer_.set_priority_class(queue_delay_ != Duration{});
    update_routing();
  }
  if (update.limits().SerializeAsString() != limits_.SerializeAsString()) {
    update_limits(update.limits(), is_first_update);
  }
  update_lane(update);
  if (!is_movable(spec_) || lane_ != nullptr) {
    role_.reset();
  } else if (role_ == nullptr) {
    role_ = std::make_unique<AttachmentRole>(*this, transfers_, version_);
  }
  set_port(update.port(), version_);
  const View view{update.epoch(), update.term()};
  if (role_ == nullptr
          ? lane_ == nullptr
          : (!update.is_observed() && may_start_view(view) &&
             std::ranges::equal(view_string(update.incarnation()), slice_.local.incarnation))) {
    start_view(view, update.generation());
  } else if (is_active() || lane_ != nullptr) {
    update_links();
  }
  if (role_ != nullptr) {
    role_->follow_location();
    role_->apply_update(update);
  }
  update_move_meter(update);
  task_.wake();
}

void Attachment::set_port(const proto::Port& port, uint64_t version) {
  if (version >= port_version_) {
    port_version_ = version;
    end_.link_id = port.link_id();
    end_.peer_id = port.peer_id();
  }
}

bool Attachment::may_start_view(const View& view) const {
  return view > end_.view && view >= slice_.forwarding.get_location(id_).view;
}

void Attachment::start_view(const View& view, uint32_t generation) {
  end_.view = view;
  end_.generation = generation;
  update_links();
  if (role_ != nullptr) {
    role_->handle_activation();
  }
  if (!interface_.has_value()) {
    update_routing();
  }
}

LinkPointers Attachment::take_links() {
  flush_scheduled_ingress();
  drop_held_ingress();
  if (interface_.has_value()) {
    interface_->get_neighbors().drop_waiting_frames();
    // The gateway's own announcements, requests and replies are not the tenant's loss.
    for (Bytes records = interface_->get_output(); !records.empty();) {
      if (const Bytes frame = take_record(records);
          (frame[0] & 1) == 0 && !is_control_frame(frame)) {
        counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
      }
    }
    interface_.reset();
  }
  is_report_due_ = true;
  return links_.take_links();
}

LinkEnd Attachment::build_link_end() const {
  return lane_ != nullptr ? lane_->build_link_end(end_) : end_;
}

// A handoff and a takeover pass on one link, and validation refuses shards beside them.
const proto::EndpointGroup& Attachment::get_shards() const {
  return role_ != nullptr ? proto::EndpointGroup::default_instance()
                          : slice_.forwarding.get_group(end_.peer_id);
}

void Attachment::update_links() {
  const Time now = slice_.local.outbox.get_time();
  std::vector<FlowQueues::Frame> rerouted = take_rerouted_ingress(now);
  is_report_due_ = true;
  links_.update_links(build_link_end(), get_shards(), limits_);
  add_rerouted_ingress(std::move(rerouted), now);
  if (lane_ != nullptr) {
    if (vxlan_lane_ != nullptr) {
      vxlan_lane_->set_transfer(get_shards().has_transfer());
    }
    lane_->follow_links();
    if (!interface_.has_value()) {
      update_routing();
    }
  }
}

std::optional<RangeSource> Attachment::find_outputs(const LinkStreamId& stream) const {
  if (role_ != nullptr && role_->is_fetching()) {
    return std::nullopt;
  }
  const Link* link = is_active() ? links_.find_link(stream.link_id) : role_->get_former_link();
  return link != nullptr && link->get_end().get_output_id() == stream
             ? link->get_sender().get_range_source()
             : RangeSource{};
}

void Attachment::update_routing() {
  // The controller has validated the specification.
  RoutingConfig config = parse_routing_config(spec_, id_).value_or(RoutingConfig{});
  if (config.addresses.empty() && interface_.has_value()) {
    interface_->get_neighbors().drop_waiting_frames();
  }
  // The link no longer has the routed output, so the interface stays until that is written.
  const bool has_output = interface_.has_value() && !interface_->get_output().empty();
  if ((config.addresses.empty() && !has_output) || !is_active()) {
    interface_.reset();
    return;
  }
  if (interface_.has_value()) {
    interface_->set_config(std::move(config));
  } else {
    interface_.emplace(std::move(config), counters_.drops);
  }
  if (vxlan_lane_ != nullptr) {
    interface_->set_binding_handler(
        std::bind_front(&SharedTenantState::share_binding, &vxlan_lane_->get_tenant_state()));
  }
  if (is_open_) {
    interface_->announce_addresses();
  }
}

void Attachment::handle_forwarding_change(EndpointId endpoint_id) {
  if (endpoint_id == end_.peer_id || endpoint_id == id_ ||
      links_.find_index(endpoint_id) < links_.size()) {
    has_peer_change_ = true;
    task_.wake();
  }
}

void Attachment::handle_link_message(const LinkMessage& message, Time now) {
  if (!is_active()) {
    role_->handle_link_message(message, now);
  } else if (Link* link = links_.find_link(message.header.link_id)) {
    link->handle_message(message, now);
    if (std::holds_alternative<WatermarkQuery>(message.content)) {
      link->answer_watermark_query({get_watermark(link->get_sender(), now)});
    }
  }
  task_.wake();
}

void Attachment::handle_gateway_message(const proto::GatewayMessage& message, Time now) {
  if (message.has_restart_notice_reply()) {
    restart_announcement_.handle_reply(message);
  } else if (role_ != nullptr) {
    role_->handle_message(message, now);
    task_.wake();
  } else if (lane_ != nullptr && message.has_lane_assignment()) {
    if (accept_assignment_sender(slice_.forwarding, links_, message)) {
      lane_->handle_assignment(message.lane_assignment(), now);
      follow_lane_session();
      task_.wake();
    }
  } else if (vxlan_lane_ != nullptr && message.has_lane_segment()) {
    vxlan_lane_->handle_message(message, now);
    task_.wake();
  } else if (lane_ != nullptr && message.has_lane_usage()) {
    policer_.charge_usage({message.lane_usage().packet_count(), message.lane_usage().byte_count()},
                          now);
  }
}

Time Attachment::run_links(Time now) {
  if (vxlan_lane_ != nullptr) {
    vxlan_lane_->enforce_leases(now);
  }
  if (interface_.has_value()) {
    check_port_backlog(now);
    interface_->run_timers(now);
  }
  is_egress_blocked_ &= now < egress_retry_time_;
  const bool has_more_egress =
      (role_ == nullptr || role_->may_write_frames(now)) && write_egress(now);
  const Time neighbor_deadline =
      interface_.has_value()
          ? std::min(interface_->get_deadline(),
                     neighbor_wait_end_.has_value() ? next_backlog_check_time_ : kNever)
          : kNever;
  release_scheduled_ingress(now);
  const Time link_deadline = links_.transmit_links(now);
  is_report_due_ |= links_.take_status_change();
  return has_more_egress || std::ranges::any_of(ingress_queues_, &IngressQueue::can_release_frames)
             ? now
             : std::min({link_deadline, neighbor_deadline,
                         is_egress_blocked_ ? egress_retry_time_ : kNever});
}

Time Attachment::run(Time now) {
  const Time open_deadline = open_port(now);
  if (std::exchange(has_peer_change_, false)) {
    is_report_due_ = true;
    if (role_ != nullptr) {
      role_->follow_location();
    }
    if (is_active()) {
      update_links();
    }
  }
  if (!ingress_queues_.empty() && !may_schedule_ingress()) {
    flush_scheduled_ingress();
  }
  const Time role_deadline = role_ != nullptr ? role_->run(now) : kNever;
  const Time link_deadline = is_active() ? run_links(now) : kNever;
  const Time lane_deadline = lane_ != nullptr ? run_lane(now) : kNever;
  const Time drain_deadline = drain_ != nullptr ? run_drain(now) : kNever;
  const Time limits_deadline = limits_update_time_ != kNever ? apply_lowered_limits(now) : kNever;
  measure_move_pause(now);
  restart_announcement_.send_due_notice(slice_, links_, now);
  const uint64_t keys_version = slice_.cipher.get_keys_version();
  is_report_due_ |= std::exchange(reported_keys_version_, keys_version) != keys_version;
  if (std::exchange(is_report_due_, false)) {
    *report_.add_attachments() = build_status();
    links_.watch_peers(end_.peer_id);
  }
  return std::min({open_deadline, drain_deadline, role_deadline, link_deadline, lane_deadline,
                   limits_deadline});
}

proto::AttachmentStatus Attachment::build_status() const {
  proto::AttachmentStatus status;
  status.set_attachment_id(id_);
  status.set_slice_id(slice_.cipher.get_slice_id());
  status.set_version(version_);
  status.set_slice_name(last_update_.slice_name());
  status.set_slice_generation(last_update_.slice_generation());
  status.set_home_gateway(last_update_.home_gateway());
  *status.mutable_spec() = spec_;
  if (is_active()) {
    links_.add_status(status);
    status.set_epoch(end_.view.epoch);
    status.set_term(end_.view.term);
    status.set_generation(end_.generation);
  }
  if (role_ != nullptr) {
    role_->add_status(status);
  }
  add_drains(status);
  status.set_keys_version(slice_.cipher.get_keys_version());
  status.set_error(open_error_);
  if (lane_ != nullptr) {
    lane_->add_status(status);
  }
  return status;
}

void Attachment::list_hot_members(WorkingSet& set) const {
  set.add_members(*this, id_);
  set.add_members(role_, last_ingress_time_);
  set.add_members(policer_, task_);
  set.add_range(&counters_, offsetof(EndpointCounters, drops));
  links_.list_hot_members(set);
}

}  // namespace zinnia
