// MOV-1630: a switch that keeps stalling must not keep its primaries.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::stalling_switch_test {
namespace {

void pause_repeatedly(Scenario& scenario, size_t host_index, Duration duration, int count) {
  for (int index = 0; index < count; ++index) {
    scenario.start_fault(create_pause(scenario.get_host(host_index)), duration);
    scenario.run_for(duration + 2500ms);
  }
}

bool is_primary_on_first_host(Scenario& scenario) {
  return scenario.get_vswitch_view().primary() == scenario.get_host(0).name;
}

// Each pause is far enough from the next for a failback.
TEST(StallingSwitch, GetsNoFailbackUntilItIsSteady) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  pause_repeatedly(scenario, 0, 200ms, 15);
  EXPECT_FALSE(is_primary_on_first_host(scenario));
  EXPECT_TRUE(scenario.run_until([&] { return is_primary_on_first_host(scenario); }, 30s));
  scenario.expect_no_loss(50ms);
}

bool is_stall_reported(const Scenario& scenario) {
  const proto::ClusterStatus status =
      scenario.cluster.controllers[0]->get_reconciler().get_cluster_status();
  return std::ranges::any_of(status.problems(), [](const std::string& problem) {
    return problem.find("keeps stalling") != std::string::npos;
  });
}

TEST(StallingSwitch, ShowsInTheStatusUntilItIsSteady) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  pause_repeatedly(scenario, 0, 300ms, 1);
  EXPECT_FALSE(is_stall_reported(scenario));
  pause_repeatedly(scenario, 0, 300ms, 14);
  EXPECT_TRUE(is_stall_reported(scenario));
  scenario.run_for(25s);
  EXPECT_FALSE(is_stall_reported(scenario));
}

TEST(StallingSwitch, IsNotReportedIfAllStall) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  for (int round = 0; round < 15; ++round) {
    for (size_t index = 0; index < 3; ++index) {
      scenario.start_fault(create_pause(scenario.get_host(index)), 300ms);
    }
    for (size_t side = 0; side < 2; ++side) {
      scenario.start_fault(create_pause(scenario.get_gateway(side)), 300ms);
    }
    scenario.run_for(1s);
    EXPECT_FALSE(is_stall_reported(scenario));
  }
}

TEST(StallingSwitch, DoesNotDelayTheElectionAfterAnotherCrash) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  pause_repeatedly(scenario, 1, 200ms, 15);
  scenario.crash_processes(scenario.list_hosts({0}), 2s);
  scenario.run_for(1s);
  scenario.expect_no_loss(50ms);
}

// Each pause raises the failure timeout enough for the next, so none causes an election.
TEST(StallingSwitch, TransfersItsPrimary) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  for (Duration duration = 6ms; duration < 150ms; duration += duration / 8) {
    scenario.start_fault(create_pause(scenario.get_host(0)), duration);
    scenario.run_for(duration + 20ms);
  }
  scenario.run_for(2s);
  EXPECT_FALSE(is_primary_on_first_host(scenario));
  scenario.expect_no_loss(150ms);
}

}  // namespace
}  // namespace zinnia::simulation::stalling_switch_test
