#pragma once

#include "base/failover_timeouts.h"
#include "replication/replica_state.h"
#include "replication/table_builder.h"

namespace zinnia {

// Requests one scan from a snapshot source and passes its chunks to a TableBuilder.
class SnapshotClient {
 public:
  SnapshotClient(const VSwitchContext& context, TableBuilder& builder, const SnapshotHeader& header,
                 const SnapshotRequest& request, proto::Member source);

  ReplicaId get_source_id() const { return source_.replica_id(); }
  void handle_segment(const SnapshotHeader& header, const Segment& segment, Time now);

  uint64_t get_byte_count() const { return stream_.get_position(); }

 private:
  Time receive_snapshot(Time now);
  Time forward_chunks(Time now);

  const VSwitchContext& context_;
  TableBuilder& builder_;
  SnapshotHeader header_;
  SnapshotRequest request_;
  proto::Member source_;
  ByteQueue queue_;
  StreamReceiver stream_;
  RetryTimer retry_;
  bool has_failed_ = false;
  Task task_;
  // Wakes `task_` when the round-trip time to the source is first measured. It ends with the first
  // answer, because a lasting suspicion would keep a restarted source out of every repair.
  PeerMonitor::Watch watch_;
};

}  // namespace zinnia
