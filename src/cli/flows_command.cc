// `flows`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

constexpr uint64_t kPageSize = 1000;
constexpr uint64_t kMaxFlowCount = 1'000'000;

struct FlowsOptions {
  std::string slice;
  std::string vswitch;
  uint64_t limit = 100;
  uint64_t cursor = 0;
  bool is_stale_allowed = false;
};

std::string format_socket(const std::string& address, uint32_t port) {
  if (port == 0) {
    return address;
  }
  return address.find(':') == std::string::npos ? fmt::format("{}:{}", address, port)
                                                : fmt::format("[{}]:{}", address, port);
}

void print_flows(const proto::FlowList& list, Console& console) {
  if (list.flows().empty()) {
    console.print_note("There are no flows.");
    return;
  }
  std::vector<Row> rows{{"VSWITCH", "FUNCTION", "PROTOCOL", "SOURCE", "DESTINATION", "STATE",
                         "EXPIRES", "PACKETS", "BYTES", "OUTSIDE"}};
  for (const proto::Flow& flow : list.flows()) {
    if (!flow.table().empty()) {
      rows.push_back(
          {flow.vswitch(), flow.function(), "", "", "", "map " + flow.table(), "", "", "", ""});
      continue;
    }
    rows.push_back({flow.vswitch(), flow.function(), flow.protocol(),
                    format_socket(flow.source(), flow.source_port()),
                    format_socket(flow.destination(), flow.destination_port()) +
                        (flow.backend().empty() ? "" : " to " + flow.backend()),
                    flow.state(), format_seconds(flow.expires_in_s()),
                    flow.packets() != 0 ? std::to_string(flow.packets()) : "",
                    flow.bytes() != 0 ? std::to_string(flow.bytes()) : "",
                    format_socket(flow.outside_address(), flow.outside_port())});
  }
  console.print_table(rows);
  if (list.next_cursor() != 0) {
    console.print_note(fmt::format("More flows may follow: raise --limit, or add --cursor {}.",
                                   list.next_cursor()));
  }
}

absl::StatusOr<proto::FlowList> read_flows(const FlowsOptions& options, ApiClient& client) {
  proto::FlowList list;
  list.set_next_cursor(options.cursor);
  // A switch bounds its work per request, so a page can be short or empty before the end.
  do {
    const uint64_t page_size = std::min(kPageSize, options.limit - list.flows_size());
    auto page = client.list_flows(options.slice, options.vswitch, page_size, list.next_cursor(),
                                  options.is_stale_allowed);
    if (!page.ok()) {
      return page;
    }
    list.mutable_flows()->MergeFrom(page->flows());
    list.set_next_cursor(page->next_cursor());
  } while (list.next_cursor() != 0 && std::cmp_less(list.flows_size(), options.limit));
  return list;
}

}  // namespace

void add_flows_command(CommandTable& commands) {
  const auto options = std::make_shared<FlowsOptions>();
  const auto run_flows = [options](ApiClient& client, Console& console) {
    return console.print_reply(read_flows(*options, client), print_flows);
  };
  CLI::App& flows = commands.add_command("flows", "List the flow entries of a slice", {run_flows});
  add_vswitch_argument(flows, options->slice, options->vswitch);
  add_integer_option(flows, "--limit", options->limit, 1, kMaxFlowCount, "Flows to list")
      ->default_str(std::to_string(options->limit));
  add_integer_option(flows, "--cursor", options->cursor, 0, UINT64_MAX,
                     "Continue from the cursor that an earlier listing ended with");
  flows.add_flag("--stale", options->is_stale_allowed,
                 "Accept outdated entries, as from a vswitch without a majority");
}

}  // namespace zinnia::cli
