#include "system/fault_test_base.h"

namespace zinnia::lab::shards_test {
namespace {

constexpr const char* kScenario = R"(
topology:
  failure_timeout_ms: 1000
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      backups: 1
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          sharding: {min_shards: 2, max_shards: 2}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
            - meter: {idle_timeout_s: 900}
    traffic: {packets_per_s: 4000, persistent_flows: 2000, new_flows_per_s: 100}
)";

using ShardTest = FaultTest;

TEST_F(ShardTest, StoppedShardDelaysOnlyItsOwnPackets) {
  ASSERT_OK(start_scenario(kScenario));
  workload->start_traffic();
  ASSERT_OK(wait_for_traffic());
  const proto::VSwitchView shard = read_vswitch().shards(0);
  for (const std::string& name : {shard.primary(), shard.backups(0)}) {
    get_cluster().pause_node(name);
  }
  ASSERT_OK(wait_for_vswitch([](const proto::VSwitchView& view) {
    return view.shards(0).health() == proto::HEALTH_UNAVAILABLE;
  }));
  ASSERT_OK(wait_for_deliveries(6000));
  for (const std::string& name : {shard.primary(), shard.backups(0)}) {
    get_cluster().resume_node(name);
  }
  EXPECT_EQ(check_traffic(), 0);
}

}  // namespace
}  // namespace zinnia::lab::shards_test
