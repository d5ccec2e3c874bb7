#pragma once

#include "replication/replica_log.h"

namespace zinnia {

// Receives the log from the senders of one view, applies what is committed, and acknowledges it. A
// view has several senders only in term 0, where they pass on the end of the previous epoch.
class LogFollower {
 public:
  LogFollower(const VSwitchContext& context, ReplicaId replica_id, ReplicaLog& log);

  // The view whose log is being received. Its epoch is zero if there is none.
  const View& get_view() const { return view_; }

  // The switch that last sent a message of get_view().
  std::optional<Address> find_last_sender() const;
  Time get_last_message_time() const { return last_message_time_; }

  // Takes a kLogStart. Unless it is of get_view(), the caller has run apply_committed_records(),
  // and conflicting records are undone. Returns false if this replica cannot follow that log.
  bool handle_start(const View& view, const LogStart& start, std::span<const ViewStart> history);

  // Takes any message of get_view(). A kLogStart has an empty segment.
  void handle_segment(const ReplicaHeader& header, const LogProgress& progress,
                      const Segment& segment, Address sender, Time now);

  // Whether apply_due_records() or send_acks() has work. See bind_work().
  bool has_due_record(Time now) const;
  bool has_due_ack(Time now) const;

  // Applies records until they exceed `max_bytes`, and returns the next deadline. If the primary
  // allows it, that happens at most once in 8 ms, which saves most of the records' cache misses.
  // See journal/deferred-log-application.md.
  Time apply_due_records(uint64_t max_bytes, Time now);
  bool has_deferred_bytes() const {
    return apply_deadline_ != Time{} && stream_.has_value() &&
           stream_->get_received() > stream_->get_position();
  }
  // Makes every received record due.
  void end_deferral() { apply_deadline_ = Time{}; }
  void apply_committed_records() { apply_records(log_.get_bytes().get_size()); }

  // Leaves get_view(), and discards the bytes that were not applied. No primary has counted them.
  void stop_following();

  // Every acknowledgement carries this replica's completeness and compiled configuration. While the
  // primary waits for either, acknowledgements are repeated even if no log arrives.
  void set_status_awaited(bool is_awaited);
  // Returns the next deadline.
  Time send_acks(bool is_complete, Time now);
  // Answers a message that this replica could not use.
  void send_rejection(const ReplicaHeader& header, FollowerStatus::State state,
                      Address sender) const;

  // True after a malformed record. The replica then acknowledges nothing and counts for nothing.
  bool has_failed() const { return has_failed_; }

 private:
  // The records that begin below this position are committed.
  uint64_t get_apply_limit() const {
    // The primary and one voter are a majority.
    return stream_->get_received() >= sync_position_ ? UINT64_MAX : commit_position_;
  }
  // Returns true if more records may be ready.
  bool apply_records(uint64_t max_bytes);
  void send_ack(const ReplicaHeader& header, FollowerStatus::State state, Bytes ack,
                Address destination) const;

  const VSwitchContext& context_;
  ReplicaId replica_id_;
  ReplicaLog& log_;
  View view_;
  // The keys of its senders are replica IDs.
  std::optional<StreamReceiver> stream_;
  uint32_t session_ = 0;
  uint64_t sync_position_ = LogStart::kNone;
  uint64_t commit_position_ = 0;
  // Every received record was appended by this time. A learner applies it later.
  Time latest_append_time_{};
  Time last_message_time_ = Time::min();
  // The log is kept from here on, in case this replica becomes the primary.
  uint64_t tail_ = 0;
  // No received record is due before this time.
  Time apply_deadline_{};
  bool has_failed_ = false;
  // Null unless the status is awaited.
  std::unique_ptr<RetryTimer> status_timer_;
};

}  // namespace zinnia
