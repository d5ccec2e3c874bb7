// An active gateway with a PortState::underlay_error leaves its floating address to a standby.
#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "base/gateway_timeouts.h"
#include "node/test_fabric.h"

namespace zinnia::underlay_handover_test {
namespace {

constexpr EndpointId kFloatingId = TestFabric::kIngressId;

class UnderlayHandoverTest : public testing::Test {
 protected:
  UnderlayHandoverTest() {
    fabric.packets_per_interval = 0;
    // As a standby, gateway 0 looks intact.
    fabric.edit_port_state = [this](size_t node, EndpointId /*id*/, PortMode mode,
                                    PortState& state) {
      state.underlay_error = has_fault && node == 0 && mode != PortMode::kStandby ? "fault" : "";
      state.is_underlay_error_suspected = is_suspected;
      state.is_routed = is_routed;
      state.lacks_bgp_session = node == node_without_session;
    };
    fabric.port_mode_observer = [this](size_t node, EndpointId id, PortMode mode) {
      if (has_fault && node == 0 && id == kFloatingId && mode == PortMode::kStandby) {
        ++handover_count;
      }
    };
  }

  void start_fault() {
    has_fault = true;
    fabric.resume_egress(kFloatingId);
  }

  TestFabric fabric;
  bool has_fault = false;
  bool is_suspected = false;
  bool is_routed = false;
  std::optional<size_t> node_without_session;
  size_t handover_count = 0;
};

TEST_F(UnderlayHandoverTest, TheFormerGatewayIsNotItsOwnSuccessor) {
  constexpr size_t kStandby = 6;
  fabric.standby_nodes = {kStandby};
  fabric.extra_latencies[kStandby] = 60ms;
  fabric.publish_movable_attachments();
  fabric.run_for(2s);
  start_fault();
  fabric.run_for(2s);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), kStandby);
  EXPECT_EQ(handover_count, 1);
}

TEST_F(UnderlayHandoverTest, AnIngressBacklogDelaysTheHandoverForALimitedTime) {
  fabric.publish_movable_attachments();
  fabric.run_for(200ms);
  fabric.blocked_attachments = {TestFabric::kEgressId};
  fabric.packet_size = 1400;
  fabric.packets_per_interval = 1;
  fabric.run_for(3s);
  fabric.packets_per_interval = 0;
  start_fault();
  fabric.run_for(kPortDrainTimeout / 2);
  EXPECT_EQ(handover_count, 0);
  fabric.run_for(kPortDrainTimeout);
  EXPECT_NE(fabric.get_gateway(kFloatingId), 0);
}

TEST_F(UnderlayHandoverTest, ASuspectedFaultRequestsMovesInsteadOfATakeover) {
  const proto::AttachmentStatus& status = fabric.attachment_statuses[0][kFloatingId];
  is_suspected = true;
  fabric.publish_movable_attachments();
  fabric.run_for(200ms);
  start_fault();
  fabric.run_for(2 * kPortDrainTimeout);
  EXPECT_EQ(handover_count, 0);
  const auto requests_move = [&] { return !status.requested_move_targets().empty(); };
  EXPECT_TRUE(requests_move());

  fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
    update.mutable_move()->set_is_cancelled(true);
  };
  fabric.publish_movable_attachments(fabric.standby_nodes.front());
  ASSERT_TRUE(fabric.run_until([&] { return status.refused_move_id() != 0; }));
  fabric.edit_attachment = [](proto::AttachmentUpdate&) {};
  fabric.publish_movable_attachments();
  EXPECT_FALSE(fabric.run_until(requests_move, kMoveRequestInterval / 2));
  EXPECT_TRUE(fabric.run_until(requests_move, kMoveRequestInterval));
}

TEST_F(UnderlayHandoverTest, ASuspectedFaultRequestsNoMoveToAStandbyWithoutABgpSession) {
  const proto::AttachmentStatus& status = fabric.attachment_statuses[0][kFloatingId];
  is_suspected = true;
  fabric.standby_nodes = {5, 6};
  fabric.publish_movable_attachments();
  fabric.run_for(200ms);
  start_fault();
  fabric.run_for(kPortDrainTimeout);
  EXPECT_EQ(status.requested_move_targets_size(), 2);
  node_without_session = 5;
  fabric.run_for(kPortDrainTimeout);
  ASSERT_EQ(status.requested_move_targets_size(), 1);
  EXPECT_EQ(status.requested_move_targets(0), TestFabric::get_address(6).value);
}

// No controller answers the gateway's requests for a move.
class RouteTrialTest : public UnderlayHandoverTest {
 protected:
  RouteTrialTest() {
    is_suspected = is_routed = true;
    fabric.follows_announcement = false;
    fabric.standby_nodes = {5, 6};
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_spec()->clear_addresses();
    };
    fabric.port_mode_observer = [this](size_t node, EndpointId id, PortMode mode) {
      if (id == kFloatingId) {
        modes[node] = mode;
        has_source_withdrawn |=
            has_fault && node == 0 && (mode == PortMode::kDraining || mode == PortMode::kStandby);
      }
    };
    fabric.publish_movable_attachments();
    fabric.run_for(200ms);
    start_fault();
  }

  bool wait_for_mode(size_t node, PortMode mode) {
    return fabric.run_until([&] { return modes[node] == mode; }, 30s);
  }

  void set_small_mtus(const std::set<size_t>& nodes) {
    fabric.get_echo_state = [](size_t) { return EchoState{.has_control_reply = true}; };
    fabric.edit_port_state = [nodes, edit_state = fabric.edit_port_state](
                                 size_t node, EndpointId id, PortMode mode, PortState& state) {
      edit_state(node, id, mode, state);
      state.required_mtu = 1500;
      state.underlay_mtu = nodes.contains(node) ? 1400 : 1500;
    };
  }

  std::map<size_t, PortMode> modes;
  bool has_source_withdrawn = false;
};

TEST_F(RouteTrialTest, TheStandbyThatReceivesAFrameTakesOverAndDeliversIt) {
  ASSERT_TRUE(wait_for_mode(5, PortMode::kBackup));
  ASSERT_TRUE(wait_for_mode(6, PortMode::kBackup));
  EXPECT_FALSE(has_source_withdrawn);
  // An update without a move does not end the trial.
  fabric.publish_movable_attachments();
  fabric.run_for(kRouteConvergenceTime);
  fabric.set_gateway(kFloatingId, 6);
  fabric.inject_records(join_records({build_frame({.payload_size = 10})}), kFloatingId);
  fabric.run_for(1s);
  EXPECT_EQ(modes[6], PortMode::kActive);
  EXPECT_EQ(modes[0], PortMode::kStandby);
  EXPECT_EQ(fabric.attachment_statuses[6][kFloatingId].takeovers_size(), 1);
  EXPECT_EQ(fabric.delivered.size(), 1);
}

TEST_F(RouteTrialTest, AWrongSuspicionLosesNoFrame) {
  ASSERT_TRUE(wait_for_mode(5, PortMode::kBackup));
  fabric.packet_interval = 10ms;
  fabric.packets_per_interval = 1;
  ASSERT_TRUE(wait_for_mode(5, PortMode::kStandby));
  fabric.packets_per_interval = 0;
  fabric.run_for(200ms);
  EXPECT_FALSE(has_source_withdrawn);
  EXPECT_GT(fabric.sent_count, 0);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

TEST_F(RouteTrialTest, AStandbyWithTheRequiredMtuPrecedesOneWithout) {
  set_small_mtus({5});
  ASSERT_TRUE(fabric.run_until(
      [&] { return modes[5] == PortMode::kBackup || modes[6] == PortMode::kBackup; }, 30s));
  EXPECT_EQ(modes[5], PortMode::kStandby);
  EXPECT_TRUE(wait_for_mode(5, PortMode::kBackup));
}

}  // namespace
}  // namespace zinnia::underlay_handover_test
