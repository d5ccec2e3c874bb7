// A policer whose input comes from several lanes, and waits for its vswitch.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/lane_scenario.h"
#include "simulation/slice_specs.h"

namespace zinnia::simulation::lane_policer_test {
namespace {

// Sends 350 packets/s through two lanes to a policer with 450 packets/s and a burst of 150.
class LanePolicer : public ::testing::TestWithParam<uint64_t> {
 protected:
  LanePolicer() {
    proto::SliceSpec spec = scenario.cluster.slices[0].spec;
    add_function(*spec.mutable_vswitches(0),
                 "policer { from_inside { packets_per_s: 450 burst_packets: 150 } }");
    scenario.cluster.controllers[0]->submit_request(
        ApplySliceRequest{spec},
        [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
    scenario.environment.run_for(1s);
    send_due_packets(scenario.environment.get_time());
    scenario.environment.run_for(1s);
  }

  // Catches up with the schedule that began at `start_time`.
  void send_due_packets(Time start_time) {
    while (std::cmp_less(scenario.packets.size(),
                         (scenario.environment.get_time() - start_time) * 350 / 1s)) {
      scenario.send_packet(2 * scenario.packets.size() % LaneScenario::kFlowCount);
    }
    scenario.environment.schedule_action(1ms + std::exchange(sender_stall, 0s), [=, this] {
      if (is_sending) {
        send_due_packets(start_time);
      }
    });
  }

  void pause_hosts() {
    for (size_t index = 0; index < kHostCount; ++index) {
      inject_fault(scenario.cluster, create_pause(scenario.get_host(index)), 1s);
    }
    scenario.environment.run_for(1s);
  }

  // Returns the number of lost packets.
  ptrdiff_t pause_move_and_pause() {
    pause_hosts();
    proto::OperationRequest request;
    request.mutable_move()->set_slice("slice0");
    request.mutable_move()->set_to(scenario.get_host(kHostCount - 1).name);
    EXPECT_NE(scenario.get_primary().name, request.move().to());
    scenario.submit_operation(request);
    EXPECT_TRUE(
        scenario.run_until([&] { return scenario.get_primary().name == request.move().to(); }));
    pause_hosts();
    scenario.environment.run_for(2s);
    is_sending = false;
    scenario.environment.run_for(1s);
    return std::ranges::count(scenario.packets, kNever, &LaneScenario::Packet::delivery_time);
  }

  static constexpr size_t kHostCount = 7;
  LaneScenario scenario{{.gateway_count = 2, .host_count = kHostCount}, GetParam()};
  Duration sender_stall{};
  bool is_sending = true;
};

TEST_P(LanePolicer, PausesAndMoveDropNoConformingPacket) {
  EXPECT_EQ(pause_move_and_pause(), 0);
  scenario.expect_no_violation();
}

TEST_P(LanePolicer, StalledGatewaysDropNoConformingPacket) {
  for (size_t index = 0; index < 16; ++index) {
    scenario.environment.schedule_action(index * 250ms, [this, index] {
      inject_fault(scenario.cluster, create_pause(scenario.get_gateway(index % 2)),
                   scenario.environment.random.draw_duration(300ms));
    });
  }
  EXPECT_EQ(pause_move_and_pause(), 0);
  scenario.expect_no_violation();
}

// The sender then sends 273 packets at once.
TEST_P(LanePolicer, BurstOfStalledSenderIsDropped) {
  sender_stall = 780ms;
  EXPECT_THAT(pause_move_and_pause(), ::testing::AllOf(::testing::Gt(0), ::testing::Le(273 - 149)));
}

// GW-518. The client holds about 35 frames until the draining lane echoes its flush record.
TEST_P(LanePolicer, KnownBugFewHeldFramesExceedASmallBurst) {
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  add_function(*spec.mutable_vswitches(0),
               "policer { from_inside { packets_per_s: 450 burst_packets: 10 } }");
  scenario.cluster.controllers[0]->submit_request(
      ApplySliceRequest{spec},
      [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
  scenario.environment.run_for(2s);
  const auto earlier_count = std::ssize(scenario.packets);
  // The echo may precede a pause.
  for (int count = 0; count < 10; ++count) {
    scenario.drain_gateway(1);
    ASSERT_TRUE(scenario.run_until([&] { return scenario.list_used_lanes().size() == 1; }));
    inject_fault(scenario.cluster, create_pause(scenario.get_gateway(1)), 200ms);
    scenario.environment.run_for(1s);
    scenario.uncordon_gateway(1);
    ASSERT_TRUE(scenario.wait_for_lanes({0, 1}));
    scenario.environment.run_for(1s);
  }
  is_sending = false;
  scenario.environment.run_for(1s);
  const auto is_lost = [](const auto& packet) { return packet.delivery_time == kNever; };
  EXPECT_TRUE(
      std::none_of(scenario.packets.begin(), scenario.packets.begin() + earlier_count, is_lost));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(std::ranges::count_if(scenario.packets, is_lost), 0) << "GW-518", "GW-518");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LanePolicer, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace zinnia::simulation::lane_policer_test
