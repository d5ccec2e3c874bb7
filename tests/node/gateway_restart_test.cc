// A gateway's restart in place, on a network that loses and reorders datagrams.
#include <gtest/gtest.h>

#include "node/test_fabric.h"
#include "tunnel/wire.h"

namespace zinnia::gateway_restart_test {
namespace {

class GatewayRestartTest : public testing::TestWithParam<uint64_t> {
 protected:
  GatewayRestartTest() {
    fabric.filter = [this](size_t from, size_t /*to*/, Bytes datagram) {
      if (from == 0) {
        const auto nonce =
            load<uint64_t>(&datagram[sizeof(DatagramHeader) + offsetof(FrameHeader, nonce)]);
        repeated_nonce_count += nonces.insert(nonce).second ? 0 : 1;
      }
      return true;
    };
    fabric.packets_per_interval = 3;
    fabric.run_for(100ms);
  }

  void restart_repeatedly(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      fabric.restart_gateway();
      fabric.run_for(interval);
    }
  }

  void TearDown() override {
    fabric.packets_per_interval = 0;
    fabric.run_for(2s);
    EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
    EXPECT_EQ(std::ranges::adjacent_find(fabric.delivered, std::greater_equal()),
              fabric.delivered.end());
    EXPECT_EQ(repeated_nonce_count, 0);
    EXPECT_EQ(fabric.get_load_report(0).endpoints(0).packets_in(), fabric.sent_count);
  }

  std::set<uint64_t> nonces;
  size_t repeated_nonce_count = 0;
  TestFabric fabric{GetParam()};
};

TEST_P(GatewayRestartTest, KeepsPacketsThatArrivedAboveAGap) {
  fabric.loss_probability = 0.02;
  fabric.latency = 1ms;
  fabric.jitter = 500us;
  restart_repeatedly(10, 70ms);
  // Faster than a session is established.
  restart_repeatedly(20, 300us);
}

TEST_P(GatewayRestartTest, RecoversWithinAFewRoundTrips) {
  fabric.packets_per_interval = 1;
  Duration max_delay{};
  fabric.egress_observer = [&](EndpointId /*id*/, Bytes /*frame*/) {
    const int64_t waiting_count = fabric.sent_count - std::ssize(fabric.delivered);
    max_delay = std::max(max_delay, waiting_count * fabric.packet_interval);
  };
  restart_repeatedly(2, 50ms);
  fabric.egress_observer = nullptr;
  EXPECT_LT(max_delay / 1us, 2000);
}

TEST_P(GatewayRestartTest, KeepsABacklogInBothQueues) {
  fabric.blocked_attachments = {TestFabric::kEgressId};
  restart_repeatedly(10, 25ms);
  ASSERT_GT(fabric.sent_count, fabric.delivered.size() + 10000);
  fabric.resume_egress();
  restart_repeatedly(10, 1ms);
}

TEST_P(GatewayRestartTest, DoesNotOverflowANarrowLinkWithItsBacklog) {
  fabric.bottleneck_bytes_per_s = 2.5e6;
  fabric.queue_limit = 100ms;
  fabric.latency = 20ms;
  fabric.packet_size = 1000;
  fabric.packets_per_interval = 0;
  fabric.run_for(5s);
  // The backlog reaches half of the queue's limit, and then drains slowly.
  fabric.packets_per_interval = 3;
  fabric.run_for(35ms);
  fabric.packets_per_interval = 0;
  fabric.run_for(500ms);
  fabric.packets_per_interval = 1;
  fabric.packet_interval = 1ms;
  fabric.run_for(3s);
  ASSERT_TRUE(fabric.get_statistics(0).drops().empty());
  fabric.overflow_count = 0;
  restart_repeatedly(5, 1s);
  EXPECT_EQ(fabric.overflow_count, 0);
  fabric.packets_per_interval = 0;
  fabric.run_for(5s);
}

TEST_P(GatewayRestartTest, FindsAndSuppliesANewPrimary) {
  fabric.is_paused[1] = true;
  restart_repeatedly(10, 5ms);
  EXPECT_TRUE(fabric.wait_for_primary({2, 3}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayRestartTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace zinnia::gateway_restart_test
