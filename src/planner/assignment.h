#pragma once

#include <span>

#include "planner/fleet.h"

namespace zinnia::planner {

// A tentative placement of every replica, with the resulting load of each switch. It starts as the
// fleet's present placement.
class Assignment {
 public:
  explicit Assignment(const Fleet& fleet);

  const std::vector<Index>& get_replicas(Index vswitch) const { return replicas_[vswitch]; }
  const Load& get_usage(Index host) const { return usages_[host]; }
  double get_utilization(Index host) const;
  // The switches of `site` that accept replicas.
  const std::vector<Index>& get_hosts(Index site) const { return hosts_by_site_[site]; }

  // An entry of kNoIndex is a replica that has no switch yet.
  void set_replicas(Index vswitch, std::vector<Index> replicas);
  void set_replica(Index vswitch, size_t replica_index, Index host);
  // Exchanges the switches of the primary and of a backup.
  void promote_backup(Index vswitch, size_t replica_index);

  // Whether no other replica of `vswitch` is on the machine of `host`.
  bool is_machine_free(Index vswitch, size_t replica_index, Index host) const;
  // Whether `host` stays within `max_utilization` of each resource that `load` increases.
  bool has_capacity(Index host, const Load& load, const Load& max_utilization) const;
  // What the replica adds to the sum of the squared utilizations of `host`, taken without any
  // replica of `vswitch`. The sum over all switches is lowest when every resource is used evenly.
  // A shard's primary costs a multiple of that beside the primaries of its siblings.
  double compute_cost(Index vswitch, size_t replica_index, Index host) const;
  // Returns the switch of `site` that can take the replica at the lowest cost, or kNoIndex. An
  // empty switch on standby comes last.
  Index find_target(Index vswitch, size_t replica_index, Index site, const Load& max_utilization,
                    std::span<const Index> excluded_hosts = {},
                    const std::function<double(Index)>& get_cost_factor = {}) const;

  // One move for each changed vswitch. Sites take turns, so that consecutive moves can run at once.
  std::vector<Move> list_moves() const;

 private:
  const Fleet& fleet_;
  std::vector<std::vector<Index>> replicas_;
  std::vector<Load> usages_;
  std::vector<int> primary_counts_;
  std::vector<int> replica_counts_;
  // Of each resource, among the switches that limit it.
  Load largest_capacity_{{1, 1, 1, 1}};
  std::vector<std::vector<Index>> hosts_by_site_;
};

}  // namespace zinnia::planner
