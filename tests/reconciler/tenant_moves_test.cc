#include "reconciler/shards_fixture.h"

namespace zinnia::testing {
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

}  // namespace
}  // namespace zinnia::testing
