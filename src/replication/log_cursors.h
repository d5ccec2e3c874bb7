#pragma once

#include <list>

#include "base/inline_queue.h"
#include "replication/replica_state.h"

namespace zinnia {

// The log at a record boundary.
struct LogPoint {
  uint64_t position = 0;
  // No record below this position has an edit that a successor needs.
  uint64_t edit_floor = 0;
  // Follows the table changes of the records below `position`.
  UndoLog::Mark undo_mark = 0;
};

// What an uncommitted record does to one link. A batch lists the links that it changes, and any
// other record lists all.
struct PendingLink {
  // As of the record. A later checkpoint may give the link another index, but no other serial.
  uint32_t link_index = 0;
  uint32_t link_serial = 0;
  LinkCursors before;
  LinkCursors after;
};

// An uncommitted record: what its commit publishes, and what undoes it.
struct PendingRecord {
  // Drops and traffic count at the commit, because a successor would repeat them.
  struct Traffic {
    uint32_t packets_in = 0;
    uint32_t bytes_in = 0;
    uint32_t packets_out = 0;
    uint32_t bytes_out = 0;
  };
  struct Details {
    // The state before a checkpoint. Null for any other record.
    std::unique_ptr<const ReplicaState::Metadata> former_metadata;
    DropCounters drops;
  };

  // Null unless the record is a checkpoint.
  const ReplicaState::Metadata* get_former_metadata() const {
    return details == nullptr ? nullptr : details->former_metadata.get();
  }

  LogPoint end;
  Time appended_at{};
  Traffic traffic;
  // Its number of elements in LogCursors::pending_links.
  uint32_t link_count = 0;
  // Its commit wakes the control task.
  bool is_watched = false;
  // Null unless the record is a checkpoint or has drops.
  Details* details = nullptr;
};
static_assert(sizeof(PendingRecord) == 64);

// The fields of a log that each record reads or changes. Only ReplicaLog changes them.
struct LogCursors {
  // The view of the last record. Its epoch is zero before the first.
  View view;
  // After the last applied record, and after the last that is known to be committed.
  LogPoint end;
  LogPoint committed;
  // The end of the last checkpoint that this replica has appended.
  uint64_t checkpoint_end = 0;
  // The records between the two, and their links and details in the same order.
  InlineQueue<PendingRecord, 2> pending_records;
  InlineQueue<PendingLink, 4> pending_links;
  std::list<PendingRecord::Details> pending_details;
};

}  // namespace zinnia
