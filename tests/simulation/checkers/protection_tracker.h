#pragma once

#include <set>

#include "simulation/cluster.h"

namespace zinnia::simulation {

// Decides, from the injected crashes and the API's views, whether one slice has suffered a double
// fault: the loss of a second machine before protection has returned. That must happen within 5 s
// of the first loss, given controllers and spare capacity. Pauses and partitions destroy no copy,
// so they never count.
class ProtectionTracker : public Observer {
 public:
  ProtectionTracker(Cluster& cluster, const Slice& slice);

  // Both hold from the second loss until protection returns. The first may cost the vswitch its
  // state. The second, which counts the losses of all vswitches together, may cost packets.
  bool has_double_fault(int vswitch_index) const {
    return lost_machines_[vswitch_index].size() > 1;
  }
  bool has_double_fault() const { return has_double_fault_; }
  // The machines that the vswitch has lost since it was last protected.
  const std::set<size_t>& get_lost_machines(int vswitch_index) const {
    return lost_machines_[vswitch_index];
  }
  // Of all vswitches together.
  size_t count_lost_machines() const;

 private:
  void handle_crash(const SimulatedSwitch& crashing) override;
  void handle_views(const Reconciler& api) override;
  void handle_tick() override;

  // Updates, splits and merges change the indexes.
  void follow_vswitches(const Reconciler& api);
  bool may_hold_replica(const SimulatedSwitch& host, int vswitch_index) const;
  bool is_protected(const Reconciler& api, int vswitch_index) const;
  bool has_spare_capacity() const;

  Cluster& cluster_;
  const Slice& slice_;
  // These three are by vswitch index.
  std::vector<EndpointId> vswitch_ids_;
  std::vector<std::set<size_t>> lost_machines_;
  // The members when the vswitch was last available. A recovery keeps their fenced replicas, but
  // the view may cease to list them.
  std::vector<Switches> recent_members_;
  bool has_double_fault_ = false;
  // Since when nothing has kept the controllers from repairing the slice.
  Time repairable_since_{};
};

// Whether the running process of `host` is the one that `api` has registered.
bool is_registered(const Reconciler& api, const SimulatedSwitch& host);

}  // namespace zinnia::simulation
