#include "cli/operation_runner.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "base/clock.h"
#include "cli/format.h"
#include "cli/views.h"
#include "config/scalar_text.h"
#include "spec/request_text.h"

namespace zinnia::cli {
namespace {

using Operation = proto::OperationView;

constexpr int kProgressBarWidth = 20;
// Just after a drain, the answering controller may still have an outdated report of a switch.
constexpr Duration kOutdatedReportTimeout = 10s;

bool is_unsafe_after_drain(const Operation& operation) {
  return operation.request().has_drain() && operation.state() == Operation::STATE_SUCCEEDED &&
         !operation.blockers().empty();
}

std::string format_route(const proto::MoveView& move) {
  if (move.has_resharding()) {
    return fmt::format("{}: {} {}", format_vswitch_path(move.slice(), move.vswitch()),
                       get_move_kind(move), describe_shard_change(move));
  }
  if (!move.reason().empty() && !move.is_attachment()) {
    return fmt::format("{}: {} [{}] -> {} [{}]", format_vswitch_path(move.slice(), move.vswitch()),
                       move.source(), join_names(move.former_backups()), move.target(),
                       join_names(move.backups()));
  }
  return fmt::format("{}: {} -> {}", format_vswitch_path(move.slice(), move.vswitch()),
                     move.source(), move.target());
}

std::string format_detail(const std::string& detail) {
  return detail.empty() ? "" : " (" + detail + ")";
}

void show_operation_progress(const Operation& operation, Console& console) {
  std::map<proto::MoveView::State, int> state_counts;
  // The sum of all moves.
  proto::MoveView total;
  for (const proto::MoveView& move : operation.moves()) {
    ++state_counts[move.state()];
    total.set_entries_copied(total.entries_copied() + move.entries_copied());
    total.set_entries_total(total.entries_total() + move.entries_total());
  }
  std::vector<std::string> states;
  states.reserve(state_counts.size());
  for (const auto& [state, count] : state_counts) {
    states.push_back(fmt::format("{} {}", count, format_enum(state)));
  }
  if (operation.pending_move_count() != 0) {
    states.push_back(fmt::format("{} pending", operation.pending_move_count()));
  }
  std::string phase = absl::StrJoin(states, ", ") + format_detail(operation.detail());
  const bool is_planned = operation.request().kind_case() > proto::OperationRequest::kMove &&
                          find_reshard_request(operation.request()) == nullptr;
  if (operation.moves_size() == 1 && !is_planned) {
    const proto::MoveView& move = operation.moves(0);
    phase = fmt::format("{} {}{}", format_route(move), format_enum(move.state()),
                        format_detail(move.detail()));
  }
  std::string bar(kProgressBarWidth, '.');
  if (is_planned) {
    const int committed_count = state_counts[proto::MoveView::STATE_COMMITTED];
    const uint32_t move_count = operation.moves_size() + operation.pending_move_count();
    std::fill_n(bar.begin(), committed_count * kProgressBarWidth / std::max(move_count, 1U), '#');
    console.show_progress(
        "moves", fmt::format("[{}] {}{}", bar, phase,
                             operation.blockers().empty()
                                 ? ""
                                 : fmt::format("; {} blockers, first: {}",
                                               operation.blockers_size(), operation.blockers(0))));
    return;
  }
  if (total.entries_total() != 0) {
    // The table can grow during the copy, so entries_copied can exceed entries_total.
    const uint64_t copied_count = std::min(total.entries_copied(), total.entries_total());
    std::fill_n(bar.begin(), copied_count * kProgressBarWidth / total.entries_total(), '#');
  }
  console.show_progress(
      phase, fmt::format("[{}] {} entries  {}", bar, format_copy_progress(total), phase));
}

void print_result(const Operation& operation, Console& console) {
  const bool is_plan = operation.state() == Operation::STATE_PLANNED;
  for (const proto::MoveView& move : operation.moves()) {
    std::string outcome = format_enum(move.state());
    if (is_plan) {
      outcome = move.is_attachment() ? "would move"
                                     : fmt::format("would copy {} entries", move.entries_total());
    } else if (move.state() == proto::MoveView::STATE_COMMITTED) {
      outcome += " in " + format_move_duration(move);
      outcome +=
          move.is_attachment() ? "" : fmt::format(", {} entries copied", move.entries_copied());
    }
    console.print_line(fmt::format("{} {}{}", format_route(move), outcome,
                                   format_detail(is_plan ? move.reason() : move.detail())));
  }
  if (is_plan && operation.estimated_duration_s() > 0) {
    console.print_line(fmt::format("estimate: {} {} {} in {}", operation.moves_size(),
                                   operation.moves_size() == 1 ? "move copies" : "moves copy",
                                   format_bytes(operation.estimated_bytes()),
                                   format_seconds(operation.estimated_duration_s())));
  }
  print_fleet_outcome(operation, console);
  console.print_line(
      (is_plan ? "dry run: nothing was changed"
               : fmt::format("operation {} {}", operation.id(), format_enum(operation.state()))) +
      format_detail(operation.detail()));
}

}  // namespace

void add_wait_options(CLI::App& command, WaitOptions& options) {
  CLI::Option* no_wait = command.add_flag("--no-wait", options.no_wait,
                                          "Return once the controller has accepted the request");
  command.add_flag("--wait")
      ->description("Wait for the operation to end (the default)")
      ->excludes(no_wait);
  add_duration_option(command, "--timeout", options.timeout,
                      "Time to wait; 0 means no limit. The operation continues after a timeout");
}

void add_operation_options(CLI::App& command, OperationOptions& options) {
  add_wait_options(command, options.wait);
  command.add_flag("--dry-run", options.dry_run, "Check and print the plan, and change nothing");
  add_integer_option(command, "--copy-bytes-per-s", options.copy_bytes_per_s, 1, UINT64_MAX,
                     "Limit on the rate of each state copy");
  command.add_option("--idempotency-key", *options.request.mutable_idempotency_key(),
                     "A repeated command with the same key returns the first one's operation");
}

void add_drain_options(CLI::App& command, proto::DrainRequest& request) {
  command.add_flag_callback(
      "--allow-degraded", [&request] { request.set_allow_degraded(true); },
      "Let a vswitch go down to one backup, or give up its site_diversity, if it has to");
  command.add_flag_callback(
      "--allow-overload", [&request] { request.set_allow_overload(true); },
      "Proceed although the measured CPU load does not fit on the remaining switches");
  command.add_flag_callback(
      "--allow-unverified", [&request] { request.set_allow_unverified(true); },
      "Move a floating address whose remote endpoint sends no frame and answers no ping, and move "
      "between sites without a proof of room beside other slices");
}

absl::Status follow_operation(Operation& operation, const WaitOptions& options, ApiClient& client,
                              Console& console) {
  Time unsafe_since = kNever;
  const auto check_done = [&]() -> absl::StatusOr<bool> {
    absl::StatusOr<Operation> reply = client.get_operation(operation.id());
    if (!reply.ok()) {
      return reply.status();
    }
    operation = *std::move(reply);
    if (is_unsafe_after_drain(operation)) {
      unsafe_since = std::min(unsafe_since, read_clock());
      return read_clock() - unsafe_since > kOutdatedReportTimeout;
    }
    if (operation.state() != Operation::STATE_RUNNING) {
      return true;
    }
    show_operation_progress(operation, console);
    return false;
  };
  absl::Status status;
  if (!options.no_wait && (operation.state() == Operation::STATE_RUNNING ||
                           operation.state() == Operation::STATE_UNSPECIFIED)) {
    status = poll_until(check_done, options.timeout, console);
  }
  if (!status.ok() && operation.state() == Operation::STATE_UNSPECIFIED) {
    return absl::IsDeadlineExceeded(status)
               ? absl::DeadlineExceededError(std::string(status.message()) +
                                             ": no controller with a quorum answered")
               : status;
  }
  if (!console.print_if_structured(operation)) {
    print_result(operation, console);
  }
  if (absl::IsDeadlineExceeded(status)) {
    return absl::DeadlineExceededError(fmt::format(
        "{0}; operation {1} continues: see `zinnia describe operation {1}` or `zinnia cancel {1}`",
        std::string(status.message()), operation.id()));
  }
  return status;
}

absl::Status wait_for_success(Operation& operation, const WaitOptions& options, ApiClient& client,
                              Console& console) {
  absl::Status status = follow_operation(operation, options, client, console);
  if (operation.state() == Operation::STATE_FAILED ||
      operation.state() == Operation::STATE_CANCELLED) {
    status.Update(absl::AbortedError(fmt::format("operation {} did not complete: {}{}",
                                                 operation.id(), format_enum(operation.state()),
                                                 format_detail(operation.detail()))));
  }
  if (is_unsafe_after_drain(operation)) {
    status.Update(absl::FailedPreconditionError(operation.detail()));
  }
  return status;
}

absl::Status run_operation(const OperationOptions& options, ApiClient& client, Console& console) {
  proto::OperationRequest request = options.request;
  request.set_dry_run(options.dry_run);
  request.set_copy_bytes_per_s(options.copy_bytes_per_s);
  absl::StatusOr<Operation> operation = client.start_operation(request);
  if (!operation.ok()) {
    return operation.status();
  }
  if (!options.wait.no_wait && operation->state() == Operation::STATE_RUNNING) {
    console.print_note(
        fmt::format("operation {0} started; Ctrl-C leaves it running, `zinnia cancel {0}` stops it",
                    operation->id()));
  }
  absl::Status status = wait_for_success(*operation, options.wait, client, console);
  if (options.dry_run && request.has_drain() && !operation->blockers().empty()) {
    status.Update(absl::FailedPreconditionError("the drain would fail: " + operation->blockers(0)));
  }
  return status;
}

}  // namespace zinnia::cli
