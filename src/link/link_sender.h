#pragma once

#include "link/link_end.h"
#include "link/queue_reserve.h"
#include "link/range_fetch.h"

namespace zinnia {

// A link is reported as stalled when its receiver has taken no waiting packet for this long.
inline constexpr Duration kLinkStallTimeout = 2s;

// What a new primary expects of the holes in its output.
enum class HoleState : uint8_t {
  kOpen,
  // Their input is gone, and only another replica can supply them.
  kUnrebuildable,
  // The receiver is told to skip what it lacks of them.
  kAbandoned,
};

// The sending half of a virtual link. Packets are queued, released when their log record
// commits, and retained until the receiver has freed them, wherever it moves.
//
// The queue may start with a predecessor's packets, and with holes that its owner fills. The sender
// always transmits from the lowest offset that it holds and the receiver lacks.
class LinkSender {
 public:
  // `transmission` calls transmit(), and is enqueued by every event that gives it work.
  LinkSender(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
             std::shared_ptr<SparseQueue> queue, WorkItem& transmission);
  LinkSender(const LinkSender&) = delete;
  LinkSender& operator=(const LinkSender&) = delete;
  ~LinkSender();

  const LinkEnd& get_end() const { return end_; }
  void set_end(const LinkEnd& end);
  void set_retention_limit(uint64_t byte_count) {
    retention_limit_ = byte_count;
    // The inverse of get_retention_limit().
    stream_.set_max_rate(2 * byte_count);
  }
  // Record headers and time records may exceed the retention limit while the frames total at most
  // `byte_count`.
  void set_contracted_backlog(uint64_t byte_count) { contracted_backlog_ = byte_count; }
  void set_committed_rate(uint64_t bytes_per_s) { stream_.set_committed_rate(bytes_per_s); }

  // The stream below the record boundary `offset` is on its way by another route. Later packets do
  // not wait for it, and only its losses are sent again.
  void assume_in_flight(uint64_t offset);
  // See Path. An inherited bottleneck applies to the path of the next transmission.
  Bottleneck find_bottleneck() const {
    return inherited_bottleneck_ != nullptr ? *inherited_bottleneck_
                                            : stream_.find_bottleneck(has_backlog());
  }
  void inherit_bottleneck(const Bottleneck& bottleneck);
  // The record boundary below which the whole stream is received or in flight.
  uint64_t find_transmitted_end() const;

  void set_hole_state(HoleState state) { set_field(hole_state_, state); }
  HoleState get_hole_state() const { return hole_state_; }

  // Drops and counts the packet if the retention limit and the reserve are used up.
  void offer_packet(Bytes packet) {
    if (can_retain(packet.size())) [[likely]] {
      queue_packet(packet);
    } else {
      counters_.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
      reserve_.record_overflow();
    }
  }

  bool can_retain(size_t byte_count) const {
    return queue_->get_bytes().get_size() + byte_count <= kMinRetention ||
           is_within_limits(byte_count);
  }
  // Whether a backup that retains this queue too is over its memory capacity.
  void set_backup_over_capacity(bool is_over_capacity) {
    is_backup_over_capacity_ = is_over_capacity;
  }
  // The retention limit plus what repairs hold back, within the slice's share of the memory. It is
  // at least kMinRetention.
  uint64_t get_allowed_size() const;
  bool is_nearly_full() const { return !can_retain(get_allowed_size() / 2); }

  // More packets than the retention limit are committed and not freed.
  bool is_freeing_overdue() const {
    return peer_committed_ > queue_->get_begin() + retention_limit_;
  }
  // These ignore the retention limit.
  void queue_packet(Bytes packet) {
    queue_->append_record(packet);
    ++queued_count_;
  }
  void queue_records(Bytes records, size_t record_count) {
    queue_->append_records(records);
    queued_count_ += record_count;
  }

  // The stream clock minus the local one.
  Duration get_clock_offset() const { return clock_offset_; }
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  // `record` is on the local clock, and must be followed by a packet. Returns the queued bytes.
  EncodedTimeRecord queue_time_record(const TimeRecord& record);
  // Of the last call.
  const TimeInterval& get_last_arrival() const { return last_arrival_; }

  // False while the path or the receiver holds back more released packets than a turn produces.
  bool has_capacity() const { return !is_suspended_ && !has_unsent_bytes(kMaxUnsentBytes); }
  // A suspended sender has no room, and transmits no new bytes. Returns whether that has
  // changed.
  bool set_suspended(bool is_suspended) { return set_field(is_suspended_, is_suspended); }
  bool is_suspended() const { return is_suspended_; }
  // A held sender transmits nothing. See RouteBarrier.
  void set_held(bool is_held) { set_field(is_held_, is_held); }
  // The receiver is to report without delay that it has committed the queued packets.
  void request_prompt_ack() {
    needs_ack_probe_ |= count_unsent_bytes() == 0 && count_uncommitted_bytes() != 0;
    stream_.set_prompt_ack_end(get_cursor());
    transmission_.enqueue_work();
  }
  // More released packets wait than one send takes.
  bool has_backlog() const;
  // More than `byte_count` released bytes are untransmitted.
  bool has_unsent_bytes(uint64_t byte_count) const {
    return released_ > stream_.get_next_offset() + byte_count;
  }
  // Includes the unreleased ones.
  uint64_t count_unsent_bytes() const {
    return get_cursor() - std::min(get_cursor(), stream_.get_next_offset());
  }

  Duration get_rtt() const { return stream_.get_rtt(); }

  // The end of the queued packets.
  uint64_t get_cursor() const { return queue_->get_end(); }
  uint64_t get_peer_committed() const { return peer_committed_; }
  // It need not be a record boundary, and falls when the receiver moves.
  uint64_t get_peer_received() const { return peer_received_; }
  uint64_t count_uncommitted_bytes() const { return get_cursor() - peer_committed_; }
  // Takes a predecessor's value, below which the queue does not count against the retention limit.
  void inherit_peer_committed(uint64_t offset) {
    peer_committed_ = std::clamp(offset, peer_committed_, get_cursor());
    unconfirmed_end_ = 0;
    transmission_.enqueue_work();
  }
  QueueReserve& get_reserve() { return reserve_; }
  const SparseQueue& get_queue() const { return *queue_; }
  RangeSource get_range_source() const { return {queue_, released_}; }
  bool is_stalled() const { return is_stalled_; }
  // The receiver has committed every released packet.
  bool is_drained() const { return std::max(peer_committed_, queue_->get_begin()) >= released_; }

  // Allows the transmission of the packets below `offset`, whose record has committed.
  void release_output(uint64_t offset) {
    ZINNIA_CHECK(offset <= get_cursor());
    if (offset > released_) {
      released_ = offset;
      transmission_.enqueue_work();
      if (get_cursor() >= next_page_offset_) [[unlikely]] {
        account_page();
      }
    }
  }
  // For a checkpoint: release_output() of the present cursor follows when `log_position` commits.
  // A vswitch sends nothing to a generation of its peer before that.
  void stage_cursor(uint64_t log_position);
  void commit(uint64_t log_position);

  // Counts the packets that the receiver has not committed, because it has lost its state.
  void count_reset_drops();
  // Before a reset: returns the offset from which the packets go to the next link, and are no
  // drops. Without `delivered_end`, those are the packets that no sender has transmitted
  // completely.
  uint64_t withdraw_packets(std::optional<uint64_t> delivered_end);
  // No predecessor has transmitted the packets with which the queue started.
  void mark_untransmitted() { transmitted_end_ = 0; }

  void handle_ack(const LinkAckHeader& header, Ack ack, Time now);

  // Sends what is due and returns the next deadline.
  Time transmit(Time now);
  // For the checker of lost wake-ups.
  bool has_due_work(Time now) const;
  bool is_stored_header_current() const;
  // Asks the peer's replicas for a later location than the forwarding table has.
  void send_location_query() const;

  void prefetch_unsent_bytes() const {
    queue_->get_bytes().prefetch_range(stream_.get_next_offset(), released_);
    stream_.prefetch_next_segment();
  }

 private:
  // Saves and restores the stream.
  friend class Link;

  static constexpr uint64_t kMaxUnsentBytes = uint64_t{256} << 10;
  static constexpr uint64_t kMaxUnfreedFactor = 4 + QueueReserve::kMaxFactor;
  static_assert(kMaxUnfreedFactor * kMaxRetention + QueueReserve::kMaxExtension <
                kMaxRetainedBytes);

  // Enqueues the transmission and returns true if `value` differs from `field`.
  template <typename T>
  bool set_field(T& field, T value) {
    const bool has_changed = std::exchange(field, value) != value;
    if (has_changed) {
      transmission_.enqueue_work();
    }
    return has_changed;
  }

  bool is_within_limits(size_t byte_count) const;
  uint64_t count_delayed_bytes() const {
    return delayed_range_.end -
           std::clamp(peer_committed_, delayed_range_.begin, delayed_range_.end);
  }
  // Call whenever the queue has grown by a page.
  void account_page();
  void update_slice_backlog();
  uint64_t count_records(uint64_t begin, uint64_t end) const;
  void follow_peer();
  void follow_location();
  // The first range that the receiver lacks and this sender holds.
  ByteRange find_sendable_range() const;
  // Moves `stream_` there. With `must_restart`, it also forgets what it has transmitted.
  void align_stream(bool must_restart);
  void free_packets(uint64_t offset);
  uint64_t get_send_limit() const;
  void resolve_foreign_flight(Time now);
  bool is_behind_hole() const { return std::max(peer_received_, foreign_end_) < range_.begin; }
  void update_reserve(Time now);
  // Returns the next deadline.
  Time update_timeouts(Time now);
  // Whether `stream_` alone would not make the receiver report its offsets.
  bool needs_probes(Time now) const {
    return queue_->get_begin() < inherited_end_ || now >= freeing_deadline_ || foreign_end_ != 0;
  }
  bool is_idle(Time now) const { return is_drained() && !needs_probes(now) && stream_.is_idle(); }
  bool may_transmit() const { return is_end_committed_ && !is_held_ && is_peer_known_; }
  LinkHeader build_header(uint64_t stream_clock_us) const;
  void update_destination(Time now);
  // Returns false unless the peer is a primary on this switch, and has taken new bytes.
  bool deliver_locally(Time now);
  Time send_probes(Time now);
  StreamRoute get_route() const;
  void query_location(uint32_t unanswered_count);

  SliceContext& slice_;
  WorkItem& transmission_;
  std::shared_ptr<SparseQueue> queue_;
  uint64_t released_;
  uint64_t peer_committed_;
  // As the receiver in `peer_` has reported.
  uint64_t peer_received_;
  // The end of the predecessor's packets.
  uint64_t inherited_end_;
  // No sender has transmitted a byte from this offset on.
  uint64_t transmitted_end_ = inherited_end_;
  // What assume_in_flight() has declared, until the queue holds those bytes and `stream_` adopts
  // them. Zero if there is none.
  uint64_t foreign_end_ = 0;
  // What `stream_` may read. It ends at UINT64_MAX unless a hole follows.
  ByteRange range_;
  uint64_t queued_count_ = 0;
  // The cursor at which account_page() is due.
  uint64_t next_page_offset_;
  // This link's part of SliceContext::backlog_size.
  uint64_t backlog_size_ = 0;
  uint64_t forwarding_change_count_ = 0;
  // Since when released packets have waited without progress.
  Time waiting_since_ = kNever;
  // kNever unless every released packet is committed and some are not freed.
  Time freeing_deadline_ = kNever;
  Duration clock_offset_{};
  TimeInterval last_arrival_{Time::min(), Time::min()};
  uint32_t unanswered_probe_count_ = 0;
  uint32_t queried_probe_count_ = 0;
  HoleState hole_state_ = HoleState::kOpen;
  bool is_end_committed_;
  // `peer_` is of the generation in `end_`.
  bool is_peer_known_ = false;
  // `stream_` has `header_` and the address for `end_` and `peer_`.
  bool has_destination_ = false;
  // `peer_` is another endpoint on this switch.
  bool is_peer_local_ = false;
  bool has_peer_answered_ = false;
  bool is_suspended_ = false;
  bool is_held_ = false;
  // The last segment may have allowed a lazy acknowledgement.
  bool needs_ack_probe_ = false;
  bool is_stalled_ = false;
  bool was_stalled_ = false;
  bool is_backup_over_capacity_ = false;
  EncodedLinkHeader header_{{}};
  StreamSender stream_;
  LinkEnd end_;
  Location peer_;
  // The same as `inherited_end_` until the receiver has said how many of those packets it has
  // committed, and then zero.
  uint64_t unconfirmed_end_ = inherited_end_;
  // About one for each retained page: a record boundary and the number of packets queued below it.
  // They let count_reset_drops() read little of a long queue.
  InlineQueue<std::pair<uint64_t, uint64_t>, 1> count_marks_;
  QueueReserve reserve_{slice_.moves};

  // No packet on a link without a backlog reads the members from here on.
  EndpointCounters& counters_;
  uint64_t retention_limit_ = kMinRetention;
  uint64_t contracted_backlog_ = 0;
  // The packet count of the last mark below `peer_committed_`.
  uint64_t committed_count_ = 0;
  // Ends at what was transmitted when the receiver last reported a gap, and is as long as what has
  // waited behind gaps and is not committed.
  ByteRange delayed_range_;
  // The bytes below `foreign_end_` count as lost if the receiver makes no progress until then.
  Time foreign_deadline_ = kNever;
  // Since when `reserve_` has had no room for a further move.
  Time full_since_ = kNever;
  // The result of withdraw_packets().
  std::optional<uint64_t> withdrawn_begin_;
  std::unique_ptr<Bottleneck> inherited_bottleneck_;
  // The first record since `end_` changed. A successor must know to which generation packets went,
  // so none is sent until it commits.
  std::optional<uint64_t> end_log_position_;
  CommitCursor staged_{0};
  RetryTimer probe_timer_;
};

}  // namespace zinnia
