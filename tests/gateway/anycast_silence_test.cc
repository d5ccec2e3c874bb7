#include <gtest/gtest.h>

#include "gateway/core/anycast_route.h"
#include "gateway/test_gateway.h"

namespace zinnia::anycast_silence_test {
namespace {

class PortlessHost : public PortHost {
  absl::Status open_attachment(EndpointId /*id*/, const proto::AttachmentSpec& /*spec*/) override {
    return absl::UnimplementedError("the host has no ports");
  }
  void close_attachment(EndpointId /*id*/) override {}
  EgressResult write_egress(EndpointId /*id*/, Bytes /*records*/) override { return {}; }
};

// Another gateway takes a long silence for a route that the routers ignore, and aborts its drain.
TEST(AnycastRoute, ARestartInPlaceProvesNoEarlierSilence) {
  TestGateway gateway(/*is_all_active=*/true);
  PortlessHost host;
  AnycastRoute route({}, gateway.slice.local.scheduler, host, /*may_have_predecessor=*/false);
  route.restore_state(/*is_announced=*/true, /*change_time=*/1s, /*now=*/100s);
  EXPECT_EQ(route.get_ingress_silence_ms(101s), 1000);
}

// MOV-1330
TEST(AnycastRoute, APauseBetweenBurstsDoesNotShowAnIgnoredRoute) {
  TestGateway gateway(/*is_all_active=*/true);
  PortlessHost host;
  AnycastRoute route({}, gateway.slice.local.scheduler, host, /*may_have_predecessor=*/false);
  for (uint16_t port = 1; port <= 12; ++port) {
    route.record_source_port(port, 100s);
  }
  proto::LanePresence presence;
  presence.set_ingress_silence_ms(10);
  EXPECT_FALSE(route.is_route_ignored(presence, 100s));
  presence.set_ingress_silence_ms(200);
  EXPECT_TRUE(route.is_route_ignored(presence, 100s));
}

TEST(AnycastRoute, APlannedWithdrawalWaitsForTheClaimsOfTheAnnouncement) {
  TestGateway gateway(/*is_all_active=*/true);
  PortlessHost host;
  AnycastRoute route({}, gateway.slice.local.scheduler, host, /*may_have_predecessor=*/false);
  RouteVote vote{.intent = RouteVote::Intent::kAnnounce, .attachment_id = 1, .is_port_open = true};
  Time vote_time{};
  route.add_lane(vote.attachment_id, [&](Time now) {
    vote_time = now;
    return vote;
  });
  gateway.network.run_for(1s);
  ASSERT_TRUE(route.is_announced(vote_time));
  vote.intent = RouteVote::Intent::kWithdraw;
  vote.has_joining_claim = true;
  gateway.network.run_for(3s);
  EXPECT_TRUE(route.is_announced(vote_time));
  vote.has_joining_claim = false;
  gateway.network.run_for(100ms);
  EXPECT_FALSE(route.is_announced(vote_time));
}

TEST(AnycastRoute, AFirstAnnouncementWaitsForEachLaneThatAnotherGatewayServes) {
  TestGateway gateway(/*is_all_active=*/true);
  PortlessHost host;
  AnycastRoute route({}, gateway.slice.local.scheduler, host, /*may_have_predecessor=*/false);
  RouteVote joining_vote{.attachment_id = 2, .is_port_open = true, .is_new = true};
  // That gateway is draining, so it does not keep its route.
  joining_vote.presences[Address{1}].set_is_announced(true);
  joining_vote.presences[Address{1}].set_lease_mask(1);
  Time vote_time{};
  route.add_lane(1, [&](Time now) {
    vote_time = now;
    return RouteVote{RouteVote::Intent::kAnnounce, 1, /*is_port_open=*/true};
  });
  route.add_lane(2, [&](Time /*now*/) { return joining_vote; });
  gateway.network.run_for(1s);
  EXPECT_FALSE(route.is_announced(vote_time));
  joining_vote.lease_mask = 1;
  gateway.network.run_for(1s);
  EXPECT_TRUE(route.is_announced(vote_time));
}

}  // namespace
}  // namespace zinnia::anycast_silence_test
