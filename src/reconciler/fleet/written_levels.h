#pragma once

// Which switches may take replicas after the store has lost a finalized upgrade.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Whether the process has a higher level from another store, which its endpoints make it keep. With
// this store's registration, its next Hello would prove that level.
bool retains_foreign_level(const StoreCache& store, const Session& session);

// Fails while switch `name` retains that level. The peers of a further endpoint might not read it.
absl::Status check_written_level(const ClusterState& state, const std::string& name);

bool has_foreign_registration(const StoreCache& store, const proto::Hello& hello);

}  // namespace zinnia::reconciler
