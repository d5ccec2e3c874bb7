// `recover`, `acknowledge` and `backup`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

void print_site_recovery(const proto::RecoverSiteReply& reply, Console& console) {
  for (const std::string& name : reply.vswitches()) {
    console.print_line(name + " recovers without its missing replicas");
  }
  console.print_line(reply.vswitches().empty() ? "no vswitch waits for a replica in that site"
                                               : "`zinnia status` shows any state loss");
}

absl::Status run_recover(const proto::RecoverRequest& request, ApiClient& client,
                         Console& console) {
  if (request.has_site()) {
    proto::RecoverSiteReply total;
    const absl::Status status = client.recover_site(request, total);
    if ((status.ok() || !total.vswitches().empty()) && !console.print_if_structured(total)) {
      print_site_recovery(total, console);
    }
    return status;
  }
  const absl::Status status = client.force_recovery(request);
  if (status.ok() && !console.print_if_structured(request)) {
    console.print_line(fmt::format(
        "slice {} recovers without its missing replicas; `zinnia status` shows any state loss",
        request.slice()));
  }
  return status;
}

absl::Status run_acknowledge(const proto::AcknowledgeRequest& request, ApiClient& client,
                             Console& console) {
  const absl::Status status = client.acknowledge_state_loss(request);
  if (status.ok() && !console.print_if_structured(request)) {
    console.print_line(format_vswitch_path(request.slice(), request.vswitch()) +
                       " has no unacknowledged state loss");
  }
  return status;
}

absl::Status run_backup(ApiClient& client, Console& console) {
  return console.print_reply(client.write_backup(), [](const auto& reply, Console& output) {
    output.print_line(fmt::format("controller {} wrote {} bytes to {}", reply.controller(),
                                  reply.size_bytes(), reply.path()));
  });
}

}  // namespace

void add_recovery_commands(CommandTable& commands) {
  const auto request = std::make_shared<proto::RecoverRequest>();
  CLI::App& recover = commands.add_command(
      "recover", "Restart unavailable vswitches without their missing replicas",
      {bind_options(run_recover, request)});
  add_vswitch_argument(recover, *request->mutable_slice(), *request->mutable_vswitch());
  recover
      .add_option_function<std::string>(
          "--site", [request](const std::string& site) { request->set_site(site); },
          "Instead of a slice: every vswitch that waits for this lost site")
      ->type_name("SITE")
      ->check(make_name_validator())
      ->excludes(recover.get_option("slice")->required(false));
  recover.parse_complete_callback([request] {
    if (request->slice().empty() && !request->has_site()) {
      throw CLI::RequiredError("slice or --site");
    }
  });
  recover.add_flag_callback(
      "--accept-state-loss", [request] { request->set_accept_state_loss(true); },
      "Required: flow state that only the missing replicas hold is discarded");
  const auto acknowledgement = std::make_shared<proto::AcknowledgeRequest>();
  add_vswitch_argument(
      commands.add_command("acknowledge", "Remove a StateLost report from the status and metrics",
                           {bind_options(run_acknowledge, acknowledgement)}),
      *acknowledgement->mutable_slice(), *acknowledgement->mutable_vswitch());
  commands.add_command("backup", "Write a backup of the store in a controller's data directory",
                       {run_backup});
}

}  // namespace zinnia::cli
