#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Turns steps into transactions and tracks them. It also owns the two facilities that depend on
// this replica's own transactions: read barriers and the block of reserved IDs.
class Committer {
 public:
  struct Callbacks {
    // Runs when the result arrives, after a success has been applied to the cache.
    std::function<void(TransactionOutcome)> on_result;
    // Runs when the step should be evaluated again, unless it succeeded.
    std::function<void()> on_retry;
  };
  using ChangeHandler = std::function<void(std::span<const RecordChange>)>;

  Committer(ClusterState& state, const ReconcilerOptions& options, ChangeHandler handle_changes)
      : state_(state), options_(options), handle_changes_(std::move(handle_changes)) {}

  Step create_step(Time now, double unix_time_s) const;
  // Starts the step's transaction. If the step overlaps an unresolved transaction of this replica,
  // or used more IDs than are reserved, it is dropped, on_retry runs later, and the result is
  // false. With `can_share`, the step may commit or fail together with other such steps. See
  // journal/reconciler-transactions.md.
  bool submit_step(Step& step, Callbacks callbacks, bool can_share = false);
  void handle_result(uint64_t transaction_id, TransactionOutcome outcome, int64_t revision,
                     Time now);
  // After a snapshot, revisions of earlier transactions may belong to another store generation.
  void abandon_transactions(Time now);

  // Returns a barrier that has not started yet. Once get_completed_barrier() reaches it, the cache
  // holds every write that was committed before this call.
  uint64_t request_barrier();
  // Sets the record that each later barrier writes.
  void set_barrier_record(proto::BarrierRecord record) { barrier_record_ = std::move(record); }
  uint64_t get_next_barrier() const { return started_barrier_ + 1; }
  uint64_t get_completed_barrier() const { return completed_barrier_; }

  // Retries what has waited for the cache. Call before evaluating steps.
  void release_transactions(Time now);
  // Starts barriers and ID reservations, and moves the queued output to `output`.
  void flush_output(Time now, ReconcilerOutput& output);

 private:
  struct Pending {
    std::map<std::string, int64_t> comparisons;
    std::map<std::string, std::shared_ptr<proto::StoreRecord>> writes;
    std::vector<std::string> events;
    // One for each step.
    std::vector<Callbacks> callbacks;
    // The on_retry of the steps that this transaction blocks.
    std::vector<std::function<void()>> blocked_steps;
    // After a failure, when to retry even if no compared key has changed in the cache.
    Time retry_at = kNever;
  };

  void send_transaction(uint64_t transaction_id);
  // Returns when to call it again.
  Time send_shared_transaction(Time now);
  void release_transaction(uint64_t transaction_id);
  void start_barrier(Time now);
  void reserve_ids(Time now);

  ClusterState& state_;
  const ReconcilerOptions& options_;
  ChangeHandler handle_changes_;
  ReconcilerOutput output_;
  uint64_t last_transaction_id_ = 0;
  std::map<uint64_t, Pending> pending_;
  std::set<uint64_t> failed_ids_;
  // The unresolved transaction that writes each key.
  std::map<std::string, uint64_t> writers_;
  // The shared transaction that still takes steps, and the one sent before it. Zero if none.
  uint64_t open_shared_id_ = 0;
  uint64_t sent_shared_id_ = 0;
  Time shared_sent_at_{};

  proto::BarrierRecord barrier_record_;
  uint64_t requested_barrier_ = 0;
  uint64_t started_barrier_ = 0;
  uint64_t completed_barrier_ = 0;
  // The revision that the watch must reach for each committed barrier.
  std::map<uint64_t, int64_t> barrier_revisions_;
  std::map<uint64_t, uint64_t> barriers_by_transaction_;
  Time barrier_retry_at_ = kNever;

  uint64_t next_id_ = 0;
  uint64_t end_id_ = 0;
  std::vector<std::function<void()>> steps_without_ids_;
};

}  // namespace zinnia::reconciler
