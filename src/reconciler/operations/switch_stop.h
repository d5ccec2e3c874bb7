#pragma once

// The drain that a switch requests before it exits. Its cordon is Hello.is_stopping in the switch's
// record, so it ends with the registration of the next process. Unlike an operator's drain, it
// moves whatever can move, and fails soon if the rest cannot.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

bool is_stop_drain(const proto::OperationRequest& request);

// Cordons and drains switch `name` if it is stopping, and cancels the drain of an ended process.
void reconcile_switch_stop(Step& step, const std::string& name);

// Returns nullopt until the store has the drain of the process.
std::optional<proto::StopProgress> build_stop_progress(const StoreCache& store,
                                                       const proto::Hello& identity);

}  // namespace zinnia::reconciler
