#include "gateway/attachment.h"

#include "attachment/records.h"
#include "gateway/attachment_role.h"
#include "gateway/control_frame.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

constexpr Duration kOpenRetryInterval = 1s;
// Linux reports a Unix socket as writable only when three quarters of its buffer are free. The link
// of a slow reader must not look stalled until then.
constexpr Duration kEgressRetryInterval = kLinkStallTimeout / 8;
constexpr size_t kEgressBytesPerTurn = 256 * 1024;
// TAP and VXLAN cost microseconds of kernel time per frame, during which other slices wait.
constexpr size_t kKernelFramesPerTurn = 128;

constexpr Duration kBacklogCheckInterval = 20ms;

// The part of `spec` that identifies the port. A change of the rest must not reopen it.
std::string serialize_port(proto::AttachmentSpec spec) {
  spec.clear_addresses();
  spec.clear_next_hops();
  spec.clear_proxy_prefixes();
  spec.clear_mac_address();
  spec.clear_mtu();
  spec.set_site(is_movable(spec) ? "any" : "");
  spec.clear_gateways();
  if (spec.has_stream()) {
    spec.mutable_stream()->clear_peers();
  } else if (spec.has_vxlan()) {
    spec.mutable_vxlan()->clear_mtu();
  }
  return spec.SerializeAsString();
}

size_t count_records(Bytes records) {
  size_t count = 0;
  for (; !records.empty(); take_record(records)) {
    ++count;
  }
  return count;
}

}  // namespace

Attachment::Attachment(SliceContext& slice, RangeTransfers& transfers, EndpointId id,
                       EndpointCounters& counters, PacketCaptures& captures, PortHost& host,
                       proto::SwitchMessage& report)
    : slice_(slice),
      transfers_(transfers),
      id_(id),
      counters_(counters),
      host_(host),
      report_(report),
      end_{.id = id},
      captures_(captures),
      task_(
          slice.local.scheduler, Priority::kForeground, [this](Time now) { return run(now); },
          &slice.tasks) {}

Attachment::~Attachment() {
  drop_held_ingress();
  close_port();
}

void Attachment::apply_update(const proto::AttachmentUpdate& update) {
  // A controller replica that is behind may send the same version with an earlier fence.
  const uint64_t drain_fence = std::max(last_update_.drain_fence(), update.drain_fence());
  last_update_ = update;
  last_update_.set_drain_fence(drain_fence);
  is_report_due_ |= std::exchange(version_, update.version()) != update.version();
  if (update.spec().SerializeAsString() != spec_.SerializeAsString()) {
    if (serialize_port(update.spec()) != serialize_port(spec_)) {
      close_port();
    }
    spec_ = update.spec();
    host_.update_attachment(id_, spec_);
    has_kernel_port_ = spec_.has_tap() || spec_.has_vxlan();
    update_routing();
  }
  if (update.limits().SerializeAsString() != limits_.SerializeAsString()) {
    limits_ = update.limits();
    policer_.set_limits(limits_);
  }
  if (!is_movable(spec_)) {
    role_.reset();
  } else if (role_ == nullptr) {
    role_ = std::make_unique<AttachmentRole>(*this, transfers_, version_);
  }
  set_port(update.port(), version_);
  const View view{update.epoch(), update.term()};
  if (role_ == nullptr ||
      (!update.is_observed() && may_start_view(view) &&
       std::ranges::equal(view_string(update.incarnation()), slice_.local.incarnation))) {
    start_view(view, update.generation());
  } else if (link_ != nullptr) {
    update_link();
  }
  if (role_ != nullptr) {
    role_->follow_location();
    role_->apply_update(update);
  }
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
  update_link();
  if (role_ != nullptr) {
    role_->handle_activation();
  }
  if (!interface_.has_value()) {
    update_routing();
  }
}

std::unique_ptr<LinkPort> Attachment::take_link() {
  drop_held_ingress();
  if (interface_.has_value()) {
    interface_->get_neighbors().drop_waiting_frames();
    interface_.reset();
  }
  is_report_due_ = true;
  return std::move(link_);
}

void Attachment::update_link() {
  is_report_due_ = true;
  LinkEnd end = end_;
  end.peer_generation = slice_.forwarding.get_location(end.peer_id).generation;
  if (link_ != nullptr && link_->get_end().peer_id == end.peer_id) {
    // The source of a handoff may have known a later one.
    end.peer_generation = std::max(end.peer_generation, link_->get_end().peer_generation);
  }
  if (link_ == nullptr || link_->get_end().link_id != end.link_id ||
      link_->get_end().generation != end.generation ||
      link_->get_end().is_reset_by(end.peer_generation)) {
    if (link_ != nullptr) {
      link_->get_sender().count_reset_drops();
    }
    link_ = std::make_unique<LinkPort>(slice_, counters_, end, PeerAdmission{}, 0,
                                       std::make_shared<SparseQueue>(slice_.local.allocator, 0));
  }
  link_->set_end(end);
  link_->set_limits(limits_);
  link_->follow_fence();
}

std::optional<RangeSource> Attachment::find_outputs(const LinkStreamId& stream) const {
  if (role_ != nullptr && role_->is_fetching()) {
    return std::nullopt;
  }
  const LinkPort* link = link_ != nullptr ? link_.get() : role_->get_former_link();
  return link != nullptr && link->get_end().get_output_id() == stream
             ? link->get_sender().get_range_source()
             : RangeSource{};
}

void Attachment::update_routing() {
  // The controller has validated the specification.
  RoutingConfig config = parse_routing_config(spec_, id_).value_or(RoutingConfig{});
  if (config.addresses.empty() || link_ == nullptr) {
    interface_.reset();
  } else if (!interface_.has_value()) {
    interface_.emplace(std::move(config), counters_.drops);
  } else {
    interface_->set_config(std::move(config));
  }
  if (is_open_ && interface_.has_value()) {
    interface_->announce_addresses();
  }
}

void Attachment::handle_forwarding_change(EndpointId endpoint_id) {
  if (endpoint_id == end_.peer_id || endpoint_id == id_) {
    has_peer_change_ = true;
    task_.wake();
  }
}

void Attachment::handle_ingress(Bytes records, Time now) {
  task_.wake();
  last_ingress_time_ = now;
  if (link_ != nullptr) {
    link_->get_sender().get_queue().get_bytes().prefetch_tail(records.size());
  }
  captures_.record_frames(records, false, now);
  policer_.refill_tokens(now);
  for (ByteReader reader(records); !reader.is_empty();) {
    const Bytes frame = reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>()));
    ++counters_.packets_in;
    slice_.local.activity.add_packets(1, frame.size());
    counters_.bytes_in += frame.size();
    if (frame.size() < kMinPacketSize || frame.size() > kMaxPacketSize) {
      counters_.drops.count_drop(proto::DROP_REASON_MALFORMED);
      policer_.report_drop();
    } else if (!policer_.admit_frame(frame)) {
      counters_.drops.count_drop(proto::DROP_REASON_RATE_LIMIT);
    } else if (link_ == nullptr) {
      role_->hold_frame(frame, now);
    } else if (filter_ingress(frame, now)) {
      offer_ingress(frame, now);
    }
  }
}

void Attachment::offer_ingress(Bytes frame, Time now) {
  LinkSender& sender = link_->get_sender();
  if (is_ingress_held()) [[unlikely]] {
    hold_ingress(frame);
  } else if (sender.can_retain(frame.size())) [[likely]] {
    excess_control_bytes_ -=
        std::min(excess_control_bytes_, frame.size() / (kControlShareDivisor - 1));
    queue_ingress(frame, now);
  } else if (excess_control_bytes_ < kMaxExcessControlBytes && is_control_frame(frame)) {
    excess_control_bytes_ += frame.size();
    queue_ingress(frame, now);
  } else {
    sender.offer_packet(frame);
  }
}

void Attachment::queue_ingress(Bytes frame, Time now) {
  LinkSender& sender = link_->get_sender();
  if (now > sender.get_last_arrival().latest && slice_.local.writes_time_records()) {
    const Time earliest = get_earliest_arrival(now);
    sender.queue_time_record({{earliest, now + kArrivalResolution}, earliest});
  }
  sender.queue_packet(frame);
}

Time Attachment::get_earliest_arrival(Time now) const {
  return std::min(
      slice_.local.pauses.get_receipt_time(now).earliest,
      now < last_pause_.end + PauseDetector::kBacklogDuration ? last_pause_.start : now);
}

void Attachment::handle_link_message(const LinkMessage& message, Time now) {
  if (link_ == nullptr) {
    role_->handle_link_message(message, now);
  } else if (message.header.link_id == link_->get_end().link_id) {
    link_->handle_message(message, now);
    if (std::holds_alternative<WatermarkQuery>(message.content)) {
      link_->answer_watermark_query(
          {is_ingress_held() ? drain_->hold_start_time : get_earliest_arrival(now)});
    }
  }
  task_.wake();
}

void Attachment::handle_gateway_message(const proto::GatewayMessage& message, Time now) {
  if (role_ != nullptr) {
    role_->handle_message(message, now);
    task_.wake();
  }
}

void Attachment::resume_egress() {
  if (role_ != nullptr) {
    role_->handle_port_change();
  }
  update_port_error(open_error_);
  is_egress_blocked_ = false;
  task_.wake();
}

void Attachment::reopen_port() {
  is_open_ = false;
  next_open_time_ = Time::min();
  task_.wake();
}

void Attachment::close_port() {
  if (std::exchange(needs_close_, false)) {
    host_.close_attachment(id_);
  }
  is_open_ = false;
  is_egress_blocked_ = false;
  next_open_time_ = Time::min();
}

void Attachment::update_port_error(std::string error) {
  if (is_open_ && spec_.has_vxlan()) {
    const PortState port = get_port_state();
    error = port.is_flushing ? kPortOpeningMessage : port.underlay_error;
  }
  is_report_due_ |= std::exchange(open_error_, error) != error;
}

Time Attachment::open_port(Time now) {
  if (!is_open_ && now >= next_open_time_) {
    const absl::Status status = host_.open_attachment(id_, spec_);
    needs_close_ = true;
    is_open_ = status.ok();
    if (role_ != nullptr) {
      role_->handle_port_opened();
    }
    if (is_open_ && interface_.has_value()) {
      interface_->announce_addresses();
    }
    update_port_error(std::string(status.message()));
    next_open_time_ = now + kOpenRetryInterval;
  }
  return is_open_ ? kNever : next_open_time_;
}

// Returns false if the host took nothing.
bool Attachment::write_records(Bytes records, Time now) {
  if (records.empty()) {
    return true;
  }
  const EgressResult result = is_open_ ? host_.write_egress(id_, records) : EgressResult::kDown;
  if (result == EgressResult::kBlocked) {
    is_egress_blocked_ = true;
    egress_retry_time_ = get_port_state().backlog_size != 0 ? now + kEgressRetryInterval : kNever;
    return false;
  }
  if (result == EgressResult::kDown) {
    counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, count_records(records));
  } else if (result == EgressResult::kWritten) {
    record_egress(records, now);
  }
  return true;
}

void Attachment::record_egress(Bytes records, Time now) {
  const size_t count = count_records(records);
  captures_.record_frames(records, true, now);
  counters_.packets_out += count;
  counters_.bytes_out += records.size() - count * kRecordHeaderSize;
}

void Attachment::check_port_backlog(Time now) {
  if (now < next_backlog_check_time_) {
    return;
  }
  next_backlog_check_time_ = now + kBacklogCheckInterval;
  if (get_port_state().backlog_size == 0) {
    port_empty_time_ = now;
  } else if (neighbor_wait_end_.has_value()) {
    neighbor_wait_end_ = now + kNeighborWaitTimeout;
  }
  interface_->get_neighbors().set_delivery_time(port_empty_time_);
  if (neighbor_wait_end_ <= now) {
    neighbor_wait_end_.reset();
  }
}

// The wait costs little while the client has other frames to read.
bool Attachment::must_wait_for_neighbors(Time now) {
  const bool are_half_full = interface_.has_value() && interface_->get_neighbors().is_half_full();
  if (!std::exchange(were_neighbors_half_full_, are_half_full) && are_half_full &&
      get_port_state().backlog_size > kEgressBytesPerTurn) {
    neighbor_wait_end_ = now + kNeighborWaitTimeout;
  }
  return are_half_full && neighbor_wait_end_.has_value();
}

// Returns true if more packets may be ready.
bool Attachment::write_egress(Time now) {
  LinkReceiver& receiver = link_->get_receiver();
  RecordBatch& batch = slice_.local.batch;
  size_t byte_count = 0;
  size_t frame_budget = has_kernel_port_ ? kKernelFramesPerTurn : SIZE_MAX;
  const size_t max_batch_size =
      interface_.has_value() ? NeighborCache::kMaxUnresolvedCount / 2 : SIZE_MAX;
  while (!is_egress_blocked_ && byte_count < kEgressBytesPerTurn && frame_budget > 0) {
    if (interface_.has_value()) {
      if (!write_records(interface_->get_output(), now)) {
        break;
      }
      interface_->get_output() = {};
    }
    if ((role_ != nullptr && !role_->may_take_egress()) || must_wait_for_neighbors(now) ||
        !receiver.peek_packets(std::min(frame_budget, max_batch_size), batch)) {
      break;
    }
    if (interface_.has_value()) {
      // Routing has effects, so the batch is consumed even if the host blocks.
      const Bytes records = interface_->route_egress(batch.bytes, now);
      if (!write_records(records, now)) {
        append_bytes(interface_->get_output(), records);
      }
      for (const ByteVector& error : interface_->take_errors()) {
        offer_ingress(error, now);
      }
    } else if (!write_records(batch.bytes, now)) {
      break;
    }
    byte_count += batch.bytes.size();
    frame_budget -= batch.bodies.size();
    slice_.local.activity.add_packets(batch.bodies.size(), batch.bytes.size());
    slice_.tasks.add_cost(batch.bodies.size(), batch.bytes.size());
    receiver.consume_batch(batch);
  }
  return byte_count >= kEgressBytesPerTurn || frame_budget == 0;
}

Time Attachment::run_link(Time now) {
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
  link_->stage_cursors(0);
  link_->commit(0);
  const Time link_deadline = link_->transmit_coalesced(now);
  is_report_due_ |= link_->get_sender().take_stall_change();
  return has_more_egress ? now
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
    if (link_ != nullptr) {
      update_link();
    }
  }
  const Time role_deadline = role_ != nullptr ? role_->run(now) : kNever;
  const Time link_deadline = link_ != nullptr ? run_link(now) : kNever;
  const Time drain_deadline = drain_ != nullptr ? run_drain(now) : kNever;
  const uint64_t keys_version = slice_.cipher.get_keys_version();
  is_report_due_ |= std::exchange(reported_keys_version_, keys_version) != keys_version;
  if (std::exchange(is_report_due_, false)) {
    *report_.add_attachments() = build_status();
    const Location peer = slice_.forwarding.get_location(end_.peer_id);
    watch_ = peer.view.epoch != 0 ? slice_.watch_peer(peer.address) : nullptr;
  }
  return std::min({open_deadline, drain_deadline, role_deadline, link_deadline});
}

proto::AttachmentStatus Attachment::build_status() const {
  proto::AttachmentStatus status;
  status.set_attachment_id(id_);
  status.set_slice_id(slice_.cipher.get_slice_id());
  status.set_version(version_);
  status.set_slice_name(last_update_.slice_name());
  status.set_slice_generation(last_update_.slice_generation());
  *status.mutable_spec() = spec_;
  if (link_ != nullptr) {
    *status.mutable_link() =
        build_link_status(slice_.forwarding, link_->get_end(), link_->get_admission());
    status.mutable_link()->set_is_stalled(link_->get_sender().is_stalled());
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
  return status;
}

void Attachment::list_hot_members(WorkingSet& set) const {
  set.add_members(*this, id_);
  set.add_members(link_, last_ingress_time_);
  set.add_members(policer_, task_);
  set.add_range(&counters_, offsetof(EndpointCounters, drops));
  set.add_owned(link_);
}

}  // namespace zinnia
