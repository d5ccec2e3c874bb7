#include "traffic/frame.h"

#include <gtest/gtest.h>

#include "packet/reply.h"
#include "traffic/random.h"
#include "traffic/reference_firewall.h"

namespace zinnia::traffic::frame_test {
namespace {

Packet make_packet(Random& random, uint32_t size) {
  constexpr std::array kProtocols = {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp};
  Packet packet = {
      .tag = {random.draw_below(1U << kTenantBits), random.draw_below(1U << kFlowBits),
              random.draw_below(1U << kSequenceBits), random.draw_below(1U << kTimeBits),
              static_cast<PacketKind>(random.draw_below(7))},
      .tuple = {random.draw_bits(), random.draw_bits(), static_cast<uint16_t>(random.draw_bits()),
                0, kProtocols[random.draw_below(3)], random.draw_below(2) == 1},
      .is_reverse = random.draw_below(2) == 1,
      .tcp_flags = random.draw_below(2) == 1 ? kTcpSyn : kTcpAck,
      .tcp_sequence = random.draw_bits()};
  packet.tuple.server_port = packet.tuple.protocol == Protocol::kIcmp ? 0 : random.draw_bits();
  packet.set_frame_size(size);
  return packet;
}

ByteVector make_frame(const Packet& packet) {
  ByteVector frame(packet.frame_size);
  build_frame(packet, frame.data());
  return frame;
}

TEST(FrameTest, RoundTripsWithValidChecksums) {
  Random random(1);
  for (int count = 0; count < 200000; ++count) {
    const Packet packet = make_packet(random, random.draw_below(count % 100 == 0 ? 9235 : 128));
    const ByteVector frame = make_frame(packet);
    Packet parsed;
    ASSERT_TRUE(has_valid_checksums(frame));
    ASSERT_EQ(parse_frame(frame, parsed), FrameStatus::kIntact);
    ASSERT_EQ(parsed.tuple, packet.tuple);
    ASSERT_EQ(make_frame(parsed), frame);
  }
}

TEST(FrameTest, Ipv4FramesFitIn64Bytes) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    Packet packet = {.tuple = {.protocol = protocol}, .tcp_flags = kTcpAck | kTcpFin};
    packet.set_frame_size(0);
    EXPECT_EQ(packet.frame_size, 64);
  }
}

TEST(FrameTest, DetectsEveryBitFlipAndTruncation) {
  Random random(2);
  for (int count = 0; count < 200; ++count) {
    const Packet packet = make_packet(random, random.draw_below(128));
    ByteVector frame = make_frame(packet);
    Packet parsed;
    for (size_t index = 0; index < frame.size(); ++index) {
      ASSERT_NE(parse_frame(Bytes(frame).first(index), parsed), FrameStatus::kIntact);
      // A router may change the IPv6 hop limit, which no checksum covers.
      for (int bit = 0; bit < 8 && !(packet.tuple.is_ipv6 && index == 21); ++bit) {
        frame[index] ^= 1 << bit;
        ASSERT_NE(parse_frame(frame, parsed), FrameStatus::kIntact) << index << ' ' << bit;
        frame[index] ^= 1 << bit;
      }
    }
  }
}

TEST(FrameTest, ReadsThePacketThatAnIcmpErrorQuotes) {
  Random random(3);
  // One error in 65,536 has bytes that pass the tag's check.
  for (int count = 0; count < 300'000; ++count) {
    const Packet packet = make_packet(random, random.draw_below(1500));
    ByteVector frame = make_frame(packet);
    PacketView view;
    ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
    ByteVector error = make_icmp_error(view, IcmpError::kHostUnreachable);
    Packet parsed;
    ASSERT_EQ(parse_frame(error, parsed), FrameStatus::kIcmpError);
    EXPECT_EQ(parsed.tag.tenant, packet.tag.tenant);
    EXPECT_EQ(parsed.is_reverse, packet.is_reverse);
    error.back() ^= 1;
    EXPECT_EQ(parse_frame(error, parsed), FrameStatus::kUnreadable);
  }
}

}  // namespace
}  // namespace zinnia::traffic::frame_test
