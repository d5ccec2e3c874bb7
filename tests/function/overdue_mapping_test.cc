#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia::overdue_mapping_test {
namespace {

// FN-712
class OverdueMappingTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}}"), absl::OkStatus());
  }

  // No session expires, because the watermark stays at zero.
  std::vector<SentFrame> send_syn(uint32_t port, FrameSpec spec, Time clock) {
    spec.protocol = kProtocolTcp;
    spec.flags = kTcpSyn;
    ByteVector frame = build_frame(spec);
    const MutableBytes view = frame;
    BatchTime time(clock);
    time.watermark = 0s;
    return copy_outputs(vswitch.pipeline.process_frames(port, {&view, 1}, time));
  }

  // The session is overdue 240 s after `clock`.
  void open_session(uint16_t remote_port, Time clock) {
    const ByteVector request =
        send_syn(kInside, {.destination_port = remote_port}, clock).at(0).second;
    outside_port = load_be16(&request[34]);
  }

  bool admits_connection(Time clock) {
    return !send_syn(kOutside,
                     {.source = "198.51.100.1",
                      .destination = "203.0.113.1",
                      .destination_port = outside_port},
                     clock)
                .empty();
  }

  TestVSwitch vswitch{.shard_count = 1};
  uint16_t outside_port = 0;
};

TEST_F(OverdueMappingTest, ItAdmitsNoNewTcpConnection) {
  open_session(80, 0s);
  EXPECT_FALSE(admits_connection(1h));
}

TEST_F(OverdueMappingTest, AMappingAdmitsOneUntilItsSessionIsOverdue) {
  open_session(80, 0s);
  EXPECT_TRUE(admits_connection(239s));
}

TEST_F(OverdueMappingTest, AMappingAdmitsOneIfOnlyItsLatestSessionIsOverdue) {
  open_session(80, 0s);
  open_session(81, 0s);
  open_session(80, 200s);
  EXPECT_TRUE(admits_connection(300s));
}

TEST_F(OverdueMappingTest, KnownBugSeveralOverdueSessionsAdmitANewTcpConnection) {
  open_session(80, 0s);
  open_session(81, 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(admits_connection(1h)) << "FN-712", "FN-712");
}

}  // namespace
}  // namespace zinnia::overdue_mapping_test
