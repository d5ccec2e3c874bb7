#pragma once

#include <deque>

#include "link/link_end.h"
#include "link/stream_sender.h"

namespace zinnia {

// The sending half of a virtual link. Packets are queued, staged under a log position, released
// when that position commits, and retained until the receiver has committed them, wherever it
// moves.
class LinkSender {
 public:
  // The stream continues at `floor`.
  LinkSender(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end, uint64_t floor);

  // While the receiver lacks bytes below the floor, the sender tells it to skip them once former
  // senders have been silent for `wait` and a round trip. It stops waiting when its own queue is
  // nearly full, because an overflow would lose more packets than the gap has.
  void set_skip_wait(Duration wait) { skip_wait_ = wait; }

  const LinkEnd& get_end() const { return end_; }
  void set_end(const LinkEnd& end) { end_ = end; }
  void set_retention_limit(uint64_t byte_count) { retention_limit_ = allowed_size_ = byte_count; }

  // Drops and counts the packet if the retention limit is reached.
  void queue_packet(Bytes packet) {
    if (queue_.get_size() + packet.size() > allowed_size_) {
      counters_.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
      return;
    }
    queue_.append_record(packet);
    ++queued_count_;
  }

  // The same for whole records, with one copy unless they exceed the retention limit.
  void queue_records(Bytes records, size_t record_count);

  // Queues a former sender's records, which start at the floor, whatever the retention limit.
  void restore_records(Bytes records) { queue_.append(records); }

  // The end of the queued packets.
  uint64_t get_cursor() const { return queue_.get_end(); }

  // Holds the packets queued so far until `log_position` commits. An attachment has no log and
  // passes zero to both methods.
  void stage_cursor(uint64_t log_position);
  void commit(uint64_t log_position);

  // Discards the packets that are not committed, because they never will be.
  void discard_uncommitted();

  // Discards and counts every retained packet, because the peer has lost its state.
  void count_reset_drops();

  // Marks this as the sender of a former primary. It probes often enough that the receiver does not
  // skip its packets, and also through the vswitch `successor_id` in case the direct path is cut.
  void set_successor(EndpointId successor_id);

  void handle_ack(const LinkHeader& header, const Ack& ack, Time now);

  // Sends what is due and returns the next deadline.
  Time transmit(Time now);

  bool is_drained() const { return queue_.get_size() == 0; }
  // The packets that the receiver has not committed.
  const ByteQueue& get_queue() const { return queue_; }

  void list_hot_memory(WorkingSet& set) const;

 private:
  uint64_t count_records(uint64_t begin, uint64_t end) const;
  void follow_peer(const Location& peer);
  Time send_skip(const LinkHeader& header, Address destination, Time now);

  SliceContext& slice_;
  EndpointCounters& counters_;
  LinkEnd end_;
  ByteQueue queue_;
  StreamSender stream_;
  CommitCursor released_;
  uint64_t retention_limit_ = 0;
  // The retention limit, or kMinRetention while the switch is out of memory.
  uint64_t allowed_size_ = 0;
  // About one for each retained page: a record boundary and the number of packets queued below it.
  // They let count_reset_drops() read little of a long queue.
  std::deque<std::pair<uint64_t, uint64_t>> count_marks_;
  uint64_t queued_count_ = 0;
  Location peer_;
  EndpointId successor_id_ = 0;
  bool is_detouring_ = false;

  uint64_t floor_;
  Duration skip_wait_{};
  // The wait in the last Skip message, without the round trip.
  Duration announced_skip_wait_{};
  // The first record that this sender staged. Until it commits, `floor_` could still be rolled
  // back.
  std::optional<uint64_t> floor_log_position_;
  bool is_floor_committed_ = false;
  uint64_t peer_consumed_ = 0;
  uint64_t peer_received_ = 0;
  Time next_skip_time_ = Time::min();
  uint32_t unanswered_skip_count_ = 0;
};

}  // namespace zinnia
