// Runs scenarios/ci through zinnia-lab, and checks that the lab fails when a promise is broken.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/json_message.h"
#include "lab/proc_files.h"
#include "system/program_test_base.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab {
namespace {

using ::testing::HasSubstr;

class ScenarioTest : public ProgramTest {
 protected:
  proto::Report run_scenario_file(const std::string& path, int expected_exit_code) {
    const std::string report_path = directory / "report.json";
    const ProgramResult result = run_program({"zinnia-lab", "run", path, "--report", report_path});
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output << result.error;
    proto::Report report;
    EXPECT_EQ(parse_json_message(read_file_or_empty(report_path), report), absl::OkStatus());
    return report;
  }

  proto::Report expect_passing_run(const std::string& name, int committed_count) {
    proto::Report report = run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/" + name, 0);
    EXPECT_GT(report.packets().sent(), 0);
    EXPECT_EQ(report.packets().delivered(), report.packets().sent());
    EXPECT_EQ(report.moves().committed(), committed_count);
    EXPECT_TRUE(report.excess_us().has_control_max());
    return report;
  }

  // A run of 100 idle UDP flows through `functions`.
  proto::Report expect_failing_run(const std::string& functions) {
    return run_scenario_file(write_file("broken.yaml", R"(
topology:
  failure_timeout_ms: 20000
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
duration_s: 6
tenants:
  - traffic: {idle_flows: 100, protocols: {udp: 1}}
    slice:
      name: acme
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches:
        - name: edge
          functions: )" + functions),
                             1);
  }
};

TEST_F(ScenarioTest, RollingRestartLosesNoPacket) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/rolling-restart.yaml", 0);
  EXPECT_EQ(report.faults().injected(), 7);
  EXPECT_GT(report.packets().sent(), 0);
  EXPECT_EQ(report.packets().delivered(), report.packets().sent());
}

TEST_F(ScenarioTest, TrafficResumesDuringEachPartialPartitionOfAPrimary) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/partial-partitions.yaml", 0);
  EXPECT_EQ(report.faults().injected(), 7);
}

TEST_F(ScenarioTest, RoutedSites) { expect_passing_run("routed-sites.yaml", 8); }

TEST_F(ScenarioTest, HotFirewall) {
  const proto::Report report = expect_passing_run("hot-firewall.yaml", 6);
  EXPECT_GE(report.flows().probed(), 45'000);
  EXPECT_GE(report.flows().meter_checked(), 31'000);
  EXPECT_GE(report.moves().entries_copied(), 6 * 2 * 30'000);
  EXPECT_EQ(report.load().switch_processes(), 6);
  EXPECT_EQ(report.load().slices(), 3);
  EXPECT_TRUE(report.excess_us().has_bystander_worst_second_p99());
  EXPECT_GT(report.steady().bytes_per_entry(), 0);
}

// Each move copies one entry per flow, and one that holds the counters of the firewall's rule.
TEST_F(ScenarioTest, MoveOfASmallTable) {
  EXPECT_EQ(expect_passing_run("move-10k.yaml", 6).moves().entries_copied(), 6 * (1000 + 1));
}

TEST_F(ScenarioTest, MoveOfALargeTable) {
  EXPECT_EQ(expect_passing_run("move-10m.yaml", 2).moves().entries_copied(), 2 * (200'000 + 1));
}

TEST_F(ScenarioTest, Operations) {
  EXPECT_EQ(expect_passing_run("operations.yaml", 8).moves().cancelled(), 1);
}

TEST_F(ScenarioTest, Isolation) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/isolation.yaml", 0);
  EXPECT_EQ(report.moves().committed(), 10);
  EXPECT_EQ(report.packets().lost(), 0);
  EXPECT_GT(report.packets().rate_limited(), 0);
  EXPECT_GT(report.packets().icmp_errors(), 0);
}

TEST_F(ScenarioTest, Drain) {
  const proto::Report report = expect_passing_run("drain.yaml", 10);
  EXPECT_EQ(report.moves().cancelled(), 5);
  EXPECT_TRUE(report.placement().has_safe_to_stop_s());
  EXPECT_EQ(report.placement().switches_after(), 3);
}

TEST_F(ScenarioTest, Hotspot) {
  const proto::Report report = expect_passing_run("hotspot.yaml", 1);
  EXPECT_GT(report.placement().max_utilization_before(), 0.85);
  EXPECT_LT(report.placement().max_utilization_after(), 0.8);
}

TEST_F(ScenarioTest, Nightly) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/nightly.yaml", 0);
  EXPECT_EQ(report.faults().injected(), 1);
  EXPECT_GT(report.placement().primary_copy_moves(), 0);
  EXPECT_GE(report.placement().switches_after(), report.placement().lower_bound());
  EXPECT_LE(report.placement().switches_after(), report.placement().lower_bound() + 1);
}

TEST_F(ScenarioTest, ProcessFaults) {
  const proto::Report report = expect_passing_run("process-faults.yaml", 2);
  EXPECT_EQ(report.faults().injected(), 4);
  EXPECT_TRUE(report.faults().has_outage_max_ms());
}

TEST_F(ScenarioTest, MovesAcrossAWideAreaNetwork) {
  // The shortest path has an RTT of 12 ms.
  EXPECT_GE(expect_passing_run("wan-move.yaml", 3).steady().one_way_p50_us(), 6000);
}

TEST_F(ScenarioTest, MoveStorm) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/move-storm.yaml", 0);
  EXPECT_EQ(report.packets().delivered(), report.packets().sent());
  EXPECT_EQ(report.moves().committed() + report.moves().cancelled(), 100);
}

TEST_F(ScenarioTest, Failover) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/failover.yaml", 0);
  EXPECT_EQ(report.faults().injected(), 4);
  EXPECT_TRUE(report.faults().has_outage_median_ms());
  EXPECT_TRUE(report.faults().has_backup_lost());
  EXPECT_EQ(report.flows().meter_checked(), 5000);
}

TEST_F(ScenarioTest, SplitBrain) {
  const proto::Report report =
      run_scenario_file(ZINNIA_SOURCE_DIRECTORY "/scenarios/ci/split-brain.yaml", 0);
  EXPECT_EQ(report.faults().injected(), 7);
  EXPECT_EQ(report.moves().refused(), 2);
  EXPECT_EQ(report.flows().meter_checked(), 2000);
}

TEST_F(ScenarioTest, FlowsThatTheFirewallForgetsFailTheRun) {
  const proto::Report report = expect_failing_run(
      "[{firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 2, udp_stream_s: "
      "2}}}]");
  EXPECT_TRUE(report.valid()) << report.invalid_reason();
  EXPECT_EQ(report.flows().state_lost(), 100);
}

TEST_F(ScenarioTest, CountersThatTheMeterForgetsFailTheRun) {
  const proto::Report report = expect_failing_run("[{meter: {idle_timeout_s: 2}}]");
  EXPECT_TRUE(report.valid()) << report.invalid_reason();
  EXPECT_EQ(report.flows().meter_mismatched(), 100);
}

TEST_F(ScenarioTest, ValidateReadsAWindowsFileLikeTheOriginal) {
  const std::string path = ZINNIA_SOURCE_DIRECTORY "/scenarios/demo.yaml";
  const std::string windows_text =
      absl::StrReplaceAll("\xEF\xBB\xBF# A comment\n" + read_file_or_empty(path), {{"\n", "\r\n"}});
  const ProgramResult result =
      run_program({"zinnia-lab", "validate", write_file("windows.yaml", windows_text)});
  EXPECT_EQ(result.exit_code, 0) << result.error;
  EXPECT_THAT(result.output, HasSubstr(R"("name": "acme")"));
  EXPECT_EQ(result.output, run_program({"zinnia-lab", "validate", path}).output);
}

TEST_F(ScenarioTest, ABadFileStartsNothing) {
  const ProgramResult result =
      run_program({"zinnia-lab", "run", write_file("bad.yaml", "\ntopolgy: {}\n")});
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.error, HasSubstr("bad.yaml:2"));
  EXPECT_EQ(result.output, "");
}

}  // namespace
}  // namespace zinnia::lab
