#include "reconciler/shards_fixture.h"

namespace zinnia::testing::tenant_moves_test {
namespace {

using TenantMovesTest = ShardsTest;

// SEC-1066
TEST_F(TenantMovesTest, ARestoreRevealsNoMoveOfADeletedSlice) {
  const auto count_visible_moves = [&] {
    return complete_view(get_core().scan_moves(0, {.slice = "acme", .omits_former_slices = true}))
        .moves_size();
  };
  create_slice();
  wait_for_operation(start_operation(make_move("s4")));
  ASSERT_EQ(count_visible_moves(), 1);
  const FakeStore backup = store;
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(5s);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  create_slice();
  EXPECT_EQ(count_visible_moves(), 0);
  restore_store(backup);
  EXPECT_EQ(count_visible_moves(), 0);
  ASSERT_EQ(send_request(ApplySliceRequest{make_spec()}).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(count_visible_moves(), 0);
  EXPECT_EQ(get_core().list_moves().moves_size(), 1);
}

// SEC-1220
class ReusedNameTest : public ShardsTest {
 protected:
  ReusedNameTest() {
    create_slice();
    wait_for_operation(start_operation(make_move("s4")));
    former_backup = store;
    EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
    run_for(5s);
    EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
    backup_without_slice = store;
    create_slice();
  }
  void restart_all_switches() {
    for (const auto& [name, fake] : switches) {
      start_switch(name);
    }
  }
  absl::Status check_access() { return get_core().check_tenant_access("acme"); }

  FakeStore former_backup;
  FakeStore backup_without_slice;
};

TEST_F(ReusedNameTest, ATenantHasNoAccessToTheRestoredRecordOfAFormerSlice) {
  EXPECT_EQ(check_access(), absl::OkStatus());
  restore_store(former_backup);
  EXPECT_TRUE(absl::IsFailedPrecondition(check_access()));
  EXPECT_EQ(
      send_request(ApplySliceRequest{.spec = make_spec(), .is_by_tenant = true}).status.message(),
      check_access().message());
  ASSERT_EQ(send_request(ApplySliceRequest{make_spec()}).status, absl::OkStatus());
  EXPECT_EQ(check_access(), absl::OkStatus());
}

TEST_F(ReusedNameTest, ATenantHasNoAccessIfNoProcessKnowsTheLaterSlice) {
  restart_all_switches();
  restore_store(former_backup);
  run_for(5s);
  EXPECT_FALSE(check_access().ok());
}

TEST_F(ReusedNameTest, ATenantSeesNoRestoredMoveOfAnAbsentSlice) {
  restart_all_switches();
  restore_store(backup_without_slice);
  ASSERT_EQ(get_core().list_moves().moves_size(), 1);
  EXPECT_EQ(complete_view(get_core().scan_moves(0, {.slice = "acme", .omits_former_slices = true}))
                .moves_size(),
            0);
}

TEST_F(ReusedNameTest, ATenantKeepsItsAccessThroughTheRestoreOfItsOwnSlice) {
  restore_store(FakeStore(store));
  EXPECT_EQ(check_access(), absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::tenant_moves_test
