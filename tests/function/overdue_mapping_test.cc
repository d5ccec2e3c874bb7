#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia {
namespace {

// FN-712: a mapping counts its sessions, and does not know whether all of them are overdue.
TEST(OverdueMappingTest, KnownBugItAdmitsANewTcpConnection) {
  TestVSwitch vswitch{.shard_count = 1};
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}}"), absl::OkStatus());
  const FrameSpec syn{.protocol = kProtocolTcp, .flags = kTcpSyn};
  const ByteVector request = process_frame(vswitch, kInside, build_frame(syn)).at(0).second;
  ByteVector frame = build_frame({.protocol = kProtocolTcp,
                                  .source = "198.51.100.1",
                                  .destination = "203.0.113.1",
                                  .destination_port = load_be16(&request[34]),
                                  .flags = kTcpSyn});
  const MutableBytes view = frame;
  BatchTime time(1h);
  time.watermark = 0s;
  const size_t output_count = vswitch.pipeline.process_frames(kOutside, {&view, 1}, time).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output_count, 0) << "FN-712", "FN-712");
}

}  // namespace
}  // namespace zinnia
