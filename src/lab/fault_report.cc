#include "lab/fault_report.h"

#include <algorithm>
#include <map>

#include "lab/wait.h"
#include "traffic/delay_analysis.h"
#include "traffic/lane_analysis.h"

namespace zinnia::lab {
namespace {

using traffic::Window;
using LostRanges = std::vector<traffic::LostRange>;

// Given controllers and a spare machine, protection must return within this time.
constexpr Duration kReprotectionLimit = 5s;

Time find_protection_time(const Observations& observations, const FaultRecord& fault,
                          const LostReplica& replica) {
  return observations.replicas.find_protection_time(replica.vswitch_id, replica.epoch,
                                                    replica.switch_name, fault.get_end_time());
}

// Whether `replica`, which `fault` destroyed, was not replaced at `time` and did not have to be.
bool is_replacement_pending(const Observations& observations, const FaultRecord& fault,
                            const LostReplica& replica, Time time) {
  if (time < fault.injection.begin || time >= find_protection_time(observations, fault, replica)) {
    return false;
  }
  Time possible_since = replica.has_spare_machine ? fault.injection.begin : fault.get_end_time();
  for (const FaultRecord& other : observations.events.faults) {
    if (other.disables_controllers && other.injection.begin <= time) {
      possible_since = std::max(possible_since, other.get_end_time());
    }
  }
  return time - kReprotectionLimit <= possible_since;
}

bool is_second_machine_loss(const Observations& observations, const FaultRecord& fault,
                            uint32_t tenant_id) {
  for (const LostReplica& second : fault.lost_replicas) {
    if (second.tenant != tenant_id) {
      continue;
    }
    for (const FaultRecord& earlier : observations.events.faults) {
      if (std::ranges::any_of(earlier.lost_replicas, [&](const LostReplica& first) {
            return first.tenant == tenant_id && first.machine != second.machine &&
                   is_replacement_pending(observations, earlier, first, fault.injection.begin);
          })) {
        return true;
      }
    }
  }
  return false;
}

void add_outages(const Observations& observations, const traffic::ExcessAnalysis& analysis,
                 const Windows& windows, proto::Report::Faults& faults) {
  std::vector<double> packet_path_outages_ms;
  std::vector<Window> backup_windows;
  for (size_t index = 0; index < windows.outages.size(); ++index) {
    const FaultRecord& fault = observations.events.faults[index];
    const Window& window = windows.outages[index];
    const double outage_ms = 1e3 * to_seconds(analysis.compute_outage(window));
    faults.set_outage_max_ms(std::max(faults.outage_max_ms(), outage_ms));
    if (fault.injection.tenants.size() > fault.backup_tenants.size()) {
      packet_path_outages_ms.push_back(outage_ms);
    }
    if (!fault.backup_tenants.empty()) {
      backup_windows.push_back({window.begin, window.end, fault.backup_tenants});
      faults.set_backup_outage_max_ms(
          std::max(faults.backup_outage_max_ms(),
                   1e3 * to_seconds(analysis.compute_outage(backup_windows.back()))));
    }
  }
  if (!packet_path_outages_ms.empty()) {
    faults.set_outage_median_ms(compute_median(packet_path_outages_ms));
  }
  if (!backup_windows.empty()) {
    const traffic::Verdict verdict = traffic::compute_verdict(observations.workload.traffic);
    faults.set_backup_lost(verdict.lost - traffic::count_lost_outside(verdict, backup_windows));
  }
}

void add_reprotection(const Observations& observations, proto::Report::Faults& faults) {
  for (const FaultRecord& fault : observations.events.faults) {
    for (const LostReplica& replica : fault.lost_replicas) {
      const Time time = find_protection_time(observations, fault, replica);
      const Time end = time == kNever ? observations.measurement.end : time;
      faults.set_reprotection_max_s(
          std::max(faults.reprotection_max_s(), to_seconds(end - fault.injection.begin)));
    }
  }
}

// Two writers fork the state, and only one fork survives. The outputs of the other then show as
// duplicates, as changed translations or as delivered packets that no meter has counted.
bool has_forked_state(const Observations& observations, const TenantResult& tenant) {
  const traffic::Verdict verdict =
      traffic::compute_verdict(observations.workload.traffic, tenant.id);
  return verdict.duplicated > 0 || verdict.mapping_changed > 0 ||
         tenant.meters.count_violations(verdict.lost) > 0;
}

traffic::LaneFaultEffect analyze_lanes(const Observations& observations, const FaultRecord& fault,
                                       uint32_t tenant_id) {
  // A later fault or drain can disturb the flows of the other lanes.
  Time next_event_time = kNever;
  for (const FaultRecord& other : observations.events.faults) {
    if (&other != &fault && !other.injection.tenants.empty() &&
        other.injection.begin > fault.injection.begin - kSettlingTime) {
      next_event_time = std::min(next_event_time, other.injection.begin - kSettlingTime);
    }
  }
  for (const OperationRecord& operation : observations.events.operations) {
    if (operation.view.request().has_drain() && operation.window.end > fault.injection.begin) {
      next_event_time = std::min(next_event_time, operation.window.begin);
    }
  }
  return traffic::analyze_lane_fault(
      observations.workload.traffic, tenant_id, {fault.injection.begin, fault.get_end_time()},
      next_event_time, [&](const std::string& address) {
        // See Lab::assign_sockets().
        return fault.lane_gateways.contains(address.substr(address.rfind('.') + 1));
      });
}

void add_lane_outages(const Observations& observations, proto::Report::Faults& faults) {
  for (const FaultRecord& fault : observations.events.faults) {
    for (const uint32_t tenant_id : fault.lane_tenants) {
      const traffic::LaneFaultEffect effect = analyze_lanes(observations, fault, tenant_id);
      faults.set_other_lane_packets(faults.other_lane_packets() + effect.other_lane_packet_count);
      faults.set_other_lane_lost(faults.other_lane_lost() + effect.other_lane_lost_count);
      faults.set_other_lane_worst_delay_ms(std::max(faults.other_lane_worst_delay_ms(),
                                                    1e3 * to_seconds(effect.other_lane_max_delay)));
      const double outage_ms = 1e3 * to_seconds(effect.outage);
      if (fault.is_kill) {
        faults.set_killed_lane_outage_ms(std::max(faults.killed_lane_outage_ms(), outage_ms));
      } else {
        faults.set_silent_lane_outage_ms(std::max(faults.silent_lane_outage_ms(), outage_ms));
      }
    }
  }
}

std::vector<Window> make_fault_windows(const Observations& observations, uint32_t tenant_id) {
  std::vector<Window> windows;
  for (const FaultRecord& fault : observations.events.faults) {
    if (fault.expects_no_loss) {
      continue;
    }
    if (fault.lane_tenants.contains(tenant_id)) {
      windows.push_back(analyze_lanes(observations, fault, tenant_id).window);
    }
    const Time begin = fault.injection.begin - kInFlightTime;
    if (std::ranges::count(fault.gateway_tenants, tenant_id) > 0) {
      windows.push_back({begin, fault.is_repaired ? fault.repair_time + kSettlingTime : kNever});
    } else if (is_second_machine_loss(observations, fault, tenant_id)) {
      windows.push_back({begin, fault.injection.end + kInFlightTime});
    }
  }
  return windows;
}

// Both are of the same tenant.
bool is_of_stream(const traffic::LostRange& range, const proto::StreamId& stream) {
  return range.stream.path() == stream.path() && range.stream.reverse() == stream.reverse();
}

// Removes the losses of one gap of `stream` that were sent before `end`.
void exempt_gap(const proto::StreamId& stream, uint64_t gap_begin, Time end, LostRanges& losses) {
  std::erase_if(losses, [&](const traffic::LostRange& range) {
    return is_of_stream(range, stream) && range.gap_begin == gap_begin && range.begin < end;
  });
}

// The send times of the gaps of `stream`, by their first sequence number.
std::map<uint64_t, Window> list_gaps(const proto::StreamId& stream, const LostRanges& losses) {
  std::map<uint64_t, Window> gaps;
  for (const traffic::LostRange& range : losses) {
    if (is_of_stream(range, stream)) {
      Window& gap = gaps.try_emplace(range.gap_begin, Window{range.begin}).first->second;
      gap.end = std::max(gap.end, range.end);
    }
  }
  return gaps;
}

// A takeover at the receiver of `stream` exempts one gap in each direction.
void exempt_takeover(proto::StreamId stream, const proto::ReceiverRecord::Takeover& takeover,
                     Time fault_time, LostRanges& losses) {
  const Window window{fault_time - kInFlightTime, Time{takeover.time_ns()}};
  // The packets for the lost gateway are the next to arrive. A backlog makes them older, not more.
  std::map<uint64_t, Window> gaps = list_gaps(stream, losses);
  if (const auto gap = gaps.find(takeover.sequence_end()); gap != gaps.end()) {
    const Duration backlog = std::max<Duration>(window.begin - gap->second.begin, 0s);
    exempt_gap(stream, gap->first, window.end - backlog, losses);
  }
  // Those from it are the last that the client sent there, however long they had waited.
  stream.set_reverse(!stream.reverse());
  gaps = list_gaps(stream, losses);
  std::erase_if(gaps, [&](const auto& gap) { return gap.second.begin >= window.end; });
  if (!gaps.empty() && gaps.rbegin()->second.end > window.begin) {
    exempt_gap(stream, gaps.rbegin()->first, window.end, losses);
  }
}

}  // namespace

LostRanges list_unexempted_losses(const Observations& observations, uint32_t tenant_id,
                                  traffic::Verdict verdict) {
  for (const proto::ReceiverRecord& receiver : observations.workload.traffic.receivers()) {
    for (const proto::ReceiverRecord::Takeover& takeover : receiver.takeovers()) {
      const Time time{takeover.time_ns()};
      std::optional<Time> fault_time;
      for (const FaultRecord& fault : observations.events.faults) {
        if (!fault.expects_no_loss && std::ranges::count(fault.standby_tenants, tenant_id) > 0 &&
            fault.injection.begin <= time && time - kSettlingTime <= fault.get_end_time()) {
          fault_time = std::max<std::optional<Time>>(fault_time, fault.injection.begin);
        }
      }
      if (receiver.stream().tenant() == tenant_id && fault_time.has_value()) {
        exempt_takeover(receiver.stream(), takeover, *fault_time, verdict.lost_ranges);
      }
    }
  }
  return traffic::list_lost_outside(verdict, make_fault_windows(observations, tenant_id));
}

bool has_protection_returned(const Observations& observations) {
  return std::ranges::all_of(observations.events.faults, [&](const FaultRecord& fault) {
    return std::ranges::all_of(fault.lost_replicas, [&](const LostReplica& replica) {
      return (!replica.has_spare_machine && !fault.is_repaired) ||
             find_protection_time(observations, fault, replica) != kNever;
    });
  });
}

void add_faults(const Observations& observations, const traffic::ExcessAnalysis& analysis,
                const Windows& windows, proto::Report& report) {
  const uint64_t conflict_count = observations.replicas.count_conflicts();
  if (observations.events.faults.empty() && conflict_count == 0) {
    return;
  }
  proto::Report::Faults& faults = *report.mutable_faults();
  faults.set_injected(observations.events.faults.size());
  faults.set_concurrent_writers(
      conflict_count +
      std::ranges::count_if(observations.workload.tenants, [&](const TenantResult& tenant) {
        return has_forked_state(observations, tenant);
      }));
  if (!observations.workload.tenants.empty()) {
    add_outages(observations, analysis, windows, faults);
    add_lane_outages(observations, faults);
    add_reprotection(observations, faults);
  }
}

}  // namespace zinnia::lab
