#include "simulation/random_run.h"

#include "simulation/fault_injector.h"
#include "simulation/operator.h"
#include "simulation/simulation.h"
#include "simulation/slice_specs.h"
#include "simulation/workload.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kMaxFaultPhase = 60s;
constexpr Duration kComparisonDuration = 4s;

struct RandomRun : Simulation {
  RandomRun(const RunOptions& options, Profile profile, Duration max_request_interval)
      : Simulation(options, std::move(profile)), requests(cluster, max_request_interval) {
    for (CheckedTenant& checked : tenants) {
      workloads.emplace_back(cluster, checked.tenant,
                             environment.profile.targeted_fault_probability > 0);
    }
  }

  RunResult collect_result() {
    requests.stop_requests();
    faults.stop_faults();
    while (!environment.is_stopped() && cluster.active_fault_count > 0) {
      environment.run_for(kTickInterval);
    }
    std::ranges::for_each(workloads, &Workload::stop_traffic);
    finish_run();
    environment.counters["virtual_milliseconds"] = environment.get_time() / 1ms;
    return {environment.get_violations(), environment.get_digest(), environment.counters};
  }

  FaultInjector faults{*this};
  Operator requests;
  std::deque<Workload> workloads;
};

// A move is lossless given a path that is no narrower. The only narrow link
// therefore lies between the gateways and all hosts.
Profile draw_comparison_profile(uint64_t seed) {
  Profile profile = draw_profile(seed);
  profile.slice_specs.resize(1);
  if (profile.wan_bytes_per_s != 0) {
    for (size_t index = 0; index < profile.switch_locations.size(); ++index) {
      profile.switch_locations[index].site = index < kGatewayCount ? 0 : 1;
    }
  }
  profile.lan_bytes_per_s = 0;
  profile.loss_probability = 0;
  profile.long_delay_probability = 0;
  profile.max_burst_packet_count = 300;
  profile.max_burst_interval = 100ms;
  profile.fault_kinds = {FaultKind::kBlockedEgress, FaultKind::kSlowReader};
  profile.max_concurrent_faults = 1;
  profile.fault_interval = 300ms;
  profile.max_fault_duration = 3s;
  profile.slow_reader_bytes_per_s = 1'000'000;
  profile.max_tenant_bits_per_s = profile.slice_specs[0].limits().bits_per_s();
  // The traffic and the readers then ignore the moves.
  profile.targeted_fault_probability = 0;
  return profile;
}

// A move also needs room in the ingress queue for what arrives in one round trip plus 3 ms, which
// can include a burst. The queue holds 0.5 s at the contracted rate.
void add_ingress_headroom(Profile& profile) {
  const uint64_t byte_count = profile.max_burst_packet_count * kMaxFrameSize;
  for (proto::SliceSpec& spec : profile.slice_specs) {
    spec.mutable_limits()->set_bits_per_s(spec.limits().bits_per_s() + 2 * byte_count * 8);
  }
}

}  // namespace

RunResult run_with_faults(const RunOptions& options, uint64_t move_count, bool has_standbys) {
  Profile profile = draw_profile(options.seed);
  Random random(options.seed);
  for (size_t index = 0; has_standbys && index < profile.slice_specs.size(); ++index) {
    for (const int side : {0, 1}) {
      set_mobility(profile.slice_specs[index], index, side,
                   random.draw_option({Mobility::kStream, Mobility::kFloating}));
    }
  }
  profile.connection_reset_probability = random.draw_option({0.0, 0.0, 0.005, 0.1});
  RandomRun run(options, std::move(profile), 30ms);
  Environment& environment = run.environment;
  while (!environment.is_stopped() && environment.counters["moves"] < move_count &&
         environment.get_time() < kMaxFaultPhase) {
    environment.run_for(kTickInterval);
  }
  return run.collect_result();
}

RunResult compare_with_and_without_moves(const RunOptions& options) {
  Profile profile = draw_comparison_profile(options.seed);
  // The bursts shrink until two control runs with different jitter lose nothing, which leaves the
  // queues nearly full.
  for (int lossless_count = 0; lossless_count < 2;) {
    RandomRun control(options, profile, 1s);
    control.environment.random = Random(options.seed + lossless_count);
    control.requests.stop_requests();
    control.environment.run_for(kComparisonDuration);
    RunResult result = control.collect_result();
    if (control.count_lost_packets() > 0 && profile.max_burst_packet_count > 0) {
      profile.max_burst_packet_count = profile.max_burst_packet_count * 3 / 4;
      lossless_count = 0;
    } else if (result.violations.empty()) {
      ++lossless_count;
    } else {
      return result;
    }
  }
  add_ingress_headroom(profile);
  RandomRun run(options, profile, 1s);
  run.environment.run_for(kComparisonDuration);
  RunResult result = run.collect_result();
  ++result.counters["comparisons"];
  if (run.count_lost_packets() > 0) {
    result.violations["P2.loss_by_moves"] =
        fmt::format("{} packets were lost with moves, and none without", run.count_lost_packets());
  }
  return result;
}

}  // namespace zinnia::simulation
