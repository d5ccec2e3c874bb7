// Repairs and copies finish, and a set that waits for one does not exhaust its switches.

#include <gtest/gtest-spi.h>

#include "failover/replica.h"
#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::repair_progress_test {
namespace {

ScenarioOptions create_router_options() {
  return {.chain = {.bits_per_s = 4'000'000'000},
          .edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {}); },
          .profile = {.datagram_size = 8972}};
}

// Sends 90 MB/s to a port whose tenant does not read.
void fill_port_queue(Scenario& scenario, Duration duration) {
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 30s);
  scenario.mesh_tenants[0].start_flow(0, 1, 9000, 100us, duration);
  scenario.run_for(duration + 500ms);
}

bool wait_for_new_backup(Scenario& scenario, Duration timeout) {
  const proto::VSwitchView former = scenario.get_vswitch_view();
  const auto is_repaired = [&] {
    const proto::VSwitchView& view = scenario.get_vswitch_view();
    return view.epoch() > former.epoch() && view.backups_size() == former.backups_size();
  };
  return scenario.run_until(is_repaired, timeout);
}

// The queue needs 7 s to reach the new backup.
TEST(RepairProgress, OutlastsTheArmedTimeoutWhileAQueueIsLogged) {
  Scenario scenario(create_router_options());
  fill_port_queue(scenario, 150ms);
  scenario.environment.profile.lan_bytes_per_s = 2'000'000;
  scenario.crash_processes(scenario.list_hosts({2}), 25s);
  EXPECT_TRUE(wait_for_new_backup(scenario, 20s));
  scenario.expect_no_violation();
}

TEST(RepairProgress, IsProtectedOnlyOnceTheOutputsOfARestartedGatewayAreLogged) {
  ScenarioOptions options = create_router_options();
  options.host_sites = {0, 1, 1, 0};
  options.profile.wan_delay = 10ms;
  options.profile.wan_bytes_per_s = 4'000'000;
  Scenario scenario(options);
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 30s);
  // All arrive before the first commit. Later ones would meet a backlog, and be logged at once.
  scenario.mesh_tenants[0].start_flow(0, 1, 9000, 10us, 15ms);
  scenario.run_for(650ms);
  // The gateway's crash would lose the packets that the router has not committed.
  const ReplicaLog& log =
      scenario.get_host(0).find_replica(scenario.get_vswitch_view().id())->get_log();
  ASSERT_TRUE(scenario.run_until(
      [&] { return log.get_committed_metadata().links[0].cursors.input >= uint64_t{1500} * 9000; },
      2s));
  scenario.crash_processes({&scenario.get_gateway(0)}, 200ms);
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_DEGRADED);
  ASSERT_TRUE(scenario.run_until(
      [&] { return scenario.get_vswitch_view().health() == proto::HEALTH_PROTECTED; }, 20s))
      << scenario.get_vswitch_view().detail();
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(40s);
  EXPECT_EQ(scenario.mesh_tenants[0].get_flow(0, 1).delivered_count, 1500);
}

// The queue is longer than the log that a primary keeps for a follower.
TEST(RepairProgress, RouterWithALongQueueFailsOverAfterAMove) {
  Scenario scenario(create_router_options());
  fill_port_queue(scenario, 1700ms);
  scenario.request_move({3, 1, 2});
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(3s);
  scenario.isolate_controllers(5s);
  scenario.crash_processes(scenario.list_hosts({3}));
  scenario.mesh_tenants[0].start_flow(1, 0, kMinFrameSize, 10ms, 1s);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.mesh_tenants[0].get_flow(1, 0).delivered_count, 100);
}

ScenarioOptions create_narrow_link_options(uint32_t flow_count) {
  return {
      .chain = {.backup_count = 1},
      .edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(spec.name() == "slice0"); },
      .slice_count = 2,
      .host_sites = {0, 1, 0, 1},
      .gateway_sites = {0, 1},
      .profile = {.wan_delay = 10ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = flow_count}};
}

// Slice 1 sends over the WAN from `host_indexes`.
void saturate_link(Scenario& scenario, size_t packet_size, Duration traffic_duration,
                   std::array<size_t, 2> host_indexes) {
  proto::OperationRequest request;
  request.mutable_move()->set_slice("slice1");
  request.mutable_move()->set_to(scenario.get_host(host_indexes[0]).name);
  request.mutable_move()->add_backups(scenario.get_host(host_indexes[1]).name);
  scenario.cluster.controllers[0]->submit_request(request, [](const ApiResponse&) {});
  scenario.run_for(2s);
  ASSERT_EQ(scenario.get_counter("moves.committed"), 1);
  for (Duration delay{}; delay < traffic_duration; delay += 1ms) {
    scenario.environment.schedule_action(
        delay, [&, packet_size] { scenario.tenants[1].tenant.send_packets(0, 2, packet_size); });
  }
  scenario.run_for(2s);
}

// Slice 0 loses its backup behind the WAN.
void crash_backup_under_load(Scenario& scenario, size_t packet_size, Duration traffic_duration) {
  saturate_link(scenario, packet_size, traffic_duration, {0, 2});
  scenario.crash_processes(scenario.list_hosts({1}));
}

TEST(RepairProgress, CopyDoesNotYieldToTheTrafficOfOtherSlices) {
  Scenario scenario(create_narrow_link_options(5000));
  scenario.tenants[0].tenant.send_packets(0, 10'000, kMinFrameSize);
  crash_backup_under_load(scenario, 1400, 8s);
  const auto is_protected_again = [&] {
    const proto::VSwitchView& view = scenario.get_vswitch_view();
    return view.epoch() > 1 && view.health() == proto::HEALTH_PROTECTED;
  };
  EXPECT_TRUE(scenario.run_until(is_protected_again, 5s));
  scenario.expect_no_violation();
}

bool wait_for_delivery(Scenario& scenario, Duration timeout) {
  size_t sent_count = 0;
  for (const CheckedTenant& checked : scenario.tenants) {
    sent_count += checked.tenant.get_packets(0).size() + checked.tenant.get_packets(1).size();
  }
  return scenario.run_until([&] { return scenario.get_counter("packets.delivered") == sent_count; },
                            timeout);
}

void create_large_table(Scenario& scenario) {
  for (int index = 0; index < 4; ++index) {
    scenario.tenants[0].tenant.send_packets(0, 5000, kMinFrameSize);
    ASSERT_TRUE(wait_for_delivery(scenario, 10s));
  }
}

TEST(RepairProgress, TakesALocalBackupBeforeALargeCopyOverASaturatedLink) {
  Scenario scenario(create_narrow_link_options(200'000));
  create_large_table(scenario);
  crash_backup_under_load(scenario, 1400, 8s);
  EXPECT_TRUE(wait_for_new_backup(scenario, 5s));
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_DEGRADED);
  scenario.expect_no_violation();
  EXPECT_NE(scenario.get_vswitch_view().backups(0), scenario.get_host(2).name);
}

TEST(RepairProgress, SurvivesASecondCrashDuringALargeCopyOverASaturatedLink) {
  ScenarioOptions options = create_narrow_link_options(200'000);
  options.edit_spec = [](proto::SliceSpec& spec) {
    spec.set_site_diversity(spec.name() == "slice0");
    spec.set_backups(spec.site_diversity() ? 2 : 1);
  };
  options.host_sites = {1, 0, 0, 1, 0, 0, 1};
  Scenario scenario(options);
  create_large_table(scenario);
  saturate_link(scenario, 1400, 9s, {4, 5});
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.start_traffic(50ms, kMinFrameSize);
  scenario.run_for(5500ms);
  scenario.crash_processes({&scenario.cluster.get_switch(scenario.get_vswitch_view().primary())},
                           1s);
  scenario.run_for(3s);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.get_vswitch_view().state_lost_at_s(), 0);
}

TEST(RepairProgress, LargeCopyCostsAnotherSliceNoPacket) {
  Scenario scenario(create_narrow_link_options(200'000));
  for (int index = 0; index < 40; ++index) {
    scenario.tenants[0].tenant.send_packets(0, 5000, kMinFrameSize);
    scenario.run_for(500ms);
  }
  // With one backup, a packet that is uncommitted at the crash waits for the whole copy.
  ASSERT_TRUE(wait_for_delivery(scenario, 5s));
  crash_backup_under_load(scenario, 1050, 14s);
  scenario.run_for(13s);
  scenario.expect_no_loss(5s);
}

TEST(RepairProgress, FollowerOverItsCapacityKeepsTheLogForASlowBackup) {
  Scenario scenario({.host_sites = {0, 0, 1},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 1ms, .wan_bytes_per_s = 2'500'000}});
  scenario.cluster.allocator.capacity_bytes = uint64_t{1} << 20;
  scenario.isolate_controllers(20s);
  for (int index = 0; index < 36; ++index) {
    scenario.tenants[0].tenant.send_packets(0, 100, 1400);
    scenario.run_for(20ms);
  }
  scenario.crash_processes(scenario.list_hosts({0}), 20s);
  scenario.start_traffic(100ms, 100);
  scenario.run_for(8s);
  scenario.expect_no_loss(5s);
}

TEST(RepairProgress, LogForADeadBackupFitsTheMemoryCapacity) {
  Scenario scenario({.host_sites = {0, 0, 0}, .is_first_host_on_gateway_machine = true});
  LimitedAllocator& allocator = scenario.cluster.allocator;
  allocator.capacity_bytes = uint64_t{16} << 20;
  scenario.crash_processes(scenario.list_hosts({2}), 4s);
  scenario.start_traffic(250us, 1400);
  scenario.run_for(3s);
  EXPECT_LT(allocator.get_used_byte_count(), allocator.capacity_bytes);
  scenario.expect_no_loss(100ms);
}

}  // namespace
}  // namespace zinnia::simulation::repair_progress_test
