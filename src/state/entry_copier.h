#pragma once

// Copies some entries from one store to another by key, while both are in use. Unlike logs and
// snapshots, these records name no slots, so the target may have entries of its own.

#include <absl/functional/function_ref.h>

#include "state/state_store.h"

namespace zinnia {

// Precedes an entry, or the key of a deleted one.
struct [[gnu::packed]] CopiedEntryHeader {
  uint64_t function_id;
  uint8_t table_index;
  uint8_t is_deletion;
};

class EntryCopier {
 public:
  // A position in a scan. Slots are equal on all replicas, so a successor can continue it.
  struct Cursor {
    TableId table;
    Slot slot = 0;
    // The entries that copy_entries() has appended.
    uint64_t selected_count = 0;
  };
  using EntryFilter = absl::FunctionRef<bool(TableId, const uint8_t* entry)>;
  // Adds the offset to the times in an entry's value.
  using TimeShifter = absl::FunctionRef<void(TableId, uint8_t* entry, Duration)>;

  explicit EntryCopier(StateStore& store) : store_(store) {}

  // Examines at most `max_count` entries of one table, and appends the selected ones. Returns true
  // when the scan is finished.
  bool copy_entries(Cursor& cursor, size_t max_count, EntryFilter is_selected,
                    ByteVector& output) const;
  // Appends the present state of each selected key that was written since `mark`, which must not be
  // committed. It reads the undo log, so the writes themselves cost nothing more.
  void copy_changes(UndoLog::Mark mark, EntryFilter is_selected, ByteVector& output) const;
  // Scans like copy_entries(), and runs no expiry handler.
  bool erase_entries(Cursor& cursor, size_t max_count, EntryFilter is_selected);

  // Writes the output of another store, whose clock is `clock_offset` behind. No deadline becomes
  // earlier. Returns false, possibly after some writes, if it is malformed or a table is full.
  bool apply_entries(Bytes records, Duration clock_offset, TimeShifter shift_times);

 private:
  using EntryVisitor = absl::FunctionRef<void(RawTable&, Slot, const uint8_t* entry)>;
  bool scan_entries(Cursor& cursor, size_t max_count, EntryVisitor visit) const;

  StateStore& store_;
};

}  // namespace zinnia
