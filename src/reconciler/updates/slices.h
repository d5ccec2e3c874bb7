#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// `request` is valid and has defaults applied. An error names the field path where there is one.
absl::StatusOr<proto::ApplyReply::Outcome> apply_slice(Step& step, const proto::SliceSpec& request,
                                                       const ReconcilerOptions& options);
absl::Status delete_slice(Step& step, const std::string& name);

// Returns VSWITCH/FUNCTION for each running function that `spec` does not continue.
std::vector<std::string> list_discarded_functions(const Step& step, const proto::SliceSpec& spec);

}  // namespace zinnia::reconciler
