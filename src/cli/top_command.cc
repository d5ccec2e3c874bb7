// `top`.
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "cli/commands.h"
#include "cli/format.h"
#include "config/scalar_text.h"

namespace zinnia::cli {
namespace {

struct TopOptions {
  std::string sort_key = "packets";
  uint64_t limit = 10;
  Duration interval = 0s;
};

// Keeps the `limit` rows with the highest load, by name among equals.
template <typename Rows, typename GetLoad>
void select_rows(Rows& rows, uint64_t limit, GetLoad get_load) {
  std::sort(rows.pointer_begin(), rows.pointer_end(), [&](const auto* left, const auto* right) {
    return std::forward_as_tuple(get_load(*right), left->name()) <
           std::forward_as_tuple(get_load(*left), right->name());
  });
  while (std::cmp_greater(rows.size(), limit)) {
    rows.RemoveLast();
  }
}

absl::StatusOr<proto::TopOutput> read_loads(const TopOptions& options, ApiClient& client) {
  const auto switches = client.list_switches();
  const auto slices = switches.ok() ? client.list_slices() : switches.status();
  if (!slices.ok()) {
    return slices.status();
  }
  proto::TopOutput output;
  for (const proto::SwitchView& view : switches->switches()) {
    if (view.connected()) {
      proto::TopOutput::Switch& row = *output.add_switches();
      row.set_name(view.name());
      row.set_site(view.site());
      row.set_cpu_utilization(view.cpu_utilization());
      row.set_packets_per_s(view.packets_per_s());
      row.set_flow_count(view.flow_count());
      row.set_memory_bytes(view.memory_bytes());
      row.set_primary_count(view.primaries_size());
      row.set_backup_count(view.backups_size());
      row.set_remote_replica_count(view.remote_replicas_size());
    }
  }
  for (const proto::SliceView& slice : slices->slices()) {
    const auto add_row = [&](const proto::VSwitchView& view) {
      proto::TopOutput::VSwitch& row = *output.add_vswitches();
      row.set_name(format_vswitch_path(slice.name(), view.name()));
      row.set_primary(view.primary());
      row.set_health(format_enum(view.health()));
      row.set_packets_per_s(view.packets_per_s());
      row.set_flow_count(view.flow_count());
      row.set_state_bytes(view.state_bytes());
      row.set_is_load_incomplete(view.is_load_incomplete());
    };
    for (const proto::VSwitchView& view : slice.vswitches()) {
      add_row(view);
      std::ranges::for_each(view.shards(), add_row);
    }
  }
  const auto get_load = [&](const auto& row) {
    return options.sort_key == "flows" ? static_cast<double>(row.flow_count())
                                       : row.packets_per_s();
  };
  select_rows(*output.mutable_vswitches(), options.limit, get_load);
  select_rows(*output.mutable_switches(), options.limit, [&](const auto& row) {
    return options.sort_key == "cpu" ? row.cpu_utilization() : get_load(row);
  });
  return output;
}

void print_loads(const proto::TopOutput& output, Console& console) {
  std::vector<Row> rows{
      {"SWITCH", "SITE", "CPU", "PACKETS/S", "FLOWS", "MEMORY", "PRIMARIES", "BACKUPS"}};
  for (const proto::TopOutput::Switch& row : output.switches()) {
    rows.push_back({row.name(), row.site(), fmt::format("{:.0f}%", row.cpu_utilization() * 100),
                    format_count(row.packets_per_s()),
                    format_count(static_cast<double>(row.flow_count())),
                    format_bytes(row.memory_bytes()), std::to_string(row.primary_count()),
                    format_backup_count(row.backup_count(), row.remote_replica_count())});
  }
  console.print_table(rows);
  console.print_line("");
  rows = {{"VSWITCH", "PRIMARY", "HEALTH", "PACKETS/S", "FLOWS", "STATE"}};
  for (const proto::TopOutput::VSwitch& row : output.vswitches()) {
    rows.push_back(
        {row.name(), row.primary(), row.health(),
         format_load(format_count(row.packets_per_s()), row.is_load_incomplete()),
         format_load(format_count(static_cast<double>(row.flow_count())), row.is_load_incomplete()),
         format_load(format_bytes(row.state_bytes()), row.is_load_incomplete())});
  }
  console.print_table(rows);
}

absl::Status run_top(const TopOptions& options, ApiClient& client, Console& console) {
  if (options.interval == Duration::zero()) {
    return console.print_reply(read_loads(options, client), print_loads);
  }
  while (true) {
    const absl::StatusOr<proto::TopOutput> output = read_loads(options, client);
    if (!output.ok()) {
      return output.status();
    }
    console.print_record(*output, "--- " + format_time(read_unix_time() / 1.0s));
    if (console.get_format() == OutputFormat::kTable) {
      print_loads(*output, console);
    }
    if (absl::Status status = console.flush_output(); !console.is_output_open()) {
      return status;
    }
    std::this_thread::sleep_for(options.interval);
  }
}

}  // namespace

void add_top_command(CommandTable& commands) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = commands.add_command("top", "List the busiest switches and vswitches",
                                           {bind_options(run_top, options)});
  command.add_option("--sort", options->sort_key, "Order; with cpu, vswitches go by packets")
      ->check(CLI::IsMember({"packets", "flows", "cpu"}))
      ->capture_default_str();
  add_integer_option(command, "--limit", options->limit, 1, 1'000'000, "Rows in each table")
      ->default_str(std::to_string(options->limit));
  add_duration_option(command, "--interval", options->interval,
                      "Repeat at this interval until interrupted; 0 prints once");
}

}  // namespace zinnia::cli
