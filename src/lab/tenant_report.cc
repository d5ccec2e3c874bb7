#include "lab/tenant_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>

#include "lab/console.h"
#include "lab/fault_report.h"
#include "lab/wait.h"
#include "traffic/delay_analysis.h"

namespace zinnia::lab {
namespace {

uint64_t get_drop_count(const TenantResult& tenant, const std::string& reason) {
  const auto entry = tenant.statistics.drops().find(reason);
  return entry == tenant.statistics.drops().end() ? 0 : entry->second;
}

std::string format_drops(const TenantResult& tenant) {
  const std::map<std::string, uint64_t> drops(tenant.statistics.drops().begin(),
                                              tenant.statistics.drops().end());
  return drops.empty() ? "none" : absl::StrJoin(drops, " ", absl::PairFormatter("="));
}

// Lists the first losses, each with the following ones that are less than 0.1 s apart.
std::string format_loss_times(const std::vector<traffic::LostRange>& ranges) {
  constexpr size_t kMaxListedCount = 5;
  std::vector<std::string> entries;
  for (auto range = ranges.begin(); range != ranges.end() && entries.size() < kMaxListedCount;) {
    const Time begin = range->begin;
    Time end = begin;
    uint64_t count = 0;
    for (; range != ranges.end() && range->begin - end < 100ms; ++range) {
      end = range->end;
      count += range->count;
    }
    entries.push_back(
        fmt::format("{} from {:.4f} to {:.4f} s", count, to_seconds(begin), to_seconds(end)));
  }
  return entries.empty() ? "none" : absl::StrJoin(entries, ", ");
}

// Whether the tenant's schedule in either direction was above its contracted rate in any second.
bool exceeds_contract(const Observations& observations, const TenantResult& tenant) {
  for (const bool reverse : {false, true}) {
    proto::TrafficResults direction;
    direction.set_version(observations.workload.traffic.version());
    std::map<int, uint64_t> bits_by_second;
    for (const proto::SenderRecord& sender : observations.workload.traffic.senders()) {
      if (sender.stream().tenant() == tenant.id && sender.stream().reverse() == reverse) {
        *direction.add_senders() = sender;
        for (int second = 0; second < sender.bytes_by_second_size(); ++second) {
          bits_by_second[second] += 8 * sender.bytes_by_second(second);
        }
      }
    }
    for (Time begin{}; begin < observations.measurement.end; begin += 1s) {
      if (traffic::count_sent_packets(direction, {begin, begin + 1s}) >
              tenant.limit_packets_per_s ||
          bits_by_second[begin / 1s] > tenant.limit_bits_per_s) {
        return true;
      }
    }
  }
  return false;
}

// Whether the scenario overloads the tenant on purpose: its contract exceeds the capacity of every
// switch, and its delay grew to a tenth of the warm-up's length, before any event.
bool is_overloaded(const Observations& observations, const TenantResult& tenant) {
  const traffic::Window window{
      observations.traffic_window.begin,
      std::min(observations.events.first_event_time, observations.measurement.begin),
      {tenant.id}};
  const auto has_capacity = [&](const proto::SwitchView& view) {
    return !view.gateway() && view.capacity().packets_per_s() >= tenant.limit_packets_per_s;
  };
  const auto shows_backlog = [&](const traffic::DelayPoint& point) {
    const Duration delay = from_seconds(point.delay.p50_us / 1e6);
    return point.time + 100ms + delay < window.end && 10 * delay > window.end - window.begin;
  };
  return std::ranges::none_of(observations.switches.switches(), has_capacity) &&
         std::ranges::any_of(traffic::compute_delay_series(observations.workload.traffic, window),
                             shows_backlog);
}

void check_denial_counters(const Observations& observations, const TenantResult& tenant,
                           const traffic::Verdict& verdict, proto::Report& report) {
  // A killed switch takes its drop counters with it.
  const bool has_fault =
      std::ranges::any_of(observations.events.faults, [&](const FaultRecord& fault) {
        return std::ranges::count(fault.gateway_tenants, tenant.id) > 0 ||
               std::ranges::count(fault.standby_tenants, tenant.id) > 0 ||
               fault.lane_tenants.contains(tenant.id) ||
               std::ranges::count(fault.lost_replicas, tenant.id, &LostReplica::tenant) > 0;
      });
  const uint64_t denied = verdict.denied_sent - verdict.denied_delivered;
  uint64_t counted = 0;
  for (const char* reason : {"policy", "no_state", "malformed", "bad_checksum", "invalid_tcp",
                             "nat_no_mapping", "no_service", "no_route", "program_trap"}) {
    counted += get_drop_count(tenant, reason);
  }
  if (tenant.has_statistics && !has_fault && verdict.lost == 0 && verdict.state_lost == 0 &&
      counted != denied) {
    report.add_violations(
        fmt::format("slice {} had to deny {} packets, but counted {} such drops: {}", tenant.slice,
                    denied, counted, format_drops(tenant)));
  }
}

// Returns the number of lost packets.
uint64_t add_losses(const Observations& observations, const TenantResult& tenant,
                    const traffic::Verdict& verdict, proto::Report& report) {
  uint64_t lost = verdict.lost;
  const std::vector<traffic::LostRange> losses =
      list_unexempted_losses(observations, tenant.id, verdict);
  uint64_t lost_outside = 0;
  for (const traffic::LostRange& range : losses) {
    lost_outside += range.count;
  }
  const uint64_t rate_limited = get_drop_count(tenant, "rate_limit");
  const uint64_t overflowed = get_drop_count(tenant, "queue_full");
  proto::Report::Packets& packets = *report.mutable_packets();
  if (lost > 0 && lost == rate_limited && exceeds_contract(observations, tenant)) {
    packets.set_rate_limited(packets.rate_limited() + lost);
    lost = lost_outside = 0;
  } else if (lost > 0 && lost == overflowed && is_overloaded(observations, tenant)) {
    packets.set_overflowed(packets.overflowed() + lost);
    lost = lost_outside = 0;
  }
  packets.set_lost(packets.lost() + lost);
  packets.set_lost_outside_fault_window(packets.lost_outside_fault_window() + lost_outside);

  // A probe that never reached a function says nothing about its flow.
  const uint64_t dropped_probes =
      rate_limited + overflowed == verdict.lost + verdict.state_lost ? verdict.state_lost : 0;
  const uint64_t state_lost = verdict.state_lost - dropped_probes;
  proto::Report::Flows& flows = *report.mutable_flows();
  flows.set_probes_dropped(flows.probes_dropped() + dropped_probes);
  flows.set_state_lost(flows.state_lost() + state_lost);

  if (lost_outside > 0 || state_lost > 0) {
    report.add_violations(fmt::format(
        "slice {} lost {} packets and {} flows; drop counters: {}; first losses by send time: {}",
        tenant.slice, lost_outside, state_lost, format_drops(tenant), format_loss_times(losses)));
  }
  if (dropped_probes > 0) {
    report.add_violations(fmt::format(
        "slice {} dropped {} probes before its functions, so their flows are unverified; drop "
        "counters: {}",
        tenant.slice, dropped_probes, format_drops(tenant)));
  }
  if (const uint64_t stalled = std::min(tenant.stalled_count, lost_outside); stalled > 0) {
    packets.set_stalled(packets.stalled() + stalled);
    report.add_violations(
        fmt::format("slice {} has stalled: it neither delivered nor counted its last {} packets",
                    tenant.slice, stalled));
  }
  return lost;
}

}  // namespace

void add_tenant(const Observations& observations, const TenantResult& tenant,
                proto::Report& report) {
  const proto::TrafficResults& results = observations.workload.traffic;
  const traffic::Verdict verdict = traffic::compute_verdict(results, tenant.id);
  check_denial_counters(observations, tenant, verdict, report);
  proto::Report::Tenant& row = *report.add_tenants();
  row.set_name(tenant.slice);
  row.set_lost(add_losses(observations, tenant, verdict, report));
  if (tenant.has_statistics) {
    row.set_counted_drops(count_drops(tenant.statistics));
  }
  const traffic::Window window{
      observations.measurement.begin, observations.measurement.end, {tenant.id}};
  if (const auto delay = traffic::summarize_delay(results, {window}); delay.packet_count > 0) {
    row.set_worst_delay_ms(1e3 * to_seconds(traffic::find_max_delay(results, window)));
    row.set_one_way_p99_us(delay.p99_us);
  }

  proto::Report::Flows& flows = *report.mutable_flows();
  flows.set_recreated(flows.recreated() + tenant.recreated_count);
  flows.set_state_lost(flows.state_lost() + tenant.recreated_count);
  flows.set_meter_checked(flows.meter_checked() + tenant.meters.checked);
  flows.set_meter_mismatched(flows.meter_mismatched() +
                             tenant.meters.count_violations(verdict.lost));
}

}  // namespace zinnia::lab
