// A vswitch in site 0 with a remote replica in site 1.

#include <span>

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::remote_replica_test {
namespace {

ScenarioOptions create_options() {
  return {.edit_spec = [](proto::SliceSpec& spec) { spec.set_remote_replica(true); },
          .host_sites = {0, 0, 0, 0, 0, 0, 1, 1, 1},
          .profile = {.wan_delay = 40ms}};
}

const Replica& get_replica(Scenario& scenario, const std::string& switch_name) {
  const auto process = std::ranges::find_if(
      scenario.cluster.switches, [&](const auto& other) { return other->name == switch_name; });
  return *(*process)->find_replica(scenario.get_vswitch_view().id());
}

const Replica& get_remote_replica(Scenario& scenario) {
  return get_replica(scenario, scenario.get_vswitch_view().remote_replica().switch_name());
}

// Expects that the copy is under 1 s old, and equal to the primary once the traffic has stopped.
void expect_current_copy(Scenario& scenario) {
  const ReplicaLog& primary =
      get_replica(scenario, scenario.get_vswitch_view().primary()).get_log();
  const uint64_t position = primary.get_position();
  scenario.run_for(1s);
  const ReplicaLog& remote = get_remote_replica(scenario).get_log();
  EXPECT_GE(remote.get_position(), position);
  scenario.stop_traffic();
  ASSERT_TRUE(
      scenario.run_until([&] { return remote.get_position() == primary.get_position(); }, 10s));
  EXPECT_EQ(remote.get_state().get_store().compute_digest(),
            primary.get_state().get_store().compute_digest());
}

// REP-1246
TEST(RemoteReplica, IsReplacedDuringACappedMove) {
  Scenario scenario(create_options());
  scenario.start_traffic(1ms, 100);
  scenario.run_for(3s);
  const proto::VSwitchView before = scenario.get_vswitch_view();
  proto::OperationRequest request;
  request.mutable_move()->set_slice(scenario.get_slice_view().name());
  request.mutable_move()->set_to(scenario.list_hosts({4}).front()->name);
  request.set_copy_bytes_per_s(100);
  scenario.submit_move(request);
  scenario.run_for(1s);
  Processes remotes = scenario.list_hosts({6, 7, 8});
  std::erase_if(remotes, [&](const auto* process) {
    return process->name != before.remote_replica().switch_name();
  });
  scenario.crash_processes(remotes, 100ms);
  scenario.run_for(6s);
  const proto::VSwitchView after = scenario.get_vswitch_view();
  ASSERT_EQ(after.primary(), before.primary());
  ASSERT_NE(after.active_move_id(), 0);
  ASSERT_EQ(after.health(), proto::HEALTH_PROTECTED) << after.detail();
  expect_current_copy(scenario);
  scenario.cancel_move();
  EXPECT_FALSE(scenario.wait_for_move());
}

TEST(RemoteReplica, NoPacketWaitsForItsNarrowOrCutPath) {
  ScenarioOptions options = create_options();
  options.profile.wan_bytes_per_s = 100'000;
  Scenario scenario(options);
  scenario.start_traffic(50us, 100);
  scenario.run_for(4s);
  EXPECT_THAT(scenario.get_vswitch_view().detail(), ::testing::HasSubstr("behind"));
  scenario.isolate_processes(scenario.list_hosts({6, 7, 8}), 1s);
  scenario.run_for(1s);
  scenario.environment.profile.wan_bytes_per_s = 0;
  scenario.expect_no_loss(5ms);
}

TEST(RemoteReplica, ReportsItsAgeBesideALearnerOnItsSwitch) {
  ScenarioOptions options = create_options();
  options.profile.wan_bytes_per_s = 100'000;
  Scenario scenario(options);
  scenario.start_traffic(50us, 100);
  scenario.run_for(4s);
  ASSERT_GT(scenario.get_vswitch_view().remote_replica().age_s(), 1);
  scenario.request_move({6, 7, 8});
  scenario.run_for(2s);
  EXPECT_GT(scenario.get_vswitch_view().remote_replica().age_s(), 1);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_DEGRADED);
}

TEST(RemoteReplica, FollowsMovesAndFailoversWithoutNewCopy) {
  Scenario scenario(create_options());
  scenario.start_traffic(500us);
  const ReplicaId id = get_remote_replica(scenario).get_id();
  for (const std::vector<size_t>& hosts : {std::vector<size_t>{3, 4, 5}, {0, 1, 2}, {4, 0, 1}}) {
    scenario.request_move(hosts);
    ASSERT_TRUE(scenario.wait_for_move());
  }
  scenario.crash_processes(scenario.list_hosts({4}), 2s);
  scenario.run_for(5s);
  EXPECT_EQ(get_remote_replica(scenario).get_id(), id);
  expect_current_copy(scenario);
  scenario.expect_no_loss(50ms);
}

TEST(RemoteReplica, CatchesUpAfterMoveDuringCut) {
  Scenario scenario(create_options());
  scenario.start_traffic(500us);
  scenario.isolate_processes(scenario.list_hosts({6, 7, 8}), 2s);
  scenario.run_for(500ms);
  scenario.request_move({3, 4, 5});
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(8s);
  expect_current_copy(scenario);
  scenario.expect_no_loss(10ms);
}

TEST(RemoteReplica, LeavesSiteThatPrimaryEnters) {
  Scenario scenario(create_options());
  scenario.start_traffic(500us);
  scenario.request_move({6, 7, 8});
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(8s);
  EXPECT_EQ(scenario.get_vswitch_view().remote_replica().site(), "site0");
  expect_current_copy(scenario);
  scenario.expect_no_loss(300ms);
}

// Restarts every host in the primary's site after `outage`, and returns the number of state losses
// that selects the ports of the recovered NAT.
uint32_t recover_from_copy(Scenario& scenario, Duration outage) {
  const double lost_at_s = scenario.get_vswitch_view().state_lost_at_s();
  scenario.crash_processes(scenario.get_vswitch_view().remote_replica().site() == "site1"
                               ? scenario.list_hosts({0, 1, 2, 3, 4, 5})
                               : scenario.list_hosts({6, 7, 8}),
                           outage);
  EXPECT_TRUE(scenario.run_until(
      [&] {
        const proto::VSwitchView& view = scenario.get_vswitch_view();
        return view.state_lost_at_s() != lost_at_s && view.health() == proto::HEALTH_PROTECTED;
      },
      outage + 30s));
  const Replica& primary = get_replica(scenario, scenario.get_vswitch_view().primary());
  return primary.get_log().get_state().get_store().get_state_loss_count();
}

// The NAT's recovery period is 80 s.
ScenarioOptions create_nat_options() {
  ScenarioOptions options = create_options();
  options.edit_spec = [](proto::SliceSpec& spec) {
    spec.set_remote_replica(true);
    proto::VSwitchSpec& vswitch = *spec.mutable_vswitches(0);
    vswitch.mutable_functions()->DeleteSubrange(1, vswitch.functions_size() - 1);
    add_function(vswitch, R"(name: "nat" nat {
        pool: "203.0.113.0/30" timeouts {
          tcp_opening_s: 70 tcp_established_s: 70 tcp_closing_s: 70 udp_s: 70 port_hold_s: 10 } })");
  };
  return options;
}

TEST(RemoteReplica, StateLossesAccumulateWhileCopyIsInRecoveryPeriod) {
  Scenario scenario(create_nat_options());
  EXPECT_EQ(recover_from_copy(scenario, 1s), 1);
  scenario.run_for(55s);
  // The period ends during this outage, but the lost primary was still within it.
  EXPECT_EQ(recover_from_copy(scenario, 30s), 2);
  EXPECT_EQ(recover_from_copy(scenario, 1s), 3);
  scenario.run_for(85s);
  EXPECT_EQ(recover_from_copy(scenario, 1s), 1);
}

std::vector<uint16_t> list_new_ports(Scenario& scenario) {
  scenario.start_traffic(5ms);
  scenario.run_for(1s);
  scenario.stop_traffic();
  const Tenant& tenant = scenario.tenants[0].tenant;
  std::vector<uint16_t> ports;
  for (const Tenant::Flow& flow :
       std::span(tenant.get_flows()).subspan(tenant.get_first_valid_flow())) {
    if (flow.translated_tuple.has_value()) {
      ports.push_back(flow.translated_tuple->source_port);
    }
  }
  EXPECT_FALSE(ports.empty());
  return ports;
}

void restart_all_hosts(Scenario& scenario) {
  scenario.crash_processes(scenario.list_hosts({0, 1, 2, 3, 4, 5, 6, 7, 8}), 1s);
  scenario.run_for(10s);
}

TEST(RemoteReplica, WithoutItEachEmptyRestartAvoidsTheClaimsOfItsPeriod) {
  using ::testing::AllOf, ::testing::Each, ::testing::Ge, ::testing::Le;
  ScenarioOptions options = create_nat_options();
  options.edit_spec = [add_nat = options.edit_spec](proto::SliceSpec& spec) {
    add_nat(spec);
    spec.set_remote_replica(false);
  };
  Scenario scenario(options);
  // Each takes an eighth of the ports that are left, at the other end.
  EXPECT_THAT(list_new_ports(scenario), Each(Le(29'247)));
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(Ge(61'000)));
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(AllOf(Ge(29'248), Le(33'216))));
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(AllOf(Ge(57'527), Le(60'999))));
  // The quarantines have ended, and so has the period of the odd count.
  scenario.run_for(200s);
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(Ge(29'248)));
}

TEST(RemoteReplica, ALateRecoveryKeepsSessionsWhoseTimeoutEndedDuringTheOutage) {
  Scenario scenario(create_nat_options());
  const auto count_sessions = [&] {
    const proto::VSwitchView& view = scenario.get_vswitch_view();
    return scenario.cluster.get_switch(view.primary())
        .read_statistics(scenario.get_slice_view().id(), view.id())
        .functions(1)
        .flow_count();
  };
  scenario.run_for(1s);
  const uint64_t session_count = count_sessions();
  ASSERT_GT(session_count, 0);
  recover_from_copy(scenario, 75s);
  scenario.run_for(2s);
  EXPECT_EQ(count_sessions(), session_count);
  scenario.run_for(85s);
  EXPECT_EQ(count_sessions(), 0);
}

TEST(RemoteReplica, EmptyRestartAvoidsPortsOfEarlierGenerations) {
  using ::testing::AllOf, ::testing::Each, ::testing::Ge, ::testing::Le;
  Scenario scenario(create_nat_options());
  EXPECT_THAT(list_new_ports(scenario), Each(Le(57'471)));
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(AllOf(Ge(57'472), Le(64'527))));
  EXPECT_EQ(recover_from_copy(scenario, 1s), 2);
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(AllOf(Ge(65'410), Le(65'520))));
}

TEST(RemoteReplica, EmptyRestartCountsNoGenerationOfTheStore) {
  using ::testing::AllOf, ::testing::Each, ::testing::Ge, ::testing::Le;
  Scenario scenario(create_nat_options());
  // A restore takes the Unix time.
  scenario.cluster.store.generation = 1'800'000'000;
  scenario.crash_processes(scenario.cluster.list_controllers(), 1s);
  scenario.run_for(10s);
  restart_all_hosts(scenario);
  EXPECT_THAT(list_new_ports(scenario), Each(AllOf(Ge(57'472), Le(64'527))));
}

}  // namespace
}  // namespace zinnia::simulation::remote_replica_test
