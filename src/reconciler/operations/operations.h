#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Validates and plans `request`, whose idempotency key is set, and queues its moves. Returns the
// operation's ID, which for a repeated key is that of the first request.
absl::StatusOr<uint64_t> create_operation(Step& step, const proto::OperationRequest& request,
                                          std::span<const std::string> excluded_sites = {});
// `id` names an operation or one of its moves. Returns the operation's ID.
absl::StatusOr<uint64_t> cancel_operation(Step& step, uint64_t id);

// Once every move has finished, records the result or queues the rollback.
void reconcile_operation(Step& step, const proto::OperationRecord& operation);
// How many of the oldest finished operations and repairs are due for deletion.
size_t count_excess_history(const StoreCache& store, size_t history_limit);
// Deletes the oldest finished operations and repairs beyond `history_limit`.
void trim_history(Step& step, size_t history_limit);

}  // namespace zinnia::reconciler
