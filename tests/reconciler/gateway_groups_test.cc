#include "reconciler/claims_fixture.h"
#include "reconciler/updates/tenant_policy.h"

namespace zinnia::testing::gateway_groups_test {
namespace {

constexpr const char* kTwoGateways = "gateways: ['gw1', 'gw3']";
constexpr const char* kThreeGateways = "gateways: ['gw1', 'gw3', 'gw4']";

std::string format_port(int vni, const std::string& listen = "172.31.0.1") {
  return fmt::format("all_active: true vxlan {{ vni: {} remote: '172.16.0.2' listen: '{}' }}", vni,
                     listen);
}

class GatewayGroupsTest : public ClaimsFixture {
 protected:
  GatewayGroupsTest() {
    apply_tenant(1, kTwoGateways);
    apply_tenant(2, kTwoGateways);
  }

  void apply_tenant(int vni, const std::string& gateways) {
    EXPECT_EQ(apply_slice(fmt::format("t{}", vni), gateways, format_port(vni)), absl::OkStatus());
    run_for(2s);
  }
  std::string get_apply_error(const std::string& name, const std::string& gateways,
                              const std::string& port) {
    return std::string(apply_slice(name, gateways, port).message());
  }
  // The gateways that have a lane with `may_announce`.
  std::set<std::string> list_announcers() {
    std::set<std::string> names;
    for (const auto& [name, fake] : switches) {
      for (const auto& [id, update] : fake.attachments) {
        for (const auto& lane : update.lanes().members()) {
          if (lane.may_announce() && lane.incarnation() == fake.hello.incarnation()) {
            names.insert(name);
          }
        }
      }
    }
    return names;
  }
  proto::AttachmentView read_attachment(const std::string& slice_name) {
    return get_core().get_slice(slice_name)->attachments(0);
  }
};

TEST(TenantError, NamesNoAttachmentOfAnotherSlice) {
  EXPECT_EQ(reconciler::hide_other_slices(
                absl::FailedPreconditionError("attachment t1/lan has the VNI of attachment t2/wan, "
                                              "as for attachment t10/x; see unix:/run/a"),
                "t1"),
            absl::FailedPreconditionError(
                "attachment t1/lan has the VNI of an attachment of another slice, as for an "
                "attachment of another slice; see unix:/run/a"));
}

TEST_F(GatewayGroupsTest, AGatewayAnnouncesOnlyWithAStartedLaneOfEveryAttachment) {
  apply_tenant(1, kThreeGateways);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
  EXPECT_THAT(read_attachment("t1").lanes(2).detail(), HasSubstr("no lane of another slice"));
  EXPECT_THAT(get_core().get_slice("t1")->DebugString(), Not(HasSubstr("t2")));
  EXPECT_EQ(read_attachment("t1").health(), proto::HEALTH_PROTECTED);
  switches["gw4"].lane_state = proto::LaneStatus::STATE_JOINING;
  apply_tenant(2, kThreeGateways);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
  EXPECT_EQ(read_attachment("t1").health(), proto::HEALTH_STARTING);
  switches["gw4"].lane_state = proto::LaneStatus::STATE_STARTED;
  run_for(2s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3", "gw4"));
  EXPECT_EQ(read_attachment("t1").lanes(2).state(), proto::LaneView::STATE_ACTIVE);
}

TEST_F(GatewayGroupsTest, TheFirstAttachmentThatExcludesAGatewayWithdrawsIt) {
  switches["gw1"].drains_lanes = false;
  apply_tenant(1, "gateways: ['gw3']");
  EXPECT_THAT(list_announcers(), ElementsAre("gw3"));
  EXPECT_THAT(get_apply_error("t2", "gateways: ['gw1']", format_port(2)),
              HasSubstr("belongs to the gateways [gw3]"));
  EXPECT_EQ(send_request(DeleteSliceRequest{"t1"}).status, absl::OkStatus());
  run_for(2s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
}

TEST_F(GatewayGroupsTest, RoutedLanesRefuseAVariableShardCount) {
  proto::SliceSpec spec = get_core().get_slice("t1")->spec();
  spec.mutable_vswitches(0)->mutable_sharding()->set_min_shards(1);
  spec.mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
  spec.mutable_attachments(0)->add_addresses("10.0.0.1/24");
  EXPECT_THAT(std::string(send_request(ApplySliceRequest{spec}).status.message()),
              HasSubstr("attachment lan has routed VXLAN lanes"));
  spec.mutable_attachments(0)->clear_addresses();
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
}

TEST_F(GatewayGroupsTest, ADrainWithdrawsAndAnUncordonAnnounces) {
  EXPECT_THAT(run_operation("drain { of { name: 'gw3' } }").safe_to_stop(), ElementsAre("gw3"));
  apply_tenant(3, kTwoGateways);
  EXPECT_THAT(switches["gw3"].attachments, IsEmpty());
  run_operation("uncordon { name: 'gw3' }");
  run_for(2s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
}

TEST_F(GatewayGroupsTest, AfterAnAbortedDrainTheCordonedGatewayServesNewAttachments) {
  switches["gw3"].drains_lanes = false;
  EXPECT_THAT(run_operation("drain { of { name: 'gw3' } }").blockers(),
              Contains(HasSubstr("the underlay still sends")));
  run_for(2s);
  apply_tenant(3, kTwoGateways);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
  EXPECT_THAT(switches["gw3"].attachments, SizeIs(3));
}

TEST_F(GatewayGroupsTest, ADrainOfManyAttachmentsNeedsSeveralTransactions) {
  for (int vni = 3; vni <= 140; ++vni) {
    ASSERT_EQ(apply_slice(fmt::format("t{}", vni), kTwoGateways, format_port(vni)),
              absl::OkStatus());
  }
  run_for(2s);
  EXPECT_THAT(run_operation("drain { of { name: 'gw3' } }").safe_to_stop(), ElementsAre("gw3"));
  run_for(2s);
  EXPECT_THAT(switches["gw3"].attachments, IsEmpty());
}

TEST_F(GatewayGroupsTest, AGatewayNeedsABgpSessionOnlyIfAnotherHasOne) {
  switches["gw3"].lacks_bgp_session = true;
  run_for(2s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1"));
  EXPECT_EQ(read_attachment("t1").detail(), "gateway gw3 has no BGP session");
  switches["gw1"].lacks_bgp_session = true;
  run_for(2s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
}

TEST_F(GatewayGroupsTest, RefusesAttachmentsThatDoNotFitTheGroup) {
  EXPECT_THAT(get_apply_error("t3", "gateways: ['gw1', 'gw4']", format_port(3)),
              HasSubstr("belongs to the gateways [gw1, gw3]"));
  EXPECT_THAT(get_apply_error("t3", kTwoGateways, format_port(3, "172.31.0.1:4790")),
              HasSubstr("and one port"));
  EXPECT_THAT(get_apply_error("t3", "gateway: 'gw4'",
                              "vxlan { vni: 3 remote: '172.16.0.2' listen: '172.31.0.1' }"),
              HasSubstr("all need `all_active`"));
  EXPECT_THAT(get_apply_error("t2", kTwoGateways, format_port(2, "172.31.0.2")),
              HasSubstr("the anycast address cannot change"));
}

TEST_F(GatewayGroupsTest, AVniStaysReservedButTheAddressDoesNot) {
  EXPECT_EQ(send_request(DeleteSliceRequest{"t2"}).status, absl::OkStatus());
  run_for(30s);
  EXPECT_THAT(get_apply_error("t3", kTwoGateways, format_port(2)),
              HasSubstr("is reserved for slice t2"));
  apply_tenant(3, kTwoGateways);
}

TEST_F(GatewayGroupsTest, AfterARestoreAGatewayWaitsForAnAttachmentThatTheStoreLacks) {
  const FakeStore backup = store;
  apply_tenant(3, kTwoGateways);
  store = backup;
  store.generation = 1'800'000'000;
  for (auto& [name, fake] : switches) {
    fake.returns_keys = true;
  }
  restart_replicas();
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
  start_switch("gw3");
  run_for(5s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1"));
  apply_tenant(3, kTwoGateways);
  run_for(5s);
  EXPECT_THAT(list_announcers(), ElementsAre("gw1", "gw3"));
}

}  // namespace
}  // namespace zinnia::testing::gateway_groups_test
