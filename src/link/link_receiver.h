#pragma once

#include "link/time/input_times.h"

namespace zinnia {

// The receiving half of a virtual link. Packets are read in order, and acknowledged as consumed
// only when the log position that they were staged under commits.
class LinkReceiver {
 public:
  // The stream continues at `cursor`, which counts as committed only after stage_cursor() and
  // commit().
  LinkReceiver(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
               uint64_t cursor);

  void set_end(const LinkEnd& end) { end_ = end; }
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
  void consume_batch(const RecordBatch& batch);

  // Passes over the control records at the cursor, up to a RecallMarker.
  void consume_control_records();

  // Copies the body of the unread record at `offset` without consuming it, and advances `offset`.
  // Returns false if that record has not arrived.
  bool copy_record(uint64_t& offset, ByteVector& body) const;

  InputTimes& get_times() { return times_; }
  Time advance_watermark() { return times_.advance_watermark(get_cursor()); }

  // The end of the consumed packets.
  uint64_t get_cursor() const { return stream_.get_position(); }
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
  void set_free_limit(uint64_t offset) { free_limit_ = offset; }
  // While it is paused, peek_packets() returns nothing. Returns whether that has changed.
  bool set_paused(bool is_paused) { return std::exchange(is_paused_, is_paused) != is_paused; }

  // The packets below `offset` are acknowledged as consumed, because their record has committed.
  void commit_input(uint64_t offset) {
    ZINNIA_CHECK(offset <= get_cursor());
    consumed_.commit_offset(offset);
  }
  void stage_cursor(uint64_t log_position) { consumed_.stage_offset(get_cursor(), log_position); }
  void commit(uint64_t log_position) { consumed_.commit(log_position); }

  // See StreamReceiver.
  Time send_acks(Time now, bool has_reverse_data = false);

  // While a handoff commits: relays to its target the unread bytes that no earlier call has.
  void relay_new_input(const Location& successor);
  // Relays the other unread bytes to this endpoint's new primary and redirects the sender to it.
  void hand_off();

  void list_hot_memory(WorkingSet& set) const { consumed_.list_hot_memory(set); }

 private:
  // Saves and restores the stream.
  friend class Link;

  void relay_input(const Location& successor);

  SliceContext& slice_;
  EndpointCounters& counters_;
  LinkEnd end_;
  ByteQueue queue_;
  StreamReceiver stream_;
  CommitCursor consumed_{0};
  InputTimes times_;
  // The latest sender has the key `sender_count_` in `stream_`. Its predecessor may still repair
  // losses after a handoff, and has the key before that.
  LinkHeader sender_{};
  View former_sender_view_;
  uint64_t sender_count_ = 1;
  uint64_t unprotected_end_ = 0;
  // The latest sender is the target of a gateway's handoff, and retains what its source has sent.
  bool is_former_input_protected_ = false;
  bool is_paused_ = false;
  uint64_t free_limit_ = UINT64_MAX;
  uint64_t acked_freed_ = 0;
  // Gaps below this offset are abandoned.
  uint64_t skip_limit_ = 0;
  uint64_t relayed_end_ = 0;
};

}  // namespace zinnia
