#pragma once

#include "reconciler/state/cluster_state.h"
#include "reconciler/state/plan_cache.h"

namespace zinnia::reconciler {

// One evaluation of a record or an API request. It reads the cluster state and collects at most one
// transaction, which is conditional on the cached revision of every key that it writes or requires.
// Evaluation has no other effect than to start plans, so the caller may discard a step.
class Step {
 public:
  Step(const ClusterState& state, Time now, double unix_time_s, uint64_t next_id)
      : state(state), store(state.store), now(now), unix_time_s(unix_time_s), next_id(next_id) {}

  // Returns whether `timeout` has passed since `since`, which may be kNever. If it has yet to pass,
  // the record is evaluated again at that time.
  bool has_elapsed(Time since, Duration timeout);
  void schedule_retry(Duration delay) { wakeup = std::min(wakeup, now + delay); }
  uint64_t allocate_id() { return next_id++; }

  // The record as it is once the step commits.
  RecordPointer find_written_record(const std::string& key) const;
  // Each returns the value to be written: at first, a copy of the cached record or an empty one.
  proto::StoreRecord& edit_record(const std::string& key);
  // Raises the placement's version.
  proto::VSwitchRecord& edit_vswitch(EndpointId id);
  // Raises the update's version.
  proto::AttachmentRecord& edit_attachment(EndpointId id);
  proto::MoveRecord& edit_move(uint64_t id);
  proto::OperationRecord& edit_operation(const proto::OperationRecord& operation);
  // A controller that does not support `level` stops when it reads the write.
  void raise_feature_level(FeatureLevel level);
  void erase_record(const std::string& key);
  void require_unchanged(const std::string& key);
  bool has_writes() const { return !writes.empty(); }

  const ClusterState& state;
  const StoreCache& store;
  const Time now;
  const double unix_time_s;
  uint64_t next_id;
  Time wakeup = kNever;
  std::map<std::string, int64_t> comparisons;
  // Null deletes the key.
  std::map<std::string, std::shared_ptr<proto::StoreRecord>> writes;
  // The unconfirmed attachments whose writes include what the switches report.
  std::set<EndpointId> adopted_ids;
  // Logged if the transaction commits.
  std::vector<std::string> events;
  // Required by plan_operation().
  PlanQueue* plan_queue = nullptr;
  PlanCache* plan_cache = nullptr;
  // The evaluation needs a plan that is not ready, so its writes must be discarded.
  bool awaits_plan = false;
};

std::string get_operation_key(const proto::OperationRecord& operation);

}  // namespace zinnia::reconciler
