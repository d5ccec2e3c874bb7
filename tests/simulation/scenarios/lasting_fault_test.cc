// Faults that release 0.1.0 recovered from by itself, and that no other scenario covers. Each lasts
// much longer than its outage may. journal/recovery-of-the-first-release.md has the whole list.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::lasting_fault_test {
namespace {

constexpr Duration kFaultDuration = 20s;

void run_traffic(Scenario& scenario) {
  scenario.start_traffic(2ms);
  scenario.run_for(4s);
}

void expect_service(Scenario& scenario) {
  run_traffic(scenario);
  EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  scenario.run_for(100ms);
  EXPECT_GT(scenario.get_counter("packets.delivered"), delivered_count);
  scenario.expect_no_violation();
}

TEST(LastingFault, PacketThreadOfThePrimaryStalls) {
  Scenario scenario;
  SimulatedSwitch& primary = scenario.get_host(0);
  scenario.start_fault(create_path_fault(scenario.cluster, kDatagramCut, {&primary},
                                         scenario.cluster.list_other_processes(primary)),
                       kFaultDuration);
  run_traffic(scenario);
  scenario.expect_no_loss(150ms);
}

TEST(LastingFault, PrimaryIsCutOffInOneDirection) {
  for (const uint32_t backup_count : {1, 2}) {
    for (const PathDirection direction : {PathDirection::kInbound, PathDirection::kOutbound}) {
      SCOPED_TRACE(
          fmt::format("backup_count {}, direction {}", backup_count, static_cast<int>(direction)));
      Scenario scenario({.chain = {.backup_count = backup_count}});
      scenario.isolate_processes(scenario.list_hosts({0}), kFaultDuration, direction);
      run_traffic(scenario);
      scenario.expect_no_loss(backup_count == 1 ? 2000ms : 150ms);
    }
  }
}

TEST(LastingFault, PrimaryLosesItsBackupsAndNoSpareExists) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), kFaultDuration);
  run_traffic(scenario);
  scenario.expect_no_loss(150ms);
}

TEST(LastingFault, PrimaryOfASetOfTwoLosesOnePeer) {
  for (const bool loses_gateway : {false, true}) {
    SCOPED_TRACE(fmt::format("loses_gateway {}", loses_gateway));
    Scenario scenario({.chain = {.backup_count = 1}});
    scenario.cut_paths(scenario.list_hosts({0}),
                       {loses_gateway ? &scenario.get_gateway(1) : &scenario.get_host(1)},
                       kFaultDuration);
    run_traffic(scenario);
    scenario.expect_no_loss(loses_gateway ? 150ms : 1000ms);
  }
}

TEST(LastingFault, SiteOfThePrimaryOrOfBothBackupsIsLost) {
  for (const bool loses_primary : {false, true}) {
    SCOPED_TRACE(fmt::format("loses_primary {}", loses_primary));
    Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
                       .host_sites = {2, 1, 1, 0, 0}});
    scenario.isolate_processes(
        loses_primary ? scenario.list_hosts({0}) : scenario.list_hosts({1, 2}), kFaultDuration);
    run_traffic(scenario);
    scenario.expect_no_loss(loses_primary ? 150ms : 1000ms);
  }
}

TEST(LastingFault, BothBackupsAreLostWhileAGatewayIsCutOff) {
  Scenario scenario;
  scenario.crash_processes(scenario.list_hosts({1, 2}), kFaultDuration);
  scenario.isolate_processes({&scenario.get_gateway(1)}, 1s);
  run_traffic(scenario);
  scenario.expect_no_loss(3s);
}

TEST(LastingFault, MemberIsLostWhileAGatewayRestarts) {
  for (const uint32_t backup_count : {1, 2}) {
    for (const size_t host_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("backup_count {}, host {}", backup_count, host_index));
      Scenario scenario({.chain = {.backup_count = backup_count}});
      scenario.crash_processes(scenario.list_hosts({host_index}), kFaultDuration);
      scenario.crash_processes({&scenario.get_gateway(0)}, 1s);
      expect_service(scenario);
      EXPECT_EQ(scenario.get_counter("state_losses.after_double_fault"), 0);
    }
  }
}

// Nobody is left to tell whether the backups served the gateway, so StateLost is raised.
TEST(LastingFault, PrimaryContinuesAfterBothBackupsAndAGatewayHaveRestarted) {
  Scenario scenario;
  scenario.crash_processes({&scenario.get_host(1), &scenario.get_host(2), &scenario.get_gateway(1)},
                           1s);
  expect_service(scenario);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
}

}  // namespace
}  // namespace zinnia::simulation::lasting_fault_test
