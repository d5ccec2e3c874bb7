#include "gateway/core/lane_kind.h"

#include "gateway/core/attachment.h"
#include "gateway/core/stream_lane.h"
#include "gateway/core/vxlan_lane.h"
#include "gateway/protocol/records.h"
#include "spec/attachment_spec.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

class StreamLaneKind final : public LaneKind {
 public:
  StreamLaneKind(Attachment& attachment, const proto::EndpointGroup::Member& member)
      : LaneKind(attachment, kLaneRecordSize),
        stream_lane_(context_.slice, context_.links, member) {
    lane_ = &stream_lane_;
  }

  ByteVector* find_client_output() override { return &stream_lane_.get_output(); }
  Time get_poll_time() const override { return stream_lane_.awaits_links() ? Time::min() : kNever; }

  Time run_last_steps(Time now) override {
    // A client holds the frames of the flows that change lanes, and then sends them at once.
    if (stream_lane_.take_map_change()) {
      ingress_.get_policer().retain_unused_tokens(now);
    }
    const Time deadline = LaneKind::run_last_steps(now);
    return stream_lane_.get_output().empty() || egress_.is_blocked() ? deadline : now;
  }

  void handle_port_opened() override {
    stream_lane_.set_client(context_.get_port_state().client_serial);
  }
  void handle_port_change() override {
    // An inherited port accepts clients before it is opened.
    if (is_port_created()) {
      stream_lane_.set_client(context_.host.get_port_state(context_.id).client_serial);
    }
  }
  void handle_port_closed() override { stream_lane_.set_client(0); }

 private:
  void handle_port_record(Bytes body) override {
    stream_lane_.handle_client_record(body);
    follow_session();
    context_.task.wake();
  }

  std::optional<IngressUsage> admit_frames(Bytes records, Time now) override {
    if (!stream_lane_.is_serving()) {
      stream_lane_.report_dropped_ingress();
      return std::nullopt;
    }
    return ingress_.admit_frames(records, now);
  }

  StreamLane stream_lane_;
};

class VxlanLaneKind final : public LaneKind {
 public:
  VxlanLaneKind(Attachment& attachment, AnycastRoutes& routes,
                const proto::EndpointGroup::Member& member)
      : LaneKind(attachment, kSourcePortRecordSize),
        routes_(routes),
        vxlan_lane_(context_.slice, context_.links, member,
                    {context_.id, context_.host, context_.is_port_open, context_.interface,
                     context_.counters.drops},
                    {std::bind_front(&VxlanLaneKind::offer_frame, this),
                     std::bind_front(&VxlanLaneKind::flush_frames, this)}) {
    lane_ = &vxlan_lane_;
  }

  Time get_hold_time() const override { return vxlan_lane_.get_hold_time(); }
  bool start_egress(Time now) override {
    vxlan_lane_.enforce_leases(now);
    return true;
  }
  bool may_write_output(Time now) const override { return vxlan_lane_.may_write_output(now); }
  void prepare_write(std::optional<size_t> index, Time now) override {
    vxlan_lane_.prepare_write(index, now);
  }
  Time get_poll_time() const override { return vxlan_lane_.get_poll_time(); }

  void apply_update(const proto::AttachmentUpdate& update) override {
    // The controller has validated the specification.
    const VxlanConfig config = parse_vxlan_config(context_.spec.vxlan()).value_or(VxlanConfig{});
    const SwitchContext& local = context_.slice.local;
    vxlan_lane_.set_route(routes_.acquire_route(config.local.get_ip(), local.address,
                                                local.scheduler, context_.host));
    vxlan_lane_.set_config(config, update.version());
    LaneKind::apply_update(update);
  }

  void handle_message(const proto::GatewayMessage& message, Time now) override {
    if (message.has_lane_segment()) {
      vxlan_lane_.handle_message(message, now);
      context_.task.wake();
    } else {
      LaneKind::handle_message(message, now);
    }
  }

  void follow_links() override {
    vxlan_lane_.set_transfer(get_shards().has_transfer());
    LaneKind::follow_links();
  }
  void follow_interface(RoutedInterface& interface) override {
    interface.set_binding_handler(
        std::bind_front(&SharedTenantState::share_binding, &vxlan_lane_.get_tenant_state()));
  }
  void handle_port_opened() override { vxlan_lane_.get_tenant_state().restore_port_state(); }
  std::string_view follow_vxlan_port(const PortState& port) override {
    vxlan_lane_.set_port_state(port);
    return vxlan_lane_.get_path_blocker();
  }
  void restore_learned_state(const proto::SavedAttachment& saved) override {
    vxlan_lane_.get_tenant_state().merge_path_mtus(saved);
  }
  bool shares_neighbors() const override { return true; }

 private:
  void handle_port_record(Bytes body) override {
    vxlan_lane_.set_source_port(load_be16(body.data()));
  }

  std::optional<IngressUsage> admit_frames(Bytes records, Time now) override {
    std::optional<IngressUsage> usage;
    if (vxlan_lane_.accept_ingress(now)) {
      usage = ingress_.admit_frames(records, now, [&](Bytes frame) {
        if (ingress_.filter_frame(frame, now) && vxlan_lane_.admit_frame(frame, now)) {
          ingress_.offer_frame(frame, now);
        }
      });
    }
    schedule_session();
    return usage;
  }

  bool prepare_egress(size_t index, MutableBytes records) override {
    const bool may_write = vxlan_lane_.get_tenant_state().prepare_egress(index, records);
    schedule_session();
    return may_write;
  }

  // Any frame may start a claim, or produce an item for the other lanes.
  void schedule_session() {
    if (vxlan_lane_.has_due_work()) [[unlikely]] {
      context_.task.wake();
    }
  }

  void offer_frame(Bytes frame, Time now) {
    ingress_.offer_frame(frame, now);
    context_.task.wake();
  }

  void flush_frames() {
    if (ingress_.has_queues()) {
      ingress_.flush_scheduled_frames();
      context_.task.wake();
    }
  }

  AnycastRoutes& routes_;
  VxlanLane vxlan_lane_;
};

}  // namespace

std::unique_ptr<LaneKind> LaneKind::create_kind(Attachment& attachment, AnycastRoutes& routes,
                                                const proto::EndpointGroup::Member& member) {
  if (attachment.context_.spec.has_vxlan()) {
    return std::make_unique<VxlanLaneKind>(attachment, routes, member);
  }
  return std::make_unique<StreamLaneKind>(attachment, member);
}

const proto::EndpointGroup& LaneKind::get_shards() const { return attachment_.get_shards(); }

bool LaneKind::is_port_created() const { return attachment_.needs_close_; }

void LaneKind::handle_ingress(Bytes records, Time now) {
  size_t frames_size = 0;
  while (frames_size < records.size()) {
    const size_t body_size = load_be32(&records[frames_size]);
    if (body_size != port_record_size_) [[likely]] {
      frames_size += kRecordHeaderSize + body_size;
      continue;
    }
    handle_frames(records.first(frames_size), now);
    records = records.subspan(std::exchange(frames_size, 0));
    handle_port_record(take_record(records));
  }
  handle_frames(records, now);
}

void LaneKind::handle_frames(Bytes records, Time now) {
  if (records.empty()) {
    return;
  }
  if (const std::optional<IngressUsage> usage = admit_frames(records, now)) {
    lane_->share_usage(*usage, ingress_.get_policer());
    return;
  }
  const size_t count = count_records(records);
  context_.counters.packets_in += count;
  context_.counters.bytes_in += records.size() - count * kRecordHeaderSize;
  context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, count);
}

AttachmentKind::BatchAction LaneKind::filter_batch(size_t index, const RecordBatch& batch,
                                                   Time now) {
  if (is_control_record(batch.bodies[0].size())) {
    lane_->handle_marker(index, batch.bodies[0]);
    // The flows behind a marker may need many neighbors at once.
    egress_.start_neighbor_wait(now);
    context_.task.wake();
    return BatchAction::kDiscard;
  }
  if (!prepare_egress(index, batch.bytes)) {
    return BatchAction::kWait;
  }
  if (!lane_->is_serving()) {
    context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, batch.bodies.size());
    return BatchAction::kDiscard;
  }
  return BatchAction::kWrite;
}

Time LaneKind::run_last_steps(Time now) {
  const Time deadline = lane_->run_session(ingress_.has_held_frames(), now);
  follow_session();
  if (lane_->take_status_change()) {
    context_.is_report_due = true;
    attachment_.update_port_error(attachment_.open_error_);
  }
  return deadline;
}

void LaneKind::follow_session() {
  if (context_.links[0].get_end().generation != lane_->get_generation()) {
    // The vswitch counts the frames without an acknowledgement as drops, so none may stay delayed.
    for (const auto& link : context_.links) {
      link->get_receiver().send_acks(context_.slice.local.outbox.get_time() + 1s);
    }
    // Later frames of their flows may have taken another lane.
    attachment_.drain_.drop_held_frames();
    attachment_.update_links();
  }
}

void LaneKind::apply_update(const proto::AttachmentUpdate& update) {
  lane_->set_group(update.lanes());
  ingress_.get_policer().set_lane_count(update.lanes().members_size());
  attachment_.update_links();
}

// An assignment is subject to the PeerAdmission of its link. It has no view, but follows a
// redirect, so that of the known primary applies.
bool LaneKind::accept_assignment_sender(const proto::GatewayMessage& message) {
  const AttachmentLinks& links = context_.links;
  const EndpointId vswitch_id = message.lane_assignment().vswitch_id();
  const size_t index = links.find_index(vswitch_id);
  const Location primary = context_.slice.forwarding.get_location(vswitch_id);
  if (index == links.size() || primary.address.value != message.origin() ||
      primary.view.epoch < links[index].get_admission().fence.epoch) {
    return false;
  }
  links[index].accept_view(primary.view);
  return true;
}

void LaneKind::handle_message(const proto::GatewayMessage& message, Time now) {
  if (message.has_lane_assignment() && accept_assignment_sender(message)) {
    lane_->handle_assignment(message.lane_assignment(), now);
    follow_session();
    context_.task.wake();
  } else if (message.has_lane_usage()) {
    ingress_.get_policer().charge_usage(
        {message.lane_usage().packet_count(), message.lane_usage().byte_count()}, now);
  }
}

void LaneKind::follow_links() {
  lane_->follow_links();
  if (!context_.interface.has_value()) {
    attachment_.update_routing();
  }
}

bool LaneKind::save_state(proto::SavedAttachment& saved) const {
  return lane_->save_state(*saved.mutable_lane());
}

void LaneKind::restore_session(const proto::SavedAttachment& saved) {
  lane_->restore_session(saved.lane());
}

void LaneKind::restore_progress(const proto::SavedAttachment& saved, Time now) {
  lane_->restore_progress(saved.lane(), now);
  follow_session();
}

}  // namespace zinnia
