// `rollout`.
#include <csignal>

#include "cli/operation_runner.h"
#include "cli/rollout/rollout.h"

namespace zinnia::cli {
namespace {

constexpr uint64_t kMaxParallelCount = 1024;

volatile std::sig_atomic_t has_signal = 0;

// The next signal ends the process.
void handle_signal(int /*signal*/) {
  has_signal = 1;
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
}

absl::Status run_command(const RolloutOptions& options, ApiClient& client, Console& console) {
  std::signal(SIGINT, handle_signal);
  std::signal(SIGTERM, handle_signal);
  return run_rollout(options, client, console, [] { return has_signal != 0; });
}

std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value must not be empty" : "";
}

void add_list_option(CLI::App& command, const std::string& name, const std::string& type_name,
                     std::vector<std::string>& values, const std::string& description) {
  command.add_option(name, values, description)
      ->type_name(type_name)
      ->delimiter(',')
      ->check(check_not_empty);
}

}  // namespace

void add_rollout_command(CommandTable& commands) {
  const auto options = std::make_shared<RolloutOptions>();
  CLI::App& command = commands.add_command(
      "rollout", "Drain machines in turn, and run a command that upgrades or reboots each",
      {bind_options(run_command, options)});
  command
      .add_option(
          "--exec", options->command,
          "Shell command that restarts the processes of $ZINNIA_MACHINE; it also gets ZINNIA_SITE, "
          "ZINNIA_CONTROLLERS, ZINNIA_SWITCHES and ZINNIA_GATEWAYS")
      ->type_name("COMMAND")
      ->check(check_not_empty)
      ->required();
  CLI::App& group = *command.add_option_group("Machines")->require_option(1);
  add_list_option(group, "--site", "SITE", options->sites,
                  "Every machine with a switch in these sites");
  add_list_option(group, "--machine", "MACHINE", options->machines, "These machines");
  group.add_flag("--all", options->selects_all,
                 "Every machine, starting with those of the controllers");
  add_list_option(command, "--exclude", "MACHINE", options->excluded_machines,
                  "Omit these machines, also if an earlier rollout has left them unfinished");
  add_list_option(command, "--controller-machines", "CONTROLLER[=MACHINE]",
                  options->controller_machines,
                  "Where each controller runs; several sites at once need it, unless each is named "
                  "after a machine with a switch");
  add_integer_option(command, "--parallel", options->max_parallel_count, 1, kMaxParallelCount,
                     "Sites to work on at once, with one machine in each")
      ->default_str(std::to_string(options->max_parallel_count));
  add_duration_option(command, "--timeout", options->timeout,
                      "Time to wait for each step of a machine; 0 means no limit");
  command.add_flag("--dry-run", options->dry_run, "Check and print the plan, and change nothing");
  command
      .add_option("--name", options->name,
                  "Identifies the rollout to resume, with its selection (default: the command)")
      ->type_name("NAME");
  command.add_flag("--from-start", options->is_from_start,
                   "Repeat the machines that an unfinished run has done");
  command.add_flag(
      "--take-over", options->takes_over,
      "Assume that no other rollout is running, although one on another host has not ended");
  command.add_flag("--restart-optional", options->is_restart_optional,
                   "Do not wait for processes to restart; the command must finish every restart "
                   "before it exits");
  command.add_flag("--gateways-in-place", options->restarts_gateways_in_place,
                   "Do not drain machines whose switches are all gateways; the command must "
                   "restart them in place");
  command.add_flag(
      "--allow-quorum-loss", options->allows_quorum_loss,
      "Include a machine without which the controllers have no majority, as with one controller");
  add_drain_options(command, options->drain);
}

}  // namespace zinnia::cli
