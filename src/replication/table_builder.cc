#include "replication/table_builder.h"

#include "replication/snapshot_server.h"

namespace zinnia {
namespace {

// About 100 us of the packet thread, and 1 ms of the worker.
constexpr size_t kBytesPerTurn = 56 * 1024;
constexpr size_t kBytesPerJob = 1024 * 1024;
// Enough for a job that lasts until the packet thread's next poll.
constexpr size_t kMaxQueuedChunkBytes = 256 * 1024;
constexpr size_t kMaxQueuedBytes = 4 * kMaxQueuedChunkBytes;
// Timers that run this late show that the packet thread itself waits for a CPU.
constexpr Duration kMaxSchedulingDelay = 2ms;

}  // namespace

TableBuilder::TableBuilder(const VSwitchContext& context, StateStore& store,
                           const proto::Placement& placement)
    : context_(context),
      store_(store),
      placement_(placement),
      batch_(std::make_shared<Batch>(context.slice.local.allocator, store.get_hash_seed())),
      task_(context.slice.local.scheduler, Priority::kBackground,
            [this](Time now) { return build_tables(now); }) {
  batch_->builder = this;
  store_.set_mirror(this);
}

TableBuilder::~TableBuilder() {
  if (batch_ == nullptr) {
    return;
  }
  store_.set_mirror(nullptr);
  batch_->builder = nullptr;
  if (!has_job_) {
    reclaim_tables(batch_, context_.reclaimer);
  }
}

void TableBuilder::reclaim_tables(const std::shared_ptr<Batch>& batch, StateReclaimer& reclaimer) {
  batch->tables.get_store().drop_all_tables();
  reclaimer.add_store({batch, &batch->tables.get_store()});
}

bool TableBuilder::request_chunk_space() {
  if (queued_chunk_bytes_ < kMaxQueuedChunkBytes) {
    return true;
  }
  waiting_task_id_ = context_.slice.local.scheduler.get_running_task_id();
  return false;
}

bool TableBuilder::accepts_changes() const {
  // After the last chunk, a fast log could otherwise keep the queue from ever being empty.
  return batch_ == nullptr ||
         (progress_.end_position == 0 && queued_operations_.get_byte_count() < kMaxQueuedBytes);
}

void TableBuilder::add_chunk(const LearnerOperations::ApplyChunk& action, Bytes chunk) {
  if (batch_ != nullptr) {
    queued_chunk_bytes_ += chunk.size();
    add_operation(action, chunk);
  }
}

void TableBuilder::open_table(TableId id, size_t key_size, size_t entry_size) {
  add_operation(LearnerOperations::OpenTable{id, key_size, entry_size});
}

void TableBuilder::register_function(uint64_t function_id) {
  add_operation(LearnerOperations::RegisterFunction{function_id});
}

void TableBuilder::drop_tables(uint64_t function_id) {
  add_operation(LearnerOperations::DropTables{function_id});
}

void TableBuilder::apply_valid_changes(Bytes changes) {
  add_operation(LearnerOperations::ApplyChanges{}, changes);
}

void TableBuilder::add_operation(const LearnerOperations::Action& action, Bytes bytes) {
  queued_operations_.add_operation(action, bytes);
  if (!has_job_) {
    task_.wake();
  }
}

Time TableBuilder::build_tables(Time now) {
  SwitchContext& local = context_.slice.local;
  if (has_job_ || batch_ == nullptr) {
    return kNever;
  }
  if (batch_->operations.is_empty()) {
    std::swap(batch_->operations, queued_operations_);
    queued_chunk_bytes_ = 0;
    local.scheduler.wake_task(std::exchange(waiting_task_id_, kNoTask));
  }
  if (!batch_->operations.is_empty()) {
    if (CopyWorker* worker = find_worker()) {
      start_job(*worker);
      return kNever;
    }
    if (!local.allocator.has_reserve()) {
      return now + kReservePollInterval;
    }
    batch_->tables.execute_operations(batch_->operations, kBytesPerTurn, local.allocator);
    read_progress();
  }
  if (!batch_->operations.is_empty() || !queued_operations_.is_empty()) {
    return now;
  }
  if (progress_.end_position != 0) {
    store_.set_mirror(nullptr);
    store_.take_tables(batch_->tables.get_store());
    reclaim_tables(std::exchange(batch_, nullptr), context_.reclaimer);
    queued_operations_ = {};
    context_.task.wake();
  }
  return kNever;
}

// A job that has started on a machine without an idle CPU can stall for seconds.
CopyWorker* TableBuilder::find_worker() const {
  const SwitchContext& local = context_.slice.local;
  return context_.copy_worker != nullptr &&
                 progress_.entry_count >= context_.copy_worker->get_min_entry_count() &&
                 !local.scheduler.is_cpu_contended() &&
                 local.scheduler.get_scheduling_delay() < kMaxSchedulingDelay &&
                 !is_repair(local, placement_) && context_.copy_worker->is_available()
             ? context_.copy_worker
             : nullptr;
}

void TableBuilder::start_job(CopyWorker& worker) {
  has_job_ = true;
  worker.start_job({
      .run_work =
          [&batch = *batch_](PageAllocator& allocator) {
            batch.tables.execute_operations(batch.operations, kBytesPerJob, allocator);
          },
      .handle_completion =
          [batch = batch_, &reclaimer = context_.reclaimer] {
            if (batch->builder == nullptr) {
              reclaim_tables(batch, reclaimer);
              return;
            }
            batch->builder->has_job_ = false;
            batch->builder->read_progress();
            batch->builder->task_.wake();
          },
  });
}

void TableBuilder::read_progress() {
  const LearnerTables::Progress& progress = batch_->tables.get_progress();
  if (progress.failed_attempt != progress_.failed_attempt) {
    context_.counters.drops.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
  }
  progress_ = progress;
}

}  // namespace zinnia
