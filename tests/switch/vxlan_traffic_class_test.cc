// ECN and DSCP across a VXLAN attachment.
#include <gmock/gmock.h>

#include "attachment/frames.h"
#include "gateway/port/vxlan/vxlan_port.h"
#include "lab/address_range.h"
#include "packet/traffic_class.h"
#include "transport/loop_runner.h"

namespace zinnia::vxlan_traffic_class_test {
namespace {

constexpr uint8_t kExpedited = 46 << 2;

// The parameter is whether the tenant uses IPv6.
class VxlanTrafficClassTest : public testing::TestWithParam<bool> {
 protected:
  VxlanTrafficClassTest() {
    proto::VxlanAttachment spec;
    spec.set_vni(1);
    spec.set_remote(format_address(remote_.get_address()));
    spec.set_listen(format_address(listen_address_));
    port_ = create_vxlan_attachment(
                spec, context_,
                {.on_ingress = [this](Bytes records) { ingress_ = split_records(records).at(0); },
                 .on_drop = [this](proto::DropReason) { ingress_.emplace(); }},
                nullptr)
                .value();
    set_socket_option(remote_.get_descriptor(), IPPROTO_IP, IP_RECVTOS, 1);
  }

  static ByteVector build_marked_frame(uint8_t traffic_class) {
    ByteVector frame =
        build_frame(GetParam() ? FrameSpec{kProtocolUdp, "fd00::1", "fd00::2"} : FrameSpec{});
    PacketView view;
    EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
    set_traffic_class(view, traffic_class);
    return frame;
  }

  // Returns an empty frame after a drop.
  ByteVector receive_frame(uint8_t inner, uint8_t outer) {
    ByteVector datagram{0x08, 0, 0, 0, 0, 0, 1, 0};
    append_bytes(datagram, build_marked_frame(inner));
    EXPECT_EQ(remote_.send_datagrams(listen_address_, datagram, datagram.size(), outer), 0);
    for (const Time deadline = read_clock() + kTestTimeout; !ingress_ && read_clock() < deadline;) {
      poller_.wait_for_events(10ms);
      poller_.dispatch_events();
    }
    EXPECT_TRUE(ingress_.has_value());
    return std::exchange(ingress_, std::nullopt).value_or(ByteVector());
  }

  // Returns the outer traffic class.
  int send_frame(uint8_t inner) {
    port_->write_egress(join_records({build_marked_frame(inner)}));
    EXPECT_TRUE(wait_until_readable(remote_.get_descriptor(), kTestTimeout));
    remote_.receive_datagrams(1, [](MutableBytes) {});
    return remote_.get_arrival_traffic_class();
  }

  Poller poller_;
  TaskQueue tasks_{poller_};
  AttachmentContext context_{poller_, tasks_};
  TunnelSocket remote_ = *TunnelSocket::open_socket(Address::from_parts(INADDR_LOOPBACK, 0));
  std::unique_ptr<lab::AddressRange> addresses_ = lab::AddressRange::reserve_range().value();
  Address listen_address_ = parse_address(addresses_->allocate_address()).value();
  std::optional<ByteVector> ingress_;
  std::unique_ptr<AttachmentPort> port_;
};

TEST_P(VxlanTrafficClassTest, IngressMergesTheOuterEcnFieldAndKeepsTheInnerDscp) {
  constexpr int kDrop = -1;
  // RFC 6040, figure 4, by the values of the inner and the outer field.
  constexpr std::array<std::array<int, 4>, 4> kResults{
      {{0, 0, 0, kDrop}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}}};
  for (int inner = 0; inner < 4; ++inner) {
    for (int outer = 0; outer < 4; ++outer) {
      const int result = kResults[inner][outer];
      EXPECT_EQ(receive_frame(kExpedited | inner, 8 << 2 | outer),
                result == kDrop ? ByteVector() : build_marked_frame(kExpedited | result))
          << "inner " << inner << ", outer " << outer;
    }
  }
}

TEST_P(VxlanTrafficClassTest, EgressCopiesBothFieldsExceptANetworkControlDscp) {
  for (int ecn = 0; ecn < 4; ++ecn) {
    EXPECT_EQ(send_frame(ecn), ecn);
    EXPECT_EQ(send_frame(kExpedited | ecn), kExpedited | ecn);
    EXPECT_EQ(send_frame(48 << 2 | ecn), ecn);
  }
}

TEST_P(VxlanTrafficClassTest, TheOperatorsDscpReplacesTheTenants) {
  for (const int dscp : {0, 10}) {
    context_.vxlan_dscp = dscp;
    EXPECT_EQ(send_frame(kExpedited | 2), dscp << 2 | 2);
  }
}

INSTANTIATE_TEST_SUITE_P(IpVersions, VxlanTrafficClassTest, testing::Bool());

}  // namespace
}  // namespace zinnia::vxlan_traffic_class_test
