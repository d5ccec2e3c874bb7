// One controller replica's missing connection to a switch is no evidence against that switch.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::partial_view_test {
namespace {

using proto::OperationView;

// The parameter is the index of the replica that loses connections, which covers every rank.
class PartialViewTest : public FakeCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  PartialViewTest() { create_slice(); }

  static size_t get_other_index() { return (GetParam() + 1) % 3; }
  void close_connection(const std::string& name) {
    const auto connection = switches[name].connections.extract(GetParam());
    replicas[GetParam()].core->handle_disconnect(connection.mapped(), now);
  }
  void close_all_connections() {
    for (const auto& [name, fake] : switches) {
      close_connection(name);
    }
    run_for(5s);
  }
  static proto::OperationRequest make_drain(const std::string& name) {
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name(name);
    return request;
  }
  static proto::SliceSpec make_movable_spec() {
    proto::SliceSpec spec = make_spec(1, "beta");
    proto::AttachmentSpec& attachment = *spec.mutable_attachments(0);
    attachment.clear_gateway();
    attachment.add_gateways("gw1");
    attachment.add_gateways("gw2");
    attachment.mutable_stream()->set_listen("unix:/run/{gateway}-lan");
    return spec;
  }
  std::vector<std::string> list_outdated_standbys_after_apply() {
    EXPECT_EQ(send_request(ApplySliceRequest{make_movable_spec()}).status, absl::OkStatus());
    run_for(1s);
    const auto names =
        replicas[GetParam()].core->get_slice("beta")->attachments(0).outdated_standbys();
    return {names.begin(), names.end()};
  }
  static proto::RecoverRequest make_recovery() {
    proto::RecoverRequest request;
    request.set_slice("acme");
    request.set_accept_state_loss(true);
    return request;
  }
};

TEST_P(PartialViewTest, ForcedRecoveryKeepsTheReplicaThatAnotherControllerReaches) {
  lose_switch("s1");
  lose_switch("s2");
  close_connection("s3");
  run_for(6s);
  const uint64_t replica_id = get_status("s3").replica_id();
  ASSERT_EQ(send_request(make_recovery(), get_other_index()).status, absl::OkStatus());
  run_for(10s);
  EXPECT_EQ(read_placement().generation(), 2U);
  EXPECT_EQ(read_placement().current().members(0).replica_id(), replica_id);
}

TEST_P(PartialViewTest, LongCopyThatMakesProgressIsNotAborted) {
  close_all_connections();
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(make_drain("s3"), get_other_index());
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  const uint64_t epoch = read_placement().pending().epoch();
  for (uint64_t entry_count = 1; entry_count <= 40; ++entry_count) {
    run_for(1s);
    ASSERT_EQ(read_placement().pending().epoch(), epoch);
    get_status("s4").set_entries_copied(entry_count);
  }
  switches["s4"].finishes_copies = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_P(PartialViewTest, SurvivorThatAnotherControllerReachesIsNotFenced) {
  proto::SliceSpec spec = make_spec();
  spec.set_backups(1);
  spec.mutable_vswitches(0)->clear_initial_backups();
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(1s);
  ASSERT_THAT(read_members(), ::testing::ElementsAre("s1", "s2"));
  close_connection("s1");
  run_for(5s);
  for (auto& [name, fake] : switches) {
    fake.finishes_copies = false;
    if (name != "s2") {
      cut_path("s2", name);
    }
  }
  run_for(3s);
  const uint64_t version = read_placement().version();
  run_for(5s);
  EXPECT_EQ(read_placement().version(), version);
  for (auto& [name, fake] : switches) {
    fake.finishes_copies = true;
  }
  run_for(2s);
  EXPECT_THAT(read_members(), ::testing::ElementsAre("s1", "s3"));
}

TEST_P(PartialViewTest, RequestsThatDependOnReportsAreLeftToAnotherController) {
  close_all_connections();
  proto::OperationRequest deletion;
  deletion.set_delete_switch("s5");
  EXPECT_TRUE(absl::IsUnavailable(send_request(deletion, GetParam()).status));
  proto::OperationRequest rebalance;
  rebalance.mutable_rebalance();
  EXPECT_TRUE(absl::IsUnavailable(send_request(rebalance, GetParam()).status));
  EXPECT_TRUE(absl::IsUnavailable(send_request(make_recovery(), GetParam()).status));
  disconnect_switch("s5");
  run_for(1s);
  EXPECT_EQ(send_request(deletion, GetParam()).status, absl::OkStatus());
}

TEST_P(PartialViewTest, ConnectionsOfAControllerOfAnEarlierReleaseDoNotCount) {
  replicas[GetParam()].is_running = false;
  for (FakeReplica& replica : replicas) {
    replica.core->set_live_replicas({"c0", "c1", "c2"},
                                    {{"c" + std::to_string(GetParam()), kMaxFeatureLevel - 1}});
  }
  disconnect_switch("s5");
  run_for(3s);
  EXPECT_FALSE(replicas[get_other_index()].core->get_cluster_status().has_partial_view());
  EXPECT_EQ(send_request(make_drain("s4"), get_other_index()).status, absl::OkStatus());
}

TEST_P(PartialViewTest, ConnectionsOfAStoppedControllerDoNotCount) {
  replicas[GetParam()].is_running = false;
  std::vector<std::string> live_names{"c0", "c1", "c2"};
  std::erase(live_names, "c" + std::to_string(GetParam()));
  for (FakeReplica& replica : replicas) {
    replica.core->set_live_replicas(live_names);
  }
  disconnect_switch("s5");
  run_for(1s);
  proto::OperationRequest deletion;
  deletion.set_delete_switch("s5");
  EXPECT_EQ(send_request(deletion, get_other_index()).status, absl::OkStatus());
}

TEST_P(PartialViewTest, MovesThatNeedTheMissingSwitchesAreLeftToAnotherController) {
  const proto::SliceSpec spec = make_movable_spec();
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(1s);
  for (const char* name : {"gw2", "s1", "s2", "s3", "s5"}) {
    close_connection(name);
  }
  run_for(5s);
  EXPECT_EQ(send_request(make_move("s4"), GetParam()).status.code(),
            absl::StatusCode::kUnavailable);
  proto::OperationRequest request = make_move("gw2", spec.attachments(0).name());
  request.mutable_move()->set_slice("beta");
  EXPECT_EQ(send_request(request, GetParam()).status.code(), absl::StatusCode::kUnavailable);
}

TEST_P(PartialViewTest, ReloadThatSpansASwitchRestartCausesNoPartialView) {
  FakeReplica& replica = replicas[GetParam()];
  replica.reaches_store = false;
  start_switch("s4");
  run_for(5s);
  replica.reaches_store = true;
  replica.watch_index = store.log.size();
  replica.core->handle_store_snapshot(store.read_snapshot(), store.revision, store.generation, now,
                                      store.lossless_rebuild_count);
  run_for(5s);
  EXPECT_THAT(replica.core->get_cluster_status().problems(), ::testing::IsEmpty());
}

TEST_P(PartialViewTest, SilentConnectionDoesNotClearARecordedStall) {
  for (auto& [name, fake] : switches) {
    fake.connections.erase(GetParam());
    fake.has_stalled_links = true;
  }
  const auto count_writes = [this, start = store.log.size()] {
    return std::ranges::count_if(std::span(store.log).subspan(start), [](const StateEvent& event) {
      return event.key.find("/barriers/") == std::string::npos;
    });
  };
  run_for(5s);
  // One for the vswitch and one for each attachment.
  EXPECT_EQ(count_writes(), 3);
  for (auto& [name, fake] : switches) {
    fake.has_stalled_links = false;
  }
  run_for(2s);
  EXPECT_EQ(count_writes(), 6);
}

TEST_P(PartialViewTest, ConnectedStandbyThatMissedAnUpdateIsOutdated) {
  switches["gw2"].is_running = false;
  EXPECT_THAT(list_outdated_standbys_after_apply(), ::testing::ElementsAre("gw2"));
}

// J16
TEST_P(PartialViewTest, RestartedStandbyIsOutdatedBeforeTheStoreNamesItsProcess) {
  create_slice(make_movable_spec());
  for (FakeReplica& replica : replicas) {
    replica.reaches_store = false;
  }
  const auto get_view = [&] {
    run_for(1s);
    return replicas[GetParam()].core->get_slice("beta")->attachments(0);
  };
  disconnect_switch("gw2");
  EXPECT_THAT(get_view().outdated_standbys(), ::testing::IsEmpty());
  start_switch("gw2");
  EXPECT_THAT(get_view().outdated_standbys(), ::testing::ElementsAre("gw2"));
  EXPECT_THAT(get_view().unconfirmed_standbys(), ::testing::IsEmpty());
}

TEST_P(PartialViewTest, DisconnectedStandbyThatMissedAnUpdateIsUnconfirmed) {
  switches["gw2"].is_running = false;
  ASSERT_THAT(list_outdated_standbys_after_apply(), ::testing::ElementsAre("gw2"));
  disconnect_switch("gw2");
  switches["gw2"].is_running = true;
  run_for(1s);
  const auto get_view = [&] {
    return replicas[GetParam()].core->get_slice("beta")->attachments(0);
  };
  EXPECT_THAT(get_view().unconfirmed_standbys(), ::testing::ElementsAre("gw2"));
  connect_switch("gw2");
  run_for(1s);
  EXPECT_THAT(get_view().unconfirmed_standbys(), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Replicas, PartialViewTest, ::testing::Range<size_t>(0, 3));

using CutOffControllerTest = FakeCluster;

// OPS-530
TEST_F(CutOffControllerTest, DefersAValidMove) {
  create_slice();
  for (auto& [name, fake] : switches) {
    replicas[0].core->handle_disconnect(fake.connections.extract(0).mapped(), now);
  }
  run_for(200ms);
  EXPECT_EQ(send_request(make_move("s4"), 0).status.code(), absl::StatusCode::kUnavailable);
  EXPECT_EQ(send_request(make_move("s4"), 1).status, absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::partial_view_test
