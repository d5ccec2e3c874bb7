#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::handoff_delay_test {
namespace {

// The parameters are the packets' size, and their number in each 10 us.
class HandoffDelayTest : public testing::TestWithParam<std::pair<size_t, size_t>> {};

TEST_P(HandoffDelayTest, AHandoffAddsAtMostTwoHops) {
  TestFabric fabric;
  fabric.latency = 60us;
  fabric.flow_count = 100'000;
  fabric.set_contracted_rate(100'000'000'000);
  fabric.run_for(100ms);
  fabric.packet_interval = 10us;
  std::tie(fabric.packet_size, fabric.packets_per_interval) = GetParam();
  fabric.run_for(20ms);
  size_t max_flight_count = 0;
  fabric.egress_observer = [&](EndpointId /*id*/, Bytes /*frame*/) {
    max_flight_count = std::max(max_flight_count, fabric.sent_count - fabric.delivered.size());
  };
  const auto take_max_delay_us = [&] {
    return std::exchange(max_flight_count, 0) * 10 / fabric.packets_per_interval;
  };
  fabric.run_for(10ms);
  const size_t steady_delay_us = take_max_delay_us();
  for (const size_t target : {4, 1}) {
    ASSERT_TRUE(fabric.copy_state({target, 2, 3}));
    fabric.arm_move();
    ASSERT_TRUE(fabric.commit_move());
    ASSERT_TRUE(fabric.clean_up());
    fabric.run_for(60ms);
    EXPECT_LE(take_max_delay_us(), steady_delay_us + 2 * 60 + 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, HandoffDelayTest,
                         testing::Values(std::pair(64, 1), std::pair(350, 9), std::pair(1400, 4)));

}  // namespace
}  // namespace zinnia::handoff_delay_test
