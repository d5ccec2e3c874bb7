// The segment sizes that a VxlanCodec learns.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "gateway/protocol/offload.h"
#include "gateway/protocol/vxlan.h"
#include "zinnia/restart.pb.h"

namespace zinnia::learned_mss_test {
namespace {

constexpr size_t kTcpOffset = 34;

// The peer of `connection` announces `mss`.
void pass_syn(VxlanCodec& codec, FrameSpec connection, uint16_t mss) {
  connection.payload_size = 4;
  ByteVector syn = build_frame(connection.make_reply(kTcpSyn | kTcpAck));
  syn[kTcpOffset + 12] = 0x60;
  store_be32(&syn[kTcpOffset + 20], 0x02040000 | mss);
  codec.inspect_frame(syn);
}

// Returns how many frames a segment with `size` bytes of payload becomes.
size_t split_segment(VxlanCodec& codec, FrameSpec connection, uint16_t size) {
  connection.payload_size = size;
  ByteVector frame = build_frame(connection.set_flags(kTcpAck));
  const uint16_t partial_checksum =
      ~compute_reference_checksum(Bytes(frame).first(kTcpOffset).last(8), kProtocolTcp + 20 + size);
  store_be16(&frame[kTcpOffset + kTcpChecksumOffset], partial_checksum);
  ByteVector records;
  EXPECT_EQ(codec.append_frames({.vni = 1, .frame = frame}, records), std::nullopt);
  return split_records(records).size();
}

// The peer of `connection` announces `mss`. Returns how many frames a segment of that size becomes.
size_t count_segment_frames(VxlanCodec& codec, const FrameSpec& connection, uint16_t mss) {
  pass_syn(codec, connection, mss);
  return split_segment(codec, connection, mss);
}

TEST(LearnedMss, AppliesOnlyToItsConnection) {
  VxlanCodec codec(1, 1450);
  ASSERT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 1}, 1400), 1);
  ASSERT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 2}, 900), 1);
  EXPECT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 3}, 1400), 1);
}

TEST(LearnedMss, AnIcmpErrorAtAnotherGatewayStillLimitsAConnection) {
  VxlanCodec codec(1, 1450);
  VxlanCodec other(1, 1450);
  for (VxlanCodec* each : {&codec, &other}) {
    ASSERT_EQ(count_segment_frames(*each, {.protocol = kProtocolTcp, .source_port = 2}, 900), 1);
  }
  const ByteVector segment = build_frame({.protocol = kProtocolTcp});
  ByteVector error =
      build_frame(FrameSpec{.protocol = kProtocolIcmp, .payload_size = 20}.make_reply());
  store_be16(&error[kTcpOffset], 0x0304);
  store_be32(&error[kTcpOffset + 4], 1200);
  std::copy_n(&segment[14], 20, &error[kTcpOffset + 8]);
  other.inspect_frame(error);
  proto::SavedAttachment learned;
  other.save_state(learned);
  codec.restore_state(learned);
  EXPECT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 3}, 1400), 2);
}

TEST(LearnedMss, ARaisedMtuAppliesOnlyToLaterConnections) {
  const FrameSpec established{.protocol = kProtocolTcp, .source_port = 1};
  VxlanCodec codec(1, 1450);
  pass_syn(codec, established, 1410);
  codec.set_mtu(8950);
  EXPECT_EQ(split_segment(codec, established, 6 * 1410), 6);
  EXPECT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 2}, 8910), 1);

  proto::SavedAttachment learned;
  codec.save_state(learned);
  VxlanCodec successor(1, 8950);
  successor.restore_state(learned);
  EXPECT_EQ(split_segment(successor, established, 6 * 1410), 6);
}

TEST(LearnedMss, ALoweredMtuAppliesToEveryConnection) {
  const FrameSpec established{.protocol = kProtocolTcp};
  VxlanCodec codec(1, 8950);
  pass_syn(codec, established, 8910);
  codec.set_mtu(1450);
  EXPECT_EQ(split_segment(codec, established, 6 * 1410), 6);
}

TEST(LearnedMss, AConnectionThatIsOlderThanThePortGetsTheDefaultMss) {
  VxlanCodec codec(1, 8950);
  // A later connection to the same peer proves nothing about it.
  ASSERT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 2}, 8910), 1);
  EXPECT_EQ(split_segment(codec, {.protocol = kProtocolTcp, .source_port = 1}, 6 * 536), 6);
  EXPECT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 3}, 8910), 1);
}

TEST(LearnedMss, ARestartInPlaceStillRecognizesAConnectionThatIsOlderThanThePort) {
  const FrameSpec known{.protocol = kProtocolTcp, .source_port = 2};
  VxlanCodec predecessor(1, 8950);
  pass_syn(predecessor, known, 8910);
  proto::SavedAttachment saved;
  predecessor.save_state(saved);
  predecessor.save_used_slots(*saved.mutable_port());
  VxlanCodec codec(1, 8950);
  codec.restore_state(saved);
  EXPECT_EQ(split_segment(codec, known, 8910), 1);
  EXPECT_EQ(split_segment(codec, {.protocol = kProtocolTcp, .source_port = 1}, 6 * 536), 6);
}

TEST(LearnedMss, AConnectionOfAnotherGatewayKeepsItsSize) {
  VxlanCodec codec(1, 1450);
  codec.restore_state({});
  EXPECT_EQ(split_segment(codec, {.protocol = kProtocolTcp}, 1410), 1);
}

// GW-921: both gateways have restarted, so neither has seen the SYN of the connection.
TEST(LearnedMss, KnownBugTheStateOfAnotherRestartedGatewayDisablesTheDefaultMss) {
  const VxlanCodec other(1, 8950);
  proto::SavedAttachment learned;
  other.save_state(learned);
  VxlanCodec codec(1, 8950);
  codec.restore_state(learned);
  const size_t frame_count = split_segment(codec, {.protocol = kProtocolTcp}, 6 * 536);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 6), "frame_count");
}

}  // namespace
}  // namespace zinnia::learned_mss_test
