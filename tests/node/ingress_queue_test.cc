// AttachmentSpec.queue_delay_ms, in front of an egress that carries 200 Mbit/s.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/test_fabric.h"
#include "packet/frame_builder.h"
#include "packet/traffic_class.h"

namespace zinnia::ingress_queue_test {
namespace {

constexpr Duration kTick = 500us;
constexpr size_t kFrameSize = 1250;
constexpr int kFramesPerTick = 10;
constexpr uint8_t kExpeditedForwarding = 46 << 2;
constexpr uint8_t kEcnCapable = 2;

class IngressQueueTest : public testing::Test {
 protected:
  struct Flow {
    // Zero selects a window that halves at each signal, and grows by one frame in each round trip.
    double frames_per_tick = 0;
    uint8_t traffic_class = 0;
    double credit = 0;
    double window = 400;
    uint32_t recovery_end = 0;
    std::vector<Duration> send_times;
    uint32_t next_number = 0;
    size_t delivered_count = 0;
    size_t marked_count = 0;
    std::vector<Duration> delays;
  };

  void start_fabric(std::optional<uint32_t> queue_delay_ms = {}) {
    fabric.packet_interval = kNever;
    fabric.set_contracted_rate(4'000'000'000);
    fabric.publish_placement();
    publish_attachments(queue_delay_ms);
    fabric.egress_observer = [this](EndpointId, Bytes frame) { receive_frame(frame); };
    fabric.run_for(2s);
  }

  void publish_attachments(std::optional<uint32_t> queue_delay_ms) {
    fabric.edit_attachment = [queue_delay_ms](proto::AttachmentUpdate& update) {
      update.mutable_limits()->set_bits_per_s(4'000'000'000);
      update.mutable_spec()->clear_addresses();
      if (update.attachment_id() == TestFabric::kEgressId) {
        update.clear_move();
      }
      if (queue_delay_ms.has_value()) {
        update.mutable_spec()->set_queue_delay_ms(*queue_delay_ms);
      }
    };
    fabric.publish_movable_attachments();
  }

  void send_frame(size_t flow_index) {
    Flow& flow = flows[flow_index];
    ByteVector frame = build_frame(
        {.source = "10.0.0." + std::to_string(flow_index), .payload_size = kFrameSize - 42});
    PacketView view;
    ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
    set_traffic_class(view, flow.traffic_class);
    store_be32(&frame[frame.size() - 4], flow.send_times.size());
    flow.send_times.push_back(now);
    fabric.inject_frame(frame, TestFabric::kIngressId);
  }

  void receive_frame(Bytes bytes) {
    if (bytes.size() != kFrameSize) {
      return;
    }
    ByteVector frame(bytes.begin(), bytes.end());
    PacketView view;
    ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
    Flow& flow = flows[view.get_source_address()[3]];
    const uint32_t number = load_be32(&frame[frame.size() - 4]);
    ASSERT_GE(number, flow.next_number);
    const bool is_marked = (get_traffic_class(view) & kEcnMask) == kEcnCongestionExperienced;
    if ((is_marked || number > flow.next_number) && number >= flow.recovery_end) {
      flow.window = std::max(flow.window / 2, 2.0);
      flow.recovery_end = flow.send_times.size();
    }
    flow.window += 1 / flow.window;
    flow.next_number = number + 1;
    flow.marked_count += is_marked ? 1 : 0;
    ++flow.delivered_count;
    flow.delays.push_back(now - flow.send_times[number]);
    if (--egress_credit <= 0) {
      fabric.blocked_attachments.insert(TestFabric::kEgressId);
    }
  }

  void run_traffic(Duration duration, bool is_sending = true) {
    for (const Duration end = now + duration; now < end; now += kTick) {
      for (size_t index = 0; is_sending && index < flows.size(); ++index) {
        Flow& flow = flows[index];
        flow.credit =
            flow.frames_per_tick != 0
                ? flow.credit + flow.frames_per_tick
                : flow.window - static_cast<double>(flow.send_times.size() - flow.next_number);
        while (flow.credit >= 1) {
          --flow.credit;
          send_frame(index);
        }
      }
      egress_credit = std::min(egress_credit + egress_frames_per_tick, egress_frames_per_tick);
      if (egress_credit > 0) {
        fabric.resume_egress();
      }
      fabric.run_for(kTick);
    }
  }

  // Returns the delivered frames per tick.
  double measure_traffic(Duration duration) {
    for (Flow& flow : flows) {
      flow.delays.clear();
    }
    const size_t former_count = fabric.delivered.size();
    run_traffic(duration);
    return static_cast<double>(fabric.delivered.size() - former_count) /
           static_cast<double>(duration / kTick);
  }

  double get_median_delay_ms(size_t flow_index) {
    std::vector<Duration>& delays = flows[flow_index].delays;
    std::ranges::sort(delays);
    return std::chrono::duration<double, std::milli>(delays.at(delays.size() / 2)).count();
  }

  // Also expects that the gateways have counted exactly those.
  size_t count_lost_frames() {
    run_traffic(3s, /*is_sending=*/false);
    size_t lost_count = 0;
    for (const Flow& flow : flows) {
      lost_count += flow.send_times.size() - flow.delivered_count;
    }
    size_t drop_count = 0;
    for (const size_t node : {size_t{0}, TestFabric::kNodeCount - 1}) {
      proto::LoadReport report = fabric.get_load_report(node);
      for (proto::EndpointStatistics& endpoint : *report.mutable_endpoints()) {
        drop_count += (*endpoint.mutable_drops())["queue_delay"];
      }
    }
    EXPECT_EQ(drop_count, lost_count);
    return lost_count;
  }

  // Flow 0 is sparse.
  void add_bulk_flows(uint8_t traffic_class) {
    flows = {{.frames_per_tick = 0.05}};
    flows.resize(9, {.traffic_class = traffic_class});
  }

  TestFabric fabric;
  std::vector<Flow> flows;
  Duration now{};
  int egress_frames_per_tick = kFramesPerTick;
  int egress_credit = 0;
};

TEST_F(IngressQueueTest, ASparseFlowPassesBulkFlows) {
  start_fabric();
  add_bulk_flows(0);
  run_traffic(2s);
  EXPECT_GT(measure_traffic(3s), 0.97 * kFramesPerTick);
  EXPECT_LT(get_median_delay_ms(0), 6);
  EXPECT_LT(get_median_delay_ms(1), 25);
  EXPECT_GT(count_lost_frames(), 0);
  EXPECT_EQ(flows[0].delivered_count, flows[0].send_times.size());
}

TEST_F(IngressQueueTest, ABurstThatDrainsSteadilyLosesNothing) {
  start_fabric();
  flows = {{.frames_per_tick = 1}};
  // The first burst creates the queue, which measures the egress.
  flows[0].credit = 1000;
  run_traffic(3s);
  // The egress needs over 200 ms for these frames, twice the interval of a standing queue.
  flows[0].credit = 4000;
  run_traffic(1s);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, ATargetOfZeroSelectsOneQueueWithoutDrops) {
  start_fabric(0);
  add_bulk_flows(0);
  run_traffic(2s);
  EXPECT_GT(get_median_delay_ms(0), 150);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, AChangeOfTheTargetKeepsThePortOpen) {
  start_fabric(0);
  const size_t open_count = fabric.port_open_count;
  start_fabric(7);
  EXPECT_EQ(fabric.port_open_count, open_count);
}

TEST_F(IngressQueueTest, AChangeToATargetOfZeroKeepsTheOrderOfTheWaitingFrames) {
  start_fabric();
  add_bulk_flows(kEcnCapable);
  run_traffic(1s);
  publish_attachments(0);
  run_traffic(1s);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, EcnCapableFlowsAreMarkedInsteadOfDropped) {
  start_fabric();
  add_bulk_flows(kEcnCapable);
  run_traffic(2s);
  EXPECT_GT(measure_traffic(1s), 0.97 * kFramesPerTick);
  EXPECT_LT(get_median_delay_ms(1), 15);
  EXPECT_GT(flows[1].marked_count, 0);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, AFloodLeavesAnotherFlowItsRate) {
  start_fabric();
  flows = {{.frames_per_tick = 3}, {.frames_per_tick = 30}};
  run_traffic(1s);
  measure_traffic(1s);
  EXPECT_LT(get_median_delay_ms(0), 10);
  EXPECT_NEAR(flows[0].delays.size(), 6000, 60);
  EXPECT_GT(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, ShortPausesDoNotExemptAFlood) {
  start_fabric();
  flows = {{.frames_per_tick = 5, .traffic_class = kExpeditedForwarding}, {.frames_per_tick = 20}};
  const auto run_with_pauses = [&] {
    for (int index = 0; index < 8; ++index) {
      run_traffic(300ms);
      egress_frames_per_tick = 0;
      run_traffic(40ms);
      egress_frames_per_tick = kFramesPerTick;
    }
  };
  run_with_pauses();
  flows[0].delays.clear();
  run_with_pauses();
  EXPECT_LT(get_median_delay_ms(0), 20);
  EXPECT_GT(count_lost_frames(), 0);
  EXPECT_EQ(flows[0].delivered_count, flows[0].send_times.size());
}

TEST_F(IngressQueueTest, PriorityFramesPassAFloodAfterAPause) {
  start_fabric();
  flows = {{.frames_per_tick = 3, .traffic_class = kExpeditedForwarding}, {.frames_per_tick = 20}};
  run_traffic(1s);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(200ms);
  fabric.is_paused = {};
  run_traffic(3s);
  EXPECT_GT(count_lost_frames(), 0);
  EXPECT_EQ(flows[0].delivered_count, flows[0].send_times.size());
  EXPECT_LT(std::ranges::max(flows[0].delays) / 1ms, 400);
}

TEST_F(IngressQueueTest, PriorityFramesPassAFloodDuringAMove) {
  start_fabric();
  flows = {{.frames_per_tick = 3, .traffic_class = kExpeditedForwarding}, {.frames_per_tick = 20}};
  run_traffic(2s);
  // The copy continues beside the traffic.
  fabric.step_timeout = {};
  fabric.copy_state({4, 2, 3});
  measure_traffic(1s);
  fabric.arm_move();
  run_traffic(2s);
  EXPECT_EQ(fabric.get_status(4).role(), proto::ReplicaStatus::ROLE_PRIMARY);
  EXPECT_LT(std::ranges::max(flows[0].delays) / 1ms, 100);
  EXPECT_GT(count_lost_frames(), 0);
  EXPECT_EQ(flows[0].delivered_count, flows[0].send_times.size());
}

// The backlog of this pause exceeds what the ingress queue holds, and waits in the link.
TEST_F(IngressQueueTest, PriorityFramesAreKeptBehindTheBacklogOfALongPause) {
  start_fabric();
  flows = {{.frames_per_tick = 5, .traffic_class = kExpeditedForwarding}, {.frames_per_tick = 20}};
  run_traffic(500ms);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(800ms);
  fabric.is_paused = {};
  run_traffic(6s);
  EXPECT_GT(count_lost_frames(), 0);
  EXPECT_EQ(flows[0].delivered_count, flows[0].send_times.size());
}

TEST_F(IngressQueueTest, ThePriorityClassGetsThreeQuartersOfABottleneck) {
  start_fabric();
  flows = {{.frames_per_tick = 12, .traffic_class = kExpeditedForwarding}};
  flows.resize(9, {.frames_per_tick = 1});
  run_traffic(1s);
  measure_traffic(1s);
  EXPECT_NEAR(flows[0].delays.size(), 15'000, 500);
}

TEST_F(IngressQueueTest, APolicerAdmitsConformingFramesThatWereOvertaken) {
  fabric.set_config(
      "functions {id: 2 policer {from_inside {packets_per_s: 32000 burst_packets: 400}}}");
  start_fabric();
  flows = {{.frames_per_tick = 1}, {.frames_per_tick = 13}};
  run_traffic(2s);
  fabric.restart_gateway();
  egress_frames_per_tick = 100 * kFramesPerTick;
  run_traffic(500ms);
  EXPECT_EQ((*fabric.get_statistics(1).mutable_drops())["policer"], 0);
}

TEST_F(IngressQueueTest, APolicerKeepsItsRateForFramesThatWereOvertaken) {
  fabric.set_config(
      "functions {id: 2 policer {from_inside {packets_per_s: 8000 burst_packets: 400}}}");
  start_fabric();
  flows = {{.frames_per_tick = 1}, {.frames_per_tick = 7}};
  run_traffic(200ms);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(800ms);
  fabric.is_paused = {};
  run_traffic(1s);
  EXPECT_NEAR(flows[0].delivered_count + flows[1].delivered_count, 2 * 8000 + 400, 50);
}

TEST_F(IngressQueueTest, TheWindowDoesNotThrottleALongPath) {
  fabric.latency = 5ms;
  start_fabric();
  flows = {{.frames_per_tick = 40}};
  run_traffic(1s);
  EXPECT_GT(measure_traffic(4s), 0.93 * kFramesPerTick);
  egress_frames_per_tick = 3 * kFramesPerTick;
  run_traffic(3s);
  EXPECT_GT(measure_traffic(3s), 0.93 * egress_frames_per_tick);
}

TEST_F(IngressQueueTest, TheBacklogOfAPauseIsNotDropped) {
  start_fabric();
  flows = {{.frames_per_tick = 9}};
  run_traffic(200ms);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(300ms);
  fabric.is_paused = {};
  run_traffic(4s);
  EXPECT_GT(get_median_delay_ms(0), 50);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, TheBacklogOfAPauseIsNotDroppedOnALongPath) {
  fabric.latency = 15ms;
  start_fabric();
  flows = {{.frames_per_tick = 9}};
  for (int index = 0; index < 3; ++index) {
    run_traffic(500ms);
    fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
    run_traffic(250ms);
    fabric.is_paused = {};
    run_traffic(3s);
  }
  EXPECT_EQ(count_lost_frames(), 0);
}

// Without the pause, the later hops would absorb the dip.
TEST_F(IngressQueueTest, ADipOfTheCapacityDoesNotExposeThatBacklog) {
  start_fabric();
  flows = {{.frames_per_tick = 8}};
  run_traffic(200ms);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(1s);
  fabric.is_paused = {};
  run_traffic(1500ms);
  egress_frames_per_tick = 6;
  run_traffic(150ms);
  egress_frames_per_tick = kFramesPerTick;
  run_traffic(3s);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, TheBacklogOfAFailoverIsNotDropped) {
  fabric.latency = 10ms;
  start_fabric();
  flows = {{.frames_per_tick = 9.8}};
  run_traffic(1s);
  fabric.is_paused[1] = true;
  run_traffic(5s);
  EXPECT_EQ(count_lost_frames(), 0);
}

// ASparseFlowPassesBulkFlows has the same limit without a fault.
TEST_F(IngressQueueTest, KnownBugBulkFlowsLengthenTheirQueueAfterAPause) {
  start_fabric();
  add_bulk_flows(0);
  run_traffic(2s);
  fabric.is_paused[1] = fabric.is_paused[2] = fabric.is_paused[3] = true;
  run_traffic(1s);
  fabric.is_paused = {};
  run_traffic(1s);
  EXPECT_GT(measure_traffic(500ms), 0.97 * kFramesPerTick);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_median_delay_ms(1), 25) << "GW-90", "GW-90");
}

TEST_F(IngressQueueTest, AMoveOfTheAttachmentKeepsTheWaitingFrames) {
  start_fabric();
  add_bulk_flows(kEcnCapable);
  run_traffic(1s);
  fabric.publish_movable_attachments(TestFabric::kNodeCount - 1);
  run_traffic(3s);
  EXPECT_EQ(fabric.attachment_statuses.back()[TestFabric::kIngressId].term(), 1);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(IngressQueueTest, ARestartInPlaceKeepsTheWaitingFrames) {
  start_fabric();
  add_bulk_flows(kEcnCapable);
  run_traffic(1s);
  fabric.restart_gateway();
  run_traffic(1s);
  EXPECT_EQ(count_lost_frames(), 0);
}

}  // namespace
}  // namespace zinnia::ingress_queue_test
