#include "lab/report.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "lab/baseline.h"
#include "lab/console.h"
#include "lab/fault_report.h"
#include "lab/tenant_report.h"
#include "lab/wait.h"
#include "traffic/delay_analysis.h"

namespace zinnia::lab {
namespace {

using traffic::Window;

double get_length_s(const Window& window) { return to_seconds(window.end - window.begin); }

// Adds the counters that judge the packets that arrived, and so also hold for an incomplete run.
void add_arrivals(const Observations& observations, const traffic::Verdict& verdict,
                  proto::Report::Packets& packets) {
  packets.set_sent(verdict.sent);
  packets.set_delivered(verdict.delivered);
  packets.set_duplicated(verdict.duplicated);
  packets.set_reordered(verdict.reordered);
  packets.set_corrupted(verdict.corrupted);
  packets.set_cross_tenant(verdict.cross_tenant);
  packets.set_denied_delivered(verdict.denied_delivered);
  packets.set_icmp_errors(verdict.icmp_errors);
  if (observations.switch_rtt > 0s) {
    packets.set_released_before_commit(
        traffic::count_delays_below(observations.workload.traffic, observations.switch_rtt));
  }
}

void add_traffic(const Observations& observations, proto::Report& report) {
  const proto::TrafficResults& results = observations.workload.traffic;
  const traffic::Verdict verdict = traffic::compute_verdict(results);
  report.set_valid(verdict.is_valid());
  report.set_invalid_reason(verdict.invalid_reason);

  proto::Report::Packets& packets = *report.mutable_packets();
  add_arrivals(observations, verdict, packets);
  if (const auto delay = traffic::summarize_delay(results, {observations.measurement});
      delay.packet_count > 0) {
    packets.set_worst_delay_ms(
        1e3 * to_seconds(traffic::find_max_delay(results, observations.measurement)));
    packets.set_median_delay_ms(delay.p50_us / 1e3);
  }
  proto::Report::Flows& flows = *report.mutable_flows();
  flows.set_probed(verdict.probed);
  flows.set_mapping_changed(verdict.mapping_changed);

  proto::Report::Load& load = *report.mutable_load();
  load.set_live_flows(verdict.probed - verdict.state_lost);
  for (const TenantResult& tenant : observations.workload.tenants) {
    add_tenant(observations, tenant, report);
    if (tenant.deleted) {
      const traffic::Verdict deleted = traffic::compute_verdict(results, tenant.id);
      load.set_live_flows(load.live_flows() - (deleted.probed - deleted.state_lost));
    }
  }
  load.set_new_flows_per_s(
      std::round(verdict.new_flows / get_length_s(observations.traffic_window)));
  load.set_packets_per_s(std::round(traffic::count_sent_packets(results, observations.measurement) /
                                    get_length_s(observations.measurement)));
}

void add_cluster(const Observations& observations, proto::Report::Load& load) {
  std::set<std::string> sites;
  for (const proto::SwitchView& view : observations.switches.switches()) {
    if (view.connected()) {
      sites.insert(view.site());
      load.set_switch_processes(load.switch_processes() + 1);
    }
  }
  load.set_sites(sites.size());
  load.set_slices(observations.slices.slices_size());
}

void add_moves(const Observations& observations, proto::Report& report) {
  const EventResults& events = observations.events;
  const uint64_t election_count = observations.replicas.count_elections();
  if (events.operations.empty() && events.refused_count == 0 && election_count == 0 &&
      observations.moves.moves().empty() && observations.config_change_count == 0) {
    return;
  }
  proto::Report::Moves& moves = *report.mutable_moves();
  moves.set_elections(election_count);
  moves.set_refused(events.refused_count);
  moves.set_neighbor_config_changes(observations.config_change_count);
  std::map<proto::MoveView::State, uint64_t> counts;
  std::set<uint64_t> requested_ids;
  std::vector<double> durations;
  const auto count_resharding = [&](const proto::MoveView& move) {
    if (move.has_resharding() && move.state() == proto::MoveView::STATE_COMMITTED) {
      move.resharding().is_merge() ? moves.set_merges(moves.merges() + 1)
                                   : moves.set_splits(moves.splits() + 1);
    }
  };
  Window span{kNever, {}};
  for (const OperationRecord& operation : events.operations) {
    span = {std::min(span.begin, operation.window.begin), std::max(span.end, operation.window.end)};
    for (const proto::MoveView& move : operation.view.moves()) {
      requested_ids.insert(move.id());
      ++counts[move.state()];
      count_resharding(move);
      moves.set_unfinished(moves.unfinished() + (is_finished(move) ? 0 : 1));
      moves.set_entries_copied(moves.entries_copied() + move.entries_copied());
      if (move.state() == proto::MoveView::STATE_COMMITTED) {
        // The two times may come from controllers whose clocks differ.
        const double duration_s = move.finished_at_s() - move.started_at_s();
        const double limit_s = get_length_s(operation.window);
        durations.push_back(duration_s < 0 ? limit_s : std::min(duration_s, limit_s));
      }
    }
  }
  for (const proto::MoveView& move : observations.moves.moves()) {
    if (!requested_ids.contains(move.id())) {
      moves.set_unrequested(moves.unrequested() + 1);
      count_resharding(move);
      moves.set_unfinished(moves.unfinished() + (is_finished(move) ? 0 : 1));
    }
  }
  moves.set_committed(counts[proto::MoveView::STATE_COMMITTED]);
  moves.set_aborted(counts[proto::MoveView::STATE_ABORTED]);
  moves.set_cancelled(counts[proto::MoveView::STATE_CANCELLED]);
  if (!durations.empty()) {
    moves.set_max_duration_s(std::ranges::max(durations));
    moves.set_median_duration_s(compute_median(durations));
  }
  if (!events.operations.empty()) {
    moves.set_wall_time_s(get_length_s(span));
  }
}

void add_excess_delay(const traffic::ExcessAnalysis& analysis, const Windows& windows,
                      proto::Report& report) {
  if (const auto moves = analysis.summarize_excess_delay(windows.moves)) {
    proto::Report::Excess& excess = *report.mutable_excess_us();
    excess.set_move_max_median(moves->max_median_us);
    excess.set_move_max(moves->max_us);
    excess.set_moved_worst_second_p99(moves->worst_second_p99_us);
    if (moves->bystander_worst_second_p99_us.has_value()) {
      excess.set_bystander_worst_second_p99(*moves->bystander_worst_second_p99_us);
    }
  }
  if (const auto updates = analysis.summarize_excess_delay(windows.updates)) {
    report.mutable_excess_us()->set_update_max(updates->max_us);
  }
  if (const auto controls = analysis.summarize_excess_delay(windows.controls)) {
    proto::Report::Excess& excess = *report.mutable_excess_us();
    excess.set_control_max_median(controls->max_median_us);
    excess.set_control_max(controls->max_us);
    excess.set_control_worst_second_p99(controls->worst_second_p99_us);
    if (controls->bystander_worst_second_p99_us.has_value()) {
      excess.set_control_bystander_worst_second_p99(*controls->bystander_worst_second_p99_us);
    }
  }
}

void add_steady_state(const Observations& observations, std::vector<Window> windows,
                      proto::Report& report) {
  if (!report.packets().has_worst_delay_ms()) {
    return;
  }
  proto::Report::Steady& steady = *report.mutable_steady();
  windows.back().end = observations.measurement.end;
  if (const auto delay = traffic::summarize_delay(observations.workload.traffic, windows);
      delay.packet_count > 0) {
    steady.set_one_way_p50_us(delay.p50_us);
    steady.set_one_way_p99_us(delay.p99_us);
  }
  const CpuUsage& cpu = observations.cpu;
  if (cpu.primary_seconds > 0) {
    const auto packet_count = static_cast<double>(cpu.delivered_count);
    steady.set_packets_per_primary_core_s(std::round(packet_count / cpu.primary_seconds));
    steady.set_packets_per_total_core_s(std::round(packet_count / cpu.total_seconds));
  }
  double entry_count = 0;
  double state_bytes = 0;
  double firewall_flow_count = 0;
  double firewall_bytes = 0;
  for (const TenantResult& tenant : observations.workload.tenants) {
    for (const auto& endpoint : tenant.statistics.endpoints()) {
      entry_count += endpoint.statistics().entry_count();
      state_bytes += endpoint.statistics().state_bytes();
      for (const proto::FunctionStatistics& function : endpoint.statistics().functions()) {
        if (function.name() == "firewall") {
          firewall_flow_count += function.flow_count();
          firewall_bytes += function.state_bytes();
        }
      }
    }
  }
  if (entry_count > 0) {
    steady.set_bytes_per_entry(state_bytes / entry_count);
  }
  if (firewall_flow_count > 0) {
    steady.set_bytes_per_firewall_entry(firewall_bytes / firewall_flow_count);
  }
}

void add_violations(const Observations& observations, proto::Report& report) {
  const std::initializer_list<std::pair<double, const char*>> counters = {
      {report.packets().duplicated(), "duplicated packets"},
      {report.packets().reordered(), "reordered packets"},
      {report.packets().corrupted(), "corrupted packets"},
      {report.packets().cross_tenant(), "packets delivered to another tenant"},
      {report.packets().denied_delivered(), "packets delivered against the policy"},
      {report.packets().released_before_commit(), "packets that arrived faster than a commit"},
      {report.flows().recreated(), "firewall entries that were lost and then recreated"},
      {report.flows().mapping_changed(), "changed address translations"},
      {report.flows().meter_mismatched(), "meter entries that differ from what was sent"},
      {report.faults().concurrent_writers(), "signs of concurrent writers"},
      {report.faults().other_lane_lost(), "lost packets of flows that used no failed lane"},
      {report.moves().unfinished(), "unfinished moves"},
      {report.moves().neighbor_config_changes(), "configuration changes that nobody requested"}};
  for (const auto& [count, description] : counters) {
    if (count > 0) {
      report.add_violations(fmt::format("{}: {}", description, format_count(count)));
    }
  }
  // A lane fault's window exempts all of the tenant's losses. Only the sample checks other lanes.
  if (report.faults().other_lane_packets() == 0 &&
      std::ranges::any_of(observations.events.faults, [](const FaultRecord& fault) {
        return !fault.expects_no_loss && !fault.lane_tenants.empty();
      })) {
    report.add_violations(
        "other_lane_packets is 0: a lane fault needs sampled persistent flows on another lane");
  }
  for (const std::string& violation : observations.events.violations) {
    report.add_violations(violation);
  }
}

}  // namespace

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

proto::Report build_report(const Observations& observations) {
  proto::Report report;
  report.set_version(kReportVersion);
  report.set_valid(true);
  add_cluster(observations, *report.mutable_load());
  const traffic::ExcessAnalysis analysis(observations.workload.traffic,
                                         make_baseline(observations));
  const Windows windows =
      plan_windows(observations.events, observations.measurement.begin, analysis);
  if (!observations.workload.tenants.empty()) {
    add_traffic(observations, report);
    add_excess_delay(analysis, windows, report);
    add_steady_state(observations, windows.steady, report);
  }
  add_moves(observations, report);
  add_placement(observations, report);
  add_faults(observations, analysis, windows, report);
  add_violations(observations, report);
  return report;
}

proto::Report build_aborted_report(const absl::Status& error, const Observations& observations) {
  proto::Report report;
  report.set_version(kReportVersion);
  report.set_invalid_reason(std::string(error.message()));
  if (const proto::TrafficResults& results = observations.workload.traffic;
      !results.receivers().empty()) {
    add_arrivals(observations, traffic::compute_verdict(results), *report.mutable_packets());
    add_violations(observations, report);
  }
  return report;
}

bool has_passed(const proto::Report& report) {
  return report.valid() && report.violations().empty();
}

}  // namespace zinnia::lab
