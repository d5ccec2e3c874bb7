// What a primary tells the controllers about a lane's eviction, which they take as proof.
#include "failover/replica.h"
#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::lane_eviction_report_test {
namespace {

constexpr Duration kStep = 50us;

// Crashes a lane's gateway, and cuts the primary off from its backups `cut_delay` later. Returns
// when the primary reports the eviction, or nullopt if it has not by `end_delay`.
std::optional<Duration> find_report_delay(Duration cut_delay, Duration end_delay) {
  LaneScenario scenario({});
  Cluster& cluster = scenario.cluster;
  scenario.start_traffic(200us);
  scenario.environment.run_for(300ms);
  SimulatedSwitch& primary = scenario.get_primary();
  const proto::VSwitchView view = scenario.get_slice_view().vswitches(0);
  scenario.inject_lane_fault(create_crash(cluster, {&scenario.get_gateway(1)}), 2s);
  for (Duration delay{}; delay < end_delay; delay += kStep) {
    if (delay == cut_delay) {
      const Processes backups{&cluster.get_switch(view.backups(0)),
                              &cluster.get_switch(view.backups(1))};
      inject_fault(cluster, create_path_fault(cluster, kCut, {&primary}, backups), 1s);
    }
    scenario.environment.run_for(kStep);
    const proto::ReplicaStatus status = primary.find_replica(view.id())->build_status();
    if (std::ranges::count(status.links(), 0, &proto::LinkStatus::peer_generation) != 0) {
      return delay;
    }
  }
  return std::nullopt;
}

TEST(LaneEvictionReport, WaitsForTheCommit) {
  const Duration delay = find_report_delay(Duration::max(), 1s).value();
  EXPECT_EQ(find_report_delay(delay - 1ms, delay + 5ms), std::nullopt);
}

}  // namespace
}  // namespace zinnia::simulation::lane_eviction_report_test
