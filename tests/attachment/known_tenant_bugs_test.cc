// Open bugs of the tenant's protocols. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "attachment/offload.h"
#include "attachment/routed_interface.h"
#include "attachment/vxlan.h"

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

// GW-603: one connection's small MSS splits the segments of later connections to the same host.
TEST(LearnedMss, KnownBugAppliesToLaterConnections) {
  VxlanCodec codec(1, 1450);
  ASSERT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 1}, 1400), 1);
  ASSERT_EQ(count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 2}, 900), 1);
  const size_t frame_count =
      count_segment_frames(codec, {.protocol = kProtocolTcp, .source_port = 3}, 1400);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 1) << "GW-603", "GW-603");
}

// An MLD report or a multicast router advertisement, behind the router alert option.
bool is_multicast_subscription(const ByteVector& frame) {
  return frame.size() > 62 && load_be16(&frame[12]) == 0x86dd && frame[20] == 0 &&
         frame[54] == kProtocolIcmpv6 && (frame[62] == 131 || frame[62] == 143 || frame[62] == 151);
}

// GW-601: a routed attachment joins no solicited-node group, so a snooping bridge hides it.
TEST(SolicitedNodeGroup, KnownBugIsNotJoined) {
  proto::AttachmentSpec spec;
  spec.add_addresses("fd00::1/64");
  DropCounters drops;
  RoutedInterface interface(*parse_routing_config(spec, 1), drops);
  interface.announce_addresses();
  for (Time now = 1s; now < 10s; now += 100ms) {
    interface.run_timers(now);
  }
  const Frames frames = split_records(interface.get_output());
  ASSERT_FALSE(frames.empty());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(std::ranges::any_of(frames, is_multicast_subscription)) << "GW-601", "GW-601");
}

}  // namespace
}  // namespace zinnia
