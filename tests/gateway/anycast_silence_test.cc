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

}  // namespace
}  // namespace zinnia::anycast_silence_test
