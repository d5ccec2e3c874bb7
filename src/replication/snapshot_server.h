#pragma once

#include "base/token_bucket.h"
#include "link/stream_sender.h"
#include "replication/replica_state.h"

namespace zinnia {

// A snapshot is a stream of records, each this header and one chunk of table entries.
struct SnapshotRecordHeader {
  // Non-zero in the last record: the server's log position when it read the last chunk.
  uint64_t end_position;
};

// Scans a complete replica's tables for one learner, in the background. The replica is normally a
// backup, which keeps the copy off the loaded primary.
class SnapshotServer {
 public:
  // A `bytes_per_s` of zero means no cap.
  SnapshotServer(const VSwitchContext& context, const ReplicaState& state,
                 const SnapshotHeader& header, Address learner, uint64_t bytes_per_s);

  uint64_t get_attempt() const { return header_.attempt; }
  void handle_ack(const Ack& ack, Time now);

 private:
  Time run(Time now);
  Time scan_tables(Time now);

  const VSwitchContext& context_;
  const ReplicaState& state_;
  SnapshotHeader header_;
  Address learner_;
  ByteQueue queue_;
  StreamSender stream_;
  std::optional<TokenBucket> rate_limit_;
  SnapshotCursor cursor_;
  bool is_scan_finished_ = false;
  Task task_;
};

}  // namespace zinnia
