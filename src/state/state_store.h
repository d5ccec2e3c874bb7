#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/feature_level.h"
#include "base/page_allocator.h"
#include "base/time.h"
#include "base/working_set.h"
#include "state/deadline.h"
#include "state/table_id.h"
#include "state/table_summary.h"
#include "state/undo_log.h"

namespace zinnia {

class RawTable;
struct TableStorage;

// A position in a scan of all tables. The default value is the start.
struct SnapshotCursor {
  TableId table;
  uint32_t slot = 0;
  // As at the start of the scan. A learner gets the entries of later slots from the log.
  std::map<TableId, uint32_t> end_slots;
};

// All tables of one replica. It does no I/O, reads no clock and is deterministic.
class StateStore {
 public:
  // Builds a store's tables elsewhere. Its methods follow those of StateStore.
  class Mirror {
   public:
    virtual ~Mirror() = default;

    virtual void open_table(TableId id, size_t key_size, size_t entry_size) = 0;
    virtual void register_function(uint64_t function_id) = 0;
    virtual void drop_tables(uint64_t function_id) = 0;
    virtual void apply_valid_changes(Bytes changes) = 0;
  };

  // `hash_seed` keys the hash indexes. Indexes are local, so replicas may use different seeds.
  explicit StateStore(PageAllocator& allocator, uint64_t hash_seed = 0);
  // An overlay: lookups and counts include the entries of `base`, and writes stay here. `base` must
  // not change while the overlay exists. An overlay is neither replicated nor swept.
  StateStore(PageAllocator& allocator, const StateStore& base);
  StateStore(const StateStore&) = delete;
  StateStore& operator=(const StateStore&) = delete;
  // Frees all remaining pages at once. The packet thread drains a large store first, with
  // drop_all_tables() and run_maintenance().
  ~StateStore();

  // Returns table `id`, creating it if necessary. The reference is valid until drop_tables().
  // RawTable describes the sizes; functions use the typed Table instead.
  RawTable& open_table(TableId id, size_t key_size, size_t entry_size);
  // Declares that the function exists, with or without tables, until drop_tables().
  void register_function(uint64_t function_id);
  // Null if there is no such table.
  RawTable* find_table(TableId id) const;
  // Returns the table with the lowest ID that is not below `id`, or null.
  const RawTable* find_next_table(TableId id) const;
  // The tables that have had an entry.
  const std::vector<RawTable*>& get_used_tables() const { return summary_.used_tables; }
  // Removes the tables of a function, with their unwritten changes.
  void drop_tables(uint64_t function_id);
  // Discards the contents of every table. References to tables stay valid.
  void drop_all_tables();
  // Frees a bounded number of pages of dropped tables. Returns true if more remain.
  bool run_maintenance();

  // While recording is on, writes through a Table and drop_tables() can be undone.
  void set_undo_recording(bool is_recording) { undo_log_.set_recording(is_recording); }
  UndoLog::Mark get_undo_mark() const { return undo_log_.get_mark(); }
  const UndoLog& get_undo_log() const { return undo_log_; }
  // Makes the changes before `mark` final.
  void commit_changes(UndoLog::Mark mark);
  // Reverts the changes since `mark`. Slots that write_changes() has not taken stay in its next
  // output.
  void undo_changes(UndoLog::Mark mark);

  // Selects the tables and layouts that functions write. All replicas change it at one log
  // position.
  FeatureLevel get_feature_level() const { return feature_level_; }
  void set_feature_level(FeatureLevel level) { feature_level_ = level; }

  // Takes Checkpoint.state_loss_clock_ns and state_loss_count. All replicas change them at one log
  // position.
  void set_state_loss(Time clock, uint32_t count) {
    state_loss_clock_ = clock;
    state_loss_count_ = count;
  }
  uint32_t get_state_loss_count() const { return state_loss_count_; }
  // How long before `clock` a recovery continued from outdated tables, or kNever.
  Duration get_state_loss_age(Time clock) const {
    return state_loss_clock_ == Time{} ? kNever : clock - state_loss_clock_;
  }

  bool has_changes() const;
  // Appends each slot that was written or deleted since the last call, once.
  void write_changes(ByteVector& output);
  // Applies the output of one write_changes() call and keeps the indexes current. Returns false,
  // and changes nothing, if `changes` is malformed or names an unknown table.
  bool apply_changes(Bytes changes);
  // The same in two steps. The second takes any number of consecutive valid outputs, and is faster
  // than a call for each.
  bool validate_changes(Bytes changes) const { return validate_sections(changes, false); }
  void apply_valid_changes(Bytes changes);

  // Appends one chunk, which may be empty, and returns true when the scan is finished. The chunk
  // exceeds `max_bytes` only if one entry does. Works on a primary and on a complete follower.
  bool read_snapshot(SnapshotCursor& cursor, size_t max_bytes, ByteVector& output) const;
  // Discards all contents. Until finish_learning(), a chunk never overwrites or resurrects a slot
  // that apply_changes() touched. Every chunk must be read at or after the log position from which
  // this store receives changes.
  void begin_learning();
  // Returns the chunk's entry count. Returns nullopt, and changes nothing, if `chunk` is malformed,
  // has an unknown table of an existing function, or the store is not learning.
  std::optional<size_t> apply_snapshot(Bytes chunk);
  void finish_learning();
  // Unless it is null, `mirror` is told of all present and later tables and functions, and gets
  // the changes instead of this store.
  void set_mirror(Mirror* mirror);
  // Takes the entries of `source`, which a mirror has built with get_hash_seed().
  void take_tables(StateStore& source);
  uint64_t get_hash_seed() const { return hash_seed_; }

  // Precedes each batch. See ExpiryTimes. While the allocator is over its capacity, an entry stays
  // overdue for at most two periods of 2^20 insertions, whatever `watermark` is.
  void set_times(Time clock, Time watermark);
  const ExpiryTimes& get_times() const { return times_; }
  void set_foreign_filter(decltype(ExpiryTimes::is_foreign) filter) {
    times_.is_foreign = std::move(filter);
  }
  void set_deadline_extender(decltype(ExpiryTimes::extend_deadline) extender) {
    times_.extend_deadline = std::move(extender);
  }
  // Calls set_times(), and deletes entries whose deadline both times have passed: a bounded number,
  // plus 9/8 for each insertion that no step has repaid yet. Only a primary calls it.
  void expire_entries(Time clock, Time watermark = kNever);
  // Runs only the steps of expire_entries() that insertions have made due. A call before each batch
  // makes them count toward the time of the turn, and leaves the timers the debt of one batch.
  void repay_sweep_debt();
  // The clock at which expire_entries() next has work with `watermark`, or kNever.
  Time get_next_expiry(Time watermark = kNever) const;
  // Calls Table::reclaim_entries() for all tables but the auxiliary ones, of `function_id` or of
  // every function. Returns false if no call did anything.
  bool reclaim_flows(std::optional<uint64_t> function_id);

  size_t get_entry_count() const;
  // The entries of all tables but the auxiliary ones, without foreign entries.
  size_t get_flow_count() const;
  // What a memory limit counts: those entries and their share of the indexes. Unlike
  // get_memory_bytes(), it is equal on all replicas and falls with every deletion.
  size_t get_charged_bytes() const;
  // Includes dropped tables that run_maintenance() has not freed yet.
  size_t get_memory_bytes() const;
  // The memory of one function's tables.
  size_t get_memory_bytes(uint64_t function_id) const;
  // Equal for equal entries in equal slots. Scans everything, so it is for tests only.
  uint64_t compute_digest() const;

  // What each batch reads of the store itself, and of all tables of a function.
  void list_hot_memory(WorkingSet& set) const;
  void list_tables(uint64_t function_id, WorkingSet& set) const;
  // Precedes changes of many tables, whose cache misses would otherwise follow each other.
  void prefetch_tables() const;

 private:
  bool validate_sections(Bytes sections, bool is_snapshot) const;

  // The earliest RawTable::get_next_expiry().
  Time find_next_expiry(Tick watermark) const;
  Time get_earliest_expiry() const {
    return summary_.next_expiry.has_value() ? *summary_.next_expiry : update_earliest_expiry();
  }
  Time update_earliest_expiry() const;

  // Each batch reads the members from here to the beginning of `times_`.
  UndoLog undo_log_;
  mutable TableSummary summary_;
  Time next_expiry_step_ = Time::min();
  // When the previous and the current period of insertions began.
  Time min_watermark_{};
  Time period_begin_{};
  Time state_loss_clock_{};
  uint32_t state_loss_count_ = 0;
  FeatureLevel feature_level_ = kMaxFeatureLevel;
  bool learning_ = false;
  Mirror* mirror_ = nullptr;
  ExpiryTimes times_;

  PageAllocator& allocator_;
  uint64_t hash_seed_;
  const StateStore* base_ = nullptr;
  std::map<TableId, std::unique_ptr<RawTable>> tables_;
  std::vector<std::unique_ptr<TableStorage>> dropped_storage_;
  std::set<uint64_t> function_ids_;
};

}  // namespace zinnia
