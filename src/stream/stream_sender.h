#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "stream/byte_queue.h"
#include "stream/stream_messages.h"
#include "tunnel/congestion/committed_rate.h"

namespace zinnia {

// Transmits the records in a ByteQueue to one receiver and repairs losses. Several senders may
// share a queue; its owner trims it to the lowest get_consumed().
//
// Every transmission has a serial, and the receiver repeats the highest that it has seen. A segment
// is lost when a later one has arrived and a reordering margin has passed. Silence only triggers
// probes, so a paused receiver causes no burst of retransmissions.
//
// The round-trip time, the window and the pacing belong to the route's Path. That path also wakes
// the work item that calls transmit_stream(): when the stream may send again, and after a loss.
// That item checks get_due_time() in each run, and after each other call that changes the stream.
class StreamSender {
 public:
  // `begin` is a record boundary.
  StreamSender(const ByteQueue& queue, uint64_t begin, TrafficClass traffic_class);

  // Starts again from the record boundary `begin`, for a receiver that may hold nothing above it.
  void restart_stream(uint64_t begin);

  // The caller keeps the bytes of `route.header`, and may change them between transmissions.
  void set_destination(const StreamRoute& route);
  // Allows the transmission of the bytes below `offset`, which may also fall.
  void release_output(uint64_t offset) {
    if (std::exchange(released_, offset) < offset) {
      due_time_ = Time::min();
    }
  }
  // Sends repairs, released bytes or a probe. Returns true if it sent anything.
  bool transmit_stream(Time now);
  // For a receiver on this switch: passes released bytes to `handler` in place, instead of sending
  // them. Repairs and probes remain for transmit_stream(). Returns true if it passed any.
  bool deliver_locally(absl::FunctionRef<void(const Segment&)> handler, Time now);
  // When transmit_stream() has work.
  Time get_due_time() const {
    const bool has_grant = waiter_ != nullptr && waiter_->granted_bytes != 0;
    return has_grant || (clean_period_ != 0 && !is_path_clean()) || is_loss_suspected()
               ? Time::min()
               : due_time_;
  }
  // The same for the checker of lost wake-ups, derived from the offsets.
  bool has_due_work(Time now) const;

  // Counts the bytes up to `end` as transmitted, because another sender or a relay has them in
  // flight. Only those that a later transmission overtakes are sent again.
  void adopt_bytes(uint64_t end, Time now);

  // A receiver's unread bytes are limited to about one round trip at this rate.
  void set_max_rate(uint64_t bytes_per_s) {
    max_bytes_per_us_ =
        static_cast<uint32_t>(std::min<uint64_t>(bytes_per_s / 1'000'000, kMaxBytesPerUs));
  }

  // Bytes within this rate, repairs included, do not wait for the path's window or pacing.
  void set_committed_rate(uint64_t bytes_per_s);

  // Changes between kLog and kPackets, which share one window.
  void set_traffic_class(TrafficClass traffic_class) { traffic_class_ = traffic_class; }

  // No segment allows a lazy acknowledgement until the receiver has consumed `offset`.
  void set_prompt_ack_end(uint64_t offset) {
    prompt_ack_end_ = offset;
    due_time_ = Time::min();
  }

  void handle_ack(const Ack& ack, Time now);

  // Takes only the `consumed` field of an acknowledgement from a former receiver.
  void handle_consumed(uint64_t offset);

  // The receiver has consumed everything that was transmitted.
  bool is_idle() const { return segments_.empty(); }

  uint64_t get_released() const { return released_; }
  uint64_t get_consumed() const { return consumed_; }
  // The first byte that was neither transmitted nor acknowledged.
  uint64_t get_next_offset() const { return next_offset_; }
  // Those that the receiver holds and cannot read until a repair arrives.
  uint64_t count_bytes_above_gaps() const {
    return segments_.empty() ? 0 : next_offset_ - segments_.front().get_begin() - bytes_in_flight_;
  }
  // The number of probes sent since the last acknowledgement.
  uint32_t get_unanswered_probe_count() const { return unanswered_probe_count_; }
  uint64_t take_retransmitted_bytes() { return std::exchange(retransmitted_bytes_, 0); }
  // Each describes the path of set_destination(), and is zero without one.
  uint64_t get_window() const;
  uint64_t get_validated_window() const {
    return path_ == nullptr ? 0 : path_->get_validated_window();
  }
  Bottleneck find_bottleneck(bool has_backlog) const {
    return path_ == nullptr ? Bottleneck{} : path_->find_bottleneck(has_backlog);
  }
  Duration get_loss_delay() const;
  Duration get_min_rtt() const {
    return path_ == nullptr ? Duration{} : path_->get_rtt().get_minimum();
  }
  Duration get_rtt() const {
    return path_ == nullptr ? Duration{} : path_->get_rtt().get_smoothed();
  }

  void prefetch_next_segment() const { __builtin_prefetch(segments_.end()); }

  // Of the latest transmission. A sender that replaces another in the same view continues it.
  uint32_t get_serial() const { return serial_; }
  void set_serial(uint32_t serial) { serial_ = acked_serial_ = serial; }

 private:
  // No receiver reads faster.
  static constexpr uint32_t kMaxBytesPerUs = 1000;

  struct SentSegment {
    uint64_t get_begin() const { return end - size; }
    uint64_t get_record() const { return get_begin() + record_index; }

    uint64_t end;
    Time sent_at;
    uint32_t serial;
    // Of its datagram, if `is_lazy`.
    uint32_t datagram_number;
    uint16_t size;
    // Of the first record that starts in it, or `size`.
    uint16_t record_index;
    bool is_lazy = false;
    bool is_received = false;
    // It was adopted or sent within the committed rate, so its loss does not reduce the window.
    bool is_outside_window = false;
  };
  static_assert(sizeof(SentSegment) == 32);

  // Appends the bytes from next_offset_ to `end`. `record` is the first boundary from there on.
  SentSegment& add_segment(uint64_t end, uint64_t record, uint32_t serial, Time now);
  // Whether a new segment may be acknowledged lazily, if its loss would be noticed.
  bool allows_lazy_ack() const;
  void follow_path();
  void join_clean_period();
  // Returns whether bytes remain that the path's budget has held back.
  bool send_due_bytes(Time now);
  // Returns when the committed rate allows further bytes.
  Time send_committed_bytes(Time now);
  uint64_t get_committed_window() const {
    return committed_rate_ == nullptr
               ? 0
               : committed_rate_->get_window(path_->get_rtt().get_smoothed());
  }
  // Returns the end of the segment.
  uint64_t write_segment(uint64_t begin, uint64_t end, uint64_t& record, SegmentMode mode,
                         Time now);
  uint64_t send_new_bytes(uint64_t budget, Time now);
  uint64_t repair_losses(uint64_t budget, Time now);
  int count_log_copies() const;
  int count_repair_copies(const SentSegment& segment) const;
  // Sends the adjacent `segments` in `copy_count` copies. Returns the bytes of all copies.
  uint64_t retransmit(std::span<SentSegment> segments, int copy_count, Time now);
  // Whether the path has reported a loss near a lazily acknowledged segment.
  bool is_loss_suspected() const {
    return expects_lazy_ack_ &&
           known_interval_count_ != path_->get_loss_locator().get_lossy_interval_count() &&
           has_suspected_segment();
  }
  bool has_suspected_segment() const;
  // The path will not report their loss.
  void forget_lazy_segments();
  void send_empty_segment(Time now);
  void send_probe(Time now);
  void advance_next_offset(uint64_t offset);
  uint64_t mark_received(SentSegment& segment);
  uint64_t advance_received(uint64_t offset);
  uint64_t mark_ranges(const Ack& ack);
  Time get_probe_time() const;
  bool is_path_clean() const { return clean_period_ == path_->get_clean_period(); }
  // How many released bytes the receiver has room for.
  uint64_t count_sendable_bytes() const;

  Time due_time_ = kNever;
  std::shared_ptr<SendBudget::Waiter> waiter_;
  // The path reports losses to the task while this is its Path::get_clean_period(). Otherwise it is
  // zero from the next transmission on.
  uint64_t clean_period_ = 0;
  Path* path_ = nullptr;
  // Null without a committed rate.
  std::unique_ptr<CommittedRate> committed_rate_;
  uint64_t released_;
  uint64_t next_offset_;
  uint64_t consumed_;
  // The first record boundary at or above next_offset_.
  uint64_t next_record_;
  // The highest offset that was released at a transmission. No receiver can have more.
  uint64_t limit_;
  uint64_t bytes_in_flight_ = 0;
  // The bytes below it take no part of the window.
  uint64_t adopted_end_ = 0;
  uint64_t prompt_ack_end_ = 0;
  uint64_t retransmitted_bytes_ = 0;
  // The last acknowledgement describes the stream below this offset completely.
  uint64_t reported_end_ = 0;
  Time loss_check_time_ = kNever;
  Time probe_timer_start_{};
  const ByteQueue& queue_;
  std::optional<StreamRoute> route_;

  uint32_t receiver_backlog_ = 0;
  TaskId task_id_ = kNoTask;
  uint32_t max_bytes_per_us_ = kMaxBytesPerUs;
  uint32_t serial_ = 0;
  uint32_t acked_serial_ = 0;
  // Probes since the last progress; each doubles the interval.
  uint32_t probe_count_ = 0;
  uint32_t unanswered_probe_count_ = 0;
  // LossLocator::get_lossy_interval_count() at the last transmission.
  uint32_t known_interval_count_ = 0;
  TrafficClass traffic_class_;
  // The latest new segment allowed one, so `path_` locates the stream's losses or has none.
  bool expects_lazy_ack_ = false;
  // Since the start or restart_stream().
  bool has_progressed_ = false;
  // During send_committed_bytes().
  bool is_sending_committed_ = false;
  // In stream order, from the first that the receiver lacks up to next_offset_.
  InlineQueue<SentSegment, 2> segments_;
};

}  // namespace zinnia
