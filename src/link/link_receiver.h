#pragma once

#include "link/link_end.h"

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

  // A sender and its predecessor may each retain a full limit.
  void set_retention_limit(uint64_t byte_count) { stream_.set_window(2 * byte_count); }

  void handle_segment(const LinkHeader& header, const Segment& segment, Time now);
  void handle_skip(const LinkHeader& header, const Skip& skip, Time now);

  // Fills `batch` with up to `max_count` packets; false if there is none. Passes over a gap that no
  // sender can fill, which advances the cursor even when it returns false.
  bool peek_packets(size_t max_count, RecordBatch& batch);
  void consume_batch(const RecordBatch& batch);

  // The end of the consumed packets.
  uint64_t get_cursor() const { return stream_.get_position(); }

  void stage_cursor(uint64_t log_position) { consumed_.stage_offset(get_cursor(), log_position); }
  void commit(uint64_t log_position) { consumed_.commit(log_position); }

  // Returns the next deadline.
  Time send_acks(Time now);

  // Relays the unread bytes to the new primary of `vswitch_id` and redirects the senders to it.
  void hand_off(EndpointId vswitch_id);

  void list_hot_memory(WorkingSet& set) const;

 private:
  bool advance_skip_timer(Duration wait, Time now);
  void restart_skip_wait();
  // Also withdraws a skip that has not been carried out.
  void reset_skip_timer();

  SliceContext& slice_;
  EndpointCounters& counters_;
  LinkEnd end_;
  ByteQueue queue_;
  StreamReceiver stream_;
  CommitCursor consumed_{0};

  // The skip timer advances only on Skip messages, so a stall of this process cannot expire it.
  Duration skip_timer_{};
  Time last_skip_time_ = kNever;
  uint32_t skip_count_ = 0;
  // The highest epoch that has asked to skip a gap.
  Epoch skip_epoch_ = 0;
  // When a segment last advanced the stream, and whether one of a lower epoch than `skip_epoch_`
  // has done so since that epoch's first Skip.
  Time last_progress_time_ = Time::min();
  bool has_live_former_sender_ = false;
  // Gaps below this offset are abandoned.
  uint64_t skip_limit_ = 0;
};

}  // namespace zinnia
