// Bounds on the lifetime and the size of the functions' state.
#include <fmt/format.h>

#include "function/forwarding_fixture.h"
#include "function/nat/nat_log.h"
#include "packet/reply.h"

namespace zinnia::state_bounds_test {
namespace {

TEST(ExpiryBoundTest, NatAndLoadBalancerEntriesExpireWithinAThirtySecondOfTheirTimeout) {
  const std::string nat = "nat {pool: '203.0.113.1' timeouts {udp_s: 48}}";
  for (const auto& [function, packet] :
       {std::pair(nat, FrameSpec{}),
        {nat, {.source = "fd00::1", .destination = "2001:db8::1"}},
        {"load_balancer {backend_port: 'outside' timeouts {udp_s: 48} services {protocol: 'udp' "
         "address: '192.0.2.1' port: 80 backends {address: '10.9.0.1'}}}",
         {}}}) {
    TestVSwitch vswitch;
    ASSERT_EQ(vswitch.configure("functions {id: 1 " + function + "}"), absl::OkStatus());
    for (Duration interval = 0ms; interval < 300ms; interval += 10ms) {
      process_frame(vswitch, kInside, build_frame(packet));
      vswitch.advance_clock(interval);
      process_frame(vswitch, kInside, build_frame(packet));
      vswitch.advance_clock(48s);
      ASSERT_EQ(vswitch.read_flows().size(), 1) << function;
      vswitch.advance_clock(48000ms / 32 + 140ms);
      ASSERT_EQ(vswitch.read_flows().size(), 0) << function;
    }
  }
}

TEST(ExpiryBoundTest, AnEntryExpiresSoonIfTheWatermarkLagsByOneCheckForEachPassageOfAMesh) {
  constexpr size_t kPassageCount = 66;
  TestVSwitch vswitch{.shard_count = 1};
  ASSERT_EQ(vswitch.configure("functions {id: 1 meter {idle_timeout_s: 2}}"), absl::OkStatus());
  ASSERT_EQ(vswitch.send_packet(kInside, {}), "forwarded");
  // The watermark stands still at first, as it does while a neighbor fails over.
  std::deque<Time> check_times(kPassageCount, Time{});
  BatchTime time(10s);
  while (vswitch.store.get_entry_count() != 0) {
    time.watermark = check_times.front();
    check_times.pop_front();
    check_times.push_back(time.clock);
    vswitch.pipeline.run_timers(time);
    ASSERT_LT(time.clock, 15s);
    time.clock = vswitch.pipeline.get_next_timer(time);
  }
}

class MappingLogBoundTest : public testing::Test {
 protected:
  void set_memory_limit(uint64_t memory_bytes) {
    ASSERT_EQ(vswitch.configure(fmt::format("limits {{memory_bytes: {}}} functions {{id: 1 nat "
                                            "{{pool: '203.0.113.1' log_records: 16000000}}}}",
                                            memory_bytes)),
              absl::OkStatus());
  }

  // Each round appends 2,000 records.
  void append_records(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (uint16_t port = 1; port <= 1000; ++port) {
        ASSERT_EQ(process_frame(vswitch, kInside, build_frame({.source_port = port})).at(0).first,
                  kOutside);
      }
      vswitch.advance_clock(1h);
      vswitch.take_changes();
    }
  }

  TestVSwitch vswitch;
};

TEST_F(MappingLogBoundTest, TheLogStaysWithinTheMemoryLimit) {
  set_memory_limit(500000);
  append_records(1);
  const size_t initial_bytes = vswitch.store.get_memory_bytes();
  append_records(29);
  EXPECT_LE(vswitch.store.get_memory_bytes(), initial_bytes + 500000);
}

TEST_F(MappingLogBoundTest, ALogAboveTheMemoryLimitKeepsItsLength) {
  set_memory_limit(0);
  append_records(20);
  set_memory_limit(500000);
  append_records(5);
  proto::MappingLogPage page;
  vswitch.pipeline.find_mapping_log("")->read_records(0, 1, vswitch.clock, page);
  EXPECT_NEAR(page.end_sequence() - page.oldest_sequence(), 40000, 8);
}

TEST(HealthCheckBoundTest, ChecksOpenNoDirectFlowsInOtherLoadBalancers) {
  std::string functions;
  for (const int id : {1, 2}) {
    functions += fmt::format(
        "functions {{id: {0} load_balancer {{services {{protocol: 'tcp' address: '192.0.2.{0}' "
        "port: 80 backends {{address: '10.0.0.1'}} health_check {{interval_s: 0.05}}}}}}}}",
        id);
  }
  TestVSwitch vswitch;
  ASSERT_EQ(vswitch.configure(functions), absl::OkStatus());
  size_t reset_count = 0;
  while (vswitch.clock < 1s) {
    vswitch.clock = vswitch.pipeline.get_next_timer(vswitch.clock);
    for (auto& [port, frame] : copy_outputs(vswitch.pipeline.run_timers(vswitch.clock))) {
      PacketView check;
      ASSERT_EQ(check.parse_frame(frame), ParseResult::kOk);
      const ByteVector reply = make_tcp_segment(
          {{check.get_destination_address(), 4}, {check.get_source_address(), 4}, 0},
          {80, check.get_source_port(), 7, get_tcp_sequence(check) + 1, kTcpSyn | kTcpAck});
      reset_count += process_frame(vswitch, port, reply).size();
    }
  }
  EXPECT_GE(reset_count, 40);
  EXPECT_EQ(vswitch.read_flows().size(), 0);
}

TEST(RuleNameBoundTest, StatisticsReportALongNameByItsIndex) {
  TestVSwitch vswitch;
  ASSERT_EQ(vswitch.configure("functions {id: 1 firewall {rules {action: ACTION_ALLOW name: '" +
                              std::string(2'000'000, 'x') + "'}}}"),
            absl::OkStatus());
  ASSERT_EQ(vswitch.send_packet(kInside, {}), "forwarded");
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  vswitch.pipeline.read_statistics(statistics);
  ASSERT_LT(statistics[0].ByteSizeLong(), 1000);
  EXPECT_EQ(statistics[0].counters().at("rules[0]"), 1);
}

}  // namespace
}  // namespace zinnia::state_bounds_test
