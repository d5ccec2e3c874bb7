// Congestion and CPU contention that all members share must not move leadership.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::leadership_test {
namespace {

constexpr size_t kHostCount = 6;
constexpr size_t kSliceCount = 12;
// To each machine.
constexpr uint64_t kLinkBytesPerSecond = 5'000'000;

ScenarioOptions create_fleet_options(Duration max_queueing_delay) {
  return {.slice_count = kSliceCount,
          .profile = {.jitter = 1ms,
                      .lan_bytes_per_s = kLinkBytesPerSecond,
                      .max_queueing_delay = max_queueing_delay,
                      .max_flow_count = 10}};
}

// Every host has two primaries and four backups.
class Fleet : public Scenario {
 public:
  explicit Fleet(Duration max_queueing_delay = 100ms)
      : Scenario(create_fleet_options(max_queueing_delay)) {
    for (const Slice& slice : cluster.slices) {
      proto::OperationRequest request;
      request.mutable_move()->set_slice(slice.spec.name());
      request.mutable_move()->set_to(get_host(slice.index % kHostCount).name);
      for (const size_t offset : {1, 2}) {
        request.mutable_move()->add_backups(
            get_host((slice.index + 2 * offset - 1) % kHostCount).name);
      }
      cluster.controllers[0]->submit_request(request, [](const ApiResponse&) {});
    }
    EXPECT_TRUE(run_until([&] { return get_counter("moves.committed") == kSliceCount; }, 10s));
    run_for(3s);
  }

  // Calls `action` for every switch, at random intervals of up to `max_interval`.
  void repeat_on_switches(Duration max_interval,
                          const std::function<void(SimulatedSwitch&)>& action) {
    for (const auto& target : cluster.switches) {
      schedule_repetition(max_interval, [action, &target] { action(*target); });
    }
  }

  // Queues other senders' datagrams that occupy the link to `target` for `duration`.
  void send_cross_traffic(const SimulatedSwitch& target, Duration duration) {
    constexpr size_t kSize = 1000;
    for (; duration > 0ns; duration -= compute_transfer_time(kSize, kLinkBytesPerSecond)) {
      cluster.network.transmit_datagram(*cluster.controllers[0], target, kSize);
    }
  }

  // Runs for `duration`.
  int count_primary_changes(Duration duration) {
    std::set<std::pair<EndpointId, View>> views;
    for (const Time end = environment.get_time() + duration; environment.get_time() < end;
         run_for(5ms)) {
      for (const Slice& slice : cluster.slices) {
        const EndpointId id = slice.view.vswitches(0).id();
        for (const auto& host : cluster.switches) {
          if (const Replica* replica = host->find_replica(id); replica && replica->get_term()) {
            views.emplace(id, replica->get_term()->get_view());
          }
        }
      }
    }
    return static_cast<int>(views.size() - kSliceCount);
  }

  Random random{1};

 private:
  void schedule_repetition(Duration max_interval, const std::function<void()>& action) {
    environment.schedule_action(random.draw_duration(max_interval), [=, this] {
      action();
      schedule_repetition(max_interval, action);
    });
  }
};

// The link to each switch stalls for up to 80 ms, at random intervals of up to `max_interval`.
void start_network_stalls(Fleet& fleet, Duration max_interval) {
  fleet.repeat_on_switches(max_interval, [&fleet](SimulatedSwitch& target) {
    fleet.send_cross_traffic(target, fleet.random.draw_duration(80ms));
  });
}

TEST(Leadership, NetworkStallsMoveNoIdlePrimary) {
  Fleet fleet;
  start_network_stalls(fleet, 1s);
  EXPECT_EQ(fleet.count_primary_changes(60s), 0);
}

// Each stall of a host that causes an election changes its two primaries twice. With a fixed
// half-life of the stalls, the next two tests have one or two changes per second.
TEST(Leadership, TimeoutsAdaptToRareNetworkStalls) {
  Fleet fleet;
  fleet.start_traffic(40ms);
  start_network_stalls(fleet, 15s);
  fleet.run_for(60s);
  EXPECT_LE(fleet.count_primary_changes(60s), 12);
}

TEST(Leadership, TimeoutsAdaptToCpuContention) {
  Fleet fleet;
  fleet.start_traffic(20ms);
  fleet.repeat_on_switches(2s, [&](SimulatedSwitch& target) {
    fleet.start_fault(create_pause(target), fleet.random.draw_scaled_duration(1ms, 100ms));
  });
  fleet.run_for(30s);
  EXPECT_LE(fleet.count_primary_changes(40s), 8);
}

TEST(Leadership, SurvivesAnOverloadedNetwork) {
  for (const Duration max_queueing_delay : {5ms, 30ms}) {
    Fleet fleet(max_queueing_delay);
    fleet.start_traffic(2ms);
    // 1.4 times the capacity of each link.
    fleet.repeat_on_switches(1ms, [&](SimulatedSwitch& target) {
      fleet.send_cross_traffic(target, fleet.random.draw_duration(1200us));
    });
    EXPECT_LE(fleet.count_primary_changes(4s), 8)
        << "queue of " << max_queueing_delay / 1ms << " ms";
  }
}

// Each path is then at the threshold of PathState::kDegraded.
TEST(Leadership, SurvivesLossOnAllPaths) {
  Fleet fleet;
  fleet.start_traffic(2ms);
  fleet.environment.profile.loss_probability = 0.2;
  EXPECT_LE(fleet.count_primary_changes(5s), 4);
}

TEST(Leadership, SurvivesOneBurstIntoABusyPrimary) {
  Fleet fleet;
  fleet.start_traffic(1ms);
  fleet.run_for(200ms);
  fleet.send_cross_traffic(fleet.get_host(0), 40ms);
  EXPECT_EQ(fleet.count_primary_changes(300ms), 0);
}

}  // namespace
}  // namespace zinnia::simulation::leadership_test
