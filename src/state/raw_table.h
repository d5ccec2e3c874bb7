#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "state/deadline.h"
#include "state/index_updates.h"
#include "state/key_hasher.h"
#include "state/slot_array.h"
#include "state/table_section.h"
#include "state/table_summary.h"
#include "state/undo_log.h"

namespace zinnia {

// The memory of a table, separate so that it can be detached and freed incrementally.
struct alignas(kCacheLineSize) TableStorage {
  TableStorage(PageAllocator& allocator, size_t entry_size)
      : slots(allocator, entry_size), index(allocator) {}

  size_t get_memory_bytes() const { return slots.get_memory_bytes() + index.get_memory_bytes(); }
  void list_hot_memory(WorkingSet& set) const {
    set.add_object(*this);
    slots.list_hot_memory(set);
    index.list_hot_memory(set);
  }

  SlotArray slots;
  HashIndex index;
};

// A replicated table of untyped entries. An entry begins with its key, whose size is a multiple of
// 8, ends with its deadline, and has between kMinEntrySize and kPageSize - 1 bytes.
class alignas(kCacheLineSize) RawTable {
 public:
  // The table adds itself to `summary` when it first gets an entry.
  RawTable(PageAllocator& allocator, UndoLog& undo_log, TableSummary& summary, ExpiryTimes& times,
           KeyHasher hasher, TableId id, size_t key_size, size_t entry_size);

  TableId get_id() const { return id_; }
  size_t get_key_size() const { return key_size_; }
  size_t get_entry_size() const { return entry_size_; }
  size_t get_entry_count() const {
    return is_used_ ? storage_->slots.get_occupied_count() + uncopied_count_ : 0;
  }
  // See ExpiryTimes::is_foreign. The sweep keeps those entries.
  bool is_foreign(const uint8_t* entry) const {
    return times_.is_foreign && times_.is_foreign(id_, entry);
  }
  void set_foreign_count(uint32_t count) { foreign_count_ = count; }
  size_t get_own_entry_count() const {
    return std::max<size_t>(get_entry_count(), foreign_count_) - foreign_count_;
  }
  const KeyHasher& get_hasher() const { return hasher_; }
  const TableStorage& get_storage() const { return *storage_; }
  Tick get_deadline(const uint8_t* entry) const {
    return load<Tick>(entry + entry_size_ - sizeof(Tick));
  }
  // See ExpiryTimes::extend_deadline.
  Tick get_extended_deadline(const uint8_t* entry) const {
    return times_.extend_deadline ? times_.extend_deadline(id_, entry, get_deadline(entry))
                                  : get_deadline(entry);
  }

  // The address of an entry is valid while this count is unchanged.
  uint64_t get_erase_count() const { return erase_count_; }

  // The primary's writes. Each adds its slot to the next change set.
  // Returns a slot for the caller to fill with an entry that has `deadline`, or kNoSlot if none is
  // left.
  Slot insert_slot(uint32_t hash, Tick deadline);
  // Precedes the change of `entry`, whose new deadline is `deadline`.
  [[gnu::always_inline]] void prepare_update(Slot slot, Bytes entry, Tick deadline) {
    prepare_change(slot, entry, deadline);
    mark_dirty(slot);
  }
  // The same if only the deadline changes.
  [[gnu::always_inline]] void prepare_refresh(Slot slot, Bytes entry, Tick deadline) {
    prepare_change(slot, entry, deadline);
    summary_.record_change();
    refreshes_.push_back({deadline, slot});
  }
  void erase_slot(Slot slot, uint32_t hash);
  // For entries of unknown types. The first returns kNoSlot if `key` is absent, and the second
  // false if the table is full.
  Slot find_slot(const uint8_t* key) const;
  bool write_entry(const uint8_t* entry);
  void erase_key(const uint8_t* key);
  // Starts loading what those three read for at most kMaxPrefetchCount `keys`.
  static constexpr size_t kMaxPrefetchCount = 32;
  void prefetch_keys(std::span<const uint8_t* const> keys) const;
  // Runs the expiry handler and erases the slot.
  void expire_slot(Slot slot, uint32_t hash, Tick now);
  // The same, except that a flow's entry stays if the watermark has not reached its deadline.
  // Returns false, and keeps the entry visible, if its extended deadline is after `now`.
  bool expire_or_hide_slot(Slot slot, uint32_t hash, Tick now);
  // Whether such an entry has stayed since the last write_changes().
  bool has_hidden_entries() const { return has_hidden_entries_; }

  using ExpiryHandler = std::function<void(const uint8_t* entry, Tick now)>;
  void set_expiry_handler(ExpiryHandler handler) { expiry_handler_ = std::move(handler); }
  // Precedes the handler's calls in each step of a sweep, with at most kMaxHandledEntryCount
  // entries.
  using ExpiryPrefetcher = std::function<void(std::span<const uint8_t* const> entries)>;
  static constexpr size_t kMaxHandledEntryCount = 2 * size_t{kSlotsPerGroup};
  void set_expiry_prefetcher(ExpiryPrefetcher prefetcher) {
    expiry_prefetcher_ = std::move(prefetcher);
  }

  Slot get_end_slot() const { return is_used_ ? storage_->slots.get_end_slot() : 0; }
  bool has_changes() const { return !dirty_slots_.empty() || !refreshes_.empty(); }
  void write_changes(ByteVector& output);

  // Appends a section of at most `max_count` entries from `cursor` on. Returns the next cursor, or
  // kNoSlot at the end.
  Slot write_entries(Slot cursor, size_t max_count, ByteVector& output) const;

  enum class Source { kLog, kLogWhileLearning, kSnapshot };
  bool is_valid_section(const TableSection& section) const;

  void apply_section(const TableSection& section, Source source);
  // The same in two steps, so that the cache misses of several sections overlap. The first loads
  // what the first kApplyBatchSize changes write.
  static constexpr size_t kApplyBatchSize = HashIndex::kMaxPrefetchCount / 2;
  void prefetch_section(const TableSection& section) {
    prefetch_range(section, 0, std::min(section.get_length(), kApplyBatchSize));
  }
  void apply_prefetched_section(const TableSection& section, Source source, IndexUpdates& updates);
  // See HashIndex::extend_buckets().
  bool extend_index(uint32_t entry_count) { return storage_->index.extend_buckets(entry_count); }
  // Takes the entries of `source`, which has the same layout and hasher. This table must be empty,
  // and its allocator must accept their pages.
  void take_entries(RawTable& source);
  void finish_learning() { uncopied_deadlines_.clear(); }

  // Calls `visit(slot, entry)` for at most `max_count` entries, in a bounded number of groups from
  // `cursor` on. Returns the next cursor, or kNoSlot at the end.
  template <typename Visitor>
  Slot scan_entries(Slot cursor, size_t max_count, Visitor visit) const {
    const SlotArray& slots = storage_->slots;
    for (int budget = kMaxGroupsPerStep; cursor < slots.get_end_slot(); --budget) {
      if (budget == 0) {
        return cursor;
      }
      if (slots.is_valid_slot(cursor) && !slots.is_page_empty(cursor)) {
        uint64_t bits = slots.get_group(cursor).occupied >> (cursor % kSlotsPerGroup);
        for (; bits != 0; bits &= bits - 1) {
          const Slot slot = cursor + std::countr_zero(bits);
          if (max_count-- == 0) {
            return slot;
          }
          visit(slot, slots.get_entry(slot));
        }
      }
      cursor = slots.get_next_group(cursor);
    }
    return kNoSlot;
  }

  // Runs a bounded step of the sweep, which deletes the entries that have expired by the watermark.
  // The clock paces the steps, so a jump of the watermark causes no burst.
  void expire_entries();
  // Returns the clock of the next step, or kNever if that needs a watermark above `watermark`.
  Time get_next_expiry(Tick watermark) const;
  // Runs a step that deletes overdue entries too. Returns false if there is none, or if the batch
  // has used up its steps.
  bool reclaim_entries();
  // True if the sweep needs another step at once, because a busy primary inserts more entries
  // between two calls than one step deletes.
  bool is_sweep_behind() const {
    return sweep_cursor_ != kNoSlot && sweep_debt_ >= get_step_credit();
  }

  // Makes this empty table an overlay of `base`, which has the same layout and hasher and must not
  // change while this table exists. A scan visits only the entries that a lookup has copied.
  void set_base(const RawTable& base);
  bool has_base() const { return base_ != nullptr; }
  // Copies the base's entry for `key` and returns its slot here. Returns kNoSlot if there is none,
  // or if it was copied before.
  Slot copy_base_entry(const uint8_t* key, uint32_t hash);

  void mark_used() {
    if (!is_used_) [[unlikely]] {
      is_used_ = true;
      summary_.used_tables.push_back(this);
      // One that an undo has restored may have changes.
      summary_.record_change();
    }
  }
  void mark_unused() {
    is_used_ = false;
    std::erase(summary_.used_tables, this);
    summary_.next_expiry.reset();
  }

  // Empties the table and returns the memory that it had.
  std::unique_ptr<TableStorage> detach_storage();

  // What a lookup reads before it reaches the index and the entries, and what a change does too.
  void list_lookup_memory(WorkingSet& set) const;
  void list_hot_memory(WorkingSet& set) const;
  // Each starts to load a part of the latter, and reads what the one before it loads.
  void prefetch_members() const { zinnia::prefetch_members(is_used_, next_step_); }
  void prefetch_storage() const {
    zinnia::prefetch_members(storage_->slots, storage_->index);
    __builtin_prefetch(dirty_slots_.data());
  }

 private:
  // Some slots of one group.
  struct SlotSet {
    Slot first_slot;
    uint64_t bits;
  };

  struct Refresh {
    Tick deadline;
    Slot slot;
  };

  static constexpr int kMaxGroupsPerStep = 1024;
  static constexpr size_t kMaxDeletionsPerStep = 192;

  // A handler writes other tables too, so its table takes smaller steps.
  size_t get_step_size() const {
    return expiry_handler_ ? kSlotsPerGroup / 2 : kMaxDeletionsPerStep;
  }
  // A sweep may delete 9 entries for every 8 insertions. More would end it early, and make the load
  // of each second uneven.
  static constexpr size_t kInsertionDebt = 9;
  static constexpr size_t kDeletionCredit = 8;
  size_t get_step_credit() const { return kDeletionCredit * get_step_size(); }
  // A change set passes the debt of at most this many steps on to the next one.
  static constexpr size_t kMaxCarriedStepCount = 2;

  uint32_t hash_entry(const uint8_t* entry) const { return hasher_.compute_hash(entry, key_size_); }

  [[gnu::always_inline]] void prepare_change(Slot slot, Bytes entry, Tick deadline) {
    undo_log_.record_slot(*this, slot, entry);
    // The lower bounds remain true if a deadline rises.
    if (deadline < load<Tick>(entry.last(sizeof(Tick)).data())) {
      record_deadline(slot, deadline);
    }
  }

  // The group is usually not in the cache, and even a prefetch would wait for the TLB. In
  // write_changes(), which removes the duplicates, these misses overlap.
  [[gnu::always_inline]] void mark_dirty(Slot slot) {
    const Slot first_slot = slot - slot % kSlotsPerGroup;
    if (dirty_slots_.empty() || dirty_slots_.back().first_slot != first_slot) {
      summary_.record_change();
      dirty_slots_.emplace_back().first_slot = first_slot;
    }
    dirty_slots_.back().bits |= get_slot_bit(slot);
  }

  void record_deadline(Slot slot, Tick deadline) {
    Tick& group_deadline = storage_->slots.get_group(slot).earliest_deadline;
    group_deadline = std::min(group_deadline, deadline);
    Tick& page_deadline = storage_->slots.get_page_deadline(slot);
    page_deadline = std::min(page_deadline, deadline);
    earliest_deadline_ = std::min(earliest_deadline_, deadline);
  }

  void set_deadline(Slot slot, Tick deadline) {
    store(storage_->slots.get_entry(slot) + entry_size_ - sizeof(Tick), deadline);
    record_deadline(slot, deadline);
  }
  // Returns zero if there is none.
  Tick find_uncopied_deadline(Slot slot) const;
  void prefetch_range(const TableSection& section, size_t begin, size_t end);

  uint8_t* copy_slots(SlotSet set, uint8_t* output) const;
  void write_header(size_t offset, size_t write_count, size_t deletion_count, ByteVector& output,
                    uint8_t version = kStateFormatVersion) const;
  void write_dirty_slots(ByteVector& output);
  void write_refreshes(ByteVector& output);
  void apply_refreshes(const TableSection& section, size_t begin, size_t end, Source source);
  void apply_range(const TableSection& section, size_t begin, size_t end, Source source,
                   IndexUpdates& updates);
  void run_sweep_step(Tick now);
  uint64_t find_expired_slots(Slot first_slot, Tick now);
  void expire_slots(std::span<const SlotSet> sets, Tick now);

  // A lookup reads the members up to `base_`, and get_entry_count() begins with the first.
  bool is_used_ = false;
  bool has_hidden_entries_ = false;
  uint32_t foreign_count_ = 0;
  KeyHasher hasher_;
  std::unique_ptr<TableStorage> storage_;
  uint64_t erase_count_ = 0;
  size_t uncopied_count_ = 0;
  const RawTable* base_ = nullptr;

  // A change reads those up to `next_step_`.
  TableId id_;
  uint32_t key_size_;
  uint32_t entry_size_;
  UndoLog& undo_log_;
  TableSummary& summary_;
  ExpiryTimes& times_;
  std::vector<SlotSet> dirty_slots_;
  std::vector<Refresh> refreshes_;
  // A lower bound on all deadlines. During a sweep it covers only the part already swept.
  Tick earliest_deadline_ = kNoDeadline;
  // Raised by insertions during a sweep, and lowered by its steps.
  size_t sweep_debt_ = 0;
  // The next group to sweep, or kNoSlot between sweeps.
  Slot sweep_cursor_ = kNoSlot;
  // The watermark that the next sweep needs.
  Tick next_sweep_ = 0;
  Time next_step_ = Time::min();

  PageAllocator& allocator_;
  std::vector<Slot> copied_base_slots_;
  ExpiryHandler expiry_handler_;
  // Of the latest sweep and of the one before, which predicts its length.
  int64_t step_count_ = 0;
  int64_t previous_step_count_ = 0;
  // By page and index: the deadline that a learner's log has given to an entry which a chunk has
  // yet to supply, or zero.
  std::unordered_map<uint32_t, std::vector<Tick>> uncopied_deadlines_;
  ExpiryPrefetcher expiry_prefetcher_;
};

}  // namespace zinnia
