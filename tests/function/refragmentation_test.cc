#include "function/forwarding_fixture.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"

namespace zinnia::refragmentation_test {
namespace {

constexpr size_t kNetworkOffset = 14;

TEST(RefragmentationTest, ACongestionMarkOnAnyFragmentIsKept) {
  for (const bool is_ipv6 : {false, true}) {
    ByteVector datagram = build_frame({.source = is_ipv6 ? "fd00::1" : "10.0.0.1",
                                       .destination = is_ipv6 ? "fd00::2" : "10.0.0.2",
                                       .payload_size = 2000});
    PacketView view;
    ASSERT_EQ(view.parse_frame(datagram), ParseResult::kOk);
    const int shift = is_ipv6 ? 4 : 0;
    // Two fragments with ECT(0), and the same two with CE.
    std::vector<ByteVector> fragments;
    for (const int code_point : {2, 3}) {
      datagram[kNetworkOffset + 1] = code_point << shift;
      split_datagram(view, 1280, 7, fragments);
    }
    TestVSwitch vswitch;
    ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
    process_frame(vswitch, kInside, fragments[0]);
    EXPECT_TRUE(process_frame(vswitch, kInside, fragments[3]) ==
                (std::vector<SentFrame>{{kOutside, fragments[2]}, {kOutside, fragments[3]}}));
  }
}

TEST(RefragmentationTest, TheNextVSwitchAcceptsTheFragmentsOfEveryMtu) {
  ByteVector datagram = build_frame({.payload_size = 65'507});
  PacketView view;
  ASSERT_EQ(view.parse_frame(datagram), ParseResult::kOk);
  for (const size_t mtu : {68, 296, 531}) {
    std::vector<ByteVector> fragments;
    split_datagram(view, mtu, 7, fragments);
    ASSERT_GT(fragments.size(), 128);
    TestVSwitch vswitch;
    ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
    std::vector<ByteVector> outputs;
    for (const ByteVector& fragment : fragments) {
      for (auto& [port, frame] : process_frame(vswitch, kInside, fragment)) {
        outputs.push_back(std::move(frame));
      }
    }
    EXPECT_TRUE(outputs == fragments) << "mtu " << mtu;
  }
}

// A link drain returns the waiting fragments to their gateway, which sends them in this order.
TEST(RefragmentationTest, ManyFragmentsMayArriveInReverseOrderBeforeTheLastOne) {
  ByteVector datagram = build_frame({.payload_size = 20'000});
  PacketView view;
  ASSERT_EQ(view.parse_frame(datagram), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, 68, 7, fragments);
  std::reverse(fragments.begin(), fragments.end() - 1);
  TestVSwitch vswitch;
  ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
  size_t output_count = 0;
  for (const ByteVector& fragment : fragments) {
    output_count += process_frame(vswitch, kInside, fragment).size();
  }
  EXPECT_EQ(output_count, fragments.size());
}

TEST(RefragmentationTest, AGapOrAnOverlapAfter128FragmentsDiscardsTheDatagram) {
  ByteVector datagram = build_frame({.payload_size = 9000});
  PacketView view;
  ASSERT_EQ(view.parse_frame(datagram), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, 68, 7, fragments);
  for (const size_t last_index : {140, 151}) {
    TestVSwitch vswitch;
    ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
    for (const ByteVector& fragment : std::span(fragments).first(150)) {
      process_frame(vswitch, kInside, fragment);
    }
    process_frame(vswitch, kInside, fragments[last_index]);
    EXPECT_EQ(vswitch.drops.get_total(), 151);
  }
}

// A turn ends only between two batches.
TEST(RefragmentationTest, ASmallMtuDoesNotMultiplyTheOutputsOfABatch) {
  auto config = parse_message<proto::VSwitchConfig>(R"(
      ports {name: "outside"} ports {name: "inside"}
      functions {id: 1 router {ports {name: "outside" mtu: 68} ports {name: "inside"}
                               routes {prefixes: "0.0.0.0/0" port: "outside"}}})");
  compile_routes(config);
  TestVSwitch vswitch;
  ASSERT_EQ(vswitch.pipeline.apply_config(config), absl::OkStatus());
  std::vector<ByteVector> frames(vswitch.pipeline.get_batch_limit(),
                                 build_frame({.payload_size = 8900}));
  const std::vector<MutableBytes> batch(frames.begin(), frames.end());
  const size_t output_count = vswitch.pipeline.process_frames(kInside, batch, vswitch.clock).size();
  EXPECT_GT(output_count, 100);
  EXPECT_LT(output_count, 10'000);
}

}  // namespace
}  // namespace zinnia::refragmentation_test
