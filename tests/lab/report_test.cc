#include "lab/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/json_message.h"

namespace zinnia::lab::report_test {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// A clean run of tenant 1: 1,000 packets, all scheduled at 0.5 s, and one committed move.
class ReportTest : public ::testing::Test {
 protected:
  ReportTest() {
    observations.traffic_window = observations.measurement = {0s, 2s};
    observations.workload.tenants.push_back(
        {.id = 1, .slice = "acme", .limit_packets_per_s = 5000});
    observations.workload.traffic.set_version(1);
    sender.mutable_stream()->set_tenant(1);
    sender.set_sent(1000);
    sender.set_scheduled(1000);
    sender.set_scheduled_sent(1000);
    sender.add_run_lengths(1000);
    sender.add_run_intervals(5000);
    *receiver.mutable_stream() = sender.stream();
    set_delivered_count(1000);
    move.set_state(proto::MoveView::STATE_COMMITTED);
  }

  void set_delivered_count(uint64_t count) {
    receiver.set_delivered(count);
    receiver.set_sequence_end(count);
  }
  TenantResult& get_tenant() { return observations.workload.tenants[0]; }
  bool has_run_passed() const { return has_passed(build_report(observations)); }

  // Records a protected vswitch whose first member is the primary.
  void observe_vswitch(Time time, uint64_t epoch, uint64_t term,
                       const std::vector<std::string>& members) {
    proto::SliceList list;
    proto::VSwitchView& vswitch = *list.add_slices()->add_vswitches();
    vswitch.set_epoch(epoch);
    vswitch.set_term(term);
    vswitch.set_health(proto::HEALTH_PROTECTED);
    vswitch.set_primary(members[0]);
    vswitch.mutable_backups()->Assign(members.begin() + 1, members.end());
    observations.replicas.observe_slices(list, time);
  }

  // Loses one packet at 10 s, while the vswitch is on s1, s2 and s3.
  void lose_packet() {
    sender.set_run_intervals(0, 100'000);
    set_delivered_count(999);
    observations.measurement.end = 20s;
    observe_vswitch(0s, 1, 1, {"s1", "s2", "s3"});
  }

  static FaultRecord make_crash(Time time, const std::string& name, uint32_t tenant = 1) {
    return {
        .injection = {time, time, {tenant}},
        .repair_time = time,
        .lost_replicas = {{.tenant = tenant, .epoch = 1, .switch_name = name, .machine = name}}};
  }

  Observations observations;
  proto::SenderRecord& sender = *observations.workload.traffic.add_senders();
  proto::ReceiverRecord& receiver = *observations.workload.traffic.add_receivers();
  proto::MoveView& move = *observations.events.operations.emplace_back().view.add_moves();
};

TEST_F(ReportTest, ACleanRunPassesWithNumbersInItsJson) {
  const proto::Report report = build_report(observations);
  EXPECT_THAT(format_report(report), HasSubstr("PASS: 1,000 packets"));
  const std::string json = format_json_message(report);
  EXPECT_THAT(json, HasSubstr(R"("sent":1000,"delivered":1000,"lost":0,)"));
  EXPECT_THAT(json, HasSubstr(R"("packets_per_s":500)"));
  EXPECT_THAT(json, Not(HasSubstr("faults")));
}

TEST_F(ReportTest, EachPacketViolationFails) {
  ASSERT_TRUE(has_run_passed());
  for (const char* counter : {"duplicated", "reordered", "corrupted", "cross_tenant",
                              "denied_delivered", "mapping_changed"}) {
    const auto* field = proto::ReceiverRecord::descriptor()->FindFieldByName(counter);
    proto::ReceiverRecord::GetReflection()->SetUInt64(&receiver, field, 1);
    EXPECT_FALSE(has_run_passed()) << counter;
    proto::ReceiverRecord::GetReflection()->ClearField(&receiver, field);
  }
}

TEST_F(ReportTest, ALaneFaultWithoutPacketsOfOtherLanesFails) {
  observations.events.faults = {{.injection = {1s, 1s, {1}}, .repair_time = 1s}};
  ASSERT_TRUE(has_run_passed());
  observations.events.faults[0].lane_tenants = {1};
  EXPECT_FALSE(has_run_passed());
  EXPECT_THAT(format_report(build_report(observations)), HasSubstr("other_lane_packets is 0"));
}

TEST_F(ReportTest, TheLossOfOneMachineExemptsNoPacket) {
  lose_packet();
  observations.events.faults = {make_crash(9s, "s1"), make_crash(9s, "s2", 2),
                                make_crash(10s, "s1")};
  EXPECT_EQ(build_report(observations).packets().lost_outside_fault_window(), 1);
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, ASecondMachineLossExemptsPacketsOnlyBeforeProtectionReturns) {
  lose_packet();
  observations.events.faults = {make_crash(7s, "s1"), make_crash(10s, "s2")};
  EXPECT_TRUE(has_run_passed());
  EXPECT_EQ(build_report(observations).packets().lost(), 1);
  observe_vswitch(9s, 2, 1, {"s2", "s3", "s4"});
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, ALateSecondLossExemptsPacketsOnlyWithoutControllersOrASpareMachine) {
  lose_packet();
  std::vector<FaultRecord>& faults = observations.events.faults;
  faults = {make_crash(4s, "s1"), make_crash(10s, "s2")};
  EXPECT_FALSE(has_run_passed());
  faults[0].lost_replicas[0].has_spare_machine = false;
  EXPECT_TRUE(has_run_passed());
  faults[0].lost_replicas[0].has_spare_machine = true;
  faults.push_back({.injection = {3s, 3s}, .disables_controllers = true});
  EXPECT_TRUE(has_run_passed());
}

TEST_F(ReportTest, AGatewayCrashExemptsItsTenantsUntilItsRepair) {
  lose_packet();
  FaultRecord& fault = observations.events.faults.emplace_back(FaultRecord{
      .injection = {7s, 7s}, .repair_time = 10s, .gateway_tenants = {2}, .is_repaired = true});
  EXPECT_FALSE(has_run_passed());
  fault.gateway_tenants = {1};
  EXPECT_TRUE(has_run_passed());
  fault.repair_time = 8s;
  EXPECT_FALSE(has_run_passed());
}

// Each direction sends packet N at N ms. The gateway of the forward stream's receiver crashes at 5
// s and returns at 8 s, and a standby takes over at 5.08 s.
class TakeoverReportTest : public ReportTest {
 protected:
  using Gaps = std::vector<std::pair<uint64_t, uint64_t>>;

  TakeoverReportTest() {
    sender.clear_run_lengths();
    sender.clear_run_intervals();
    for (uint32_t sequence = 0; sequence < 10'000; ++sequence) {
      sender.add_run_lengths(1);
      sender.add_run_intervals(10 * sequence);
    }
    sender.set_sent(10'000);
    set_delivered_count(10'000);
    (*observations.workload.traffic.add_senders() = sender).mutable_stream()->set_reverse(true);
    (reverse_receiver = receiver).mutable_stream()->set_reverse(true);
    receiver.add_takeovers()->set_time_ns(Time{5080ms}.count());
    observations.events.faults = {
        {.injection = {5s, 5s}, .repair_time = 8s, .standby_tenants = {1}, .is_repaired = true}};
  }

  double count_unexempted(proto::ReceiverRecord& record, const Gaps& gaps) {
    record.clear_gap_begins();
    record.clear_gap_ends();
    for (const auto& [begin, end] : gaps) {
      record.add_gap_begins(begin);
      record.add_gap_ends(end);
    }
    return build_report(observations).packets().lost_outside_fault_window();
  }

  proto::ReceiverRecord& reverse_receiver = *observations.workload.traffic.add_receivers();
};

TEST_F(TakeoverReportTest, ExemptsWhatTheClientSentToTheLostGateway) {
  EXPECT_EQ(count_unexempted(reverse_receiver, {{3000, 5080}}), 0);
  EXPECT_EQ(count_unexempted(reverse_receiver, {{4950, 4952}, {4999, 5081}, {7000, 7004}}), 7);
  receiver.clear_takeovers();
  EXPECT_EQ(count_unexempted(reverse_receiver, {{5000, 5080}}), 80);
}

TEST_F(TakeoverReportTest, ExemptsWhatWasSentToTheLostGatewayButNoBacklogBehindIt) {
  receiver.mutable_takeovers(0)->set_sequence_end(4999);
  EXPECT_EQ(count_unexempted(receiver, {{4999, 5080}}), 0);
  EXPECT_EQ(count_unexempted(receiver, {{4999, 5081}, {7000, 7004}}), 5);
  receiver.mutable_takeovers(0)->set_sequence_end(4000);
  EXPECT_EQ(count_unexempted(receiver, {{4000, 4180}}), 0);
  EXPECT_EQ(count_unexempted(receiver, {{4000, 5080}}), 900);
  EXPECT_EQ(count_unexempted(receiver, {{4000, 4080}, {5000, 5010}}), 10);
}

TEST_F(TakeoverReportTest, ExemptsNothingWithoutAFaultOfTheGateway) {
  observations.events.faults[0].standby_tenants = {2};
  EXPECT_EQ(count_unexempted(reverse_receiver, {{5000, 5080}}), 80);
}

TEST_F(ReportTest, ProtectionReturnsWithAnEpochThatLacksTheLostProcess) {
  lose_packet();
  observations.events.faults = {make_crash(10s, "s1")};
  observe_vswitch(11s, 1, 2, {"s2", "s1", "s3"});
  observe_vswitch(12s, 2, 1, {"s2", "s1", "s4"});
  EXPECT_EQ(build_report(observations).faults().reprotection_max_s(), 10);
  observe_vswitch(13s, 3, 1, {"s2", "s3", "s4"});
  EXPECT_EQ(build_report(observations).faults().reprotection_max_s(), 3);
}

TEST_F(ReportTest, PolicingExemptsALossOnlyIfExactAndAboveTheContract) {
  set_delivered_count(900);
  (*get_tenant().statistics.mutable_drops())["rate_limit"] = 100;
  EXPECT_FALSE(has_run_passed());
  get_tenant().limit_packets_per_s = 900;
  EXPECT_TRUE(has_run_passed());
  set_delivered_count(899);
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, AProbeThatTheIngressDropsIsAViolationButNoLostState) {
  sender.set_probes_sent(50);
  receiver.set_probes_delivered(40);
  (*get_tenant().statistics.mutable_drops())["rate_limit"] = 10;
  const proto::Report report = build_report(observations);
  EXPECT_EQ(report.flows().probes_dropped(), 10);
  EXPECT_EQ(report.flows().state_lost(), 0);
  EXPECT_FALSE(has_passed(report));

  receiver.set_probes_delivered(39);
  EXPECT_EQ(build_report(observations).flows().state_lost(), 11);
}

TEST_F(ReportTest, AStalledBacklogIsLostAndNamed) {
  set_delivered_count(900);
  get_tenant().stalled_count = 100;
  const proto::Report report = build_report(observations);
  EXPECT_EQ(report.packets().lost_outside_fault_window(), 100);
  EXPECT_EQ(report.packets().stalled(), 100);
  EXPECT_THAT(format_report(report), HasSubstr("slice acme has stalled"));
  EXPECT_THAT(format_json_message(report),
              HasSubstr(R"("tenants":[{"name":"acme","lost":100,"counted_drops":0)"));
}

TEST_F(ReportTest, PolicingAboveTheContractedBitRateExemptsALoss) {
  set_delivered_count(900);
  (*get_tenant().statistics.mutable_drops())["rate_limit"] = 100;
  sender.add_bytes_by_second(1'000'000);
  get_tenant().limit_bits_per_s = 8'000'000;
  EXPECT_FALSE(has_run_passed());
  get_tenant().limit_bits_per_s = 7'000'000;
  EXPECT_TRUE(has_run_passed());
}

TEST_F(ReportTest, AFaultExemptsNoLossLaterInItsOutageOrIfItExpectsNone) {
  lose_packet();
  observations.events.faults = {make_crash(9s, "s1"), make_crash(9s, "s2"), make_crash(10s, "s3")};
  observations.events.faults[1].repair_time = 12s;
  EXPECT_TRUE(has_run_passed());
  observations.events.faults[2].expects_no_loss = true;
  EXPECT_EQ(build_report(observations).packets().lost_outside_fault_window(), 1);
}

TEST_F(ReportTest, AViolationGivesTheSendTimesOfTheLostPackets) {
  sender.set_sent(1005);
  for (const auto& [length, interval] : {std::pair{3, 5100}, {2, 15000}}) {
    sender.add_run_lengths(length);
    sender.add_run_intervals(interval);
  }
  set_delivered_count(999);
  EXPECT_THAT(build_report(observations).violations(),
              testing::Contains(HasSubstr("4 from 0.5000 to 0.5101 s, 2 from 1.5000 to 1.5001 s")));
}

TEST_F(ReportTest, TheLossOfABackupIsReportedSeparately) {
  set_delivered_count(999);
  observations.events.faults = {{.injection = {490ms, 510ms, {1}}, .backup_tenants = {1}}};
  const proto::Report report = build_report(observations);
  EXPECT_EQ(report.faults().backup_lost(), 1);
  EXPECT_FALSE(report.faults().has_outage_median_ms());
}

TEST_F(ReportTest, TwoPrimariesOfOneTermAndForkedStateCountAsConcurrentWriters) {
  observe_vswitch(0s, 1, 2, {"s1"});
  observe_vswitch(1s, 1, 4, {"s2"});
  observe_vswitch(1s, 1, 2, {"s1"});
  observe_vswitch(2s, 2, 2, {"s3"});
  EXPECT_TRUE(has_run_passed());
  EXPECT_EQ(build_report(observations).moves().elections(), 3);
  observe_vswitch(2s, 2, 2, {"s2"});
  EXPECT_FALSE(has_run_passed());
  get_tenant().meters = {.checked = 10, .mismatched = 1};
  EXPECT_EQ(build_report(observations).faults().concurrent_writers(), 2);
}

TEST_F(ReportTest, DeniedPacketsMustBeCountedExactly) {
  sender.set_denied_sent(5);
  EXPECT_FALSE(has_run_passed());
  (*get_tenant().statistics.mutable_drops())["policy"] = 5;
  EXPECT_TRUE(has_run_passed());
}

TEST_F(ReportTest, PerCoreRatesExcludeTheBacklogOfAnOverload) {
  observations.events.operations.clear();
  receiver.mutable_delays()->add_histogram_intervals(5);
  receiver.mutable_delays()->add_histogram_bins(1);
  receiver.mutable_delays()->add_histogram_counts(1000);
  observations.cpu = {.delivered_count = 600, .primary_seconds = 2, .total_seconds = 6};
  const proto::Report::Steady steady = build_report(observations).steady();
  EXPECT_EQ(steady.packets_per_primary_core_s(), 300);
  EXPECT_EQ(steady.packets_per_total_core_s(), 100);
}

TEST_F(ReportTest, AnUnansweredProbeFails) {
  sender.set_probes_sent(1);
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, AWrongMeterEntryFails) {
  get_tenant().meters = {.checked = 10, .mismatched = 1};
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, AnUnfinishedMoveFailsAndAnAbortedOneDoesNot) {
  move.set_state(proto::MoveView::STATE_ARMED);
  EXPECT_FALSE(has_run_passed());
  move.set_state(proto::MoveView::STATE_ABORTED);
  EXPECT_TRUE(has_run_passed());
}

TEST_F(ReportTest, AConfigurationChangeFails) {
  observations.config_change_count = 1;
  EXPECT_FALSE(has_run_passed());
}

TEST_F(ReportTest, AGeneratorThatDroppedPacketsInvalidatesTheRun) {
  sender.set_dropped(1);
  EXPECT_THAT(format_report(build_report(observations)), HasSubstr("INVALID: "));
  EXPECT_FALSE(has_run_passed());
}

}  // namespace
}  // namespace zinnia::lab::report_test
