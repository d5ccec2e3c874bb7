#include "simulation/lane_simulation.h"

#include "gateway/protocol/neighbor_message.h"
#include "gateway/protocol/records.h"
#include "packet/address_hash.h"
#include "simulation/checkers/meter_totals.h"
#include "simulation/slice_specs.h"
#include "simulation/tenant_frame.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

// A suspicion or a keepalive may end a session this long after its fault.
constexpr Duration kEvictionSettlingTime = 1500ms;
// A gateway changes its route at most once in this time, and repeats an ARP request after it.
constexpr Duration kRouteSettlingTime = 1s;
constexpr MacAddress kGatewayMac{2, 0, 0, 0, 0, 0xaa};
constexpr MacAddress kHostMac{2, 0, 0, 0, 0, 0xbb};

proto::SliceSpec build_slice_spec(const LaneOptions& options) {
  proto::SliceSpec spec;
  spec.set_name("slice0");
  spec.mutable_limits()->set_bits_per_s(1'000'000'000);
  spec.mutable_limits()->set_packets_per_s(1'000'000);
  for (const std::string name : {"lan", "wan"}) {
    proto::AttachmentSpec& attachment = *spec.add_attachments();
    attachment.set_name(name);
    attachment.set_all_active(true);
    if (options.anycast.has_value()) {
      attachment.mutable_vxlan()->set_listen("172.16.0.1:4789");
      attachment.mutable_vxlan()->set_remote("172.16.1.1");
      attachment.mutable_vxlan()->set_vni(spec.attachments_size());
      attachment.mutable_vxlan()->set_mtu(kMaxFrameSize);
      if (options.queue_delay_ms.has_value()) {
        attachment.set_queue_delay_ms(*options.queue_delay_ms);
      }
    } else {
      attachment.mutable_stream()->set_listen("unix:/run/" + name);
    }
    for (size_t index = 0; index < options.gateway_count; ++index) {
      attachment.add_gateways(format_switch_name(index));
    }
  }
  if (options.max_arp_delay.has_value()) {
    spec.mutable_attachments(0)->add_addresses("10.255.0.1/8");
    spec.mutable_attachments(0)->set_mac_address(
        fmt::format("{:02x}", fmt::join(kGatewayMac, ":")));
  }
  spec.add_links()->set_from("lan");
  for (const uint32_t shard_count : options.shard_counts) {
    proto::VSwitchSpec& vswitch = *spec.add_vswitches();
    vswitch.set_name(fmt::format("v{}", spec.vswitches_size() - 1));
    add_function(vswitch, "meter {}");
    if (options.profile.has_transfers) {
      allow_resharding(vswitch);
    } else if (shard_count > 1) {
      vswitch.mutable_sharding()->set_min_shards(shard_count);
      vswitch.mutable_sharding()->set_max_shards(shard_count);
    }
    spec.mutable_links()->rbegin()->set_to(vswitch.name() + ".inside");
    spec.add_links()->set_from(vswitch.name() + ".outside");
  }
  spec.mutable_links()->rbegin()->set_to("wan");
  return spec;
}

FlowTuple build_flow_tuple(uint32_t host_index) {
  return {0x0a000001 + host_index, 0xc0000201, 1000, 80};
}

Profile build_profile(const LaneOptions& options) {
  Profile profile = options.profile;
  profile.gateway_count = options.gateway_count;
  profile.switch_locations.resize(options.gateway_count + options.host_count);
  size_t machine = 0;
  const auto allocate_machine = [&] { return ProcessLocation{0, machine++}; };
  std::ranges::generate(profile.switch_locations, allocate_machine);
  const std::span locations(profile.switch_locations);
  for (const std::span distant_locations :
       {locations.first(options.gateway_count).last(options.distant_gateway_count),
        locations.last(options.distant_host_count)}) {
    for (ProcessLocation& location : distant_locations) {
      location.site = 1;
    }
  }
  std::ranges::generate(profile.controller_locations, allocate_machine);
  profile.slice_specs = {build_slice_spec(options)};
  return profile;
}

}  // namespace

LaneSimulation::LaneSimulation(const RunOptions& run_options, const LaneOptions& options)
    : environment(run_options, build_profile(options)),
      options_(options),
      fault_windows_(cluster, kEvictionSettlingTime +
                                  (options.anycast.has_value() ? kRouteSettlingTime : 0s)) {
  if (options.anycast.has_value()) {
    underlay = std::make_unique<AnycastUnderlay>(
        cluster, *options.anycast, std::bind_front(&LaneSimulation::receive_frame, this));
  }
  const Slice& slice = cluster.slices[0];
  // The switches must have registered, and the store may lose a write.
  for (int count = 0; count < 20 && !slice.is_created(); ++count) {
    cluster.controllers[0]->submit_request(
        ApplySliceRequest{slice.spec}, [this](const ApiResponse& response) {
          environment.write_trace("apply: {}", response.status.ToString());
        });
    environment.run_for(100ms);
  }
  for (size_t side = 0; side < 2 && underlay == nullptr; ++side) {
    clients.emplace_back(
        cluster, slice.get_attachment_id(side), options.max_client_delay,
        [this](Bytes frame, size_t lane) { packets[read_tag(frame).sequence].ingress_lane = lane; },
        std::bind_front(&LaneSimulation::check_delivery, this, side));
  }
  wait_for_convergence();
}

// A gateway that outlived the clients would tell them that their connections end.
LaneSimulation::~LaneSimulation() {
  if (underlay != nullptr) {
    underlay->route_observer = [] {};
  }
  for (const auto& process : cluster.switches) {
    process->crash_process(true);
  }
}

void LaneSimulation::start_traffic(Duration interval) {
  schedule_packet(++traffic_version_, interval);
}

void LaneSimulation::schedule_packet(uint64_t traffic_version, Duration interval) {
  environment.schedule_action(environment.random.draw_duration(2 * interval), [=, this] {
    if (traffic_version == traffic_version_ && !is_finishing_) {
      // Packets that follow each other closely are the likeliest to be reordered.
      const bool repeats_flow = !packets.empty() && environment.random.draw_boolean(0.5);
      send_packet(repeats_flow ? packets.back().flow_index
                               : environment.random.draw_index(kFlowCount));
      schedule_packet(traffic_version, interval);
    }
  });
}

void LaneSimulation::send_packet(uint32_t flow_index) {
  const uint16_t side = flow_index % 2;
  if (delivered_ends_[flow_index] == sent_ends_[flow_index] &&
      environment.random.draw_boolean(options_.new_flow_probability)) {
    ++flow_generations_[flow_index];
  }
  const uint32_t host_index = flow_index + kFlowCount * flow_generations_[flow_index];
  const FlowTuple tuple = build_flow_tuple(host_index);
  ByteVector record;
  append_frame_record(
      side == 0 ? tuple : tuple.get_reverse(), {0, side, static_cast<uint32_t>(packets.size())},
      environment.random.draw_option({kMinFrameSize, kMinFrameSize, kMaxFrameSize}), record);
  packets.push_back(
      {.flow_index = flow_index, .send_time = environment.get_time(), .host_index = host_index});
  std::vector<size_t> used_lanes;
  std::ranges::set_intersection(list_used_lanes(0), list_used_lanes(1),
                                std::back_inserter(used_lanes));
  fault_windows_.record_used_lanes(used_lanes);
  sent_ends_[flow_index] = packets.size();
  if (underlay != nullptr) {
    store(&record[kRecordHeaderSize], kGatewayMac);
    packets.back().ingress_lane =
        underlay->send_frame(cluster.slices[0].get_attachment_id(side), host_index, record);
  } else {
    clients[side].send_frame(flow_index, std::move(record));
  }
}

void LaneSimulation::receive_frame(EndpointId attachment_id, Bytes frame, size_t gateway_index) {
  PacketView view;
  const std::optional<NeighborMessage> message =
      parse_constant_frame(frame, view) ? parse_neighbor_message(view) : std::nullopt;
  if (!message.has_value()) {
    if (!frame_filter(frame)) {
      check_delivery(attachment_id == cluster.slices[0].get_attachment_id(0) ? 0 : 1, frame,
                     gateway_index);
    }
  } else if (message->is_request && message->sender != message->target) {
    ++environment.counters["arp_requests"];
    ByteVector record;
    append_record(record, make_neighbor_frame({false, message->target, kHostMac, message->sender},
                                              kGatewayMac));
    environment.schedule_action(
        environment.random.draw_duration(options_.max_arp_delay.value_or(0s)), [=, this] {
          underlay->send_frame(attachment_id, environment.random.draw_index(kFlowCount), record);
        });
  }
}

void LaneSimulation::check_delivery(size_t side, Bytes frame, size_t gateway_index) {
  if (frame.size() < kMinFrameSize || !is_frame_intact(frame) || read_tag(frame).side == side) {
    environment.report_violation("P2.corruption", "side {} received a wrong frame of {} bytes",
                                 side, frame.size());
    return;
  }
  const uint32_t sequence = read_tag(frame).sequence;
  Packet& packet = packets.at(sequence);
  packet.egress_lane = gateway_index;
  if (std::exchange(packet.delivery_time, environment.get_time()) != kNever) {
    environment.report_violation("P2.duplicate", "packet {} arrived twice", sequence);
  } else if (sequence < delivered_ends_[packet.flow_index]) {
    for (const Packet& other : {packet, packets[delivered_ends_[packet.flow_index] - 1]}) {
      environment.write_trace("sent at {} us to gateway {}, and received at {} us from gateway {}",
                              other.send_time / 1us, other.ingress_lane.value_or(0),
                              other.delivery_time / 1us, other.egress_lane.value_or(0));
    }
    environment.report_violation("P2.reordering", "packet {} of flow {} arrived after packet {}",
                                 sequence, packet.flow_index,
                                 delivered_ends_[packet.flow_index] - 1);
  }
  delivered_ends_[packet.flow_index] = sequence + 1;
  ++environment.counters["packets.delivered"];
}

bool LaneSimulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Time deadline = environment.get_time() + timeout; !condition();
       environment.run_for(500us)) {
    if (environment.get_time() >= deadline || environment.is_stopped()) {
      return false;
    }
  }
  return true;
}

std::vector<size_t> LaneSimulation::list_used_lanes(size_t side) const {
  return underlay != nullptr ? underlay->list_next_hops() : clients[side].list_started_lanes();
}

bool LaneSimulation::wait_for_lanes(const std::vector<size_t>& gateway_indexes) {
  return run_until([&] {
    return list_used_lanes(0) == gateway_indexes && list_used_lanes(1) == gateway_indexes;
  });
}

void LaneSimulation::submit_operation(proto::OperationRequest request) {
  environment.write_trace("request: {}", request.ShortDebugString());
  request.set_idempotency_key(std::to_string(++request_count_));
  operation_id_ = 0;
  for (size_t index = 0; index < options_.gateway_count; ++index) {
    if (request.drain().of().name() == format_switch_name(index)) {
      fault_windows_.end_lane_use(index, environment.get_time());
    }
  }
  environment.random.draw_element(cluster.controllers)
      ->submit_request(request,
                       [this, request_count = request_count_](const ApiResponse& response) {
                         if (response.status.ok() && request_count == request_count_) {
                           operation_id_ = std::get<proto::OperationView>(response.body).id();
                         }
                       });
}

void LaneSimulation::drain_gateway(size_t index) {
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name(get_gateway(index).name);
  submit_operation(std::move(request));
}

void LaneSimulation::uncordon_gateway(size_t index) {
  proto::OperationRequest request;
  request.mutable_uncordon()->set_name(get_gateway(index).name);
  submit_operation(std::move(request));
}

void LaneSimulation::cancel_last_operation() {
  cluster.controllers[0]->submit_request(CancelRequest{operation_id_}, [](const ApiResponse&) {});
}

proto::OperationView LaneSimulation::get_last_operation() const {
  for (const auto& controller : cluster.controllers) {
    if (controller->is_running() && controller->get_view_revision() == cluster.store.revision) {
      return controller->get_reconciler()
          .get_operation(operation_id_)
          .value_or(proto::OperationView());
    }
  }
  return {};
}

bool LaneSimulation::is_safe_to_stop(size_t gateway_index) const {
  return std::ranges::count(get_last_operation().safe_to_stop(),
                            format_switch_name(gateway_index)) != 0;
}

void LaneSimulation::inject_lane_fault(Fault fault, Duration duration) {
  const Processes targets = fault.targets;
  inject_fault(cluster, std::move(fault), duration);
  fault_windows_.open_windows(targets);
}

void LaneSimulation::check_losses() {
  std::array<std::vector<const Packet*>, kFlowCount> flows;
  for (const Packet& packet : packets) {
    flows[packet.flow_index].push_back(&packet);
  }
  for (const std::vector<const Packet*>& flow : flows) {
    for (size_t index = 0; index < flow.size(); ++index) {
      const Packet& packet = *flow[index];
      if (packet.delivery_time != kNever) {
        continue;
      }
      if (fault_windows_.is_loss_excused(flow, index)) {
        ++environment.counters["packets.lost_in_fault_window"];
      } else {
        environment.report_violation(
            "P2.loss", "packet {} of flow {}, sent at {} us, is lost without a fault of its lanes",
            &packet - packets.data(), packet.flow_index, packet.send_time / 1us);
      }
    }
  }
}

void LaneSimulation::check_flow_meters() {
  FlowBounds bounds;
  for (const Packet& packet : packets) {
    PacketCountBounds& flow = get_flow_bounds(bounds, build_flow_tuple(packet.host_index));
    ++flow.sent_count;
    flow.delivered_count += packet.delivery_time != kNever ? 1 : 0;
  }
  check_meters(cluster, cluster.slices[0], "meter", bounds,
               [](std::string_view, const FlowBounds::key_type&) { return true; });
}

bool LaneSimulation::wait_for_convergence() {
  const size_t gateway_count = environment.profile.gateway_count;
  const auto has_converged = [&] {
    return get_slice_view().health() == proto::HEALTH_PROTECTED &&
           list_used_lanes(0).size() == gateway_count && list_used_lanes(1).size() == gateway_count;
  };
  for (int count = 0; count < 60 && !run_until(has_converged, 1s); ++count) {
    for (size_t index = 0; index < gateway_count; ++index) {
      uncordon_gateway(index);
    }
  }
  if (!has_converged()) {
    proto::SliceView view = get_slice_view();
    view.clear_spec();
    environment.report_violation("convergence", "the clients use lanes [{}] and [{}] of {}",
                                 fmt::join(list_used_lanes(0), ","),
                                 fmt::join(list_used_lanes(1), ","), view.ShortDebugString());
  }
  return has_converged();
}

void LaneSimulation::finish_run() {
  ++traffic_version_;
  const auto is_quiescent = [&] {
    return cluster.active_fault_count == 0 && !fault_windows_.has_open_window() &&
           std::ranges::count(
               cluster.controllers[0]->get_reconciler().list_operations().operations(),
               proto::OperationView::STATE_RUNNING, &proto::OperationView::state) == 0;
  };
  for (int count = 0; count < 1200 && !is_quiescent(); ++count) {
    environment.run_for(50ms);
  }
  if (environment.is_stopped()) {
    return;
  }
  if (!is_quiescent()) {
    environment.report_violation("convergence", "an operation is unfinished");
  }
  if (!wait_for_convergence()) {
    return;
  }
  is_finishing_ = true;
  const size_t first_probe = packets.size();
  for (uint32_t index = 0; index < kFlowCount; ++index) {
    send_packet(index);
  }
  if (run_until([&] { return std::ranges::min(delivered_ends_) > first_probe; })) {
    check_losses();
  } else {
    environment.report_violation(
        "convergence", "flow {} does not resume",
        std::ranges::min_element(delivered_ends_) - delivered_ends_.begin());
  }
}

}  // namespace zinnia::simulation
