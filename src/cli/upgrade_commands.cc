// `upgrade status` and `upgrade finalize`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

std::vector<Row> build_rows(
    const google::protobuf::RepeatedPtrField<proto::UpgradeStatus::Process>& processes) {
  std::vector<Row> rows{{"NAME", "CONNECTED", "VERSION", "MAX-LEVEL"}};
  for (const auto& process : processes) {
    rows.push_back({process.name(), format_bool(process.connected()), process.version(),
                    process.max_level() != 0 ? std::to_string(process.max_level()) : ""});
  }
  return rows;
}

std::string describe_finalization(const proto::UpgradeStatus& status) {
  if (status.active_level() >= status.target_level()) {
    return "done";
  }
  return status.blockers().empty() ? "ready; `zinnia upgrade finalize` ends rollbacks" : "blocked";
}

void print_status(const proto::UpgradeStatus& status, Console& console) {
  console.print_table({{"Active level:", std::to_string(status.active_level())},
                       {"Target level:", std::to_string(status.target_level())},
                       {"Finalization:", describe_finalization(status)}});
  console.print_section("Controllers", build_rows(status.controllers()));
  console.print_section("Switches", build_rows(status.switches()));
  if (!status.blockers().empty()) {
    console.print_text("\nBlockers:\n");
  }
  for (const std::string& blocker : status.blockers()) {
    console.print_line("  " + blocker);
  }
}

// Controllers before 0.3.0 do not have the routes.
absl::Status explain_error(const absl::Status& status) {
  return absl::IsNotFound(status)
             ? absl::FailedPreconditionError(
                   "the controller that answered supports only feature level 2: upgrade every "
                   "controller, or pass an upgraded one in --endpoints")
             : status;
}

absl::Status run_status(ApiClient& client, Console& console) {
  return explain_error(console.print_reply(client.get_upgrade_status(), print_status));
}

absl::Status run_finalize(ApiClient& client, Console& console) {
  return explain_error(
      console.print_reply(client.finalize_upgrade(), [](const auto& status, Console& output) {
        output.print_line(fmt::format("feature level {} is active", status.active_level()));
      }));
}

}  // namespace

void add_upgrade_commands(CommandTable& commands) {
  CLI::App& group = commands.add_group("upgrade", "Show or raise the cluster's feature level");
  commands.add_command("status", "Show which feature levels the controllers and switches support",
                       {run_status}, &group);
  commands.add_command("finalize",
                       "Activate the highest feature level; earlier programs then cannot return",
                       {run_finalize}, &group);
}

}  // namespace zinnia::cli
