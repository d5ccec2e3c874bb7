// The time that packets wait in the fabric counts neither as a burst nor as idleness.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/time/time_record.h"
#include "node/test_fabric.h"
#include "packet/frame_builder.h"

namespace zinnia::input_wait_test {
namespace {

// The sender stays at 80% of the policer's rate, and the burst lasts for 10 ms.
class PolicedFabricTest : public testing::Test {
 protected:
  PolicedFabricTest() {
    fabric.packet_interval = 1250us;
    fabric.set_config(
        "functions {id: 2 policer {from_inside {packets_per_s: 1000 burst_packets: 10}}}");
    fabric.publish_placement();
  }

  size_t count_lost_packets() {
    fabric.run_for(500ms);
    fabric.packet_interval = kNever;
    fabric.run_for(1s);
    return fabric.sent_count - fabric.delivered.size();
  }

  void pause_nodes(std::initializer_list<size_t> nodes, Duration duration) {
    for (const size_t node : nodes) {
      fabric.is_paused[node] = true;
    }
    fabric.run_for(duration);
    fabric.is_paused = {};
  }

  TestFabric fabric{1, 1h};
};

TEST_F(PolicedFabricTest, MovesBetweenDistantSitesDropNothing) {
  fabric.extra_latencies = {0ms, 0ms, 0ms, 0ms, 30ms, 30ms, 30ms};
  fabric.run_for(500ms);
  ASSERT_TRUE(fabric.move_vswitch({4, 5, 6}));
  fabric.run_for(500ms);
  ASSERT_TRUE(fabric.move_vswitch({1, 2, 3}));
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(PolicedFabricTest, AFailoverDropsNothing) {
  fabric.latency = 5ms;
  fabric.run_for(500ms);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(PolicedFabricTest, PausesOfTheReplicasDropNothing) {
  fabric.run_for(100ms);
  pause_nodes({2, 3}, 2s);
  fabric.run_for(100ms);
  pause_nodes({1, 2, 3}, 2s);
  EXPECT_EQ(count_lost_packets(), 0);
}

class SlowBacklogTest : public PolicedFabricTest {
 protected:
  // The gateway pauses for 3 s, and then reads `count` packets in each of 100 reads, 2 ms apart.
  void read_backlog(size_t count) {
    fabric.run_for(100ms);
    fabric.packet_interval = kNever;
    pause_nodes({0}, 3s);
    fabric.packets_per_interval = count;
    fabric.packet_interval = 2ms;
    for (int index = 0; index < 100; ++index) {
      fabric.run_for(2us);
      fabric.report_unread_ingress();
      fabric.run_for(1998us);
    }
    fabric.packets_per_interval = 1;
  }
};

TEST_F(SlowBacklogTest, AConformingBacklogLosesNothing) {
  read_backlog(24);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(SlowBacklogTest, ABacklogGetsOnlyTheRateOfItsPause) {
  read_backlog(50);
  EXPECT_NEAR(static_cast<double>(count_lost_packets()), 5000 - 3200, 30);
}

TEST_F(SlowBacklogTest, ABurstAfterThePortWasEmptyGainsNothing) {
  read_backlog(2);
  fabric.run_for(100ms);
  fabric.packets_per_interval = 100;
  fabric.run_for(10ms);
  fabric.packets_per_interval = 1;
  EXPECT_GE(count_lost_packets(), 470);
}

TEST_F(PolicedFabricTest, APartitionOfTheGatewayDropsNothing) {
  fabric.run_for(100ms);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 0 && to != 0; };
  fabric.run_for(500ms);
  fabric.filter = nullptr;
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(PolicedFabricTest, ASenderAboveTheRateGainsNothing) {
  fabric.packet_interval = 500us;
  fabric.run_for(100ms);
  pause_nodes({2, 3}, 1s);
  fabric.run_for(100ms);
  fabric.is_paused[1] = true;
  const size_t lost_count = count_lost_packets();
  EXPECT_NEAR(lost_count, fabric.sent_count / 2.0 - 10, 3);
}

TEST_F(PolicedFabricTest, ABurstThatWaitsForAFailoverGainsNothing) {
  fabric.packet_interval = kNever;
  fabric.run_for(2s);
  fabric.is_paused[1] = fabric.is_paused[2] = true;
  fabric.packet_interval = 1h;
  fabric.packets_per_interval = 300;
  fabric.run_for(200ms);
  fabric.is_paused[2] = false;
  EXPECT_EQ(count_lost_packets(), 290);
}

TEST_F(PolicedFabricTest, TheNewFlowRateDropsNothingAfterAStall) {
  fabric.set_config("functions {id: 1 meter {}}");
  fabric.set_new_flow_limit(1000);
  fabric.run_for(100ms);
  pause_nodes({2, 3}, 3s);
  EXPECT_EQ(count_lost_packets(), 0);
}

// The successor first reads its attachments 100 ms after it has begun to load its state.
TEST_F(PolicedFabricTest, ASlowRestartInPlaceDropsNothing) {
  ASSERT_EQ(count_lost_packets(), 0);
  fabric.restart_gateway();
  pause_nodes({0}, 100ms);
  for (int index = 0; index < 80; ++index) {
    fabric.inject_frame(build_frame({}), TestFabric::kIngressId);
  }
  fabric.run_for(1s);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count + 80);
}

// The egress does not read, so the packets of over a second wait at the ingress gateway.
class GatewayBacklogTest : public PolicedFabricTest {
 protected:
  GatewayBacklogTest() {
    fabric.packet_size = 1400;
    fabric.edit_attachment = [](proto::AttachmentUpdate& update) {
      if (update.attachment_id() == TestFabric::kEgressId) {
        update.clear_move();
        update.mutable_spec()->clear_addresses();
      }
    };
    fabric.publish_movable_attachments();
    fabric.run_for(500ms);
    fabric.blocked_attachments = {TestFabric::kEgressId};
    fabric.run_for(2s);
    fabric.packet_interval = kNever;
  }
};

TEST_F(GatewayBacklogTest, AMoveOfTheAttachmentKeepsTheArrivalTimes) {
  constexpr size_t kTarget = TestFabric::kNodeCount - 1;
  fabric.publish_movable_attachments(kTarget);
  ASSERT_TRUE(fabric.run_until(
      [&] { return fabric.attachment_statuses[kTarget][TestFabric::kIngressId].term() == 1; }));
  fabric.run_for(200ms);
  fabric.resume_egress();
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_F(GatewayBacklogTest, ARestartInPlaceKeepsTheArrivalTimes) {
  fabric.restart_gateway();
  fabric.run_for(200ms);
  fabric.resume_egress();
  EXPECT_EQ(count_lost_packets(), 0);
}

// 20,000 flows start and expire in each second.
TEST(ExpiryTest, NoTurnAfterAMoveDeletesManyEntries) {
  TestFabric fabric;
  fabric.set_config("functions {id: 3 meter {idle_timeout_s: 1}}");
  fabric.publish_placement();
  fabric.packets_per_interval = 4;
  fabric.packet_interval = 200us;
  fabric.run_for(2s);
  ASSERT_TRUE(fabric.copy_state({4, 5, 6}));
  fabric.arm_move();
  ASSERT_TRUE(fabric.wait_for_primary({4}));
  const auto count_entries = [&] {
    return static_cast<int64_t>(fabric.get_statistics(4).entry_count());
  };
  int64_t max_decrease = 0;
  for (int step = 0; step < 2500; ++step) {
    const int64_t entry_count = count_entries();
    fabric.run_for(200us);
    max_decrease = std::max(max_decrease, entry_count - count_entries());
  }
  EXPECT_GT(max_decrease, 0);
  EXPECT_LT(max_decrease, 1000);
}

// No backend answers, and 28 MB/s are sent to an egress that does not read.
class HealthCheckWaitTest : public testing::Test {
 protected:
  void block_egress(const std::string& backend_port, uint64_t queue_bytes,
                    Duration send_duration = 500ms) {
    fabric.set_config("functions {id: 2 load_balancer {backend_port: '" + backend_port +
                      R"(' services {
        protocol: "udp" address: "198.51.100.1" port: 80 backends {address: "10.9.0.1"}
        health_check {interval_s: 1 fall: )" +
                      std::to_string(fall_count) + "}}}}");
    fabric.set_contracted_rate(queue_bytes * 8 * 2);
    fabric.packet_size = 1400;
    fabric.blocked_attachments = {TestFabric::kEgressId};
    fabric.run_for(send_duration);
    fabric.packet_interval = kNever;
    fabric.run_for(5s);
  }

  std::string get_health(size_t node = 1) const {
    return fabric.get_statistics(node).functions(0).backends(0).health();
  }

  void expect_failure_only_after_backlog() {
    EXPECT_EQ(get_health(), "unknown");
    fabric.resume_egress();
    fabric.run_for(5s);
    EXPECT_EQ(get_health(), "unhealthy");
  }

  TestFabric fabric;
  int fall_count = 2;
};

TEST_F(HealthCheckWaitTest, ChecksDoNotFailWhileInputFromTheBackendsIsBlocked) {
  block_egress("inside", 4 << 20);
  expect_failure_only_after_backlog();
}

TEST_F(HealthCheckWaitTest, ChecksDoNotFailWhileTheyWaitInTheOutputQueue) {
  block_egress("outside", 16'000'000);
  expect_failure_only_after_backlog();
}

TEST_F(HealthCheckWaitTest, ChecksDoNotFailInAFailoverWithABacklog) {
  fall_count = 1;
  block_egress("inside", 16'000'000);
  // The last record is then newer than the check's deadline.
  fabric.inject_frame(build_frame({}), TestFabric::kEgressId);
  fabric.run_for(10ms);
  fabric.extra_latencies = {20ms};
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(2s);
  const size_t primary = fabric.get_status(2).committed() ? 2 : 3;
  EXPECT_EQ(get_health(primary), "unknown");
  fabric.resume_egress();
  fabric.run_for(3s);
  EXPECT_EQ(get_health(primary), "unhealthy");
}

TEST_F(HealthCheckWaitTest, UndeliveredOutputsToTheBackendDoNotDelayAFailure) {
  block_egress("outside", 16'000'000, 10ms);
  EXPECT_EQ(get_health(), "unhealthy");
}

TEST_F(HealthCheckWaitTest, KnownBugABacklogToTheClientsHidesADeadBackend) {
  block_egress("inside", 16'000'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_health(), "unhealthy"), "unknown");
}

class IdleTimeoutTest : public PolicedFabricTest {
 protected:
  IdleTimeoutTest() {
    fabric.flow_count = 10;
    fabric.packet_interval = 20ms;
    fabric.set_config("functions {id: 3 meter {idle_timeout_s: 3}}");
    fabric.publish_placement();
  }

  void block_egress() {
    fabric.packet_size = 1400;
    fabric.packet_interval = 50us;
    fabric.blocked_attachments = {TestFabric::kEgressId};
    fabric.run_for(500ms);
    fabric.packet_interval = 20ms;
  }

  // Returns true if the frame is delivered. The egress must be blocked.
  bool send_opposite_frame(const FrameSpec& spec) {
    fabric.delivered.clear();
    fabric.inject_frame(build_frame(spec), TestFabric::kEgressId);
    fabric.run_for(100ms);
    return !fabric.delivered.empty();
  }

  uint64_t count_created_flows(size_t node) const {
    return fabric.get_statistics(node).functions(0).counters().at("flows_created");
  }
};

TEST_F(IdleTimeoutTest, ActiveFlowsSurviveAPauseOfTheBackups) {
  fabric.run_for(1s);
  pause_nodes({2, 3}, 5s);
  EXPECT_EQ(count_lost_packets(), 0);
  EXPECT_EQ(count_created_flows(1), 10);
}

TEST_F(IdleTimeoutTest, FlowsSurviveWhileTheirGatewayIsCutOff) {
  fabric.run_for(1s);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 0 && to != 0; };
  fabric.run_for(5s);
  fabric.filter = nullptr;
  ASSERT_EQ(count_lost_packets(), 0);
  EXPECT_EQ(count_created_flows(1), 10);
}

// The flow's packets arrive 0.5 s apart, and the burst between them needs 7 s on the path.
TEST_F(IdleTimeoutTest, AFlowSurvivesBehindASaturatedPath) {
  fabric.set_contracted_rate(256'000'000);
  fabric.run_for(100ms);
  // The gateway has no bottleneck.
  fabric.filter = [&](size_t from, size_t, Bytes) {
    fabric.bottleneck_bytes_per_s = from != 0 ? 2e6 : 0;
    return true;
  };
  fabric.queue_limit = 20ms;
  const ByteVector frame = build_frame({.source_port = 7});
  fabric.inject_frame(frame, TestFabric::kIngressId);
  fabric.packet_size = 1400;
  fabric.packet_interval = 50us;
  fabric.run_for(500ms);
  fabric.inject_frame(frame, TestFabric::kIngressId);
  fabric.packet_interval = 5ms;
  fabric.run_for(15s);
  fabric.packet_interval = kNever;
  ASSERT_TRUE(
      fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count + 2; }, 30s));
  const uint64_t created_count =
      count_created_flows(1) + count_created_flows(2) + count_created_flows(3);
  EXPECT_EQ(created_count, 11);
}

TEST_F(IdleTimeoutTest, ActiveFlowsSurviveALongFailover) {
  fabric.run_for(1s);
  pause_nodes({1, 2}, 5s);
  fabric.is_paused[1] = true;
  EXPECT_EQ(count_lost_packets(), 0);
  EXPECT_EQ(count_created_flows(fabric.get_status(2).committed() ? 2 : 3), 0);
}

// The egress does not read, and a backlog of the 10 flows waits for it. There is room for 100 more.
class BlockedEgressTest : public IdleTimeoutTest {
 protected:
  BlockedEgressTest() {
    fabric.set_flow_limit(110);
    block_egress();
  }

  void expect_room_after_the_timeout(size_t primary) {
    EXPECT_EQ(open_opposite_flows(primary), 100);
    fabric.run_for(2s);
    EXPECT_EQ(open_opposite_flows(primary), 0);
    fabric.run_for(1500ms);
    EXPECT_EQ(open_opposite_flows(primary), 100);
  }

 private:
  // Offers 110 new flows. Returns how many were created, except in place of the backlog's.
  uint64_t open_opposite_flows(size_t primary) {
    const uint64_t former_count = count_created_flows(primary);
    for (int index = 0; index < 110; ++index) {
      fabric.inject_frame(build_frame({.source_port = ++port_}), TestFabric::kEgressId);
    }
    fabric.run_for(200ms);
    return std::min<uint64_t>(count_created_flows(primary) - former_count, 100);
  }

  uint16_t port_ = 0;
};

TEST_F(BlockedEgressTest, FlowsOfTheOppositeDirectionExpire) { expect_room_after_the_timeout(1); }

TEST_F(BlockedEgressTest, FlowsOfTheOppositeDirectionExpireAfterAMove) {
  fabric.run_for(5s);
  ASSERT_TRUE(fabric.move_vswitch({4, 5, 6}));
  expect_room_after_the_timeout(4);
}

TEST_F(BlockedEgressTest, FlowsOfTheOppositeDirectionExpireAfterAFailover) {
  fabric.run_for(5s);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  expect_room_after_the_timeout(fabric.get_status(2).committed() ? 2 : 3);
}

// The queue holds 16 MB, so that the gateway drops no packet of the flows.
TEST_F(IdleTimeoutTest, FlowsOfTheBacklogSurvive) {
  fabric.set_contracted_rate(256'000'000);
  fabric.run_for(100ms);
  block_egress();
  fabric.run_for(10s);
  fabric.resume_egress();
  ASSERT_EQ(count_lost_packets(), 0);
  EXPECT_EQ(count_created_flows(1), 10);
}

TEST_F(IdleTimeoutTest, AReplyPassesAfterItsRequestWaitedLongerThanTheTimeout) {
  fabric.set_config(R"(functions {id: 4 firewall {
      rules {action: ACTION_ALLOW from: "inside"} timeouts {udp_s: 3}}})");
  fabric.set_contracted_rate(256'000'000);
  fabric.run_for(1s);
  block_egress();
  const FrameSpec request{.source_port = 1};
  fabric.inject_frame(build_frame(request), TestFabric::kIngressId);
  fabric.packet_interval = kNever;
  fabric.run_for(10s);
  fabric.resume_egress();
  ASSERT_TRUE(
      fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count + 1; }, 5s));
  EXPECT_TRUE(send_opposite_frame(request.make_reply()));
}

TEST_F(IdleTimeoutTest, AFirewallDropsLateRepliesWhileTheEgressIsBlocked) {
  fabric.set_config(R"(functions {id: 4 firewall {
      rules {action: ACTION_ALLOW from: "inside"} timeouts {udp_s: 3}}})");
  fabric.publish_placement();
  fabric.run_for(1s);
  const FrameSpec requests[] = {{.source_port = 1}, {.source_port = 2}};
  for (const FrameSpec& request : requests) {
    fabric.inject_frame(build_frame(request), TestFabric::kIngressId);
  }
  block_egress();
  EXPECT_TRUE(send_opposite_frame(requests[0].make_reply()));
  fabric.run_for(3s);
  EXPECT_FALSE(send_opposite_frame(requests[1].make_reply()));
}

// A flow has timed out while the egress is blocked, so its entry is kept.
class OverdueFlowTest : public IdleTimeoutTest {
 protected:
  OverdueFlowTest() {
    fabric.set_config(R"(functions {id: 4 firewall {
        rules {action: ACTION_ALLOW from: "inside"} timeouts {udp_s: 3}}})");
    fabric.publish_placement();
    fabric.run_for(1s);
    fabric.inject_frame(build_frame(request), TestFabric::kIngressId);
    block_egress();
    fabric.run_for(8s);
  }

  // Only the clock can refuse the reply.
  void expect_dropped_reply(size_t primary) {
    EXPECT_FALSE(send_opposite_frame(request.make_reply()));
    fabric.run_for(1s);
    EXPECT_TRUE(fabric.delivered.empty());
    EXPECT_EQ(fabric.get_statistics(primary).functions(0).flow_count(), 11);
  }

  const FrameSpec request{.source_port = 1};
};

TEST_F(OverdueFlowTest, AdmitsNoReplyAfterAMove) {
  ASSERT_TRUE(fabric.move_vswitch({4, 5, 6}));
  expect_dropped_reply(4);
}

TEST_F(OverdueFlowTest, AdmitsNoReplyAfterAFailover) {
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  expect_dropped_reply(fabric.get_status(2).committed() ? 2 : 3);
}

TEST_F(OverdueFlowTest, IsDeletedAfterTheBacklog) {
  fabric.resume_egress();
  fabric.run_for(2s);
  EXPECT_EQ(fabric.get_statistics(1).functions(0).flow_count(), 10);
}

TEST_F(IdleTimeoutTest, IdleMappingsFreeTheirAddressWhileAnOutputIsBlocked) {
  fabric.packet_interval = kNever;
  fabric.set_config(R"(functions {id: 4 nat {
      pool: "203.0.113.0/30" ports: "2000-2039" timeouts {udp_s: 1 port_hold_s: 1}
      static_mappings {protocol: "udp" inside: "10.0.0.9:9" outside: "203.0.113.1:9"}}})");
  fabric.publish_placement();
  fabric.run_for(1s);
  fabric.delivered.clear();
  fabric.blocked_attachments = {TestFabric::kIngressId};
  const ByteVector inbound_frame = build_frame({.source = "192.0.2.1",
                                                .destination = "203.0.113.1",
                                                .destination_port = 9,
                                                .payload_size = 1400});
  for (int index = 0; index < 10'000; ++index) {
    fabric.inject_frame(inbound_frame, TestFabric::kEgressId);
    fabric.run_for(50us);
  }
  for (uint16_t port = 2001; port <= 2100; ++port) {
    fabric.inject_frame(build_frame({.source_port = port}), TestFabric::kIngressId);
    fabric.run_for(200ms);
  }
  EXPECT_EQ(fabric.delivered.size(), 100);
}

TEST_F(IdleTimeoutTest, ABackupThatAppliedRecordsLateExpiresFlowsOnTime) {
  fabric.run_for(1s);
  fabric.packet_interval = 1h;
  pause_nodes({2, 3}, 2500ms);
  fabric.run_for(50ms);
  fabric.is_paused[1] = true;
  fabric.run_for(2200ms);
  ASSERT_TRUE(fabric.get_status(2).committed() || fabric.get_status(3).committed());
  const size_t primary = fabric.get_status(2).committed() ? 2 : 3;
  EXPECT_EQ(fabric.get_statistics(primary).functions(0).flow_count(), 0);
}

}  // namespace
}  // namespace zinnia::input_wait_test
