#pragma once

#include <absl/container/node_hash_map.h>

#include "reconciler/attachments/lanes.h"
#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/claims.h"
#include "reconciler/moves/move_traffic.h"
#include "reconciler/operations/executor.h"
#include "reconciler/periodic_tasks.h"
#include "reconciler/replicas/vswitch_step.h"
#include "reconciler/sharding/resharding_machine.h"
#include "reconciler/state/committer.h"
#include "reconciler/state/pass_queue.h"
#include "reconciler/updates/key_rotation.h"

namespace zinnia::reconciler {

// Evaluates the records whose inputs have changed or whose timer has expired. Every replica
// evaluates every record, and a replica's rank for the record decides how long it waits to commit.
class Scheduler {
 public:
  Scheduler(const ClusterState& state, const ReconcilerOptions& options, Committer& committer,
            PlanQueue& plan_queue)
      : state_(state), options_(options), committer_(committer), plan_queue_(plan_queue) {}

  void set_live_replicas(std::vector<std::string> names) { live_replicas_ = std::move(names); }

  void mark_dirty(std::string key) { dirty_keys_.insert_value(std::move(key)); }
  void handle_record_change(const RecordChange& change);
  void handle_report(const proto::SwitchMessage& message);
  void handle_liveness_changes(const LivenessChanges& changes);

  // Evaluates records within a TurnBudget, and none while too many steps await the store.
  void run_tasks(Time now, double unix_time_s);
  // Whether another call of run_tasks() would evaluate a record.
  bool has_backlog() const { return !dirty_keys_.is_empty() && !is_window_full(); }
  Time get_deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }

 private:
  struct Task {
    Time wakeup = kNever;
    // Since when a step has been due at `due_revision` of the record.
    Time due_since = kNever;
    int64_t due_revision = 0;
    // The step's transaction is unresolved, or waits for another one.
    bool is_waiting = false;
    // The share of `window_usage_` that the unresolved step has.
    size_t window_share = 0;
    VSwitchTimers vswitch_timers;
    KeyTimers key_timers;
    ReshardingTimers resharding_timers;
    RateTrends rate_trends;
    ReleaseTimes release_times;
    LaneMoveTimes lane_move_times;
    DeletionTimes deletion_times;
    MountTableWrite mount_table_write;
    PlanCache plan_cache;
  };

  void mark_vswitches_dirty(const std::set<EndpointId>& ids);
  void mark_copying_vswitches_dirty(const std::vector<EndpointId>& ids);
  void mark_executor_dirty();
  void handle_placement_change(const proto::Placement& before, const proto::VSwitchRecord& after);
  void mark_gateway_group_dirty(const proto::AttachmentSpec& spec);
  void mark_moves_dirty(const proto::OperationRecord& operation);
  void evaluate_vswitch(const VSwitchStep& vswitch);
  void start_repairs(Step& step);
  void evaluate_record(const std::string& key, Step& step, Task& task);
  void prioritize_repairs(const std::string& key, Step& step);
  void submit_step(const std::string& key, Step& step, Task& task);
  void run_task(const std::string& key, Time now, double unix_time_s);
  bool is_window_full() const;
  int get_rank(const std::string& key) const;

  const ClusterState& state_;
  const ReconcilerOptions& options_;
  Committer& committer_;
  PlanQueue& plan_queue_;
  std::vector<std::string> live_replicas_;
  PassQueue<std::string> dirty_keys_{std::set<std::string>{kExecutorKey, kPeaksKey}};
  size_t window_usage_ = 0;
  // The vswitches that needed a repair when they were last evaluated.
  std::set<EndpointId> repair_ids_;
  // The tasks whose last step starts a repair, and has yet to commit.
  std::set<std::string> repairing_keys_;
  Time last_run_at_{};
  MoveTrafficRecorder move_traffic_{options_};
  ExecutorTimers executor_timers_;
  PeriodicTimers periodic_timers_;
  absl::node_hash_map<std::string, Task> tasks_;
  std::set<std::pair<Time, std::string>> timers_;
};

}  // namespace zinnia::reconciler
