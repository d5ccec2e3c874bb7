// `get sites`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

using Pool = proto::SiteView::Pool;

std::string format_status(const proto::SiteView& site) {
  if (!site.evacuated_to().empty()) {
    return "evacuated to " + join_names(site.evacuated_to());
  }
  return site.cordoned() ? "cordoned" : "in service";
}

// The usable switches, the headroom, and the headroom after the largest failure.
Row format_pool(const Pool& pool) {
  const auto format_headroom = [](bool is_known, double headroom) {
    return is_known ? fmt::format("{:.0f}%", 100 * headroom) : "none";
  };
  if (pool.switch_count() == 0) {
    return {"0", "", ""};
  }
  return {fmt::format("{}/{}", pool.usable_switch_count(), pool.switch_count()),
          format_headroom(pool.has_headroom(), pool.headroom()),
          pool.largest_failure().empty()
              ? ""
              : fmt::format("{} ({})",
                            format_headroom(pool.has_headroom_after_failure(),
                                            pool.headroom_after_failure()),
                            pool.largest_failure())};
}

void print_sites(const proto::SiteList& list, Console& console) {
  if (list.sites().empty()) {
    console.print_note("There are no sites.");
    return;
  }
  std::vector<Row> rows{{"NAME", "STATUS", "RACKS", "PRIMARIES", "ATTACHMENTS", "SWITCHES",
                         "HEADROOM", "AFTER-FAILURE", "GATEWAYS", "GW-HEADROOM",
                         "GW-AFTER-FAILURE"}};
  for (const proto::SiteView& site : list.sites()) {
    rows.push_back({site.name(), format_status(site), std::to_string(site.rack_count()),
                    std::to_string(site.primary_count()), std::to_string(site.attachment_count())});
    for (const Pool* pool : {&site.switches(), &site.gateways()}) {
      std::ranges::move(format_pool(*pool), std::back_inserter(rows.back()));
    }
  }
  console.print_table(rows);
}

absl::Status run_get_sites(ApiClient& client, Console& console) {
  return console.print_reply(client.list_sites(), print_sites);
}

}  // namespace

void add_sites_command(CommandTable& commands, CLI::App& get_group) {
  commands.add_command("sites", "List the sites, with their headroom now and after a failure",
                       {run_get_sites}, &get_group);
}

}  // namespace zinnia::cli
