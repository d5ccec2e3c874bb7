#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "controller/drop_registry.h"
#include "reconciler/interface.h"

namespace zinnia {

// Keeps each switch's last load report, and adds up the increase of every endpoint's counters over
// all switches. The totals start at zero with this process, as Prometheus expects, and never fall
// when a vswitch moves or a switch restarts.
class LoadRegistry {
 public:
  // The first snapshot names the switch processes that are older than this process.
  void add_snapshot_entries(std::span<const StateEvent> entries);
  void finish_snapshot() { has_snapshot_ = true; }
  // An older process's first report only sets the base of later increases. Any other process is
  // counted from zero.
  void record_report(const SwitchProcess& sender, const proto::LoadReport& report);
  void record_final_statistics(const SwitchProcess& sender, const proto::SwitchMessage& message);
  void remove_slices_if(const std::function<bool(SliceId)>& predicate);

  // Both return null if there was no report. The first looks in the switch's last report. The
  // second has only the traffic counters.
  const proto::EndpointStatistics* find_statistics(const std::string& switch_name,
                                                   EndpointId id) const;
  const proto::EndpointStatistics* find_totals(EndpointId id) const;

 private:
  struct LastReport {
    // The counters of the endpoint that `totals_` includes.
    const proto::EndpointStatistics& get_counters(EndpointId id) const;

    std::string incarnation;
    // Shared, so that a copy of the registry is cheap.
    std::shared_ptr<const proto::LoadReport> report;
    // The counters of the endpoints that the switch has removed since `report`.
    absl::flat_hash_map<EndpointId, proto::EndpointStatistics> final_statistics;
  };

  bool has_snapshot_ = false;
  // Those in the first snapshot, and those that have reported.
  absl::flat_hash_set<std::string> known_incarnations_;
  absl::flat_hash_map<std::string, LastReport> reports_by_switch_;
  absl::flat_hash_map<EndpointId, proto::EndpointStatistics> totals_;
};

}  // namespace zinnia
