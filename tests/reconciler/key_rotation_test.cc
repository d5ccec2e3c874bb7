#include "reconciler/fake_cluster.h"

namespace zinnia::testing::key_rotation_test {
namespace {

using ::testing::ElementsAre;

class KeyRotationTest : public FakeCluster {
 protected:
  KeyRotationTest() { create_slice(); }

  void request_rotation() {
    ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
  }
  [[nodiscard]] bool wait_for_single_key() {
    return run_until([&] { return read_slice().keys().keys_size() == 1; });
  }
};

TEST_F(KeyRotationTest, RequestDuringARotationEndsWithAKeyCreatedAfterIt) {
  disconnect_switch("gw1");
  request_rotation();
  run_for(1s);
  request_rotation();
  connect_switch("gw1");
  ASSERT_TRUE(wait_for_single_key());
  EXPECT_EQ(read_slice().keys().send_key_id(), 3U);
}

TEST_F(KeyRotationTest, RequestWithAnUnknownOutcomeRotatesOnce) {
  replicas[0].lost_result_count = 1;
  request_rotation();
  run_for(10s);
  EXPECT_THAT(get_core().get_key_status("acme")->accepted_key_ids(), ElementsAre(2));
}

TEST_F(KeyRotationTest, OldKeyStaysForTwoSecondsWithAnyClockOffset) {
  request_rotation();
  ASSERT_TRUE(run_until([&] { return read_slice().keys().send_key_id() == 2; }));
  const Time sent_at = now;
  start_replica(1, 5s);
  ASSERT_TRUE(wait_for_single_key());
  EXPECT_GE(now - sent_at, 2s);
}

}  // namespace
}  // namespace zinnia::testing::key_rotation_test
