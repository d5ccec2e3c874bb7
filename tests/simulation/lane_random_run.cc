// Random lane changes, moves and faults.
#include "simulation/lane_simulation.h"
#include "simulation/random_run.h"
#include "simulation/slice_specs.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

class LaneRun : public LaneSimulation {
 public:
  LaneRun(const RunOptions& run_options, const LaneOptions& options)
      : LaneSimulation(run_options, options) {
    // Each lane record or change of a route is a phase of some lane change.
    for (LaneClient& client : clients) {
      client.record_observer = [this](const LaneRecord&) { target_phase(); };
    }
    if (underlay != nullptr) {
      underlay->route_observer = [this] { target_phase(); };
    }
  }

  void run_requests(uint64_t request_count) {
    start_traffic(random_.draw_scaled_duration(200us, 2ms));
    for (uint64_t count = 0; count < request_count && !environment.is_stopped(); ++count) {
      submit_random_request();
      environment.run_for(random_.draw_scaled_duration(1ms, time_scale_ * 200ms));
      if (random_.draw_boolean(0.2)) {
        inject_random_fault();
      }
    }
    are_faults_stopped_ = true;
    // Starts a fault that the last request has scheduled, so that finish_run() waits for it.
    environment.run_for(0ms);
    finish_run();
    if (environment.get_violations().empty()) {
      check_flow_meters();
    }
  }

 private:
  void target_phase() {
    if (random_.draw_boolean(environment.profile.targeted_fault_probability)) {
      environment.schedule_action(random_.draw_duration(time_scale_ * 500us),
                                  [this] { inject_random_fault(); });
    }
  }

  size_t draw_gateway_index() { return random_.draw_index(environment.profile.gateway_count); }
  SimulatedSwitch& draw_host() { return get_host(random_.draw_index(LaneOptions{}.host_count)); }
  PathDirection draw_direction() {
    return random_.draw_option(
        {PathDirection::kOutbound, PathDirection::kInbound, PathDirection::kBoth});
  }

  void submit_random_request() {
    const size_t index = draw_gateway_index();
    if (environment.profile.has_transfers && random_.draw_boolean(0.5)) {
      submit_operation(draw_resharding(random_, get_slice_view()));
    } else if (random_.draw_boolean(0.2)) {
      proto::OperationRequest request;
      request.mutable_move()->set_slice(get_slice_view().name());
      request.mutable_move()->set_vswitch(
          random_.draw_element(list_shard_views(get_slice_view()))->name());
      request.mutable_move()->set_to(draw_host().name);
      submit_operation(request);
    } else if (std::ranges::count(list_used_lanes(), index) == 0) {
      uncordon_gateway(index);
    } else {
      drain_gateway(index);
      if (run_until([&] { return is_safe_to_stop(index); },
                    underlay != nullptr ? random_.draw_duration(3s)
                                        : random_.draw_scaled_duration(1ms, 500ms))) {
        ++environment.counters["gateway_drains"];
      } else if (random_.draw_boolean(environment.profile.cancel_probability)) {
        cancel_last_operation();
      }
    }
  }

  Fault draw_lane_fault(size_t index) {
    SimulatedSwitch& gateway = get_gateway(index);
    switch (random_.draw_index(5)) {
      case 0:
        return create_crash(cluster, {&gateway}, random_.draw_boolean(0.5));
      case 1:
        return create_pause(gateway);
      case 2:
        return create_path_fault(cluster, kCut, {&gateway}, cluster.list_other_processes(gateway),
                                 draw_direction());
      case 3: {
        SimulatedSwitch& host = draw_host();
        return create_path_fault(cluster, kCut, {&gateway}, {&host}, draw_direction());
      }
      default:
        if (underlay != nullptr) {
          return create_path_fault(cluster, kDatagramCut, {&gateway},
                                   cluster.list_processes([&](const Process& process) {
                                     return process.index >= environment.profile.gateway_count;
                                   }),
                                   draw_direction());
        }
        return {"reset of a connection to " + gateway.name,
                [this, index](int step) {
                  LaneClient& client = clients[random_.draw_index(2)];
                  if (step > 0) {
                    client.close_connection(index, random_.draw_boolean(0.5));
                  }
                },
                true,
                {&gateway}};
    }
  }

  // None of these may cost a packet.
  Fault draw_other_fault() {
    SimulatedSwitch& host = draw_host();
    SimulatedController& controller = *random_.draw_element(cluster.controllers);
    switch (random_.draw_index(underlay != nullptr ? 8 : 6)) {
      case 0:
        return std::exchange(has_crashed_host_, true) ? create_pause(host)
                                                      : create_crash(cluster, {&host});
      case 1:
        return create_pause(host);
      case 2:
        return create_path_fault(cluster, kCut, {&host}, cluster.list_other_processes(host),
                                 draw_direction());
      case 3:
        return create_blocked_egress(get_gateway(draw_gateway_index()));
      case 4:
        return create_crash(cluster, {&controller}, random_.draw_boolean(0.5));
      case 6: {
        SimulatedSwitch& gateway = get_gateway(draw_gateway_index());
        SimulatedSwitch& other =
            get_gateway((gateway.index + 1) % environment.profile.gateway_count);
        return create_path_fault(cluster, kDatagramCut, {&gateway}, {&other}, draw_direction());
      }
      case 7: {
        SimulatedSwitch& gateway = get_gateway(draw_gateway_index());
        return {"restart in place of " + gateway.name, [&gateway](int /*step*/) {
                  gateway.post_action([&gateway] { gateway.restart_in_place(); });
                }};
      }
      default:
        return create_path_fault(cluster, kControlDelay,
                                 {random_.draw_element(cluster.switches).get()},
                                 cluster.list_controllers());
    }
  }

  void inject_random_fault() {
    const Profile& profile = environment.profile;
    if (are_faults_stopped_ ||
        std::cmp_greater_equal(cluster.active_fault_count, profile.max_concurrent_faults)) {
      return;
    }
    const Duration duration = random_.draw_scaled_duration(10ms, 3s);
    if (profile.allows_fault_windows && random_.draw_boolean(0.6)) {
      const size_t index = draw_gateway_index();
      // The gateway then has old packets, which it writes before it hears of its eviction.
      const bool has_backlog = random_.draw_boolean(0.3);
      if (has_backlog) {
        inject_fault(cluster, create_blocked_egress(get_gateway(index)), duration);
      }
      environment.schedule_action(has_backlog ? duration / 10 : 0ms, [=, this] {
        inject_lane_fault(draw_lane_fault(index), duration);
      });
    } else {
      inject_fault(cluster, draw_other_fault(), duration);
    }
  }

  Random& random_ = environment.random;
  // The changes of VXLAN lanes take longer.
  const int time_scale_ = underlay != nullptr ? 10 : 1;
  bool has_crashed_host_ = false;
  bool are_faults_stopped_ = false;
};

}  // namespace

RunResult run_with_lanes(const RunOptions& options, uint64_t request_count, bool has_transfers,
                         bool uses_vxlan) {
  Random random(options.seed);
  LaneOptions lane_options{.gateway_count = random.draw_integer(2, 4),
                           .max_client_delay = random.draw_option<Duration>({100us, 2ms, 50ms}),
                           .profile = draw_profile(options.seed)};
  lane_options.profile.has_transfers = has_transfers;
  lane_options.shard_counts.resize(random.draw_integer(1, 2));
  std::ranges::generate(lane_options.shard_counts, [&] { return random.draw_integer(1, 3); });
  if (uses_vxlan) {
    lane_options.anycast = {
        .max_skew = random.draw_option<Duration>({100us, 4500us}),
        .max_machine_delay = random.draw_option<Duration>({50us, 20ms}),
        .max_convergence_time = random.draw_option<Duration>({1ms, 100ms, 800ms})};
    lane_options.new_flow_probability = random.draw_option({0.0, 0.05, 0.5});
    // Validation refuses splits beside routed lanes.
    if (random.draw_boolean(0.5) && !has_transfers) {
      lane_options.max_arp_delay = random.draw_option<Duration>({1ms, 100ms});
    }
  }
  LaneRun run(options, lane_options);
  run.environment.write_trace("seed {}: shards {}, {}", options.seed,
                              fmt::join(lane_options.shard_counts, "+"),
                              run.environment.profile.format_summary());
  if (const std::optional<AnycastOptions>& anycast = lane_options.anycast) {
    run.environment.write_trace("skew {} us, machine delay {} us, ARP delay {} us, new flows {}",
                                anycast->max_skew / 1us, anycast->max_machine_delay / 1us,
                                lane_options.max_arp_delay.value_or(0s) / 1us,
                                lane_options.new_flow_probability);
  }
  if (run.environment.get_violations().empty()) {
    run.run_requests(request_count);
  }
  return collect_result(run.environment);
}

}  // namespace zinnia::simulation
