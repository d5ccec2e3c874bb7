// The report's figures for delays that are known exactly.
#include <gtest/gtest.h>

#include "config/json_message.h"
#include "lab/report.h"
#include "traffic/synthetic_stream.h"

namespace zinnia::lab::delay_report_test {
namespace {

// A run of 60 s with a delay of 1 ms until its first event, at 2 s.
class DelayReportTest : public ::testing::Test {
 protected:
  DelayReportTest() {
    observations.traffic_window = {0s, 60s};
    observations.measurement = {1s, 60s};
    observations.events.first_event_time = 2s;
    observations.workload.tenants.push_back({.id = 1, .slice = "acme"});
  }

  proto::MoveView& add_move(Time begin) {
    observations.events.operations.push_back({.window = {begin, begin + 100ms, {1}}});
    proto::MoveView& move = *observations.events.operations.back().view.add_moves();
    move.set_state(proto::MoveView::STATE_COMMITTED);
    move.set_slice("acme");
    move.set_vswitch("edge");
    return move;
  }

  // `get_delay` gives the delay of the packets sent from 2 s on, or nullopt for a lost one.
  proto::Report report_delays(const std::function<std::optional<Duration>(Time)>& get_delay) {
    traffic::add_stream(
        observations.workload.traffic, 1,
        [&](Time time) { return time < 2s ? std::optional<Duration>(1ms) : get_delay(time); }, 60s);
    return build_report(observations);
  }

  Observations observations;
};

TEST_F(DelayReportTest, ABacklogThatOutlastsItsMoveCountsForTheMoveAlone) {
  add_move(2s);
  // The backlog grows to 21 s, and has drained at 44 s.
  const proto::Report report =
      report_delays([](Time time) { return 1ms + std::max<Duration>(21s - abs(time - 23s), 0s); });
  EXPECT_NEAR(report.excess_us().move_max(), 21e6, 100);
  EXPECT_NEAR(report.packets().worst_delay_ms(), 21'001, 0.1);
  ASSERT_TRUE(report.excess_us().has_control_max());
  EXPECT_EQ(report.excess_us().control_max(), 0);
  EXPECT_NEAR(report.steady().one_way_p99_us(), 1000, 1);
}

// The tenant's queue grows from `overload_start` on, and drops 10,000 packets at 10 s.
class OverloadReportTest : public DelayReportTest {
 protected:
  OverloadReportTest() {
    add_move(2s);
    observations.switches.add_switches()->mutable_capacity()->set_packets_per_s(15'000);
    tenant.limit_packets_per_s = 20'000;
    (*tenant.statistics.mutable_drops())["queue_full"] = 10'000;
  }

  proto::Report report_overload(Time overload_start) {
    traffic::add_stream(
        observations.workload.traffic, 1,
        [&](Time time) -> std::optional<Duration> {
          if (time / 1s == 10) {
            return std::nullopt;
          }
          return std::clamp<Duration>((time - overload_start) / 2, 1ms, 4s);
        },
        60s);
    return build_report(observations);
  }

  TenantResult& tenant = observations.workload.tenants[0];
};

TEST_F(OverloadReportTest, CountedOverflowsOfAnOverloadedTenantAreNotLost) {
  const proto::Report report = report_overload(0s);
  EXPECT_TRUE(has_passed(report));
  EXPECT_EQ(report.packets().overflowed(), 10'000);
  EXPECT_EQ(report.tenants(0).lost(), 0);
  EXPECT_EQ(report.tenants(0).counted_drops(), 10'000);
  EXPECT_NEAR(report.tenants(0).worst_delay_ms(), 4000, 0.1);
}

TEST_F(OverloadReportTest, AnOverloadThatAMoveBeginsExemptsNothing) {
  EXPECT_EQ(report_overload(2s).packets().lost_outside_fault_window(), 10'000);
}

TEST_F(OverloadReportTest, AContractThatFitsASwitchExemptsNothing) {
  tenant.limit_packets_per_s = 15'000;
  EXPECT_EQ(report_overload(0s).packets().lost_outside_fault_window(), 10'000);
}

TEST_F(OverloadReportTest, AnInexactCounterExemptsNothing) {
  --(*tenant.statistics.mutable_drops())["queue_full"];
  EXPECT_EQ(report_overload(0s).packets().lost_outside_fault_window(), 10'000);
}

TEST_F(DelayReportTest, ADelayThatNeverReturnsLeavesNoControl) {
  add_move(2s);
  const proto::Report report = report_delays([](Time) { return 31ms; });
  EXPECT_NEAR(report.excess_us().move_max(), 30'000, 100);
  EXPECT_FALSE(report.excess_us().has_control_max());
  EXPECT_NEAR(report.packets().median_delay_ms(), 31, 0.1);
}

TEST_F(DelayReportTest, AnOutageThatPeaksAfterTheRepairIsReportedInFull) {
  observations.events.faults = {{.injection = {2s, 2s, {1}}, .repair_time = 2500ms}};
  const proto::Report report = report_delays(
      [](Time time) { return 1ms + std::max<Duration>(5200ms - abs(time - 7200ms), 0s); });
  EXPECT_NEAR(report.faults().outage_max_ms(), 5200, 1);
  EXPECT_NEAR(report.faults().outage_median_ms(), 5200, 1);
}

TEST_F(DelayReportTest, AFaultWindowDoesNotGrowWithTheDelay) {
  observations.events.faults = {{.injection = {20s, 20s, {1}},
                                 .repair_time = 20s,
                                 .gateway_tenants = {1},
                                 .is_repaired = true}};
  const proto::Report report = report_delays([](Time time) -> std::optional<Duration> {
    return time == 19s || time == 20s || time == 22s ? std::nullopt
                                                     : std::optional(time == 5s ? 10'000ms : 1ms);
  });
  EXPECT_EQ(report.packets().lost(), 3);
  EXPECT_EQ(report.packets().lost_outside_fault_window(), 2);
}

TEST_F(DelayReportTest, APacketThatIsFasterThanACommitIsAViolation) {
  observations.switch_rtt = 900us;
  const proto::Report report = report_delays([](Time time) { return time == 5s ? 800us : 910us; });
  EXPECT_EQ(report.packets().released_before_commit(), 1);
  EXPECT_FALSE(has_passed(report));
}

TEST_F(DelayReportTest, OnlyThePropagationDelayOfTheRequestedPlacementRaisesTheBaseline) {
  NetworkRule& link =
      observations.links.emplace_back(NetworkRule{.sources = {"far"}, .is_symmetric = true});
  link.impairment.set_delay_ms(10);
  InitialPlacement& placement = observations.initial_placements.emplace_back(InitialPlacement{1});
  placement.paths.emplace_back().set_client("lan");
  placement.paths[0].set_server("wan");
  ASSERT_EQ(parse_json_message(R"({
      "name": "acme",
      "attachments": [{"name": "lan", "gateway": "gw"}, {"name": "wan", "gateway": "gw"}],
      "vswitches": [{"name": "edge", "primary": "s1", "backups": ["s2"]}],
      "spec": {"links": [{"from": "lan", "to": "edge.inside"},
                         {"from": "wan", "to": "edge.outside"}]}})",
                               placement.slice),
            absl::OkStatus());
  // Two hops and the commit's round trip add 40 ms, until the second move returns the vswitch.
  proto::MoveView& move = add_move(2s);
  move.set_target("far");
  move.add_backups("s2");
  add_move(20s).set_target("s1");
  const proto::Report report = report_delays([](Time time) {
    return time < 2050ms ? 48ms : time < 20s ? 41ms : time == 20500ms ? 12ms : 1ms;
  });
  EXPECT_NEAR(report.excess_us().move_max(), 11'000, 100);
  EXPECT_NEAR(report.excess_us().move_max_median(), 9000, 100);
  ASSERT_TRUE(report.excess_us().has_control_max());
  EXPECT_EQ(report.excess_us().control_max(), 0);
}

}  // namespace
}  // namespace zinnia::lab::delay_report_test
