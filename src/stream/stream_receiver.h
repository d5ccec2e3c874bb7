#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/check.h"
#include "base/saved_state.h"
#include "base/time.h"
#include "stream/byte_queue.h"
#include "stream/stream_messages.h"

namespace zinnia {

// Whole records read from a stream. The views are valid until the stream changes.
struct RecordBatch {
  // The records with their headers.
  MutableBytes bytes;
  std::vector<MutableBytes> bodies;
  // Holds a record that crosses a page boundary.
  ByteVector scratch;
};

// Reorders segments into a ByteQueue, discards duplicates and acknowledges. A stream has one sender
// per epoch, and several are active around a move. The owner trims the queue.
class StreamReceiver {
 public:
  struct Sender {
    Epoch epoch;
    Address address;
    // The highest offset that it has transmitted.
    uint64_t end = 0;
    uint64_t acked_consumed = 0;
    // Its acknowledgements have listed every change of the ranges up to this one.
    uint64_t acked_change = 0;
    Time ack_deadline = kNever;
    uint32_t serial = 0;
    // Of its latest segment, or zero if that was out of order.
    uint16_t lazy_ack_delay_ms = 0;

    // Makes an acknowledgement due after `delay`, or after the delay that the sender allows.
    void schedule_ack(Duration delay, Time now) {
      ack_deadline =
          std::min(ack_deadline, now + (lazy_ack_delay_ms != 0 ? lazy_ack_delay_ms * 1ms : delay));
    }
    // A lazy acknowledgement leaves early if that saves a run of the caller's work item, and
    // earlier still if it saves one of the sender's too.
    bool is_ack_due(Time now, bool has_reverse_data) const {
      const Duration lazy_delay = lazy_ack_delay_ms * 1ms;
      return ack_deadline <= now + (has_reverse_data
                                        ? std::max(lazy_delay - kLazyAckDelay / 2, Duration{})
                                        : get_lead());
    }
    Duration get_lead() const { return lazy_ack_delay_ms * 250us; }
    bool lacks_consumed(uint64_t consumed) const {
      return acked_consumed < std::min(consumed, end);
    }
  };

  // Starts at the end of `queue`. Bytes more than `window` above the read position are discarded.
  StreamReceiver(ByteQueue& queue, uint64_t window);

  void set_window(uint64_t window) { window_ = window; }

  // Makes senders wait while bytes are unread, so that a queue forms at the sender, where it is
  // retained anyway, and not in both places. They never wait with a first record incomplete.
  void enable_flow_control() { has_flow_control_ = true; }

  // Returns the record of the sender in `epoch`, creating it if necessary.
  Sender& get_sender(Epoch epoch, Address address) {
    return !senders_.empty() && senders_.back().epoch == epoch ? senders_.back()
                                                               : find_or_add_sender(epoch, address);
  }
  std::span<const Sender> get_senders() const { return senders_; }

  // An acknowledgement becomes due after `ack_delay`, or at once if the segment is a probe, a
  // duplicate or out of order.
  void receive_segment(Sender& sender, const Segment& segment, Duration ack_delay, Time now);

  // Fills `batch` with up to `max_count` records from the read position; false if there is none.
  // A record whose body is shorter than `min_body_size` is a batch by itself.
  bool peek_records(size_t max_count, RecordBatch& batch, size_t min_body_size = 0) const;
  void consume_batch(const RecordBatch& batch) { consume_bytes(batch.bytes.size()); }
  // They are whole records.
  void consume_bytes(uint64_t byte_count) {
    position_ += byte_count;
    ZINNIA_CHECK(position_ <= received_);
  }

  // Abandons the partial record before the first gap, and resumes at the next record held above it
  // or at `limit`, whichever is lower. Every whole record must have been consumed.
  void skip_gap(uint64_t limit);

  void forget_senders() { senders_.clear(); }
  // Makes an acknowledgement to every sender due.
  void schedule_acks(Time now) {
    for (Sender& sender : senders_) {
      sender.schedule_ack({}, now);
    }
  }

  // Sends the first `max_bytes` of the unread bytes as segments, except those below `begin`.
  void forward_unread(const StreamRoute& route, uint64_t begin, uint64_t max_bytes) const;

  // Schedules an acknowledgement to each sender that waits to learn `consumed`. Returns the next
  // deadline, which is `now` if send_acks() would send one.
  Time report_consumed(uint64_t consumed, Time now, bool has_reverse_data = false) {
    Time deadline = kNever;
    for (Sender& sender : senders_) {
      if (sender.lacks_consumed(consumed)) {
        sender.schedule_ack({}, now);
      }
      deadline =
          std::min(deadline, sender.is_ack_due(now, has_reverse_data) ? now : sender.ack_deadline);
    }
    return deadline;
  }
  // Before this time report_consumed() changes nothing, unless a segment arrives or an
  // acknowledgement leaves.
  Time get_lazy_ack_time() const {
    return senders_.size() == 1 && senders_[0].lazy_ack_delay_ms != 0 &&
                   senders_[0].ack_deadline != kNever
               ? senders_[0].ack_deadline - senders_[0].get_lead()
               : Time::min();
  }
  // Does the same as report_consumed(), and calls `send` for each sender that is due an
  // acknowledgement, with the encoded AckHeader and ranges. Returns the next deadline.
  // `has_reverse_data` tells that the caller has just sent data to the senders.
  Time send_acks(uint64_t consumed, Time now, absl::FunctionRef<void(const Sender&, Bytes)> send,
                 bool has_reverse_data = false);

  bool has_whole_record() const {
    return received_ - position_ >= kRecordHeaderSize &&
           received_ - position_ >= queue_.read_record_size(position_);
  }
  uint64_t get_position() const { return position_; }
  uint64_t get_received() const { return received_; }

  // For a restart in place.
  void save_state(proto::SavedLink& saved) const;
  void restore_state(const proto::SavedLink& saved);

 private:
  struct Range {
    uint64_t begin;
    uint64_t end;
    // The lowest known record boundary in the range, or UINT64_MAX.
    uint64_t record;
    // The number of its latest change.
    uint64_t change = 0;
  };

  Sender& find_or_add_sender(Epoch epoch, Address address);
  void insert_range(Range range);
  void merge_ranges();
  void send_ack(Sender& sender, uint64_t consumed,
                absl::FunctionRef<void(const Sender&, Bytes)> send);

  ByteQueue& queue_;
  uint64_t window_;
  bool has_flow_control_ = false;
  // The start of the first unread record.
  uint64_t position_;
  uint64_t received_;
  // peek_records() has started to load the bytes below this offset.
  mutable uint64_t prefetched_end_ = 0;
  // Bytes above received_: ascending, and separated by gaps.
  std::vector<Range> ranges_;
  uint64_t change_count_ = 0;
  absl::InlinedVector<Sender, 1> senders_;
};

}  // namespace zinnia
