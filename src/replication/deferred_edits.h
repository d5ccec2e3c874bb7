#pragma once

#include "replication/output_edit.h"
#include "replication/replica_log.h"

namespace zinnia {

// The edits of a primary's holes, while their input is at a sender that does not supply it. Those
// outputs cannot be logged literally, so the edits are logged again instead: for a new learner,
// and so that the log before them can be freed.
class DeferredEdits {
 public:
  // The log holds `edits` above its edit floor.
  DeferredEdits(const ReplicaLog& log, std::vector<OutputEdit> edits);

  void restart_logging();
  // Appends a bounded part of the unlogged edits to those of the next record. Returns true if
  // more remain.
  bool select_edits(ByteVector& edits);
  // The records with all edits have committed.
  bool is_logged() const;

  // The first record that a successor needs, and the latest that has an edit.
  uint64_t get_first_position() const;
  uint64_t get_last_position() const { return last_position_; }

 private:
  const ReplicaLog& log_;
  std::vector<OutputEdit> edits_;
  size_t logged_count_ = 0;
  // The first record of the last complete copy, while another copy is being logged.
  uint64_t former_position_;
  uint64_t first_position_ = 0;
  uint64_t last_position_;
};

}  // namespace zinnia
