// A slice whose only backup is paused for longer than its queues last.
#include <gmock/gmock.h>

#include "system/fault_test_base.h"
#include "traffic/verdict.h"

namespace zinnia::lab::backlog_test {
namespace {

// The slices share their gateways and the switch of their primaries. The contract of `acme` gives
// its links the smallest retention, 4 MiB.
constexpr const char* kScenario = R"(
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      backups: 1
      limits: {bits_per_s: 60000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2]
          functions: [{meter: {idle_timeout_s: 900}}]
    traffic: {packets_per_s: 1000, reverse_share: 0, persistent_flows: 200, sizes: [{bytes: 1500}]}
  - slice:
      name: other
      backups: 1
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s3]
          functions: [{meter: {idle_timeout_s: 900}}]
    traffic: {packets_per_s: 1000, persistent_flows: 200}
)";

uint64_t count_refused_packets(const proto::SliceStatistics& statistics) {
  const auto entry = statistics.drops().find("queue_full");
  return entry == statistics.drops().end() ? 0 : entry->second;
}

class BacklogTest : public FaultTest {
 protected:
  absl::Status wait_for_refusals(uint64_t count) {
    return lab->wait_until([&]() -> absl::Status {
      ZINNIA_ASSIGN_OR_RETURN(const auto statistics, lab->get_api().get_slice_statistics("acme"));
      return count_refused_packets(statistics) >= count
                 ? absl::OkStatus()
                 : absl::UnavailableError(statistics.ShortDebugString());
    });
  }
};

TEST_F(BacklogTest, RefusedPacketsAreCountedExactlyAndAnotherSliceLosesNothing) {
  ASSERT_OK(start_scenario(kScenario));
  // The cordons hold the replacement back.
  ASSERT_EQ(run_cli({"cordon", "s3"}).exit_code, 0);
  ASSERT_EQ(run_cli({"cordon", "s4"}).exit_code, 0);
  const uint64_t other_epoch = lab->get_api().get_slice("other")->vswitches(0).epoch();
  workload->start_traffic();
  get_cluster().pause_node("s2");
  ASSERT_OK(wait_for_refusals(100));
  EXPECT_EQ(read_vswitch().health(), proto::HEALTH_UNAVAILABLE);
  // Only `other` can deliver now.
  ASSERT_OK(wait_for_deliveries(500));
  ASSERT_OK(lab->wait_until_protected("other"));

  ASSERT_EQ(run_cli({"uncordon", "s4"}).exit_code, 0);
  ASSERT_OK(lab->wait_until_protected("acme"));
  EXPECT_THAT(read_vswitch().backups(), testing::ElementsAre("s4"));
  ASSERT_OK(wait_for_deliveries(5000));
  const auto results = workload->finish_traffic();
  ASSERT_OK(results);
  ASSERT_EQ(results->tenants.size(), 2);
  for (const TenantResult& tenant : results->tenants) {
    SCOPED_TRACE(tenant.slice);
    const traffic::Verdict verdict = traffic::compute_verdict(results->traffic, tenant.id);
    EXPECT_EQ(verdict.count_violations_except_loss(), 0);
    EXPECT_EQ(verdict.lost, count_refused_packets(tenant.statistics));
    EXPECT_EQ(verdict.lost > 0, tenant.slice == "acme");
  }
  EXPECT_EQ(lab->get_api().get_slice("other")->vswitches(0).epoch(), other_epoch);
}

}  // namespace
}  // namespace zinnia::lab::backlog_test
