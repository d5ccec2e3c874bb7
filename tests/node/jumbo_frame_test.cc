#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::jumbo_frame_test {
namespace {

// The loss reduces the path's window below the size of a frame.
TEST(JumboFrames, PassAgainAfterHeavyLoss) {
  for (const size_t packet_size : {size_t{5000}, kMaxPacketSize}) {
    TestFabric fabric;
    fabric.packet_size = packet_size;
    fabric.packet_interval = 40ms;
    fabric.packets_per_interval = 20;
    fabric.latency = 1ms;
    fabric.run_for(200ms);
    std::mt19937 random(packet_size);
    fabric.filter = [&](size_t from, size_t, Bytes) { return from != 0 || random() % 10 >= 3; };
    fabric.run_for(700ms);
    fabric.filter = nullptr;
    fabric.run_for(200ms);
    fabric.packet_interval = kNever;
    fabric.run_for(2s);
    EXPECT_EQ(fabric.delivered.size(), fabric.sent_count) << "packet_size " << packet_size;
  }
}

}  // namespace
}  // namespace zinnia::jumbo_frame_test
