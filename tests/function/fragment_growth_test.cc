#include "function/forwarding_fixture.h"
#include "packet/checksum.h"
#include "packet/fragment.h"
#include "packet/ip_options.h"

namespace zinnia::fragment_growth_test {
namespace {

constexpr size_t kIpv6Offset = 14;

std::vector<ByteVector> build_fragments(size_t max_size) {
  ByteVector whole =
      build_frame({.source = "fd00::1", .destination = "fd09::1", .payload_size = 60'000});
  PacketView view;
  EXPECT_EQ(view.parse_frame(whole), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, max_size, 1, fragments);
  return fragments;
}

// Returns the output bytes per input byte if only the first fragment has a routing header.
double measure_growth(size_t fragment_size, size_t routing_header_size) {
  std::vector<ByteVector> fragments = build_fragments(fragment_size);
  ByteVector& first = fragments.front();
  ByteVector header(routing_header_size);
  header[0] = std::exchange(first[kIpv6Offset + 6], kIpv6Routing);
  header[1] = routing_header_size / 8 - 1;
  header[2] = 253;
  first.insert(first.begin() + kIpv6Offset + kIpv6HeaderSize, header.begin(), header.end());
  store_be16(&first[kIpv6Offset + 4], first.size() - kIpv6Offset - kIpv6HeaderSize);

  TestVSwitch vswitch;
  // A firewall opens a flow only for a whole datagram with a valid checksum.
  TestVSwitch receiver;
  EXPECT_TRUE(receiver.configure("functions {id: 1 firewall {rules {action: ACTION_ALLOW}}}").ok());
  EXPECT_TRUE(vswitch.configure("functions {id: 1 meter {}}").ok());
  size_t input_size = 0;
  size_t output_size = 0;
  for (const ByteVector& fragment : fragments) {
    input_size += fragment.size();
    for (const auto& [port, frame] : process_frame(vswitch, kInside, fragment)) {
      output_size += frame.size();
      process_frame(receiver, kInside, frame);
    }
  }
  EXPECT_EQ(vswitch.drops.get_total(), 0);
  EXPECT_EQ(receiver.read_flows().size(), 1);
  return static_cast<double>(output_size) / static_cast<double>(input_size);
}

TEST(FragmentGrowthTest, RepeatedHeadersAtMostDoubleADatagram) {
  EXPECT_NEAR(measure_growth(1280, 24), 1, 0.05);
  EXPECT_NEAR(measure_growth(560, 2048), 1, 0.1);
}

TEST(FragmentGrowthTest, Ipv4OptionsOfTheFirstFragmentAreNotRepeated) {
  constexpr size_t kHeaderSize = 60;
  constexpr size_t kIpv4Offset = 14;
  ByteVector whole = build_frame({.payload_size = 2000});
  whole.insert(whole.begin() + kIpv4Offset + kIpv4HeaderSize, kHeaderSize - kIpv4HeaderSize,
               kNoOperationOption);
  uint8_t* header = &whole[kIpv4Offset];
  header[0] = 0x40 | kHeaderSize / 4;
  store_be16(header + 2, whole.size() - kIpv4Offset);
  store_be16(header + 10, 0);
  Checksum checksum;
  checksum.add_bytes({header, kHeaderSize});
  store(header + 10, checksum.get_result());
  PacketView view;
  ASSERT_EQ(view.parse_frame(whole), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, kHeaderSize + 8, 0, fragments, false);
  ASSERT_EQ(fragments.size(), 1 + 42);

  TestVSwitch vswitch;
  ASSERT_TRUE(vswitch.configure("functions {id: 1 firewall {rules {action: ACTION_ALLOW}}}").ok());
  std::vector<ByteVector> outputs;
  for (const ByteVector& fragment : fragments) {
    for (const auto& [port, frame] : process_frame(vswitch, kInside, fragment)) {
      outputs.push_back(frame);
    }
  }
  EXPECT_EQ(outputs, fragments);
}

}  // namespace
}  // namespace zinnia::fragment_growth_test
