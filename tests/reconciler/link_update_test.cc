// An update that ends a link drains it, waits or is refused.

#include "reconciler/shards_fixture.h"

namespace zinnia::testing::link_update_test {
namespace {

class LinkUpdateTest : public ShardsTest {
 protected:
  // The controllers have not heard from any switch when this returns.
  void rebuild_store() {
    ++store.generation;
    store.lossless_rebuild_count = 1;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }
  void restore_outdated_store() {
    create_slice();
    const FakeStore backup = store;
    proto::SliceSpec spec = make_spec();
    spec.set_description("changed after the backup");
    ASSERT_EQ(apply_spec(spec), "");
    restore_store(backup);
  }
  bool is_input_stopped(const std::string& switch_name) {
    return std::ranges::any_of(switches[switch_name].link_closures,
                               &proto::LinkClosure::stops_input);
  }
  // As the drain of the link to `wan` leaves it when its controller is lost.
  void stop_vswitch_input() {
    const uint64_t id = read_placement().vswitch_id();
    proto::LinkClosure& closure = *switches["s1"].link_closures.Add();
    closure.set_vswitch_id(id);
    closure.set_link_id(read_slice().link_ids(1));
    closure.set_drain_id(7);
    closure.set_stops_input(true);
    switches["s1"].statuses[id].set_awaited_drain_fence(1);
    switches["s1"].statuses[id].set_slice_generation(2);
    run_for(1s);
  }
};

TEST_F(LinkUpdateTest, IsRefusedUntilTheRunningSliceIsAppliedAfterARestore) {
  restore_outdated_store();
  EXPECT_THAT(apply_spec(make_spec(2)), HasSubstr("the update ends the link from v0.outside"));
  ASSERT_EQ(apply_spec(make_spec()), "");
  EXPECT_EQ(apply_spec(make_spec(2)), "");
  EXPECT_TRUE(is_input_stopped("gw2"));
}

TEST_F(LinkUpdateTest, ChangeOfAGatewayIsRefusedAfterARestore) {
  restore_outdated_store();
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->set_gateway("gw1");
  EXPECT_THAT(apply_spec(spec), HasSubstr("the update ends the link of attachment wan"));
  EXPECT_EQ(send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true}).status,
            absl::OkStatus());
}

TEST_F(LinkUpdateTest, IsRefusedForASliceThatWasCreatedAfterTheBackup) {
  const FakeStore backup = store;
  create_slice();
  restore_store(backup);
  EXPECT_THAT(apply_spec(make_spec(2)), HasSubstr("--allow-packet-loss"));
  EXPECT_EQ(apply_spec(make_spec()), "");
}

TEST_F(LinkUpdateTest, WaitsForTheConfirmationAfterARebuild) {
  create_slice();
  rebuild_store();
  // The records of the other replicas are confirmed last.
  replicas[1].is_running = replicas[2].is_running = false;
  const Time deadline = now + 10s;
  while (!send_request(ApplySliceRequest{make_spec(2)}).status.ok()) {
    ASSERT_LT(now, deadline);
  }
  EXPECT_TRUE(is_input_stopped("gw2"));
}

TEST_F(LinkUpdateTest, IsRefusedWhileItsGatewayMayStillRun) {
  create_slice();
  disconnect_switch("gw2");
  switches["s2"].suspects = {"gw2"};
  run_for(100ms);
  EXPECT_THAT(apply_spec(make_spec(2)), HasSubstr("gateway gw2, which is not connected"));
  lose_switch("gw2");
  run_for(10s);
  EXPECT_THAT(apply_spec(make_spec(2)), HasSubstr("--allow-packet-loss"));
  start_switch("gw2");
  run_for(1s);
  EXPECT_EQ(apply_spec(make_spec(2)), "");
}

TEST_F(LinkUpdateTest, DoesNotWaitForAGatewayThatHasMissedALossOfState) {
  create_slice();
  lose_switch("gw2");
  run_for(5s);
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  ASSERT_TRUE(run_until([&] { return read_vswitch().state_lost_at_s() != 0; }));
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->set_gateway("gw1");
  EXPECT_EQ(apply_spec(spec), "");
}

TEST_F(LinkUpdateTest, ResumesItsInputWhenASplitStarts) {
  proto::SliceSpec spec = make_sharded_spec({1});
  proto::SliceSpec next_spec = make_sharded_spec({1, 0});
  for (proto::SliceSpec* edited : {&spec, &next_spec}) {
    edited->mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
  }
  create_slice(spec);
  set_copies_finish(false);
  replicas[0].core->handle_request(UINT32_MAX, ApplySliceRequest{next_spec}, now);
  ASSERT_TRUE(run_until([&] { return !switches["gw2"].link_closures.empty(); }));
  // The gateway misses the stop, so the link does not drain.
  switches["gw2"].is_running = false;
  ASSERT_TRUE(run_until([&] { return is_input_stopped("s1"); }));
  start_operation(parse_request("split { slice: 'acme' shards: 2 }"), 1);
  ASSERT_TRUE(run_until([&] { return read_slice().resharding_move_id() != 0; }, 1s));
  run_for(200ms);
  EXPECT_FALSE(is_input_stopped("s1"));
}

TEST_F(LinkUpdateTest, DrainOfALostStoreEndsIfNoNeighborHasItsUpdate) {
  restore_outdated_store();
  disconnect_switch("gw2");
  stop_vswitch_input();
  EXPECT_TRUE(is_input_stopped("s1"));
  connect_switch("gw2");
  run_for(1s);
  EXPECT_FALSE(is_input_stopped("s1"));
}

TEST_F(LinkUpdateTest, DrainOfALostStoreLastsIfANeighborHasItsUpdate) {
  restore_outdated_store();
  switches["gw2"].attachments.begin()->second.set_slice_generation(3);
  run_for(100ms);
  stop_vswitch_input();
  EXPECT_TRUE(is_input_stopped("s1"));
}

}  // namespace
}  // namespace zinnia::testing::link_update_test
