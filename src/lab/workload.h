#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "lab/lab.h"
#include "lab/meter_check.h"
#include "traffic/engine.h"

namespace zinnia::lab {

// What the API showed of one tenant with traffic after its final probe.
struct TenantResult {
  uint32_t id = 0;
  std::string slice;
  // The contracted rate of each attachment.
  uint64_t limit_packets_per_s = 0;
  uint64_t limit_bits_per_s = 0;
  // The slice was deleted before the end of the run.
  bool deleted = false;
  MeterCheck meters;
  // Firewall entries that were lost and then recreated by live traffic.
  uint64_t recreated_count = 0;
  // Packets that had neither arrived nor been dropped when the lab stopped waiting for them.
  uint64_t stalled_count = 0;
  proto::SliceStatistics statistics;
  // False if the checker had no access to the API.
  bool has_statistics = true;
};

// The sum over all reasons.
uint64_t count_drops(const proto::SliceStatistics& statistics);

// A tenant's slice when its traffic began.
struct InitialPlacement {
  uint32_t id = 0;
  proto::SliceView slice;
  std::vector<proto::TrafficPath> paths;
};

struct WorkloadResults {
  proto::TrafficResults traffic;
  std::vector<TenantResult> tenants;
};

// The traffic of a scenario's tenants. Thread-safe.
class Workload {
 public:
  Workload(Lab& lab, uint64_t seed);

  // The clock of all windows and results.
  Time get_time() const;

  // Connects to the slices that Lab::create_slices() made and opens their initial flows.
  absl::Status open_flows();
  void start_traffic();
  void stop_traffic();
  // Stops the traffic, probes every live flow and checks the meters.
  absl::StatusOr<WorkloadResults> finish_traffic();

  // Starts the traffic of a slice that an event has created, under a new tenant ID.
  absl::Status add_tenant(const std::string& slice);
  // Like finish_traffic(), for one slice that a `create` or `delete` event names.
  absl::Status remove_tenant(const std::string& slice);
  // Nullopt if `slice` has no traffic.
  std::optional<uint32_t> find_tenant_id(const std::string& slice) const;
  // As the scenario says. A controller that is cut off shows no standby.
  bool is_attachment_movable(uint32_t tenant_id, const std::string& name) const;

  // Sums over all tenants, removed ones included.
  traffic::Progress get_progress() const;
  Duration take_max_delay();
  // Every stream has delivered a packet that was scheduled at this time or later.
  Time get_delivered_send_time() const;
  // As Engine::collect_medians(), for the tenants that have not been removed.
  proto::TrafficResults collect_medians() const;
  // Likewise Engine::collect_results(), for a run that ends before finish_traffic() succeeds.
  proto::TrafficResults collect_partial_results() const;
  std::vector<InitialPlacement> get_initial_placements() const;

 private:
  // An engine warms up and drains as a whole, so a tenant that comes or goes has its own.
  struct Group {
    std::map<uint32_t, const proto::Tenant*> tenants_by_id;
    std::unique_ptr<traffic::Engine> engine;
  };

  struct Backlogs {
    // The nonzero results of Progress::count_outstanding_packets(), by tenant ID.
    std::map<uint32_t, uint64_t> counts;
    // The drop counters account for every missing packet, and for no other.
    bool are_drops_exact = true;
  };

  absl::StatusOr<std::shared_ptr<Group>> open_group(
      const std::vector<const proto::Tenant*>& tenants);
  absl::StatusOr<Backlogs> read_backlogs(const Group& group);
  absl::StatusOr<Backlogs> wait_for_backlogs(const Group& group);
  absl::Status finish_group(const std::shared_ptr<Group>& group, bool deleted);
  absl::StatusOr<TenantResult> read_tenant_result(const Group& group, uint32_t id,
                                                  const proto::TrafficResults& traffic);
  absl::StatusOr<proto::SliceView> read_slice(const std::string& name);
  std::vector<std::shared_ptr<Group>> get_groups() const;

  Lab& lab_;
  const uint64_t seed_;
  const Time origin_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<Group>> groups_;
  std::map<std::string, uint32_t> ids_by_slice_;
  uint32_t last_tenant_id_ = 0;
  traffic::Progress finished_progress_;
  std::vector<InitialPlacement> initial_placements_;
  WorkloadResults results_;
  // Ends the engines' waits when the lab fails.
  std::jthread failure_monitor_;
};

}  // namespace zinnia::lab
