#pragma once

#include "replication/replica_log.h"
#include "stream/stream_sender.h"

namespace zinnia {

// The longest log tail that a primary keeps for a slow follower.
inline constexpr uint64_t kMaxLogTail = uint64_t{128} << 20;
// The same for a silent one, while the switch is over its memory capacity.
inline constexpr uint64_t kMaxLogTailOverCapacity = uint64_t{2} << 20;

// Sends a replica's log to others in one view, and derives the commit position from the
// acknowledgements of voters. Positions continue across views, so it also supplies whatever a
// follower lacks of earlier ones.
//
// A commit needs one voter. With hedging, the fastest voter gets each record at once, and the other
// gets fewer and larger sends unless a commit is late. See journal/cpu-per-packet.md.
class LogShipper {
 public:
  struct Progress {
    // The end of the committed records that the follower has applied.
    uint64_t position = 0;
    bool is_complete = false;
    // See FollowerStatus.
    uint64_t config_version = 0;
  };

  LogShipper(const VSwitchContext& context, ReplicaId replica_id, ReplicaLog& log,
             const View& view);

  // Sends the log from `position`, or from where the follower turns out to be. Nothing commits
  // below `start.sync_position`.
  void add_follower(const proto::Member& member, uint64_t position, const LogStart& start);
  // The same for a remote replica, whose pace limits nothing.
  void add_remote_follower(const proto::Member& member, uint64_t position, const LogStart& start);
  // True also for one that was dropped as lagging.
  bool has_follower(ReplicaId replica_id) const;
  // Drops the followers that are neither voters nor in `members`.
  void retain_followers(const google::protobuf::RepeatedPtrField<proto::Member>& members);

  // Sends the kLogStart again, to a follower that does not know its primary.
  void announce_view(ReplicaId replica_id);
  // Continues in term 0 of the epoch that the committed handoff has started, also to its members.
  void pass_on_handoff();

  // Follows the commitments in the log's configuration.
  void update_committed_rate();

  // Off at first. A handoff needs it off, because it waits for particular followers.
  void set_hedging(bool is_hedging) { is_hedging_ = is_hedging; }

  // Makes learners apply uncommitted records too. See Placement.tentative_term.
  void set_tentative(bool is_tentative) { is_tentative_ = is_tentative; }

  // Sends no further records to the learners behind a long path, which other slices may share.
  void set_distant_learners_held(bool is_held) {
    if (is_held || are_learners_held_) [[unlikely]] {
      are_learners_held_ = is_held;
      update_holds();
    }
  }

  void handle_ack(const LogAckHeader& header, const Ack& ack, Time now);

  // Sends what is due and returns the next deadline. Call it after each record, acknowledgement and
  // setter, always from one work item, which the paths then wake.
  Time transmit(Time now);
  // Whether transmit() would send something. See bind_work().
  bool has_due_work(Time now) const;
  // Frees the log that no follower and no edit needs.
  void trim_log();

  const View& get_view() const { return view_; }

  // Zero until the term's first record commits.
  uint64_t get_commit_position() const { return commit_position_; }

  // The round-trip time of the nearest voter that answers, or nullopt if there is no voter.
  std::optional<Duration> get_commit_rtt() const;

  // Whether a commit is so late that the primary may have been deposed.
  bool is_commit_overdue(Time now) const {
    return log_.get_uncommitted_since() < now - kMaxCommitLateness && is_lateness_unexplained(now);
  }
  // False while the path to every voter holds back a part of the log.
  bool has_capacity() const {
    return log_.get_commit_position() == log_.get_position() || has_voter_with_capacity();
  }
  // No voter has been sent the whole log, or the path to a follower that answers holds a part back.
  bool has_unsent_log() const;
  // The largest Path::get_validated_window() of a voter.
  uint64_t get_validated_window() const;
  // The least Progress::position of the followers that answer.
  uint64_t get_slowest_position() const;
  Progress get_progress(ReplicaId replica_id) const;
  uint64_t get_backup_lag() const;
  // Whether the switch of a voter that answers is over its memory capacity.
  bool has_voter_over_capacity() const {
    return has_capacity_report_ && std::ranges::any_of(followers_, &Follower::limits_memory);
  }

  void list_hot_memory(WorkingSet& set) const;

  // Followers that need a part of the log which is no longer held.
  const std::vector<ReplicaId>& get_lagging_ids() const { return lagging_ids_; }

 private:
  // Input waits at its sender once a commit is this much later than two round trips, which bounds
  // what a deposed primary must undo.
  static constexpr Duration kMaxCommitLateness = 2ms;

  // Each record reads the first cache line.
  struct alignas(64) Follower {
    bool is_voter() const { return start.sync_position != LogStart::kNone; }
    bool is_answering() const { return stream.get_unanswered_probe_count() < 2; }
    bool limits_memory() const { return is_over_capacity && is_voter() && is_answering(); }

    // The record boundary up to which `stream` may send.
    uint64_t limit = 0;
    // While hedging defers this follower, a record from `release_time` on raises `limit`. A timer
    // does so at `release_deadline`.
    Time release_time = Time::min();
    Time release_deadline = Time::min();
    // Neither applies before this time while `is_thin_` holds.
    Time thin_release_time = Time::min();
    // Until the first acknowledgement, the position is the beginning of the log.
    Progress progress;
    bool needs_start = true;
    // Its `limit` stays. See update_holds().
    bool is_held = false;
    bool is_remote = false;
    uint32_t session = 0;
    LogStart start;
    StreamSender stream;
    // As in the last message. `stream` refers to it.
    LogDataHeader header{};
    bool is_over_capacity = false;
    ReplicaId id;
    Address address;
    RetryTimer start_timer{};
  };

  // The commit position that `follower` is told.
  uint64_t get_apply_limit(const Follower& follower) const {
    return is_tentative_ && !follower.is_voter() && !follower.is_remote
               ? log_.get_position()
               : log_.get_commit_position();
  }
  // The end of the log that `follower` gets once no deferral applies.
  uint64_t get_send_limit(const Follower& follower) const {
    return is_hedging_ && !follower.is_voter() ? get_apply_limit(follower) : log_.get_position();
  }
  // When `follower.limit` is to advance, given that `time` applies to a deferred follower.
  Time get_release_time(const Follower& follower, Time time) const;
  // Whether the follower needs a new LogProgress even without a record. One that is no voter must
  // learn of a commit, and a voter that its deferred records are awaited.
  bool awaits_progress(const Follower& follower) const {
    const LogProgress& progress = follower.header.progress;
    return follower.is_voter()
               ? !allows_deferral() && progress.may_defer_records != 0
               : progress.commit_position < std::min(get_apply_limit(follower), follower.limit);
  }
  // A handoff waits for the applied log, and so does a learner at the source of its snapshot.
  bool allows_deferral() const { return is_hedging_ && !has_learner_; }
  bool may_defer_records(const Follower& follower) const;
  bool is_lateness_unexplained(Time now) const;
  bool has_voter_with_capacity() const;
  bool is_lagging(const Follower& follower) const;
  void update_holds();
  void locate_follower(Follower& follower, uint32_t session, const Ack& ack);
  void update_commit_deadline(Time now);
  void release_records(Follower& follower, Time now);
  // Returns the next deadline.
  Time send_start(Follower& follower, Time now);
  void select_traffic_class(Follower& follower) const;
  Time transmit_to(Follower& follower, Time now);
  Follower* find_follower(ReplicaId replica_id) const;
  void remove_followers(absl::FunctionRef<bool(const Follower&)> is_removed);
  void drop_lagging_follower(ReplicaId replica_id);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  absl::InlinedVector<std::unique_ptr<Follower>, 2> followers_;
  // The voter that last advanced commit_position_, or null.
  const Follower* fastest_voter_ = nullptr;
  uint64_t commit_position_ = 0;
  // The commit is late if it has not reached timed_position_ at commit_deadline_.
  uint64_t timed_position_ = 0;
  Time commit_deadline_ = Time::min();
  View view_;
  bool is_hedging_ = false;
  // At the last transmit(), the switch had little traffic and all voters were near.
  bool is_thin_ = false;
  bool is_tentative_ = false;
  // Some follower is neither a voter nor a remote replica.
  bool has_learner_ = false;
  bool are_learners_held_ = false;
  // Some follower has reported FollowerStatus::State::kOverCapacity in this view.
  bool has_capacity_report_ = false;
  ReplicaId replica_id_;
  std::vector<ReplicaId> lagging_ids_;
};

}  // namespace zinnia
