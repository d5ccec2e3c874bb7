#include "lab/cpu_reservation.h"

#include <gmock/gmock.h>

namespace zinnia::lab::cpu_reservation_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

NodeSpec make_switch(std::vector<int> cpus) {
  return {.kind = NodeSpec::Kind::kSwitch, .cpus = std::move(cpus)};
}

TEST(CpuReservationTest, KeepsEverythingElseOffAPacketCpu) {
  Scenario scenario{.nodes = {make_switch({0, 1}), {.kind = NodeSpec::Kind::kController}},
                    .traffic_cpus = {2}};
  reserve_packet_cpus(scenario, {0, 1, 2, 3});
  EXPECT_THAT(scenario.nodes[0].options, ElementsAre("--packet-cpu", "0"));
  EXPECT_THAT(scenario.nodes[1].cpus, ElementsAre(1, 3));
  EXPECT_THAT(scenario.shared_cpus, ElementsAre(1, 3));
}

TEST(CpuReservationTest, ThirdCpuGivesASendThread) {
  Scenario scenario{.nodes = {make_switch({0, 1, 2})}};
  reserve_packet_cpus(scenario, {0, 1, 2, 3});
  EXPECT_THAT(scenario.nodes[0].options, ElementsAre("--packet-cpu", "0", "--send-cpu", "1"));
  EXPECT_THAT(scenario.shared_cpus, ElementsAre(2, 3));
}

TEST(CpuReservationTest, ReservesNothingWhenCpuSetsOverlap) {
  Scenario scenario{
      .nodes = {make_switch({0, 1}), make_switch({0, 1}), make_switch({2, 3}), make_switch({})},
      .traffic_cpus = {2}};
  reserve_packet_cpus(scenario, {0, 1, 2, 3});
  for (const NodeSpec& node : scenario.nodes) {
    EXPECT_THAT(node.options, IsEmpty());
  }
  EXPECT_THAT(scenario.nodes[3].cpus, IsEmpty());
  EXPECT_THAT(scenario.shared_cpus, IsEmpty());
}

}  // namespace
}  // namespace zinnia::lab::cpu_reservation_test
