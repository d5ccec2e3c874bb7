// The settings that the controller derives for functions and for the attachments beside them.
#include <google/protobuf/text_format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::function_defaults_test {
namespace {

using proto::ApplyReply;
using ::testing::ElementsAre;

class FunctionDefaultsTest : public FakeCluster {
 protected:
  using FakeCluster::FakeCluster;

  proto::SliceSpec make_function_spec(const std::string& function) {
    proto::SliceSpec spec = make_spec();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        function, spec.mutable_vswitches(0)->mutable_functions(0)));
    return spec;
  }
  proto::SliceSpec make_nat_spec(const std::string& settings = "") {
    return make_function_spec("nat {pool: '203.0.113.1' " + settings + "}");
  }
  ApplyReply::Outcome apply_spec(const proto::SliceSpec& spec) {
    const ApiResponse response = send_request(ApplySliceRequest{spec});
    EXPECT_EQ(response.status, absl::OkStatus());
    return response.status.ok() ? std::get<ApplyReply>(response.body).outcome()
                                : ApplyReply::OUTCOME_UNSPECIFIED;
  }
  bool separates_vlans(int index = 0) {
    return read_slice().vswitches(0).config().functions(index).nat().separate_vlans();
  }
};

// FN-36
TEST_F(FunctionDefaultsTest, ANewNatSeparatesVlansUnlessItsFileDeclines) {
  create_slice(make_nat_spec());
  EXPECT_TRUE(separates_vlans());
  EXPECT_EQ(apply_spec(make_nat_spec()), ApplyReply::OUTCOME_UNCHANGED);
  EXPECT_EQ(apply_spec(make_nat_spec("separate_vlans: false")), ApplyReply::OUTCOME_UPDATED);
  EXPECT_FALSE(separates_vlans());
  EXPECT_EQ(apply_spec(make_nat_spec()), ApplyReply::OUTCOME_UPDATED);
  EXPECT_TRUE(separates_vlans());
}

// FN-1644
TEST_F(FunctionDefaultsTest, ARoutedAttachmentResolvesTheRouterAddressesOfItsSubnets) {
  proto::SliceSpec spec = make_function_spec(
      "router {ports {name: 'inside' addresses: ['10.9.0.254/24', '10.9.0.1/32', '10.9.0.2/32', "
      "'10.8.0.254/24', 'fd00::fe/64']} ports {name: 'outside' addresses: '10.7.0.254/24'}}");
  proto::AttachmentSpec& lan = *spec.mutable_attachments(0);
  lan.add_addresses("10.9.0.1/24");
  lan.add_addresses("fd00::1/64");
  lan.add_next_hops("10.5.0.0/16 via 10.9.0.2");
  create_slice(spec);
  EXPECT_THAT(switches["gw1"].attachments.begin()->second.spec().proxy_prefixes(),
              ElementsAre("10.9.0.254", "fd00::fe"));
  EXPECT_THAT(switches["gw2"].attachments.begin()->second.spec().proxy_prefixes(), ElementsAre());
  EXPECT_EQ(apply_spec(spec), ApplyReply::OUTCOME_UNCHANGED);
}

class UpgradedDefaultsTest : public FunctionDefaultsTest {
 protected:
  UpgradedDefaultsTest() : FunctionDefaultsTest(kMinFeatureLevel) {}

  void finalize_upgrade() {
    ASSERT_EQ(send_request(FinalizeUpgradeRequest{}).status, absl::OkStatus());
    ASSERT_EQ(get_core().get_cluster_status().feature_level(), kMaxFeatureLevel);
  }
};

TEST_F(UpgradedDefaultsTest, AStoredNatKeepsItsVlanBehaviorUntilItsFileSetsTrue) {
  create_slice(make_nat_spec());
  finalize_upgrade();
  EXPECT_EQ(apply_spec(make_nat_spec()), ApplyReply::OUTCOME_UNCHANGED);
  EXPECT_EQ(apply_spec(make_nat_spec("separate_vlans: false")), ApplyReply::OUTCOME_UNCHANGED);
  proto::SliceSpec spec = make_nat_spec("ports_per_subscriber: 9");
  spec.mutable_vswitches(0)->mutable_functions(0)->set_name("renamed");
  proto::FunctionSpec& added = *spec.mutable_vswitches(0)->add_functions();
  added.set_name("added");
  added.mutable_nat()->add_pool("198.51.100.1");
  EXPECT_EQ(apply_spec(spec), ApplyReply::OUTCOME_UPDATED);
  EXPECT_FALSE(separates_vlans(0));
  EXPECT_TRUE(separates_vlans(1));
  spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->set_separate_vlans(true);
  EXPECT_EQ(apply_spec(spec), ApplyReply::OUTCOME_UPDATED);
  EXPECT_TRUE(separates_vlans(0));
}

// OPS-1701
TEST_F(UpgradedDefaultsTest, TheExportOfAStoredNatKeepsItsVlanBehavior) {
  create_slice(make_nat_spec());
  finalize_upgrade();
  const proto::SliceSpec exported = get_core().get_slice("acme")->spec();
  EXPECT_EQ(apply_spec(exported), ApplyReply::OUTCOME_UNCHANGED);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  create_slice(exported);
  EXPECT_FALSE(separates_vlans());
}

TEST_F(UpgradedDefaultsTest, ASharedAffinityNeedsTheFinalization) {
  const proto::SliceSpec spec = make_function_spec(
      "load_balancer {services {protocol: 'udp' address: '192.0.2.1' port: 500 backends {address: "
      "'10.0.0.1'} affinity_timeout_s: 60 shared_affinity: true}}");
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(),
              ::testing::HasSubstr("shared_affinity"));
  finalize_upgrade();
  EXPECT_EQ(apply_spec(spec), ApplyReply::OUTCOME_CREATED);
}

}  // namespace
}  // namespace zinnia::testing::function_defaults_test
