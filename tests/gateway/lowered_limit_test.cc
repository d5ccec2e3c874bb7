// GW-1103: a paused gateway reads an update of `limits` before the frames that preceded it.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "gateway/test_gateway.h"

namespace zinnia::lowered_limit_test {
namespace {

class LoweredLimitTest : public testing::Test, public TestGateway {
 protected:
  LoweredLimitTest() : TestGateway(false) { set_packet_rate(1000); }

  void set_packet_rate(uint64_t packets_per_s) {
    update.mutable_limits()->set_packets_per_s(packets_per_s);
    publish_update();
  }

  // The gateway receives the new rate at the end of a pause of `duration`.
  void update_in_pause(uint64_t packets_per_s, Duration duration) {
    run_network();
    const Time start = network.now;
    slice.local.pauses.record_poll(start, start);
    network.now += duration;
    slice.local.outbox.set_time(network.now);
    set_packet_rate(packets_per_s);
    slice.local.pauses.record_poll(network.now, kNever);
    network.run_for(1ms);
    attachment->credit_pause({start, network.now});
  }

  // Returns the number of dropped frames.
  uint64_t send_burst(size_t frame_count) {
    const auto count_drops = [&] {
      return slice.counters.drops.get_count(proto::DROP_REASON_RATE_LIMIT);
    };
    const uint64_t earlier_count = count_drops();
    const ByteVector frame = create_frame(0);
    for (size_t index = 0; index < frame_count; ++index) {
      send_frame(frame);
    }
    return count_drops() - earlier_count;
  }
};

TEST_F(LoweredLimitTest, AdmitsTheBacklogOfAPause) {
  update_in_pause(500, 3s);
  EXPECT_EQ(send_burst(3000), 0);
  network.run_for(20s);
  EXPECT_EQ(send_burst(1000), 800);
}

TEST_F(LoweredLimitTest, AdmitsTheBacklogOfAPauseWithinTheFormerBurst) {
  update_in_pause(10, 250ms);
  EXPECT_EQ(send_burst(250), 0);
}

TEST_F(LoweredLimitTest, AdmitsTheBacklogOfAFormerlyUnlimitedTenant) {
  set_packet_rate(0);
  update_in_pause(500, 1s);
  EXPECT_EQ(send_burst(3000), 0);
  run_network();
  EXPECT_EQ(send_burst(1000), 800);
}

TEST_F(LoweredLimitTest, ARaisedRateAppliesToTheBacklog) {
  update_in_pause(2000, 2s);
  EXPECT_EQ(send_burst(4000), 0);
}

TEST_F(LoweredLimitTest, AppliesAtOnceWithoutAPause) {
  set_packet_rate(500);
  EXPECT_EQ(send_burst(1000), 800);
}

TEST_F(LoweredLimitTest, AppliesAfterThePauseWithoutInput) {
  update_in_pause(500, 250ms);
  run_network();
  EXPECT_EQ(send_burst(1000), 800);
}

TEST_F(LoweredLimitTest, KnownBugAPausesUnusedCreditOutlastsTheFormerRate) {
  update_in_pause(1000, 3s);
  network.run_for(500ms);
  set_packet_rate(500);
  network.run_for(1500ms);
  const uint64_t dropped_count = send_burst(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 800) << "GW-1404", "GW-1404");
}

TEST_F(LoweredLimitTest, AFloodOfAnOverloadedGatewayDelaysItByAtMostASecond) {
  update_in_pause(500, 250ms);
  for (int step = 0; step < 21; ++step) {
    send_burst(100);
    attachment->report_unread_input();
    slice.local.pauses.record_poll(network.now, network.now);
    network.run_for(50ms);
  }
  send_burst(1000);
  network.run_for(100ms);
  EXPECT_NEAR(send_burst(1000), 950, 1);
}

}  // namespace
}  // namespace zinnia::lowered_limit_test
