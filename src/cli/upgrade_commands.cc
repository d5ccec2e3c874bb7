// `upgrade status` and `upgrade finalize`.
#include <fmt/format.h>

#include <algorithm>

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

void print_upgrade_status(const proto::UpgradeStatus& status, Console& console) {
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

// A controller of an earlier release takes its own highest level for the target.
absl::StatusOr<proto::UpgradeStatus> correct_target(absl::StatusOr<proto::UpgradeStatus> status) {
  if (!status.ok()) {
    return status;
  }
  const uint32_t answered_level = status->target_level();
  for (const auto* processes : {&status->controllers(), &status->switches()}) {
    for (const proto::UpgradeStatus::Process& process : *processes) {
      status->set_target_level(std::max(status->target_level(), process.max_level()));
    }
  }
  if (status->target_level() != answered_level) {
    status->add_blockers(fmt::format(
        "the controller that answered supports feature levels up to {}; upgrade every controller",
        answered_level));
  }
  return status;
}

absl::Status check_blockers(const proto::UpgradeStatus& status) {
  return status.blockers().empty()
             ? absl::OkStatus()
             : absl::FailedPreconditionError(fmt::format("cannot activate feature level {}: {}",
                                                         status.target_level(),
                                                         fmt::join(status.blockers(), "; ")));
}

absl::Status run_upgrade_status(ApiClient& client, Console& console) {
  return console.print_reply(correct_target(client.get_upgrade_status()), print_upgrade_status);
}

absl::Status run_finalize(ApiClient& client, Console& console) {
  // Such a controller would irreversibly activate its own level.
  const absl::StatusOr<proto::UpgradeStatus> answer = client.get_upgrade_status();
  absl::StatusOr<proto::UpgradeStatus> status = correct_target(answer);
  if (status.ok() && status->target_level() == answer->target_level()) {
    status = correct_target(client.finalize_upgrade());
  }
  if (absl::Status error = status.ok() ? check_blockers(*status) : status.status(); !error.ok()) {
    return error;
  }
  return console.print_reply(status, [](const auto& reply, Console& output) {
    output.print_line(fmt::format("feature level {} is active", reply.active_level()));
  });
}

}  // namespace

void add_upgrade_commands(CommandTable& commands) {
  CLI::App& group = commands.add_group("upgrade", "Show or raise the cluster's feature level");
  commands.add_command("status", "Show which feature levels the controllers and switches support",
                       {run_upgrade_status}, &group);
  commands.add_command("finalize",
                       "Activate the highest feature level; earlier programs then cannot return",
                       {run_finalize}, &group);
}

}  // namespace zinnia::cli
