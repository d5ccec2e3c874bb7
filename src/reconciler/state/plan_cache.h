#pragma once

// The state of plans that are computed outside the event loop. See plan_operation().

#include <map>

#include "reconciler/interface.h"

namespace zinnia::reconciler {

struct PlanJob;

struct PlanQueue {
  size_t max_inline_size = 0;
  std::vector<BackgroundJob>& output;
  // Lets tasks share a plan that is being computed. The keys are those of PlanCache.
  std::map<std::string, std::shared_ptr<PlanJob>> running_jobs{};
};

// The plans that one task or request has asked for since it last decided.
using PlanCache = std::map<std::string, std::shared_ptr<PlanJob>>;

}  // namespace zinnia::reconciler
