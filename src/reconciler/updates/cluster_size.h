#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Refuses the write of slice `name` in `step` if it enlarges the cluster beyond the limits in
// `options`. A cluster that already exceeds a limit accepts every change that adds nothing to it.
absl::Status check_cluster_size(const Step& step, const std::string& name,
                                const ReconcilerOptions& options);

}  // namespace zinnia::reconciler
