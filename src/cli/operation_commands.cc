// `move`, `split`, `merge` and `cancel`.
#include <fmt/core.h>

#include "cli/operation_runner.h"
#include "shard/steering.h"

namespace zinnia::cli {
namespace {

struct MoveOptions {
  OperationOptions operation;
  std::vector<std::string> backups;
};

struct ReshardOptions {
  OperationOptions operation;
  uint64_t shard_count = 0;
};

struct CancelOptions {
  uint64_t id = 0;
  WaitOptions wait;
};

// `id` is an operation's, or that of the only move of an operation.
absl::StatusOr<proto::OperationView> find_operation(uint64_t id, ApiClient& client) {
  absl::StatusOr<proto::OperationView> operation = client.get_operation(id);
  if (!absl::IsNotFound(operation.status())) {
    return operation;
  }
  const absl::StatusOr<proto::MoveView> move = client.get_move(id);
  if (!move.ok()) {
    return absl::IsNotFound(move.status()) ? operation.status() : move.status();
  }
  if (move->operation_id() == 0) {
    return absl::FailedPreconditionError(
        fmt::format("move {} was started by the controller and belongs to no operation", id));
  }
  operation = client.get_operation(move->operation_id());
  if (operation.ok() && operation->moves_size() + operation->pending_move_count() > 1) {
    return absl::FailedPreconditionError(fmt::format(
        "move {0} is one of {1} in operation {2}; `zinnia cancel {2}` cancels them all", id,
        operation->moves_size() + operation->pending_move_count(), operation->id()));
  }
  return operation;
}

absl::Status run_cancel(const CancelOptions& options, ApiClient& client, Console& console) {
  absl::StatusOr<proto::OperationView> operation = find_operation(options.id, client);
  if (operation.ok()) {
    operation = client.cancel_operation(operation->id());
  }
  if (!operation.ok()) {
    return operation.status();
  }
  absl::Status status = follow_operation(*operation, options.wait, client, console);
  if (operation->state() == proto::OperationView::STATE_SUCCEEDED) {
    status.Update(absl::FailedPreconditionError(
        fmt::format("operation {} committed before it could be cancelled{}", operation->id(),
                    operation->request().kind_case() > proto::OperationRequest::kMove
                        ? ""
                        : "; `zinnia move` reverses it")));
  }
  for (const proto::MoveView& move : operation->moves()) {
    if (operation->state() != proto::OperationView::STATE_RUNNING && move.reason() == "rollback" &&
        move.state() != proto::MoveView::STATE_COMMITTED) {
      status.Update(absl::AbortedError(
          fmt::format("operation {} was not reversed: {}", operation->id(), operation->detail())));
    }
  }
  return status;
}

void add_move_command(CommandTable& commands) {
  const auto options = std::make_shared<MoveOptions>();
  proto::MoveRequest* request = options->operation.request.mutable_move();
  const auto run_move = [options, request](ApiClient& client, Console& console) {
    request->mutable_backups()->Assign(options->backups.begin(), options->backups.end());
    return run_operation(options->operation, client, console);
  };
  CLI::App& move = commands.add_command(
      "move", "Move a slice, a vswitch or an attachment to another switch while traffic flows",
      {run_move});
  add_vswitch_argument(move, *request->mutable_slice(), *request->mutable_vswitch());
  move.get_option("slice")->description("A slice, or one of its vswitches, shards or attachments");
  move.add_option("--to", *request->mutable_to(), "The new primary or gateway")
      ->type_name("SWITCH")
      ->required()
      ->check(make_name_validator());
  move.add_option("--backups", options->backups, "The new backups (default: chosen for you)")
      ->type_name("SWITCH,SWITCH")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(make_name_validator());
  move.add_flag_callback(
      "--allow-unverified", [request] { request->set_allow_unverified(true); },
      "Move a floating address whose remote endpoint sends no frame and answers no ping, and move "
      "between sites without a proof of room beside other slices");
  add_operation_options(move, options->operation);
}

void add_reshard_command(CommandTable& commands, bool is_merge) {
  const auto options = std::make_shared<ReshardOptions>();
  proto::ReshardRequest* request = is_merge ? options->operation.request.mutable_merge()
                                            : options->operation.request.mutable_split();
  const auto run_reshard = [options, request](ApiClient& client, Console& console) {
    request->set_shards(options->shard_count);
    return run_operation(options->operation, client, console);
  };
  CLI::App& command =
      commands.add_command(is_merge ? "merge" : "split",
                           is_merge ? "Remove shards from a vswitch while traffic flows"
                                    : "Add shards to a vswitch while traffic flows",
                           {run_reshard});
  add_vswitch_argument(command, *request->mutable_slice(), *request->mutable_vswitch());
  command.get_option("slice")->description("A vswitch with `sharding`, or a slice that has one");
  add_integer_option(
      command, "--shards", options->shard_count, 1, kMaxShardCount,
      fmt::format("The resulting number of shards (default: one {})", is_merge ? "fewer" : "more"));
  add_operation_options(command, options->operation);
}

void add_cancel_command(CommandTable& commands) {
  const auto options = std::make_shared<CancelOptions>();
  CLI::App& cancel =
      commands.add_command("cancel", "Cancel the moves of an operation that have not committed",
                           {bind_options(run_cancel, options)});
  add_integer_option(cancel, "id", options->id, 1, UINT64_MAX, "An operation's or a move's ID")
      ->required();
  add_wait_options(cancel, options->wait);
}

}  // namespace

void add_operation_commands(CommandTable& commands) {
  add_move_command(commands);
  add_reshard_command(commands, false);
  add_reshard_command(commands, true);
  add_cancel_command(commands);
}

}  // namespace zinnia::cli
