#include "lab/placement_report.h"

#include <gtest/gtest.h>

namespace zinnia::lab::placement_report_test {
namespace {

// For a site whose switches can each use 500 flows, and a vswitch with three replicas.
size_t compute_site_bound(int machine_count, uint64_t flow_count) {
  PlacementSnapshot snapshot;
  snapshot.settings.set_max_utilization(0.5);
  for (int index = 0; index < machine_count; ++index) {
    proto::SwitchView& view = *snapshot.switches.add_switches();
    view.set_name(std::to_string(index));
    view.set_machine(view.name());
    view.mutable_capacity()->set_flows(1000);
    view.mutable_capacity()->set_packets_per_s(1);
    view.mutable_capacity()->set_memory_bytes(1);
  }
  proto::VSwitchView& vswitch = *snapshot.slices.add_slices()->add_vswitches();
  vswitch.set_primary("0");
  vswitch.add_backups("1");
  vswitch.add_backups("2");
  vswitch.set_flow_count(flow_count);
  return compute_lower_bound(snapshot);
}

TEST(LowerBoundTest, AntiAffinityNeedsASpareMachineIfTheSiteHasOne) {
  EXPECT_EQ(compute_site_bound(3, 1), 3);
  EXPECT_EQ(compute_site_bound(8, 1), 4);
}

TEST(LowerBoundTest, TheDemandMustFitAfterTheLossOfTheFullestMachine) {
  // The three replicas fill 6 switches.
  EXPECT_EQ(compute_site_bound(8, 1000), 7);
  EXPECT_EQ(compute_site_bound(4, 1000), 8);
  EXPECT_EQ(compute_site_bound(3, 1000), 9);
}

}  // namespace
}  // namespace zinnia::lab::placement_report_test
