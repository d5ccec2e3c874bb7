#pragma once

#include <span>

#include "planner/fleet.h"

namespace zinnia::planner {

// The highest ratio of `usage` to `capacity` among the resources.
double compute_utilization(const Load& usage, const Load& capacity);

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

  // Whether no other replica of `vswitch` is on the machine of `host`.
  bool is_machine_free(Index vswitch, size_t replica_index, Index host) const;
  // Whether `host` stays within `max_utilization` of each resource that `load` increases.
  bool has_capacity(Index host, const Load& load, const Load& max_utilization) const;
  // Returns the least utilized switch of `site` that can take the replica, or kNoIndex.
  Index find_target(Index vswitch, size_t replica_index, Index site, const Load& max_utilization,
                    std::span<const Index> excluded_hosts = {}) const;

  // One move for each changed vswitch. Sites take turns, so that consecutive moves can run at once.
  std::vector<Move> list_moves() const;

 private:
  const Fleet& fleet_;
  std::vector<std::vector<Index>> replicas_;
  std::vector<Load> usages_;
  std::vector<std::vector<Index>> hosts_by_site_;
};

}  // namespace zinnia::planner
