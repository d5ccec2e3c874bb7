#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia {
namespace {

class NatVlanTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}}"), absl::OkStatus());
  }

  // Returns the outside port.
  uint16_t send_syn(uint16_t vlan_id) {
    const ByteVector syn =
        build_frame({.protocol = kProtocolTcp, .flags = kTcpSyn, .vlan_id = vlan_id});
    return load_be16(&process_frame(vswitch, kInside, syn).at(0).second.at(38));
  }

  TestVSwitch vswitch;
};

TEST_F(NatVlanTest, AReplyMayArriveOnAnotherVlan) {
  const FrameSpec reply{.protocol = kProtocolTcp,
                        .source = "192.0.2.1",
                        .destination = "203.0.113.1",
                        .source_port = 80,
                        .destination_port = send_syn(5),
                        .flags = kTcpSyn | kTcpAck,
                        .vlan_id = 6};
  EXPECT_EQ(process_frame(vswitch, kOutside, build_frame(reply)).size(), 1);
}

TEST_F(NatVlanTest, AHostKeepsItsMappingWhenItsVlanChanges) {
  const uint16_t port = send_syn(10);
  EXPECT_EQ(send_syn(20), port);
  EXPECT_EQ(vswitch.read_flows().size(), 1);
}

TEST_F(NatVlanTest, KnownBugEqualEndpointsOfTwoVlansShareAMapping) {
  const uint16_t first_port = send_syn(5);
  const uint16_t second_port = send_syn(6);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(first_port, second_port) << "shared port", "shared port");
}

}  // namespace
}  // namespace zinnia
