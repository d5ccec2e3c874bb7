#include "simulation/workload.h"

namespace zinnia::simulation {
namespace {

// Bursts dominate the cost of a run, so they end early.
constexpr Time kLastBurstTime = 7s;
constexpr Duration kBusyPacketInterval = 50us;

}  // namespace

Workload::Workload(Cluster& cluster, Tenant& tenant, bool follows_protocol_steps)
    : environment_(cluster.environment), random_(environment_.random.draw_seed()), tenant_(tenant) {
  if (follows_protocol_steps) {
    cluster.add_observer(*this);
  }
  schedule_base_traffic();
  if (environment_.profile.max_burst_packet_count > 0) {
    schedule_burst();
  }
}

void Workload::schedule_base_traffic() {
  // Packets dominate the cost of a run, and test little while the slice waits for a timeout.
  const Time now = environment_.get_time();
  const Duration interval = environment_.profile.packet_interval +
                            std::min<Duration>((now - last_step_time_.value_or(now)) / 8, 100ms);
  environment_.schedule_action(random_.draw_duration(2 * interval), [this] {
    if (!is_stopped_) {
      const auto count = random_.draw_option<size_t>({1, 1, 1, 1, 2, 3, 3, 20});
      tenant_.send_packets(random_.draw_index(2), count);
      schedule_base_traffic();
    }
  });
}

void Workload::schedule_burst() {
  const Duration max_interval = environment_.profile.max_burst_interval;
  environment_.schedule_action(
      random_.draw_scaled_duration(max_interval / 20, max_interval), [this] {
        if (!is_stopped_ && environment_.get_time() < kLastBurstTime) {
          const size_t count = random_.draw_integer(1, environment_.profile.max_burst_packet_count);
          tenant_.send_packets(random_.draw_index(2), count, kMaxFrameSize);
          schedule_burst();
        }
      });
}

void Workload::schedule_packets(size_t remaining_count, Duration interval) {
  environment_.schedule_action(random_.draw_duration(2 * interval), [=, this] {
    if (!is_stopped_ && remaining_count > 0) {
      tenant_.send_packets(random_.draw_index(2), 1);
      schedule_packets(remaining_count - 1, interval);
    }
  });
}

// Puts packets in flight at the next step, without the cost of a high constant rate.
void Workload::handle_protocol_step(EndpointId vswitch_id, SimulatedSwitch* actor) {
  if (tenant_.get_slice().find_vswitch(vswitch_id) == nullptr) {
    return;
  }
  const Profile& profile = environment_.profile;
  last_step_time_ = environment_.get_time();
  if (random_.draw_boolean(profile.busy_period_probability)) {
    schedule_packets(random_.draw_integer(50, 600), kBusyPacketInterval);
  } else if (random_.draw_boolean(actor == nullptr ? 0.3 : 0.05)) {
    const Duration interval = random_.draw_scaled_duration(
        profile.store_delay / 4, 4 * profile.store_delay + profile.wan_delay);
    schedule_packets(random_.draw_integer(1, 12), interval);
  }
}

}  // namespace zinnia::simulation
