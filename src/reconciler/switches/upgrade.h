#pragma once

// The rules by which the cluster's feature level rises. See journal/feature-levels.md.

#include "reconciler/state/step.h"
#include "zinnia/upgrade.pb.h"

namespace zinnia::reconciler {

FeatureLevel get_max_feature_level(const proto::Hello& hello);

// Refuses a process that writes a level which this program does not read, or that does not read the
// active level.
absl::Status check_switch_levels(const StoreCache& store, const proto::Hello& hello);

// For a step that stores `identity`. If that does not read kMaxFeatureLevel, the step conflicts
// with a concurrent finalization.
void exclude_finalization(Step& step, const proto::Hello& identity);

// Stores the version and the levels of a gateway that has restarted in place as another program.
void record_program_change(Step& step, const std::string& name);

proto::UpgradeStatus build_upgrade_status(const ClusterState& state);

// Activates kMaxFeatureLevel, unless there are `controller_blockers` or switches that do not read
// it.
absl::Status finalize_upgrade(Step& step, const std::vector<std::string>& controller_blockers);

// Repeats a finalization that the store has lost, if a process of switch `name` has seen it.
// Returns whether it did.
bool adopt_feature_level(Step& step, const std::string& name);

}  // namespace zinnia::reconciler
