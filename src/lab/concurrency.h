#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

namespace zinnia::lab {

// The most API requests that one phase of a run sends concurrently.
inline constexpr size_t kMaxRequestCount = 8;

// Calls `run_task` for each index below `task_count`, in ascending order, on `thread_count`
// threads. Returns the first error, after which no further task starts.
absl::Status run_concurrently(size_t task_count, size_t thread_count,
                              absl::FunctionRef<absl::Status(size_t index)> run_task);

}  // namespace zinnia::lab
