#pragma once

#include <gmock/gmock.h>

#include "simulation/faults.h"
#include "simulation/simulation.h"
#include "simulation/slice_specs.h"

namespace zinnia::simulation {

struct ScenarioOptions {
  uint64_t seed = 1;
  ChainOptions chain;
  // Changes each slice before it is applied.
  std::function<void(proto::SliceSpec&)> edit_spec = [](proto::SliceSpec&) {};
  size_t slice_count = 1;
  // The site of each host. Vswitch N starts on host 4 N, with its backups on the following hosts.
  std::vector<size_t> host_sites{0, 0, 0, 0, 0, 0};
  // Of `lan` and `wan`.
  std::array<size_t, 2> gateway_sites{};
  size_t controller_site = 0;
  // Host 0 then logs the outputs for the input of gateway 0 literally.
  bool is_first_host_on_gateway_machine = false;
  // The scenario fills in the locations and the slices.
  Profile profile;
};

// A scripted run on the simulator's cluster, under all checkers. It starts with protected slices
// that have flows, and no traffic. The environment variable ZINNIA_TRACE enables the trace.
class Scenario : public Simulation, private Observer {
 public:
  explicit Scenario(const ScenarioOptions& options = {});

  SimulatedSwitch& get_gateway(size_t side) { return *cluster.slices[0].gateways[side]; }
  SimulatedSwitch& get_host(size_t index) { return *cluster.switches.at(kGatewayCount + index); }
  Processes list_hosts(std::initializer_list<size_t> indexes);
  const proto::SliceView& get_slice_view() const { return cluster.slices[0].view; }
  const proto::VSwitchView& get_vswitch_view(int index = 0) const {
    return get_slice_view().vswitches(index);
  }
  uint64_t get_counter(const std::string& name) { return environment.counters[name]; }
  // When moves and failovers have taken steps. A scenario with the same script repeats them.
  const std::set<Time>& get_step_times() const { return step_times_; }

  // Every slice sends a packet per `interval` from `lan`, and a small one from `wan` for every
  // fourth. A `size` of zero draws the sizes. A further call changes the rate.
  void start_traffic(Duration interval, size_t size = 0);
  void stop_traffic() { ++traffic_version_; }
  void run_for(Duration duration) { environment.run_for(duration); }
  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // These return at once.
  void start_fault(Fault fault, Duration duration) {
    inject_fault(cluster, std::move(fault), duration);
  }
  void crash_processes(const Processes& processes, Duration duration = 8s);
  void cut_paths(const Processes& side, const Processes& others, Duration duration,
                 PathDirection direction = PathDirection::kBoth);
  // Cuts the paths between `side` and every process outside it.
  void isolate_processes(const Processes& side, Duration duration,
                         PathDirection direction = PathDirection::kBoth);
  void isolate_controllers(Duration duration);
  // `host_indexes` has the new primary, and then no backups or all of them. Without
  // `vswitch_index`, the whole slice moves.
  void request_move(const std::vector<size_t>& host_indexes, std::optional<int> vswitch_index = 0);
  void submit_move(proto::OperationRequest request);
  // Cancels the last requested move as soon as its request is answered.
  void cancel_move();

  // Returns whether the last requested move has committed.
  bool wait_for_move();
  // Stops the traffic, lets the faults end, and runs the final checks.
  void expect_no_violation();
  // Also expects no loss of packets or state, whatever its cause, and no delay above `max_delay`.
  void expect_no_loss(Duration max_delay);

 private:
  void handle_protocol_step(EndpointId vswitch_id, SimulatedSwitch* actor) override;
  void handle_move_change(const proto::MoveView& before, const proto::MoveView& after) override;

  void send_traffic(uint64_t version, Duration interval, size_t size);

  uint64_t traffic_version_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t operation_id_ = 0;
  std::set<Time> step_times_;
  // Absent while the last requested move is unfinished.
  std::optional<bool> is_move_committed_;
};

// Two vswitches in two sites, with 20 ms of round trip and 30 Mbit/s between them.
ScenarioOptions create_narrow_link_options();
// For one second, the tenant sends 1.8 times what the narrow link carries.
void start_burst(Scenario& scenario);

}  // namespace zinnia::simulation
