#include "simulation/tenant.h"

namespace zinnia::simulation {
namespace {

// Slices share all tuples except one in this many, which only the other slices open.
constexpr size_t kTupleGroupSize = 4;

FlowTuple create_tuple(size_t number) {
  return {static_cast<uint32_t>(0x0a000001 + number / 64), 0xc0000201,
          static_cast<uint16_t>(2000 + number % 64), 80};
}

}  // namespace

Tenant::Tenant(Cluster& cluster, const Slice& slice)
    : environment_(cluster.environment), random_(environment_.random), slice_(slice) {
  schedule_traffic();
}

void Tenant::schedule_traffic() {
  // Packets dominate the cost of a run, and test little while the slice waits for a timeout.
  const Duration interval =
      environment_.profile.packet_interval +
      std::min<Duration>((environment_.get_time() - last_phase_change_) / 8, 100ms);
  environment_.schedule_action(random_.draw_duration(2 * interval), [this] {
    if (!is_stopped_) {
      const size_t count = random_.draw_option<size_t>({1, 1, 1, 1, 2, 3, 3, 20});
      send_packets(random_.draw_index(2), count);
      schedule_traffic();
    }
  });
}

void Tenant::schedule_burst(size_t remaining_count, Duration interval) {
  environment_.schedule_action(random_.draw_duration(2 * interval), [=, this] {
    if (!is_stopped_ && remaining_count > 0) {
      send_packets(random_.draw_index(2), 1);
      schedule_burst(remaining_count - 1, interval);
    }
  });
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
      {create_tuple(group * kTupleGroupSize + member + (member >= slice_.index ? 1 : 0))});
  return flows_.size() - 1;
}

void Tenant::send_packets(size_t side, size_t count) {
  SimulatedSwitch& gateway = *slice_.gateways[side];
  if (!gateway.can_accept_ingress(slice_.attachment_ids[side]) ||
      (side == 1 && open_flow_indexes_.empty())) {
    return;
  }
  ByteVector records;
  PacketTag tag{static_cast<uint16_t>(slice_.index), static_cast<uint16_t>(side)};
  for (size_t index = 0; index < count; ++index) {
    const uint32_t flow_index =
        side == 0 ? draw_outbound_flow() : random_.draw_element(open_flow_indexes_);
    const Flow& flow = flows_[flow_index];
    const uint32_t size =
        random_.draw_integer(kMinFrameSize, random_.draw_boolean(0.1) ? 1514 : 128);
    tag.sequence = packets_[side].size();
    packets_[side].push_back({flow_index, size, environment_.get_time()});
    append_frame_record(side == 0 ? flow.tuple : flow.translated_tuple->get_reverse(), tag, size,
                        records);
  }
  if (side == 1 && random_.draw_boolean(0.05)) {
    tag.sequence = PacketTag::kUnsolicited;
    const size_t group = random_.draw_index(flows_.size()) / kTupleGroupSize;
    append_frame_record(create_tuple(group * kTupleGroupSize + slice_.index).get_reverse(), tag,
                        kMinFrameSize, records);
  }
  gateway.send_ingress(slice_.attachment_ids[side], records);
}

void Tenant::handle_egress(EndpointId attachment_id, Bytes frame) {
  if (attachment_id != slice_.attachment_ids[1] || frame.size() < kMinFrameSize ||
      read_tag(frame).sequence >= packets_[0].size()) {
    return;
  }
  const uint32_t flow_index = packets_[0][read_tag(frame).sequence].flow_index;
  Flow& flow = flows_[flow_index];
  if (flow_index >= first_valid_flow_ && !flow.translated_tuple.has_value()) {
    flow.translated_tuple = read_tuple(frame);
    open_flow_indexes_.push_back(flow_index);
  }
}

void Tenant::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const RecordWrite& write : writes) {
    const proto::Placement& before = write.before.vswitch().placement();
    const proto::Placement& after = write.after.vswitch().placement();
    if (!write.before.has_vswitch() || after.slice_id() != slice_.id) {
      continue;
    }
    if (after.generation() != before.generation()) {
      first_valid_flow_ = flows_.size();
      open_flow_indexes_.clear();
    }
    if (after.phase() != before.phase()) {
      last_phase_change_ = environment_.get_time();
    }
    // Puts packets in flight at the handoff or the seal, without the cost of a high constant rate.
    if (after.phase() != before.phase() && after.phase() >= proto::Placement::PHASE_ARMED) {
      const Duration interval = random_.draw_scaled_duration(
          environment_.profile.store_delay / 4,
          4 * environment_.profile.store_delay +
              (environment_.profile.site_count > 1 ? environment_.profile.wan_delay : 0ns));
      schedule_burst(random_.draw_integer(0, 12), interval);
    }
  }
}

}  // namespace zinnia::simulation
