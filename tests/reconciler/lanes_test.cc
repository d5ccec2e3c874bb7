#include "reconciler/claims_fixture.h"

namespace zinnia::testing::lanes_test {
namespace {

using proto::MoveView;

constexpr const char* kLaneSocket = R"(all_active: true stream { listen: "unix:/run/shared" })";
constexpr const char* kAllGateways = "gateways: ['gw1', 'gw3', 'gw4']";

class LanesTest : public ClaimsFixture {
 protected:
  LanesTest() { apply_gateways(kAllGateways); }

  void apply_gateways(const std::string& gateways) {
    EXPECT_EQ(apply_slice("acme", gateways, kLaneSocket), absl::OkStatus());
    run_for(1s);
  }
  static std::string format_drain(const std::string& name) {
    return fmt::format("drain {{ of {{ name: '{}' }} }}", name);
  }
  proto::AttachmentView read_attachment() { return get_core().get_slice("acme")->attachments(0); }
  std::vector<std::string> list_lanes() {
    std::vector<std::string> names;
    for (const proto::AttachmentView view = read_attachment(); const auto& lane : view.lanes()) {
      names.push_back(lane.gateway() + (lane.state() == proto::LaneView::STATE_ACTIVE
                                            ? ""
                                            : " " + proto::LaneView::State_Name(lane.state())));
    }
    return names;
  }
  // As the primary of the vswitch has it, without its version.
  proto::EndpointGroup read_group() {
    proto::EndpointGroup group =
        switches["s1"].forwarding.at(read_slice().attachment_ids(0)).group();
    group.clear_version();
    return group;
  }
  uint64_t read_lane_id(const std::string& gateway) {
    for (const proto::EndpointGroup group = read_group(); const auto& lane : group.members()) {
      if (lane.incarnation() == switches[gateway].hello.incarnation()) {
        return lane.endpoint_id();
      }
    }
    return 0;
  }
  void restore_store(const FakeStore& backup) {
    store = backup;
    store.generation = 1'800'000'000;
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    restart_replicas();
  }
};

TEST_F(LanesTest, EveryGatewayGetsALane) {
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw3", "gw4"));
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_TRUE(read_group().is_lane_group());
  EXPECT_THAT(read_group().members(), SizeIs(3));
  EXPECT_THAT(get_core().get_switch("gw4")->attachments(), ElementsAre("acme/lan"));
  EXPECT_THAT(get_refusal("move { slice: 'acme' vswitch: 'lan' to: 'gw3' }"),
              HasSubstr("is active at all its gateways"));
}

TEST_F(LanesTest, DrainWaitsForTheLaneAndUncordonAddsANewOne) {
  const uint64_t former_id = read_lane_id("gw1");
  switches["gw1"].drains_lanes = false;
  const uint64_t id = start_operation(parse_request(format_drain("gw1")));
  run_for(7s);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1 STATE_DRAINING", "gw3", "gw4"));
  switches["gw1"].drains_lanes = true;
  const OperationView drain = wait_for_operation(id);
  EXPECT_THAT(drain.safe_to_stop(), ElementsAre("gw1"));
  ASSERT_THAT(drain.moves(), SizeIs(1));
  EXPECT_EQ(drain.moves(0).state(), MoveView::STATE_COMMITTED);
  EXPECT_EQ(read_lane_id("gw1"), 0);
  start_switch("gw1");
  run_for(1s);
  EXPECT_THAT(list_lanes(), ElementsAre("gw3", "gw4"));
  run_operation("uncordon { name: 'gw1' }");
  run_for(1s);
  EXPECT_THAT(read_lane_id("gw1"), AllOf(Not(0), Not(former_id)));
}

TEST_F(LanesTest, DrainKeepsALaneThatDoesNotEmpty) {
  switches["gw3"].drains_lanes = false;
  const OperationView drain = run_operation(format_drain("gw3"));
  EXPECT_EQ(drain.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(drain.blockers(), Contains(HasSubstr("must connect to another gateway")));
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw3", "gw4"));
}

// A gateway that has got SIGTERM, and whose lane does not drain.
class StoppingLaneTest : public LanesTest {
 protected:
  void stop_gateway() {
    switches["gw3"].drains_lanes = false;
    disconnect_switch("gw3");
    switches["gw3"].hello.set_is_stopping(true);
    connect_switch("gw3");
    run_for(25s);
  }
  OperationView::State get_drain_state() {
    return get_core().list_operations().operations(0).state();
  }
};

// GW-735
TEST_F(StoppingLaneTest, RepeatsTheDrainAfterATimeout) {
  stop_gateway();
  EXPECT_EQ(get_drain_state(), OperationView::STATE_RUNNING);
  switches["gw3"].drains_lanes = true;
  run_for(2s);
  EXPECT_EQ(get_drain_state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw4"));
}

TEST_F(StoppingLaneTest, FailsIfNoOtherLaneHasTheClient) {
  switches["gw1"].lane_state = proto::LaneStatus::STATE_IDLE;
  switches["gw4"].lane_state = proto::LaneStatus::STATE_IDLE;
  stop_gateway();
  EXPECT_EQ(get_drain_state(), OperationView::STATE_FAILED);
}

TEST_F(LanesTest, CancellationKeepsTheLane) {
  switches["gw3"].drains_lanes = false;
  const uint64_t id = start_operation(parse_request(format_drain("gw3")));
  run_for(1s);
  EXPECT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw3", "gw4"));
}

TEST_F(LanesTest, LastLaneIsNotDrainedAndSurvivesARestart) {
  run_operation(format_drain("gw1"));
  run_operation(format_drain("gw3"));
  EXPECT_THAT(run_operation(format_drain("gw4")).blockers(),
              Contains(HasSubstr("no other connected gateway has a lane")));
  start_switch("gw4");
  run_for(1s);
  EXPECT_THAT(list_lanes(), ElementsAre("gw4"));
  EXPECT_NE(read_lane_id("gw4"), 0);
}

TEST_F(LanesTest, DisconnectedLaneIsRemovedOnlyAfterItsEviction) {
  disconnect_switch("gw1");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_DEGRADED));
  EXPECT_TRUE(read_attachment().ready());
  EXPECT_THAT(run_operation(format_drain("gw1")).blockers(),
              Contains(HasSubstr("the vswitch may still use its lane")));
  switches["s1"].has_evicted_lanes = true;
  run_for(1s);
  EXPECT_THAT(run_dry(format_drain("gw1")).safe_to_stop(), ElementsAre("gw1"));
  EXPECT_THAT(run_operation(format_drain("gw1")).safe_to_stop(), ElementsAre("gw1"));
  apply_gateways("gateways: ['gw3', 'gw4']");
  EXPECT_EQ(run_operation("delete_switch: 'gw1'").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

TEST_F(LanesTest, ADrainThatStartsBeforeTheEvictionIsReportedRemovesADisconnectedLane) {
  disconnect_switch("gw1");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_DEGRADED));
  EXPECT_TRUE(read_attachment().ready());
  EXPECT_THAT(run_operation(format_drain("gw1")).blockers(),
              Contains(HasSubstr("the vswitch may still use its lane")));
  switches["s1"].has_evicted_lanes = true;
  EXPECT_THAT(run_operation(format_drain("gw1")).safe_to_stop(), ElementsAre("gw1"));
  apply_gateways("gateways: ['gw3', 'gw4']");
  EXPECT_EQ(run_operation("delete_switch: 'gw1'").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

// OPS-1002
TEST_F(LanesTest, TheLaneOfASuccessorAtTheSameAddressBlocksNoDrain) {
  disconnect_switch("gw1");
  switches["s1"].has_evicted_lanes = true;
  apply_gateways("gateways: ['gw3', 'gw4']");
  switches["s1"].has_evicted_lanes = false;
  switches["gw5"].hello.set_address(switches["gw1"].hello.address());
  start_switch("gw5");
  run_for(1s);
  apply_gateways("gateways: ['gw3', 'gw4', 'gw5']");
  ASSERT_THAT(list_lanes(), ElementsAre("gw3", "gw4", "gw5"));
  EXPECT_THAT(run_operation(format_drain("gw1")).safe_to_stop(), ElementsAre("gw1"));
}

TEST_F(LanesTest, ExcludedLaneDrainsBeforeItReleasesItsAddress) {
  switches["gw1"].drains_lanes = false;
  apply_gateways("gateways: ['gw3', 'gw4']");
  run_for(15s);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1 STATE_DRAINING", "gw3", "gw4"));
  release_addresses("acme").IgnoreError();
  EXPECT_FALSE(apply_slice("other", "gateway: 'gw1'", kSocket).ok());
  switches["gw1"].drains_lanes = true;
  run_for(1s);
  EXPECT_THAT(list_lanes(), ElementsAre("gw3", "gw4"));
  release_addresses("acme").IgnoreError();
  EXPECT_EQ(apply_slice("other", "gateway: 'gw1'", kSocket), absl::OkStatus());
}

TEST_F(LanesTest, ListingAGatewayAgainCancelsItsDrain) {
  const uint64_t lane_id = read_lane_id("gw1");
  switches["gw1"].drains_lanes = false;
  apply_gateways("gateways: ['gw3', 'gw4']");
  apply_gateways(kAllGateways);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw3", "gw4"));
  EXPECT_EQ(read_lane_id("gw1"), lane_id);
  EXPECT_EQ(count_moves(MoveView::STATE_CANCELLED), 1);
}

TEST_F(LanesTest, DeletionAbortsTheMoveOfALane) {
  switches["gw1"].drains_lanes = false;
  apply_gateways("gateways: ['gw3', 'gw4']");
  EXPECT_EQ(get_core().get_cluster_status().active_move_count(), 1);
  EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(count_moves(MoveView::STATE_ABORTED), 1);
  EXPECT_THAT(switches["gw1"].attachments, IsEmpty());
}

TEST_F(LanesTest, FormerPrimaryRetiresOnlyWhenEveryLaneHasTheNewLocation) {
  switches["gw4"].applies_forwarding = false;
  const uint64_t id = start_operation(parse_request(format_drain("s1")));
  run_for(5s);
  EXPECT_THAT(read_placement().retiring(), SizeIs(1));
  switches["gw4"].applies_forwarding = true;
  EXPECT_THAT(wait_for_operation(id).safe_to_stop(), ElementsAre("s1"));
}

TEST_F(LanesTest, RestoreKeepsTheRunningLanes) {
  const FakeStore backup = store;
  start_switch("gw3");
  run_for(1s);
  const std::string group = read_group().DebugString();
  restore_store(backup);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_group().DebugString(), group);
  EXPECT_THAT(run_operation(format_drain("gw3")).safe_to_stop(), ElementsAre("gw3"));
  EXPECT_THAT(read_group().members(), SizeIs(2));
}

// gw3 has restarted since the backup, and gw5 has joined the site.
class LateLanesTest : public LanesTest,
                      public ::testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(LateLanesTest, RestoreKeepsTheLanesOfLateGateways) {
  apply_gateways("site: 'east'");
  const FakeStore backup = store;
  start_switch("gw3");
  start_switch("gw5");
  run_for(1s);
  ASSERT_THAT(list_lanes(), ElementsAre("gw1", "gw2", "gw3", "gw4", "gw5"));
  const std::string group = read_group().DebugString();
  for (const std::string& name : GetParam()) {
    switches[name].is_running = false;
  }
  restore_store(backup);
  for (const std::string& name : GetParam()) {
    switches[name].is_running = true;
  }
  run_for(5s);
  EXPECT_EQ(read_group().DebugString(), group);
  EXPECT_THAT(list_lanes(), ElementsAre("gw1", "gw2", "gw3", "gw4", "gw5"));
}

INSTANTIATE_TEST_SUITE_P(
    Gateways, LateLanesTest,
    ::testing::Values(std::vector<std::string>{"gw3"}, std::vector<std::string>{"gw5"},
                      std::vector<std::string>{"gw1", "gw2", "gw3", "gw4", "gw5"}));

// The parameter is whether the late gateway has crashed.
class UnreportedLaneTest : public LanesTest, public ::testing::WithParamInterface<bool> {};

TEST_P(UnreportedLaneTest, RestoreKeepsALaneThatOnlyTheVSwitchReportsUntilItIsEvicted) {
  apply_gateways("site: 'east'");
  const FakeStore backup = store;
  const auto former_attachments = switches["gw1"].attachments;
  start_switch("gw5");
  run_for(1s);
  const uint64_t lane_id = read_lane_id("gw5");
  ASSERT_NE(lane_id, 0);
  switches["gw1"].attachments = former_attachments;
  for (const char* name : {"gw2", "gw3", "gw4", "gw5"}) {
    switches[name].is_running = false;
  }
  restore_store(backup);
  run_for(20s);
  EXPECT_EQ(read_lane_id("gw5"), lane_id);

  for (auto& [name, fake] : switches) {
    (GetParam() ? fake.has_evicted_lanes : fake.is_running) = true;
  }
  run_for(5s);
  EXPECT_EQ(read_lane_id("gw5"), GetParam() ? 0 : lane_id);
  EXPECT_EQ(std::ranges::count(list_lanes(), "gw5"), GetParam() ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(Crashed, UnreportedLaneTest, ::testing::Bool());

// RST-743
TEST_F(LanesTest, AnUpdatedSliceWithoutAMajorityRecoversAfterARestore) {
  const FakeStore backup = store;
  proto::SliceSpec spec = read_slice().spec();
  spec.set_description("after the backup");
  create_slice(spec);
  lose_switch("s1");
  lose_switch("s2");
  restore_store(backup);
  run_for(5s);
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
}

TEST_F(LanesTest, ApplyAdoptsLanesThatTheBackupLacks) {
  EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  const FakeStore backup = store;
  apply_gateways(kAllGateways);
  const std::string group = read_group().DebugString();
  restore_store(backup);
  apply_gateways(kAllGateways);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_group().DebugString(), group);
}

TEST_F(LanesTest, UnsafeUpdatesAreRefused) {
  EXPECT_THAT(apply_slice("acme", kAllGateways, kSocket).ToString(),
              HasSubstr("all_active: cannot change"));
  proto::SliceSpec spec = read_slice().spec();
  spec.mutable_links(0)->mutable_to()->swap(*spec.mutable_links(1)->mutable_from());
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(),
              HasSubstr("whose lanes may have a client"));
  for (auto& [name, fake] : switches) {
    fake.lane_state = proto::LaneStatus::STATE_IDLE;
  }
  run_for(1s);
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
}

// GW-526.
TEST_F(LanesTest, AttachmentWhoseSessionsAllAwaitAdmissionIsNotProtected) {
  for (const char* name : {"gw1", "gw3", "gw4"}) {
    EXPECT_EQ(read_attachment().health(), proto::HEALTH_PROTECTED);
    switches[name].lane_state = proto::LaneStatus::STATE_JOINING;
    restart_replicas();
    run_for(3s);
  }
  EXPECT_EQ(read_attachment().health(), proto::HEALTH_STARTING);
  EXPECT_THAT(read_attachment().detail(), HasSubstr("to admit the session of gateway gw1"));
}

}  // namespace
}  // namespace zinnia::testing::lanes_test
