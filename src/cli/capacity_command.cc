// `get capacity`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

void print_capacity(const proto::CapacityList& list, Console& console) {
  if (list.resources().empty()) {
    console.print_note("No slice has a committed rate, and no link is declared in `site_links`.");
    return;
  }
  std::vector<Row> rows{{"KIND", "NAME", "UNIT", "CAPACITY", "RESERVABLE", "COMMITTED",
                         "AFTER-FAILURE", "SLICES", "STATUS"}};
  const auto format_rate = [](uint64_t rate) { return format_count(static_cast<double>(rate)); };
  for (const proto::CapacityView& view : list.resources()) {
    rows.push_back(
        {view.kind(), view.name(), view.kind() == "link" ? "bits/s" : "packets/s",
         view.capacity() != 0 ? format_rate(view.capacity()) : "undeclared",
         format_rate(view.reservable()), format_rate(view.committed()),
         format_rate(view.committed_after_failure()) +
             (view.largest_failure().empty() ? "" : fmt::format(" ({})", view.largest_failure())),
         std::to_string(view.slices_size()), view.is_at_risk() ? "ContractAtRisk" : "ok"});
  }
  console.print_table(rows);
}

absl::Status run_get_capacity(ApiClient& client, Console& console) {
  return console.print_reply(client.list_capacity(), print_capacity);
}

}  // namespace

void add_capacity_command(CommandTable& commands, CLI::App& get_group) {
  commands.add_command("capacity",
                       "List what contracts reserve of links and switches, now and after a failure",
                       {run_get_capacity}, &get_group);
}

}  // namespace zinnia::cli
