// `cordon`, `uncordon`, `drain`, `rebalance`, `consolidate`, `spread` and `settings`.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "cli/operation_runner.h"
#include "config/yaml_message.h"

namespace zinnia::cli {
namespace {

using Options = std::shared_ptr<OperationOptions>;

void add_selector_options(CLI::App& command, proto::SwitchSelector& selector, bool has_standby) {
  CLI::App& group = *command.add_option_group("Switches")->require_option(1);
  group.add_option("switch", *selector.mutable_name(), "One switch")->type_name("SWITCH");
  group.add_option("--machine", *selector.mutable_machine(), "Every switch of a machine")
      ->type_name("MACHINE");
  group.add_option("--rack", *selector.mutable_rack(), "Every switch of a rack")
      ->type_name("[SITE/]RACK");
  group.add_option("--site", *selector.mutable_site(), "Every switch of a site")->type_name("SITE");
  if (has_standby) {
    group.add_flag_callback(
        "--standby", [&selector] { selector.set_standby(true); },
        "Every switch that a consolidation has put on standby or cordoned");
  }
}

CLI::App& add_operation_command(CommandTable& commands, const std::string& name,
                                const std::string& description, const Options& options) {
  return commands.add_command(name, description, {bind_options(run_operation, options)});
}

void add_cordon_commands(CommandTable& commands) {
  const auto cordon = std::make_shared<OperationOptions>();
  add_selector_options(
      add_operation_command(commands, "cordon", "Keep new replicas off switches", cordon),
      *cordon->request.mutable_cordon(), false);
  const auto uncordon = std::make_shared<OperationOptions>();
  add_selector_options(
      add_operation_command(commands, "uncordon",
                            "Return cordoned, drained or standby switches to service", uncordon),
      *uncordon->request.mutable_uncordon(), true);
}

void add_drain_command(CommandTable& commands) {
  const auto options = std::make_shared<OperationOptions>();
  proto::DrainRequest* request = options->request.mutable_drain();
  CLI::App& drain = add_operation_command(
      commands, "drain", "Cordon switches and empty them until they are safe to stop", options);
  add_selector_options(drain, *request->mutable_of(), false);
  drain
      .add_option_function<std::vector<std::string>>(
          "--to-sites",
          [request](const std::vector<std::string>& sites) {
            request->mutable_to_sites()->Assign(sites.begin(), sites.end());
          },
          "With --site: the sites that take its vswitches and attachments, whatever their `site`")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("SITE,...");
  add_drain_options(drain, *request);
  drain.add_flag_callback(
      "--allow-packet-loss", [request] { request->set_allow_packet_loss(true); },
      "Take the attachments and lanes of a gateway that no controller reaches, such as a revoked "
      "one, and lose the packets inside it");
  add_operation_options(drain, *options);
}

template <typename Request>
void add_optimization_command(CommandTable& commands, const std::string& name,
                              const std::string& description,
                              Request* (proto::OperationRequest::*select_kind)()) {
  const auto options = std::make_shared<OperationOptions>();
  Request* request = (options->request.*select_kind)();
  CLI::App& command = add_operation_command(commands, name, description, options);
  command.add_option("--site", *request->mutable_site(), "Only this site (default: all)")
      ->type_name("SITE");
  if constexpr (std::is_same_v<Request, proto::ConsolidateRequest>) {
    command.add_flag_callback(
        "--cordon", [request] { request->set_cordon(true); },
        "Cordon the emptied switches, so that they are safe to stop");
  }
  if (options->request.has_rebalance()) {
    command.add_flag_callback(
        "--primaries-only", [options] { options->request.set_primaries_only(true); },
        "Only even out the packet load by exchanging the roles of primaries and backups");
  }
  add_operation_options(command, *options);
}

// Each assignment is one line of a YAML mapping, which gives it the syntax and errors of files.
absl::Status parse_assignment(const std::string& text, proto::PlannerSettings& settings) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  if (parts.size() != 2) {
    return absl::InvalidArgumentError(fmt::format("expected NAME=VALUE, got \"{}\"", text));
  }
  if (text == "rebalance_interval_s=off") {
    settings.set_rebalance_interval_s(0);
    return absl::OkStatus();
  }
  proto::PlannerSettings change;
  const auto lines = parse_yaml_message(
      fmt::format("{}: {}", parts[0], parts[1].empty() ? "''" : parts[1]), "setting", change);
  settings.MergeFrom(change);
  return lines.status();
}

absl::Status run_settings(const std::vector<std::string>& assignments, ApiClient& client,
                          Console& console) {
  proto::OperationRequest request;
  for (const std::string& assignment : assignments) {
    if (absl::Status status = parse_assignment(assignment, *request.mutable_configure());
        !status.ok()) {
      return status;
    }
  }
  if (request.has_configure()) {
    if (const auto operation = client.start_operation(request); !operation.ok()) {
      return operation.status();
    }
  }
  return console.print_reply(client.get_settings(),
                             [](const proto::PlannerSettings& settings, Console& output) {
                               output.print_text(format_yaml_message(settings));
                             });
}

}  // namespace

void add_fleet_commands(CommandTable& commands) {
  add_cordon_commands(commands);
  add_drain_command(commands);
  add_optimization_command(commands, "rebalance",
                           "Return displaced replicas and relieve hot switches",
                           &proto::OperationRequest::mutable_rebalance);
  add_optimization_command(commands, "consolidate",
                           "Pack peak load onto the fewest switches and put the others on standby",
                           &proto::OperationRequest::mutable_consolidate);
  add_optimization_command(commands, "spread", "Take switches off standby and even the load",
                           &proto::OperationRequest::mutable_spread);
  const auto assignments = std::make_shared<std::vector<std::string>>();
  commands
      .add_command("settings", "Show or change the planner's limits and schedules",
                   {bind_options(run_settings, assignments)})
      .add_option("assignments", *assignments, "Settings to change")
      ->type_name("NAME=VALUE");
}

}  // namespace zinnia::cli
