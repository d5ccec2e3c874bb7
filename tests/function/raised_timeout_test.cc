// A raised timeout applies to the entries that are idle during the update.
#include <fmt/format.h>

#include "function/forwarding_fixture.h"

namespace zinnia::raised_timeout_test {
namespace {

// The parameter is a function whose timeout for the default FrameSpec is the text's argument.
class RaisedTimeoutTest : public testing::TestWithParam<std::string> {
 protected:
  std::string make_config(int timeout_s) {
    return fmt::format("version: {} functions {{id: 1 {}}}", ++version,
                       fmt::format(fmt::runtime(GetParam()), timeout_s));
  }
  void set_timeout(int timeout_s) {
    ASSERT_EQ(vswitch.configure(make_config(timeout_s)), absl::OkStatus());
  }
  void send_request(uint16_t source_port) {
    ASSERT_EQ(process_frame(vswitch, kInside, build_frame({.source_port = source_port})).size(), 1);
  }
  proto::FunctionStatistics read_statistics() {
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    vswitch.pipeline.read_statistics(statistics);
    return statistics[0];
  }
  int count_flows_at(Time clock) {
    vswitch.advance_clock(clock - vswitch.clock);
    return vswitch.read_flows().size();
  }

  TestVSwitch vswitch;
  uint64_t version = 0;
};

TEST_P(RaisedTimeoutTest, AnIdleEntryLastsUntilTheNewTimeoutAfterItsLastPacket) {
  set_timeout(10);
  send_request(1);
  vswitch.advance_clock(8s);
  set_timeout(100);
  vswitch.advance_clock(12s);
  send_request(2);
  EXPECT_EQ(count_flows_at(100s), 2);
  EXPECT_EQ(count_flows_at(101s), 1);
  EXPECT_EQ(count_flows_at(126s), 0);
  EXPECT_EQ(read_statistics().flow_count(), 0);
}

TEST_P(RaisedTimeoutTest, APacketContinuesAnExtendedEntry) {
  set_timeout(10);
  send_request(1);
  set_timeout(100);
  vswitch.advance_clock(50s);
  vswitch.pipeline.recreate_functions(vswitch.drops);
  send_request(1);
  EXPECT_EQ(read_statistics().counters().at("flows_created"), 0);
  EXPECT_EQ(count_flows_at(150s), 1);
  EXPECT_EQ(count_flows_at(154s), 0);
}

TEST_P(RaisedTimeoutTest, ConsecutiveRaisesAddUp) {
  set_timeout(10);
  send_request(1);
  for (int timeout_s = 20; timeout_s <= 80; timeout_s += 10) {
    set_timeout(timeout_s);
    vswitch.advance_clock(9s);
  }
  EXPECT_EQ(count_flows_at(80s), 1);
  EXPECT_EQ(count_flows_at(81s), 0);
}

TEST_P(RaisedTimeoutTest, EntriesAfterARevertedRaiseHaveTheFormerTimeout) {
  set_timeout(10);
  set_timeout(100);
  vswitch.advance_clock(1s);
  set_timeout(5);
  send_request(1);
  EXPECT_EQ(count_flows_at(7s), 0);
}

TEST_P(RaisedTimeoutTest, ARaiseExtendsEntriesFromBeforeAReduction) {
  set_timeout(20);
  send_request(1);
  set_timeout(4);
  vswitch.advance_clock(1s);
  send_request(2);
  for (const int timeout_s : {8, 100}) {
    set_timeout(timeout_s);
    vswitch.advance_clock(1s);
  }
  EXPECT_EQ(count_flows_at(100s), 2);
  EXPECT_EQ(count_flows_at(103s), 0);
}

// FN-840
TEST_P(RaisedTimeoutTest, EntriesAfterTwoReductionsAndARaiseHaveTheCurrentTimeout) {
  for (const int timeout_s : {600, 3, 2, 8}) {
    set_timeout(timeout_s);
    vswitch.advance_clock(1s);
  }
  send_request(1);
  EXPECT_EQ(count_flows_at(12s), 1);
  EXPECT_EQ(count_flows_at(13s), 0);
}

// FN-844
TEST_P(RaisedTimeoutTest, AnEarlierRaiseDoesNotApplyToEntriesFromAfterAReduction) {
  for (const int timeout_s : {20, 24, 3}) {
    set_timeout(timeout_s);
    vswitch.advance_clock(1s);
  }
  send_request(1);
  set_timeout(25);
  EXPECT_EQ(count_flows_at(28s), 1);
  EXPECT_EQ(count_flows_at(29s), 0);
}

TEST_P(RaisedTimeoutTest, NoEntryExpiresEarlyAfterManyChanges) {
  for (uint16_t index = 0; index < 20; ++index) {
    set_timeout(index % 2 == 0 ? 30 + index : 100 + (10 * index));
    // A primary runs its timers, which record the change, before it copies entries.
    vswitch.advance_clock(1s);
    send_request(index + 1);
  }
  set_timeout(600);
  EXPECT_EQ(count_flows_at(601s), 20);
  EXPECT_EQ(count_flows_at(900s), 0);
}

TEST_P(RaisedTimeoutTest, ASuccessorExtendsAnEntryExactlyOnce) {
  for (const bool has_received_record : {false, true}) {
    std::array replicas = {TestVSwitch{.shard_count = 1}, TestVSwitch{.shard_count = 1}};
    auto& [primary, backup] = replicas;
    for (const int timeout_s : {10, 12}) {
      const std::string config = make_config(timeout_s);
      ASSERT_EQ(primary.configure(config), absl::OkStatus());
      ASSERT_EQ(backup.configure(config), absl::OkStatus());
      if (timeout_s == 10) {
        process_frame(primary, kInside, build_frame({}));
      }
      primary.advance_clock(3s);
      if (timeout_s == 10 || has_received_record) {
        ASSERT_TRUE(backup.store.apply_changes(primary.take_changes()));
      }
    }
    backup.clock = primary.clock;
    backup.advance_clock(6s);
    EXPECT_EQ(backup.read_flows().size(), 1);
    backup.advance_clock(1s);
    EXPECT_EQ(backup.read_flows().size(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Functions, RaisedTimeoutTest,
    testing::Values("meter {{idle_timeout_s: {}}}",
                    "firewall {{rules {{action: ACTION_ALLOW}} timeouts {{udp_s: {}}}}}",
                    "nat {{pool: '203.0.113.0/28' timeouts {{udp_s: {}}}}}",
                    "load_balancer {{backend_port: 'outside' timeouts {{udp_s: {}}} services {{"
                    "protocol: 'udp' address: '192.0.2.1' port: 80 backends {{address: "
                    "'192.0.2.2'}}}}}}"),
    [](const auto& test) { return test.param.substr(0, test.param.find(' ')); });

TEST(RaisedTimeoutScopeTest, AnIdleAffinityIsExtended) {
  TestVSwitch vswitch;
  const auto list_backends = [&](int affinity_timeout_s, uint16_t source_port) {
    EXPECT_EQ(vswitch.configure(
                  fmt::format("version: {0} functions {{id: 1 load_balancer {{backend_port: "
                              "'outside' services {{protocol: 'udp' address: '192.0.2.1' port: 80 "
                              "backends {{address: '192.0.2.2'}} backends {{address: '192.0.2.3'}} "
                              "affinity_timeout_s: {0}}}}}}}",
                              affinity_timeout_s)),
              absl::OkStatus());
    vswitch.advance_clock(8s);
    std::vector<int> hosts;
    for (int index = 1; index <= 32; ++index) {
      const FrameSpec request{.source = fmt::format("10.0.0.{}", index),
                              .source_port = source_port};
      hosts.push_back(process_frame(vswitch, kInside, build_frame(request)).at(0).second[33]);
    }
    return hosts;
  };
  const std::vector<int> hosts = list_backends(4, 1);
  EXPECT_EQ(list_backends(600, 2), hosts);
}

TEST(RaisedTimeoutScopeTest, EntriesOfOtherTimeoutsExpireOnTime) {
  TestVSwitch vswitch;
  const auto configure_firewall = [&](int tcp_opening_s) {
    return vswitch.configure(fmt::format(
        "version: {0} functions {{id: 1 firewall {{rules {{action: ACTION_ALLOW}} timeouts {{"
        "udp_s: 10 tcp_opening_s: {0}}}}}}}",
        tcp_opening_s));
  };
  ASSERT_EQ(configure_firewall(10), absl::OkStatus());
  ASSERT_EQ(vswitch.send_packet(kInside, {}), "forwarded");
  ASSERT_EQ(vswitch.send_packet(kInside, {.protocol = kProtocolTcp, .flags = kTcpSyn}),
            "forwarded");
  ASSERT_EQ(configure_firewall(100), absl::OkStatus());
  vswitch.advance_clock(11s);
  ASSERT_EQ(vswitch.read_flows().size(), 1);
  EXPECT_EQ(vswitch.read_flows()[0].protocol(), "tcp");
}

}  // namespace
}  // namespace zinnia::raised_timeout_test
