// Runs scenarios/ci through zinnia-lab, and checks that the lab fails when a promise is broken.
#include <absl/strings/str_replace.h>
#include <absl/strings/substitute.h>
#include <gmock/gmock.h>

#include "config/json_message.h"
#include "lab/proc_files.h"
#include "paths/paths.h"
#include "system/program_test_base.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab::scenario_test {
namespace {

using ::testing::HasSubstr;

class ScenarioTest : public ProgramTest {
 protected:
  proto::Report run_scenario_file(const std::string& path, int expected_exit_code) {
    const std::string report_path = directory / "report.json";
    const ProgramResult result = run_program({"zinnia-lab", "run", path, "--report", report_path,
                                              "--html", directory / "report.html", "--keep-logs"});
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output << result.error;
    proto::Report report;
    EXPECT_EQ(parse_json_message(read_file_or_empty(report_path), report), absl::OkStatus());
    return report;
  }

  proto::Report expect_lossless_run(const std::string& name) {
    proto::Report report = run_scenario_file(get_source_path("scenarios/ci/" + name), 0);
    EXPECT_GT(report.packets().sent(), 0);
    EXPECT_EQ(report.packets().delivered(), report.packets().sent());
    return report;
  }

  // One slice with a contract of 2,000 packets/s. `fields` are added to the top level.
  proto::Report run_small_scenario(const std::string& functions, const std::string& traffic,
                                   const std::string& fields, int expected_exit_code) {
    const std::string text = absl::Substitute(R"(
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - traffic: $1
    slice:
      name: acme
      limits: {packets_per_s: 2000}
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches:
        - name: edge
          functions: $0
$2)",
                                              functions, traffic, fields);
    return run_scenario_file(write_file("small.yaml", text), expected_exit_code);
  }

  // A run of 100 idle UDP flows through `functions`.
  proto::Report expect_failing_run(const std::string& functions) {
    return run_small_scenario(functions, "{idle_flows: 100, protocols: {udp: 1}}", "duration_s: 6",
                              1);
  }
};

// These need spare CPU time, so scripts/test runs few of them at once.
class DelayScenarioTest : public ScenarioTest {
 protected:
  proto::Report expect_passing_run(const std::string& name, int committed_count) {
    proto::Report report = expect_lossless_run(name);
    EXPECT_EQ(report.moves().committed(), committed_count);
    expect_baseline_delay(report);
    return report;
  }

  // The report has a control figure only if the delay returned to its baseline. It cannot return if
  // other programs take the CPUs, because the switches then batch packets for up to 20 ms.
  void expect_baseline_delay(const proto::Report& report) const {
    EXPECT_TRUE(report.excess_us().has_control_max());
  }
};

TEST_F(ScenarioTest, RollingRestartLosesNoPacket) {
  const proto::Report report = expect_lossless_run("rolling-restart.yaml");
  EXPECT_EQ(report.faults().injected(), 9);
}

TEST_F(ScenarioTest, TrafficResumesDuringEachPartialPartitionOfAPrimary) {
  const proto::Report report = expect_lossless_run("partial-partitions.yaml");
  EXPECT_EQ(report.faults().injected(), 7);
}

TEST_F(ScenarioTest, WanPathCut) {
  EXPECT_EQ(expect_lossless_run("wan-path-cut.yaml").faults().injected(), 3);
}

TEST_F(ScenarioTest, MovesAndFaultsOfShardsLoseNoPacket) {
  const proto::Report report = expect_lossless_run("shards.yaml");
  EXPECT_EQ(report.faults().injected(), 3);
  EXPECT_GE(report.moves().committed(), 6);
  EXPECT_GE(report.flows().meter_checked(), 4000);
  EXPECT_EQ(report.placement().max_shards(), 4);
  EXPECT_EQ(report.placement().final_shards(), 4);
}

TEST_F(ScenarioTest, ShardsBetweenLanesKeepEveryMapping) {
  const proto::Report report = expect_lossless_run("large-tenant.yaml");
  EXPECT_EQ(report.faults().injected(), 1);
  EXPECT_GE(report.moves().committed(), 4);
  EXPECT_GE(report.flows().probed(), 4000);
}

TEST_F(ScenarioTest, SplitsAndMergesKeepEveryPacketMappingAndCount) {
  const proto::Report report = expect_lossless_run("split-merge.yaml");
  EXPECT_EQ(report.moves().splits(), 4);
  EXPECT_EQ(report.moves().merges(), 4);
  EXPECT_GT(report.excess_us().move_max(), 0);
  EXPECT_GE(report.flows().meter_checked(), 20'000);
  EXPECT_EQ(report.placement().max_shards(), 4);
}

TEST_F(ScenarioTest, FaultAtEachPhaseOfASplitOrMergeLosesNoPacket) {
  const proto::Report report = expect_lossless_run("split-faults.yaml");
  EXPECT_EQ(report.faults().injected(), 12);
  EXPECT_EQ(report.moves().splits() + report.moves().merges(), 12);
}

TEST_F(ScenarioTest, SplitsBesideMovesDrainsAndCancellationsLoseNoPacket) {
  const proto::Report report = expect_lossless_run("split-beside-moves.yaml");
  EXPECT_EQ(report.moves().splits() + report.moves().merges() + report.moves().cancelled(), 16);
}

TEST_F(ScenarioTest, HotTenantIsSplitAndMergedWithoutARequest) {
  const proto::Report report = expect_lossless_run("hot-tenant.yaml");
  EXPECT_GE(report.placement().max_shards(), 3);
  EXPECT_EQ(report.placement().final_shards(), 1);
}

TEST_F(ScenarioTest, AProgramKeepsEveryCountThroughMovesAndFailovers) {
  const proto::Report report = expect_lossless_run("hot-program.yaml");
  EXPECT_EQ(report.faults().injected(), 2);
  EXPECT_GE(report.moves().committed(), 4);
  EXPECT_GE(report.flows().meter_checked(), 20'000);
}

TEST_F(ScenarioTest, HostileProgramsCostOtherTenantsNoPacket) {
  EXPECT_GE(expect_lossless_run("program-isolation.yaml").flows().meter_checked(), 2'000);
}

TEST_F(DelayScenarioTest, RoutedSites) { expect_passing_run("routed-sites.yaml", 8); }

TEST_F(DelayScenarioTest, HotFirewall) {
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
TEST_F(DelayScenarioTest, MoveOfASmallTable) {
  EXPECT_EQ(expect_passing_run("move-10k.yaml", 6).moves().entries_copied(), 6 * (1000 + 1));
}

TEST_F(DelayScenarioTest, MoveOfALargeTable) {
  EXPECT_EQ(expect_passing_run("move-10m.yaml", 2).moves().entries_copied(), 2 * (200'000 + 1));
}

TEST_F(DelayScenarioTest, Operations) {
  EXPECT_EQ(expect_passing_run("operations.yaml", 8).moves().cancelled(), 1);
}

TEST_F(ScenarioTest, Isolation) {
  const proto::Report report = run_scenario_file(get_source_path("scenarios/ci/isolation.yaml"), 0);
  EXPECT_EQ(report.moves().committed(), 10);
  EXPECT_EQ(report.packets().lost(), 0);
  EXPECT_GT(report.packets().rate_limited(), 0);
  EXPECT_GT(report.packets().icmp_errors(), 0);
}

TEST_F(DelayScenarioTest, Drain) {
  const proto::Report report = expect_lossless_run("drain.yaml");
  EXPECT_THAT(report.moves().committed(), testing::AnyOf(10 + 2, 10 + 3));
  expect_baseline_delay(report);
  EXPECT_EQ(report.moves().cancelled(), 5);
  EXPECT_TRUE(report.placement().has_safe_to_stop_s());
  EXPECT_EQ(report.placement().switches_after(), 3);
}

TEST_F(DelayScenarioTest, Hotspot) {
  const proto::Report report = expect_passing_run("hotspot.yaml", 1);
  EXPECT_GT(report.placement().max_utilization_before(), 0.85);
  EXPECT_LT(report.placement().max_utilization_after(), 0.8);
}

TEST_F(ScenarioTest, Nightly) {
  const proto::Report report = expect_lossless_run("nightly.yaml");
  EXPECT_EQ(report.faults().injected(), 1);
  EXPECT_GT(report.placement().primary_copy_moves(), 0);
  EXPECT_GE(report.placement().switches_after(), report.placement().lower_bound());
  EXPECT_LE(report.placement().switches_after(), report.placement().lower_bound() + 1);
}

TEST_F(DelayScenarioTest, ProcessFaults) {
  const proto::Report report = expect_passing_run("process-faults.yaml", 2);
  EXPECT_EQ(report.faults().injected(), 4);
  EXPECT_TRUE(report.faults().has_outage_max_ms());
}

TEST_F(DelayScenarioTest, MovesAcrossAWideAreaNetwork) {
  // The shortest path has an RTT of 12 ms.
  EXPECT_GE(expect_passing_run("wan-move.yaml", 3).steady().one_way_p50_us(), 6000);
}

TEST_F(ScenarioTest, MoveStorm) {
  const proto::Report report = expect_lossless_run("move-storm.yaml");
  EXPECT_EQ(report.moves().committed() + report.moves().cancelled(), 100);
}

TEST_F(ScenarioTest, Failover) {
  const proto::Report report = expect_lossless_run("failover.yaml");
  EXPECT_EQ(report.faults().injected(), 4);
  EXPECT_TRUE(report.faults().has_outage_median_ms());
  EXPECT_TRUE(report.faults().has_backup_lost());
  EXPECT_GT(report.faults().reprotection_max_s(), 0);
  EXPECT_EQ(report.flows().meter_checked(), 5000);
}

TEST_F(ScenarioTest, SplitBrain) {
  const proto::Report report = expect_lossless_run("split-brain.yaml");
  EXPECT_EQ(report.faults().injected(), 7);
  EXPECT_EQ(report.moves().refused(), 2);
  EXPECT_EQ(report.flows().meter_checked(), 2000);
}

TEST_F(DelayScenarioTest, MoveWithBacklog) { expect_passing_run("move-with-backlog.yaml", 1); }

TEST_F(DelayScenarioTest, RepeatedMovesWithBacklog) {
  expect_passing_run("repeated-moves-with-backlog.yaml", 8);
}

TEST_F(ScenarioTest, MoveToUnreachableTarget) {
  const proto::Report::Moves moves = expect_lossless_run("move-to-unreachable-target.yaml").moves();
  EXPECT_EQ(moves.committed(), 0);
  EXPECT_GE(moves.refused() + moves.aborted(), 1);
}

TEST_F(ScenarioTest, MoveToNarrowPath) {
  const proto::Report::Moves moves = expect_lossless_run("move-to-narrow-path.yaml").moves();
  EXPECT_EQ(moves.committed(), 0);
  EXPECT_EQ(moves.aborted(), 1);
}

TEST_F(DelayScenarioTest, MoveAcrossSmallMtu) {
  expect_passing_run("move-across-small-mtu.yaml", 1);
}

TEST_F(ScenarioTest, PeakDrain) {
  EXPECT_TRUE(expect_lossless_run("peak-drain.yaml").placement().has_safe_to_stop_s());
}

TEST_F(ScenarioTest, GatewayDrain) {
  const proto::Report report = expect_lossless_run("gateway-drain.yaml");
  EXPECT_GE(report.moves().committed(), 24);
  EXPECT_EQ(report.faults().injected(), 3);
}

TEST_F(ScenarioTest, Rings) { EXPECT_EQ(expect_lossless_run("rings.yaml").moves().committed(), 6); }

// Each crash requires traffic before its gateway returns.
TEST_F(ScenarioTest, GatewayCrash) {
  const proto::Report report =
      run_scenario_file(get_source_path("scenarios/ci/gateway-crash.yaml"), 0);
  EXPECT_EQ(report.faults().injected(), 3);
}

TEST_F(ScenarioTest, LaneDrain) {
  const proto::Report report = expect_lossless_run("lane-drain.yaml");
  EXPECT_EQ(report.moves().committed(), 60);
  EXPECT_EQ(report.faults().injected(), 3);
}

TEST_F(ScenarioTest, LaneChangesDuringFaults) {
  EXPECT_GE(expect_lossless_run("lane-faults.yaml").moves().committed(), 96);
}

TEST_F(ScenarioTest, LaneCrash) {
  const proto::Report report =
      run_scenario_file(get_source_path("scenarios/ci/lane-crash.yaml"), 0);
  EXPECT_EQ(report.faults().injected(), 3);
  EXPECT_GT(report.faults().other_lane_packets(), 0);
}

TEST_F(DelayScenarioTest, WanDrain) { expect_passing_run("wan-drain.yaml", 5); }

TEST_F(DelayScenarioTest, WanCopyJitter) { expect_passing_run("wan-copy-jitter.yaml", 1); }

TEST_F(ScenarioTest, ControllerPartition) {
  EXPECT_EQ(expect_lossless_run("controller-partition.yaml").moves().unrequested(), 0);
}

// The report has this figure only if the partition of the distant site hit a backup.
TEST_F(ScenarioTest, NearestBackups) {
  EXPECT_FALSE(expect_lossless_run("nearest-backups.yaml").faults().has_backup_outage_max_ms());
}

TEST_F(ScenarioTest, PeakCrash) {
  EXPECT_GT(expect_lossless_run("peak-crash.yaml").faults().reprotection_max_s(), 0);
}

TEST_F(ScenarioTest, RackLoss) {
  EXPECT_EQ(expect_lossless_run("rack-loss.yaml").faults().injected(), 3);
}

// Each tenant's NAT and `wan` attachment leave and return.
TEST_F(ScenarioTest, SiteEvacuation) {
  const proto::Report report = expect_lossless_run("site-evacuation.yaml");
  EXPECT_GE(report.moves().committed(), 4 * 2 * 2);
  EXPECT_TRUE(report.placement().has_safe_to_stop_s());
  EXPECT_EQ(report.placement().displaced_endpoints(), 0);
}

TEST_F(ScenarioTest, SiteEvacuationDuringFaults) {
  const proto::Report report = expect_lossless_run("site-evacuation-faults.yaml");
  EXPECT_EQ(report.faults().injected(), 4);
  EXPECT_EQ(report.placement().displaced_endpoints(), 0);
}

TEST_F(ScenarioTest, CrashOfManyPrimaries) {
  EXPECT_GT(expect_lossless_run("crash-300-primaries.yaml").faults().reprotection_max_s(), 0);
}

TEST_F(ScenarioTest, IsolatedSite) { expect_lossless_run("isolated-site.yaml"); }

TEST_F(ScenarioTest, DeposedPrimary) {
  EXPECT_GT(expect_lossless_run("deposed-primary.yaml").moves().elections(), 0);
}

TEST_F(ScenarioTest, LossyPrimary) {
  EXPECT_GT(expect_lossless_run("lossy-primary.yaml").moves().elections(), 0);
}

TEST_F(DelayScenarioTest, PauseWithBacklog) { expect_lossless_run("pause-with-backlog.yaml"); }

TEST_F(ScenarioTest, ThinSlices) {
  EXPECT_EQ(expect_lossless_run("thin-slices.yaml").load().slices(), 40);
}

// A gateway has no successor, so its pause delays a packet for at least as long.
TEST_F(ScenarioTest, AFaultNeedsNoQuorumAndItsOutageIsReportedInFull) {
  const proto::Report report =
      run_small_scenario("[{meter: {}}]", "{packets_per_s: 200, persistent_flows: 100}", R"(
events:
  - {name: loss, kill: {target: {role: controller_majority}, duration_s: 5}}
  - {at_s: 1, pause: {target: {name: gw}, duration_s: 2}}
  - {at_s: 1, pause: {target: {role: backup, of: acme}, duration_s: 0.001}})",
                         0);
  EXPECT_GT(report.faults().outage_max_ms(), 1900);
  EXPECT_GT(report.packets().worst_delay_ms(), 1900);
  const std::string output = read_file_or_empty(get_output_path());
  EXPECT_LT(output.rfind("pause of "), output.find("repaired the kill")) << output;
}

// Only the clients send, so each packet after an expiry recreates its flow and none is lost.
TEST_F(ScenarioTest, EntriesThatLiveTrafficRecreatesFailTheRun) {
  const proto::Report report = run_small_scenario(
      "[{firewall: {rules: [{action: allow}], timeouts: {udp_s: 1, udp_stream_s: 1}}}]",
      "{packets_per_s: 50, persistent_flows: 100, reverse_share: 0, protocols: {udp: 1}}",
      "duration_s: 4", 1);
  EXPECT_EQ(report.packets().lost(), 0);
  EXPECT_GT(report.flows().recreated(), 0);
  EXPECT_EQ(report.flows().state_lost(), report.flows().recreated());
}

// The second trial exceeds the contracted rate.
TEST_F(ScenarioTest, TheHtmlReportOfASearchShowsTheReportedTrial) {
  const proto::Report report = run_small_scenario(
      "[{meter: {}}]", "{persistent_flows: 100}",
      "search: {rate: packets_per_s, minimum: 100, maximum: 1000000, trials: 2, max_p99_ms: 60000}",
      0);
  EXPECT_EQ(report.search().lowest_failing_rate(), 10'000);
  EXPECT_THAT(read_file_or_empty(directory / "report.html"),
              testing::AllOf(HasSubstr("report: passed"), HasSubstr("reported_trial 1"),
                             HasSubstr("<svg")));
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
  const std::string path = get_source_path("scenarios/demo.yaml");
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
}  // namespace zinnia::lab::scenario_test
