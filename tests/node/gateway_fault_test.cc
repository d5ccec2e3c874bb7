// Movable attachments while a gateway or their vswitch is unavailable.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/gateway_timeouts.h"
#include "node/test_fabric.h"

namespace zinnia {
namespace {

constexpr EndpointId kFloatingId = TestFabric::kIngressId;
constexpr EndpointId kStreamId = TestFabric::kEgressId;
constexpr size_t kStandby = 6;
constexpr size_t kOtherStandby = 5;

class GatewayFaultTest : public testing::Test {
 protected:
  GatewayFaultTest() {
    fabric.packet_interval = 1ms;
    fabric.packets_per_interval = 0;
    fabric.standby_nodes = {kOtherStandby, kStandby};
    // Only the stream moves.
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_spec()->clear_addresses();
      if (update.attachment_id() == kFloatingId) {
        update.clear_move();
      }
    };
    fabric.port_mode_observer = [this](size_t node, EndpointId id, PortMode mode) {
      renewal_count += node == 0 && id == kFloatingId && mode == PortMode::kActive ? 1 : 0;
    };
    fabric.publish_movable_attachments();
    fabric.run_for(200ms);
  }

  size_t count_renewals(Duration duration) {
    renewal_count = 0;
    fabric.run_for(duration);
    return renewal_count;
  }

  void send_packets(Duration duration) {
    fabric.packets_per_interval = 1;
    fabric.run_for(duration);
    fabric.packets_per_interval = 0;
  }

  // Drops the datagrams between `nodes` and all others.
  void isolate_nodes(const std::set<size_t>& nodes) {
    fabric.filter = [nodes](size_t from, size_t to, Bytes /*datagram*/) {
      return nodes.contains(from) == nodes.contains(to);
    };
  }

  TestFabric fabric;
  size_t renewal_count = 0;
};

TEST_F(GatewayFaultTest, AFloatingAddressIsRenewedWhileItsVSwitchHasNoMajorityOrNoPrimary) {
  for (const size_t node : {3, 2, 1}) {
    fabric.is_paused[node] = true;
    for (int index = 0; index < 4; ++index) {
      EXPECT_GT(count_renewals(kAddressLifetime / 2), 0) << "after the pause of node " << node;
    }
  }
}

TEST_F(GatewayFaultTest, AFloatingAddressIsNotRenewedWhileOneStandbyIsWithTheMajority) {
  isolate_nodes({0, 1, kOtherStandby});
  fabric.run_for(kLocationCheckInterval);
  EXPECT_EQ(count_renewals(5s), 0);
}

TEST_F(GatewayFaultTest, AGatewayThatReachesOnlyItsStandbysIsReplacedAndRenewsNothing) {
  fabric.filter = [](size_t from, size_t to, Bytes /*datagram*/) {
    return std::min(from, to) != 0 || std::max(from, to) >= kOtherStandby;
  };
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kFloatingId) != 0; }));
  EXPECT_EQ(count_renewals(5s), 0);
}

TEST_F(GatewayFaultTest, AStandbyTakesOverFromAReachableSwitchThatLacksTheAttachment) {
  proto::ControllerMessage message;
  proto::AttachmentUpdate& update = *message.add_attachments();
  update.set_attachment_id(kStreamId);
  update.set_version(UINT32_MAX);
  update.set_deleted(true);
  fabric.inject_control_message(0, message);
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kStreamId) != 0; }, 10s));
  send_packets(100ms);
  fabric.run_for(10s);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), 0);
}

using GatewayKnownBugTest = GatewayFaultTest;

TEST_F(GatewayKnownBugTest, APauseOfTheTargetBeforeItReceivesTheHandoffLosesNothing) {
  bool is_draining = false;
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId /*id*/, PortMode mode,
                               PortState& /*state*/) {
    is_draining |= mode == PortMode::kDraining;
  };
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return is_draining; }));
  fabric.is_paused[kStandby] = true;
  send_packets(2s);
  fabric.is_paused[kStandby] = false;
  send_packets(1s);
  fabric.run_for(1s);
  ASSERT_EQ(std::ranges::count(fabric.delivered, fabric.sent_count - 1), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fabric.delivered.size(), fabric.sent_count) << "GW-14",
                          "GW-14");
}

TEST_F(GatewayKnownBugTest, ATakeoverKeepsTheOutputsThatWereNeverSentToTheLostGateway) {
  constexpr size_t kBurstCount = 2000;
  fabric.packet_size = 1400;
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kStreamId) == kStandby; }));
  fabric.run_for(100ms);
  size_t transmitted_size = 0;
  fabric.filter = [&](size_t /*from*/, size_t to, Bytes datagram) {
    transmitted_size += to == kStandby ? datagram.size() : 0;
    return true;
  };
  fabric.is_paused[kStandby] = true;
  fabric.packets_per_interval = kBurstCount;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.sent_count != 0; }));
  fabric.packets_per_interval = 0;
  fabric.run_for(3s);
  send_packets(10ms);
  fabric.run_for(1s);
  ASSERT_EQ(std::ranges::count(fabric.delivered, fabric.sent_count - 1), 1);
  const size_t lost_count = fabric.sent_count - fabric.delivered.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_count, transmitted_size / fabric.packet_size) << "GW-15",
                          "GW-15");
}

}  // namespace
}  // namespace zinnia
