#pragma once

#include "base/failover_timeouts.h"
#include "replication/replica_state.h"

namespace zinnia {

// How often a learner that waits for PageAllocator::has_reserve() asks again.
inline constexpr Duration kReservePollInterval = 250us;

// Requests one scan from a snapshot source and applies it to a learner's tables, in the background.
class SnapshotClient {
 public:
  SnapshotClient(const VSwitchContext& context, StateStore& store, const SnapshotHeader& header,
                 const SnapshotRequest& request, proto::Member source);

  ReplicaId get_source_id() const { return source_.replica_id(); }
  void handle_segment(const SnapshotHeader& header, const Segment& segment, Time now);

  // Once every chunk is applied: the position that the learner's log must reach.
  std::optional<uint64_t> get_end_position() const { return end_position_; }

  uint64_t get_entry_count() const { return entry_count_; }
  uint64_t get_byte_count() const { return stream_.get_position(); }

 private:
  Time run(Time now);
  Time apply_chunks(Time now);
  bool apply_chunk(Bytes record);

  const VSwitchContext& context_;
  StateStore& store_;
  SnapshotHeader header_;
  SnapshotRequest request_;
  proto::Member source_;
  ByteQueue queue_;
  StreamReceiver stream_;
  RetryTimer retry_;
  std::optional<uint64_t> end_position_;
  uint64_t entry_count_ = 0;
  bool has_failed_ = false;
  Task task_;
  // Wakes `task_` when the round-trip time to the source is first measured. It ends with the first
  // answer, because a lasting suspicion would keep a restarted source out of every repair.
  PeerMonitor::Watch watch_;
};

}  // namespace zinnia
