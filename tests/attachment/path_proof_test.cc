#include "gateway/protocol/path_proof.h"

#include <gmock/gmock.h>

#include "base/gateway_timeouts.h"

namespace zinnia::path_proof_test {
namespace {

using testing::HasSubstr;
using enum EchoReply;
using enum PathProof::RouteState;

constexpr Time kStartTime = 100s;
constexpr Time kConvergenceTime = kStartTime + kRouteConvergenceTime;
constexpr Time kDeadline = kConvergenceTime + kPortDrainTimeout;

class PathProofTest : public testing::Test {
 protected:
  PathProofTest() { target.mutable_path()->set_underlay_mtu(1500); }

  std::string describe_blocker() const { return proof.describe_blocker(); }
  PathProof::RouteState get_route_state(Time now) const {
    return proof.get_route_state(kStartTime, now);
  }

  proto::AttachmentMove request;
  SourcePath source{true, 9000, 1500, false, {kFullSize, kFullSize}};
  proto::GatewayMessage::State target;
  PathProof proof{request, source, target};
};

TEST_F(PathProofTest, TheTargetNeedsTheRequiredMtuAsFarAsTheSourceHasIt) {
  EXPECT_EQ(describe_blocker(), "");
  target.mutable_path()->set_underlay_mtu(1400);
  EXPECT_THAT(describe_blocker(), HasSubstr("MTU of 1400"));
  source.underlay_mtu = 1400;
  EXPECT_EQ(describe_blocker(), "");
}

TEST_F(PathProofTest, TheTargetsRequestsNeedTheRepliesThatTheSourcesGet) {
  request.set_allow_unverified(true);
  source.echo = {kSmall, kNone};
  EXPECT_THAT(describe_blocker(), HasSubstr("reverse-path filter"));
  source.echo = {kSmall, kSmall};
  EXPECT_EQ(describe_blocker(), "");
  source.echo = {kFullSize, kSmall};
  EXPECT_THAT(describe_blocker(), HasSubstr("MTU"));
  target.mutable_path()->set_target_reply(static_cast<uint32_t>(kFullSize));
  EXPECT_EQ(describe_blocker(), "");
}

TEST_F(PathProofTest, TheTargetsRouterMustReturnADatagramIfTheSourcesDoes) {
  source.echo.hairpin_reply = kFullSize;
  EXPECT_EQ(describe_blocker(), "") << "the target has no router";
  target.mutable_path()->set_hairpin_reply(static_cast<uint32_t>(kNone));
  EXPECT_THAT(describe_blocker(), HasSubstr("returns no datagram"));
  source.echo.hairpin_reply = kNone;
  EXPECT_EQ(describe_blocker(), "");
}

TEST_F(PathProofTest, IngressProvesNoReversePath) {
  source.echo = {.has_control_reply = true};
  source.last_ingress_time = kStartTime;
  EXPECT_THAT(describe_blocker(), HasSubstr("answers no ping"));
}

TEST_F(PathProofTest, TheOptionWaitsForPendingRequests) {
  request.set_allow_unverified(true);
  source.echo = {.is_pending = true};
  EXPECT_NE(describe_blocker(), "");
}

TEST_F(PathProofTest, ASourceWithAnUnderlayErrorNeedsOnlyTheTargetsRoute) {
  source.echo = {};
  source.has_underlay_error = true;
  EXPECT_EQ(describe_blocker(), "");
  EXPECT_EQ(get_route_state(kDeadline), kUnchanged);
}

TEST_F(PathProofTest, SilenceSufficesOnlyOnASharedSegmentOrWithTheOption) {
  source.echo = {};
  EXPECT_THAT(describe_blocker(), HasSubstr("--allow-unverified"));
  EXPECT_EQ(get_route_state(kDeadline), kUnknown);
  for (const bool is_routed : {false, true}) {
    source.is_routed = is_routed;
    request.set_allow_unverified(is_routed);
    EXPECT_EQ(describe_blocker(), "");
    EXPECT_EQ(get_route_state(kConvergenceTime), kAtTarget);
  }
}

TEST_F(PathProofTest, AReplyAtTheTargetCountsOnceTheRouteHasConverged) {
  EXPECT_EQ(get_route_state(kConvergenceTime), kConverging);
  source.echo.last_reply_time = kConvergenceTime;
  EXPECT_EQ(get_route_state(kDeadline), kUnknown);
  source.echo.last_reply_time = kDeadline;
  EXPECT_EQ(get_route_state(kDeadline), kUnchanged);
  target.mutable_path()->set_has_echo_reply(true);
  EXPECT_EQ(get_route_state(kStartTime), kConverging);
  EXPECT_EQ(get_route_state(kConvergenceTime), kAtTarget);
}

TEST_F(PathProofTest, FramesTakePrecedenceOverRepliesAndTheOption) {
  request.set_allow_unverified(true);
  target.mutable_path()->set_has_echo_reply(true);
  source.last_ingress_time = kConvergenceTime;
  EXPECT_EQ(get_route_state(kDeadline), kUnchanged);
  target.set_has_held_ingress(true);
  EXPECT_EQ(get_route_state(kConvergenceTime), kAtTarget);
}

TEST_F(PathProofTest, ATargetWithoutAPathReportProvesOnlyItsRoute) {
  target.clear_path();
  source.echo = {kFullSize, kNone};
  EXPECT_EQ(describe_blocker(), "");
  EXPECT_EQ(get_route_state(kConvergenceTime), kAtTarget);
  target.set_lacks_echo_reply(true);
  EXPECT_EQ(get_route_state(kDeadline), kUnchanged);
}

}  // namespace
}  // namespace zinnia::path_proof_test
