#include "simulation/tenant.h"

namespace zinnia::simulation {
namespace {

// Slices share all tuples except one in this many, which only the other slices open.
constexpr size_t kTupleGroupSize = 4;

}  // namespace

Tenant::Tenant(Cluster& cluster, const Slice& slice)
    : environment_(cluster.environment), random_(environment_.random.draw_seed()), slice_(slice) {
  cluster.add_observer(*this);
}

FlowTuple Tenant::create_tuple(size_t number) const {
  const size_t group = number / kTupleGroupSize;
  const auto [host_index, port_index] =
      environment_.profile.has_parallel_routes
          ? std::pair(group % kHostCount,
                      group / kHostCount * kTupleGroupSize + number % kTupleGroupSize)
          : std::pair(number / 64, number % 64);
  return {static_cast<uint32_t>(0x0a000001 + host_index), 0xc0000201,
          static_cast<uint16_t>(kFirstPort + port_index), 80};
}

size_t Tenant::get_route(uint32_t flow_index) const {
  const FlowTuple& tuple = flows_[flow_index].tuple;
  const bool is_published = tuple.source_port < kFirstPort + kPublishedPortCount;
  return route_count_ > 1 ? tuple.source % kHostCount + (is_published ? kHostCount : 0) : 0;
}

size_t Tenant::draw_outbound_flow() {
  const size_t flow_count = flows_.size() - first_valid_flow_;
  if (flow_count > 0 &&
      (flow_count >= environment_.profile.max_flow_count || random_.draw_boolean(0.5))) {
    return first_valid_flow_ + random_.draw_index(flow_count);
  }
  const size_t group = flows_.size() / (kTupleGroupSize - 1);
  const size_t member = flows_.size() % (kTupleGroupSize - 1);
  flows_.push_back(
      {create_tuple(group * kTupleGroupSize + (slice_.index + 1 + member) % kTupleGroupSize)});
  return flows_.size() - 1;
}

bool Tenant::can_send(size_t side) const {
  return slice_.gateways[side]->can_accept_ingress(slice_.get_attachment_id(side)) &&
         senders_[side].conforming_time < environment_.get_time() + kMaxBurstDuration &&
         (side == 0 || !open_flow_indexes_.empty());
}

void Tenant::send_packets(size_t side, size_t count, size_t size) {
  for (; count > 0 && can_send(side); --count) {
    const uint32_t flow_index =
        side == 0 ? draw_outbound_flow() : random_.draw_element(open_flow_indexes_);
    send_packet(side, flow_index,
                size != 0 ? size
                          : random_.draw_integer(kMinFrameSize,
                                                 random_.draw_boolean(0.1) ? kMaxFrameSize : 128));
  }
  if (side == 1 && can_send(side) && random_.draw_boolean(0.05)) {
    const size_t group = random_.draw_index(flows_.size()) / kTupleGroupSize;
    send_frame(side,
               create_tuple(group * kTupleGroupSize + slice_.index % kTupleGroupSize).get_reverse(),
               PacketTag::kUnsolicited, kMinFrameSize);
  }
}

void Tenant::probe_flows() {
  for (const uint32_t flow_index : open_flow_indexes_) {
    if (can_send(1)) {
      send_packet(1, flow_index, kMinFrameSize);
    }
  }
}

void Tenant::probe_route(size_t side, size_t route_index) {
  if (route_count_ == 1) {
    send_packets(side, 1);
    return;
  }
  for (uint32_t index = first_valid_flow_; index < flows_.size() && can_send(side); ++index) {
    if ((side == 0 || flows_[index].translated_tuple.has_value()) &&
        get_route(index) == route_index) {
      send_packet(side, index, kMinFrameSize);
      return;
    }
  }
}

void Tenant::send_packet(size_t side, uint32_t flow_index, uint32_t size) {
  Sender& sender = senders_[side];
  const Flow& flow = flows_[flow_index];
  Packet packet{flow_index, size, environment_.get_time(), sender.accepted_byte_count,
                slice_.gateways[side]->index};
  packet.is_overflow =
      !send_frame(side, side == 0 ? flow.tuple : flow.translated_tuple->get_reverse(),
                  sender.packets.size(), size);
  sender.packets.push_back(packet);
}

bool Tenant::send_frame(size_t side, const FlowTuple& tuple, uint32_t sequence, size_t size) {
  ByteVector record;
  append_frame_record(tuple,
                      {static_cast<uint16_t>(slice_.index), static_cast<uint16_t>(side), sequence},
                      size, record);
  SimulatedSwitch& gateway = *slice_.gateways[side];
  const auto read_overflow_count = [&]() -> uint64_t {
    return (*gateway.read_statistics(slice_.view.id(), slice_.get_attachment_id(side))
                 .mutable_drops())["queue_full"];
  };
  Sender& sender = senders_[side];
  if (std::exchange(sender.counting_gateway, &gateway) != &gateway) {
    sender.overflow_count = read_overflow_count();
  }
  gateway.send_ingress(slice_.get_attachment_id(side), record);

  const uint64_t bits_per_s = slice_.spec.limits().bits_per_s();
  sender.conforming_time = std::max(sender.conforming_time, environment_.get_time()) +
                           compute_transfer_time(record.size(), bits_per_s / 8);
  const uint64_t overflow_count = read_overflow_count();
  const uint64_t increase = overflow_count - std::exchange(sender.overflow_count, overflow_count);
  if (increase > 1) {
    environment_.report_violation("P2.drop_counter",
                                  "one packet from side {} of {} raised queue_full by {}", side,
                                  slice_.spec.name(), increase);
  }
  sender.accepted_byte_count += increase == 0 ? record.size() : 0;
  return increase == 0;
}

std::optional<PacketTag> Tenant::identify_packet(EndpointId attachment_id, Bytes frame) const {
  if (frame.size() < kMinFrameSize) {
    return std::nullopt;
  }
  const PacketTag tag = read_tag(frame);
  const bool is_known = tag.slice_index == slice_.index && tag.side <= 1 &&
                        attachment_id == slice_.get_attachment_id(1 - tag.side) &&
                        tag.sequence < get_packets(tag.side).size();
  return is_known ? std::optional(tag) : std::nullopt;
}

void Tenant::handle_egress(EndpointId attachment_id, Bytes frame) {
  const std::optional<PacketTag> tag = identify_packet(attachment_id, frame);
  if (!tag.has_value() || tag->side != 0) {
    return;
  }
  const uint32_t flow_index = get_packets(0)[tag->sequence].flow_index;
  Flow& flow = flows_[flow_index];
  if (flow_index >= first_valid_flow_ && !flow.translated_tuple.has_value()) {
    flow.translated_tuple = read_tuple(frame);
    open_flow_indexes_.push_back(flow_index);
  }
}

void Tenant::handle_crash(const SimulatedSwitch& crashing) {
  for (size_t side = 0; side < 2; ++side) {
    if (senders_[side].counting_gateway == &crashing) {
      senders_[side].overflow_count = 0;
    }
  }
}

void Tenant::handle_state_loss(const Slice& slice, int) {
  if (&slice == &slice_) {
    first_valid_flow_ = flows_.size();
    open_flow_indexes_.clear();
  }
}

}  // namespace zinnia::simulation
