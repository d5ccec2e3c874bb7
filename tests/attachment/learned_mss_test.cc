// The segment sizes that a VxlanCodec learns.

#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "attachment/offload.h"
#include "attachment/vxlan.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

constexpr size_t kTcpOffset = 34;

// The peer of `connection` announces `mss`. Returns how many frames a segment of that size becomes.
size_t count_segment_frames(VxlanCodec& codec, FrameSpec connection, uint16_t mss) {
  connection.payload_size = 4;
  ByteVector syn = build_frame(connection.make_reply(kTcpSyn | kTcpAck));
  syn[kTcpOffset + 12] = 0x60;
  store_be32(&syn[kTcpOffset + 20], 0x02040000 | mss);
  codec.inspect_frame(syn);

  connection.payload_size = mss;
  ByteVector frame = build_frame(connection.set_flags(kTcpAck));
  const uint16_t partial_checksum =
      ~compute_reference_checksum(Bytes(frame).first(kTcpOffset).last(8), kProtocolTcp + 20 + mss);
  store_be16(&frame[kTcpOffset + kTcpChecksumOffset], partial_checksum);
  ByteVector records;
  EXPECT_EQ(codec.append_frames({.vni = 1, .frame = frame}, records), std::nullopt);
  return split_records(records).size();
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

}  // namespace
}  // namespace zinnia
