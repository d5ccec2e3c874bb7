#pragma once

#include "link/limited_allocator.h"
#include "reconciler/fake_store.h"
#include "simulation/api_views.h"
#include "simulation/control_protocol.h"
#include "simulation/movable_ports.h"
#include "simulation/network.h"
#include "simulation/observer.h"
#include "simulation/simulated_switch.h"

namespace zinnia::simulation {

struct SubmittedSpec {
  // With defaults applied.
  std::string serialized_spec;
  bool is_answered = false;
};

// What the clients know of one slice. A side is an attachment's index: in a chain, 0 for `lan` and
// 1 for `wan`.
struct Slice {
  size_t index = 0;
  // The specification that the operator applied last.
  proto::SliceSpec spec;
  // The apply requests that may still write the slice, by request number.
  std::map<uint64_t, SubmittedSpec> submitted_specs;
  // By side, those that the tenant sends to.
  std::vector<SimulatedSwitch*> gateways;
  // The API's latest answer, after flatten_shards().
  proto::SliceView view;

  // See mesh_specs.h.
  bool is_mesh() const { return gateways.size() > 2; }
  bool has_parallel_routes() const {
    return std::ranges::any_of(spec.vswitches(), &proto::VSwitchSpec::has_sharding) ||
           std::ranges::any_of(spec.attachments(), &proto::AttachmentSpec::all_active);
  }
  bool is_created() const { return view.id() != 0; }
  EndpointId get_attachment_id(size_t side) const {
    return is_created() ? view.attachments(static_cast<int>(side)).id() : 0;
  }
  // In the order of `view.vswitches`.
  std::vector<std::string> list_shard_names() const;
  // Absent if the attachment belongs to another slice.
  std::optional<size_t> find_side(EndpointId attachment_id) const;
  // Null if the vswitch belongs to another slice.
  const proto::VSwitchView* find_vswitch(EndpointId id) const;
};

// The processes, the network and the store of one run.
class Cluster {
 public:
  explicit Cluster(Environment& environment);

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  template <typename Handler, typename... Arguments>
  void notify_observers(Handler handler, const Arguments&... arguments) {
    for (Observer* observer : observers_) {
      (observer->*handler)(arguments...);
    }
  }

  // Returns false after a conflict. SimulatedController adds the store's delays and failures.
  bool commit_transaction(const StateTransaction& transaction);

  // Asks the controllers for kMaxFeatureLevel, and repeats that until one confirms it.
  void finalize_upgrade();
  bool is_upgrade_finalized() const { return is_upgrade_finalized_; }

  uint64_t allocate_id() { return ++last_id_; }
  SimulatedSwitch& get_switch(const std::string& name) const {
    return **std::ranges::find(switches, name, &Process::name);
  }
  Slice& get_slice(const std::string& name);
  // Never a gateway.
  SimulatedSwitch& draw_host_switch() const {
    return *switches[kGatewayCount +
                     environment.random.draw_index(switches.size() - kGatewayCount)];
  }
  Processes list_processes(const std::function<bool(const Process&)>& predicate) const;
  Processes list_other_processes(const Process& excluded) const;
  Processes list_controllers() const;

  Environment& environment;
  LimitedAllocator allocator;
  Network network;
  testing::FakeStore store;
  ApiViews views{*this};
  StepDetector steps{*this};
  MovablePorts ports{*this};
  // The gateways come first.
  std::vector<std::unique_ptr<SimulatedSwitch>> switches;
  std::vector<std::unique_ptr<SimulatedController>> controllers;
  std::vector<Slice> slices;
  // The injected faults that have not ended, and how many of them can delay a repair.
  int active_fault_count = 0;
  int repair_delaying_fault_count = 0;

 private:
  void run_tick();

  std::vector<Observer*> observers_;
  uint64_t last_id_ = 0;
  bool is_upgrade_finalized_ = false;
};

}  // namespace zinnia::simulation
