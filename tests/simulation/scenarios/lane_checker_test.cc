// The checkers of lanes can fail.

#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::lane_checker_test {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

TEST(LaneCheckers, ExcuseNoLossOnAnotherLane) {
  LaneScenario scenario({});
  scenario.start_traffic(1ms);
  scenario.environment.run_for(1s);
  const size_t first_sequence = scenario.packets.size();
  const std::set<uint32_t> affected_flows = scenario.list_flows(1);
  scenario.inject_lane_fault(create_pause(scenario.get_gateway(1)), 1s);
  scenario.environment.run_for(500ms);
  const std::span packets = std::span(scenario.packets).subspan(first_sequence);
  const auto packet = std::ranges::find_if(
      packets, [&](const LanePacket& other) { return !affected_flows.contains(other.flow_index); });
  ASSERT_NE(packet, packets.end());
  packet->delivery_time = kNever;
  scenario.finish_run();
  EXPECT_THAT(scenario.environment.get_violations(), ElementsAre(Key("P2.loss")));
}

TEST(LaneCheckers, ReportAMeterThatDiffersFromTheRecord) {
  LaneScenario scenario({});
  scenario.send_packet_per_flow();
  scenario.expect_no_violation();
  scenario.check_flow_meters();
  EXPECT_THAT(scenario.environment.get_violations(), ::testing::IsEmpty());
  scenario.packets[0].host_index = 1;
  scenario.check_flow_meters();
  EXPECT_THAT(
      scenario.environment.get_violations(),
      ::testing::UnorderedElementsAre(Key("P1.missing_state"), Key("P3.repeated_processing")));
}

}  // namespace
}  // namespace zinnia::simulation::lane_checker_test
