#pragma once

#include <memory>

#include "reconciler/state/slice_commitments.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// What the contracts of all slices reserve of each link and switch. It is derived from the cached
// records, keeps no reference to them, and may be copied to another thread.
class CapacityLedger {
 public:
  enum class Limit {
    // For a new commitment. The rest of a switch is headroom for moves and failovers.
    kReservable,
    // For a move. Beyond it, the contracts are at risk.
    kGuaranteed,
  };
  struct Resource {
    // Zero for a link that is not declared.
    uint64_t capacity = 0;
    uint64_t total = 0;
    bool is_gateway = false;
    std::set<std::string> slice_names;

    bool operator==(const Resource&) const = default;
  };

  // Notes what `change` invalidates. apply_changes() recomputes only that.
  void handle_record_change(const RecordChange& change);
  void apply_changes(const ClusterState& state);
  // Whether a computation from all records gives the same values.
  bool matches_recomputation(const ClusterState& state) const;

  // Null if the slice has no contract.
  const SliceCommitments* find_slice(const std::string& name) const;
  // Every switch, and every link that is declared or has a commitment.
  const std::map<CapacityKey, Resource>& get_resources() const { return resources_; }
  const Resource& get_resource(const CapacityKey& key) const;
  uint64_t get_limit(const CapacityKey& key, Limit limit) const;
  // `link`, `gateway` or `switch`.
  std::string_view get_kind(const CapacityKey& key) const;
  // Compares `total` with `limit`, in a sentence that names the resource.
  std::string describe_shortage(const CapacityKey& key, uint64_t total, Limit limit) const;

 private:
  void update_settings(const ClusterState& state);
  void update_switch(const ClusterState& state, const std::string& name);
  void update_slice(const ClusterState& state, const std::string& name);
  void erase_if_unused(const CapacityKey& key);

  bool are_settings_invalid_ = true;
  bool are_all_slices_invalid_ = true;
  std::set<std::string> invalid_switch_names_;
  std::set<std::string> invalid_slice_names_;

  double max_utilization_ = 0;
  std::map<CapacityKey, Resource> resources_;
  std::map<std::string, std::shared_ptr<const SliceCommitments>> slices_;
};

// A switch's name, or FROM->TO.
std::string format_capacity_key(const CapacityKey& key);

}  // namespace zinnia::reconciler
