// `release` and `get reservations`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

absl::Status run_release(const proto::ReleaseRequest& request, ApiClient& client,
                         Console& console) {
  return console.print_reply(
      client.release_addresses(request), [&](const auto& reply, Console& output) {
        const uint32_t count = reply.released_count();
        output.print_line(count == 0 ? fmt::format("slice/{} has no reservation", request.slice())
                                     : fmt::format("slice/{} released {} reservation{}",
                                                   request.slice(), count, count == 1 ? "" : "s"));
      });
}

void print_reservations(const proto::ReservationList& list, Console& console) {
  if (list.reservations().empty()) {
    console.print_note("There are no reservations.");
    return;
  }
  std::vector<Row> rows{{"SLICE", "ATTACHMENT", "ADDRESS", "GATEWAY", "SINCE", "BLOCKER"}};
  for (const proto::ReservationView& view : list.reservations()) {
    rows.push_back({view.slice(), view.attachment(), view.address(), view.gateway(),
                    format_time(view.reserved_at_s()), view.blocker()});
  }
  console.print_table(rows);
}

absl::Status run_get_reservations(ApiClient& client, Console& console) {
  return console.print_reply(client.list_reservations(), print_reservations);
}

}  // namespace

void add_reservation_commands(CommandTable& commands, CLI::App& get_group) {
  const auto request = std::make_shared<proto::ReleaseRequest>();
  CLI::App& release =
      commands.add_command("release", "Let other slices use a slice's former addresses",
                           {bind_options(run_release, request)});
  release.add_option("slice", *request->mutable_slice(), "A deleted or updated slice")
      ->required()
      ->check([](const std::string& name) {
        // The controller reserves the addresses that a restore has lost under that name.
        return name == "_unknown" ? std::string() : make_name_validator()(name);
      });
  release.add_flag_callback(
      "--force", [request] { request->set_force(true); },
      "Proceed past a deleted gateway, whose machine must be off or have rebooted");
  commands.add_command("reservations", "List the addresses that await a release",
                       {run_get_reservations}, &get_group);
}

}  // namespace zinnia::cli
