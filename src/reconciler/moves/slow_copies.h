#pragma once

// Keeps one slow machine from setting the end of a drain or a consolidation. See
// journal/slow-copies.md.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Starts the MoveView.detail of such an abort.
inline constexpr std::string_view kSlowCopyDetailPrefix = "its copy is too slow";

// When this replica first saw each move copying, by move ID.
using CopyStartTimes = std::map<uint64_t, Time>;

// Aborts each move of `operation` that would finish much sooner if it started again at the speed of
// the committed ones. The next plan gives it another target and source. That happens at most once
// for each vswitch.
void abort_slow_copies(Step& step, const proto::OperationRecord& operation,
                       CopyStartTimes& start_times);

}  // namespace zinnia::reconciler
