#include "cli/program.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/arguments.h"
#include "base/suggestion.h"
#include "cli/commands.h"
#include "cli/endpoints.h"

namespace zinnia::cli {
namespace {

ExitCode get_exit_code(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return kExitSuccess;
    case absl::StatusCode::kInvalidArgument:
      return kExitInvalidInput;
    case absl::StatusCode::kNotFound:
      return kExitNotFound;
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kResourceExhausted:
    case absl::StatusCode::kPermissionDenied:
    case absl::StatusCode::kUnauthenticated:
      return kExitRefused;
    case absl::StatusCode::kUnavailable:
      return kExitUnavailable;
    case absl::StatusCode::kDeadlineExceeded:
      return kExitTimeout;
    default:
      return kExitFailure;
  }
}

// Returns the innermost subcommand on the command line, and sets `path` to its full name.
const CLI::App* find_selected_command(const CLI::App& app, std::string& path) {
  const CLI::App* command = &app;
  path = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  return command;
}

absl::Status describe_usage_error(const CLI::App& app, const std::string& cause) {
  std::string path;
  const CLI::App* command = find_selected_command(app, path);
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  const std::vector<std::string> extra_arguments = app.remaining(true);
  if (!names.empty() && !extra_arguments.empty() && !extra_arguments.front().starts_with('-')) {
    return absl::InvalidArgumentError(fmt::format("unknown command \"{} {}\"; {}", path,
                                                  extra_arguments.front(),
                                                  suggest_name(extra_arguments.front(), names)));
  }
  return absl::InvalidArgumentError(fmt::format("{}; see `{} --help`", cause, path));
}

void add_commands(CommandTable& commands) {
  add_status_command(commands);
  add_slice_commands(commands);
  add_diff_command(commands);
  add_export_command(commands);
  add_get_commands(commands);
  add_operation_commands(commands);
  add_fleet_commands(commands);
  add_wait_commands(commands);
  add_flows_command(commands);
  add_mappings_command(commands);
  add_program_commands(commands);
  add_events_command(commands);
  add_top_command(commands);
  add_trace_command(commands);
  add_capture_command(commands);
  add_recovery_commands(commands);
  add_upgrade_commands(commands);
  add_rollout_command(commands);
  add_security_commands(commands);
  add_schema_command(commands);
  add_completion_command(commands);
}

absl::Status run_command(std::vector<std::string> arguments, const std::string& version,
                         Console& console) {
  CLI::App app("Controls a Zinnia fabric through its controllers' API.", "zinnia");
  app.fallthrough()->require_subcommand(0, 1)->set_version_flag("--version", "zinnia " + version);
  std::optional<std::string> endpoints;
  app.add_option_function<std::string>(
         "--endpoints", [&endpoints](const std::string& value) { endpoints = value; },
         "Controller API addresses (default: $ZINNIA_ENDPOINTS, then the configuration file)")
      ->type_name("HOST:PORT,...");
  std::string config_path;
  app.add_option("--config", config_path,
                 "The cluster's configuration file (default: $ZINNIA_CONFIG)")
      ->type_name("FILE");
  TlsFlags tls_flags;
  add_tls_flags(app, tls_flags);
  std::string format = "table";
  app.add_option("-o,--output", format, "Output format")
      ->check(CLI::IsMember({"table", "json", "yaml"}));
  ApiClientOptions options;
  add_duration_option(app, "--request-timeout", options.request_timeout,
                      "Time to wait for one controller's reply");
  add_duration_option(app, "--retry-timeout", options.retry_timeout,
                      "Time to keep trying while every controller is unavailable");

  CommandTable commands(app);
  add_commands(commands);

  try {
    std::ranges::reverse(arguments);
    app.parse(arguments);
  } catch (const CLI::Success& request) {
    std::ostringstream text;
    app.exit(request, text, text);
    console.print_text(text.str());
    return absl::OkStatus();
  } catch (const CLI::ParseError& error) {
    return describe_usage_error(app, error.what());
  }
  std::string path;
  const CLI::App* command = find_selected_command(app, path);
  if (command == &app) {
    console.print_text(app.help());
    return absl::InvalidArgumentError("a command is required");
  }
  console.set_format(format == "json"   ? OutputFormat::kJson
                     : format == "yaml" ? OutputFormat::kYaml
                                        : OutputFormat::kTable);
  const CommandTable::Entry& entry = commands.get_entry(command);
  if (entry.needs_endpoints) {
    auto resolved_endpoints = resolve_endpoints(endpoints, config_path);
    if (!resolved_endpoints.ok()) {
      return resolved_endpoints.status();
    }
    options.endpoints = *std::move(resolved_endpoints);
    auto tls = resolve_tls_identity(tls_flags, config_path);
    if (!tls.ok()) {
      return tls.status();
    }
    options.tls = *std::move(tls);
  }
  ApiClient client(options);
  return entry.handler(client, console);
}

}  // namespace

ExitCode run_program(std::vector<std::string> arguments, const std::string& version,
                     Console& console) {
  absl::Status status = check_arguments("zinnia", arguments);
  try {
    if (status.ok()) {
      status = run_command(std::move(arguments), version, console);
    }
  } catch (const std::exception& error) {
    status = absl::InternalError(error.what());
  }
  status.Update(console.flush_output());
  if (!status.ok()) {
    console.print_note("error: " + std::string(status.message()));
  }
  return status.ok() && console.has_differences() ? kExitDifferences : get_exit_code(status);
}

}  // namespace zinnia::cli
