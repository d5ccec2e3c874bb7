#include <gtest/gtest.h>

#include "function/pipeline_fixture.h"

namespace zinnia::policer_test {
namespace {

class PolicerTest : public ::testing::Test {
 protected:
  absl::Status configure(const std::string& settings) {
    return vswitch.configure("functions {id: 1 policer {" + settings + "}}");
  }

  int count_forwarded(uint32_t port, const FrameSpec& spec, int count, Duration interval = {}) {
    int forwarded_count = 0;
    for (int index = 0; index < count; ++index) {
      const std::string verdict = vswitch.send_packet(port, spec);
      EXPECT_TRUE(verdict == "forwarded" || verdict == "policer") << verdict;
      forwarded_count += verdict == "forwarded" ? 1 : 0;
      vswitch.advance_clock(interval);
    }
    return forwarded_count;
  }

  TestVSwitch vswitch;
};

TEST_F(PolicerTest, AdmitsTheBurstAndThenTheRateInOneDirection) {
  ASSERT_TRUE(configure("from_inside {packets_per_s: 100 burst_packets: 20}").ok());
  EXPECT_EQ(count_forwarded(kInside, {}, 50), 20);
  EXPECT_EQ(count_forwarded(kInside, {}, 10'001, 1ms), 1000);
  EXPECT_EQ(count_forwarded(kOutside, {}, 50), 50);
  vswitch.advance_clock(1h);
  EXPECT_EQ(vswitch.store.get_entry_count(), 0);
  EXPECT_EQ(count_forwarded(kInside, {}, 50), 20);
}

TEST_F(PolicerTest, ALoweredLimitAdmitsItsRateAtOnce) {
  ASSERT_TRUE(configure("from_inside {packets_per_s: 1000 burst_packets: 1000} "
                        "from_outside {bits_per_s: 8000000 burst_bytes: 1000000}")
                  .ok());
  const FrameSpec kilobyte_frame{.payload_size = 958};
  EXPECT_EQ(count_forwarded(kInside, {}, 1000), 1000);
  EXPECT_EQ(count_forwarded(kOutside, kilobyte_frame, 1000), 1000);
  ASSERT_TRUE(configure("from_inside {packets_per_s: 100 burst_packets: 10} "
                        "from_outside {bits_per_s: 800000 burst_bytes: 10000}")
                  .ok());
  vswitch.advance_clock(20ms);
  EXPECT_EQ(count_forwarded(kInside, {}, 10), 2);
  EXPECT_EQ(count_forwarded(kOutside, kilobyte_frame, 10), 2);
}

TEST_F(PolicerTest, APacketLargerThanTheBurstStillGetsTheBitRate) {
  ASSERT_TRUE(configure("from_outside {bits_per_s: 8000}").ok());
  EXPECT_EQ(count_forwarded(kOutside, {.payload_size = 958}, 100, 100ms), 10);
}

TEST_F(PolicerTest, TheDefaultByteBurstKeepsTheTokensOfARetransmissionTimeout) {
  ASSERT_TRUE(configure("from_inside {bits_per_s: 8000000}").ok());
  const FrameSpec kilobyte_frame{.payload_size = 958};
  EXPECT_EQ(count_forwarded(kInside, kilobyte_frame, 400), 250);
  vswitch.advance_clock(210ms);
  EXPECT_EQ(count_forwarded(kInside, kilobyte_frame, 400), 210);
}

TEST_F(PolicerTest, SubscribersAreInsideAddressesOrIpv6Prefixes) {
  ASSERT_TRUE(configure("per_subscriber: true from_inside {packets_per_s: 50} "
                        "from_outside {packets_per_s: 30}")
                  .ok());
  for (const auto& [source, destination, expected_count] : {std::tuple("10.0.0.1", "192.0.2.1", 5),
                                                            {"10.0.0.1", "192.0.2.2", 0},
                                                            {"10.0.0.2", "192.0.2.1", 5},
                                                            {"fd00::1", "fd09::1", 5},
                                                            {"fd00::2", "fd09::1", 0},
                                                            {"fd00:0:0:1::1", "fd09::1", 5}}) {
    const FrameSpec spec{.source = source, .destination = destination};
    EXPECT_EQ(count_forwarded(kInside, spec, 9), expected_count) << source;
    EXPECT_EQ(count_forwarded(kOutside, spec.make_reply(), 9), expected_count * 3 / 5) << source;
  }
}

TEST_F(PolicerTest, TheMemoryLimitDoesNotBlockTheFlowOfAnIdleSubscriber) {
  ASSERT_TRUE(
      vswitch
          .configure("limits {memory_bytes: 4000} functions {id: 1 policer {per_subscriber: true "
                     "from_inside {packets_per_s: 10000}}} functions {id: 2 meter {}}")
          .ok());
  EXPECT_EQ(vswitch.send_packet(kInside, {}), "forwarded");
  vswitch.advance_clock(5s);
  std::string verdict;
  for (uint16_t port = 1; port < 200; ++port) {
    verdict = vswitch.send_packet(kInside, {.source = "10.0.0.99", .source_port = port});
  }
  EXPECT_EQ(verdict, "memory_limit");
  EXPECT_EQ(vswitch.send_packet(kInside, {}), "forwarded");
}

TEST_F(PolicerTest, SubscribersBeyondTheFlowLimitShareOneBucket) {
  ASSERT_TRUE(vswitch
                  .configure("limits {flows: 1} functions {id: 1 policer {per_subscriber: true "
                             "from_inside {packets_per_s: 50}}}")
                  .ok());
  EXPECT_EQ(count_forwarded(kInside, {.source = "10.0.0.1"}, 9), 5);
  EXPECT_EQ(count_forwarded(kInside, {.source = "10.0.0.2"}, 3), 3);
  EXPECT_EQ(count_forwarded(kInside, {.source = "10.0.0.3"}, 3), 2);
}

TEST_F(PolicerTest, RefusesSettingsWithoutEffect) {
  EXPECT_FALSE(configure("").ok());
  EXPECT_FALSE(configure("from_inside {packets_per_s: 1 burst_bytes: 100}").ok());
  EXPECT_FALSE(configure("from_inside {bits_per_s: 1 burst_bytes: 1000000001}").ok());
}

}  // namespace
}  // namespace zinnia::policer_test
