// Expected failures for open bugs of dry runs, updates and fleet operations.

#include <gtest/gtest-spi.h>

#include "reconciler/claims_fixture.h"
#include "reconciler/sites_fixture.h"

namespace zinnia::testing {
namespace {

using OperationBugsTest = SitesTest;
using AttachmentBugsTest = ClaimsFixture;

// OPS-521: the dry run of a switch's drain ignores a remote replica that has no other target.
TEST_F(OperationBugsTest, KnownBugADryRunIgnoresARemoteReplicaWithoutATarget) {
  start_site("west", 1);
  proto::SliceSpec spec = make_spec();
  spec.set_remote_replica(true);
  create_slice(spec);
  run_for(2s);
  ASSERT_THAT(read_placement().remote_replicas(), SizeIs(1));
  ASSERT_EQ(read_placement().remote_replicas(0).member().switch_name(), "west1");
  ASSERT_THAT(run_dry("drain { of { site: 'west' } }").blockers(), Not(IsEmpty()));
  const OperationView plan = run_dry("drain { of { name: 'west1' } }");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(plan.blockers_size(), 0) << "OPS-521", "OPS-521");
}

// OPS-530: a controller that has just lost its switches answers 409 instead of 503.
TEST_F(OperationBugsTest, KnownBugAControllerWithoutSwitchesRefusesAValidMove) {
  create_slice();
  for (auto& [name, fake] : switches) {
    replicas[0].core->handle_disconnect(fake.connections.extract(0).mapped(), now);
  }
  run_for(200ms);
  const std::string move = "move { slice: 'acme' to: 's4' }";
  ASSERT_THAT(run_dry(move, 1).moves(), SizeIs(1));
  const absl::Status status = send_request(parse_request(move), 0).status;
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(status.ok() || absl::IsUnavailable(status)) << "OPS-530: " << status, "OPS-530");
}

// OPS-533: the attachments of a slice created in an evacuation return without its vswitch.
TEST_F(OperationBugsTest, KnownBugTheReturnFromAnEvacuationExceedsMaxRtt) {
  start_site("core");
  start_site("west");
  set_rtt("core", "west", 20);
  expect_success("drain { of { site: 'core' } to_sites: 'west' }");
  proto::SliceSpec spec = make_movable_spec({"gw-core", "gw-west"});
  spec.set_max_rtt_ms(8);
  create_slice(spec);
  ASSERT_THAT(read_members(), Each(StartsWith("west")));
  ASSERT_THAT(read_gateways(), Each("gw-west"));
  expect_success("uncordon { site: 'core' }");
  expect_success("rebalance {}");
  const std::string primary_site = switches[read_members()[0]].hello.site();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(read_gateways(), Each("gw-" + primary_site)) << "OPS-533",
                          "OPS-533");
}

// REP-505: a primary that has lost only its control connections is reported as unavailable.
TEST_F(OperationBugsTest, KnownBugADisconnectedPrimaryIsUnavailableWhileItServes) {
  create_slice();
  disconnect_switch("s1");
  run_for(10s);
  ASSERT_THAT(switches["s2"].suspects, IsEmpty());
  ASSERT_THAT(switches["s3"].suspects, IsEmpty());
  const proto::SliceView slice = *get_core().get_slice("acme");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(slice.health(), proto::HEALTH_UNAVAILABLE)
                              << "REP-505: " << slice.vswitches(0).detail(),
                          "REP-505");
}

// OPS-522: a dry run omits the check for an update that ends the link of lanes with a client.
TEST_F(AttachmentBugsTest, KnownBugADryRunAcceptsARefusedUpdateOfLanes) {
  ASSERT_EQ(apply_slice("acme", "gateways: ['gw1', 'gw3'] all_active: true", kSocket),
            absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  proto::SliceSpec spec = read_slice().spec();
  spec.mutable_links(0)->mutable_to()->swap(*spec.mutable_links(1)->mutable_from());
  const absl::Status refusal = send_request(ApplySliceRequest{spec}).status;
  ASSERT_THAT(refusal.ToString(), HasSubstr("whose lanes may have a client"));
  const absl::Status status = send_request(ApplySliceRequest{.spec = spec, .dry_run = true}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status.code(), refusal.code()) << "OPS-522", "OPS-522");
}

// GW-602: a renamed attachment forgets that its TAP device exists, and gets a new one that is up.
TEST_F(AttachmentBugsTest, KnownBugARenamedAttachmentForgetsItsTapDevice) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", "tap { name: 'tap0' }"), absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  proto::SliceSpec spec = read_slice().spec();
  spec.mutable_attachments(0)->set_name("renamed");
  spec.mutable_links(0)->set_from("renamed");
  create_slice(spec);
  run_for(10s);
  ASSERT_THAT(switches["gw1"].attachments, SizeIs(1));
  const proto::AttachmentUpdate& update = switches["gw1"].attachments.begin()->second;
  ASSERT_EQ(update.spec().name(), "renamed");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(update.had_tap_device()) << "GW-602", "GW-602");
}

class FinalizationBugsTest : public FleetTest {
 protected:
  FinalizationBugsTest() : FleetTest(2) {}
};

// OPS-513: a gateway without attachments is not sent the new feature level.
TEST_F(FinalizationBugsTest, KnownBugAnIdleGatewayKeepsTheFormerFeatureLevel) {
  start_switch("gw3");
  create_slice();
  run_for(1s);
  ASSERT_EQ(send_request(FinalizeUpgradeRequest{}).status, absl::OkStatus());
  run_for(2s);
  ASSERT_EQ(switches["gw1"].hello.protocol_version(), kMaxFeatureLevel);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(switches["gw3"].hello.protocol_version(), kMaxFeatureLevel)
                              << "OPS-513",
                          "OPS-513");
}

}  // namespace
}  // namespace zinnia::testing
