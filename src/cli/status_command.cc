// `status`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

void print_status(const proto::ClusterStatus& status, Console& console) {
  const auto build_count_row = [&](const char* label, const std::string& text) {
    return Row{label, status.is_loading_store() ? "unknown" : text};
  };
  console.print_table(
      {{"Answered by:", status.controller()},
       {"Quorum:", format_bool(status.quorum())},
       build_count_row("Switches:",
                       fmt::format("{} of {} connected", status.connected_switch_count(),
                                   status.switch_count())),
       build_count_row("Slices:", std::to_string(status.slice_count())),
       build_count_row("Vswitches:",
                       fmt::format("{} of {} protected", status.protected_vswitch_count(),
                                   status.vswitch_count())),
       build_count_row("Active moves:", std::to_string(status.active_move_count())),
       build_count_row("Feature level:",
                       status.feature_level() != 0 ? std::to_string(status.feature_level()) : "")});
  std::vector<Row> controllers{{"NAME", "REACHABLE", "STORE-LEADER", "VERSION"}};
  for (const auto& controller : status.controllers()) {
    controllers.push_back({controller.name(), format_bool(controller.reachable()),
                           format_bool(controller.store_leader()), controller.version()});
  }
  console.print_section("Controllers", controllers);
  if (!status.problems().empty()) {
    console.print_text("\nProblems:\n");
  }
  for (const std::string& problem : status.problems()) {
    console.print_line("  " + problem);
  }
}

absl::Status run_status(ApiClient& client, Console& console) {
  const absl::StatusOr<proto::ClusterStatus> reply = client.get_status();
  absl::Status status = console.print_reply(reply, print_status);
  if (status.ok() && !reply->quorum()) {
    return absl::UnavailableError(
        fmt::format("controller {} has no quorum, so it refuses changes and its view may be stale",
                    reply->controller()));
  }
  return status;
}

}  // namespace

void add_status_command(CommandTable& commands) {
  commands.add_command("status", "Show the health of the cluster", {run_status});
}

}  // namespace zinnia::cli
