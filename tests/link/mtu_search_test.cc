#include <gtest/gtest.h>

#include "link/test_network.h"

namespace zinnia::mtu_search_test {
namespace {

// Switch 0 fills a datagram for switch 1 every 500 us.
class MtuSearchTest : public testing::Test {
 protected:
  MtuSearchTest() { traffic.wake(); }

  size_t get_size() { return network[0].get_path(1).get_mtu_search().get_datagram_size(); }

  void expect_adaptation(size_t limit, Duration duration) {
    network.directions[0].max_datagram_size = limit;
    network.run_for(duration);
    EXPECT_LE(get_size(), limit);
    EXPECT_GE(get_size(), limit - 8);
    const size_t message_count = network[1].message_counts[1];
    network.run_for(50ms);
    EXPECT_NEAR(network[1].message_counts[1] - message_count, 100, 1);
    EXPECT_EQ(network[0].get_state(1), PathState::kReachable);
    EXPECT_FALSE(network[0].monitor.take_suspects_change());
  }

  TestNetwork network;
  PeerMonitor::Watch watch = network[0].watch_peer(1, 1);
  Task traffic{network[0].scheduler, Priority::kForeground, [this](Time now) {
                 std::ranges::fill(network[0].get_writer(1, 1).append_message(
                                       MessageType::kLinkData, view_object(now), 100, 9000),
                                   0);
                 network[0].monitor.expect_reply(TestNetwork::get_address(1), now);
                 return now + 500us;
               }};
};

TEST_F(MtuSearchTest, FindsALimitThatExistsFromTheStart) { expect_adaptation(1272, 100ms); }

TEST_F(MtuSearchTest, FollowsDecreasesDownToTheMinimumAndAnIncrease) {
  expect_adaptation(TestNetwork::kMaxDatagramSize, 1ms);
  for (const size_t limit : {size_t{1352}, size_t{1272}, kMinDatagramSize}) {
    expect_adaptation(limit, 100ms);
  }
  expect_adaptation(kMinDatagramSize, 25s);
  expect_adaptation(TestNetwork::kMaxDatagramSize, 11s);
}

TEST_F(MtuSearchTest, OutageAndPauseLeaveTheSize) {
  network.run_for(100ms);
  network.set_loss(1);
  network.run_for(1s);
  network.set_loss(0);
  network.run_for(1ms);
  network.pause_switch(1, 500ms);
  EXPECT_GE(network.run_until([&] { return get_size() < TestNetwork::kMaxDatagramSize; }, 1s), 1s);
}

TEST_F(MtuSearchTest, RandomLossRarelyLowersTheSize) {
  network.set_loss(0.08);
  int lowered_count = 0;
  for (int index = 0; index < 1000; ++index) {
    network.run_for(10ms);
    lowered_count += get_size() < TestNetwork::kMaxDatagramSize ? 1 : 0;
  }
  EXPECT_LT(lowered_count, 10);
}

}  // namespace
}  // namespace zinnia::mtu_search_test
