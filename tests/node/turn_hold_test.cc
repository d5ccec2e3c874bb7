#include <gtest/gtest.h>

#include <numeric>

#include "node/test_fabric.h"

namespace zinnia::turn_hold_test {
namespace {

// The backups become slow while the distant target confirms the barrier. For some `delay`, a late
// commit then holds the turns when the handoff is appended, and ends before the handoff commits.
TEST(TurnHolds, ALateCommitEndsWhileAHandoffIsUndecided) {
  for (Duration delay{}; delay < 30ms; delay += 1ms) {
    SCOPED_TRACE(testing::Message() << "delay " << delay / 1ms << " ms");
    TestFabric fabric;
    fabric.packet_interval = 200us;
    fabric.extra_latencies[4] = fabric.extra_latencies[5] = 6ms;
    fabric.run_for(10ms);
    ASSERT_TRUE(fabric.copy_state({4, 5}));
    fabric.arm_move();
    fabric.run_for(delay);
    fabric.extra_latencies[2] = fabric.extra_latencies[3] = 4500us;
    ASSERT_TRUE(fabric.commit_move());
    fabric.packets_per_interval = 0;
    fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }, 1s);
    std::vector<uint32_t> expected_numbers(fabric.sent_count);
    std::iota(expected_numbers.begin(), expected_numbers.end(), 0);
    ASSERT_EQ(fabric.delivered, expected_numbers);
  }
}

}  // namespace
}  // namespace zinnia::turn_hold_test
