// A gateway that keeps running without a controller, as after the revocation of its certificate.

#include "reconciler/claims_fixture.h"

namespace zinnia::testing::disconnected_gateway_test {
namespace {

// The parameter is the port of attachment acme/lan.
class DisconnectedGatewayTest : public ClaimsFixture,
                                public ::testing::WithParamInterface<const char*> {
 protected:
  DisconnectedGatewayTest() {
    EXPECT_EQ(apply_slice("acme", "gateways: ['gw3', 'gw4']", GetParam()), absl::OkStatus());
    run_for(1s);
    disconnect_switch("gw3");
    // A fake target would not wait for the source's handoff.
    switches["gw4"].accepts_attachments = false;
  }

  uint64_t start_drain(bool allows_packet_loss) {
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name("gw3");
    request.mutable_drain()->set_allow_packet_loss(allows_packet_loss);
    return start_operation(request);
  }
  bool is_serving() {
    const proto::AttachmentView view = get_core().get_slice("acme")->attachments(0);
    return view.gateway() == "gw3" ||
           std::ranges::count(view.lanes(), "gw3", &proto::LaneView::gateway) != 0;
  }
};

TEST_P(DisconnectedGatewayTest, OnlyADrainThatAllowsPacketLossTakesItsAttachment) {
  start_drain(/*allows_packet_loss=*/false);
  run_for(15s);
  ASSERT_TRUE(is_serving());
  const OperationView drain = wait_for_operation(start_drain(/*allows_packet_loss=*/true));
  EXPECT_EQ(drain.state(), OperationView::STATE_SUCCEEDED) << drain.DebugString();
  EXPECT_FALSE(is_serving());
  ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
  run_for(5s);
  EXPECT_THAT(read_slice().keys().keys(), SizeIs(1));
}

// OPS-843
TEST_P(DisconnectedGatewayTest, ADrainFailsWhileThePrimaryHasNoControllerEither) {
  const proto::VSwitchView vswitch = get_core().get_slice("acme")->vswitches(0);
  // Connected backups would replace the primary.
  disconnect_switch(vswitch.primary());
  for (const std::string& name : vswitch.backups()) {
    disconnect_switch(name);
  }
  const OperationView drain = wait_for_operation(start_drain(/*allows_packet_loss=*/true));
  EXPECT_EQ(drain.state(), OperationView::STATE_FAILED) << drain.DebugString();
  EXPECT_THAT(drain.blockers(), Not(Contains(HasSubstr("--allow-packet-loss"))));
}

// OPS-854. The replicas count as reachable for kSilenceTimeout, and get no message.
TEST_P(DisconnectedGatewayTest, ADrainWaitsForTheReportOfAPrimaryThatHasJustLostItsController) {
  run_for(5s);
  const auto set_replicas_connected = [&, names = read_members()](bool is_connected) {
    for (const std::string& name : names) {
      switches[name].is_running = is_connected;
    }
  };
  set_replicas_connected(false);
  run_for(1s);
  const auto run_drain = [&] {
    return wait_for_operation(start_drain(/*allows_packet_loss=*/true));
  };
  EXPECT_THAT(run_drain().safe_to_stop(), IsEmpty());
  if (!get_core().get_slice("acme")->attachments(0).lanes().empty()) {
    EXPECT_THAT(run_dry("drain { of { name: 'gw3' } }").safe_to_stop(), IsEmpty());
  }
  restart_replicas();
  run_for(5s);
  EXPECT_THAT(run_drain().safe_to_stop(), IsEmpty());
  set_replicas_connected(true);
  run_for(5s);
  EXPECT_THAT(run_drain().safe_to_stop(), ElementsAre("gw3"));
}

// OPS-842
TEST_P(DisconnectedGatewayTest, ADryRunRefusesADrainThatWouldFail) {
  run_for(15s);
  const OperationView plan = run_dry("drain { of { name: 'gw3' } }");
  EXPECT_THAT(plan.blockers(), ElementsAre(HasSubstr("--allow-packet-loss")));
  EXPECT_THAT(plan.safe_to_stop(), IsEmpty());
  const std::string forced_drain = "drain { of { name: 'gw3' } allow_packet_loss: true }";
  EXPECT_THAT(run_dry(forced_drain).safe_to_stop(), ElementsAre("gw3"));
  for (const std::string& name : read_members()) {
    disconnect_switch(name);
  }
  run_for(5s);
  EXPECT_THAT(run_dry(forced_drain).blockers(), ElementsAre(HasSubstr("primary")));
}

TEST_P(DisconnectedGatewayTest, ABriefDisconnectionLosesNoPacket) {
  start_drain(/*allows_packet_loss=*/true);
  run_for(2s);
  EXPECT_TRUE(is_serving());
}

INSTANTIATE_TEST_SUITE_P(
    Ports, DisconnectedGatewayTest,
    ::testing::Values(kSocket, R"(all_active: true stream { listen: "unix:/run/shared" })"));

}  // namespace
}  // namespace zinnia::testing::disconnected_gateway_test
