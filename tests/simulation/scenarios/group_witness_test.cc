// Shards and lanes are witnesses for a primary that has lost both backups.

#include "simulation/scenarios/lane_scenario.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::group_witness_test {
namespace {

// The views are those of v0:0, v0:1 and v1.
ScenarioOptions create_options() {
  return {
      .chain = {.vswitch_count = 2},
      .edit_spec = [](proto::SliceSpec& spec) { set_shard_count(*spec.mutable_vswitches(0), 2); },
      .host_sites = std::vector<size_t>(12),
      .profile = {.has_parallel_routes = true}};
}

void separate_replica_sets(Scenario& scenario) {
  for (const int index : {0, 1, 2}) {
    const size_t first = 3 * static_cast<size_t>(index);
    scenario.request_move({first + 2, first + 1, first}, index);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.run_for(100ms);
  }
}

// The parameter is the index of the view that loses its backups.
class ShardWitness : public ::testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    separate_replica_sets(scenario);
    members = scenario.cluster.views.list_members(scenario.get_vswitch_view(GetParam()));
    scenario.start_traffic(2ms);
    scenario.run_for(100ms);
  }

  Scenario scenario{create_options()};
  Switches members;
};
INSTANTIATE_TEST_SUITE_P(Views, ShardWitness, ::testing::Values(0, 1, 2));

TEST_P(ShardWitness, ThePrimaryContinuesAfterBothBackupsRestart) {
  scenario.crash_processes({members[1], members[2]}, 2s);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_vswitch_view(GetParam()).state_lost_at_s(), 0);
  scenario.expect_no_loss(1s);
}

TEST_P(ShardWitness, APrimaryThatTheBackupsHaveReplacedIsNotTakenAsComplete) {
  scenario.isolate_controllers(600ms);
  scenario.isolate_processes({members[0]}, 550ms);
  scenario.run_for(500ms);
  scenario.crash_processes({members[1], members[2]}, 200ms);
  scenario.run_for(8s);
  EXPECT_NE(scenario.get_vswitch_view(GetParam()).state_lost_at_s(), 0);
  scenario.expect_no_violation();
}

// A merge of v0:1 into v0:0. The parameter is the index of the view that loses its backups.
class TransferWitness : public ::testing::TestWithParam<int> {
 protected:
  // Returns the members of that view.
  static Switches start_merge(Scenario& scenario) {
    scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", 2));
    EXPECT_TRUE(scenario.wait_for_move());
    scenario.run_for(100ms);
    separate_replica_sets(scenario);
    scenario.start_traffic(5ms);
    scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", 1));
    return scenario.cluster.views.list_members(scenario.get_vswitch_view(GetParam()));
  }

  static ScenarioOptions create_elastic_options() {
    ScenarioOptions options = create_options();
    options.edit_spec = [](proto::SliceSpec& spec) {
      allow_resharding(*spec.mutable_vswitches(0));
    };
    return options;
  }

  static bool has_lost_state(const Scenario& scenario) {
    return std::ranges::any_of(scenario.get_slice_view().vswitches(),
                               [](const auto& view) { return view.state_lost_at_s() != 0; });
  }
};
INSTANTIATE_TEST_SUITE_P(Views, TransferWitness, ::testing::Values(0, 1, 2));

TEST_P(TransferWitness, ThePrimaryContinuesAfterBothBackupsRestartInAnyPhase) {
  for (Duration delay = 0ms; delay < 80ms; delay += 8ms) {
    SCOPED_TRACE(delay / 1ms);
    Scenario scenario(create_elastic_options());
    const Switches members = start_merge(scenario);
    scenario.run_for(delay);
    scenario.crash_processes({members[1], members[2]}, 1500ms);
    scenario.run_for(3s);
    EXPECT_FALSE(has_lost_state(scenario));
    scenario.expect_no_loss(1s);
  }
}

// The controllers never hear the backups, which may serve a step of the merge before they restart.
TEST_P(TransferWitness, APrimaryThatTheBackupsHaveReplacedIsNotTakenAsComplete) {
  for (Duration delay = 0ms; delay < 20ms; delay += 4ms) {
    SCOPED_TRACE(delay / 1ms);
    Scenario scenario(create_elastic_options());
    const Switches members = start_merge(scenario);
    scenario.run_for(delay);
    scenario.cut_paths({members[1], members[2]}, scenario.cluster.list_controllers(), 550ms);
    scenario.isolate_processes({members[0]}, 550ms);
    scenario.run_for(500ms);
    scenario.crash_processes({members[1], members[2]}, 200ms);
    scenario.run_for(3s);
    EXPECT_TRUE(has_lost_state(scenario));
    scenario.expect_no_violation();
  }
}

// The parameter selects VXLAN lanes.
class LaneWitness : public ::testing::TestWithParam<bool> {
 protected:
  static LaneOptions create_lane_options() {
    return {.anycast = GetParam() ? std::optional(AnycastOptions{}) : std::nullopt};
  }

  void SetUp() override {
    scenario.start_traffic(2ms);
    scenario.environment.run_for(100ms);
    members = scenario.cluster.views.list_members(get_view());
  }
  const proto::VSwitchView& get_view() { return *list_shard_views(scenario.get_slice_view())[0]; }
  void restart_backups(Duration duration) {
    inject_fault(scenario.cluster, create_crash(scenario.cluster, {members[1], members[2]}),
                 duration);
  }

  LaneScenario scenario{create_lane_options()};
  Switches members;
};
INSTANTIATE_TEST_SUITE_P(Kinds, LaneWitness, ::testing::Bool());

TEST_P(LaneWitness, ThePrimaryContinuesAfterBothBackupsRestart) {
  restart_backups(2s);
  scenario.environment.run_for(4s);
  EXPECT_EQ(get_view().state_lost_at_s(), 0);
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 1000);
}

TEST_P(LaneWitness, ThePrimaryContinuesAlthoughALaneWasAddedAfterItsLastCommit) {
  scenario.drain_gateway(2);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(2); }));
  scenario.environment.run_for(1s);
  restart_backups(2s);
  scenario.uncordon_gateway(2);
  scenario.environment.run_for(6s);
  EXPECT_EQ(get_view().state_lost_at_s(), 0);
  scenario.expect_no_violation();
}

TEST_P(LaneWitness, ThePrimaryContinuesAlthoughADrainBeganAfterItsLastCommit) {
  restart_backups(2s);
  scenario.drain_gateway(2);
  scenario.environment.run_for(6s);
  EXPECT_EQ(get_view().state_lost_at_s(), 0);
  scenario.expect_no_violation();
}

// The removed lane's gateway is no longer asked which views it has accepted.
TEST_P(LaneWitness, APrimaryThatHasMissedTheRemovalOfALaneIsNotTakenAsComplete) {
  Cluster& cluster = scenario.cluster;
  scenario.inject_lane_fault(create_crash(cluster, {&scenario.get_gateway(2)}), 200ms);
  restart_backups(2s);
  scenario.environment.run_for(8s);
  EXPECT_NE(get_view().state_lost_at_s(), 0);
}

TEST_P(LaneWitness, AnEvictedLaneDoesNotBlockTheRecovery) {
  scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(1)}), 20s);
  scenario.environment.run_for(5s);
  restart_backups(1s);
  scenario.environment.run_for(8s);
  EXPECT_NE(get_view().health(), proto::HEALTH_UNAVAILABLE) << get_view().detail();
}

TEST_P(LaneWitness, APrimaryThatTheBackupsHaveReplacedIsNotTakenAsComplete) {
  Cluster& cluster = scenario.cluster;
  Processes others = cluster.list_controllers();
  for (const auto& other : cluster.switches) {
    if (&*other != members[0]) {
      others.push_back(&*other);
    }
  }
  inject_fault(cluster, create_path_fault(cluster, kCut, {members[0]}, others), 550ms);
  inject_fault(
      cluster,
      create_path_fault(cluster, kCut, {members[1], members[2]}, cluster.list_controllers()),
      550ms);
  scenario.environment.run_for(500ms);
  restart_backups(200ms);
  scenario.environment.run_for(8s);
  EXPECT_NE(get_view().state_lost_at_s(), 0);
}

}  // namespace
}  // namespace zinnia::simulation::group_witness_test
