// Moves and takeovers of attachments, for a stream client and for a floating address.

#include "base/gateway_timeouts.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::gateway_test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// The takeover deadlines below derive from kMaxGatewayStall, and must not grow with it.
static_assert(kMaxGatewayStall == 300ms);

// `lan` starts on gw0 and `wan` on gw1, and each has the other gateway as its standby.
class GatewayScenario : public Scenario {
 public:
  explicit GatewayScenario(Mobility mobility, ScenarioOptions options = {})
      : Scenario(add_mobility(std::move(options), mobility)) {
    start_traffic(200us, 700);
    run_for(10ms);
  }

  SimulatedSwitch& get_switch(size_t index) { return *cluster.switches[index]; }
  const proto::AttachmentView& get_lan() const { return get_slice_view().attachments(0); }

  // Returns when a controller has answered.
  absl::StatusOr<proto::OperationView> submit_operation(proto::OperationRequest request) {
    request.set_idempotency_key(std::to_string(cluster.allocate_id()));
    std::optional<ApiResponse> answer;
    cluster.controllers[0]->submit_request(request,
                                           [&](const ApiResponse& response) { answer = response; });
    EXPECT_TRUE(run_until([&] { return answer.has_value(); }, 10s));
    if (!answer->status.ok()) {
      return answer->status;
    }
    return std::get<proto::OperationView>(answer->body);
  }

  uint64_t move_lan(const std::string& target) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice("slice0");
    request.mutable_move()->set_vswitch("lan");
    request.mutable_move()->set_to(target);
    return submit_operation(request).value().id();
  }

  proto::OperationView drain_switch(const std::string& name, bool is_dry_run = false) {
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name(name);
    request.set_dry_run(is_dry_run);
    const proto::OperationView view = submit_operation(request).value();
    return is_dry_run ? view : wait_for_operation(view.id());
  }

  proto::OperationView wait_for_operation(uint64_t id) {
    const Reconciler& api = cluster.controllers[0]->get_reconciler();
    EXPECT_TRUE(run_until([&] { return !api.is_operation_running(id); }, 30s));
    return api.get_operation(id).value();
  }

  static constexpr Duration kBacklogDuration = 1900ms;

  // Moves `lan` with 5 MB of ingress to gw1, and returns the operation's ID just after the handoff.
  // The backlog stays until kBacklogDuration after the call.
  uint64_t hand_off_backlog() {
    for (Process* host : list_hosts({4, 5, 6})) {
      start_fault(create_pause(*host), kBacklogDuration);
    }
    start_traffic(200us, kMaxFrameSize);
    run_for(750ms);
    start_traffic(10ms);
    const uint64_t id = move_lan("gw1");
    EXPECT_TRUE(run_until(
        [&] { return get_switch(1).get_port_mode(get_lan().id()) == PortMode::kActive; }, 1s));
    return id;
  }

  void run_slowly_for(Duration duration) {
    start_traffic(10ms);
    run_for(duration);
  }

 private:
  static ScenarioOptions add_mobility(ScenarioOptions options, Mobility mobility) {
    options.chain.mobility = mobility;
    return options;
  }
};

// Both attachments start on gw0, and hosts 4 to 6 hold a second vswitch.
ScenarioOptions create_backlog_options() {
  return {.chain = {.vswitch_count = 2, .gateway_indexes = {0, 0}, .bits_per_s = 100'000'000},
          .host_sites = std::vector<size_t>(7)};
}

constexpr auto kSucceeded = proto::OperationView::STATE_SUCCEEDED;

class Gateway : public ::testing::TestWithParam<Mobility> {
 protected:
  // Runs `script` at each of 12 instants between a move's request and the end of its handoff.
  static void sweep_move(const std::function<void(GatewayScenario&)>& script) {
    GatewayScenario first(GetParam());
    first.move_lan("gw1");
    const Time start = first.environment.get_time();
    const EndpointId id = first.get_lan().id();
    ASSERT_TRUE(first.run_until(
        [&] { return first.get_switch(1).get_port_mode(id) == PortMode::kActive; }, 1s));
    const Time handoff = first.environment.get_time();
    for (const Duration offset : std::initializer_list<Duration>{
             -8ms, -5ms, -2ms, -1ms, -500us, -200us, -100us, -50us, 0us, 50us, 100us, 300us}) {
      SCOPED_TRACE(fmt::format("{} us after the handoff", offset / 1us));
      GatewayScenario scenario(GetParam());
      scenario.move_lan("gw1");
      scenario.run_for(std::max(handoff + offset, start) - start);
      script(scenario);
    }
  }
};

TEST_P(Gateway, MovesLoseNothing) {
  GatewayScenario scenario(GetParam());
  for (const char* target : {"gw1", "gw0", "gw1"}) {
    EXPECT_EQ(scenario.wait_for_operation(scenario.move_lan(target)).state(), kSucceeded);
    EXPECT_EQ(scenario.get_gateway(0).name, target);
  }
  scenario.expect_no_loss(GetParam() == Mobility::kStream ? 3ms : 8ms);
  EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
  EXPECT_THAT(scenario.get_lan().standbys(), ElementsAre("gw0"));
}

TEST(GatewayMove, AFloatingPortIsNotQuietWhileItIsUnread) {
  GatewayScenario scenario(Mobility::kFloating);
  scenario.get_switch(0).unread_since = scenario.environment.get_time();
  const uint64_t id = scenario.move_lan("gw1");
  scenario.run_for(500ms);
  EXPECT_EQ(scenario.get_switch(0).get_port_mode(scenario.get_lan().id()), PortMode::kDraining);
  scenario.get_switch(0).unread_since = kNever;
  EXPECT_EQ(scenario.wait_for_operation(id).state(), kSucceeded);
  scenario.expect_no_loss(510ms);
}

// The backups have not heard of the move, so the successor asks the former gateway for its input.
TEST(GatewayMove, SuccessorOfThePrimaryFindsTheNewGateway) {
  GatewayScenario scenario(
      Mobility::kStream,
      {.chain = {.vswitch_count = 2}, .slice_count = 2, .host_sites = std::vector<size_t>(8)});
  const Processes backups = scenario.list_hosts({1, 2});
  scenario.cut_paths(scenario.cluster.list_controllers(), backups, 3s);
  scenario.cut_paths({&scenario.get_switch(1)}, backups, 200ms, PathDirection::kOutbound);
  EXPECT_EQ(scenario.wait_for_operation(scenario.move_lan("gw1")).state(), kSucceeded);
  scenario.stop_traffic();
  scenario.run_for(300ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({4}), 20ms,
                     PathDirection::kOutbound);
  scenario.tenants[0].tenant.send_packets(0, 5, kMaxFrameSize);
  scenario.run_for(12ms);
  scenario.crash_processes(scenario.list_hosts({0}));
  // The other slice's packet reveals the crash.
  scenario.tenants[1].tenant.send_packets(0, 1);
  scenario.run_for(3s);
  scenario.expect_no_loss(100ms);
}

TEST_P(Gateway, DrainedGatewayMayStopDespiteABacklog) {
  ScenarioOptions options = create_narrow_link_options();
  options.gateway_sites = {0, 0};
  GatewayScenario scenario(GetParam(), options);
  start_burst(scenario);
  scenario.run_for(1s);
  const proto::OperationView plan = scenario.drain_switch("gw0", true);
  ASSERT_EQ(plan.moves_size(), 1);
  EXPECT_EQ(plan.moves(0).target(), "gw1");
  EXPECT_EQ(scenario.get_gateway(0).name, "gw0");
  EXPECT_THAT(scenario.drain_switch("gw0").safe_to_stop(), ElementsAre("gw0"));
  scenario.crash_processes({&scenario.get_switch(0)}, 2s);
  scenario.run_slowly_for(2s);
  scenario.expect_no_loss(2s);
  EXPECT_GT(scenario.tenants[0].delivery.get_worst_delay(), 500ms);
}

TEST_P(Gateway, DrainOfTheLastGatewayNamesTheBlocker) {
  GatewayScenario scenario(GetParam());
  scenario.start_traffic(10ms);
  EXPECT_EQ(scenario.drain_switch("gw0").state(), kSucceeded);
  const proto::OperationView drain = scenario.drain_switch("gw1");
  EXPECT_EQ(drain.state(), proto::OperationView::STATE_FAILED);
  EXPECT_THAT(drain.blockers(), Contains("attachment slice0/lan: gateway gw0 is cordoned"));
  scenario.expect_no_loss(10ms);
}

TEST_P(Gateway, StandbyThatTakesOverBeforeItLearnsOfItsCordonStaysActive) {
  GatewayScenario scenario(GetParam(), {.chain = {.gateway_indexes = {0, 0}}});
  scenario.start_traffic(10ms);
  scenario.cut_paths(scenario.cluster.list_controllers(), {&scenario.get_switch(1)}, 1s);
  scenario.start_fault(create_pause(scenario.get_switch(0)), 400ms);
  scenario.run_for(500ms);
  proto::OperationRequest request;
  request.mutable_cordon()->set_name("gw1");
  EXPECT_TRUE(scenario.submit_operation(request).ok());
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
  EXPECT_EQ(scenario.get_lan().takeover_count(), 1);
  scenario.expect_no_violation();
}

TEST(GatewayMove, RebalanceReturnsAnAttachmentAfterADrainOrTakeoverButNotAfterAMove) {
  GatewayScenario scenario(Mobility::kStream);
  scenario.start_traffic(10ms);
  const auto run_rebalance = [&] {
    proto::OperationRequest request;
    request.mutable_rebalance();
    EXPECT_EQ(scenario.wait_for_operation(scenario.submit_operation(request).value().id()).state(),
              kSucceeded);
    return scenario.get_gateway(0).name;
  };
  EXPECT_EQ(scenario.drain_switch("gw0").state(), kSucceeded);
  EXPECT_EQ(run_rebalance(), "gw1");
  proto::OperationRequest request;
  request.mutable_uncordon()->set_name("gw0");
  EXPECT_TRUE(scenario.submit_operation(request).ok());
  EXPECT_EQ(run_rebalance(), "gw0");
  EXPECT_EQ(scenario.wait_for_operation(scenario.move_lan("gw1")).state(), kSucceeded);
  EXPECT_EQ(run_rebalance(), "gw1");
  scenario.expect_no_loss(10ms);

  scenario.crash_processes({&scenario.get_switch(1)}, 1s);
  scenario.run_slowly_for(2s);
  EXPECT_THAT(scenario.cluster.controllers[0]->get_reconciler().get_switch("gw0")->attachments(),
              ::testing::UnorderedElementsAre("slice0/lan", "slice0/wan"));
  EXPECT_EQ(run_rebalance(), "gw1");
}

TEST_P(Gateway, MoveToATargetWithoutAPathAbortsOrIsCancelled) {
  GatewayScenario scenario(GetParam(), {.chain = {.gateway_indexes = {0, 0}}});
  scenario.start_traffic(10ms);
  scenario.cut_paths({&scenario.get_switch(1)}, scenario.list_hosts({0, 1, 2}), 8s);
  EXPECT_THAT(scenario.wait_for_operation(scenario.move_lan("gw1")).detail(),
              HasSubstr("gateway gw1 does not reach the vswitch"));
  const uint64_t id = scenario.move_lan("gw1");
  scenario.cluster.controllers[0]->submit_request(CancelRequest{id}, [](const ApiResponse&) {});
  EXPECT_EQ(scenario.wait_for_operation(id).state(), proto::OperationView::STATE_CANCELLED);
  scenario.expect_no_loss(3ms);
}

TEST_P(Gateway, MoveSurvivesACrashOfThePrimary) {
  sweep_move([](GatewayScenario& scenario) {
    scenario.crash_processes({&scenario.get_host(0)}, 1s);
    scenario.run_for(30ms);
    scenario.run_slowly_for(500ms);
    scenario.expect_no_loss(150ms);
    EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
  });
}

TEST_P(Gateway, MoveSurvivesAMoveOfTheVSwitch) {
  sweep_move([](GatewayScenario& scenario) {
    scenario.request_move({3, 4, 5});
    EXPECT_TRUE(scenario.wait_for_move());
    scenario.run_for(20ms);
    scenario.expect_no_loss(15ms);
    EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
  });
}

TEST_P(Gateway, MoveSurvivesACutBetweenTheGateways) {
  sweep_move([](GatewayScenario& scenario) {
    scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 3s);
    scenario.run_slowly_for(2s);
    EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
    scenario.expect_no_loss(150ms);
  });
}

// No message passes between the gateways, and no vswitch can decide a takeover.
TEST_P(Gateway, MoveWaitsForACutBetweenTheGatewaysWithoutARelay) {
  sweep_move([](GatewayScenario& scenario) {
    scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 4s);
    for (Process* host : scenario.list_hosts({0, 1, 2})) {
      scenario.start_fault(create_pause(*host), 3s);
    }
    scenario.run_slowly_for(5s);
    scenario.expect_no_loss(4500ms);
    EXPECT_EQ(scenario.get_lan().takeover_count(), 0);
  });
}

TEST_P(Gateway, MoveWaitsForAPauseOfBothGateways) {
  sweep_move([](GatewayScenario& scenario) {
    scenario.start_fault(create_pause(scenario.get_switch(0)), 3s);
    scenario.start_fault(create_pause(scenario.get_switch(1)), 2980ms);
    scenario.run_slowly_for(4s);
    scenario.expect_no_loss(3500ms);
    EXPECT_EQ(scenario.get_lan().takeover_count(), 0);
  });
}

TEST_P(Gateway, SourceSendsItsBacklogThatTheTargetCannotFetch) {
  GatewayScenario scenario(GetParam(), create_backlog_options());
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 5s);
  const Time backlog_end = scenario.environment.get_time() + GatewayScenario::kBacklogDuration;
  scenario.hand_off_backlog();
  scenario.run_slowly_for(backlog_end - scenario.environment.get_time());
  EXPECT_EQ(scenario.get_counter("moves.committed_by_gateways"), 0);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_counter("moves.committed_by_gateways"), 1);
  scenario.expect_no_loss(3s);
}

// VXLAN's default ingress queue. DeliveryChecker expects one order, so the tenant has one flow.
class ManagedIngress : public ::testing::Test {
 protected:
  static ScenarioOptions create_options() {
    ScenarioOptions options = create_backlog_options();
    options.profile.max_flow_count = 1;
    options.edit_spec = [](proto::SliceSpec& spec) {
      for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
        attachment.clear_queue_delay_ms();
      }
    };
    return options;
  }

  void expect_delivered_backlog() {
    scenario.run_slowly_for(4s);
    scenario.expect_no_loss(3s);
    EXPECT_GT(scenario.tenants[0].delivery.get_worst_delay(), 1s);
    EXPECT_EQ(scenario.get_lan().gateway(), "gw1");
  }

  GatewayScenario scenario{Mobility::kFloating, create_options()};
};

TEST_F(ManagedIngress, MoveKeepsTheBacklog) {
  scenario.hand_off_backlog();
  expect_delivered_backlog();
}

TEST_F(ManagedIngress, MoveKeepsTheBacklogThatTheTargetCannotFetch) {
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 5s);
  scenario.hand_off_backlog();
  expect_delivered_backlog();
}

TEST_F(ManagedIngress, FailoverDuringAMoveKeepsTheBacklog) {
  scenario.hand_off_backlog();
  scenario.crash_processes(scenario.list_hosts({0}), 1s);
  expect_delivered_backlog();
}

TEST_F(ManagedIngress, TakeoverFromTheTargetKeepsTheBacklogOfTheSource) {
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 1s);
  scenario.hand_off_backlog();
  // Frames that reach the crashed target would be lost.
  scenario.stop_traffic();
  scenario.crash_processes({&scenario.get_switch(1)}, 5s);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw0");
  scenario.expect_no_loss(4s);
  EXPECT_GT(scenario.tenants[0].delivery.get_worst_delay(), 1s);
}

// The burst arrives before the vswitch's first acknowledgement to the target.
TEST(GatewayMove, TargetHasAsMuchRoomAsTheSource) {
  ScenarioOptions options = create_backlog_options();
  options.gateway_sites = {0, 1};
  GatewayScenario scenario(Mobility::kStream, options);
  scenario.hand_off_backlog();
  scenario.tenants[0].tenant.send_packets(0, 500, kMaxFrameSize);
  scenario.expect_no_loss(3s);
  // It has not needed the move's reserve.
  EXPECT_LT(scenario.get_switch(1).peak_queue_sizes[scenario.get_lan().id()], 4 << 20);
}

TEST_P(Gateway, TakeoverFromTheTargetKeepsTheBacklogOfTheSource) {
  GatewayScenario scenario(GetParam(), create_backlog_options());
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 1s);
  scenario.hand_off_backlog();
  scenario.crash_processes({&scenario.get_switch(1)}, 5s);
  scenario.run_slowly_for(4s);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw0");
  scenario.expect_no_violation();
}

TEST_P(Gateway, TargetTakesOverFromASourceThatIsLostWithItsBacklog) {
  GatewayScenario scenario(GetParam(), create_backlog_options());
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_switch(1)}, 1s);
  const uint64_t id = scenario.hand_off_backlog();
  scenario.crash_processes({&scenario.get_switch(0)}, 5s);
  EXPECT_THAT(scenario.wait_for_operation(id).moves(0).detail(),
              HasSubstr("gw1 has taken over from gw0"));
  EXPECT_FALSE(scenario.get_switch(0).is_alive());
  EXPECT_EQ(scenario.get_lan().takeover_count(), 1);
  scenario.expect_no_violation();
}

TEST_P(Gateway, TakeoverKeepsTheBacklogOfTheOtherAttachment) {
  GatewayScenario scenario(GetParam());
  scenario.start_fault(create_blocked_egress(scenario.get_switch(1)), 600ms);
  scenario.start_traffic(200us, 1400);
  scenario.run_for(400ms);
  scenario.crash_processes({&scenario.get_switch(1)}, 2s);
  scenario.run_slowly_for(1s);
  scenario.expect_no_violation();
  EXPECT_LT(scenario.count_lost_packets(), 500);
}

TEST_P(Gateway, VSwitchTakesNoInputForASuspectedGateway) {
  GatewayScenario scenario(GetParam());
  scenario.crash_processes({&scenario.get_switch(1)}, 1s);
  scenario.run_for(200ms);
  scenario.expect_no_violation();
  EXPECT_LT(scenario.count_lost_packets(), 20ms / 200us);
}

TEST_P(Gateway, StandbyTakesOverFromAnIdleGateway) {
  GatewayScenario scenario(GetParam());
  scenario.stop_traffic();
  scenario.run_for(5s);
  scenario.crash_processes({&scenario.get_switch(0)}, kMaxGatewayStall + 1s);
  scenario.run_for(kMaxGatewayStall + 650ms);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
}

// gw0 holds egress from before the takeover, and is the first to accept the client again.
TEST(GatewayTakeover, DeposedGatewayDoesNotServeANewConnection) {
  GatewayScenario scenario(Mobility::kStream);
  SimulatedSwitch& deposed = scenario.get_switch(0);
  scenario.start_fault(create_blocked_egress(deposed), kMaxGatewayStall + 300ms);
  scenario.run_for(20ms);
  scenario.cut_paths({&deposed}, scenario.cluster.list_other_processes(deposed),
                     kMaxGatewayStall + 1s);
  scenario.run_for(kMaxGatewayStall + 200ms);
  for (const size_t index : {1, 0}) {
    scenario.cluster.ports.reset_connection(scenario.get_switch(index), scenario.get_lan().id());
    scenario.run_for(5ms);
    scenario.start_fault(create_pause(scenario.get_switch(1)), 200ms);
  }
  scenario.run_for(300ms);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
  scenario.expect_no_violation();
}

TEST_P(Gateway, TrafficResumesAfterACrashOfEitherGatewayInAMove) {
  for (const size_t index : {0, 1}) {
    sweep_move([index](GatewayScenario& scenario) {
      scenario.crash_processes({&scenario.get_switch(index)}, 4s);
      scenario.run_slowly_for(2500ms);
      const uint64_t count = scenario.get_counter("packets.delivered");
      scenario.run_for(1s);
      EXPECT_GE(scenario.get_counter("packets.delivered") - count, 120);
      scenario.expect_no_violation();
    });
  }
}

TEST_P(Gateway, PartitionThatHealsForTheStandbyFirstCausesNoTakeover) {
  GatewayScenario scenario(GetParam());
  const Processes hosts = scenario.list_hosts({0, 1, 2});
  scenario.cut_paths({&scenario.get_switch(0)}, hosts, 1350ms);
  scenario.cut_paths({&scenario.get_switch(1)}, hosts, 1000ms);
  scenario.run_slowly_for(3s);
  EXPECT_EQ(scenario.get_lan().gateway(), "gw0");
  scenario.expect_no_loss(1500ms);
}

TEST_P(Gateway, StandbyTakesOverWithoutAController) {
  for (const std::string fault : {"crash", "pause", "cut", "crash with the primary"}) {
    SCOPED_TRACE(fault);
    GatewayScenario scenario(GetParam());
    SimulatedSwitch& gateway = scenario.get_switch(0);
    scenario.isolate_controllers(2s);
    if (fault == "pause") {
      scenario.start_fault(create_pause(gateway), kMaxGatewayStall + 300ms);
    } else if (fault == "cut") {
      scenario.cut_paths({&gateway}, scenario.cluster.list_other_processes(gateway),
                         kMaxGatewayStall + 300ms);
    } else {
      scenario.crash_processes(
          fault == "crash" ? Processes{&gateway} : Processes{&gateway, &scenario.get_host(0)}, 1s);
    }
    scenario.run_for(fault == "crash with the primary" ? 600ms : kMaxGatewayStall + 100ms);
    EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
    const uint64_t count = scenario.get_counter("packets.delivered");
    scenario.run_for(400ms);
    EXPECT_GE(scenario.get_counter("packets.delivered") - count, 2490);
    scenario.expect_no_violation();
    EXPECT_TRUE(scenario.run_until([&] { return !scenario.get_lan().standbys().empty(); }, 2s));
    EXPECT_EQ(scenario.get_lan().takeover_count(), 1);
    EXPECT_THAT(scenario.get_lan().standbys(), ElementsAre("gw0"));
  }
}

// GW-14
TEST_P(Gateway, AStoppedProcessLosesNothing) {
  GatewayScenario scenario(GetParam());
  const Duration duration = GetParam() == Mobility::kStream ? 2800ms : 1400ms;
  scenario.start_fault(create_process_stop(scenario.get_switch(0)), duration);
  scenario.run_slowly_for(duration + 500ms);
  scenario.expect_no_loss(duration + 200ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 0);
}

// GW-1853
TEST_P(Gateway, AResumedProcessThatTheStandbyHearsFirstIsNotReplaced) {
  GatewayScenario scenario(GetParam());
  SimulatedSwitch& gateway = scenario.get_switch(0);
  scenario.start_fault(create_process_stop(gateway), 1s);
  scenario.run_slowly_for(990ms);
  scenario.cut_paths({&gateway}, scenario.list_hosts({0, 1, 2}), 120ms);
  scenario.run_for(1s);
  scenario.expect_no_loss(1500ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 0);
}

// GW-14
TEST_P(Gateway, AStopOfEitherProcessInAMoveLosesNothing) {
  for (const size_t index : {0, 1}) {
    sweep_move([&](GatewayScenario& scenario) {
      scenario.start_fault(create_process_stop(scenario.get_switch(index)), 1s);
      scenario.run_slowly_for(3s);
      scenario.expect_no_loss(2500ms);
      EXPECT_EQ(scenario.get_lan().takeover_count(), 0);
    });
  }
}

TEST_P(Gateway, AProcessThatStaysStoppedOrThenCrashesIsReplaced) {
  const Duration max_pause =
      GetParam() == Mobility::kStream ? kMaxGatewayPause : kMaxFloatingGatewayPause;
  for (const bool crashes : {false, true}) {
    GatewayScenario scenario(GetParam());
    scenario.start_fault(create_process_stop(scenario.get_switch(0)), 5s);
    scenario.run_slowly_for(crashes ? 700ms : max_pause);
    EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 0);
    if (crashes) {
      scenario.crash_processes({&scenario.get_switch(0)}, 5s);
    }
    scenario.run_for(150ms);
    EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
    scenario.expect_no_violation();
  }
}

TEST(GatewayTakeover, AStoppedProcessIsReplacedBeforeAQueueOverflows) {
  GatewayScenario scenario(Mobility::kStream, {.chain = {.bits_per_s = 100'000'000}});
  scenario.start_traffic(150us, kMaxFrameSize);
  scenario.run_for(100ms);
  // The packets for `wan` wait in the ingress queue of `lan`.
  scenario.start_fault(create_process_stop(scenario.get_switch(1)), 5s);
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_gateway(1).name, "gw1");
  scenario.run_for(kMaxGatewayPause - 1200ms);
  EXPECT_EQ(scenario.get_gateway(1).name, "gw0");
  const proto::SliceView& slice = scenario.get_slice_view();
  EXPECT_FALSE(scenario.get_switch(0)
                   .read_statistics(slice.id(), scenario.get_lan().id())
                   .drops()
                   .contains("queue_full"));
  scenario.expect_no_violation();
}

TEST_P(Gateway, ShortPauseOrACutFromThePrimaryAloneCausesNoTakeover) {
  GatewayScenario scenario(GetParam());
  scenario.cut_paths({&scenario.get_switch(0)}, {&scenario.get_host(0)}, 1s);
  scenario.run_for(1200ms);
  scenario.start_fault(create_pause(scenario.get_switch(0)), 40ms);
  scenario.run_for(200ms);
  scenario.expect_no_loss(150ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 0);
}

// A full queue in front of the gateway has the same effect.
TEST_P(Gateway, GatewayThatSendsButBrieflyReceivesNothingIsNotTakenOver) {
  GatewayScenario scenario(GetParam());
  SimulatedSwitch& gateway = scenario.get_switch(0);
  scenario.cut_paths({&gateway}, scenario.cluster.list_other_processes(gateway), 300ms,
                     PathDirection::kInbound);
  scenario.run_for(500ms);
  scenario.expect_no_loss(450ms);
  EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 0);
}

// The former gateway has accepted nothing from the new primary, which proves nothing.
TEST_P(Gateway, PrimaryIsNotRecoveredWhileItsBackupsServeThroughAStandby) {
  GatewayScenario scenario(GetParam(), {.chain = {.gateway_indexes = {0, 0}}});
  const Processes side{&scenario.get_switch(1), &scenario.get_host(1), &scenario.get_host(2)};
  scenario.cut_paths(side, scenario.cluster.list_processes([&](const Process& process) {
    return std::ranges::count(side, &process) == 0;
  }),
                     6s);
  scenario.run_slowly_for(8s);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
  scenario.expect_no_violation();
}

TEST_P(Gateway, RecoveryEndsAfterTheRestartOfBothBackupsAndAGateway) {
  GatewayScenario scenario(GetParam());
  scenario.crash_processes({&scenario.get_switch(0), &scenario.get_host(1), &scenario.get_host(2)},
                           100ms);
  scenario.run_slowly_for(4s);
  scenario.expect_no_violation();
}

// Only the tenant remembers the views of the first two takeovers.
TEST_P(Gateway, TenantFollowsATakeoverAfterTheLossOfAllState) {
  GatewayScenario scenario(GetParam());
  scenario.crash_processes(scenario.cluster.list_controllers(), 4s);
  for (const size_t index : {0, 1}) {
    scenario.start_fault(create_pause(scenario.get_switch(index)), 800ms);
    scenario.run_slowly_for(1500ms);
    EXPECT_EQ(&scenario.get_gateway(0), &scenario.get_switch(1 - index));
  }
  scenario.crash_processes(scenario.list_hosts({0, 1, 2}), 100ms);
  scenario.crash_processes({&scenario.get_switch(0)}, 12s);
  scenario.crash_processes({&scenario.get_switch(1)}, 100ms);
  scenario.run_slowly_for(10s);
  EXPECT_EQ(scenario.get_gateway(0).name, "gw1");
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Kinds, Gateway, ::testing::Values(Mobility::kStream, Mobility::kFloating),
                         [](const auto& parameter) {
                           return parameter.param == Mobility::kStream ? "Stream" : "Floating";
                         });

TEST(FixedGateway, DrainNamesTheAttachment) {
  GatewayScenario scenario(Mobility::kFixed);
  EXPECT_THAT(scenario.drain_switch("gw0", true).blockers(),
              ElementsAre(HasSubstr("attachment slice0/lan, which cannot move")));
}

// GW-519. The client answers the stop record after 1.5 s, in which 6.3 MB arrive for it.
TEST(GatewayMove, QueuesHaveTheirReserveWhileAStreamDrains) {
  GatewayScenario scenario(Mobility::kStream, {.chain = {.bits_per_s = 40'000'000}});
  scenario.stop_traffic();
  scenario.start_fault(create_blocked_egress(scenario.get_switch(0)), 1500ms);
  const uint64_t id = scenario.move_lan("gw1");
  for (int step = 0; step < 1500; ++step) {
    scenario.tenants[0].tenant.send_packets(1, 3, 1400);
    scenario.run_for(1ms);
  }
  EXPECT_EQ(scenario.wait_for_operation(id).state(), kSucceeded);
  scenario.expect_no_loss(2s);
}

}  // namespace
}  // namespace zinnia::simulation::gateway_test
