#pragma once

#include "simulation/checkers/delivery_checker.h"

namespace zinnia::simulation {

// One bit per switch index.
using SwitchMask = uint32_t;

// The traffic of one slice flows, with or without controllers, while its gateways and a majority of
// each of its replica sets run and reach each other. The slice's creation and the end of a fault
// window need the controllers, so they are left to the convergence check. A recovery without a
// majority needs them too, so its time counts only while no fault separates them from the group.
class LivenessChecker : public Observer {
 public:
  LivenessChecker(Cluster& cluster, const Slice& slice, const ProtectionTracker& protection,
                  const DeliveryChecker& delivery);

 private:
  struct Quorum {
    // Without the members that have lost their replica.
    SwitchMask members;
    int required_count;
  };

  void handle_tick() override;

  Switches remove_lost_members(Switches members, int vswitch_index) const;
  std::vector<Quorum> list_quorums() const;
  // Returns each group of switches that run, reach each other and contain every quorum.
  std::vector<SwitchMask> list_serving_groups(Time stall_start) const;
  void track_isolation();
  void check_direction(size_t side);

  Cluster& cluster_;
  const Slice& slice_;
  const ProtectionTracker& protection_;
  const DeliveryChecker& delivery_;
  bool was_protected_ = false;
  // By vswitch index: its epoch when injected faults last left no two members connected.
  std::map<int, uint64_t> isolation_epochs_;
  // A stall that includes a recovery needs the controllers until it ends, because the withdrawal of
  // a fence must reach the members too.
  Time last_recovery_time_ = Time::min();
  // By sending side: since when, in the current stall, each group has been able to serve.
  std::array<std::map<SwitchMask, Time>, 2> serving_since_;
};

}  // namespace zinnia::simulation
