#include "function/forwarding_fixture.h"
#include "packet/fragment.h"

namespace zinnia {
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
  EXPECT_TRUE(vswitch.configure("functions {id: 1 meter {}}").ok());
  size_t input_size = 0;
  size_t output_size = 0;
  for (const ByteVector& fragment : fragments) {
    input_size += fragment.size();
    for (const auto& [port, frame] : process_frame(vswitch, kInside, fragment)) {
      output_size += frame.size();
    }
  }
  EXPECT_EQ(vswitch.drops.get_total(), output_size == 0 ? fragments.size() : 0);
  return static_cast<double>(output_size) / static_cast<double>(input_size);
}

TEST(FragmentGrowthTest, RepeatedHeadersAtMostDoubleADatagram) {
  EXPECT_NEAR(measure_growth(1280, 24), 1, 0.05);
  EXPECT_EQ(measure_growth(560, 2048), 0);
}

}  // namespace
}  // namespace zinnia
