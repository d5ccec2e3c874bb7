// The drain of a backlog through a bottleneck, in virtual time. See
// journal/backlog-after-an-outage.md.

#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::backlog_test {
namespace {

class BacklogDrainTest : public testing::Test {
 protected:
  // Queues 120,000 packets while the gateway is cut off. Returns the time from the heal until
  // the last one arrives. They fill 28,500 datagrams, or 39 MB, and the primary's bottleneck also
  // carries its log and acknowledgements.
  Duration drain_backlog() {
    fabric.set_contracted_rate(4'000'000'000);
    fabric.latency = 10ms;
    fabric.packet_size = 290;
    fabric.flow_count = 100;
    fabric.packet_interval = 2ms;
    fabric.run_for(1s);
    fabric.filter = [](size_t from, size_t to, Bytes) { return from != 0 && to != 0; };
    fabric.packet_interval = 10us;
    fabric.run_for(1200ms);
    fabric.packet_interval = kNever;
    fabric.filter = nullptr;
    fabric.max_queueing_delay = {};
    fabric.overflow_count = 0;
    Duration duration{};
    for (; fabric.delivered.size() < fabric.sent_count && duration < 20s; duration += 10ms) {
      fabric.run_for(10ms);
    }
    EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
    return duration;
  }

  TestFabric fabric;
};

TEST_F(BacklogDrainTest, RandomLossLeavesThePathFull) {
  fabric.bottleneck_bytes_per_s = 100e6;
  fabric.loss_probability = 0.01;
  EXPECT_LT(drain_backlog() / 1ms, 1000);
}

TEST_F(BacklogDrainTest, DeepQueueStaysBelowTheFailureTimeout) {
  fabric.bottleneck_bytes_per_s = 50e6;
  EXPECT_LT(drain_backlog() / 1ms, 1600);
  EXPECT_LT(fabric.max_queueing_delay / 1ms, 30);
}

TEST_F(BacklogDrainTest, ShallowQueueRarelyOverflows) {
  fabric.bottleneck_bytes_per_s = 50e6;
  fabric.queue_limit = 2ms;
  EXPECT_LT(drain_backlog() / 1ms, 1600);
  EXPECT_LT(fabric.overflow_count, 8000U);
}

}  // namespace
}  // namespace zinnia::backlog_test
