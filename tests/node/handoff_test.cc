// The cost of a handoff, in virtual time.
#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::handoff_test {
namespace {

// The most packets that are inside the fabric at once until `condition` holds.
size_t find_max_in_flight(TestFabric& fabric, const std::function<bool()>& condition) {
  size_t max_count = 0;
  EXPECT_TRUE(fabric.run_until([&] {
    max_count = std::max(max_count, fabric.sent_count - fabric.delivered.size());
    return condition();
  }));
  return max_count;
}

TEST(Handoff, AddsOneRoundTripToAPacket) {
  TestFabric fabric;
  fabric.latency = 400us;
  fabric.run_for(50ms);
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.run_for(50ms);
  const uint32_t first_count = fabric.sent_count;
  const size_t steady_count =
      find_max_in_flight(fabric, [&] { return fabric.sent_count > first_count + 500; });
  fabric.arm_move();
  const size_t move_count =
      find_max_in_flight(fabric, [&] { return fabric.sent_count > first_count + 2000; });
  ASSERT_EQ(fabric.get_status(4).role(), proto::ReplicaStatus::ROLE_PRIMARY);
  EXPECT_LE(move_count, steady_count + fabric.latency * 5 / 2 / fabric.packet_interval);
}

TEST(Handoff, AnIdleLearnerRepeatsALostReportOfItsCompletion) {
  TestFabric fabric;
  fabric.run_for(200ms);
  fabric.packets_per_interval = 0;
  fabric.placement.set_copy_bytes_per_s(1'000'000);
  fabric.step_timeout = 50ms;
  ASSERT_FALSE(fabric.copy_state({4, 2, 3}));
  fabric.step_timeout = 5s;
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 4 || to != 1; };
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.get_status(4).role() == proto::ReplicaStatus::ROLE_FOLLOWER; }));
  fabric.run_for(10ms);
  fabric.filter = nullptr;
  fabric.arm_move();
  EXPECT_TRUE(fabric.commit_move());
}

}  // namespace
}  // namespace zinnia::handoff_test
