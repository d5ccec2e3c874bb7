#include "cli/views.h"

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <set>

#include "base/clock.h"
#include "cli/format.h"
#include "config/scalar_text.h"
#include "config/yaml_message.h"
#include "spec/shard_names.h"

namespace zinnia::cli {
namespace {

using std::to_string;

std::string format_connection(const proto::SwitchView& view) {
  return fmt::format("{}{}{}", view.connected() ? "connected" : "disconnected",
                     view.cordoned() ? ",cordoned" : "", view.standby() ? ",standby" : "");
}

// For a figure that `move` lacks.
std::string format_missing_figure(const proto::MoveView& move) {
  constexpr double kMaxTrafficDelayS = 4;
  if (move.finished_at_s() == 0) {
    return "";
  }
  return move.state() == proto::MoveView::STATE_COMMITTED && !move.has_traffic() &&
                 read_unix_time() / 1.0s < move.finished_at_s() + kMaxTrafficDelayS
             ? "pending"
             : "unknown";
}

std::string format_pause(const proto::MoveView& move) {
  if (move.pause_s() != 0) {
    return fmt::format("{:.2f}ms", move.pause_s() * 1000);
  }
  return move.source() == move.target() ? "" : format_missing_figure(move);
}

// `text` describes a part of move.traffic.
std::string format_traffic(const proto::MoveView& move, const std::string& text) {
  return move.has_traffic() ? text : format_missing_figure(move);
}

std::string format_packets(const proto::MoveView& move) {
  const proto::MoveTraffic& traffic = move.traffic();
  return format_traffic(move, fmt::format("{}/{}/{}", traffic.packets_entered(),
                                          traffic.packets_left(), traffic.packets_dropped()));
}

std::string format_slice_drops(const proto::MoveView& move) {
  const std::string drops = format_counters(move.traffic().slice_drops());
  if (move.traffic().slice_drops_incomplete()) {
    return drops.empty() ? "unknown" : "at least " + drops;
  }
  return format_traffic(move, drops.empty() ? "none" : drops);
}

std::string format_cpu(const proto::SwitchView& view) {
  return fmt::format("{:.0f}%", view.cpu_utilization() * 100);
}

std::string format_usage(const std::string& usage, uint64_t capacity,
                         const std::string& capacity_text) {
  return capacity == 0 ? usage : fmt::format("{} of {}", usage, capacity_text);
}

std::string format_age(double unix_time_s) {
  const double now_s = absl::ToDoubleSeconds(absl::Now() - absl::UnixEpoch());
  return unix_time_s == 0 ? "" : format_seconds(now_s - unix_time_s);
}

// Each of `items`, followed by its shards.
template <typename Item>
std::vector<std::reference_wrapper<const Item>> list_with_shards(const Views<Item>& items) {
  std::vector<std::reference_wrapper<const Item>> result;
  for (const Item& item : items) {
    result.emplace_back(item);
    result.insert(result.end(), item.shards().begin(), item.shards().end());
  }
  return result;
}

void print_delay_changes(const proto::OperationView& operation, Console& console) {
  const auto format_rtt = [](bool is_known, double rtt_ms) {
    return is_known ? fmt::format("{:.1f} ms", rtt_ms) : "unknown";
  };
  std::vector<Row> rows{{"SLICE", "NOW", "PLANNED", "ADDED"}};
  for (const proto::DelayChange& change : operation.delay_changes()) {
    rows.push_back({change.slice(), format_rtt(change.has_rtt_ms(), change.rtt_ms()),
                    format_rtt(change.has_planned_rtt_ms(), change.planned_rtt_ms()),
                    format_rtt(change.has_rtt_ms() && change.has_planned_rtt_ms(),
                               change.planned_rtt_ms() - change.rtt_ms())});
  }
  if (rows.size() > 1) {
    console.print_section("Round trip between sites", rows);
    console.print_line("");
  }
}

void print_statistics(const proto::SliceStatistics& statistics, const proto::SliceView& slice,
                      Console& console) {
  std::vector<Row> traffic{
      {"NAME", "SWITCH", "PACKETS-IN", "PACKETS-OUT", "BYTES-IN", "BYTES-OUT", "DROPS"}};
  std::vector<Row> functions{{"VSWITCH", "FUNCTION", "FLOWS", "COUNTERS"}};
  std::vector<Row> backends{
      {"VSWITCH", "SERVICE", "BACKEND", "HEALTH", "FLOWS", "PACKETS", "BYTES"}};
  for (const proto::SliceStatistics::Endpoint& endpoint :
       list_with_shards(statistics.endpoints())) {
    if (!endpoint.has_statistics()) {
      Row row{endpoint.name(), endpoint.switch_name()};
      row.resize(traffic.front().size(), "unknown");
      traffic.push_back(std::move(row));
      continue;
    }
    const proto::EndpointStatistics& counters = endpoint.statistics();
    traffic.push_back({endpoint.name(), endpoint.switch_name(), to_string(counters.packets_in()),
                       to_string(counters.packets_out()), format_bytes(counters.bytes_in()),
                       format_bytes(counters.bytes_out()), format_counters(counters.drops())});
    // Shards answer at different moments, which may be on either side of a transfer.
    const bool is_incomplete = std::ranges::any_of(slice.vswitches(), [&](const auto& view) {
      return view.is_load_incomplete() && view.name() == strip_shard_index(endpoint.name());
    });
    for (const proto::FunctionStatistics& function : counters.functions()) {
      functions.push_back({endpoint.name(), function.name(),
                           format_load(to_string(function.flow_count()), is_incomplete),
                           format_counters(function.counters())});
      for (const proto::BackendStatistics& backend : function.backends()) {
        backends.push_back({endpoint.name(), backend.service(), backend.address(),
                            backend.health() + (backend.draining() ? ", draining" : ""),
                            format_load(to_string(backend.flow_count()), is_incomplete),
                            to_string(backend.packets()), format_bytes(backend.bytes())});
      }
    }
  }
  console.print_section("Traffic", traffic);
  console.print_section("Functions", functions);
  if (backends.size() > 1) {
    console.print_section("Backends", backends);
  }
  const std::string drops = format_counters(statistics.drops());
  console.print_line("");
  if (statistics.drops_incomplete()) {
    console.print_line("Total drops: " +
                       (drops.empty() ? "unknown, none counted" : "at least " + drops));
    console.print_line(
        "This controller may lack the counts of switch processes that have ended or do not "
        "answer.");
  } else {
    console.print_line("Total drops: " + (drops.empty() ? "none" : drops));
  }
  if (!statistics.unreachable_switches().empty()) {
    console.print_line("The counters omit these unreachable switches: " +
                       join_names(statistics.unreachable_switches()));
  }
}

std::string format_source(const proto::MoveView& move) {
  return move.has_resharding() ? format_shard_count(move.resharding().former_shard_count())
                               : move.source();
}

std::string format_target(const proto::MoveView& move) {
  return move.has_resharding() ? format_shard_count(move.resharding().shard_count())
                               : move.target();
}

void print_operation_timing(const proto::OperationView& operation, Console& console) {
  std::vector<Row> rows{{"PHASE", "HALF", "90%", "LAST"}};
  for (const proto::OperationTiming::Phase& phase : operation.timing().phases()) {
    rows.push_back({phase.name(), format_seconds(phase.half_s()), format_seconds(phase.p90_s()),
                    format_seconds(phase.last_s())});
  }
  if (operation.finished_at_s() != 0) {
    rows.push_back(
        {"finished", "-", "-",
         format_seconds(std::max(operation.finished_at_s() - operation.created_at_s(), 0.0))});
  }
  console.print_section("Time since the request", rows);
  rows = {{"MOVE", "NAME", "COMMITTED", "CAUSE"}};
  for (const proto::OperationTiming::LastMove& move : operation.timing().last_moves()) {
    rows.push_back(
        {to_string(move.id()), move.name(), format_seconds(move.committed_s()), move.cause()});
  }
  console.print_section("Last moves", rows);
}

}  // namespace

std::vector<Row> build_rows(const Views<proto::SliceView>& slices) {
  std::vector<Row> rows{
      {"NAME", "HEALTH", "VSWITCHES", "PRIMARIES", "FLOWS", "PACKETS/S", "GENERATION"}};
  for (const proto::SliceView& slice : slices) {
    std::set<std::string> primaries;
    uint64_t flow_count = 0;
    bool is_incomplete = false;
    for (const proto::VSwitchView* shard : list_shard_views(slice)) {
      is_incomplete |= shard->is_load_incomplete();
      primaries.insert(shard->primary());
      flow_count += shard->flow_count();
    }
    rows.push_back({slice.name(), format_enum(slice.health()), to_string(slice.vswitches_size()),
                    primaries.size() > 3 ? fmt::format("{} switches", primaries.size())
                                         : absl::StrJoin(primaries, ","),
                    format_load(format_count(flow_count), is_incomplete),
                    format_count(slice.packets_per_s()), to_string(slice.generation())});
  }
  return rows;
}

std::vector<Row> build_rows(const Views<proto::SwitchView>& switches) {
  std::vector<Row> rows{{"NAME", "STATUS", "SITE", "MACHINE", "GATEWAY", "PRIMARIES", "BACKUPS",
                         "FLOWS", "PACKETS/S", "CPU", "MEMORY", "VERSION", "RACK"}};
  for (const proto::SwitchView& view : switches) {
    rows.push_back({view.name(), format_connection(view), view.site(), view.machine(),
                    format_bool(view.gateway()), to_string(view.primaries_size()),
                    format_backup_count(view.backups_size(), view.remote_replicas_size()),
                    format_count(view.flow_count()), format_count(view.packets_per_s()),
                    format_cpu(view), format_bytes(view.memory_bytes()), view.version(),
                    view.rack()});
  }
  if (std::ranges::all_of(switches, &std::string::empty, &proto::SwitchView::rack)) {
    std::ranges::for_each(rows, [](Row& row) { row.pop_back(); });
  }
  return rows;
}

std::vector<Row> build_rows(const Views<proto::MoveView>& moves) {
  std::vector<Row> rows{{"ID", "OPERATION", "VSWITCH", "FROM", "TO", "STATE", "COPIED", "DURATION",
                         "AGE", "PAUSE", "IN/OUT/DROPPED", "DETAIL"}};
  for (const proto::MoveView& move : moves) {
    rows.push_back({to_string(move.id()), to_string(move.operation_id()),
                    format_vswitch_path(move.slice(), move.vswitch()), format_source(move),
                    format_target(move), format_enum(move.state()), format_copy_progress(move),
                    format_move_duration(move), format_age(move.started_at_s()), format_pause(move),
                    format_packets(move), move.detail()});
  }
  return rows;
}

std::vector<Row> build_rows(const Views<proto::OperationView>& operations) {
  std::vector<Row> rows{{"ID", "REQUEST", "STATE", "COMMITTED", "DETAIL"}};
  for (const proto::OperationView& operation : operations) {
    const auto committed_count = std::ranges::count(
        operation.moves(), proto::MoveView::STATE_COMMITTED, &proto::MoveView::state);
    rows.push_back({to_string(operation.id()), format_request(operation.request()),
                    format_enum(operation.state()),
                    fmt::format("{}/{}", committed_count,
                                operation.moves_size() + operation.pending_move_count()),
                    operation.detail()});
  }
  return rows;
}

void print_slice_details(const proto::DescribeSliceOutput& description, Console& console) {
  const proto::SliceView& slice = description.slice();
  console.print_table({{"Name:", slice.name()},
                       {"Description:", slice.spec().description()},
                       {"ID:", to_string(slice.id())},
                       {"Generation:", to_string(slice.generation())},
                       {"Health:", format_enum(slice.health())}});
  std::vector<Row> vswitches{{"NAME", "HEALTH", "PRIMARY", "BACKUPS", "EPOCH", "FLOWS", "MEMORY",
                              "PACKETS/S", "MOVE", "DETAIL"}};
  for (const proto::VSwitchView& view : list_with_shards(slice.vswitches())) {
    vswitches.push_back(
        {view.name(), format_enum(view.health()), view.primary(),
         join_names(view.backups()) +
             (view.has_remote_replica()
                  ? fmt::format(" (remote: {})", view.remote_replica().switch_name())
                  : ""),
         view.shards().empty() ? to_string(view.epoch()) : "",
         format_load(to_string(view.flow_count()), view.is_load_incomplete()),
         format_load(format_bytes(view.state_bytes()), view.is_load_incomplete()),
         format_load(format_count(view.packets_per_s()), view.is_load_incomplete()),
         view.active_move_id() == 0 ? "" : to_string(view.active_move_id()), view.detail()});
  }
  console.print_section("Vswitches", vswitches);
  std::vector<Row> attachments{{"NAME", "GATEWAY", "STANDBYS", "READY", "DETAIL"}};
  std::vector<Row> lanes{{"ATTACHMENT", "GATEWAY", "STATE", "IN/S", "OUT/S", "DETAIL"}};
  for (const proto::AttachmentView& view : slice.attachments()) {
    std::vector<std::string> gateways;
    for (const proto::LaneView& lane : view.lanes()) {
      gateways.push_back(lane.gateway());
      lanes.push_back({view.name(), lane.gateway(), format_enum(lane.state()),
                       format_count(lane.ingress_packets_per_s()),
                       format_count(lane.egress_packets_per_s()), lane.detail()});
    }
    attachments.push_back(
        {view.name(), gateways.empty() ? view.gateway() : absl::StrJoin(gateways, ","),
         absl::StrJoin(view.standbys(), ","), format_bool(view.ready()), view.detail()});
  }
  console.print_section("Attachments", attachments);
  console.print_section("Lanes", lanes);
  if (description.has_statistics()) {
    print_statistics(description.statistics(), slice, console);
  }
  console.print_text("\nSpecification:\n");
  console.print_text(format_yaml_message(slice.spec()), "  ");
}

void print_switch_details(const proto::SwitchView& view, Console& console) {
  const proto::SwitchCapacity& capacity = view.capacity();
  console.print_table(
      {{"Name:", view.name()},
       {"Status:", format_connection(view)},
       {"Site:", view.site()},
       {"Rack:", view.rack()},
       {"Machine:", view.machine()},
       {"Address:", view.address()},
       {"Version:", view.version()},
       {"Gateway:", format_bool(view.gateway())},
       {"Flows:",
        format_usage(to_string(view.flow_count()), capacity.flows(), to_string(capacity.flows()))},
       {"Packets/s:", format_usage(format_count(view.packets_per_s()), capacity.packets_per_s(),
                                   format_count(capacity.packets_per_s()))},
       {"Memory:", format_usage(format_bytes(view.memory_bytes()), capacity.memory_bytes(),
                                format_bytes(capacity.memory_bytes()))},
       {"CPU:", format_cpu(view)},
       {"Drops:", format_counters(view.drops())}});
  std::vector<Row> replicas{{"VSWITCH", "ROLE"}};
  for (const std::string& name : view.primaries()) {
    replicas.push_back({name, "primary"});
  }
  for (const std::string& name : view.backups()) {
    replicas.push_back({name, "backup"});
  }
  for (const std::string& name : view.remote_replicas()) {
    replicas.push_back({name, "remote"});
  }
  console.print_section("Replicas", replicas);
  std::vector<Row> attachments{{"ATTACHMENT"}};
  for (const std::string& name : view.attachments()) {
    attachments.push_back({name});
  }
  console.print_section("Active attachments", attachments);
}

void print_move_details(const proto::MoveView& move, Console& console) {
  console.print_table(
      {{"ID:", to_string(move.id())},
       {"Operation:", to_string(move.operation_id())},
       {"Vswitch:", format_vswitch_path(move.slice(), move.vswitch())},
       {"From:", format_source(move)},
       {"To:", format_target(move)},
       {"Former backups:", join_names(move.former_backups())},
       {"Backups:", join_names(move.backups())},
       {"Reason:", move.reason()},
       {"State:", format_enum(move.state())},
       {"Detail:", move.detail()},
       {"Copied:", fmt::format("{} of {} entries", move.entries_copied(), move.entries_total())},
       {"Started:", format_time(move.started_at_s())},
       {"Armed:", format_time(move.armed_at_s())},
       {"Finished:", format_time(move.finished_at_s())},
       {"Duration:", format_move_duration(move)},
       {"Pause:", format_pause(move)},
       {"Packets entered:", format_traffic(move, to_string(move.traffic().packets_entered()))},
       {"Packets left:", format_traffic(move, to_string(move.traffic().packets_left()))},
       {"Packets dropped:", format_traffic(move, to_string(move.traffic().packets_dropped()))},
       {"Drops in the slice:", format_slice_drops(move)}});
}

void print_operation_details(const proto::OperationView& operation, Console& console) {
  console.print_table({{"ID:", to_string(operation.id())},
                       {"Request:", format_request(operation.request())},
                       {"State:", format_enum(operation.state())},
                       {"Detail:", operation.detail()}});
  console.print_section("Moves", build_rows(operation.moves()));
  if (operation.has_timing()) {
    print_operation_timing(operation, console);
  }
  print_fleet_outcome(operation, console);
}

void print_fleet_outcome(const proto::OperationView& operation, Console& console) {
  print_delay_changes(operation, console);
  for (const std::string& blocker : operation.blockers()) {
    console.print_line("blocker: " + blocker);
  }
  for (const std::string& warning : operation.warnings()) {
    console.print_line("warning: " + warning);
  }
  const bool is_plan = operation.state() == proto::OperationView::STATE_PLANNED;
  for (const auto& [verdict, names] :
       {std::pair("safe to stop", &operation.safe_to_stop()),
        std::pair("on standby (may be refilled; do not stop)", &operation.standby_switches())}) {
    if (!names->empty()) {
      console.print_line(
          fmt::format("{}: {}", is_plan ? "would be emptied" : verdict, join_names(*names)));
    }
  }
}

}  // namespace zinnia::cli
