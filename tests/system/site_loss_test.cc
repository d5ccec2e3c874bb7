// The silent loss of a site that holds the primary and one of the three controllers.
#include <absl/strings/substitute.h>
#include <gmock/gmock.h>

#include "system/fault_test_base.h"

namespace zinnia::lab::site_loss_test {
namespace {

using proto::VSwitchView;
using ::testing::AnyOf;
using ::testing::Each;
using ::testing::HasSubstr;

constexpr const char* kScenarioTemplate = R"(
topology:
  controllers: {machines: [east-host1, west-host1, edge-host]}
  sites:
    - {name: east, machines: [{name: east-host, count: 3, switches: [{name: e}]}]}
    - {name: west, machines: [{name: west-host, count: 3, switches: [{name: w}]}]}
    - {name: edge, machines: [{name: edge-host, switches: [{name: gw, count: 2, gateway: true}]}]}
tenants:
  - slice:
      name: acme
      site_diversity: $0
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: e1
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
            - meter: {idle_timeout_s: 900}
    traffic: {packets_per_s: 2000, persistent_flows: $1, new_flows_per_s: 100}
)";

const auto is_in_west = AnyOf("w1", "w2", "w3");

constexpr char kWaitingDetail[] =
    "waiting for e1 on machine east-host1, e2 on machine east-host2, e3 on machine east-host3";

class SiteLossTest : public FaultTest {
 protected:
  absl::Status start_sites(bool has_site_diversity) {
    ZINNIA_RETURN_IF_ERROR(
        start_scenario(absl::Substitute(kScenarioTemplate, has_site_diversity, kFlowCount)));
    workload->start_traffic();
    return wait_for_traffic();
  }
  // Returns once the remaining controllers have found that the primary is lost.
  absl::Status lose_east_site() {
    for (const std::string& name : east_nodes_) {
      get_cluster().pause_node(name);
    }
    return wait_for_vswitch([](const VSwitchView& view) {
      return view.primary() != "e1" || ::testing::Value(view.detail(), HasSubstr(kWaitingDetail));
    });
  }
  void resume_east_site() {
    for (const std::string& name : east_nodes_) {
      get_cluster().resume_node(name);
    }
  }

 private:
  const std::vector<std::string> east_nodes_{"c1", "e2", "e3", "e1"};
};

TEST_F(SiteLossTest, SiteDiversityKeepsEveryFlow) {
  ASSERT_OK(start_sites(true));
  ASSERT_THAT(read_vswitch().backups(), Each(is_in_west));
  ASSERT_OK(lose_east_site());
  ASSERT_OK(wait_for_vswitch([](const VSwitchView& view) { return view.primary() != "e1"; }));
  EXPECT_THAT(read_vswitch().primary(), is_in_west);
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(SiteLossTest, WithoutSiteDiversityTheVSwitchWaitsAndLosesNothingIfTheSiteReturns) {
  ASSERT_OK(start_sites(false));
  ASSERT_OK(lose_east_site());
  const VSwitchView waiting = read_vswitch();
  EXPECT_EQ(waiting.health(), proto::HEALTH_UNAVAILABLE);
  EXPECT_THAT(waiting.detail(), HasSubstr(kWaitingDetail));
  resume_east_site();
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(SiteLossTest, WithoutSiteDiversityOnlyAnOperatorRestartsTheVSwitchElsewhere) {
  ASSERT_OK(start_sites(false));
  ASSERT_OK(lose_east_site());
  EXPECT_EQ(read_vswitch().state_lost_at_s(), 0);
  ASSERT_EQ(run_cli({"--endpoints", get_cluster().get_api_endpoints("c2").front(), "recover",
                     "acme", "--accept-state-loss"})
                .exit_code,
            0);
  ASSERT_OK(wait_for_vswitch(
      [](const VSwitchView& view) { return view.health() == proto::HEALTH_PROTECTED; }));
  const VSwitchView restarted = read_vswitch();
  EXPECT_NE(restarted.state_lost_at_s(), 0);
  EXPECT_THAT(restarted.primary(), is_in_west);
  EXPECT_THAT(restarted.backups(), Each(is_in_west));
  ASSERT_OK(wait_for_deliveries(200));
}

}  // namespace
}  // namespace zinnia::lab::site_loss_test
