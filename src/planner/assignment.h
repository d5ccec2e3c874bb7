#pragma once

#include <span>

#include "planner/policy.h"

namespace zinnia::planner {

// A tentative placement of every replica and attachment, with the resulting load of each switch. It
// starts as the fleet's present placement.
class Assignment {
 public:
  // Takes a switch and its compute_cost().
  using CostAdjuster = std::function<double(Index, double)>;

  explicit Assignment(const Fleet& fleet);

  const std::vector<Index>& get_replicas(Index vswitch) const { return replicas_[vswitch]; }
  const std::vector<Index>& get_gateways(Index attachment) const { return gateways_[attachment]; }
  // The primary's switch, or the gateways.
  std::span<const Index> get_active_switches(Endpoint endpoint) const;
  const Load& get_usage(Index host) const { return usages_[host]; }
  double get_utilization(Index host) const;
  // The switches of `site` that accept replicas.
  const std::vector<Index>& get_hosts(Index site) const { return hosts_by_site_[site]; }
  // What a replica of `vswitch` on `host` copies from another machine.
  double count_network_bytes(Index vswitch, Index host) const;
  // The sum of those over the machine of `host`.
  double get_incoming_bytes(Index host) const {
    return incoming_bytes_[fleet_.switches[host].machine];
  }

  // An entry of kNoIndex is a replica that has no switch yet.
  void set_replicas(Index vswitch, std::vector<Index> replicas);
  void set_replica(Index vswitch, size_t replica_index, Index host);
  // Exchanges the switches of the primary and of a backup.
  void promote_backup(Index vswitch, size_t replica_index);
  void set_gateways(Index attachment, std::vector<Index> gateways);

  // Whether no other replica of `vswitch` is on the machine of `host`.
  bool is_machine_free(Index vswitch, size_t replica_index, Index host) const;
  // See compute_rack_risk() in policy.h.
  int compute_rack_risk(std::span<const Index> replicas) const;
  // The same with the replica on `host`. If another one is there, they exchange their switches.
  int predict_rack_risk(Index vswitch, size_t replica_index, Index host) const;
  // Whether that does not exceed the present risk, or the fleet's while a replica has no switch.
  bool preserves_racks(Index vswitch, size_t replica_index, Index host) const;
  // With `load` added, and for every resource.
  Fit classify_fit(Index host, const Load& load) const;
  // Whether `host` stays within `max_utilization` of each resource that `load` increases.
  bool has_capacity(Index host, const Load& load, const Load& max_utilization) const;
  // What the replica adds to the sum of the squared utilizations of `host`, taken without any
  // replica of `vswitch`. The sum over all switches is lowest when every resource is used evenly.
  // A shard's primary costs a multiple of that beside the primaries of its siblings, and a
  // replica costs less beside its chain.
  double compute_cost(Index vswitch, size_t replica_index, Index host) const;
  // Returns the switch of `site` that can take the replica at the lowest rack risk and
  // then the lowest cost, or kNoIndex. An empty switch on standby comes last at each risk. A move
  // within the site must preserve the racks.
  Index find_target(Index vswitch, size_t replica_index, Index site, const Load& max_utilization,
                    std::span<const Index> excluded_hosts = {},
                    const CostAdjuster& adjust_cost = {}) const;

  // Returns the least utilized target of `attachment` in `site` that keeps its headroom, or
  // kNoIndex.
  Index find_gateway(Index attachment, Index site) const;
  double predict_utilization(Index host, const Load& load) const;

  // Sets the moves and the delay changes of `plan`. Sites take turns, so that consecutive moves can
  // run at once, and each site's largest copy comes first.
  void export_moves(Plan& plan) const;

 private:
  bool joins_chain(Index vswitch, size_t replica_index, Index host) const;

  const Fleet& fleet_;
  std::vector<std::vector<Index>> replicas_;
  std::vector<std::vector<Index>> gateways_;
  bool has_racks_ = false;
  std::vector<Load> usages_;
  std::vector<int> primary_counts_;
  std::vector<int> replica_counts_;
  // By machine.
  std::vector<double> incoming_bytes_;
  // Of each resource, among the switches that limit it.
  Load largest_capacity_{{1, 1, 1, 1}};
  std::vector<std::vector<Index>> hosts_by_site_;
};

}  // namespace zinnia::planner
