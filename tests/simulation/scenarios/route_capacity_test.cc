// A gateway's planned announcement or withdrawal moves the ingress of all attachments of its group.

#include "simulation/scenarios/lane_scenario.h"
#include "simulation/slice_specs.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation::route_capacity_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// `lan` and `wan` stand for two tenants, whose vswitches have different primaries. Gateway 1 is
// behind a link that carries half of one attachment's bulk traffic, and not twice that.
class RouteCapacity : public ::testing::Test {
 protected:
  static constexpr uint16_t kDiscardPort = 9;
  static constexpr size_t kBulkFrameSize = 1200;

  explicit RouteCapacity(const LaneOptions& options = {.gateway_count = 2,
                                                       .shard_counts = {1, 1},
                                                       .distant_gateway_count = 1,
                                                       .anycast = AnycastOptions{},
                                                       .profile = {.wan_bytes_per_s = 1'000'000}})
      : scenario(options) {
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      add_function(vswitch, R"(firewall {
        rules { action: ACTION_DROP protocol: "udp" destination_ports: "9" }
        rules { action: ACTION_ALLOW } })");
    }
    apply_gateways(0, {0, 1});
    EXPECT_TRUE(scenario.move_shard(0, {0, 2, 3}));
    EXPECT_TRUE(scenario.move_shard(1, {1, 2, 3}));
    scenario.start_traffic(10ms);
    send_bulk_frames();
  }

  void apply_gateways(int side, const std::vector<size_t>& indexes) {
    spec.mutable_attachments(side)->clear_gateways();
    for (const size_t index : indexes) {
      spec.mutable_attachments(side)->add_gateways(scenario.get_gateway(index).name);
    }
    scenario.cluster.controllers[0]->submit_request(
        ApplySliceRequest{spec},
        [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
    scenario.environment.run_for(5s);
  }

  // The firewalls drop them, so they cause no egress.
  void send_bulk_frames() {
    for (const size_t side : bulk_sides) {
      ByteVector record;
      const auto host_ip =
          static_cast<uint32_t>(0x0a010000 + scenario.environment.random.draw_index(256));
      append_frame_record({host_ip, host_ip + 0x10000, 1000, kDiscardPort}, {}, kBulkFrameSize,
                          record);
      scenario.underlay->send_frame(scenario.cluster.slices[0].get_attachment_id(side),
                                    1000 + scenario.environment.random.draw_index(1000), record);
    }
    scenario.environment.schedule_action(bulk_interval, [this] { send_bulk_frames(); });
  }

  void expect_refusal() {
    EXPECT_THAT(scenario.get_slice_view().ShortDebugString(),
                HasSubstr("but its traffic would be"));
    EXPECT_LE(scenario.find_worst_delay_ms([&](const LaneScenario::Packet& packet) {
      return packet.send_time < scenario.environment.get_time() - 1s;
    }),
              250);
  }

  LaneScenario scenario;
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  std::vector<size_t> bulk_sides;
  Duration bulk_interval = 1ms;
};

// MOV-831
TEST_F(RouteCapacity, AGatewayAnnouncesOnlyIfItCarriesTheSumOfItsShares) {
  apply_gateways(0, {0});
  apply_gateways(1, {0});
  bulk_sides = {0, 1};
  scenario.environment.run_for(2s);
  apply_gateways(0, {0, 1});
  apply_gateways(1, {0, 1});
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0));
  EXPECT_TRUE(scenario.move_shard(0, {4, 2, 3}));
  scenario.environment.run_for(3s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0));
  expect_refusal();
  bulk_sides = {0};
  EXPECT_TRUE(scenario.wait_for_lanes({0, 1}));
  scenario.expect_no_violation();
}

// MOV-730
TEST_F(RouteCapacity, AGatewayWithdrawsOnlyIfTheOthersCarryTheIngressOfAllAttachments) {
  bulk_sides = {1};
  scenario.environment.run_for(2s);
  apply_gateways(0, {1});
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1));
  expect_refusal();
  bulk_sides.clear();
  EXPECT_TRUE(scenario.wait_for_lanes({1}));
  apply_gateways(0, {0, 1});
  scenario.expect_no_violation();
}

// MOV-1063. Gateway 1 could carry the whole bulk traffic of either attachment, and not of both.
TEST_F(RouteCapacity, ADrainProvesTheSumOfAllAttachments) {
  bulk_interval = 1700us;
  bulk_sides = {0, 1};
  scenario.environment.run_for(2s);
  scenario.drain_gateway(0);
  scenario.environment.run_for(5s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1));
  EXPECT_THAT(scenario.get_slice_view().ShortDebugString(), HasSubstr("but its traffic would be"));
}

TEST_F(RouteCapacity, ARefusedDrainEndsWithoutLossAtALowerLoad) {
  bulk_interval = 2200us;
  bulk_sides = {0, 1};
  scenario.environment.run_for(5s);
  scenario.drain_gateway(0);
  scenario.environment.run_for(4s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1));
  bulk_sides = {0};
  EXPECT_TRUE(scenario.wait_for_lanes({1}));
  scenario.expect_no_violation();
}

// The link of each of eight primaries carries its own ingress, and not a gateway's share of all.
class NarrowPrimaries : public RouteCapacity {
 protected:
  NarrowPrimaries()
      : RouteCapacity({.gateway_count = 2,
                       .shard_counts = {4, 4},
                       .host_count = 24,
                       .anycast = AnycastOptions{},
                       .profile = {.lan_bytes_per_s = 1'000'000}}) {
    for (size_t index = 8; index-- > 0;) {
      EXPECT_TRUE(scenario.move_shard(index, {3 * index, 3 * index + 1, 3 * index + 2}));
    }
    bulk_interval = 600us;
    bulk_sides = {0, 1};
    scenario.environment.run_for(3s);
  }
};

// MOV-1064
TEST_F(NarrowPrimaries, AGatewayAnnouncesAgainAfterACrash) {
  scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(1)}), 4s);
  ASSERT_TRUE(scenario.wait_for_lanes({0}));
  EXPECT_TRUE(scenario.wait_for_lanes({0, 1}));
}

// MOV-1064. The announcement would add no traffic to a primary's link.
TEST_F(NarrowPrimaries, AGatewayAnnouncesAgainAfterAChangeOfThePrimaries) {
  apply_gateways(0, {0});
  apply_gateways(1, {0});
  ASSERT_TRUE(scenario.wait_for_lanes({0}));
  for (size_t index = 0; index < 8; ++index) {
    ASSERT_TRUE(scenario.move_shard(index, {3 * index + 1, 3 * index, 3 * index + 2}));
  }
  apply_gateways(0, {0, 1});
  apply_gateways(1, {0, 1});
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1))
      << scenario.get_slice_view().ShortDebugString();
}

// MOV-1064
TEST_F(NarrowPrimaries, AGatewayThatOneAttachmentRemovesWithdraws) {
  apply_gateways(0, {0});
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0))
      << scenario.get_slice_view().ShortDebugString();
}

TEST_F(NarrowPrimaries, ADrainedGatewayWithdraws) {
  scenario.drain_gateway(0);
  scenario.environment.run_for(5s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(1))
      << scenario.get_slice_view().ShortDebugString();
}

}  // namespace
}  // namespace zinnia::simulation::route_capacity_test
