// `validate`, `apply` and `delete`.
#include <fmt/core.h>
#include <google/protobuf/util/message_differencer.h>

#include <set>

#include "cli/commands.h"
#include "cli/polling.h"
#include "cli/slice_check.h"
#include "cli/slice_files.h"
#include "cli/slice_health.h"
#include "config/scalar_text.h"
#include "config/yaml_message.h"
#include "spec/slice_defaults.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli {
namespace {

struct SliceOptions {
  std::vector<std::string> paths;
  std::vector<std::string> names;
  bool dry_run = false;
  bool wait = false;
  bool allows_packet_loss = false;
  bool if_exists = false;
  Duration timeout = kDefaultWaitTimeout;
};

absl::Status run_validate(const SliceOptions& options, ApiClient& /*client*/, Console& console) {
  const auto documents = load_slice_files(options.paths);
  if (!documents.ok()) {
    return documents.status();
  }
  proto::ValidateOutput output;
  for (const SliceDocument& document : *documents) {
    proto::SliceSpec& slice = *output.add_slices() = document.spec;
    apply_defaults(slice);
    if (console.get_format() == OutputFormat::kTable) {
      console.print_line(fmt::format("slice/{} is valid", slice.name()));
    } else if (console.get_format() == OutputFormat::kYaml) {
      // One document per slice, so that the output is itself a slice file.
      console.print_line("---");
      console.print_if_structured(slice);
    }
  }
  if (console.get_format() == OutputFormat::kJson) {
    console.print_if_structured(output);
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ApplyReply> send_slice(const proto::SliceSpec& spec,
                                             const SliceOptions& options, ApiClient& client) {
  if (!options.dry_run) {
    return client.apply_slice(spec, /*dry_run=*/false, options.allows_packet_loss);
  }
  const absl::StatusOr<SliceCheck> check = check_slice(client, spec, options.allows_packet_loss);
  return check.ok() ? absl::StatusOr<proto::ApplyReply>(check->reply) : check.status();
}

// Sends `documents` in order, and stops at the first that the controller does not accept.
absl::Status send_slices(const std::vector<SliceDocument>& documents, const SliceOptions& options,
                         ApiClient& client, proto::ApplyOutput& output) {
  for (const SliceDocument& document : documents) {
    absl::StatusOr<proto::ApplyReply> reply = send_slice(document.spec, options, client);
    if (!reply.ok()) {
      return absl::IsUnavailable(reply.status()) ? reply.status()
                                                 : document.source.locate_error(reply.status());
    }
    reply->mutable_slice()->set_name(document.spec.name());
    *output.add_results() = *std::move(reply);
  }
  return absl::OkStatus();
}

// A restore can lose a confirmed write. `current` may also be a later update's.
absl::Status check_update_kept(const proto::SliceView& applied, const proto::SliceView& current) {
  const bool has_other_spec =
      applied.has_spec() && current.generation() == applied.generation() &&
      !google::protobuf::util::MessageDifferencer::Equivalent(current.spec(), applied.spec());
  if (current.id() != applied.id() || has_other_spec) {
    return absl::AbortedError(fmt::format(
        "slice {} no longer has the applied specification, as after a restore; apply it again",
        applied.name()));
  }
  return absl::OkStatus();
}

// Updates the slices in `output` until each has been protected with its applied specification.
absl::Status wait_for_slices(proto::ApplyOutput& output, Duration timeout, ApiClient& client,
                             Console& console) {
  const proto::ApplyOutput applied_output = output;
  int index = 0;
  std::string cause;
  const auto check_done = [&]() -> absl::StatusOr<bool> {
    for (; index < output.results_size(); ++index) {
      const proto::SliceView& applied = applied_output.results(index).slice();
      proto::SliceView& slice = *output.mutable_results(index)->mutable_slice();
      absl::StatusOr<proto::SliceView> reply = client.get_slice(slice.name());
      if (!reply.ok()) {
        return reply.status();
      }
      slice = *std::move(reply);
      if (absl::Status status = check_update_kept(applied, slice); !status.ok()) {
        return status;
      }
      // The controller that answers may also lag behind the one that took the update.
      const bool is_outdated = slice.generation() < applied.generation();
      if (is_outdated || !is_slice_protected(slice)) {
        cause = is_outdated ? fmt::format(
                                  "slice/{} has generation {} instead of the applied {}; "
                                  "after a restore, apply it again",
                                  slice.name(), slice.generation(), applied.generation())
                            : describe_health(slice);
        console.show_progress(cause, cause);
        return false;
      }
      cause.clear();
      print_unconfirmed_standbys(slice, console);
    }
    return true;
  };
  absl::Status status = poll_controllers_until(check_done, timeout, client, console);
  if (absl::IsDeadlineExceeded(status)) {
    return absl::DeadlineExceededError(
        fmt::format("{}: {}", std::string(status.message()),
                    cause.empty() ? describe_health(output.results(index).slice()) : cause));
  }
  return status;
}

absl::Status run_apply(const SliceOptions& options, ApiClient& client, Console& console) {
  const auto documents = load_slice_files(options.paths);
  if (!documents.ok()) {
    return documents.status();
  }
  // The controller applies one slice atomically. Several are first checked against the cluster.
  if (documents->size() > 1 && !options.dry_run) {
    proto::ApplyOutput plan;
    if (absl::Status status = send_slices(
            *documents, {.dry_run = true, .allows_packet_loss = options.allows_packet_loss}, client,
            plan);
        !status.ok()) {
      return status;
    }
  }
  proto::ApplyOutput output;
  absl::Status status = send_slices(*documents, options, client, output);
  if (console.get_format() == OutputFormat::kTable) {
    for (const proto::ApplyReply& reply : output.results()) {
      console.print_line(fmt::format("slice/{} {}{}", reply.slice().name(),
                                     format_enum(reply.outcome()),
                                     options.dry_run ? " (dry run)" : ""));
      for (const std::string& name : reply.discarded_functions()) {
        console.print_line(fmt::format("  {} the flow state of {}, which is removed or renamed",
                                       options.dry_run ? "would discard" : "discarded", name));
      }
    }
  }
  if (status.ok() && options.wait) {
    status = wait_for_slices(output, options.timeout, client, console);
  }
  if (!output.results().empty()) {
    console.print_if_structured(output);
  }
  return status;
}

bool selects_switches(const SliceOptions& options) {
  return !options.names.empty() && (options.names[0] == "switch" || options.names[0] == "switches");
}

absl::StatusOr<std::set<std::string>> collect_names(const SliceOptions& options) {
  if (selects_switches(options) && !options.paths.empty()) {
    return absl::InvalidArgumentError("--file names slices, not switches");
  }
  if (options.names.empty() == options.paths.empty()) {
    return absl::InvalidArgumentError("expected either slice names or -f FILE");
  }
  const auto documents = read_slice_files(options.paths);
  if (!documents.ok()) {
    return documents.status();
  }
  // `delete slice NAME` reads like `get slice NAME`; the noun must not be taken for a name.
  const bool has_noun =
      selects_switches(options) ||
      (!options.names.empty() && (options.names[0] == "slice" || options.names[0] == "slices"));
  std::set<std::string> names(options.names.begin() + (has_noun ? 1 : 0), options.names.end());
  for (const SliceDocument& document : *documents) {
    names.insert(document.spec.name());
  }
  if (names.empty()) {
    return absl::InvalidArgumentError(fmt::format("expected a name after \"{}\"",
                                                  selects_switches(options) ? "switch" : "slice"));
  }
  return names;
}

absl::Status delete_switch(ApiClient& client, const std::string& name, bool is_dry_run) {
  proto::OperationRequest request;
  request.set_delete_switch(name);
  request.set_dry_run(is_dry_run);
  return client.start_operation(request).status();
}

absl::Status run_delete(const SliceOptions& options, ApiClient& client, Console& console) {
  const auto names = collect_names(options);
  if (!names.ok()) {
    return names.status();
  }
  const bool is_switch = selects_switches(options);
  // A misspelled name must stop the command before it deletes the others.
  if (names->size() > 1 && !options.if_exists) {
    for (const std::string& name : *names) {
      if (absl::Status status =
              is_switch ? delete_switch(client, name, true) : client.get_slice(name).status();
          !status.ok()) {
        return status;
      }
    }
  }
  proto::DeleteOutput output;
  absl::Status status;
  for (const std::string& name : *names) {
    const absl::Status result =
        is_switch ? delete_switch(client, name, false) : client.delete_slice(name);
    if (!result.ok() && !(options.if_exists && absl::IsNotFound(result))) {
      status = result;
      break;
    }
    *(result.ok() ? output.add_deleted() : output.add_absent()) = name;
    if (console.get_format() == OutputFormat::kTable) {
      console.print_line(fmt::format("{}/{} {}", is_switch ? "switch" : "slice", name,
                                     result.ok() ? "deleted" : "does not exist"));
    }
  }
  if (status.ok() || !output.deleted().empty()) {
    console.print_if_structured(output);
  }
  return status;
}

CLI::Option* add_file_option(CLI::App& command, SliceOptions& options) {
  return command
      .add_option("-f,--file", options.paths, "Slice files or directories; - is standard input")
      ->type_name("FILE");
}

}  // namespace

void add_slice_commands(CommandTable& commands) {
  const auto options = std::make_shared<SliceOptions>();

  CLI::App& validate =
      commands.add_command("validate", "Check slice files without a cluster",
                           {bind_options(run_validate, options), /*needs_endpoints=*/false});
  add_file_option(validate, *options)->required();

  CLI::App& apply = commands.add_command("apply", "Create or update the slices in files",
                                         {bind_options(run_apply, options)});
  add_file_option(apply, *options)->required();
  CLI::Option* dry_run = apply.add_flag("--dry-run", options->dry_run,
                                        "Check against the cluster, and change nothing");
  apply.add_flag("--wait", options->wait, "Wait until every slice is protected")->excludes(dry_run);
  apply.add_flag("--allow-packet-loss", options->allows_packet_loss,
                 "Do not wait for the packets in a link that the update ends");
  add_duration_option(apply, "--timeout", options->timeout, "Limit for --wait; 0 means none");

  CLI::App& remove =
      commands.add_command("delete", "Delete slices and their flow state, or stopped switches",
                           {bind_options(run_delete, options)});
  remove
      .add_option("names", options->names,
                  "Slice names, optionally after the word `slice`; or `switch` and switch names")
      ->check(make_name_validator());
  add_file_option(remove, *options);
  remove.add_flag("--if-exists", options->if_exists, "Succeed if a slice does not exist");
}

}  // namespace zinnia::cli
