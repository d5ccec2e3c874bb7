// Movable attachments while a gateway or their vswitch is unavailable.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "base/gateway_timeouts.h"
#include "link/link_end.h"
#include "node/test_fabric.h"

namespace zinnia::gateway_fault_test {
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

  void move_stream_to_standby() {
    fabric.publish_movable_attachments(kStandby);
    ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kStreamId) == kStandby; }));
    fabric.run_for(100ms);
  }

  void pause_target_before_handoff() {
    fabric.edit_port_state = [this](size_t /*node*/, EndpointId /*id*/, PortMode mode,
                                    PortState& /*state*/) {
      is_draining |= mode == PortMode::kDraining;
    };
    fabric.publish_movable_attachments(kStandby);
    ASSERT_TRUE(fabric.run_until([&] { return is_draining; }));
    fabric.is_paused[kStandby] = true;
  }

  // Returns an update that changes the stream's specification.
  proto::ControllerMessage build_spec_change() {
    proto::ControllerMessage message;
    auto former_edit =
        std::exchange(fabric.edit_attachment, [&](const proto::AttachmentUpdate& current) {
          proto::AttachmentUpdate& update = *message.add_attachments() = current;
          update.set_version(UINT32_MAX);
          update.set_spec_digest(update.attachment_id() == kStreamId ? 1 : 0);
          proto::ForwardingEntry& entry = *update.add_neighbors();
          entry.set_endpoint_id(update.attachment_id());
          entry.set_spec_version(update.version());
          entry.set_spec_digest(update.spec_digest());
        });
    fabric.publish_movable_attachments();
    fabric.edit_attachment = std::move(former_edit);
    return message;
  }

  void expect_ascending_deliveries() const {
    EXPECT_EQ(std::ranges::adjacent_find(fabric.delivered, std::greater_equal()),
              fabric.delivered.end());
  }

  TestFabric fabric;
  bool is_draining = false;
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

TEST_F(GatewayFaultTest, AFloatingAddressWithoutAStandbyIsRenewedWhileOneOfTwoReplicasAnswers) {
  ASSERT_TRUE(fabric.move_vswitch({1, 2}));
  fabric.standby_nodes = {};
  fabric.publish_movable_attachments();
  for (const size_t node : {2, 1}) {
    fabric.is_paused = {};
    fabric.is_paused[node] = true;
    fabric.run_for(kAddressLifetime);
    EXPECT_GT(count_renewals(kAddressLifetime / 2), 0) << "in the pause of node " << node;
  }
  isolate_nodes({0});
  fabric.run_for(kLocationCheckInterval);
  EXPECT_EQ(count_renewals(5s), 0);
}

TEST_F(GatewayFaultTest, AFloatingAddressIsNotRenewedWhileOneStandbyIsWithTheMajority) {
  isolate_nodes({0, 1, kOtherStandby});
  fabric.run_for(kLocationCheckInterval);
  EXPECT_EQ(count_renewals(5s), 0);
}

// The gateway receives the same messages as in the previous test, where a standby takes over.
TEST_F(GatewayFaultTest, KnownBugAFloatingAddressExpiresWithoutAMajorityAndOneStandby) {
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  fabric.run_for(kLocationCheckInterval);
  ASSERT_GT(count_renewals(kAddressLifetime), 0);
  fabric.is_paused[kStandby] = true;
  fabric.run_for(kLocationCheckInterval);
  const size_t count = count_renewals(kAddressLifetime);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count, 0) << "GW-12", "GW-12");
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

TEST_F(GatewayFaultTest, AFloatingAddressIsRenewedAfterARestartInPlaceWithoutAMajority) {
  fabric.is_paused[2] = fabric.is_paused[3] = true;
  fabric.run_for(5s);
  fabric.restart_gateway();
  for (int index = 0; index < 4; ++index) {
    EXPECT_GT(count_renewals(kAddressLifetime / 2), 0);
  }
  isolate_nodes({0});
  fabric.restart_gateway();
  EXPECT_EQ(count_renewals(kAddressLifetime), 0);
}

// GW-761
TEST_F(GatewayFaultTest, OnlyAPauseAfterTheEndOfARestartInPlaceCausesATakeover) {
  EXPECT_FALSE(fabric.announce_restart());
  fabric.run_for(100ms);
  ASSERT_TRUE(fabric.announce_restart());
  const auto has_taken_over = [&] { return fabric.get_gateway(kFloatingId) != 0; };
  fabric.is_paused[0] = true;
  fabric.run_for(1500ms);
  EXPECT_FALSE(has_taken_over());
  fabric.restart_gateway();
  fabric.is_paused[0] = false;
  fabric.run_for(100ms);
  EXPECT_FALSE(has_taken_over());
  fabric.is_paused[0] = true;
  fabric.run_for(900ms);
  EXPECT_TRUE(has_taken_over());
}

TEST_F(GatewayFaultTest, ATakeoverKeepsThePathMtuOfEachPeerAndLimitsNoOther) {
  for (uint32_t index = 0; index < 1024; ++index) {
    fabric.path_mtus[0][index] = 20000 + index;
    fabric.run_for(50us);
  }
  fabric.run_for(2 * kLeaseRenewalInterval);
  fabric.is_paused[0] = true;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kFloatingId) != 0; }));
  EXPECT_EQ(fabric.path_mtus[fabric.get_gateway(kFloatingId)], fabric.path_mtus[0]);
  EXPECT_EQ(fabric.min_path_mtus[fabric.get_gateway(kFloatingId)], 0);
}

TEST_F(GatewayFaultTest, TheActiveGatewayReportsAChangeOfTheSpecificationToItsStandbys) {
  const proto::ControllerMessage message = build_spec_change();
  // The primary does not hear of the change, and so cannot pass it on.
  fabric.filter = [](size_t from, size_t to, Bytes /*datagram*/) {
    return from != 0 || to >= kOtherStandby;
  };
  fabric.inject_control_message(0, message);
  fabric.run_for(2 * kLeaseRenewalInterval);
  fabric.is_paused[0] = true;
  fabric.run_for(3s);
  EXPECT_NE(fabric.get_gateway(kFloatingId), 0);
  EXPECT_EQ(fabric.get_gateway(kStreamId), 0);
}

TEST_F(GatewayFaultTest, AStandbyThatMissedAChangeOfTheSpecificationDoesNotTakeOver) {
  const proto::ControllerMessage message = build_spec_change();
  // Only the active gateway has a controller.
  fabric.inject_control_message(0, message);
  fabric.run_for(2 * kLocationCheckInterval);
  fabric.is_paused[0] = true;
  fabric.run_for(3s);
  EXPECT_NE(fabric.get_gateway(kFloatingId), 0);
  EXPECT_EQ(fabric.get_gateway(kStreamId), 0);
  fabric.inject_control_message(kStandby, message);
  EXPECT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kStreamId) == kStandby; }));
}

TEST_F(GatewayFaultTest, APauseOfTheTargetBeforeItReceivesTheHandoffLosesNothing) {
  pause_target_before_handoff();
  send_packets(2s);
  fabric.is_paused[kStandby] = false;
  send_packets(1s);
  fabric.run_for(1s);
  ASSERT_EQ(std::ranges::count(fabric.delivered, fabric.sent_count - 1), 1);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  expect_ascending_deliveries();
}

TEST_F(GatewayFaultTest, KnownBugAPausedFloatingTargetLosesTheFramesThatItHolds) {
  fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
    update.mutable_spec()->clear_addresses();
    if (update.attachment_id() == kStreamId) {
      update.clear_move();
    }
  };
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kFloatingId) == kStandby; }));
  send_packets(3ms);
  fabric.is_paused[kStandby] = true;
  fabric.run_for(2s);
  ASSERT_EQ(fabric.get_gateway(kFloatingId), 0);
  send_packets(10ms);
  fabric.is_paused[kStandby] = false;
  fabric.publish_movable_attachments();
  fabric.run_for(1s);
  const size_t lost_count = fabric.sent_count - fabric.delivered.size();
  ASSERT_EQ((*fabric.get_statistics(kStandby).mutable_drops())["link_reset"], lost_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0) << "GW-14", "GW-14");
}

TEST_F(GatewayFaultTest, ATargetThatResumesAfterTheTakeoverDoesNotStartItsClient) {
  pause_target_before_handoff();
  fabric.run_for(100ms);
  isolate_nodes({kStandby});
  fabric.run_for(2s);
  fabric.is_paused[kStandby] = false;
  fabric.run_for(1s);
  EXPECT_EQ(fabric.get_gateway(kStreamId), 0);
}

// Only the log tells the next primary that the target has been active.
TEST_F(GatewayFaultTest, ANewPrimaryRepeatsNothingThatALostTargetHasDelivered) {
  pause_target_before_handoff();
  fabric.run_for(5ms);
  fabric.filter = [](size_t from, size_t to, Bytes /*datagram*/) {
    return to != 0 && to != kOtherStandby && (from != kStandby || to == 1);
  };
  fabric.is_paused[kStandby] = false;
  send_packets(10ms);
  ASSERT_FALSE(fabric.delivered.empty());
  isolate_nodes({1, kStandby});
  fabric.run_for(3s);
  send_packets(10ms);
  fabric.run_for(1s);
  ASSERT_EQ(fabric.delivered.back(), fabric.sent_count - 1);
  expect_ascending_deliveries();
}

TEST_F(GatewayFaultTest, ABlockedWriteIsRetriedWithoutANotification) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& state) { state.backlog_size = 1; };
  fabric.blocked_attachments = {kStreamId};
  send_packets(10ms);
  fabric.blocked_attachments = {};
  fabric.run_for(1s);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

TEST_F(GatewayFaultTest, MovesOfTheVSwitchDoNotPostponeATakeover) {
  move_stream_to_standby();
  fabric.is_paused[kStandby] = true;
  for (size_t index = 0; fabric.get_gateway(kStreamId) == kStandby; ++index) {
    ASSERT_LT(index, 3);
    send_packets(10ms);
    ASSERT_TRUE(fabric.move_vswitch({index % 2 == 0 ? 4U : 1U, 2, 3}));
  }
}

TEST_F(GatewayFaultTest, AGatewayThatResumesTakesOverAtOnceIfItsSuccessorWasRemoved) {
  fabric.blocked_attachments = {kStreamId};
  send_packets(10ms);
  fabric.is_paused[0] = true;
  ASSERT_TRUE(fabric.run_until(
      [&] { return (*fabric.get_statistics(1).mutable_drops())["link_reset"] != 0; }));
  fabric.is_paused = {};
  fabric.is_paused[kStandby] = fabric.is_paused[kOtherStandby] = true;
  fabric.standby_nodes = {};
  fabric.publish_movable_attachments();
  bool has_started = false;
  fabric.port_mode_observer = [&](size_t node, EndpointId id, PortMode mode) {
    has_started |= node == 0 && id == kStreamId && mode == PortMode::kActive;
  };
  EXPECT_TRUE(fabric.run_until([&] { return has_started; }, 3 * kGatewayLeaseTime));
}

// A packet for each attachment waits in the socket of the paused gateway, the floating one's first.
// No later datagram arrives there.
class PendingEgressTest : public GatewayFaultTest {
 protected:
  PendingEgressTest() {
    fabric.egress_observer = [this](EndpointId id, Bytes /*frame*/) { ++write_counts[id]; };
    for (const EndpointId id : {kStreamId, kFloatingId}) {
      fabric.inject_frame(build_frame({}), id);
      fabric.run_for(20us);
    }
    fabric.is_paused[0] = true;
    fabric.run_for(500us);
    isolate_nodes({0});
  }

  void resume_gateway() {
    fabric.is_paused[0] = false;
    fabric.run_for(1ms);
  }

  std::map<EndpointId, int> write_counts;
};

TEST_F(PendingEgressTest, IsWrittenAfterAShortPause) {
  ASSERT_TRUE(write_counts.empty());
  resume_gateway();
  EXPECT_EQ(write_counts[kFloatingId], 1);
  EXPECT_EQ(write_counts[kStreamId], 1);
}

TEST_F(PendingEgressTest, IsNotWrittenToAFloatingAddressAfterItsTakeover) {
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kFloatingId) != 0; }));
  write_counts.clear();
  resume_gateway();
  EXPECT_EQ(write_counts[kFloatingId], 0);
}

TEST_F(PendingEgressTest, IsNotWrittenToAClientThatConnectsWhileTheTurnIsQueued) {
  fabric.egress_observer = [this](EndpointId id, Bytes /*frame*/) {
    if (++write_counts[id] == 1 && id == kFloatingId) {
      fabric.edit_port_state = [](size_t, EndpointId, PortMode, PortState& state) {
        state.client_serial *= 2;
      };
      fabric.resume_egress(kStreamId);
    }
  };
  resume_gateway();
  EXPECT_EQ(write_counts[kStreamId], 0);
  // The vswitch now confirms the connection.
  fabric.filter = nullptr;
  fabric.run_for(100ms);
  EXPECT_EQ(write_counts[kStreamId], 1);
}

// The ingress moves while the vswitch holds a backlog of it.
class IngressBacklogTest : public GatewayFaultTest {
 protected:
  static constexpr size_t kBacklogSize = 1'400'000;

  IngressBacklogTest() {
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_spec()->clear_addresses();
      if (update.attachment_id() == kStreamId) {
        update.clear_move();
      }
    };
    fabric.packet_size = kBacklogSize / 1000;
    fabric.blocked_attachments = {kStreamId};
    send_packets(1s);
    fabric.filter = [this](size_t from, size_t to, Bytes datagram) {
      log_size += from == 1 && to == 2 ? datagram.size() : 0;
      return !is_source_cut || from + to != kStandby || std::min(from, to) != 0;
    };
    fabric.port_mode_observer = [this](size_t node, EndpointId /*id*/, PortMode mode) {
      has_source_stopped |= node == 0 && mode == PortMode::kStandby;
    };
    fabric.publish_movable_attachments(kStandby);
    EXPECT_TRUE(fabric.run_until([&] { return has_source_stopped; }));
  }

  size_t log_size = 0;
  bool is_source_cut = false;
  bool has_source_stopped = false;
};

TEST_F(IngressBacklogTest, IsNotCopiedIntoTheLogAndSurvivesThePrimary) {
  fabric.run_for(500ms);
  EXPECT_LT(log_size, kBacklogSize / 20);
  fabric.is_paused[1] = true;
  fabric.resume_egress();
  fabric.run_for(3s);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  expect_ascending_deliveries();
}

TEST_F(IngressBacklogTest, IsCopiedIntoTheLogIfTheTargetCannotFetchIt) {
  is_source_cut = true;
  fabric.run_for(500ms);
  EXPECT_GT(log_size, kBacklogSize / 4);
}

TEST_F(IngressBacklogTest, IsNotFetchedFromAnUnreachableSourceThatHasLostIt) {
  is_source_cut = true;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_gateway(kFloatingId) == kStandby; }));
  fabric.run_for(2s);
  ASSERT_TRUE(fabric.attachment_statuses[kStandby][kFloatingId].is_fetching());
  // An update without the move makes the source discard its former link, as a restart does.
  fabric.publish_movable_attachments();
  EXPECT_TRUE(fabric.run_until(
      [&] { return !fabric.attachment_statuses[kStandby][kFloatingId].is_fetching(); }));
}

// A burst has filled the reserve of the ingress queue behind a narrow uplink.
class FullQueueTest : public GatewayFaultTest {
 protected:
  FullQueueTest() {
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_spec()->clear_addresses();
      update.mutable_spec()->set_queue_delay_ms(0);
    };
    fabric.publish_movable_attachments();
    fabric.bottleneck_bytes_per_s = 2e5;
    fabric.queue_limit = 20ms;
    fabric.packet_size = 1400;
    // Each restart grants the reserve, as a move does.
    fabric.packets_per_interval = 5;
    for (int index = 0; index < 4; ++index) {
      fabric.restart_gateway();
      fabric.run_for(500ms);
    }
    fabric.packets_per_interval = 0;
    fabric.run_for(1s);
  }

  void expect_no_loss() {
    fabric.bottleneck_bytes_per_s = 0;
    fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }, 20s);
    EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
    expect_ascending_deliveries();
  }
};

TEST_F(FullQueueTest, PreventsNoMoveOfItsGateway) {
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(kTargetReadyTimeout + 1s);
  for (const EndpointId id : {kFloatingId, kStreamId}) {
    EXPECT_EQ(fabric.attachment_statuses[0][id].refusal_reason(), "");
    EXPECT_EQ(fabric.get_gateway(id), kStandby);
  }
  expect_no_loss();
}

TEST_F(FullQueueTest, HasMoreRoomAtTheTargetOfItsMove) {
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.attachment_statuses[kStandby][kFloatingId].is_fetching(); }, 10s));
  fabric.packet_interval = 200us;
  send_packets(600ms);
  ASSERT_GT((fabric.sent_count - fabric.delivered.size()) * fabric.packet_size, 4 * kMinRetention);
  expect_no_loss();
}

TEST_F(GatewayFaultTest, ATakeoverKeepsTheQueueOfARoutersPort) {
  fabric.set_config(R"(
      ports { name: "third" link_id: 23 peer_id: 13 }
      functions { id: 2 router {
        ports { name: "inside" addresses: "10.255.255.254/8" }
        ports { name: "outside" addresses: "192.0.2.254/24" }
        ports { name: "third" addresses: "198.51.100.254/24" } } })");
  move_stream_to_standby();
  fabric.packet_size = 1400;
  fabric.is_paused[kStandby] = true;
  send_packets(100ms);
  // The primary suspects the gateway by now.
  const uint32_t former_count = fabric.sent_count;
  fabric.packet_interval = 200us;
  send_packets(1s);
  fabric.run_for(1s);
  EXPECT_EQ(std::ranges::count_if(fabric.delivered,
                                  [&](uint32_t number) { return number >= former_count; }),
            fabric.sent_count - former_count);
  expect_ascending_deliveries();
}

TEST_F(GatewayFaultTest, ATakeoverKeepsTheOutputsThatWereNeverSentToTheLostGateway) {
  constexpr size_t kBurstCount = 2000;
  fabric.packet_size = 1400;
  move_stream_to_standby();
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
  EXPECT_LE(lost_count, transmitted_size / fabric.packet_size);
  EXPECT_EQ((*fabric.get_statistics(1).mutable_drops())["link_reset"], lost_count);
  // The lost gateway delivers what it was sent, before it learns of the takeover.
  fabric.is_paused[kStandby] = false;
  fabric.run_for(1s);
  std::ranges::sort(fabric.delivered);
  expect_ascending_deliveries();
}

}  // namespace
}  // namespace zinnia::gateway_fault_test
