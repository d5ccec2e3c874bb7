#pragma once

#include "simulation/network.h"
#include "simulation/observer.h"
#include "simulation/simulated_controller.h"
#include "simulation/simulated_store.h"
#include "simulation/simulated_switch.h"

namespace zinnia::simulation {

struct SubmittedSpec {
  // With defaults applied.
  std::string serialized_spec;
  bool is_answered = false;
};

// A chain from attachment `lan`, through vswitches in series, to attachment `wan`.
struct Slice {
  size_t index = 0;
  // The specification that the operator applied last.
  proto::SliceSpec spec;
  // The apply requests that may still write the slice, by request number.
  std::map<uint64_t, SubmittedSpec> submitted_specs;
  // Of `lan` and `wan`.
  std::array<SimulatedSwitch*, 2> gateways{};
  // These are zero and empty until the store has the slice. The vswitches start at `lan`.
  SliceId id = 0;
  std::array<EndpointId, 2> attachment_ids{};
  std::vector<EndpointId> vswitch_ids;
};

// The processes, the network and the store of one run.
class Cluster : private Observer {
 public:
  explicit Cluster(Environment& environment);

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  template <typename Handler, typename... Arguments>
  void notify_observers(Handler handler, const Arguments&... arguments) {
    for (Observer* observer : observers_) {
      (observer->*handler)(arguments...);
    }
  }

  uint64_t allocate_id() { return ++last_id_; }
  SimulatedSwitch& get_switch(const proto::Member& member) const {
    return *switches.at(Address{member.address()}.get_port() - 1);
  }
  // Whether the member's process has crashed.
  bool is_destroyed(const proto::Member& member) const {
    const SimulatedSwitch& host = get_switch(member);
    return !host.is_alive() || host.get_incarnation() != member.incarnation();
  }
  // Never a gateway.
  SimulatedSwitch& draw_host_switch() const {
    return *switches[kGatewayCount +
                     environment.random.draw_index(switches.size() - kGatewayCount)];
  }
  const Slice& get_slice(SliceId id) const { return *std::ranges::find(slices, id, &Slice::id); }

  Environment& environment;
  HeapPageAllocator allocator;
  Network network;
  SimulatedStore store{*this};
  // The gateways come first.
  std::vector<std::unique_ptr<SimulatedSwitch>> switches;
  std::vector<std::unique_ptr<SimulatedController>> controllers;
  std::vector<Slice> slices;
  // Of all slices.
  std::vector<EndpointId> vswitch_ids;

 private:
  void handle_transaction(const std::vector<RecordWrite>& writes) override;
  void run_tick();

  std::vector<Observer*> observers_{this};
  uint64_t last_id_ = 0;
};

}  // namespace zinnia::simulation
