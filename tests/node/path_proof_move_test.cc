// The source of a floating address's move keeps its route until the target has proved its own.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "attachment/frames.h"
#include "base/gateway_timeouts.h"
#include "node/test_fabric.h"

namespace zinnia::path_proof_move_test {
namespace {

using testing::HasSubstr;

constexpr EndpointId kFloatingId = TestFabric::kIngressId;
constexpr size_t kTarget = 6;

class PathProofMoveTest : public testing::Test {
 protected:
  PathProofMoveTest() {
    fabric.packet_interval = 1ms;
    fabric.packets_per_interval = 0;
    fabric.follows_announcement = false;
    fabric.edit_attachment = [this](proto::AttachmentUpdate& update) {
      if (update.attachment_id() != kFloatingId) {
        update.mutable_spec()->clear_addresses();
        update.clear_move();
      } else if (update.has_move()) {
        update.mutable_move()->set_allow_unverified(allow_unverified);
      }
    };
    fabric.edit_port_state = [](size_t, EndpointId, PortMode, PortState& state) {
      state.is_routed = true;
    };
    fabric.port_mode_observer = [this](size_t node, EndpointId id, PortMode mode) {
      if (id == kFloatingId) {
        modes[node] = mode;
        has_source_withdrawn |= node == 0 && mode == PortMode::kDraining;
        has_target_announced |= mode == PortMode::kAnnouncing;
      }
    };
    fabric.get_echo_state = [this](size_t node) {
      if (are_replies_at_source && source_echo.has_reply()) {
        source_echo.last_reply_time = fabric.get_clock(0);
      }
      return node == 0 ? source_echo : target_echo;
    };
    fabric.publish_movable_attachments();
    fabric.run_for(200ms);
  }

  // Returns the reason.
  std::string expect_refusal() {
    const proto::AttachmentStatus& status = fabric.attachment_statuses[0][kFloatingId];
    fabric.publish_movable_attachments(kTarget);
    EXPECT_TRUE(fabric.run_until([&] { return status.refused_move_id() != 0; }, 10s));
    fabric.packets_per_interval = 0;
    fabric.run_for(500ms);
    EXPECT_FALSE(has_source_withdrawn);
    EXPECT_EQ(modes[0], PortMode::kActive);
    EXPECT_NE(modes[kTarget], PortMode::kAnnouncing);
    EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
    return status.refusal_reason();
  }

  bool wait_for_target_mode(PortMode mode) {
    return fabric.run_until([&] { return modes[kTarget] == mode; }, 10s);
  }

  TestFabric fabric;
  bool allow_unverified = false;
  bool are_replies_at_source = true;
  EchoState source_echo;
  EchoState target_echo;
  std::map<size_t, PortMode> modes;
  bool has_source_withdrawn = false;
  bool has_target_announced = false;
};

TEST_F(PathProofMoveTest, AbortsWithoutLossIfFramesStillReachTheSource) {
  allow_unverified = true;
  fabric.packets_per_interval = 1;
  EXPECT_THAT(expect_refusal(), HasSubstr("route-map"));
}

TEST_F(PathProofMoveTest, AbortsIfEchoRepliesStillReachTheSource) {
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  EXPECT_THAT(expect_refusal(), HasSubstr("the underlay does not send to"));
}

TEST_F(PathProofMoveTest, AnnouncesNothingForARemoteEndpointThatAnswersNoPing) {
  EXPECT_THAT(expect_refusal(), HasSubstr("--allow-unverified"));
  EXPECT_FALSE(has_target_announced);
  allow_unverified = true;
  fabric.publish_movable_attachments(kTarget);
  EXPECT_TRUE(wait_for_target_mode(PortMode::kActive));
}

TEST_F(PathProofMoveTest, AnnouncesNothingWithoutTheTargetsReversePath) {
  source_echo = {EchoReply::kFullSize};
  EXPECT_THAT(expect_refusal(), HasSubstr("reverse-path filter"));
  EXPECT_FALSE(has_target_announced);
}

TEST_F(PathProofMoveTest, TheSourceWatchesForRepliesBeforeTheTargetsFirstRequest) {
  std::vector<size_t> nodes;
  fabric.get_echo_state = [&](size_t node) {
    nodes.push_back(node);
    return EchoState{};
  };
  fabric.publish_movable_attachments(kTarget);
  ASSERT_TRUE(fabric.run_until([&] { return !nodes.empty(); }));
  EXPECT_EQ(nodes.front(), 0);
}

TEST_F(PathProofMoveTest, CommitsAfterAnEchoReplyAtTheTarget) {
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  fabric.publish_movable_attachments(kTarget);
  fabric.run_for(2 * kRouteConvergenceTime);
  EXPECT_FALSE(has_source_withdrawn);
  target_echo.target_reply = EchoReply::kFullSize;
  EXPECT_TRUE(wait_for_target_mode(PortMode::kActive));
}

TEST_F(PathProofMoveTest, CommitsIfAFrameReachesTheTargetDuringItsWithdrawal) {
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  fabric.publish_movable_attachments(kTarget);
  ASSERT_TRUE(wait_for_target_mode(PortMode::kDraining));
  fabric.set_gateway(kFloatingId, kTarget);
  fabric.inject_records(join_records({build_frame({.payload_size = 10})}), kFloatingId);
  EXPECT_TRUE(wait_for_target_mode(PortMode::kActive));
  fabric.run_for(500ms);
  EXPECT_EQ(fabric.delivered.size(), 1);
}

TEST_F(PathProofMoveTest, TheSourceReceivesUntilTheTargetsWithdrawalHasConverged) {
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  fabric.publish_movable_attachments(kTarget);
  ASSERT_TRUE(wait_for_target_mode(PortMode::kDraining));
  for (const size_t node : {kTarget, size_t{0}, kTarget}) {
    fabric.set_gateway(kFloatingId, node);
    fabric.inject_records(join_records({build_frame({.payload_size = 10})}), kFloatingId);
    fabric.run_for(kRouteConvergenceTime / 2);
  }
  EXPECT_TRUE(wait_for_target_mode(PortMode::kActive));
  fabric.run_for(500ms);
  EXPECT_EQ(fabric.delivered.size(), 3);
}

TEST_F(PathProofMoveTest, ATenantThatStartsToSendOnAnUnprovedRouteKeepsItsOrder) {
  std::vector<size_t> frame_sizes;
  fabric.egress_observer = [&](EndpointId, Bytes frame) { frame_sizes.push_back(frame.size()); };
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  are_replies_at_source = false;
  fabric.publish_movable_attachments(kTarget);
  // The tenant starts at the withdrawal, if there is one.
  wait_for_target_mode(PortMode::kDraining);
  // The router follows each change after 300 ms.
  std::deque<size_t> next_hops(3, kTarget);
  constexpr size_t kFrameCount = 20;
  for (size_t index = 0; index < kFrameCount; ++index) {
    next_hops.push_back(modes[kTarget] == PortMode::kDraining ? 0 : kTarget);
    fabric.set_gateway(kFloatingId, next_hops.front());
    next_hops.pop_front();
    fabric.inject_records(join_records({build_frame({.payload_size = 100 + index})}), kFloatingId);
    fabric.run_for(100ms);
  }
  ASSERT_TRUE(fabric.run_until([&] { return frame_sizes.size() == kFrameCount; }, 10s));
  EXPECT_TRUE(std::ranges::is_sorted(frame_sizes));
}

TEST_F(PathProofMoveTest, ReportsAnUnknownRouteAndAbortsOnceAReplyReachesTheSource) {
  const proto::AttachmentStatus& status = fabric.attachment_statuses[0][kFloatingId];
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  are_replies_at_source = false;
  fabric.publish_movable_attachments(kTarget);
  EXPECT_FALSE(wait_for_target_mode(PortMode::kDraining));
  EXPECT_TRUE(status.is_route_unknown());
  are_replies_at_source = true;
  EXPECT_TRUE(fabric.run_until([&] { return status.refused_move_id() != 0; }, 10s));
  EXPECT_FALSE(status.is_route_unknown());
  EXPECT_FALSE(has_source_withdrawn);
}

TEST_F(PathProofMoveTest, KnownBugARouterThatFollowsOnlyAfterTheWithdrawalReordersFrames) {
  std::vector<size_t> frame_sizes;
  fabric.egress_observer = [&](EndpointId, Bytes frame) { frame_sizes.push_back(frame.size()); };
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  fabric.publish_movable_attachments(kTarget);
  ASSERT_TRUE(wait_for_target_mode(PortMode::kDraining));
  fabric.set_gateway(kFloatingId, kTarget);
  fabric.inject_records(join_records({build_frame({.payload_size = 100})}), kFloatingId);
  fabric.run_for(kRouteConvergenceTime / 2);
  fabric.set_gateway(kFloatingId, 0);
  fabric.inject_records(join_records({build_frame({.payload_size = 200})}), kFloatingId);
  ASSERT_TRUE(fabric.run_until([&] { return frame_sizes.size() == 2; }, 10s));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(frame_sizes[0], frame_sizes[1]) << "GW-79", "GW-79");
}

TEST_F(PathProofMoveTest, KnownBugARouterThatFollowsEachChangeAfterFiveSecondsLosesFrames) {
  source_echo = {EchoReply::kFullSize, EchoReply::kFullSize};
  fabric.publish_movable_attachments(kTarget);
  std::deque<size_t> next_hops(5s / 100ms, 0);
  constexpr size_t kFrameCount = 150;
  for (size_t index = 0; index < kFrameCount; ++index) {
    const bool is_announced =
        modes[kTarget] != PortMode::kDraining && modes[kTarget] != PortMode::kStandby;
    next_hops.push_back(is_announced ? kTarget : 0);
    are_replies_at_source = next_hops.front() == 0;
    fabric.set_gateway(kFloatingId, next_hops.front());
    next_hops.pop_front();
    fabric.inject_records(join_records({build_frame({.payload_size = 100})}), kFloatingId);
    fabric.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fabric.delivered.size(), kFrameCount) << "GW-79", "GW-79");
}

}  // namespace
}  // namespace zinnia::path_proof_move_test
