#include <gtest/gtest.h>

#include "gateway/anycast_route.h"
#include "gateway/test_gateway.h"

namespace zinnia {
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

}  // namespace
}  // namespace zinnia
