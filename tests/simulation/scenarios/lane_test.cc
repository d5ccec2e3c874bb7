// All-active attachments, with the controllers, the vswitches and a client.
#include <ranges>

#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::lane_test {
namespace {

// The parameter is the number of shards.
class Lanes : public ::testing::TestWithParam<uint32_t> {
 protected:
  LaneOptions options{.shard_counts = {GetParam(), 1}, .max_client_delay = 500us};

  void expect_only_its_flows_disturbed(const std::function<Fault(LaneScenario&)>& create_fault,
                                       Duration max_outage) const {
    LaneScenario scenario(options);
    scenario.start_traffic(100us);
    scenario.environment.run_for(200ms);
    const std::set<uint32_t> disturbed_flows = scenario.list_flows(1);
    ASSERT_THAT(disturbed_flows.size(), ::testing::AllOf(::testing::Gt(10), ::testing::Lt(54)));
    const Time resumption_time = scenario.environment.get_time() + max_outage;
    scenario.inject_lane_fault(create_fault(scenario), 800ms);
    scenario.environment.run_for(1s);
    scenario.expect_no_violation();
    EXPECT_LE(scenario.find_worst_delay_ms([&](const LaneScenario::Packet& packet) {
      return !disturbed_flows.contains(packet.flow_index) || packet.send_time >= resumption_time;
    }),
              25);
  }
};

TEST_P(Lanes, EachGatewayIsDrainedAndRestartedWithoutLoss) {
  LaneScenario scenario(options);
  scenario.start_traffic(50us);
  for (size_t index = 0; index < options.gateway_count; ++index) {
    scenario.environment.run_for(50ms);
    EXPECT_THAT(scenario.list_flows(index), ::testing::SizeIs(::testing::Gt(10)));
    scenario.drain_gateway(index);
    ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(index); }, 500ms));
    inject_fault(scenario.cluster, create_crash(scenario.cluster, {&scenario.get_gateway(index)}),
                 20ms);
    scenario.environment.run_for(50ms);
    scenario.uncordon_gateway(index);
    ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
  }
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 10);
}

TEST_P(Lanes, LastLaneIsNotDrained) {
  options.gateway_count = 2;
  LaneScenario scenario(options);
  scenario.start_traffic(5ms);
  scenario.drain_gateway(0);
  scenario.environment.run_for(1ms);
  scenario.drain_gateway(1);
  scenario.environment.run_for(2s);
  EXPECT_THAT(scenario.clients[0].list_started_lanes(), ::testing::Not(::testing::IsEmpty()));
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 10);
}

TEST_P(Lanes, DrainDoesNotRelyOnAPausedLane) {
  options.gateway_count = 2;
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  scenario.inject_lane_fault(create_pause(scenario.get_gateway(1)), 2s);
  scenario.drain_gateway(0);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }, 1s));
  EXPECT_THAT(scenario.clients[0].list_started_lanes(), ::testing::ElementsAre(0));
  scenario.expect_no_violation();
}

// A controller may act on the lane's report at any later time.
TEST_P(Lanes, DrainedLaneNeitherStartsAgainNorJustifiesAnEviction) {
  options.gateway_count = 2;
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.start_traffic(1ms);
  inject_fault(cluster,
               create_path_fault(cluster, kControlDelay, {&scenario.get_gateway(0)},
                                 cluster.list_controllers(), PathDirection::kOutbound),
               800ms);
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({1}));
  scenario.environment.run_for(100ms);
  inject_fault(cluster, create_pause(scenario.get_gateway(1)), 1500ms);
  EXPECT_FALSE(scenario.run_until(
      [&] { return scenario.clients[0].list_started_lanes() != std::vector<size_t>{1}; }, 1500ms));
  scenario.expect_no_violation();
}

TEST_P(Lanes, CancelledDrainActivatesNoSessionThatHasEnded) {
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  SimulatedSwitch& gateway = scenario.get_gateway(0);
  scenario.start_traffic(100us);
  inject_fault(cluster,
               create_path_fault(cluster, kControlDelay, {&gateway}, cluster.list_controllers(),
                                 PathDirection::kOutbound),
               500ms);
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({1, 2}));
  // The lane ends its session 20 ms later, when it can tell neither a shard nor the client.
  scenario.environment.run_for(3ms);
  inject_fault(cluster, create_blocked_egress(gateway), 200ms);
  inject_fault(cluster,
               create_path_fault(cluster, kDatagramCut, {&gateway},
                                 cluster.list_other_processes(gateway), PathDirection::kOutbound),
               200ms);
  scenario.environment.run_for(30ms);
  scenario.cancel_last_operation();
  ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
  scenario.expect_no_violation();
}

TEST_P(Lanes, KilledGatewayDisturbsOnlyItsFlows) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) {
        return create_crash(scenario.cluster, {&scenario.get_gateway(1)}, false);
      },
      25ms);
}

TEST_P(Lanes, SilentlyLostGatewayDisturbsOnlyItsFlows) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) {
        return create_crash(scenario.cluster, {&scenario.get_gateway(1)});
      },
      425ms);
}

TEST_P(Lanes, PausedGatewayDeliversNothingAfterItsEviction) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) { return create_pause(scenario.get_gateway(1)); }, 425ms);
}

TEST_P(Lanes, ClientIgnoresTheBacklogOfAnIsolatedGateway) {
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  inject_fault(scenario.cluster, create_blocked_egress(gateway), 1s);
  scenario.environment.run_for(100ms);
  scenario.inject_lane_fault(create_path_fault(scenario.cluster, kCut, {&gateway},
                                               scenario.cluster.list_other_processes(gateway)),
                             1500ms);
  scenario.environment.run_for(2s);
  scenario.expect_no_violation();
}

TEST_P(Lanes, ShortPauseOfAGatewayLosesNothing) {
  LaneScenario scenario(options);
  scenario.start_traffic(200us);
  scenario.environment.run_for(50ms);
  inject_fault(scenario.cluster, create_pause(scenario.get_gateway(1)), 300ms);
  scenario.environment.run_for(500ms);
  scenario.expect_no_violation();
}

TEST_P(Lanes, LaneIsEvictedAndReadmittedWithoutControllers) {
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.start_traffic(1ms);
  inject_fault(cluster, create_crash(cluster, cluster.list_controllers()), 3s);
  scenario.inject_lane_fault(create_pause(scenario.get_gateway(1)), 1s);
  scenario.environment.run_for(500ms);
  EXPECT_THAT(scenario.clients[0].list_started_lanes(), ::testing::ElementsAre(0, 2));
  scenario.environment.run_for(2s);
  EXPECT_THAT(scenario.clients[0].list_started_lanes(), ::testing::ElementsAre(0, 1, 2));
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Shards, Lanes, ::testing::Values(1, 3),
                         ::testing::PrintToStringParamName());

// Gateway 0 is the one that is drained or added.
const std::map<std::string, void (*)(LaneScenario&)> kPhaseFaults{
    {"PrimaryCrash",
     [](LaneScenario& scenario) {
       inject_fault(scenario.cluster, create_crash(scenario.cluster, {&scenario.get_primary()}),
                    500ms);
     }},
    {"PrimaryPause",
     [](LaneScenario& scenario) {
       inject_fault(scenario.cluster, create_pause(scenario.get_primary()), 500ms);
     }},
    {"PrimaryPartition",
     [](LaneScenario& scenario) {
       Cluster& cluster = scenario.cluster;
       SimulatedSwitch& primary = scenario.get_primary();
       const Processes hosts = cluster.list_processes([&](const Process& process) {
         return process.index >= scenario.environment.profile.gateway_count;
       });
       inject_fault(cluster, create_path_fault(cluster, kCut, {&primary}, hosts), 500ms);
     }},
    {"ControllerCrash",
     [](LaneScenario& scenario) {
       inject_fault(scenario.cluster,
                    create_crash(scenario.cluster, scenario.cluster.list_controllers()), 500ms);
     }},
    {"Cancellation", [](LaneScenario& scenario) { scenario.cancel_last_operation(); }},
    {"ChangingLaneCrash",
     [](LaneScenario& scenario) {
       scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(0)}, false),
                                  500ms);
     }},
    {"ChangingLanePause",
     [](LaneScenario& scenario) {
       scenario.inject_lane_fault(create_pause(scenario.get_gateway(0)), 500ms);
     }},
    {"OtherLaneCrash",
     [](LaneScenario& scenario) {
       scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(1)}),
                                  500ms);
     }},
};

// The parameters are whether the change is an addition, and a key of kPhaseFaults.
class LaneChange : public ::testing::TestWithParam<std::tuple<bool, std::string>> {};

// The phases are the moments at which a run without the fault has a lane record, a change of a
// route or a store write, and each fault also comes slightly before, while the vswitch commits the
// cause.
void inject_fault_in_each_phase(const LaneOptions& options, bool is_addition,
                                const std::string& fault_name) {
  const auto start_change = [&](LaneScenario& scenario) {
    scenario.drain_gateway(0);
    if (is_addition) {
      EXPECT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }));
      scenario.uncordon_gateway(0);
    }
    scenario.start_dense_traffic(40ms);
    if (options.anycast.has_value()) {
      scenario.underlay->route_observer = [&] { scenario.start_dense_traffic(15ms); };
    }
  };
  std::set<Time> phase_times;
  LaneScenario reference(options);
  start_change(reference);
  const auto add_phase = [&] {
    for (const Duration lead : {0us, 200us}) {
      phase_times.insert((reference.environment.get_time() - lead) / 100us * 100us);
    }
  };
  if (options.anycast.has_value()) {
    // The markers follow the first write, and the claims follow the router.
    reference.environment.schedule_action(8ms, add_phase);
    reference.underlay->route_observer = [&, observer = reference.underlay->route_observer] {
      observer();
      reference.environment.schedule_action(3ms, add_phase);
    };
  } else {
    reference.clients[0].record_observer = [&](const LaneRecord&) { add_phase(); };
  }
  reference.run_until(
      [&, revision = reference.cluster.store.revision]() mutable {
        if (std::exchange(revision, reference.cluster.store.revision) !=
            reference.cluster.store.revision) {
          add_phase();
        }
        return false;
      },
      options.anycast.has_value() ? 2500ms : 200ms);
  ASSERT_GE(phase_times.size(), 6);

  for (const Time time : phase_times) {
    SCOPED_TRACE(fmt::format("fault at {} us", time / 1us));
    LaneScenario scenario(options);
    start_change(scenario);
    scenario.environment.run_for(std::max(time - scenario.environment.get_time(), 0ns));
    kPhaseFaults.at(fault_name)(scenario);
    scenario.environment.run_for(600ms);
    scenario.expect_no_violation();
  }
  ::testing::Test::RecordProperty("phase_count", static_cast<int>(phase_times.size()));
}

TEST_P(LaneChange, SurvivesAFaultInEachPhase) {
  inject_fault_in_each_phase({.shard_counts = {2}}, std::get<0>(GetParam()),
                             std::get<1>(GetParam()));
}

TEST_P(LaneChange, SurvivesAFaultInEachPhaseWithVxlan) {
  inject_fault_in_each_phase({.shard_counts = {2},
                              .anycast = AnycastOptions{},
                              .new_flow_probability = 0.05,
                              .max_arp_delay = 20ms},
                             std::get<0>(GetParam()), std::get<1>(GetParam()));
}

std::vector<std::string> list_fault_names() {
  const auto names = std::views::keys(kPhaseFaults);
  return {names.begin(), names.end()};
}

INSTANTIATE_TEST_SUITE_P(Faults, LaneChange,
                         ::testing::Combine(::testing::Bool(),
                                            ::testing::ValuesIn(list_fault_names())),
                         [](const auto& test) {
                           return std::get<1>(test.param) +
                                  (std::get<0>(test.param) ? "InAddition" : "InDrain");
                         });

}  // namespace
}  // namespace zinnia::simulation::lane_test
