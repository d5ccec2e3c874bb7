#pragma once

#include "base/token_bucket.h"
#include "replication/replica_log.h"
#include "stream/stream_sender.h"

namespace zinnia {

// A snapshot is a stream of records, each this header and one chunk of table entries.
struct SnapshotRecordHeader {
  // Non-zero in the last record: the server's log position when it read the last chunk.
  uint64_t end_position;
};

// Whether the copies of `placement` restore a vswitch's protection, and so must not yield to
// packets.
bool is_repair(const SwitchContext& local, const proto::Placement& placement);

// Scans a complete replica's tables for one learner, in the background. The replica is normally a
// backup, which keeps the copy off the loaded primary. A learner cannot undo a chunk, so each is
// sent only when the state that it shows is committed, unless the copy is tentative.
class SnapshotServer {
 public:
  SnapshotServer(const VSwitchContext& context, const ReplicaLog& log, const SnapshotHeader& header,
                 Address learner, const proto::Placement& placement);

  uint64_t get_attempt() const { return header_.attempt; }
  bool is_tentative() const { return is_tentative_; }
  void handle_ack(const Ack& ack, Time now);

  // The log has committed or undone records.
  void handle_log_change();

 private:
  struct UncommittedChunk {
    uint64_t log_position = 0;
    // The end of the queue, and the cursor, before the chunk.
    uint64_t offset = 0;
    SnapshotCursor cursor;
  };

  Time serve_snapshot(Time now);
  Time scan_tables(Time now);

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  SnapshotHeader header_;
  bool is_tentative_;
  uint64_t scan_ahead_bytes_;
  ByteQueue queue_;
  StreamSender stream_;
  std::optional<TokenBucket> rate_limit_;
  SnapshotCursor cursor_;
  InlineQueue<UncommittedChunk, 1> uncommitted_;
  bool is_scan_finished_ = false;
  Task task_;
};

}  // namespace zinnia
