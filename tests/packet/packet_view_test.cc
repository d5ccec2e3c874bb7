#include "packet/packet_view.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/checksum.h"
#include "packet/frame_builder.h"
#include "packet/ip_address.h"

namespace zinnia::packet_view_test {
namespace {

std::vector<FrameSpec> get_samples() {
  return {{},
          {.protocol = kProtocolTcp, .flags = kTcpSyn, .vlan_id = 5},
          {.protocol = kProtocolIcmp, .flags = 8},
          {.source = "fd00::1", .destination = "fd00::2", .payload_size = 1400},
          {.protocol = kProtocolIcmpv6, .source = "fd00::1", .destination = "::2", .flags = 128},
          {.protocol = kProtocolTcp,
           .source = "fd00::1",
           .destination = "fd00::2",
           .extensions = {{0, 0}, {44, 0}, {60, 0}}}};
}

TEST(ChecksumTest, MatchesTheReferenceAtEverySize) {
  std::mt19937 random(1);
  for (ByteVector bytes; bytes.size() < 2000; bytes.push_back(random() % 2 == 0 ? 255 : random())) {
    Checksum checksum;
    checksum.add_bytes(bytes);
    ASSERT_EQ(__builtin_bswap16(checksum.get_result()), compute_reference_checksum(bytes));
  }
}

TEST(PacketViewTest, ReadsFieldsAndIgnoresPadding) {
  for (const FrameSpec& spec : get_samples()) {
    ByteVector frame = build_frame(spec);
    frame.push_back(0x55);
    PacketView view;
    ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
    EXPECT_EQ(view.get_protocol(), spec.protocol);
    EXPECT_EQ(view.get_vlan_id(), spec.vlan_id);
    EXPECT_EQ(format_ip_address({view.get_destination_address(), view.get_address_size()}),
              spec.destination);
    EXPECT_EQ(view.is_icmp() ? view.get_icmp_identifier() : view.get_source_port(), 1000);
    EXPECT_TRUE(view.has_valid_transport_checksum());
    view.get_transport_bytes().back() ^= 1;
    EXPECT_FALSE(view.has_valid_transport_checksum());
  }
}

TEST(PacketViewTest, RejectsEveryTruncation) {
  for (const FrameSpec& spec : get_samples()) {
    for (ByteVector frame = build_frame(spec); !frame.empty();) {
      frame = ByteVector(frame.begin(), frame.end() - 1);
      ASSERT_EQ(PacketView().parse_frame(frame), ParseResult::kMalformed) << frame.size();
    }
  }
}

TEST(PacketViewTest, MutatedFramesStayWithinBounds) {
  std::mt19937 random(2);
  for (const FrameSpec& spec : get_samples()) {
    const ByteVector original = build_frame(spec);
    for (int round = 0; round < 20'000; ++round) {
      ByteVector frame = original;
      frame[12 + random() % 40] = random();
      frame[random() % frame.size()] = random();
      PacketView view;
      if (view.parse_frame(frame) == ParseResult::kOk &&
          view.get_network_protocol() != NetworkProtocol::kOther) {
        const Bytes segment = view.get_transport_bytes();
        ASSERT_LE(segment.data() + segment.size(), frame.data() + frame.size());
        ASSERT_GE(segment.size(), view.has_ports() || view.is_icmp() ? 8 : 0);
        view.has_valid_transport_checksum();
      }
    }
  }
}

TEST(PacketViewTest, ZeroUdpChecksumIsValidInIpv4Only) {
  for (const FrameSpec& spec : {get_samples()[0], get_samples()[3]}) {
    ByteVector frame = build_frame(spec);
    PacketView view;
    ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
    store_be16(&view.get_transport_bytes()[6], 0);
    EXPECT_EQ(view.has_valid_transport_checksum(), view.get_address_size() == 4);
  }
}

TEST(PacketViewTest, RefusesHeadersThatCouldHideAPacket) {
  ByteVector stacked_tags = build_frame({.vlan_id = 5});
  store_be16(&stacked_tags[16], 0x8100);
  EXPECT_EQ(PacketView().parse_frame(stacked_tags), ParseResult::kUnsupported);
  FrameSpec spec = get_samples()[3];
  spec.extensions.assign(9, {60, 0});
  ByteVector long_chain = build_frame(spec);
  EXPECT_EQ(PacketView().parse_frame(long_chain), ParseResult::kUnsupported);
}

TEST(IpAddressTest, ParsesPrefixes) {
  EXPECT_EQ(parse_ip_prefix("10.0.0.0/8")->last, 0x0affffff);
  EXPECT_EQ(parse_ip_prefix("0.0.0.0/0")->last, 0xffffffff);
  EXPECT_EQ(parse_ip_prefix("10.0.0.1")->last, 0x0a000001);
  EXPECT_EQ(parse_ip_prefix("::/0")->last, absl::Uint128Max());
  EXPECT_EQ(parse_ip_prefix("::100/120")->last, 0x1ff);
  for (const char* text : {"", "10.0.0/8", "10.0.0.1/8", "10.0.0.0/33", "10.0.0.0/", "::/129"}) {
    EXPECT_FALSE(parse_ip_prefix(text).ok()) << text;
  }
}

}  // namespace
}  // namespace zinnia::packet_view_test
