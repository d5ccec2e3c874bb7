#pragma once

// The planner's settings with their defaults.

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// What a thread sustains with many thin tenants, beside their backups. Its packet capacity holds
// only for large batches. See journal/contracts.md.
inline constexpr uint64_t kDefaultCommittablePackets = 400'000;

proto::PlannerSettings apply_default_settings(const proto::PlannerSettings& overrides);
// With defaults applied.
proto::PlannerSettings get_settings(const StoreCache& store);

}  // namespace zinnia::reconciler
