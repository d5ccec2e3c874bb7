#include "simulation/mesh_tenant.h"

#include "simulation/checkers/meter_totals.h"
#include "simulation/tenant.h"

namespace zinnia::simulation {
namespace {

uint32_t compute_host_address(size_t attachment_index) {
  return static_cast<uint32_t>(0x0a000001 + (attachment_index << 16));
}

FlowTuple build_flow_tuple(size_t source, size_t destination) {
  return {compute_host_address(source), compute_host_address(destination), 2000, 80};
}

}  // namespace

size_t read_mesh_destination(Bytes frame) { return (read_tuple(frame).destination >> 16) & 0xff; }

MeshTenant::MeshTenant(Cluster& cluster, const Slice& slice)
    : cluster_(cluster),
      environment_(cluster.environment),
      slice_(slice),
      protection_(cluster, slice),
      conforming_times_(slice.gateways.size()) {
  cluster.add_observer(*this);
}

void MeshTenant::send_packet(size_t source, size_t destination, size_t size) {
  SimulatedSwitch& gateway = *slice_.gateways[source];
  const EndpointId attachment_id = slice_.get_attachment_id(source);
  const Time now = environment_.get_time();
  Time& conforming_time = conforming_times_[source];
  if (!gateway.can_accept_ingress(attachment_id) || conforming_time >= now + kMaxBurstDuration) {
    return;
  }
  Flow& flow = flows_[{source, destination}];
  ByteVector record;
  append_frame_record(
      build_flow_tuple(source, destination),
      {static_cast<uint16_t>(slice_.index), static_cast<uint16_t>(source), flow.sent_count++}, size,
      record);
  gateway.send_ingress(attachment_id, record);
  flow.pending_sizes.push_back(size);
  pending_byte_count_ += size;
  conforming_time = std::max(conforming_time, now) +
                    compute_transfer_time(record.size(), slice_.spec.limits().bits_per_s() / 8);
}

void MeshTenant::start_flow(size_t source, size_t destination, size_t size, Duration interval,
                            Duration duration) {
  if (duration > 0ns) {
    send_packet(source, destination, size);
    environment_.schedule_action(interval, [=, this] {
      start_flow(source, destination, size, interval, duration - interval);
    });
  }
}

void MeshTenant::probe_flows(bool includes_idle_flows) {
  for (size_t source = 0; source < slice_.gateways.size(); ++source) {
    for (size_t destination = 0; destination < slice_.gateways.size(); ++destination) {
      if (source != destination &&
          (includes_idle_flows || !get_flow(source, destination).pending_sizes.empty())) {
        send_packet(source, destination, kMinFrameSize);
      }
    }
  }
}

void MeshTenant::handle_egress(EndpointId attachment_id, Bytes frame) {
  // IsolationChecker reports foreign and damaged packets.
  const std::optional<size_t> destination = slice_.find_side(attachment_id);
  if (!destination.has_value() || !is_frame_intact(frame)) {
    return;
  }
  const PacketTag tag = read_tag(frame);
  Flow& flow = flows_[{tag.side, *destination}];
  const size_t expected_sequence = flow.sent_count - flow.pending_sizes.size();
  const auto report_packet = [&](std::string_view kind) {
    environment_.report_violation(kind, "packet {} from a{} to a{} of {} arrived instead of {}",
                                  tag.sequence, tag.side, *destination, slice_.spec.name(),
                                  expected_sequence);
  };
  if (tag.sequence < expected_sequence || tag.sequence >= flow.sent_count) {
    report_packet("P2.reordering");
    return;
  }
  const size_t lost_count = tag.sequence - expected_sequence;
  if (had_double_fault_ || flow.fault_window_end.has_value()) {
    environment_.counters["packets.lost_in_fault_window"] += lost_count;
    if (tag.sequence >= flow.fault_window_end) {
      flow.fault_window_end.reset();
    }
  } else if (lost_count > 0) {
    environment_.counters["packets.lost_outside_fault_window"] += lost_count;
    report_packet("P2.packet_loss");
  }
  for (size_t index = 0; index <= lost_count; ++index) {
    pending_byte_count_ -= flow.pending_sizes.front();
    flow.pending_sizes.pop_front();
  }
  ++flow.delivered_count;
  ++environment_.counters["packets.delivered"];
}

void MeshTenant::handle_crash(const SimulatedSwitch& crashing) {
  had_double_fault_ |= protection_.has_double_fault();
  if (crashing.is_gateway()) {
    extend_fault_windows(&crashing);
  }
}

void MeshTenant::handle_tick() {
  if (std::exchange(had_double_fault_, protection_.has_double_fault())) {
    extend_fault_windows(nullptr);
  }
}

void MeshTenant::extend_fault_windows(const SimulatedSwitch* gateway) {
  for (size_t source = 0; source < slice_.gateways.size(); ++source) {
    for (size_t destination = 0; destination < slice_.gateways.size(); ++destination) {
      if (gateway == nullptr || gateway == slice_.gateways[source] ||
          gateway == slice_.gateways[destination]) {
        Flow& flow = flows_[{source, destination}];
        flow.fault_window_end = flow.sent_count;
      }
    }
  }
}

void MeshTenant::handle_state_loss(const Slice& slice, int vswitch_index) {
  has_lost_state_ |= &slice == &slice_;
  if (&slice == &slice_ && !protection_.has_double_fault(vswitch_index)) {
    environment_.report_violation("P1.state_lost", "{}/{} raised StateLost without a double fault",
                                  slice.spec.name(), slice.list_shard_names()[vswitch_index]);
  }
}

void MeshTenant::check_final_state() {
  FlowBounds bounds;
  for (const auto& [ends, flow] : flows_) {
    // A packet that returns to its own attachment passes each meter twice.
    const uint64_t pass_count = ends.first == ends.second ? 2 : 1;
    get_flow_bounds(bounds, build_flow_tuple(ends.first, ends.second)) = {
        has_lost_state_ ? 0 : pass_count * flow.delivered_count, pass_count * flow.sent_count};
  }
  // The first router's meters lie on its port to the first attachment.
  const std::string first_host = format_address(Address::from_parts(compute_host_address(0), 2000));
  check_meters(cluster_, slice_, "lasting", bounds,
               [&](std::string_view vswitch_name, const FlowBounds::key_type& key) {
                 return vswitch_name == "v0" && key.first == first_host;
               });
}

}  // namespace zinnia::simulation
