// Recoveries in which several vswitches, or the controllers' connections, take part.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation {
namespace {

void run_fault(Scenario& scenario, const std::function<void()>& start_fault) {
  scenario.start_traffic(2ms);
  scenario.run_for(200ms);
  start_fault();
  scenario.run_for(8s);
}

TEST(Recovery, AdjacentVSwitchesLoseAllTheirBackups) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  run_fault(scenario, [&] { scenario.crash_processes(scenario.list_hosts({1, 2, 5, 6}), 20s); });
  scenario.expect_no_loss(1s);
}

TEST(Recovery, NeighborWithAMajorityCommitsTheFence) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  run_fault(scenario, [&] { scenario.crash_processes(scenario.list_hosts({1, 2}), 20s); });
  scenario.expect_no_loss(1s);
}

TEST(Recovery, FencedBackupsRejoinWhenNoSpareExists) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  const Processes hosts = scenario.list_hosts({0, 1, 2});
  run_fault(scenario, [&] { scenario.cut_paths(hosts, hosts, 1s); });
  scenario.expect_no_loss(2s);
}

TEST(Recovery, PrimaryOfASetOfTwoThatReachesOnlyTheControllersIsReplaced) {
  Scenario scenario({.chain = {.backup_count = 1}});
  Processes others = scenario.list_hosts({1, 2, 3, 4, 5});
  others.insert(others.end(), {&scenario.get_gateway(0), &scenario.get_gateway(1)});
  run_fault(scenario, [&] { scenario.cut_paths(scenario.list_hosts({0}), others, 20s); });
  scenario.expect_no_loss(2s);
}

TEST(Recovery, SiteWithAMajorityIsNotFencedWhileItIsCutOffFromTheControllers) {
  Scenario scenario;
  Processes others = scenario.cluster.list_controllers();
  others.push_back(&scenario.get_host(2));
  run_fault(scenario, [&] { scenario.cut_paths(scenario.list_hosts({0, 1}), others, 8s); });
  scenario.expect_no_loss(50ms);
}

}  // namespace
}  // namespace zinnia::simulation
