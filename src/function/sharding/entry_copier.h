#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "function/sharding/table_owner.h"
#include "function/sharding/transit_counts.h"

namespace zinnia {

class Function;
class TimeoutRaises;

// Precedes each record of an EntryCopier.
struct [[gnu::packed]] CopiedEntryHeader {
  enum class Kind : uint8_t {
    // An entry, and the result of TableOwner::append_entry_context().
    kEntry,
    // A key.
    kDeletion,
    // A record of TableOwner::take_unsharded_state().
    kResidue,
    // The body of kEntry, and then the entry's extended deadline.
    kExtendedEntry,
  };

  uint64_t function_id;
  uint8_t table_index;
  Kind kind;
  uint16_t body_size;
};

// Copies the entries of some buckets from one shard to another, while both are in use. Unlike logs
// and snapshots, its records name no slots, so the target may have entries of its own.
//
// Only a primary calls the functions that take a cursor or records, and all of them write entries.
class EntryCopier {
 public:
  // A position in a scan. The default value starts one.
  struct Cursor {
    TableId table;
    Slot slot = 0;
    // The entries that copy_entries() has appended.
    uint64_t selected_count = 0;
  };

  EntryCopier(StateStore& store, TimeoutRaises& timeout_raises)
      : store_(store), timeout_raises_(timeout_raises), counts_(store) {}

  // `functions` are in pipeline order, with their IDs. `shard` is null in a whole vswitch.
  void configure(std::vector<std::pair<uint64_t, Function*>> functions, TableOwner& reassembler,
                 const Shard* shard);
  // While it is set, expiry and the functions' scans skip the entries of other shards' buckets.
  void set_transferring(bool is_transferring);
  // Whether `entry` is in a bucket of another shard, also outside a transfer.
  bool is_entry_foreign(TableId table, const uint8_t* entry) const;
  // Excludes such entries from the tables' counts, after a change of the buckets' owners.
  void publish_counts() const { counts_.publish_counts(is_transferring_ ? shard_ : nullptr); }

  // For a follower, which may have published counts as a primary, and whose tables may be
  // incomplete.
  void withdraw_counts() const { counts_.publish_counts(nullptr); }

  // Forgets the position of an earlier transfer's scan.
  void reset_scan() { counts_.erase_counts(); }
  // Returns how far any primary has scanned since then, or nullopt if the scan must start again.
  std::optional<Cursor> resume_scan();
  // Examines at most `max_count` entries of one table, and appends those that `buckets` need.
  // Returns true when the scan is finished.
  bool copy_entries(const BucketSet& buckets, Cursor& cursor, size_t max_count, ByteVector& output);
  // Appends the present state of each such key that was written since `mark`, which must not be
  // committed. It reads the undo log, so the writes themselves cost nothing more. No write may come
  // between it and the next copy_entries(). If the target has only what the unfinished `first_scan`
  // has passed, the other slots are omitted.
  void copy_changes(const BucketSet& buckets, UndoLog::Mark mark, ByteVector& output,
                    const Cursor* first_scan = nullptr);
  // The subscribers that the latest scan would separate from their pool address, up to one more
  // than kMaxSteeringExceptionCount. Unless it is empty, the transfer must not commit.
  SteeringRanges list_steering_exceptions() const;
  // Scans like copy_entries(), and runs no expiry handler.
  bool erase_entries(const BucketSet& buckets, Cursor& cursor, size_t max_count);
  // For a shard without buckets. Appends a bounded part of the residue, which it removes. Returns
  // true when none is left.
  bool take_unsharded_state(ByteVector& output);

  // After a loss of state: the tables can have entries of buckets that have left this shard since.
  void mark_outdated();
  // This shard's buckets have changed, which a recovered shard may learn without a transfer.
  void handle_cut_over();
  // Erases a bounded number of those entries, like erase_entries(). It waits for a transfer's end.
  void erase_outdated_entries(Time clock);
  Time get_next_erasure() const {
    return outdated_cursor_.has_value() && !is_transferring_ ? next_erasure_ : kNever;
  }

  // Writes the output of another shard. Returns false, possibly after some writes, if it is
  // malformed or a table is full.
  bool apply_entries(Bytes records, const ImportTime& time);

  void list_hot_memory(WorkingSet& set) const { set.add_object(outdated_cursor_); }

 private:
  using Kind = CopiedEntryHeader::Kind;

  // Computes the scopes of one table's entries.
  struct TableScopes {
    EntryScope get_scope(const uint8_t* entry) const {
      return owner != nullptr ? owner->get_entry_scope(table_index, entry, steering) : kShardScope;
    }

    // Null if the table's function is unknown.
    TableOwner* owner;
    uint8_t table_index;
    EntrySteering steering;
  };

  TableScopes get_table_scopes(TableId table) const;
  bool is_foreign(EntryScope scope) const {
    return scope.has_bucket() && !shard_->owns_bucket(scope.bucket);
  }

  // Calls `visit(table, scopes, slot, entry)`. Returns the table that it has scanned, or null if
  // the scan is finished.
  template <typename Visitor>
  RawTable* scan_entries(Cursor& cursor, size_t max_count, Visitor visit) const;
  // Appends `entry` if `buckets` need it. Returns its scope.
  EntryScope copy_entry(const BucketSet& buckets, const RawTable& table, const TableScopes& scopes,
                        const uint8_t* entry, ByteVector& output);
  // `former` is the slot's entry before the first write, or null if it was free.
  void copy_change(const BucketSet& buckets, const RawTable& table, const TableScopes& scopes,
                   Slot slot, const uint8_t* former, const Cursor* first_scan, ByteVector& output);
  bool apply_entry(RawTable& table, const TableScopes& scopes, Bytes body, Tick extended_deadline,
                   const ImportTime& time);
  // Erases nothing unless `key` is that of an entry of another shard's bucket.
  void apply_deletion(RawTable& table, const TableScopes& scopes, const uint8_t* key);
  // Prefetches for the first records, which have one table. Returns their number.
  size_t prefetch_records(Bytes records) const;
  // A write of the counts is logged, so one follows all changes of a call.
  void count_entry(TableId table, Bucket bucket, int change);
  void write_counts();

  StateStore& store_;
  TimeoutRaises& timeout_raises_;
  TransitCounts counts_;
  std::map<TableId, std::pair<Bucket, int>> count_changes_;
  std::vector<std::pair<uint64_t, Function*>> functions_;
  TableOwner* reassembler_ = nullptr;
  const Shard* shard_ = nullptr;
  bool is_transferring_ = false;
  // By subscriber: the bucket of its pool address.
  std::map<uint32_t, Bucket> steering_exceptions_;
  bool has_new_exception_ = false;
  // The position of take_unsharded_state(): an index into `functions_`, and that function's cursor.
  size_t residue_index_ = 0;
  Slot residue_cursor_ = 0;
  ByteVector imported_entry_;
  // The scan of erase_outdated_entries().
  bool is_outdated_ = false;
  std::optional<Cursor> outdated_cursor_;
  Time next_erasure_{};
};

}  // namespace zinnia
