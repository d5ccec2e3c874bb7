#include "simulation/random_run.h"

#include "base/check.h"
#include "bpf_linker/program_files.h"
#include "paths/paths.h"
#include "simulation/fault_injector.h"
#include "simulation/mesh_specs.h"
#include "simulation/mesh_workload.h"
#include "simulation/operator.h"
#include "simulation/simulation.h"
#include "simulation/slice_specs.h"
#include "simulation/workload.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kMaxFaultPhase = 60s;
// One seed in this many starts at kMinFeatureLevel, and finalizes the upgrade among its faults.
constexpr uint64_t kUpgradeSeedPeriod = 5;

struct RandomRun : Simulation {
  RandomRun(const RunOptions& options, Profile profile) : Simulation(options, std::move(profile)) {
    for (CheckedTenant& checked : tenants) {
      workloads.emplace_back(cluster, checked.tenant,
                             environment.profile.targeted_fault_probability > 0);
    }
    for (MeshTenant& tenant : mesh_tenants) {
      mesh_workloads.emplace_back(environment, tenant);
    }
  }

  void stop_run() {
    requests.stop_requests();
    faults.stop_faults();
    wait_for_end_of_faults();
    std::ranges::for_each(workloads, &Workload::stop_traffic);
    std::ranges::for_each(mesh_workloads, &MeshWorkload::stop_traffic);
    finish_run();
  }

  FaultInjector faults{*this};
  Operator requests{cluster, 30ms};
  std::deque<Workload> workloads;
  std::deque<MeshWorkload> mesh_workloads;
};

// Also assigns new sites, so that each host has two machines with hosts outside its site.
void draw_site_diversity(Random& random, Profile& profile) {
  const size_t host_count = profile.switch_locations.size() - kGatewayCount;
  const size_t site_count = random.draw_integer(host_count < 4 ? 3 : 2, 3);
  const auto assign_site = [&](ProcessLocation& location) {
    location.site = location.machine < kGatewayCount ? random.draw_index(site_count)
                                                     : location.machine % site_count;
  };
  std::ranges::for_each(profile.switch_locations, assign_site);
  std::ranges::for_each(profile.controller_locations, assign_site);
  for (proto::SliceSpec& spec : profile.slice_specs) {
    spec.set_site_diversity(&spec == &profile.slice_specs.back() || random.draw_boolean(0.5));
  }
}

// A managed queue reorders different flows, which DeliveryChecker would report.
void enable_managed_queues(Profile& profile) {
  profile.max_flow_count = 1;
  for (proto::SliceSpec& spec : profile.slice_specs) {
    for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
      attachment.clear_queue_delay_ms();
    }
  }
}

void replace_exact_meters(Profile& profile) {
  for (proto::SliceSpec& spec : profile.slice_specs) {
    spec.mutable_limits()->set_program_cpu(0.5);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      proto::ProgramSpec& program = *vswitch.mutable_functions(0)->mutable_program();
      program.set_file("flow_meter.c");
      program.add_tables()->set_name("blocks");
      program.add_constants()->set_name("misbehavior");
      program.mutable_constants(0)->set_value("0");
    }
    ZINNIA_CHECK(bpf::embed_modules(get_source_path("scenarios/programs"), spec).ok());
  }
}

// The moves of other slices would end the run after few transfers.
void enable_transfers(Random& random, Profile& profile) {
  profile.has_transfers = true;
  profile.slice_specs.erase(profile.slice_specs.begin(), profile.slice_specs.end() - 1);
  // Only packets that follow each other closely can change their order.
  profile.packet_interval = random.draw_scaled_duration(200us, 3ms);
  for (proto::VSwitchSpec& vswitch : *profile.slice_specs[0].mutable_vswitches()) {
    if (vswitch.has_sharding()) {
      allow_resharding(vswitch);
    }
  }
}

}  // namespace

RunResult collect_result(Environment& environment) {
  environment.counters["virtual_milliseconds"] = environment.get_time() / 1ms;
  return {environment.get_violations(), environment.get_digest(), environment.counters};
}

void add_counters(const Counters& counters, Counters& totals) {
  for (const auto& [name, count] : counters) {
    totals[name] += count;
  }
}

RunResult run_with_faults(const RunOptions& options, uint64_t move_count, RunVariant variant,
                          bool has_site_diversity, Sharding sharding) {
  Profile profile = draw_profile(options.seed);
  Random random(options.seed);
  if (variant == RunVariant::kRouters) {
    draw_mesh_topology(random, profile.slice_specs.back());
  }
  const bool has_standbys =
      variant == RunVariant::kStandbys || variant == RunVariant::kManagedQueues;
  for (size_t index = 0; has_standbys && index < profile.slice_specs.size(); ++index) {
    for (const int side : {0, 1}) {
      set_mobility(profile.slice_specs[index], index, side,
                   random.draw_option({Mobility::kStream, Mobility::kFloating}));
    }
  }
  if (variant == RunVariant::kManagedQueues) {
    enable_managed_queues(profile);
  }
  profile.connection_reset_probability = random.draw_option({0.0, 0.0, 0.005, 0.1});
  if (has_site_diversity) {
    draw_site_diversity(random, profile);
  }
  uint64_t finalization_move_count = UINT64_MAX;
  if (sharding != Sharding::kNone) {
    profile.has_parallel_routes = true;
    draw_sharding(random, profile.slice_specs.back());
    if (sharding == Sharding::kSplitsAndMerges) {
      enable_transfers(random, profile);
    }
  } else if (variant == RunVariant::kPrograms) {
    replace_exact_meters(profile);
  } else if (options.seed % kUpgradeSeedPeriod == 0) {
    profile.initial_feature_level = kMinFeatureLevel;
    finalization_move_count = random.draw_integer(0, move_count);
  }
  RandomRun run(options, std::move(profile));
  Environment& environment = run.environment;
  while (!environment.is_stopped() && environment.counters["moves"] < move_count &&
         environment.get_time() < kMaxFaultPhase) {
    if (environment.counters["moves"] >= finalization_move_count) {
      finalization_move_count = UINT64_MAX;
      run.cluster.finalize_upgrade();
    }
    environment.run_for(kTickInterval);
  }
  run.stop_run();
  environment.counters["finalizations"] = run.cluster.is_upgrade_finalized() ? 1 : 0;
  return collect_result(environment);
}

}  // namespace zinnia::simulation
