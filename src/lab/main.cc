#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <optional>

#include "config/json_message.h"
#include "lab/html_report.h"
#include "lab/interactive.h"
#include "lab/rate_search.h"
#include "lab/report.h"
#include "lab/runner.h"
#include "lab/scenario_json.h"
#include "lab/split_traffic.h"
#include "lab/status_macros.h"
#include "lab/wait.h"

namespace zinnia::lab {
namespace {

constexpr int kErrorExitCode = 2;
constexpr int kInterruptExitCode = 130;

struct RunOptions {
  std::string report_path;
  std::string html_path;
  std::optional<uint64_t> seed;
  bool keep_logs = false;
};

// An empty `path` writes nothing.
absl::Status write_report(const std::string& path, const std::string& text) {
  const bool is_written = path.empty() || (std::ofstream(path) << text << std::flush);
  return is_written ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path);
}

absl::Status reject_overwrite(const std::string& output_path,
                              const std::vector<std::string>& input_paths) {
  for (const std::string& path : input_paths) {
    if (std::error_code error; std::filesystem::equivalent(path, output_path, error)) {
      return absl::InvalidArgumentError("the output would overwrite the input file " + path);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> check_files(const std::vector<std::string>& paths,
                                 const std::vector<NamedWindow>& windows,
                                 const std::vector<TenantWindow>& tenant_windows,
                                 const std::string& report_path, bool is_partial) {
  ZINNIA_RETURN_IF_ERROR(reject_overwrite(report_path, paths));
  ZINNIA_ASSIGN_OR_RETURN(proto::TrafficResults results, load_result_files(paths, is_partial));
  if (!windows.empty()) {
    ZINNIA_ASSIGN_OR_RETURN(const std::string table,
                            format_window_delays(results, windows, tenant_windows));
    std::cout << table << "\n";
  }
  const proto::Report report = check_results(std::move(results));
  std::cout << format_report(report);
  ZINNIA_RETURN_IF_ERROR(
      write_report(report_path, format_json_message(report, JsonLayout::kIndented)));
  return has_passed(report);
}

absl::Status generate_traffic(const GeneratorOptions& options) {
  ZINNIA_RETURN_IF_ERROR(reject_overwrite(options.output_path, options.traffic_paths));
  return run_generator(options);
}

CLI::App* add_generate_command(CLI::App& app, GeneratorOptions& options) {
  CLI::App* command =
      app.add_subcommand("generate", "Send and receive one side's traffic through attachments");
  command->add_option("FILE", options.traffic_paths, "Traffic files")->required();
  command
      ->add_option_function<std::string>(
          "--side", [&options](const std::string& side) { options.is_server = side == "servers"; },
          "The end of each path that this process runs")
      ->check(CLI::IsMember({"clients", "servers"}))
      ->required();
  command->add_option("--start-time", options.start_time_s, "Unix time, the same on both sides")
      ->required();
  command->add_option("--setup-s", options.setup_s, "Time for connecting and opening the flows")
      ->check(CLI::Range(3, 3600))
      ->capture_default_str();
  command->add_option("--duration-s", options.duration_s, "Duration of the traffic")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  command->add_option("--idle-timeout-s", options.idle_timeout_s, "Silence that ends each phase")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command->add_option("--seed", options.seed, "Seed of the traffic")->capture_default_str();
  command->add_option("--output", options.output_path, "File for `check`")->required();
  return command;
}

absl::StatusOr<bool> print_scenario(const std::string& path, bool is_expanded) {
  ZINNIA_ASSIGN_OR_RETURN(const Scenario scenario, load_scenario(path));
  std::cout << (is_expanded ? format_scenario_json(scenario)
                            : format_json_message(scenario.file, JsonLayout::kIndented));
  return true;
}

// Returns whether the run passed.
absl::StatusOr<bool> run_file(const std::filesystem::path& program,
                              const std::string& scenario_path, const RunOptions& options) {
  ZINNIA_ASSIGN_OR_RETURN(const Scenario scenario, load_scenario(scenario_path));
  // Written first, so that a bad path shows at once and no earlier run's report can be mistaken.
  std::error_code error;
  for (const std::string& path : {options.report_path, options.html_path}) {
    if (std::filesystem::equivalent(scenario_path, path, error)) {
      return absl::InvalidArgumentError("the report would overwrite the scenario file");
    }
    ZINNIA_RETURN_IF_ERROR(write_report(path, ""));
  }
  std::vector<std::string> delay_plots;
  ZINNIA_ASSIGN_OR_RETURN(const std::filesystem::path log_directory, create_log_directory());
  const auto run_once = [&](const Scenario& trial) {
    std::string& delay_plot = delay_plots.emplace_back();
    return run_scenario(trial, {program.parent_path(), log_directory},
                        options.seed.value_or(scenario.file.seed()),
                        options.html_path.empty() ? nullptr : &delay_plot);
  };
  const proto::Report report =
      scenario.file.has_search() ? search_rate(scenario, run_once) : run_once(scenario);
  std::cout << "\n" << format_report(report);
  if (options.keep_logs || !(has_passed(report) || is_interrupted())) {
    std::cout << "Logs are kept in " << log_directory.string() << "\n";
  } else {
    std::filesystem::remove_all(log_directory, error);
  }
  ZINNIA_RETURN_IF_ERROR(
      write_report(options.report_path, format_json_message(report, JsonLayout::kIndented)));
  const auto trial =
      static_cast<size_t>(report.has_search() ? report.search().reported_trial() : 1);
  ZINNIA_RETURN_IF_ERROR(
      write_report(options.html_path, format_html_report(report, delay_plots.at(trial - 1))));
  return has_passed(report);
}

int run_command(int argc, char** argv) {
  CLI::App app("Runs Zinnia clusters on this machine and checks their promises under load.",
               "zinnia-lab");
  app.set_version_flag("--version", ZINNIA_VERSION);
  app.require_subcommand(1);
  std::string scenario_path;
  RunOptions options;
  bool foreground = false;
  CLI::App* run =
      app.add_subcommand("run", "Run a scenario; exit 0 only if it is valid and breaks no promise");
  run->add_option("FILE", scenario_path, "Scenario file")->required();
  run->add_option("--seed", options.seed, "Seed of the traffic and of the choice of targets");
  run->add_option("--report", options.report_path, "Write the measurements to this JSON file");
  run->add_option("--html", options.html_path, "Write a page with the verdict and a plot of delay");
  run->add_flag("--keep-logs", options.keep_logs, "Keep the daemons' logs after a run that passes");
  CLI::App* validate = app.add_subcommand(
      "validate", "Check a scenario file and print it as JSON, without running it");
  validate->add_option("FILE", scenario_path, "Scenario file")->required();
  CLI::App* up =
      app.add_subcommand("up", "Start a scenario's cluster and slices for use with `zinnia`");
  up->add_option("FILE", scenario_path, "Scenario file")->required();
  up->add_flag("--foreground", foreground, "Keep running until interrupted");
  app.add_subcommand("down", "Stop the cluster that `up` started");
  CLI::App* expand =
      app.add_subcommand("expand", "Print a scenario's switches and tenants as JSON");
  expand->add_option("FILE", scenario_path, "Scenario file")->required();
  GeneratorOptions generator_options;
  const CLI::App* generate = add_generate_command(app, generator_options);
  std::vector<std::string> result_paths;
  CLI::App* check = app.add_subcommand("check", "Join the outputs of `generate` into a verdict");
  check->add_option("FILE", result_paths, "Outputs of both sides")->required();
  check->add_option("--report", options.report_path, "Write the measurements to this JSON file");
  bool is_partial = false;
  check->add_flag("--partial", is_partial, "Omit the tenants whose files lack a side");
  std::vector<NamedWindow> windows;
  check
      ->add_option("--window", windows,
                   "Print the delay between two times, in seconds from --start-time. The first "
                   "window is the baseline of the excess delay")
      ->type_name("NAME BEGIN END")
      ->allow_extra_args(false);
  std::vector<TenantWindow> tenant_windows;
  check
      ->add_option("--tenant-window", tenant_windows,
                   "Print one tenant's largest excess delay between two such times")
      ->type_name("ID BEGIN END")
      ->allow_extra_args(false)
      ->needs("--window");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kErrorExitCode;
  }

  install_interrupt_handler();
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  absl::StatusOr<bool> passed = true;
  if (run->parsed()) {
    passed = run_file(program, scenario_path, options);
  } else if (validate->parsed() || expand->parsed()) {
    passed = print_scenario(scenario_path, expand->parsed());
  } else if (check->parsed()) {
    passed = check_files(result_paths, windows, tenant_windows, options.report_path, is_partial);
  } else if (const absl::Status status = generate->parsed() ? generate_traffic(generator_options)
                                         : !up->parsed()    ? stop_background_lab()
                                         : foreground
                                             ? serve_lab(program, scenario_path)
                                             : start_background_lab(program, scenario_path);
             !status.ok()) {
    passed = status;
  }
  if (passed.value_or(false)) {
    return EXIT_SUCCESS;
  }
  if (!passed.ok()) {
    std::cerr << "zinnia-lab: " << passed.status().message() << "\n";
  }
  if (is_interrupted()) {
    return kInterruptExitCode;
  }
  return passed.ok() ? EXIT_FAILURE : kErrorExitCode;
}

}  // namespace
}  // namespace zinnia::lab

int main(int argc, char** argv) {
  try {
    return zinnia::lab::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "zinnia-lab: " << error.what() << "\n";
    return zinnia::lab::kErrorExitCode;
  }
}
