// Moves and takeovers of a floating address and of a routed stream attachment.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "attachment/frames.h"
#include "base/gateway_timeouts.h"
#include "gateway/protocol/neighbor_message.h"
#include "node/test_fabric.h"

namespace zinnia::movable_attachment_test {
namespace {

constexpr EndpointId kFloatingId = TestFabric::kIngressId;
constexpr EndpointId kStreamId = TestFabric::kEgressId;
constexpr size_t kStandby = 6;
constexpr size_t kOtherStandby = 5;

class MovableAttachmentTest : public testing::Test {
 protected:
  MovableAttachmentTest() {
    fabric.packet_interval = 200us;
    fabric.packets_per_interval = 0;
    fabric.egress_observer = [this](EndpointId /*id*/, Bytes frame) {
      ip_frame_count += load_be16(&frame[12]) == 0x0800 ? 1 : 0;
    };
  }

  void start_attachments() {
    fabric.publish_movable_attachments();
    fabric.run_for(200ms);
  }

  // For the destination of the fabric's packets.
  void send_arp_reply() {
    const ByteVector reply = make_neighbor_frame(
        {false, {0xc0000201, false}, {2, 0, 0, 0, 0, 1}, {0xc00002fe, false}}, kBroadcastAddress);
    fabric.inject_records(join_records({reply}), kStreamId);
  }

  void start_traffic() {
    fabric.packets_per_interval = 1;
    fabric.run_for(10ms);
    send_arp_reply();
    fabric.run_for(100ms);
  }

  size_t count_lost_packets() {
    fabric.packets_per_interval = 0;
    fabric.run_for(500ms);
    return fabric.sent_count - ip_frame_count;
  }

  size_t wait_for_successor(EndpointId id) {
    fabric.run_until([&] { return fabric.get_gateway(id) != 0; }, 2s);
    return fabric.get_gateway(id);
  }

  TestFabric fabric;
  size_t ip_frame_count = 0;
};

TEST_F(MovableAttachmentTest, AMoveKeepsFramesWhoseNeighborAnswersAfterTheStopRecord) {
  bool is_stopping = false;
  bool has_answered = false;
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId id, PortMode mode, PortState& state) {
    if (id == kStreamId && mode == PortMode::kDraining) {
      is_stopping = true;
      state.is_settled = has_answered;
    }
  };
  start_attachments();
  fabric.packets_per_interval = 1;
  fabric.run_for(10ms);
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return is_stopping; }));
  send_arp_reply();
  has_answered = true;
  EXPECT_EQ(wait_for_successor(kStreamId), kStandby);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MovableAttachmentTest, AFloatingMovePausesOneWayEgressForTheUnderlaySkew) {
  constexpr Duration kStep = 100us;
  fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
    if (update.attachment_id() == kStreamId) {
      update.mutable_spec()->clear_addresses();
      update.clear_move();
    }
  };
  start_attachments();
  fabric.publish_movable_attachments(kStandby);
  const ByteVector records = join_records({build_frame({})});
  const auto count_written_frames = [&](size_t node) {
    return fabric.get_statistics(node).packets_out();
  };
  Duration pause{};
  for (Duration elapsed{}; count_written_frames(kStandby) == 0; elapsed += kStep) {
    ASSERT_LT(elapsed, 3s);
    const uint64_t source_count = count_written_frames(0);
    fabric.inject_records(records, kStreamId);
    fabric.run_for(kStep);
    pause = count_written_frames(0) == source_count ? pause + kStep : Duration{};
    // The source sends while the route converges.
    ASSERT_LT(pause, 2 * kMaxUnderlaySkew);
  }
  EXPECT_GE(pause, kMaxUnderlaySkew);
}

TEST_F(MovableAttachmentTest, AStallOf300MsLosesNothingAtTheContractedRate) {
  fabric.edit_attachment = [&](proto::AttachmentUpdate& update) {
    update.mutable_limits()->set_packets_per_s(1s / fabric.packet_interval);
  };
  start_attachments();
  start_traffic();
  fabric.packets_per_interval = 0;
  fabric.is_paused[0] = true;
  fabric.run_for(300ms - fabric.packet_interval);
  // The input that the kernel has buffered.
  fabric.packets_per_interval = 300ms / fabric.packet_interval;
  fabric.run_for(fabric.packet_interval);
  fabric.packets_per_interval = 1;
  fabric.is_paused[0] = false;
  fabric.run_for(500ms);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), 0);
  EXPECT_EQ(fabric.get_gateway(kStreamId), 0);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MovableAttachmentTest, ATakeoverPrefersAMoreDistantStandbyThatHasTheClient) {
  fabric.standby_nodes = {kOtherStandby, kStandby};
  fabric.extra_latencies[kStandby] = 60ms;
  fabric.edit_port_state = [](size_t node, EndpointId /*id*/, PortMode /*mode*/, PortState& state) {
    state.client_serial = node == kOtherStandby ? 0 : state.client_serial;
  };
  start_attachments();
  start_traffic();
  fabric.is_paused[0] = true;
  EXPECT_EQ(wait_for_successor(kStreamId), kStandby);
}

TEST_F(MovableAttachmentTest, ATakeoverPrefersAMoreDistantStandbyThatReachesTheRemoteEndpoint) {
  fabric.standby_nodes = {kOtherStandby, kStandby};
  fabric.extra_latencies[kStandby] = 60ms;
  fabric.edit_port_state = [](size_t node, EndpointId /*id*/, PortMode /*mode*/, PortState& state) {
    state.path_proof_time = node == kOtherStandby ? std::nullopt : state.path_proof_time;
  };
  start_attachments();
  start_traffic();
  fabric.is_paused[0] = true;
  EXPECT_EQ(wait_for_successor(kFloatingId), kStandby);
}

TEST_F(MovableAttachmentTest, ATakeoverPrefersAMoreDistantStandbyThatHasABgpSession) {
  fabric.standby_nodes = {kOtherStandby, kStandby};
  fabric.extra_latencies[kStandby] = 60ms;
  fabric.edit_port_state = [](size_t node, EndpointId /*id*/, PortMode /*mode*/, PortState& state) {
    state.lacks_bgp_session = node == kOtherStandby;
  };
  start_attachments();
  start_traffic();
  fabric.is_paused[0] = true;
  EXPECT_EQ(wait_for_successor(kFloatingId), kStandby);
}

TEST_F(MovableAttachmentTest, ATakeoverPrefersAMoreDistantStandbyWhoseMtuSuffices) {
  fabric.standby_nodes = {kOtherStandby, kStandby};
  fabric.extra_latencies[kStandby] = 60ms;
  fabric.edit_port_state = [](size_t node, EndpointId /*id*/, PortMode /*mode*/, PortState& state) {
    state.required_mtu = 1500;
    state.underlay_mtu = node == kOtherStandby ? 1400 : 1500;
  };
  start_attachments();
  start_traffic();
  fabric.is_paused[0] = true;
  EXPECT_EQ(wait_for_successor(kFloatingId), kStandby);
}

TEST_F(MovableAttachmentTest, AMoveWaitsForAProofOfTheTargetsPathThatIsNewerThanTheMove) {
  Time proof_time = 1s;
  fabric.edit_port_state = [&](size_t node, EndpointId /*id*/, PortMode /*mode*/,
                               PortState& state) {
    state.path_proof_time = node == kStandby ? proof_time : kNever;
  };
  start_attachments();
  start_traffic();
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(kTargetReadyTimeout - 500ms);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), 0);
  EXPECT_EQ(fabric.get_gateway(kStreamId), 0);
  proof_time = kNever;
  EXPECT_EQ(wait_for_successor(kFloatingId), kStandby);
  EXPECT_EQ(wait_for_successor(kStreamId), kStandby);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MovableAttachmentTest, AFloatingAddressMovesIfNeitherGatewayReachesTheRemoteEndpoint) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& state) { state.path_proof_time.reset(); };
  start_attachments();
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(kTargetReadyTimeout);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), kStandby);
}

TEST_F(MovableAttachmentTest, AStandbyThatHasNotHeardOfItsRemovalDoesNotTakeOver) {
  start_attachments();
  fabric.standby_nodes.clear();
  start_attachments();
  start_traffic();
  fabric.is_paused[0] = true;
  EXPECT_EQ(wait_for_successor(kStreamId), 0);
  fabric.standby_nodes = {kStandby};
  fabric.publish_movable_attachments();
  EXPECT_EQ(wait_for_successor(kStreamId), kStandby);
}

TEST_F(MovableAttachmentTest, AGatewayThatIgnoredItsRemovalRestartsInPlace) {
  proto::ControllerMessage removal;
  fabric.edit_attachment = [&](const proto::AttachmentUpdate& update) {
    proto::AttachmentUpdate& removed = *removal.add_attachments();
    removed.set_attachment_id(update.attachment_id());
    removed.set_slice_id(update.slice_id());
    removed.set_version(update.version() + 1);
  };
  start_attachments();
  fabric.inject_control_message(0, removal);
  fabric.restart_gateway();
  fabric.run_for(200ms);
  start_traffic();
  EXPECT_EQ(count_lost_packets(), 0);
}

// The temporary process of a restart in place has no controller.
class MissedAbortTest : public MovableAttachmentTest {
 protected:
  // Node 0 is the move's target, and hears of it only from the source.
  void abort_move(size_t held_frame_count) {
    start_attachments();
    fabric.publish_movable_attachments(kStandby);
    ASSERT_EQ(wait_for_successor(kFloatingId), kStandby);
    fabric.run_for(5s);
    proto::ControllerMessage source_message;
    fabric.edit_attachment = [&](proto::AttachmentUpdate& update) {
      if (update.attachment_id() == kFloatingId) {
        (*source_message.add_attachments() = update).set_version(update.version() + 1);
      }
      update.clear_move();
    };
    bool is_announcing = false;
    fabric.port_mode_observer = [&](size_t node, EndpointId /*id*/, PortMode mode) {
      is_announcing |= node == 0 && mode == PortMode::kAnnouncing;
    };
    fabric.follows_announcement = held_frame_count != 0;
    fabric.publish_movable_attachments(0, 1);
    fabric.inject_control_message(kStandby, source_message);
    ASSERT_TRUE(fabric.run_until([&] { return is_announcing; }));
    for (size_t index = 0; index < held_frame_count; ++index) {
      fabric.inject_frame(ByteVector(kMinPacketSize), kFloatingId);
    }
    proto::AttachmentUpdate& cancellation = *source_message.mutable_attachments(0);
    cancellation.clear_move();
    cancellation.set_version(cancellation.version() + 1);
    fabric.inject_control_message(kStandby, source_message);
    fabric.run_for(15s);
    ASSERT_EQ(fabric.get_gateway(kFloatingId), kStandby);
    fabric.edit_attachment = [](proto::AttachmentUpdate&) {};
    fabric.port_mode_observer = [](size_t, EndpointId, PortMode) {};
  }
};

TEST_F(MissedAbortTest, TheTargetRestartsInPlace) {
  abort_move(0);
  fabric.restart_gateway();
  start_traffic();
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MissedAbortTest, ARestartInPlaceKeepsTheHeldFramesUntilTheOutcomeIsKnown) {
  abort_move(3);
  fabric.restart_gateway();
  fabric.restart_gateway();
  fabric.run_for(1s);
  EXPECT_TRUE(fabric.get_statistics(0).drops().empty());
  fabric.edit_attachment = [](proto::AttachmentUpdate& update) { update.set_version(UINT32_MAX); };
  fabric.publish_movable_attachments();
  fabric.run_for(1s);
  EXPECT_EQ((*fabric.get_statistics(0).mutable_drops())["attachment_down"], 3);
}

TEST_F(MovableAttachmentTest, TheBacklogOfATakeoverWaitsForItsNeighbor) {
  fabric.packet_size = 1400;
  // The floating address stays on a gateway that does not fail.
  fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
    if (update.attachment_id() == kStreamId) {
      update.clear_move();
    }
  };
  start_attachments();
  start_traffic();
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(100ms);
  fabric.is_paused[0] = true;
  fabric.run_for(30ms);
  const size_t max_lost_count = fabric.sent_count - ip_frame_count;
  fabric.packets_per_interval = 20;
  fabric.run_for(20ms);
  fabric.packets_per_interval = 0;
  ASSERT_EQ(wait_for_successor(kStreamId), kStandby);
  fabric.run_for(50ms);
  send_arp_reply();
  EXPECT_LE(count_lost_packets(), max_lost_count);
}

TEST_F(MovableAttachmentTest, TheSourceKeepsItsRouteIfTheTargetsBgpSessionEndsInTheMove) {
  bool has_announced = false;
  bool has_withdrawn = false;
  fabric.port_mode_observer = [&](size_t node, EndpointId id, PortMode mode) {
    has_announced |= id == kFloatingId && mode == PortMode::kAnnouncing;
    has_withdrawn |= node == 0 && id == kFloatingId && mode == PortMode::kDraining;
  };
  fabric.edit_port_state = [&](size_t node, EndpointId /*id*/, PortMode /*mode*/,
                               PortState& state) {
    state.lacks_bgp_session = node == kStandby && has_announced;
  };
  fabric.follows_announcement = false;
  start_attachments();
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return has_announced; }));
  fabric.run_for(2 * kRouteConvergenceTime + kPortDrainTimeout);
  EXPECT_FALSE(has_withdrawn);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), 0);
}

TEST_F(MovableAttachmentTest, AFloatingMoveCommitsAfterOneFrameDuringRouteConvergence) {
  bool is_announcing = false;
  fabric.port_mode_observer = [&](size_t /*node*/, EndpointId id, PortMode mode) {
    is_announcing |= id == kFloatingId && mode == PortMode::kAnnouncing;
  };
  fabric.follows_announcement = false;
  start_attachments();
  fabric.publish_movable_attachments(kStandby);
  ASSERT_TRUE(fabric.run_until([&] { return is_announcing; }));
  fabric.run_for(kRouteConvergenceTime / 2);
  fabric.inject_records(join_records({build_frame({.payload_size = 10})}), kFloatingId);
  fabric.run_for(kTargetReadyTimeout);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), kStandby);
}

TEST_F(MovableAttachmentTest, AnUnfinishedProbeDoesNotShowThatTheRemoteEndpointIsDown) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& state) {
    state.path_proof_time.reset();
    state.path_probe_time = Time::min();
  };
  start_attachments();
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(2 * kTargetReadyTimeout);
  EXPECT_EQ(fabric.get_gateway(kFloatingId), 0);
}

TEST_F(MovableAttachmentTest, NeighborsDoNotExpireWhileTheirRequestsWaitBehindABacklog) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& state) { state.backlog_size = 4 << 20; };
  fabric.packet_interval = 5ms;
  start_attachments();
  start_traffic();
  fabric.run_for(40s);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MovableAttachmentTest, FramesForANewNeighborWaitWhileItsRequestIsBehindABacklog) {
  size_t backlog_size = 4 << 20;
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                               PortState& state) { state.backlog_size = backlog_size; };
  fabric.packet_interval = 3ms;
  fabric.packet_size = 1400;
  start_attachments();
  fabric.packets_per_interval = 1;
  fabric.run_for(5s);
  backlog_size = 0;
  fabric.run_for(10ms);
  send_arp_reply();
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(MovableAttachmentTest, FramesForANewNeighborWaitWhileAnIdleClientHasNotReadItsRequest) {
  bool is_client_paused = false;
  size_t backlog_size = 0;
  fabric.egress_observer = [&, count_frame = fabric.egress_observer](EndpointId id, Bytes frame) {
    backlog_size += is_client_paused && id == kStreamId ? frame.size() : 0;
    count_frame(id, frame);
  };
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId id, PortMode /*mode*/,
                               PortState& state) {
    state.backlog_size = id == kStreamId ? backlog_size : 0;
  };
  fabric.packet_interval = 3ms;
  fabric.packet_size = 1400;
  start_attachments();
  is_client_paused = true;
  fabric.packets_per_interval = 1;
  fabric.run_for(5s);
  is_client_paused = false;
  backlog_size = 0;
  fabric.run_for(10ms);
  send_arp_reply();
  EXPECT_EQ(count_lost_packets(), 0);
}

// GW-973: the client has read the request for another neighbor, which does not answer.
TEST_F(MovableAttachmentTest, AnotherUnresolvedNeighborDoesNotHideAnUnreadRequest) {
  bool is_client_paused = false;
  size_t backlog_size = 0;
  fabric.egress_observer = [&, count_frame = fabric.egress_observer](EndpointId id, Bytes frame) {
    backlog_size += is_client_paused && id == kStreamId ? frame.size() : 0;
    count_frame(id, frame);
  };
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId id, PortMode /*mode*/,
                               PortState& state) {
    state.backlog_size = id == kStreamId ? backlog_size : 0;
  };
  fabric.packet_interval = 3ms;
  fabric.packet_size = 1400;
  start_attachments();
  fabric.inject_records(join_records({build_frame({.destination = "192.0.2.9"})}));
  fabric.run_for(10ms);
  is_client_paused = true;
  fabric.packets_per_interval = 1;
  fabric.run_for(5s);
  is_client_paused = false;
  backlog_size = 0;
  fabric.run_for(10ms);
  send_arp_reply();
  EXPECT_EQ(count_lost_packets(), 0);
}

// GW-973: the request is in the client's receive buffer, so the port has no backlog.
TEST_F(MovableAttachmentTest, KnownBugAPausedTcpClientOverflowsTheNeighborQueue) {
  fabric.packet_interval = 1ms;
  fabric.packet_size = 1400;
  start_attachments();
  fabric.packets_per_interval = 1;
  fabric.run_for(1s);
  send_arp_reply();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_lost_packets(), 0), "count_lost_packets()");
}

// GW-972
TEST_F(MovableAttachmentTest, AReplacedGatewayCountsItsBlockedOutput) {
  start_attachments();
  start_traffic();
  ASSERT_EQ(count_lost_packets(), 0);
  fabric.blocked_attachments.insert(kStreamId);
  fabric.inject_records(join_records({build_frame({})}));
  fabric.run_for(100ms);
  fabric.is_paused[0] = true;
  ASSERT_NE(wait_for_successor(kStreamId), 0);
  fabric.is_paused[0] = false;
  fabric.run_for(2s);
  uint64_t drop_count = 0;
  const auto report = fabric.get_load_report(0);
  for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
    const auto drops = endpoint.drops().find("attachment_down");
    drop_count += drops != endpoint.drops().end() ? drops->second : 0;
  }
  EXPECT_EQ(drop_count, 1);
}

TEST_F(MovableAttachmentTest, ASilentNeighborDelaysNoFrameOfAClientWithASmallBacklog) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& state) { state.backlog_size = 16 << 10; };
  start_attachments();
  start_traffic();
  const ByteVector frame = build_frame({.destination = "192.0.2.9", .payload_size = 1300});
  for (int round = 0; round < 100; ++round) {
    fabric.inject_records(join_records(Frames(10, frame)));
    fabric.run_for(1ms);
  }
  EXPECT_EQ(count_lost_packets(), 0);
}

// GW-1405: the client reads its socket every 20 ms.
TEST_F(MovableAttachmentTest, AnAddressScanDoesNotStallAResolvedNeighbor) {
  size_t backlog_size = 0;
  fabric.egress_observer = [&, count_frame = fabric.egress_observer](EndpointId id, Bytes frame) {
    backlog_size += id == kStreamId ? frame.size() : 0;
    count_frame(id, frame);
  };
  fabric.edit_port_state = [&](size_t /*node*/, EndpointId id, PortMode /*mode*/,
                               PortState& state) {
    state.backlog_size = id == kStreamId ? backlog_size : 0;
  };
  fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
    if (update.attachment_id() == kStreamId) {
      update.mutable_spec()->set_addresses(0, "192.0.2.254/16");
    }
  };
  fabric.packet_interval = 2ms;
  start_attachments();
  start_traffic();
  for (int round = 0; round < 40; ++round) {
    Frames frames;
    for (int host = 1; host <= 400; ++host) {
      const std::string address =
          "192.0." + std::to_string(3 + 2 * round + host % 2) + "." + std::to_string(1 + host / 2);
      frames.push_back(build_frame({.destination = address}));
    }
    fabric.inject_records(join_records(frames));
    fabric.run_for(20ms);
    backlog_size = 0;
  }
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode /*mode*/,
                              PortState& /*state*/) {};
  // The frames of 100 ms.
  EXPECT_LE(fabric.sent_count - ip_frame_count, 50);
  EXPECT_EQ(count_lost_packets(), 0);
}

// The update removes `addresses` while the port blocks a routed batch.
class RemovedAddressesTest : public MovableAttachmentTest {
 protected:
  RemovedAddressesTest() {
    start_attachments();
    start_traffic();
    fabric.blocked_attachments.insert(kStreamId);
    fabric.run_for(10ms);
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_spec()->clear_addresses();
    };
    start_attachments();
  }

  void unblock_port() {
    fabric.blocked_attachments.clear();
    fabric.resume_egress(kStreamId);
  }
};

TEST_F(RemovedAddressesTest, BlockedOutputIsWrittenInOrder) {
  unblock_port();
  EXPECT_EQ(count_lost_packets(), 0);
  // The gateway's ARP frames have no packet number.
  EXPECT_TRUE(std::ranges::is_sorted(std::span(fabric.delivered).last(1100)));
}

TEST_F(RemovedAddressesTest, BlockedOutputSurvivesARestartInPlace) {
  fabric.restart_gateway();
  unblock_port();
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(RemovedAddressesTest, IngressIsBridgedWhileOutputIsBlocked) {
  size_t bridged_count = 0;
  fabric.egress_observer = [&](EndpointId id, Bytes /*frame*/) {
    bridged_count += id == kFloatingId ? 1 : 0;
  };
  fabric.inject_records(join_records({build_frame({})}), kStreamId);
  fabric.run_for(100ms);
  EXPECT_EQ(bridged_count, 1);
}

class PausedIngressTest : public MovableAttachmentTest {
 protected:
  static constexpr size_t kPacketsPerS = 1000;

  PausedIngressTest() {
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      update.mutable_limits()->set_packets_per_s(kPacketsPerS);
      update.mutable_spec()->clear_addresses();
      if (update.attachment_id() == kFloatingId) {
        update.clear_move();
      }
    };
    start_attachments();
  }

  // Returns how many of the stream client's frames pass.
  size_t send_burst(size_t frame_count) {
    ip_frame_count = 0;
    fabric.inject_records(join_records(Frames(frame_count, build_frame({}))), kStreamId);
    fabric.run_for(200ms);
    return ip_frame_count;
  }
};

TEST_F(PausedIngressTest, TheBacklogOfAnAbortedMoveIsNotRateLimited) {
  fabric.edit_port_state = [](size_t /*node*/, EndpointId /*id*/, PortMode mode, PortState& state) {
    state.is_settled = mode != PortMode::kDraining;
  };
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(kPortDrainTimeout + 100ms);
  EXPECT_EQ(send_burst(2 * kPacketsPerS), 2 * kPacketsPerS);
}

// A blocked client with small writes has its backlog outside the socket, so no input stays unread.
TEST_F(PausedIngressTest, TheBacklogOfManyShortStallsIsNotRateLimitedButALaterBurstIs) {
  fabric.standby_nodes.clear();
  start_attachments();
  send_burst(1);
  for (int stall = 0; stall < 30; ++stall) {
    fabric.is_paused[0] = true;
    fabric.run_for(200ms);
    fabric.is_paused[0] = false;
    fabric.inject_records(join_records({build_frame({})}), kStreamId);
    fabric.run_for(1ms);
  }
  EXPECT_EQ(send_burst(4 * kPacketsPerS), 4 * kPacketsPerS);
  fabric.run_for(5s);
  EXPECT_LT(send_burst(kPacketsPerS), kPacketsPerS / 2);
}

TEST_F(PausedIngressTest, TheBacklogOfAStallIsNotRateLimitedButALaterBurstIs) {
  fabric.standby_nodes.clear();
  start_attachments();
  fabric.is_paused[0] = true;
  fabric.run_for(3s);
  fabric.is_paused[0] = false;
  const size_t passed_count = send_burst(5 * kPacketsPerS);
  EXPECT_GE(passed_count, 3 * kPacketsPerS);
  EXPECT_LT(passed_count, 7 * kPacketsPerS / 2);
  fabric.run_for(20s);
  EXPECT_LT(send_burst(kPacketsPerS), kPacketsPerS / 2);
}

}  // namespace
}  // namespace zinnia::movable_attachment_test
