#pragma once

#include "link/time/input_times.h"

namespace zinnia {

// The receiving half of a virtual link. Packets are read in order, and acknowledged as consumed
// only when their log record commits.
class LinkReceiver {
 public:
  // The stream continues at `cursor`, which is not committed yet. `end` belongs to the link's
  // sender. `transmission` calls send_acks(), and is enqueued when that is due.
  LinkReceiver(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end, uint64_t cursor,
               WorkItem& transmission);

  void set_retention_limit(uint64_t byte_count) {
    stream_.set_window(std::min(2 * byte_count + compute_repair_size(byte_count, kMaxUsableRtt),
                                2 * kMaxRetention));
  }

  void handle_segment(const LinkHeader& header, const Segment& segment, Time now);
  void handle_skip(const LinkHeader& header, const Skip& skip);

  // Fills `batch` with up to `max_count` packets; false if there is none. Passes over a gap that
  // the sender has abandoned, and over control records. That advances the cursor even when it
  // returns false. A batch ends before a control record. A RecallMarker forms a batch of its own,
  // once any fragment that it announces has arrived.
  bool peek_packets(size_t max_count, RecordBatch& batch);
  // The same, but a control record forms a batch of its own.
  bool peek_records(size_t max_count, RecordBatch& batch);
  void consume_batch(const RecordBatch& batch) { consume_bytes(batch.bytes.size()); }

  // Passes over the control records at the cursor, up to a RecallMarker.
  void consume_control_records();

  // Copies the body of the unread record at `offset` without consuming it, and advances `offset`.
  // Returns false if that record has not arrived.
  bool copy_record(uint64_t& offset, ByteVector& body) const;

  InputTimes& get_times() { return times_; }
  Time advance_watermark() { return times_.advance_watermark(get_cursor()); }

  // The end of the consumed packets.
  uint64_t get_cursor() const { return stream_.get_position(); }
  uint64_t get_committed() const { return committed_; }
  bool has_unread_packet() const { return stream_.has_whole_record(); }
  uint64_t count_unread_bytes() const { return stream_.get_received() - get_cursor(); }
  // There are unread bytes, or an abandoned gap.
  bool has_input() const { return get_cursor() < std::max(stream_.get_received(), skip_limit_); }

  // Whether a successor might not get the unread packets again: their sender is a gateway that has
  // been replaced and has not passed them on, or is on this machine.
  bool is_input_unprotected() const { return get_cursor() < unprotected_end_; }
  // The target of a gateway's handoff may not get the packets that its source has sent. Returns
  // whether they had counted as protected.
  bool unprotect_former_input();

  // The sender must retain the committed packets from `offset` on. There is no limit at first.
  void set_free_limit(uint64_t offset) {
    if (std::exchange(free_limit_, offset) < std::min(offset, committed_)) {
      report_progress();
    }
  }
  uint64_t get_free_limit() const { return free_limit_; }
  // While it is paused, peek_packets() returns nothing. Returns whether that has changed.
  bool set_paused(bool is_paused) { return std::exchange(is_paused_, is_paused) != is_paused; }

  // The packets below `offset` are acknowledged as consumed, because their record has committed.
  void commit_input(uint64_t offset) {
    ZINNIA_CHECK(offset <= get_cursor());
    if (offset > committed_) {
      committed_ = offset;
      report_progress();
    }
  }
  // For a checkpoint: commit_input() of the present cursor follows when `log_position` commits.
  void stage_cursor(uint64_t log_position) { staged_.stage_offset(get_cursor(), log_position); }
  void commit(uint64_t log_position) {
    staged_.commit(log_position);
    commit_input(staged_.get_committed());
  }

  // See StreamReceiver.
  Time send_acks(Time now, bool has_reverse_data = false) {
    const Time deadline = stream_.report_consumed(committed_, now, has_reverse_data);
    return deadline > now ? deadline : send_due_acks(now, has_reverse_data);
  }
  // For the checker of lost wake-ups.
  bool has_due_ack(Time now) const;

  // While a handoff commits: relays to its target the unread bytes that no earlier call has.
  void relay_new_input(const Location& successor);
  // Relays the other unread bytes to this endpoint's new primary and redirects the sender to it.
  void hand_off();

 private:
  // Saves and restores the stream.
  friend class Link;

  // Returns false if the segments of `header` are ignored.
  bool admit_sender(const LinkHeader& header);
  uint64_t get_freed() const { return std::max(acked_freed_, std::min(committed_, free_limit_)); }
  void consume_bytes(uint64_t byte_count) {
    stream_.consume_bytes(byte_count);
    queue_.trim(get_cursor());
  }
  void report_progress() {
    if (slice_.local.outbox.get_time() >= lazy_ack_time_) {
      enqueue_acks();
    }
  }
  void enqueue_acks();
  Time send_due_acks(Time now, bool has_reverse_data);
  void relay_input(const Location& successor);

  SliceContext& slice_;
  WorkItem& transmission_;
  const LinkEnd& end_;
  uint64_t committed_ = 0;
  uint64_t free_limit_ = UINT64_MAX;
  // Until then, a scheduled lazy acknowledgement covers any progress.
  Time lazy_ack_time_ = Time::min();
  uint64_t acked_freed_ = 0;
  uint64_t unprotected_end_ = 0;
  // Gaps below this offset are abandoned.
  uint64_t skip_limit_ = 0;
  // The latest sender has the key `sender_count_` in `stream_`. Its predecessor may still repair
  // losses after a handoff, and has the key before that.
  View sender_view_;
  uint32_t sender_count_ = 1;
  // The latest sender is the target of a gateway's handoff, and retains what its source has sent.
  bool is_former_input_protected_ = false;
  bool is_paused_ = false;
  ByteQueue queue_;
  StreamReceiver stream_;
  InputTimes times_;

  // No packet reads the members from here on.
  EndpointCounters& counters_;
  // The first header of the latest sender.
  LinkHeader sender_header_{};
  View former_sender_view_;
  uint64_t relayed_end_ = 0;
  CommitCursor staged_{0};
};

}  // namespace zinnia
