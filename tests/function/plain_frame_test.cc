// Plain frames take specialized code. The same packet with a VLAN tag takes the general code.
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "function/forwarding_fixture.h"
#include "packet/ip_address.h"

namespace zinnia::plain_frame_test {
namespace {

constexpr size_t kTagOffset = 12;
constexpr std::array<uint8_t, 4> kTag = {0x81, 0, 0, 5};

class PlainFrameTest : public ::testing::TestWithParam<std::string> {
 protected:
  // Sends `frame` to one vswitch and its tagged copy to the other, and returns the common outputs.
  std::vector<SentFrame> send_to_both(uint32_t port, ByteVector frame) {
    const std::vector<SentFrame> outputs = process_frame(plain, port, frame);
    frame.insert(frame.begin() + kTagOffset, kTag.begin(), kTag.end());
    std::vector<SentFrame> expected = process_frame(tagged, port, frame);
    for (auto& [output_port, output] : expected) {
      output.erase(output.begin() + kTagOffset, output.begin() + kTagOffset + kTag.size());
    }
    EXPECT_EQ(outputs, expected);
    EXPECT_EQ(plain.take_changes().size(), tagged.take_changes().size());
    return outputs;
  }

  TestVSwitch plain;
  TestVSwitch tagged;
};

TEST_P(PlainFrameTest, BehavesLikeItsTaggedCopy) {
  ASSERT_TRUE(plain.configure(GetParam()).ok());
  ASSERT_TRUE(tagged.configure(GetParam()).ok());
  constexpr std::array<uint8_t, 8> kFlags = {
      kTcpSyn, kTcpSyn | kTcpAck, kTcpFin | kTcpAck, kTcpRst, kTcpAck, kTcpAck, kTcpAck, kTcpAck};
  std::mt19937 random(1);
  // The translated source address and port of each flow.
  std::array<std::pair<uint32_t, uint16_t>, 8> translations{};
  std::array<int, 2> forwarded_counts{};
  constexpr int kPacketCount = 40'000;
  for (int count = 0; count < kPacketCount && !HasFailure(); ++count) {
    const uint16_t flow = random() % translations.size();
    const uint32_t port = random() % 2;
    FrameSpec spec{.protocol = flow % 2 == 0 ? kProtocolTcp : kProtocolUdp,
                   .source_port = flow,
                   .flags = kFlags[random() % kFlags.size()],
                   .payload_size = 18};
    if (port == kOutside) {
      spec = spec.make_reply(spec.flags);
      spec.destination = format_ip_address(view_object(translations[flow].first));
      spec.destination_port = translations[flow].second;
    }
    ByteVector frame = build_frame(spec);
    if (random() % 4 == 0) {
      // Any byte from the IP header on, under a header checksum that is usually right.
      frame[14 + random() % 40] = random() % 2 == 0 ? random() : random() % 64;
      store_be16(&frame[24], 0);
      store_be16(&frame[24], compute_reference_checksum(Bytes(frame).subspan(14, 20)) +
                                 (random() % 16 == 0 ? 1 : 0));
      send_to_both(port, frame);
    } else if (const auto outputs = send_to_both(port, frame); !outputs.empty()) {
      ++forwarded_counts[port];
      if (port == kInside) {
        translations[flow] = {load<uint32_t>(&outputs[0].second[26]),
                              load_be16(&outputs[0].second[34])};
      }
    }
    plain.clock = tagged.clock = count * 100ms;
  }
  EXPECT_GT(forwarded_counts[kInside], kPacketCount / 8);
  EXPECT_GT(forwarded_counts[kOutside], kPacketCount / 8);
}

INSTANTIATE_TEST_SUITE_P(
    Functions, PlainFrameTest,
    ::testing::Values("functions {id: 1 firewall {rules {action: ACTION_ALLOW from: 'inside'}}}",
                      "functions {id: 1 nat {pool: '203.0.113.1'}}"),
    [](const auto& info) { return info.index == 0 ? "Firewall" : "Nat"; });

}  // namespace
}  // namespace zinnia::plain_frame_test
