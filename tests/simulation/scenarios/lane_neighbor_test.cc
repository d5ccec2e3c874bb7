// The neighbor caches of routed VXLAN lanes.
#include "gateway/protocol/neighbor_message.h"
#include "gateway/protocol/records.h"
#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::lane_neighbor_test {
namespace {

class LaneNeighbors : public ::testing::Test {
 protected:
  static constexpr MacAddress kNewMac{2, 0, 0, 0, 0, 0xcc};

  LaneNeighbors() { send_egress(); }

  void send_egress() {
    for (uint32_t index = 1; index < LaneScenario::kFlowCount; index += 2) {
      scenario.send_packet(index);
    }
    scenario.environment.run_for(200ms);
  }

  void announce_new_mac_addresses() {
    for (uint32_t index = 1; index < LaneScenario::kFlowCount; index += 2) {
      const HostAddress host{0x0a000001 + index};
      ByteVector record;
      append_record(record, make_neighbor_frame({true, host, kNewMac, host}, kBroadcastAddress));
      scenario.underlay->send_frame(cluster.slices[0].get_attachment_id(0), index, record);
    }
  }

  void expect_new_mac_addresses() {
    scenario.frame_filter = [this](Bytes frame) {
      updated_count += load<MacAddress>(frame.data()) == kNewMac ? 1 : 0;
      return false;
    };
    send_egress();
    EXPECT_EQ(updated_count, LaneScenario::kFlowCount / 2);
    scenario.expect_no_violation();
  }

  LaneScenario scenario{{.gateway_count = 2, .anycast = AnycastOptions{}, .max_arp_delay = 1ms}};
  Cluster& cluster = scenario.cluster;
  SimulatedSwitch& gateway = scenario.get_gateway(0);
  size_t updated_count = 0;
};

TEST_F(LaneNeighbors, ARestartInPlaceLosesNoChangeOfAMacAddress) {
  inject_fault(cluster,
               create_path_fault(cluster, kCut, {&gateway}, cluster.list_other_processes(gateway)),
               30ms);
  announce_new_mac_addresses();
  scenario.environment.run_for(20ms);
  gateway.post_action([&] { EXPECT_TRUE(gateway.restart_in_place()); });
  scenario.environment.run_for(500ms);
  expect_new_mac_addresses();
}

// GW-727
TEST_F(LaneNeighbors, AnEvictionLosesNoChangeOfAMacAddress) {
  scenario.inject_lane_fault(
      create_path_fault(cluster, kCut, {&gateway}, cluster.list_other_processes(gateway)), 2s);
  scenario.environment.run_for(1500ms);
  announce_new_mac_addresses();
  scenario.environment.run_for(450ms);
  // Gateway 0 ends its session before the former channel can repeat the bindings.
  inject_fault(cluster, create_pause(scenario.get_gateway(1)), 300ms);
  ASSERT_TRUE(scenario.wait_for_lanes({0, 1}));
  expect_new_mac_addresses();
}

}  // namespace
}  // namespace zinnia::simulation::lane_neighbor_test
