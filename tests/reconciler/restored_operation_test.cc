// Moves and dry runs of drains after a restore, or beside an unavailable vswitch.

#include <gtest/gtest-spi.h>

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::restored_operation_test {
namespace {

class RestoredOperationTest : public FleetTest {
 protected:
  void restore_store(const FakeStore& backup) {
    store = backup;
    store.generation = 1'800'000'000;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }

  void expect_failing_drain(const std::string& switch_name, const std::string& cause) {
    const std::string drain = fmt::format("drain {{ of {{ name: '{}' }} }}", switch_name);
    EXPECT_THAT(run_dry(drain).blockers(), Contains(HasSubstr(cause)));
    const uint64_t id = start_operation(parse_request(drain));
    run_for(120s);
    EXPECT_NE(get_core().get_operation(id)->state(), OperationView::STATE_SUCCEEDED);
  }
};

// MOV-1241
TEST_F(RestoredOperationTest, AFinishedMoveOfASliceIsNotReversed) {
  tick = 1ms;
  create_slice(make_spec(2));
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(run_until([&] { return read_members(0)[0] == "s4"; }));
  ASSERT_EQ(read_members(1)[0], "s1");
  const FakeStore backup = store;
  ASSERT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  ASSERT_THAT(run_operation("drain { of { name: 's1' } }").safe_to_stop(), ElementsAre("s1"));
  restore_store(backup);
  EXPECT_THAT(wait_for_operation(id).detail(), HasSubstr("the store was restored"));
  EXPECT_EQ(read_members(0)[0], "s4");
  EXPECT_EQ(read_members(1)[0], "s4");
}

TEST_F(RestoredOperationTest, ACancelledDrainDoesNotResume) {
  create_slice();
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_for(1s);
  const FakeStore backup = store;
  ASSERT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  ASSERT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  run_operation("uncordon { name: 's1' }");
  ASSERT_EQ(read_members()[0], "s1");
  set_copies_finish(true);
  restore_store(backup);
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_members()[0], "s1") << "RST-1247", "RST-1247");
}

// OPS-1240
TEST_F(RestoredOperationTest, ADryRunNamesAVSwitchThatTheStoreLacks) {
  const FakeStore backup = store;
  create_slice();
  restore_store(backup);
  expect_failing_drain("s1", "which the store lacks");
}

TEST_F(RestoredOperationTest, ADryRunNamesAnAttachmentThatTheStoreLacks) {
  const FakeStore backup = store;
  create_slice();
  restore_store(backup);
  expect_failing_drain("gw1", "which the store lacks");
}

TEST_F(RestoredOperationTest, ADryRunNamesAnOutdatedSlice) {
  create_slice();
  const FakeStore backup = store;
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->mutable_functions(0)->mutable_meter()->set_idle_timeout_s(77);
  create_slice(spec);
  restore_store(backup);
  expect_failing_drain("s1", "acme/v0 cannot move");
}

TEST_F(RestoredOperationTest, ADryRunNamesAVSwitchWithoutAMajority) {
  // Without proof from the gateways, the primary waits for its backups.
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->clear_gateway();
  spec.mutable_attachments(0)->set_site("west");
  start_switch("gw3", "west");
  start_switch("s6");
  run_for(100ms);
  create_slice(spec);
  lose_switch("s2");
  lose_switch("s3");
  run_for(5s);
  EXPECT_THAT(run_dry("drain { of { name: 'gw3' } }").blockers(),
              Contains(HasSubstr("vswitch acme/v0 is unavailable")));
  expect_failing_drain("s1", "acme/v0 cannot move");
}

}  // namespace
}  // namespace zinnia::testing::restored_operation_test
