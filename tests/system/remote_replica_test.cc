// Detours, remote replicas and `recover --site`, in a fabric of three sites.
#include <absl/strings/substitute.h>
#include <gmock/gmock.h>

#include "system/fault_test_base.h"
#include "traffic/verdict.h"

namespace zinnia::lab::remote_replica_test {
namespace {

using proto::VSwitchView;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using ::testing::UnorderedElementsAre;

constexpr const char* kScenario = R"(
topology:
  emulate_network: true
  sites:
    - {name: east, machines: [{name: east-host, count: 3, switches: [{name: e}]}]}
    - {name: west, machines: [{name: west-host, count: 3, switches: [{name: w}]}]}
    - {name: edge, machines: [{name: edge-host, switches: [{name: gw, count: 2, gateway: true}]}]}
  links: [{sites: [east, west], rtt_ms: 20}]
tenants:
  - slice:
      name: acme
      remote_replica: true
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: filter
          initial_switch: e1
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
        - name: nat
          site: east
          $0
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 900, icmp_s: 900}}
    traffic: {packets_per_s: 1000, persistent_flows: $1, protocols: {udp: 1}, translated: true}
)";

const NodeNames kEast{"e1", "e2", "e3"};
const NodeNames kWest{"w1", "w2", "w3"};

class ThreeSiteTest : public FaultTest {
 protected:
  absl::Status start_sites(const std::string& nat_fields = "") {
    ZINNIA_RETURN_IF_ERROR(start_scenario(absl::Substitute(kScenario, nat_fields, kFlowCount)));
    workload->start_traffic();
    // The flows are then older than 1 s.
    return wait_for_deliveries(1000);
  }

  ProgramResult recover_east() {
    return run_cli({"-o", "json", "recover", "--site", "east", "--accept-state-loss"});
  }

  absl::Status wait_for_output(const std::vector<std::string>& arguments,
                               const ::testing::Matcher<std::string>& matcher) {
    return lab->wait_until([&] {
      const ProgramResult result = run_cli(arguments);
      const std::string text = result.output + result.error;
      return matcher.Matches(text) ? absl::OkStatus() : absl::UnavailableError(text);
    });
  }

  absl::StatusOr<proto::RecoverSiteReply> wait_for_recovery() {
    proto::RecoverSiteReply reply;
    ZINNIA_RETURN_IF_ERROR(lab->wait_until([&] {
      const ProgramResult result = recover_east();
      return result.exit_code == 0 ? parse_json_message(result.output, reply)
                                   : absl::UnavailableError(result.error);
    }));
    ZINNIA_RETURN_IF_ERROR(wait_for_traffic());
    return reply;
  }

  // Ends the traffic, and returns the number of lost packets.
  uint64_t expect_all_flows() {
    EXPECT_EQ(wait_for_traffic(), absl::OkStatus());
    const auto results = workload->finish_traffic();
    EXPECT_EQ(results.status(), absl::OkStatus());
    const auto verdict = traffic::compute_verdict(results.value_or(WorkloadResults()).traffic);
    EXPECT_EQ(verdict.probed, kFlowCount);
    EXPECT_EQ(verdict.state_lost, 0);
    EXPECT_EQ(verdict.mapping_changed, 0);
    EXPECT_EQ(verdict.count_violations_except_loss(), 0);
    EXPECT_EQ(results.ok() ? results->tenants.at(0).recreated_count : 0, 0);
    return verdict.lost;
  }
};

TEST_F(ThreeSiteTest, OperatorSeesDetour) {
  ASSERT_OK(start_sites());
  const auto rule = get_cluster().get_network().partition_nodes(kEast, {"gw1", "gw2"});
  ASSERT_OK(wait_for_traffic());
  ASSERT_OK(wait_for_output({"status"},
                            HasSubstr("between sites east and edge take a detour through west")));
  ASSERT_OK(wait_for_output({"events"}, HasSubstr("DetourStarted")));
  ASSERT_OK(move_vswitch("e2", "filter"));
  get_cluster().get_network().remove_rule(rule);
  ASSERT_OK(wait_for_output({"status"}, Not(HasSubstr("detour"))));
  ASSERT_OK(wait_for_output({"events"}, HasSubstr("DetourEnded")));
  EXPECT_EQ(expect_all_flows(), 0);
}

TEST_F(ThreeSiteTest, RecoveryKeepsFlowsAlsoWhenSiteReturns) {
  ASSERT_OK(start_sites());
  const auto rule = get_cluster().get_network().partition_nodes(kEast);
  const auto reply = wait_for_recovery();
  ASSERT_OK(reply.status());
  EXPECT_THAT(reply->vswitches(), UnorderedElementsAre("acme/filter", "acme/nat"));
  EXPECT_THAT(read_vswitch().primary(), StartsWith("w"));
  EXPECT_THAT(run_cli({"events"}).output,
              ContainsRegex("StateLost[^\n]*acme/nat[^\n]*copy was [0-9.]+ s old"));
  get_cluster().get_network().remove_rule(rule);
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(read_vswitch().remote_replica().site(), "east");
  expect_all_flows();
}

TEST_F(ThreeSiteTest, ShardsRecoverAfterMoveAndFailover) {
  ASSERT_OK(start_sites("sharding: {min_shards: 2, max_shards: 2}"));
  ASSERT_OK(move_vswitch("e2", "filter"));
  get_cluster().kill_node("e2");
  ASSERT_OK(wait_for_traffic());
  get_cluster().kill_node("e1");
  get_cluster().kill_node("e3");
  ASSERT_OK(wait_for_recovery().status());
  expect_all_flows();
}

TEST_F(ThreeSiteTest, RestartOfWholeSiteNeedsNoOperator) {
  ASSERT_OK(start_sites("sharding: {min_shards: 2, max_shards: 2}"));
  for (const std::string& name : kEast) {
    get_cluster().pause_node(name);
  }
  for (const std::string& name : kEast) {
    ASSERT_OK(get_cluster().restart_node(name));
  }
  ASSERT_OK(wait_for_output({"status"}, ContainsRegex("StateLost[^\n]*copy was")));
  expect_all_flows();
}

TEST_F(ThreeSiteTest, RecoveryIsRefusedWhileAnythingReachesSite) {
  ASSERT_OK(start_sites());
  EXPECT_THAT(run_cli({"recover", "--site", "east"}).error, HasSubstr("--accept-state-loss"));
  EXPECT_THAT(run_cli({"recover", "--site", "eats", "--accept-state-loss"}).error,
              HasSubstr("unknown site"));
  EXPECT_THAT(run_cli({"recover", "--accept-state-loss"}).error, HasSubstr("slice or --site"));
  EXPECT_THAT(recover_east().error, HasSubstr("a controller still reaches"));
  // Only the gateways' detours remain.
  NetworkModel& network = get_cluster().get_network();
  network.partition_nodes(kEast, {"c1", "c2", "c3", "gw1", "gw2"});
  const auto rule = network.partition_nodes(kWest, {"c1", "c2", "c3"});
  ASSERT_OK(wait_for_output({"recover", "--site", "east", "--accept-state-loss"},
                            ContainsRegex("switch gw. still reaches")));
  network.remove_rule(rule);
  ASSERT_OK(wait_for_traffic());
  EXPECT_EQ(read_vswitch().state_lost_at_s(), 0);
}

TEST_F(ThreeSiteTest, RemoteReplicaIsReplacedAfterDrainAndCrash) {
  ASSERT_OK(start_sites());
  const std::string drained = read_vswitch().remote_replica().switch_name();
  const ProgramResult drain = run_cli({"drain", drained});
  ASSERT_EQ(drain.exit_code, 0) << drain.output << drain.error;
  const proto::RemoteReplicaView crashed = read_vswitch().remote_replica();
  ASSERT_NE(crashed.switch_name(), drained);
  EXPECT_TRUE(crashed.is_complete());
  get_cluster().kill_node(crashed.switch_name());
  ASSERT_OK(wait_for_vswitch([&](const VSwitchView& view) {
    return view.health() == proto::HEALTH_PROTECTED &&
           view.remote_replica().switch_name() != crashed.switch_name();
  }));
  EXPECT_EQ(expect_all_flows(), 0);
}

}  // namespace
}  // namespace zinnia::lab::remote_replica_test
