#pragma once

#include <gmock/gmock.h>

#include <iostream>

#include "simulation/lane_simulation.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {

class LaneScenario : public LaneSimulation {
 public:
  explicit LaneScenario(const LaneOptions& options, uint64_t seed = 1)
      : LaneSimulation({.seed = seed,
                        .trace = std::getenv("ZINNIA_TRACE") != nullptr ? &std::cerr : nullptr,
                        .continues_after_violation = true},
                       options) {}

  SimulatedSwitch& get_primary() {
    return cluster.get_switch(list_shard_views(get_slice_view())[0]->primary());
  }

  // Returns whether the move has succeeded. The first of `host_indexes` becomes the primary.
  bool move_shard(size_t shard_index, std::array<size_t, 3> host_indexes) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice(get_slice_view().name());
    request.mutable_move()->set_vswitch(list_shard_views(get_slice_view())[shard_index]->name());
    request.mutable_move()->set_to(get_host(host_indexes[0]).name);
    request.mutable_move()->add_backups(get_host(host_indexes[1]).name);
    request.mutable_move()->add_backups(get_host(host_indexes[2]).name);
    submit_operation(request);
    return run_until(
        [&] { return get_last_operation().state() == proto::OperationView::STATE_SUCCEEDED; });
  }

  void send_packet_per_flow() {
    for (uint32_t index = 0; index < kFlowCount; ++index) {
      send_packet(index);
    }
  }

  // Dense during a lane change that starts now, and then sparse.
  void start_dense_traffic(Duration duration) {
    start_traffic(30us);
    environment.schedule_action(duration, [this] { start_traffic(1ms); });
  }

  void expect_no_violation() {
    finish_run();
    EXPECT_THAT(environment.get_violations(), ::testing::IsEmpty());
  }

  // The flows with a packet that has passed the gateway.
  std::set<uint32_t> list_flows(size_t gateway_index) const {
    std::set<uint32_t> flow_indexes;
    for (const Packet& packet : packets) {
      if (packet.ingress_lane == gateway_index || packet.egress_lane == gateway_index) {
        flow_indexes.insert(packet.flow_index);
      }
    }
    return flow_indexes;
  }

  // A lost packet has an unbounded delay.
  double find_worst_delay_ms(const std::function<bool(const Packet&)>& filter = [](const Packet&) {
    return true;
  }) const {
    Duration delay{};
    for (const Packet& packet : packets) {
      delay = std::max(delay, filter(packet) ? packet.delivery_time - packet.send_time : 0ns);
    }
    return delay / 1.0ms;
  }
};

}  // namespace zinnia::simulation
