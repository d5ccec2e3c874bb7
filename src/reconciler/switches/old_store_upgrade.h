#pragma once

#include "reconciler/state/committer.h"

namespace zinnia::reconciler {

// Raises a store whose feature level is below kMinFeatureLevel, once no process runs at that level.
// Until then the controller makes no other decision, so the former release can still return. See
// journal/upgrades-from-level-4.md.
class OldStoreUpgrade {
 public:
  OldStoreUpgrade(const ClusterState& state, Committer& committer)
      : state_(state), committer_(committer) {}

  bool is_pending() const { return state_.get_feature_level() < kMinFeatureLevel; }
  // `controller_levels` has the highest feature level of each live controller.
  void run_step(Time now, const std::map<std::string, FeatureLevel>& controller_levels);
  // FAILED_PRECONDITION while a process of an earlier release prevents the upgrade.
  absl::Status check_processes() const;

 private:
  const ClusterState& state_;
  Committer& committer_;
  // The role and the name of such a process in the last step, or empty.
  std::string old_process_;
  Time old_process_seen_at_ = Time::min();
};

}  // namespace zinnia::reconciler
