#include <map>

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

  // Returns true if the segment, which arrives on VLAN 6, is forwarded.
  bool send_reply(uint16_t port, uint8_t flags) {
    const FrameSpec reply{.protocol = kProtocolTcp,
                          .source = "192.0.2.1",
                          .destination = "203.0.113.1",
                          .source_port = 80,
                          .destination_port = port,
                          .flags = flags,
                          .vlan_id = 6};
    return process_frame(vswitch, kOutside, build_frame(reply)).size() == 1;
  }

  TestVSwitch vswitch;
};

TEST_F(NatVlanTest, AReplyMayArriveOnAnotherVlan) {
  EXPECT_TRUE(send_reply(send_syn(5), kTcpSyn | kTcpAck));
}

TEST_F(NatVlanTest, EqualEndpointsOfDifferentVlansHaveTheirOwnMappings) {
  // The untagged host is first while the NAT has seen no tag, and later last.
  for (const auto& vlan_ids : {std::array<uint16_t, 3>{0, 5, 4095}, {6, 5, 0}}) {
    std::map<uint16_t, uint16_t> vlan_ids_by_port;
    for (const uint16_t vlan_id : vlan_ids) {
      vlan_ids_by_port[send_syn(vlan_id)] = vlan_id;
    }
    ASSERT_EQ(vlan_ids_by_port.size(), 3);
    for (const auto& [port, vlan_id] : vlan_ids_by_port) {
      EXPECT_EQ(send_syn(vlan_id), port);
    }
    vswitch.advance_clock(1h);
    EXPECT_EQ(vswitch.store.get_flow_count(), 0);
  }
}

TEST_F(NatVlanTest, TheSecondVlanKeepsItsConnectionAfterTheFirstOneExpires) {
  send_syn(5);
  const uint16_t port = send_syn(6);
  ASSERT_TRUE(send_reply(port, kTcpSyn | kTcpAck));
  process_frame(vswitch, kInside,
                build_frame({.protocol = kProtocolTcp, .flags = kTcpAck, .vlan_id = 6}));
  ASSERT_EQ(vswitch.read_flows().size(), 2);
  vswitch.advance_clock(1h);
  ASSERT_EQ(vswitch.read_flows().size(), 1);
  EXPECT_EQ(vswitch.read_flows()[0].protocol(), "tcp");
  EXPECT_TRUE(send_reply(port, kTcpAck));
  EXPECT_EQ(send_syn(6), port);
  EXPECT_NE(send_syn(5), port);
  vswitch.advance_clock(3h);
  EXPECT_EQ(vswitch.store.get_flow_count(), 0);
}

}  // namespace
}  // namespace zinnia
