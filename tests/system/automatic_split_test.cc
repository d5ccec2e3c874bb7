#include "system/fault_test_base.h"

namespace zinnia::lab::automatic_split_test {
namespace {

// The rate needs all three shards. The round trip stretches each transfer to about a second.
constexpr const char* kScenario = R"(
topology:
  switch_rtt_ms: 40
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s, capacity: {packets_per_s: 4000}}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          sharding: {min_shards: 1, max_shards: 3}
          functions:
            - meter: {idle_timeout_s: 900}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
            - nat: {pool: [203.0.113.0/26], timeouts: {udp_s: 900, icmp_s: 900}}
    traffic: {packets_per_s: 6000, persistent_flows: 2000, new_flows_per_s: 100, translated: true}
)";

class AutomaticSplitTest : public FaultTest {
 protected:
  // Returns when the controller's own split is copying.
  void SetUp() override {
    FaultTest::SetUp();
    ASSERT_OK(start_scenario(kScenario));
    workload->start_traffic();
    ASSERT_OK(wait_for_split([](const proto::MoveView& move) {
      return move.state() == proto::MoveView::STATE_COPYING;
    }));
  }

  absl::Status wait_for_split(absl::FunctionRef<bool(const proto::MoveView&)> condition) {
    return lab->wait_until(
        [&]() -> absl::Status {
          ZINNIA_ASSIGN_OR_RETURN(const proto::MoveList list, lab->get_api().list_moves());
          for (const proto::MoveView& move : list.moves()) {
            if (move.has_resharding() && condition(move)) {
              split = move;
              return absl::OkStatus();
            }
          }
          return absl::UnavailableError(list.ShortDebugString());
        },
        5ms);
  }

  void expect_three_shards_without_loss() {
    ASSERT_OK(wait_for_split([](const proto::MoveView& move) {
      return move.state() == proto::MoveView::STATE_COMMITTED &&
             move.resharding().shard_count() == 3;
    }));
    ASSERT_OK(lab->wait_until_protected("acme"));
    EXPECT_EQ(read_vswitch().shards_size(), 3);
    EXPECT_EQ(check_traffic(), 0);
  }

  proto::MoveView split;
};

TEST_F(AutomaticSplitTest, SurvivesTheLossOfTheSourceMachine) {
  get_cluster().kill_node(split.source());
  expect_three_shards_without_loss();
}

TEST_F(AutomaticSplitTest, SurvivesTheLossOfTheTargetMachine) {
  get_cluster().kill_node(split.target());
  expect_three_shards_without_loss();
}

TEST_F(AutomaticSplitTest, SurvivesTheLossOfTheStoreLeader) {
  const absl::StatusOr<proto::ClusterStatus> status = lab->get_api().get_status();
  ASSERT_OK(status.status());
  const auto leader = std::ranges::find_if(
      status->controllers(), [](const auto& controller) { return controller.store_leader(); });
  ASSERT_NE(leader, status->controllers().end());
  get_cluster().kill_node(leader->name());
  expect_three_shards_without_loss();
}

TEST_F(AutomaticSplitTest, SurvivesARestartOfAllControllers) {
  for (const std::string& name : kControllers) {
    get_cluster().kill_node(name);
  }
  for (const std::string& name : kControllers) {
    ASSERT_OK(get_cluster().restart_node(name));
  }
  expect_three_shards_without_loss();
}

}  // namespace
}  // namespace zinnia::lab::automatic_split_test
