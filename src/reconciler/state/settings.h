#pragma once

// The planner's settings with their defaults.

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

proto::PlannerSettings apply_default_settings(const proto::PlannerSettings& overrides);
// With defaults applied.
proto::PlannerSettings get_settings(const StoreCache& store);

}  // namespace zinnia::reconciler
