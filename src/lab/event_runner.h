#pragma once

#include <absl/status/statusor.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "lab/config_monitor.h"
#include "lab/lab.h"
#include "lab/placement_report.h"
#include "lab/slice_monitor.h"
#include "lab/target_selection.h"
#include "lab/workload.h"
#include "traffic/verdict.h"

namespace zinnia::lab {

struct OperationRecord {
  // The last view that the lab read.
  proto::OperationView view;
  // From the request until the lab saw the end. It lists no tenant if the slice has no traffic.
  traffic::Window window;
};

// A replica whose process a fault ended.
struct LostReplica {
  uint32_t tenant = 0;
  uint64_t vswitch_id = 0;
  uint64_t epoch = 0;
  std::string switch_name;
  std::string machine;
  // Enough machines were left for a complete replica set.
  bool has_spare_machine = true;
};

struct FaultRecord {
  // The injection, and the tenants that used a switch that it hit. It lists none if none did.
  traffic::Window injection;
  // When the fault was repaired, or else the end of the injection.
  Time repair_time{};
  // Those of the tenants that lost only backups or learners.
  std::vector<uint32_t> backup_tenants;
  // Those of the tenants with a fixed gateway whose process ended.
  std::vector<uint32_t> gateway_tenants;
  // Those of the tenants with a movable attachment whose active gateway it hit.
  std::vector<uint32_t> standby_tenants;
  // Those of the tenants with a lane at one of `lane_gateways`, which it hit.
  std::set<uint32_t> lane_tenants;
  std::set<std::string> lane_gateways;
  std::vector<LostReplica> lost_replicas;
  // It closed the connections of its processes.
  bool is_kill = false;
  bool is_repaired = false;
  bool expects_no_loss = false;
  // It left the controllers without a quorum, or partitioned controller connections.
  bool disables_controllers = false;

  // When the fault ceased to apply.
  Time get_end_time() const { return is_repaired ? repair_time : kNever; }
};

struct EventResults {
  Time first_event_time = kNever;
  std::vector<OperationRecord> operations;
  // From the request of each `update` of a slice with traffic until its reply.
  std::vector<traffic::Window> updates;
  uint64_t refused_count = 0;
  std::vector<FaultRecord> faults;
  std::vector<std::string> violations;
  // Before the first `operation` event.
  std::optional<PlacementSnapshot> placement_before;
};

// Runs a scenario's events, each on its own threads.
class EventRunner {
 public:
  EventRunner(Lab& lab, Workload& workload, ConfigMonitor& config_monitor,
              SliceMonitor& slice_monitor, uint64_t seed);

  // Returns when every event has finished, or at the lab's first failure.
  absl::StatusOr<EventResults> run_events();

 private:
  struct Operation {
    OperationRecord record;
    proto::Event::Phase phase = proto::Event::PHASE_UNSPECIFIED;
  };
  struct EventState {
    const proto::Event& event;
    uint32_t running_thread_count = 0;
    uint32_t started_count = 0;
    // A deque, because threads hold references to its elements.
    std::deque<Operation> operations;
    uint32_t finished_count = 0;
  };
  // One repetition of an event.
  struct Action {
    EventState& state;
    Random random;
    // The operation whose phase triggered it, if any.
    const Operation* trigger = nullptr;
    // The operation that it started, if any.
    Operation* operation = nullptr;
    // The event itself, or an item of its cycle.
    const proto::Event* event = nullptr;
    // Its element of `claimed_vswitches_`, if any.
    std::string claim;
    // If set, roles refer to these slices instead of an answer of the API.
    std::optional<proto::SliceList> slices;
  };

  // event_runner.cc: triggers and slice events.
  absl::Status run_repetitions(size_t event_index);
  absl::StatusOr<const Operation*> wait_for_phase(const proto::Event& event, uint32_t index);
  absl::Status wait_until_protected(const EventState& state);
  absl::Status wait_for_state(const std::function<bool()>& condition);
  EventState& find_event(const std::string& name);
  absl::Status run_action(Action& action);
  absl::StatusOr<std::string> claim_slice(const std::string& pattern, std::set<std::string>& slices,
                                          Random& random);
  absl::Status create_tenant(Action& action);
  absl::Status update_slice(const Action& action);
  absl::Status delete_tenant(Action& action);
  absl::Status observe_slice(const std::string& name);

  // fleet_events.cc
  absl::Status run_fleet_operation(Action& action);

  // move_events.cc
  absl::StatusOr<std::vector<proto::VSwitchView>> select_vswitches(VSwitchName& name,
                                                                   Action& action);
  std::vector<VSwitchName> find_matches(const VSwitchName& pattern);
  absl::StatusOr<VSwitchName> claim_vswitch(const VSwitchName& pattern, Action& action);
  absl::StatusOr<proto::OperationRequest> make_move_request(Action& action);
  absl::StatusOr<proto::OperationRequest> make_reshard_request(Action& action);
  absl::Status run_move(Action& action);
  absl::Status follow_operation(Operation& operation, const proto::OperationView& first_view);
  proto::MoveView find_latest_move(const VSwitchName& name);
  absl::Status cancel_move(const Action& action);

  // fault_events.cc
  absl::StatusOr<std::vector<const NodeSpec*>> select_nodes(const proto::Target& target,
                                                            size_t default_count, Action& action);
  FaultRecord make_fault_record(const proto::Event& event,
                                const std::vector<const NodeSpec*>& nodes,
                                const proto::SliceList& slices);
  absl::Status check_refusals(const std::string& vswitch_name);
  absl::Status check_expectations(const proto::Event::Fault& fault, Time injection_time);
  absl::Status repair_nodes(const proto::Event& event, const std::vector<const NodeSpec*>& nodes);
  absl::Status inject_fault(Action& action);

  Lab& lab_;
  Workload& workload_;
  ConfigMonitor& config_monitor_;
  SliceMonitor& slice_monitor_;
  const uint64_t seed_;
  Time start_time_{};

  std::mutex mutex_;
  // Notified when an operation changes its phase and when a thread of an event ends.
  std::condition_variable state_changed_;
  std::deque<EventState> events_;
  // A slice is in neither set while it is being created or deleted.
  std::set<std::string> present_slices_;
  std::set<std::string> absent_slices_;
  std::map<std::string, proto::SliceSpec> specs_by_slice_;
  // By SLICE/VSWITCH, and by SLICE/ for any vswitch of the slice.
  std::map<std::string, proto::MoveView> latest_moves_;
  // The SLICE/VSWITCH or SLICE/ of each exclusive move that is running.
  std::set<std::string> claimed_vswitches_;
  uint32_t active_fault_count_ = 0;
  EventResults results_;
};

}  // namespace zinnia::lab
