#include "lab/fault_report.h"

#include <algorithm>

#include "lab/wait.h"
#include "traffic/delay_analysis.h"

namespace zinnia::lab {
namespace {

using traffic::Window;

// For each fault, the window until it has settled, with the tenants that lost only backups or else
// with the other tenants that it affected.
std::vector<Window> make_outage_windows(const Observations& observations, bool are_backups) {
  std::vector<Window> windows;
  for (const FaultRecord& fault : observations.events.faults) {
    Window window{fault.injection.begin, fault.repair_time + kSettlingTime};
    std::ranges::copy_if(fault.injection.tenants, std::back_inserter(window.tenants),
                         [&](uint32_t id) {
                           return (std::ranges::count(fault.backup_tenants, id) > 0) == are_backups;
                         });
    if (!window.tenants.empty()) {
      windows.push_back(std::move(window));
    }
  }
  return windows;
}

std::vector<double> compute_outages_ms(const Observations& observations,
                                       const std::vector<Window>& windows) {
  std::vector<double> outages_ms;
  outages_ms.reserve(windows.size());
  for (const Window& window : windows) {
    outages_ms.push_back(
        1e3 * to_seconds(traffic::compute_outage(observations.workload.traffic, window)));
  }
  return outages_ms;
}

// Two writers fork the state, and only one fork survives. The outputs of the other then show as
// duplicates, as changed translations or as delivered packets that no meter has counted.
bool has_forked_state(const Observations& observations, const TenantResult& tenant) {
  const traffic::Verdict verdict =
      traffic::compute_verdict(observations.workload.traffic, tenant.id);
  return verdict.duplicated > 0 || verdict.mapping_changed > 0 ||
         tenant.meters.count_violations(verdict.lost) > 0;
}

}  // namespace

std::vector<Window> make_fault_windows(const Observations& observations, uint32_t tenant_id) {
  std::vector<Window> windows;
  for (const FaultRecord& fault : observations.events.faults) {
    if (fault.exempts_loss && std::ranges::count(fault.injection.tenants, tenant_id) > 0) {
      windows.push_back(fault.injection);
    }
  }
  if (windows.empty()) {
    return windows;
  }
  std::vector<Window> steady = observations.windows.steady;
  for (Window& window : steady) {
    window.tenants = {tenant_id};
  }
  const Duration max_delay =
      from_seconds(traffic::summarize_delay(observations.workload.traffic, steady).max_us / 1e6);
  for (Window& window : windows) {
    window.begin -= max_delay;
    window.end += max_delay;
  }
  return windows;
}

void add_faults(const Observations& observations, proto::Report& report) {
  if (observations.events.faults.empty()) {
    return;
  }
  proto::Report::Faults& faults = *report.mutable_faults();
  faults.set_injected(observations.events.faults.size());
  faults.set_concurrent_writers(
      observations.ownership_conflict_count +
      std::ranges::count_if(observations.workload.tenants, [&](const TenantResult& tenant) {
        return has_forked_state(observations, tenant);
      }));
  if (const auto windows = make_outage_windows(observations, false); !windows.empty()) {
    const std::vector<double> outages_ms = compute_outages_ms(observations, windows);
    faults.set_outage_median_ms(compute_median(outages_ms));
    faults.set_outage_max_ms(std::ranges::max(outages_ms));
  }
  if (const auto windows = make_outage_windows(observations, true); !windows.empty()) {
    faults.set_backup_outage_max_ms(std::ranges::max(compute_outages_ms(observations, windows)));
    const traffic::Verdict verdict = traffic::compute_verdict(observations.workload.traffic);
    faults.set_backup_lost(verdict.lost - traffic::count_lost_outside(verdict, windows));
  }
}

}  // namespace zinnia::lab
