// What the liveness checker counts as a stall of one of several routes.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::stall_detection_test {
namespace {

ScenarioOptions create_sharded_options() {
  return {
      .edit_spec = [](proto::SliceSpec& spec) { set_shard_count(*spec.mutable_vswitches(0), 2); },
      .host_sites = std::vector<size_t>(8),
      .profile = {.has_parallel_routes = true}};
}

bool wait_for_stall(Scenario& scenario, Duration stall_duration, Duration timeout) {
  return scenario.run_until(
      [&] {
        return scenario.tenants[0].delivery.find_stall_start(0).value_or(kNever) <
               scenario.environment.get_time() - stall_duration;
      },
      timeout);
}

TEST(StallDetection, ARouteBehindTheBacklogOfOthersIsNotStalled) {
  Scenario scenario(create_sharded_options());
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 2s);
  scenario.tenants[0].tenant.send_packets(0, 1000, 1500);
  EXPECT_FALSE(wait_for_stall(scenario, 100ms, 2s));
  scenario.expect_no_loss(2s);
}

TEST(StallDetection, AStoppedShardIsStalledWhileTheOtherDelivers) {
  Scenario scenario(create_sharded_options());
  scenario.start_traffic(1ms, kMinFrameSize);
  // Its replicas stop, and the other shard keeps a majority.
  Switches hosts = scenario.cluster.views.list_members(scenario.get_vswitch_view(0));
  const Switches other_hosts = scenario.cluster.views.list_members(scenario.get_vswitch_view(1));
  std::erase_if(hosts,
                [&](const auto* host) { return std::ranges::count(other_hosts, host) != 0; });
  ASSERT_GE(hosts.size(), 2);
  scenario.isolate_controllers(1s);
  for (SimulatedSwitch* host : hosts) {
    scenario.start_fault(create_pause(*host), 1s);
  }
  scenario.run_for(100ms);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  EXPECT_TRUE(wait_for_stall(scenario, 300ms, 250ms));
  EXPECT_GT(scenario.get_counter("packets.delivered"), delivered_count + 20);
}

}  // namespace
}  // namespace zinnia::simulation::stall_detection_test
