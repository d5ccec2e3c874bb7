#pragma once

#include "reconciler/state/slice_records.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Compiles a valid `spec` with defaults applied. Endpoints and functions keep the IDs that they
// have in `previous` under the same name, and a link keeps its ID while both its ends stay the
// same. A configuration's version rises only if the configuration changes. `previous` is empty for
// a new slice.
CompiledSlice compile_slice(Step& step, const proto::SliceSpec& spec,
                            const proto::SliceRecord& previous, const ReconcilerOptions& options);

}  // namespace zinnia::reconciler
