#include "node/wide_fabric.h"

#include <fmt/format.h>

#include <numeric>

#include "gateway/protocol/records.h"
#include "packet/frame_builder.h"
#include "shard/shard_map.h"

namespace zinnia {
namespace {

using Layout = WideFabric::Layout;

// A slice's IDs are consecutive: its own, two attachments, the vswitch, two links, three replicas,
// six further attachments and a learner. A chain has its second vswitch and its third link in the
// place of those attachments.
constexpr uint64_t kIdsPerSlice = 16;

SliceId get_slice_id(size_t slice) { return (slice + 1) * kIdsPerSlice; }
// `node` is a gateway or the primary.
EndpointId get_endpoint_id(size_t slice, size_t node) { return get_slice_id(slice) + 1 + node; }
EndpointId get_member_id(size_t slice, size_t side, uint32_t member_index) {
  return member_index == 0 ? get_endpoint_id(slice, side)
                           : get_slice_id(slice) + 8 + 3 * side + member_index;
}
LinkId get_link_id(size_t slice, size_t side) { return get_slice_id(slice) + 4 + side; }
// The vswitch that is next to the gateway of `side`.
EndpointId get_vswitch_id(size_t slice, size_t side, Layout layout) {
  return layout == Layout::kChain && side == WideFabric::kOutside
             ? get_slice_id(slice) + 9
             : get_endpoint_id(slice, WideFabric::kPrimary);
}
LinkId get_chain_link_id(size_t slice) { return get_slice_id(slice) + 10; }
Address get_address(size_t node) { return Address::from_parts(0x7f000001, node + 1); }
std::string get_incarnation(size_t node) {
  return static_cast<char>(node + 1) + std::string(15, '\0');
}

// Adds what attachments and vswitches have in common.
template <typename Update>
void add_keys_and_neighbors(size_t slice, Layout layout, Update& update) {
  proto::SliceKeys& keys = *update.mutable_keys();
  keys.set_version(1);
  keys.set_send_key_id(1);
  keys.add_keys()->set_id(1);
  keys.mutable_keys(0)->set_secret(fmt::format("{:032}", slice));
  for (size_t node = 0; node <= WideFabric::kPrimary; ++node) {
    proto::ForwardingEntry& entry = *update.add_neighbors();
    entry.set_slice_id(get_slice_id(slice));
    entry.set_endpoint_id(get_endpoint_id(slice, node));
    entry.set_epoch(1);
    entry.set_term(node == WideFabric::kPrimary ? 1 : 0);
    entry.set_generation(1);
    entry.set_address(get_address(node).value);
  }
  if (layout == Layout::kChain) {
    (*update.add_neighbors() = update.neighbors(WideFabric::kPrimary))
        .set_endpoint_id(get_vswitch_id(slice, WideFabric::kOutside, layout));
  }
}

proto::ControllerMessage create_attachment_message(size_t slice, size_t side, uint32_t member_index,
                                                   Layout layout) {
  proto::ControllerMessage message;
  proto::AttachmentUpdate& update = *message.add_attachments();
  add_keys_and_neighbors(slice, layout, update);
  update.set_version(1);
  update.set_generation(1);
  update.set_epoch(1);
  update.set_slice_id(get_slice_id(slice));
  update.set_attachment_id(get_member_id(slice, side, member_index));
  update.set_incarnation(get_incarnation(side));
  update.mutable_port()->set_link_id(derive_link_id(get_link_id(slice, side), member_index));
  update.mutable_port()->set_peer_id(get_vswitch_id(slice, side, layout));
  return message;
}

void add_group(size_t slice, size_t side, uint32_t link_count, proto::VSwitchUpdate& update) {
  proto::ForwardingEntry& entry = *update.mutable_neighbors(static_cast<int>(side));
  proto::EndpointGroup group;
  group.set_version(1);
  group.mutable_steering()->set_modulus(kMaxBucketCount);
  for (uint32_t index = 0; index < link_count; ++index) {
    proto::EndpointGroup::Member& member = *group.add_members();
    member.set_index(index);
    member.set_endpoint_id(get_member_id(slice, side, index));
    (*update.add_neighbors() = entry).set_endpoint_id(member.endpoint_id());
  }
  distribute_buckets(group);
  *entry.mutable_group() = group;
}

void add_learner(size_t slice, proto::Placement& placement) {
  proto::Learner& learner = *placement.add_learners();
  proto::Member& member = *learner.mutable_member();
  member.set_replica_id(get_slice_id(slice) + 15);
  member.set_incarnation(get_incarnation(WideFabric::kInside));
  member.set_address(get_address(WideFabric::kInside).value);
  *learner.mutable_snapshot_source() = placement.current().members(1);
  placement.set_phase(proto::Placement::PHASE_COPYING);
  proto::ReplicaSet& pending = *placement.mutable_pending() = placement.current();
  pending.set_epoch(2);
  pending.set_planned_primary_id(member.replica_id());
  *pending.mutable_members(0) = member;
}

// For the vswitch that is next to the gateway of `gateway_side`.
proto::ControllerMessage create_vswitch_message(size_t slice, size_t gateway_side,
                                                uint32_t link_count, Layout layout) {
  proto::ControllerMessage message;
  proto::VSwitchUpdate& update = *message.add_vswitches();
  add_keys_and_neighbors(slice, layout, update);
  proto::Placement& placement = *update.mutable_placement();
  placement.set_version(1);
  placement.set_generation(1);
  placement.set_slice_id(get_slice_id(slice));
  placement.set_vswitch_id(get_vswitch_id(slice, gateway_side, layout));
  placement.mutable_current()->set_epoch(1);
  for (size_t node = WideFabric::kPrimary; node < WideFabric::kNodeCount; ++node) {
    proto::Member& member = *placement.mutable_current()->add_members();
    member.set_replica_id(get_slice_id(slice) + 4 + node);
    member.set_incarnation(get_incarnation(node));
    member.set_address(get_address(node).value);
  }
  placement.mutable_current()->set_term(1);
  placement.mutable_current()->set_planned_primary_id(placement.current().members(0).replica_id());
  if (layout == Layout::kMovingFirewall) {
    add_learner(slice, placement);
  }
  proto::VSwitchConfig& config = *update.mutable_config();
  config.set_version(1);
  proto::FunctionSpec& function = *config.add_functions();
  function.set_id(1);
  function.mutable_firewall()->add_rules()->set_action(proto::FirewallRule::ACTION_ALLOW);
  for (const size_t side : {WideFabric::kInside, WideFabric::kOutside}) {
    proto::Port& port = *config.add_ports();
    port.set_name(side == WideFabric::kInside ? "inside" : "outside");
    const bool is_chain_link = layout == Layout::kChain && side != gateway_side;
    port.set_link_id(is_chain_link ? get_chain_link_id(slice) : get_link_id(slice, side));
    port.set_peer_id(is_chain_link ? get_vswitch_id(slice, side, layout)
                                   : get_endpoint_id(slice, side));
    if (link_count > 1) {
      add_group(slice, side, link_count, update);
    }
  }
  return message;
}

}  // namespace

WideFabric::Machine::Machine(size_t index, size_t slice_count, PageAllocator& allocator,
                             uint32_t link_count, Layout layout)
    : node({.address = get_address(index),
            .incarnation = {static_cast<uint8_t>(index + 1)},
            .machine = std::to_string(index)},
           *this, allocator),
      delivered(slice_count) {
  for (size_t slice = 0; slice < slice_count; ++slice) {
    for (uint32_t member_index = 0; index < kPrimary && member_index < link_count; ++member_index) {
      node.handle_control(create_attachment_message(slice, index, member_index, layout), 1s);
    }
    if (index >= kPrimary || (index == kInside && layout == Layout::kMovingFirewall)) {
      node.handle_control(create_vswitch_message(slice, kInside, link_count, layout), 1s);
    }
    if (index >= kPrimary && layout == Layout::kChain) {
      node.handle_control(create_vswitch_message(slice, kOutside, link_count, layout), 1s);
    }
  }
}

void WideFabric::Machine::send_datagrams(Address destination, Bytes datagrams,
                                         size_t datagram_size) {
  while (!is_output_discarded && !datagrams.empty()) {
    const Bytes datagram = datagrams.first(std::min(datagram_size, datagrams.size()));
    outputs.at(destination.get_port() - 1).emplace_back(datagram.begin(), datagram.end());
    datagrams = datagrams.subspan(datagram.size());
  }
}

EgressResult WideFabric::Machine::write_egress(EndpointId id, Bytes records) {
  while (!records.empty()) {
    delivered.at(id / kIdsPerSlice - 1).push_back(load_be32(take_record(records).last(4).data()));
  }
  return EgressResult::kWritten;
}

WideFabric::WideFabric(size_t slice_count, PageAllocator& allocator, NodeIndex recorded_node,
                       uint32_t link_count, Layout layout)
    : recorded_node(recorded_node), link_count_(link_count), layout_(layout) {
  sent_counts_.fill(std::vector<uint32_t>(slice_count));
  for (size_t index = 0; index < kNodeCount; ++index) {
    machines.emplace_back(index, slice_count, allocator, link_count, layout);
  }
  run_until_idle();
}

void WideFabric::send_packet(size_t side, size_t slice, uint32_t flow, size_t payload_size) {
  const std::array<std::string, 2> hosts{fmt::format("10.0.{}.{}", flow / 256, flow % 256),
                                         "192.0.2.1"};
  const std::array<uint16_t, 2> ports{4096, 53};
  ByteVector frame = build_frame({.source = hosts[side],
                                  .destination = hosts[1 - side],
                                  .source_port = ports[side],
                                  .destination_port = ports[1 - side],
                                  .payload_size = payload_size});
  // The number replaces the end of the payload, so the UDP checksum is left out.
  store_be32(&frame[frame.size() - 4], sent_counts_[side][slice]++);
  store_be16(&frame[40], 0);
  append_record(next_turns_[side].ingress[get_endpoint_id(slice, side)], frame);
}

bool WideFabric::run_turn() {
  std::array<Turn, kNodeCount> turns = std::exchange(next_turns_, {});
  for (size_t index = 0; index < kNodeCount; ++index) {
    for (Machine& sender : machines) {
      std::erase_if(sender.outputs[index], [&](const ByteVector& /*datagram*/) {
        return std::bernoulli_distribution(loss_probability)(random_);
      });
      std::ranges::move(sender.outputs[index], std::back_inserter(turns[index].datagrams));
      sender.outputs[index].clear();
    }
  }
  recorded_turns.emplace_back(turns[recorded_node]).now = now_;
  bool has_work = false;
  for (size_t index = 0; index < kNodeCount; ++index) {
    Machine& machine = machines[index];
    for (ByteVector& datagram : turns[index].datagrams) {
      machine.node.handle_datagram(datagram, now_);
    }
    for (const auto& [id, records] : turns[index].ingress) {
      machine.node.handle_ingress(id, records, now_);
    }
    machine.deadline = machine.node.poll(now_);
    has_work |= machine.deadline <= now_ ||
                !std::ranges::all_of(machine.outputs, &std::vector<ByteVector>::empty);
  }
  now_ += turn_duration;
  return has_work;
}

void WideFabric::run_until_idle() {
  for (Time last_work_time = now_; now_ - last_work_time < 5ms;) {
    if (run_turn()) {
      last_work_time = now_;
    }
  }
}

void WideFabric::delete_vswitch(size_t node, size_t slice) {
  proto::ControllerMessage message = create_vswitch_message(slice, kInside, link_count_, layout_);
  message.mutable_vswitches(0)->mutable_placement()->set_deleted(true);
  machines[node].node.handle_control(message, now_);
}

void WideFabric::replace_key(size_t node, size_t slice) {
  proto::ControllerMessage message = create_vswitch_message(slice, kInside, link_count_, layout_);
  proto::SliceKeys& keys = *message.mutable_vswitches(0)->mutable_keys();
  keys.set_version(2);
  keys.set_send_key_id(2);
  keys.mutable_keys(0)->set_id(2);
  keys.mutable_keys(0)->set_secret(std::string(32, 'k'));
  machines[node].node.handle_control(message, now_);
}

bool WideFabric::has_delivered_all(size_t slice) const {
  return std::ranges::all_of(std::array{kInside, kOutside}, [&](size_t side) {
    std::vector<uint32_t> expected(sent_counts_[side][slice]);
    std::iota(expected.begin(), expected.end(), 0);
    std::vector<uint32_t> delivered = machines[1 - side].delivered[slice];
    if (link_count_ > 1) {
      std::ranges::sort(delivered);
    }
    return delivered == expected;
  });
}

}  // namespace zinnia
