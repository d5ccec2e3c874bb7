// What a controller derives from reports that reach it late.

#include "base/clock.h"
#include "controller/clock_offset.h"
#include "controller/daemon_fixture.h"
#include "controller/load_registry.h"
#include "reconciler/interface.h"
#include "zinnia/store.pb.h"

namespace zinnia::late_reports_test {
namespace {

TEST(LoadRegistryTest, CountsTheFirstReportOfAProcessThatStartedAfterTheController) {
  proto::StoreRecord record;
  record.mutable_switch_record()->mutable_identity()->set_incarnation("old");
  LoadRegistry registry;
  registry.add_snapshot_entries(
      {{{"/zinnia/state/switches/s1", "", 1, std::make_shared<proto::StoreRecord>(record)}}});
  registry.finish_snapshot();
  const auto report_packets = [&](const SwitchProcess& sender, uint64_t packet_count) {
    proto::LoadReport report;
    report.add_endpoints()->set_packets_in(packet_count);
    registry.record_report(sender, report);
  };
  report_packets({"s1", "old"}, 5000);
  report_packets({"s1", "old"}, 5001);
  report_packets({"s1", "restarted"}, 20);
  report_packets({"s2", "added"}, 300);
  // It was delayed on the former process's connection.
  report_packets({"s1", "old"}, 5001);
  report_packets({"s1", "restarted"}, 20);
  EXPECT_EQ(registry.find_totals(0)->packets_in(), 321);
}

TEST(LoadRegistryTest, CountsFinalStatisticsOnce) {
  const SwitchProcess sender{"s1", "first"};
  LoadRegistry registry;
  registry.finish_snapshot();
  // The second final statistics were delayed on an earlier connection.
  for (const auto& [final_count, periodic_count, expected_count] :
       {std::tuple(0, 10, 0), std::tuple(15, 15, 15), std::tuple(12, 15, 15)}) {
    if (final_count != 0) {
      proto::SwitchMessage message;
      message.add_final_statistics()->set_packets_in(final_count);
      registry.record_final_statistics(sender, message);
      EXPECT_EQ(registry.find_totals(0)->packets_in(), expected_count);
    }
    proto::LoadReport report;
    report.add_endpoints()->set_packets_in(periodic_count);
    registry.record_report(sender, report);
    EXPECT_EQ(registry.find_totals(0)->packets_in(), periodic_count);
  }
}

TEST(ClockOffsetTest, FollowsDriftButNotADelay) {
  ClockOffset offset;
  EXPECT_EQ(offset.convert_time(100s, 5s), 5s);
  EXPECT_EQ(offset.convert_time(101s, 6s + 500us), 6s + 500us);
  EXPECT_LT(offset.convert_time(102s, 9s), 7s + 5ms);
}

// The fake switch's load reports have the clock of this machine.
TEST_F(DaemonTest, TheDelayOfAReplyDoesNotShiftTheTimesOfMappings) {
  start_cluster(1);
  deploy_slice("acme");
  proto::QueryReply reply;
  reply.mutable_mapping_log()->add_records()->set_age_s(10);
  reply.set_time_ns((read_clock() - 1000s).count());
  const double expected_time_s = read_unix_time() / 1.0s - 1010;
  access_switch("s1", [&](FakeSwitch& primary) { primary.add_mapping_reply(reply); });
  const proto::MappingLogPage page = get_value(get_client().read_mapping_log("acme", "a", "", 0));
  ASSERT_EQ(page.records_size(), 1);
  EXPECT_NEAR(page.records(0).time_s(), expected_time_s, 100);
}

TEST_F(DaemonTest, StatisticsOfAFormerPrimaryAreRetriedAndThenOmitted) {
  start_cluster(1);
  deploy_slice("acme");
  const auto read_vswitch = [&] {
    return get_value(get_client().get_slice_statistics("acme")).endpoints(0);
  };
  access_switch("s1", [](FakeSwitch& primary) { primary.omit_state(1); });
  EXPECT_EQ(read_vswitch().statistics().entry_count(), FakeSwitch::kFlowCount);
  access_switch("s1", [](FakeSwitch& primary) { primary.omit_state(UINT64_MAX); });
  EXPECT_FALSE(read_vswitch().has_statistics());
}

}  // namespace
}  // namespace zinnia::late_reports_test
