#pragma once

#include "replication/vswitch_context.h"
#include "runtime/copy_worker.h"
#include "state/learner_tables.h"

namespace zinnia {

// How often a learner that waits for pages or for its tables asks again.
inline constexpr Duration kReservePollInterval = 250us;

// Builds a learner's tables from its snapshot and its log, on the CopyWorker if that is available
// and otherwise in a background task. The replica's store stays empty until the last chunk is
// applied, and then takes the tables.
class TableBuilder final : private StateStore::Mirror {
 public:
  // `store` is learning. It and `placement` outlive this.
  TableBuilder(const VSwitchContext& context, StateStore& store, const proto::Placement& placement);
  TableBuilder(const TableBuilder&) = delete;
  TableBuilder& operator=(const TableBuilder&) = delete;
  ~TableBuilder() override;

  // If this returns false, the running task is woken when there may be space.
  bool request_chunk_space();
  void add_chunk(const LearnerOperations::ApplyChunk& action, Bytes chunk);
  // The log waits while this is false.
  bool accepts_changes() const;

  uint64_t get_entry_count() const { return progress_.entry_count; }
  // Once the store has the tables: the position that the learner's log must reach.
  std::optional<uint64_t> get_end_position() const {
    return batch_ == nullptr ? std::optional(progress_.end_position) : std::nullopt;
  }

 private:
  // All that a job uses. A job may outlive its builder.
  struct Batch {
    Batch(PageAllocator& allocator, uint64_t hash_seed) : tables(allocator, hash_seed) {}

    LearnerTables tables;
    LearnerOperations operations;
    // Only the packet thread uses it.
    TableBuilder* builder = nullptr;
  };

  void open_table(TableId id, size_t key_size, size_t entry_size) override;
  void register_function(uint64_t function_id) override;
  void drop_tables(uint64_t function_id) override;
  void apply_valid_changes(Bytes changes) override;

  void add_operation(const LearnerOperations::Action& action, Bytes bytes = {});
  Time build_tables(Time now);
  CopyWorker* find_worker() const;
  void start_job(CopyWorker& worker);
  void read_progress();
  static void reclaim_tables(const std::shared_ptr<Batch>& batch, StateReclaimer& reclaimer);

  const VSwitchContext& context_;
  StateStore& store_;
  const proto::Placement& placement_;
  // Null once `store_` has the tables.
  std::shared_ptr<Batch> batch_;
  // The worker owns `batch_`.
  bool has_job_ = false;
  // They follow those of `batch_`.
  LearnerOperations queued_operations_;
  size_t queued_chunk_bytes_ = 0;
  LearnerTables::Progress progress_;
  TaskId waiting_task_id_ = kNoTask;
  Task task_;
};

}  // namespace zinnia
