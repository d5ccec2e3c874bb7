#include "simulation/simulation.h"

#include "simulation/checkers/authority_checker.h"
#include "simulation/checkers/convergence.h"
#include "simulation/checkers/delivery_checker.h"
#include "simulation/checkers/durability_checker.h"
#include "simulation/checkers/isolation_checker.h"
#include "simulation/checkers/liveness_checker.h"
#include "simulation/checkers/move_checker.h"
#include "simulation/fault_injector.h"
#include "simulation/operator.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kStep = 50ms;
constexpr int kStepsPerProbe = 40;
constexpr Duration kMaxFaultPhase = 60s;
// Shorter than the controller's timeouts for switches that stay away, because all have returned.
constexpr Duration kConvergenceTimeout = 25s;

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options)
      : options_(options), environment_(options.seed, options.trace) {
    for (Observer* observer : std::initializer_list<Observer*>{
             &isolation_, &durability_, &authority_, &moves_, &liveness_, &operator_, &faults_}) {
      cluster_.add_observer(*observer);
    }
    for (const Slice& slice : cluster_.slices) {
      cluster_.add_observer(tenants_.emplace_back(cluster_, slice));
      cluster_.add_observer(deliveries_.emplace_back(cluster_, tenants_.back()));
    }
  }

  SimulationResult run_phases() {
    environment_.write_trace("seed {}: {}", options_.seed, environment_.profile.format_summary());
    while (has_no_violation() && environment_.counters["moves"] < options_.move_count &&
           environment_.get_time() < kMaxFaultPhase) {
      environment_.run_for(kStep);
    }
    operator_.stop_requests();
    faults_.stop_faults();
    while (has_no_violation() && faults_.get_active_fault_count() > 0) {
      environment_.run_for(kStep);
    }
    environment_.write_trace("all faults have ended");
    wait_until_resolved([&] { return find_unconverged_state(cluster_); });
    std::ranges::for_each(tenants_, &Tenant::stop_traffic);
    for (size_t side = 0; side < 2; ++side) {
      probe_links(side);
    }
    wait_until_resolved([&] {
      const std::string reason = find_unconverged_state(cluster_);
      return reason.empty() ? find_backlog(cluster_) : reason;
    });
    if (has_no_violation()) {
      cluster_.notify_observers(&Observer::check_final_state);
    }
    environment_.counters["virtual_milliseconds"] = environment_.get_time() / 1ms;
    return {environment_.get_violation(), environment_.get_digest(), environment_.counters};
  }

 private:
  bool has_no_violation() const { return environment_.get_violation().empty(); }

  // Runs until `find_problem` returns an empty string.
  void wait_until_resolved(const std::function<std::string()>& find_problem) {
    const Time deadline = environment_.get_time() + kConvergenceTimeout;
    while (has_no_violation()) {
      const std::string problem = find_problem();
      if (problem.empty()) {
        return;
      }
      if (environment_.get_time() >= deadline) {
        environment_.report_violation("convergence: {}", problem);
      }
      environment_.run_for(kStep);
    }
  }

  // A packet from `side` must pass every slice, which also exposes losses at the end of the stream.
  // Random loss can still cause a failover that destroys one, so the probe is repeated.
  void probe_links(size_t side) {
    for (Tenant& tenant : tenants_) {
      tenant.send_packets(side, 1);
    }
    int step_count = 0;
    wait_until_resolved([&] {
      const bool is_probe_due = ++step_count % kStepsPerProbe == 0;
      std::string problem;
      for (size_t index = 0; index < tenants_.size(); ++index) {
        if (!deliveries_[index].is_drained(side)) {
          problem = fmt::format("a link from side {} of slice{} is stalled", side, index);
          if (is_probe_due) {
            tenants_[index].send_packets(side, 1);
          }
        }
      }
      return problem;
    });
  }

  const SimulationOptions& options_;
  Environment environment_;
  Cluster cluster_{environment_};
  IsolationChecker isolation_{cluster_};
  DurabilityChecker durability_{cluster_};
  AuthorityChecker authority_{cluster_};
  MoveChecker moves_{cluster_};
  LivenessChecker liveness_{cluster_};
  Operator operator_{cluster_};
  FaultInjector faults_{cluster_};
  std::deque<Tenant> tenants_;
  std::deque<DeliveryChecker> deliveries_;
};

}  // namespace

SimulationResult run_simulation(const SimulationOptions& options) {
  return Simulation(options).run_phases();
}

}  // namespace zinnia::simulation
