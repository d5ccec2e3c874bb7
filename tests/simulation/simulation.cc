#include "simulation/simulation.h"

#include "simulation/checkers/convergence.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kStep = 50ms;
constexpr int kStepsPerProbe = 40;
// Shorter than the controller's timeouts for switches that stay away, because all have returned.
constexpr Duration kConvergenceTimeout = 25s;

}  // namespace

Simulation::Simulation(const RunOptions& options, Profile profile)
    : environment(options, std::move(profile)) {
  environment.write_trace("seed {}: {}", options.seed, environment.profile.format_summary());
  for (const Slice& slice : cluster.slices) {
    if (slice.is_mesh()) {
      mesh_tenants.emplace_back(cluster, slice);
    } else {
      tenants.emplace_back(cluster, slice);
    }
  }
}

void Simulation::wait_for_end_of_faults() {
  while (!environment.is_stopped() && cluster.active_fault_count > 0) {
    environment.run_for(kTickInterval);
  }
}

void Simulation::finish_run() {
  wait_for_end_of_faults();
  environment.write_trace("all faults have ended");
  const auto find_problem = [&] {
    const std::string problem = find_unconverged_state(cluster);
    return problem.empty() ? find_diverged_backup(cluster) : problem;
  };
  // The probes come second, because they can recreate or delete an entry in which a backup differs.
  if (!wait_until_resolved(find_problem) || !probe_links(0) || !probe_links(1) ||
      !std::ranges::all_of(mesh_tenants, std::bind_front(&Simulation::probe_mesh, this))) {
    return;
  }
  for (CheckedTenant& checked : tenants) {
    checked.tenant.probe_flows();
  }
  if (probe_links(1) && wait_until_resolved(find_problem)) {
    cluster.notify_observers(&Observer::check_final_state);
  }
}

uint64_t Simulation::count_lost_packets() {
  Counters& counters = environment.counters;
  return counters["packets.lost_in_fault_window"] + counters["packets.lost_outside_fault_window"] +
         counters["packets.ingress_overflow"];
}

bool Simulation::wait_until_resolved(const std::function<std::string()>& find_problem) {
  const uint64_t& delivered_count = environment.counters["packets.delivered"];
  for (Time deadline = environment.get_time() + kConvergenceTimeout; !environment.is_stopped();) {
    const std::string problem = find_problem();
    if (problem.empty()) {
      return true;
    }
    if (environment.get_time() >= deadline) {
      environment.report_violation("convergence", "{}", problem);
      break;
    }
    const uint64_t previous_count = delivered_count;
    environment.run_for(kStep);
    // A backlog on a narrow or lossy path may take any time to drain.
    if (delivered_count != previous_count) {
      deadline = environment.get_time() + kConvergenceTimeout;
    }
  }
  return false;
}

// A packet from `side` must pass every slice, which also exposes losses at the end of the stream.
// The probe is repeated during a stall, because a fault window ends only with a delivery.
bool Simulation::probe_links(size_t side) {
  for (CheckedTenant& checked : tenants) {
    checked.tenant.send_packets(side, 1);
  }
  int step_count = 0;
  return wait_until_resolved([&] {
    const bool is_probe_due = ++step_count % kStepsPerProbe == 0;
    std::string problem;
    for (CheckedTenant& checked : tenants) {
      if (const std::optional<Time> start = checked.delivery.find_stall_start(side)) {
        problem = fmt::format("no packet from side {} of {} has arrived since {} us", side,
                              checked.tenant.get_slice().spec.name(), *start / 1us);
        if (is_probe_due && environment.get_time() - *start > 1s) {
          for (const size_t route_index : checked.delivery.list_waiting_routes(side)) {
            checked.tenant.probe_route(side, route_index);
          }
        }
      }
    }
    return problem;
  });
}

bool Simulation::probe_mesh(MeshTenant& tenant) {
  tenant.probe_flows(true);
  int step_count = 0;
  return wait_until_resolved([&] {
    if (++step_count % kStepsPerProbe == 0) {
      tenant.probe_flows(false);
    }
    const uint64_t byte_count = tenant.get_pending_byte_count();
    return byte_count == 0 ? std::string()
                           : fmt::format("{} bytes of {} have not arrived", byte_count,
                                         tenant.get_slice().spec.name());
  });
}

}  // namespace zinnia::simulation
