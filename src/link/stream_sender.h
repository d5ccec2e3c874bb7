#pragma once

#include <memory>

#include "link/byte_queue.h"
#include "link/congestion_control.h"
#include "link/stream_messages.h"

namespace zinnia {

enum class TrafficClass {
  // Packets and the log; see InteractiveControl.
  kInteractive,
  // Snapshots; see BackgroundControl.
  kBackground,
};

// Transmits the records in a ByteQueue to one receiver and repairs losses. Several senders may
// share a queue; its owner trims it to the lowest get_consumed().
//
// Every transmission has a serial, and the receiver repeats the highest that it has seen. A segment
// is lost when a later one has arrived and a reordering margin has passed. Silence only triggers
// probes, so a paused receiver causes no burst of retransmissions.
class StreamSender {
 public:
  // `begin` is a record boundary.
  StreamSender(const ByteQueue& queue, uint64_t begin, TrafficClass traffic_class,
               Duration initial_rtt);

  // Starts again from the record boundary `begin`, for a receiver that may hold nothing above it.
  void restart(uint64_t begin, Duration initial_rtt);

  void handle_ack(const Ack& ack, Time now);

  // Takes only the `consumed` field of an acknowledgement from a former receiver.
  void handle_consumed(uint64_t offset);

  // Sends repairs, new bytes below the record boundary `limit`, or a probe. Returns true if it sent
  // anything.
  bool transmit(const StreamRoute& route, uint64_t limit, Time now);

  // When transmit() has work, given the same `limit`.
  Time get_deadline(uint64_t limit, Time now) const;

  // True if transmit() would do nothing and get_deadline() return kNever, so both can be skipped.
  bool is_idle(uint64_t limit) const { return consumed_ >= limit && segments_.empty(); }

  void set_max_probe_interval(Duration interval) { max_probe_interval_ = interval; }

  uint64_t get_consumed() const { return consumed_; }
  // The first byte that was neither transmitted nor acknowledged.
  uint64_t get_next_offset() const { return next_offset_; }
  // The number of probes sent since the last acknowledgement.
  uint32_t get_unanswered_probe_count() const { return unanswered_probe_count_; }
  uint64_t take_retransmitted_bytes() { return std::exchange(retransmitted_bytes_, 0); }
  void set_scheduling_delay(Duration delay) { congestion_control_->set_scheduling_delay(delay); }
  const CongestionControl& get_congestion_control() const { return *congestion_control_; }

  void list_hot_memory(WorkingSet& set) const {
    set.add_storage(segments_);
    set.add_range(congestion_control_.get(), kHotControlBytes);
  }

 private:
  // About the size of a CongestionControl.
  static constexpr size_t kHotControlBytes = 192;

  struct SentSegment {
    uint64_t begin;
    uint64_t end;
    // The first record boundary at or above `begin`.
    uint64_t record;
    Time sent_at;
    uint32_t serial;
    bool is_received = false;
  };

  uint64_t write_segment(const StreamRoute& route, uint64_t begin, uint64_t end, uint64_t& record);
  uint64_t send_new_bytes(const StreamRoute& route, uint64_t limit, uint64_t budget, Time now);
  uint64_t repair_losses(const StreamRoute& route, uint64_t budget, Time now);
  uint64_t retransmit(const StreamRoute& route, SentSegment& segment, Time now);
  void send_probe(const StreamRoute& route, Time now);
  uint64_t mark_received(SentSegment& segment);
  uint64_t advance_received(uint64_t offset);
  uint64_t mark_ranges(const Ack& ack);
  Time get_probe_time() const;
  uint64_t get_free_window() const;

  const ByteQueue& queue_;
  TrafficClass traffic_class_;
  std::unique_ptr<CongestionControl> congestion_control_;
  // In stream order, from the first that the receiver lacks up to next_offset_.
  InlineQueue<SentSegment, 2> segments_;
  uint64_t consumed_;
  uint64_t next_offset_;
  // The first record boundary at or above next_offset_.
  uint64_t next_record_;
  uint64_t limit_;
  uint64_t bytes_in_flight_ = 0;
  uint64_t receiver_backlog_ = 0;
  uint64_t retransmitted_bytes_ = 0;
  bool is_window_limited_ = false;

  uint32_t serial_ = 0;
  uint32_t acked_serial_ = 0;
  // When `acked_serial_` was sent, if the acknowledgement being handled marks its segment.
  Time acked_sent_at_ = kNever;
  // The last acknowledgement describes the stream below this offset completely.
  uint64_t reported_end_ = 0;
  Time loss_check_time_ = kNever;

  // The transmission whose acknowledgement gives the next RTT sample.
  uint32_t timed_serial_ = 0;
  Time timed_at_ = kNever;

  Time probe_timer_start_{};
  // Probes since the last progress; each doubles the interval.
  uint32_t probe_count_ = 0;
  uint32_t unanswered_probe_count_ = 0;
  Duration max_probe_interval_ = 100ms;
};

}  // namespace zinnia
