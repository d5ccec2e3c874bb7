// `get gateway-groups`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

void print_gateway_groups(const proto::GatewayGroupList& list, Console& console) {
  if (list.groups().empty()) {
    console.print_note("There are no gateway groups.");
    return;
  }
  std::vector<Row> rows{{"ADDRESS", "GATEWAY", "ANNOUNCING", "LANES", "IN/S", "OUT/S", "DETAIL"}};
  for (const proto::GatewayGroupView& group : list.groups()) {
    for (const proto::GatewayGroupView::Gateway& gateway : group.gateways()) {
      rows.push_back({group.address(), gateway.name(), format_bool(gateway.is_announcing()),
                      fmt::format("{}/{}", gateway.lane_count(), group.attachments_size()),
                      format_count(gateway.ingress_packets_per_s()),
                      format_count(gateway.egress_packets_per_s()), gateway.detail()});
    }
  }
  console.print_table(rows);
}

absl::Status run_get_gateway_groups(ApiClient& client, Console& console) {
  return console.print_reply(client.list_gateway_groups(), print_gateway_groups);
}

}  // namespace

void add_gateway_groups_command(CommandTable& commands, CLI::App& get_group) {
  commands.add_command("gateway-groups", "List the anycast addresses and their gateways",
                       {run_get_gateway_groups}, &get_group);
}

}  // namespace zinnia::cli
