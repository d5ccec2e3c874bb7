// MOV-730: the addition and the drain of a lane prove the capacity of the paths that gain flows.
#include "simulation/scenarios/lane_scenario.h"
#include "simulation/slice_specs.h"

namespace zinnia::simulation::lane_capacity_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// The tenant sends about 2.5 MB/s in total, and only gateway 1 is behind a link of `bytes_per_s`.
// The parameter is whether the lanes use VXLAN.
class LaneCapacity : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr Duration kPacketInterval = 200us;

  static LaneOptions create_options(uint64_t bytes_per_s) {
    return {.gateway_count = 2,
            .distant_gateway_count = 1,
            .anycast = GetParam() ? std::optional(AnycastOptions{}) : std::nullopt,
            .profile = {.wan_bytes_per_s = bytes_per_s}};
  }

  // `replace_primary` runs while gateway 1 fails its proof.
  static void expect_lane_stays_refused(const std::function<void(LaneScenario&)>& replace_primary) {
    LaneOptions options = create_options(400'000);
    options.profile.has_transfers = true;
    LaneScenario scenario(options);
    scenario.drain_gateway(1);
    ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(1); }));
    scenario.start_traffic(kPacketInterval);
    scenario.environment.run_for(2s);
    scenario.uncordon_gateway(1);
    scenario.environment.run_for(3s);
    const Time start = scenario.environment.get_time();
    replace_primary(scenario);
    scenario.environment.run_for(4s);
    EXPECT_EQ(
        std::ranges::count_if(scenario.packets,
                              [&](const LaneScenario::Packet& packet) {
                                return packet.send_time >= start &&
                                       (packet.ingress_lane == 1U || packet.egress_lane == 1U);
                              }),
        0);
    scenario.start_traffic(5ms);
    EXPECT_TRUE(scenario.wait_for_lanes({0, 1}));
    scenario.expect_no_violation();
  }
};

TEST_P(LaneCapacity, DrainOntoANarrowPathAborts) {
  LaneScenario scenario(create_options(2'100'000));
  scenario.start_traffic(kPacketInterval);
  scenario.environment.run_for(2s);
  scenario.drain_gateway(0);
  scenario.environment.run_for(10500ms);
  EXPECT_THAT(scenario.get_last_operation().ShortDebugString(),
              HasSubstr("but its traffic would be"));
  scenario.cancel_last_operation();
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1));
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 250);
}

TEST_P(LaneCapacity, LaneBehindANarrowPathJoinsOnlyAtALowerLoad) {
  LaneScenario scenario(create_options(600'000));
  scenario.drain_gateway(1);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(1); }));
  scenario.start_traffic(kPacketInterval);
  scenario.environment.run_for(2s);
  scenario.uncordon_gateway(1);
  scenario.environment.run_for(3s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0));
  EXPECT_THAT(scenario.get_slice_view().ShortDebugString(), HasSubstr("but its traffic would be"));
  scenario.start_traffic(5ms);
  EXPECT_TRUE(scenario.wait_for_lanes({0, 1}));
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 250);
}

// MOV-830
TEST_P(LaneCapacity, AMoveAdmitsNoRefusedLane) {
  expect_lane_stays_refused([](LaneScenario& scenario) {
    const bool is_first = &scenario.get_primary() == &scenario.get_host(0);
    EXPECT_TRUE(scenario.move_shard(0, {is_first ? 1U : 0U, 2, 3}));
  });
}

TEST_P(LaneCapacity, AFailoverAdmitsNoRefusedLane) {
  expect_lane_stays_refused([](LaneScenario& scenario) {
    inject_fault(scenario.cluster, create_crash(scenario.cluster, {&scenario.get_primary()}), 1s);
  });
}

TEST_P(LaneCapacity, ASplitAdmitsNoRefusedLane) {
  expect_lane_stays_refused([](LaneScenario& scenario) {
    scenario.submit_operation(build_resharding(scenario.get_slice_view(), "v0", 2));
    EXPECT_TRUE(scenario.run_until([&] {
      return scenario.get_last_operation().state() == proto::OperationView::STATE_SUCCEEDED;
    }));
  });
}

INSTANTIATE_TEST_SUITE_P(UsesVxlan, LaneCapacity, ::testing::Bool());

}  // namespace
}  // namespace zinnia::simulation::lane_capacity_test
