#include "gateway/test_gateway.h"

#include "base/check.h"
#include "gateway/protocol/records.h"
#include "link/gateway_message.h"
#include "packet/frame_builder.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

constexpr uint32_t kLaneIndex = 2;

template <typename LinkHandler, typename GatewayHandler>
TestSwitch::Handler create_handler(LinkHandler handle_link, GatewayHandler handle_gateway) {
  return [=](MessageType type, Bytes body, Time now) {
    if (proto::GatewayMessage message; type == MessageType::kGateway) {
      ZINNIA_CHECK(body.size() <= kMaxUnsplitMessageSize &&
                   message.ParseFromArray(body.data(), static_cast<int>(body.size())));
      handle_gateway(message, now);
    } else if (LinkMessage link_message;
               type != MessageType::kMoveNotice && parse_link_message(type, body, link_message)) {
      handle_link(link_message, now);
    }
  };
}

}  // namespace

TestSlice::TestSlice(TestNetwork& network, size_t switch_index)
    : local{TestNetwork::get_address(switch_index),
            network[switch_index].incarnation,
            kDefaultFailureTimeout,
            network[switch_index].allocator,
            network[switch_index].scheduler,
            network[switch_index].outbox,
            network[switch_index].monitor,
            switch_index + 1} {
  local.outbox.raise_feature_level(kMaxFeatureLevel);
  context.cipher.update_keys(create_slice_keys(1, 1, {1}));
}

TestShard::TestShard(TestNetwork& network, uint32_t index)
    : index_(index),
      slice_(network, 1 + index),
      task_(slice_.local.scheduler, Priority::kForeground,
            [this](Time now) { return run_link(now); }) {
  network[1 + index].handlers[1] = create_handler(
      [this](const LinkMessage& message, Time now) { get_link().handle_message(message, now); },
      [this](const proto::GatewayMessage& message, Time) {
        report = message.has_lane_report() ? message.lane_report() : report;
        shared_packet_count += message.lane_usage().packet_count();
      });
}

void TestShard::start_link(LinkId port_link_id, EndpointId peer_id, uint32_t peer_generation) {
  slice_.context.forwarding.update_location(
      peer_id, {{peer_generation, 0}, peer_generation, TestNetwork::get_address(0)});
  const LinkEnd end{derive_link_id(port_link_id, index_),
                    TestGateway::kFirstShardId + index_,
                    peer_id,
                    peer_generation,
                    1,
                    {1, 1},
                    true};
  link_ = std::make_unique<Link>(slice_.context, slice_.counters, end, PeerAdmission{}, 0,
                                 std::make_shared<SparseQueue>(slice_.local.allocator, 0));
  link_->set_limits({});
}

void TestShard::send_record(Bytes body) {
  // memcpy() requires a pointer also for an empty body.
  get_link().get_sender().queue_packet(body.empty() ? view_string("") : body);
}

void TestShard::send_assignment(proto::GatewayMessage::LaneAssignment assignment) {
  assignment.set_vswitch_id(link_->get_end().id);
  assignment.set_vswitch_generation(1);
  proto::GatewayMessage message;
  *message.mutable_lane_assignment() = std::move(assignment);
  send_gateway_message(slice_.context, TestGateway::kLaneId,
                       {TestGateway::kLaneId, TestNetwork::get_address(0)}, message);
}

Time TestShard::run_link(Time now) {
  for (RecordBatch batch; link_->get_receiver().peek_packets(1, batch);) {
    if (!is_control_record(batch.bodies[0].size())) {
      ingress.emplace_back(batch.bodies[0].begin(), batch.bodies[0].end());
    }
    link_->get_receiver().consume_batch(batch);
  }
  link_->stage_cursors(0);
  link_->commit(0);
  return link_->transmit(now);
}

TestGateway::TestGateway(bool is_all_active) {
  update.set_epoch(1);
  update.set_generation(1);
  update.mutable_port()->set_link_id(20);
  update.mutable_port()->set_peer_id(kFirstShardId);
  update.mutable_spec()->mutable_stream();
  proto::EndpointGroup group;
  group.set_version(1);
  group.mutable_steering()->set_modulus(kMaxBucketCount);
  for (uint32_t index = 0; index < kShardCount; ++index) {
    shards.emplace_back(network, index);
    proto::EndpointGroup::Member& member = *group.add_members();
    member.set_index(index);
    member.set_endpoint_id(kFirstShardId + index);
    proto::ForwardingEntry& entry = *update.add_neighbors();
    entry.set_endpoint_id(member.endpoint_id());
    entry.set_epoch(1);
    entry.set_term(1);
    entry.set_generation(1);
    entry.set_address(TestNetwork::get_address(1 + index).value);
  }
  distribute_buckets(group);
  *update.mutable_neighbors(0)->mutable_group() = group;
  if (is_all_active) {
    update.mutable_spec()->set_site("edge");
    update.mutable_spec()->set_all_active(true);
    proto::EndpointGroup::Member& lane = *update.mutable_lanes()->add_members();
    lane.set_index(kLaneIndex);
    lane.set_endpoint_id(kLaneId);
    lane.set_incarnation(slice.local.incarnation.data(), slice.local.incarnation.size());
  }
  network[0].handlers[1] = create_handler(
      [this](const auto& message, Time now) { attachment->handle_link_message(message, now); },
      [this](const auto& message, Time now) { attachment->handle_gateway_message(message, now); });
  start_shard_links(1);
  create_attachment();
  publish_update();
  run_network();
}

void TestGateway::create_attachment() {
  attachment.reset();
  attachment =
      std::make_unique<Attachment>(slice.context, transfers_, kAttachmentId, slice.counters,
                                   captures_, static_cast<PortHost&>(*this), routes_, report_);
}

void TestGateway::publish_update() {
  update.set_version(update.version() + 1);
  for (const proto::ForwardingEntry& entry : update.neighbors()) {
    slice.context.forwarding.apply_entry(entry);
  }
  attachment->apply_update(update);
}

void TestGateway::start_shard_links(uint32_t generation) {
  const bool has_lane = update.spec().all_active();
  for (TestShard& shard : shards) {
    shard.start_link(derive_link_id(update.port().link_id(), has_lane ? kLaneIndex : 0),
                     has_lane ? kLaneId : kAttachmentId, generation);
  }
}

void TestGateway::restore_attachment() {
  proto::SavedAttachment saved;
  ZINNIA_CHECK(attachment->save_state(saved));
  saved.mutable_port();
  create_attachment();
  slice.context.forwarding = {};
  update = saved.update();
  publish_update();
  attachment->restore_state(saved, network.now);
  // The new process numbers its connections anew.
  client_serial_ *= 3;
}

void TestGateway::restart_in_place() {
  restore_attachment();
  network[0].poll(network.now);
}

void TestGateway::set_client(uint64_t serial) {
  client_serial_ = serial;
  attachment->resume_egress();
}

void TestGateway::set_egress_blocked(bool is_blocked) {
  is_egress_blocked_ = is_blocked;
  attachment->resume_egress();
}

void TestGateway::send_frame(Bytes frame) {
  ByteVector records;
  append_record(records, frame);
  attachment->handle_ingress(records, network.now);
}

void TestGateway::send_record(const LaneRecord& record) {
  attachment->handle_ingress(encode_lane_record(record), network.now);
}

ByteVector TestGateway::create_frame(uint32_t shard_index, size_t payload_size) const {
  const ShardSelector selector(slice.context.forwarding.get_group(kFirstShardId),
                               update.port().link_id());
  for (int host = 1;; ++host) {
    ByteVector frame =
        build_frame({.source = "10.0.0." + std::to_string(host), .payload_size = payload_size});
    if (selector.select_member(frame) == shard_index) {
      return frame;
    }
  }
}

EgressResult TestGateway::write_egress(EndpointId, Bytes records) {
  while (!is_egress_blocked_ && !records.empty()) {
    const Bytes body = take_record(records);
    egress.emplace_back(body.begin(), body.end());
  }
  return is_egress_blocked_ ? EgressResult::kBlocked : EgressResult::kWritten;
}

}  // namespace zinnia
