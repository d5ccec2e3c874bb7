#pragma once

#include "link/stream_sender.h"
#include "replication/replica_state.h"

namespace zinnia {

// Sends one epoch's log to its backups and learners, and derives the commit position from their
// acknowledgements. Positions continue across epochs, so a new primary also supplies whatever a
// backup lacks of the previous epoch.
//
// A commit needs one backup. With hedging, the fastest backup gets each record at once, and the
// others get fewer and larger sends unless a commit is late. See journal/cpu-per-packet.md.
class LogShipper {
 public:
  struct Progress {
    // The end of the records that the follower has applied.
    uint64_t position = 0;
    bool is_complete = false;
  };

  // The epoch's first record occupies `begin` to `first_record_end`. Nothing commits before it
  // does.
  LogShipper(const VSwitchContext& context, ByteQueue& log, const proto::ReplicaSet& replica_set,
             uint64_t begin, uint64_t first_record_end);

  // Drops the learners that are not listed, and starts the log of new ones at the current end.
  // Returns true if there are new ones; the caller then appends a checkpoint with the
  // configuration.
  bool set_learners(const google::protobuf::RepeatedPtrField<proto::Learner>& learners);

  // Off at first. A handoff needs it off, because it waits for particular followers.
  void set_hedging(bool is_hedging) { is_hedging_ = is_hedging; }

  void handle_ack(const LogAckHeader& header, const Ack& ack, Time now);

  // Sends the log, trims what every follower has applied, and returns the next deadline.
  Time transmit(Time now);

  Epoch get_epoch() const { return epoch_; }

  // Zero until the epoch's first record commits.
  uint64_t get_commit_position() const { return commit_position_; }

  // The round-trip time of the nearest backup that answers, or nullopt if no backup can commit.
  std::optional<Duration> get_commit_rtt() const;

  Progress get_progress(ReplicaId replica_id) const;
  uint64_t get_backup_lag() const;

  // Followers that need a part of the log which is no longer held.
  const std::vector<ReplicaId>& get_lagging_ids() const { return lagging_ids_; }

  void list_hot_memory(WorkingSet& set) const;

 private:
  struct Follower {
    ReplicaId id;
    Address address;
    bool is_backup;
    uint64_t start;
    StreamSender stream;
    // False until the first acknowledgement tells where a backup's log ends.
    bool is_located;
    bool is_complete = false;
    // The record boundary up to which `stream` may send, and when it last advanced.
    uint64_t limit = 0;
    Time limit_time = Time::min();
  };

  void update_commit_deadline(Time now);
  // Advances `follower.limit` unless hedging defers it. Returns the end of the deferral, or kNever.
  Time advance_limit(Follower& follower, Time now);
  void add_follower(const proto::Member& member, bool is_backup, uint64_t start);
  Follower* find_follower(ReplicaId replica_id) const;
  uint64_t get_position(const Follower& follower) const;
  void drop_lagging_follower(ReplicaId replica_id);
  void trim_log();

  const VSwitchContext& context_;
  ByteQueue& log_;
  Epoch epoch_;
  uint64_t first_record_end_;
  std::vector<std::unique_ptr<Follower>> followers_;
  std::vector<ReplicaId> lagging_ids_;
  uint64_t commit_position_ = 0;
  bool is_hedging_ = false;
  // The backup that last advanced commit_position_, or zero.
  ReplicaId fastest_backup_id_ = 0;
  // The commit is late if it has not reached timed_position_ at commit_deadline_.
  uint64_t timed_position_ = 0;
  Time commit_deadline_ = Time::min();
};

// The longest log tail that a primary keeps for a slow follower.
inline constexpr uint64_t kMaxLogTail = uint64_t{128} << 20;

}  // namespace zinnia
