// A member's last report says that it is isolated, and its later ones are delayed.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::outdated_report_test {
namespace {

TEST(OutdatedReport, OfTheBackupDoesNotFenceAWorkingSetOfTwo) {
  Scenario scenario({.chain = {.backup_count = 1}});
  const uint64_t epoch = scenario.get_vswitch_view().epoch();
  const Processes controllers = scenario.cluster.list_controllers();
  scenario.start_traffic(1ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1}), 150ms);
  scenario.run_for(140ms);
  scenario.start_fault(create_path_fault(scenario.cluster, kControlDelay, scenario.list_hosts({1}),
                                         controllers, PathDirection::kOutbound),
                       3s);
  // The primary would not learn that it is the survivor.
  scenario.start_fault(create_path_fault(scenario.cluster, kControlDelay, scenario.list_hosts({0}),
                                         controllers, PathDirection::kInbound),
                       3s);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_vswitch_view().epoch(), epoch);
  scenario.expect_no_loss(500ms);
}

}  // namespace
}  // namespace zinnia::simulation::outdated_report_test
