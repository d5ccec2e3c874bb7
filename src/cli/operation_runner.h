// What every command that starts or cancels an operation shares.
#pragma once

#include "cli/commands.h"
#include "cli/polling.h"

namespace zinnia::cli {

struct WaitOptions {
  bool no_wait = false;
  Duration timeout = kDefaultWaitTimeout;
};

struct OperationOptions {
  // The command sets the request's kind.
  proto::OperationRequest request;
  bool dry_run = false;
  uint64_t copy_bytes_per_s = 0;
  WaitOptions wait;
};

// Adds --no-wait and --timeout.
void add_wait_options(CLI::App& command, WaitOptions& options);
// Adds those, --dry-run, --copy-bytes-per-s and --idempotency-key.
void add_operation_options(CLI::App& command, OperationOptions& options);
// Adds --allow-degraded, --allow-overload and --allow-unverified.
void add_drain_options(CLI::App& command, proto::DrainRequest& request);

// Shows progress and updates `operation` until it ends, unless `options.no_wait` is set. Then
// prints it, also after a timeout. An operation that failed is not an error here. `operation` may
// consist of only its ID.
absl::Status follow_operation(proto::OperationView& operation, const WaitOptions& options,
                              ApiClient& client, Console& console);

// Like follow_operation(), but returns ABORTED if `operation` failed or was cancelled, and
// FAILED_PRECONDITION if it is a drain whose switches are not safe to stop.
absl::Status wait_for_success(proto::OperationView& operation, const WaitOptions& options,
                              ApiClient& client, Console& console);

// Starts an operation and calls wait_for_success().
absl::Status run_operation(const OperationOptions& options, ApiClient& client, Console& console);

}  // namespace zinnia::cli
