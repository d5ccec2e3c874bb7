#include "link/link_sender.h"

namespace zinnia {
namespace {

// How much is sent above a hole until the receiver has said whether it lacks that hole.
constexpr uint64_t kMaxBytesAboveHole = uint64_t{16} << 10;

// Half of the initial window of a path.
constexpr uint64_t kMaxResentBytes = uint64_t{1} << 20;

// From this many unanswered probes on, each one also asks the receiver's other replicas.
constexpr uint32_t kMinQueryProbeCount = 2;

// Those that a gateway writes during the half second of get_contracted_backlog().
constexpr uint64_t kContractedTimeRecordBytes =
    (500ms / kArrivalResolution + 1) * sizeof(EncodedTimeRecord);

}  // namespace

LinkSender::LinkSender(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                       std::shared_ptr<SparseQueue> queue, WorkItem& transmission)
    : slice_(slice),
      transmission_(transmission),
      queue_(std::move(queue)),
      released_(queue_->get_begin()),
      peer_committed_(released_),
      peer_received_(released_),
      inherited_end_(queue_->get_end()),
      range_{inherited_end_, UINT64_MAX},
      next_page_offset_(released_ + kPageSize),
      is_end_committed_(!end.is_replicated),
      stream_(queue_->get_bytes(), inherited_end_, TrafficClass::kPackets),
      end_(end),
      counters_(counters) {
  slice_.moves.add_link(end_);
  slice_.forwarding.get_watchers().add_item(transmission_);
  queue_->get_watchers().add_item(transmission_);
  if (inherited_end_ != 0) {
    slice_.moves.report_move();
  }
}

LinkSender::~LinkSender() {
  slice_.forwarding.get_watchers().remove_item(transmission_);
  queue_->get_watchers().remove_item(transmission_);
  slice_.moves.remove_link(end_);
  slice_.backlog_size -= backlog_size_;
}

void LinkSender::set_end(const LinkEnd& end) {
  if (end.peer_generation != end_.peer_generation) {
    end_log_position_.reset();
    is_end_committed_ = !end.is_replicated;
  }
  end_ = end;
  forwarding_change_count_ = 0;
  has_destination_ = false;
  transmission_.enqueue_work();
}

EncodedTimeRecord LinkSender::queue_time_record(const TimeRecord& record) {
  last_arrival_ = record.arrival;
  const EncodedTimeRecord bytes = encode_time_record(record + clock_offset_);
  queue_->append_records(bytes);
  return bytes;
}

void LinkSender::stage_cursor(uint64_t log_position) {
  end_log_position_ = end_log_position_.value_or(log_position);
  staged_.stage_offset(get_cursor(), log_position);
  if (get_cursor() >= next_page_offset_) {
    account_page();
  }
}

void LinkSender::account_page() {
  count_marks_.push_back({get_cursor(), queued_count_});
  next_page_offset_ = get_cursor() + kPageSize;
  update_slice_backlog();
}

void LinkSender::update_slice_backlog() {
  const uint64_t size = get_cursor() - std::min(get_cursor(), transmitted_end_);
  if (const uint64_t page_bytes = size - size % kPageSize; page_bytes != backlog_size_) {
    slice_.backlog_size += page_bytes - std::exchange(backlog_size_, page_bytes);
  }
}

void LinkSender::commit(uint64_t log_position) {
  if (end_log_position_.has_value() && *end_log_position_ <= log_position) {
    set_field(is_end_committed_, true);
  }
  staged_.commit(log_position);
  release_output(staged_.get_committed());
}

// A slice's backlog may be as large as the memory that remains free, so N backlogs get 1/(N + 1) of
// it each. Bytes in flight are bounded by their path's window, and never cause a drop.
uint64_t LinkSender::get_allowed_size() const {
  const uint64_t contracted_size = std::min(contracted_backlog_, kMaxRetention);
  const uint64_t repair_size =
      std::min(count_delayed_bytes(), compute_repair_size(contracted_size, stream_.get_min_rtt()));
  const uint64_t free_size =
      is_backup_over_capacity_ ? 0 : slice_.local.allocator.count_free_bytes();
  const uint64_t share =
      std::clamp(free_size - std::min(free_size, slice_.backlog_size - backlog_size_),
                 kMinRetention, kMaxRetention);
  const uint64_t flight_size = transmitted_end_ - std::min(transmitted_end_, peer_committed_);
  return std::min({std::max(retention_limit_, contracted_size + repair_size), share + flight_size,
                   kMaxRetention});
}

// Packets that wait for the sender's own commit, and committed ones that the receiver has not
// freed, count only against a wider limit.
bool LinkSender::is_within_limits(size_t byte_count) const {
  const uint64_t allowed_size = get_allowed_size();
  const uint64_t end = get_cursor() + byte_count;
  const uint64_t begin = std::max(peer_committed_, unconfirmed_end_);
  const uint64_t unreleased_size =
      end_.is_replicated ? get_cursor() - std::max(begin, released_) : 0;
  const uint64_t header_size =
      (queued_count_ - committed_count_) * kRecordHeaderSize + kContractedTimeRecordBytes;
  return (end <= begin + allowed_size + unreleased_size + reserve_.get_size(allowed_size) ||
          end <= peer_committed_ + header_size + std::min(contracted_backlog_, allowed_size)) &&
         end - queue_->get_begin() <=
             kMaxUnfreedFactor * allowed_size + reserve_.get_extension(allowed_size);
}

uint64_t LinkSender::count_records(uint64_t begin, uint64_t end) const {
  uint64_t count = 0;
  while ((begin = queue_->find_known_range(begin).begin) < end) {
    const uint64_t size = queue_->get_bytes().read_record_size(begin);
    count += is_control_record(size - kRecordHeaderSize) ? 0 : 1;
    begin += size;
  }
  return count;
}

uint64_t LinkSender::withdraw_packets(std::optional<uint64_t> delivered_end) {
  inherit_peer_committed(delivered_end.value_or(0));
  uint64_t begin = peer_committed_;
  while (!delivered_end.has_value() &&
         (begin = queue_->find_known_range(begin).begin) < transmitted_end_ &&
         begin + queue_->get_bytes().read_record_size(begin) <= transmitted_end_) {
    begin += queue_->get_bytes().read_record_size(begin);
  }
  withdrawn_begin_ = begin;
  return begin;
}

void LinkSender::count_reset_drops() {
  if (withdrawn_begin_.has_value()) {
    counters_.drops.count_drop(proto::DROP_REASON_LINK_RESET,
                               count_records(peer_committed_, *withdrawn_begin_));
    return;
  }
  const uint64_t count = count_marks_.empty()
                             ? count_records(peer_committed_, get_cursor())
                             : count_records(peer_committed_, count_marks_.front().first) +
                                   (count_marks_.back().second - count_marks_.front().second) +
                                   count_records(count_marks_.back().first, get_cursor());
  counters_.drops.count_drop(proto::DROP_REASON_LINK_RESET, count);
}

void LinkSender::assume_in_flight(uint64_t offset) {
  foreign_end_ = std::clamp(offset, foreign_end_, get_cursor());
  foreign_deadline_ = kNever;
  transmission_.enqueue_work();
}

void LinkSender::inherit_bottleneck(const Bottleneck& bottleneck) {
  inherited_bottleneck_ =
      bottleneck.is_empty() ? nullptr : std::make_unique<Bottleneck>(bottleneck);
  has_destination_ = false;
}

bool LinkSender::has_backlog() const {
  const uint64_t window = stream_.get_window();
  return has_unsent_bytes(kPageSize) ||
         (window != 0 && get_cursor() > peer_received_ + window + window / 2);
}

uint64_t LinkSender::find_transmitted_end() const {
  uint64_t end = std::max({peer_committed_, queue_->get_begin(), foreign_end_});
  const uint64_t limit = stream_.get_next_offset();
  if (queue_->overlaps_hole({end, limit})) {
    return end;
  }
  while (end < limit && end + queue_->get_bytes().read_record_size(end) <= limit) {
    end += queue_->get_bytes().read_record_size(end);
  }
  return end;
}

inline void LinkSender::follow_peer() {
  if (forwarding_change_count_ != slice_.forwarding.get_change_count()) [[unlikely]] {
    follow_location();
  }
  const bool is_aligned = range_.end == UINT64_MAX && foreign_end_ == 0 &&
                          queue_->get_holes().empty() &&
                          std::max(queue_->get_begin(), range_.begin) <= peer_committed_ &&
                          peer_committed_ <= std::min(stream_.get_consumed(), peer_received_);
  if (!is_aligned) [[unlikely]] {
    align_stream(false);
  }
}

void LinkSender::follow_location() {
  forwarding_change_count_ = slice_.forwarding.get_change_count();
  if (const Location peer = slice_.forwarding.get_location(end_.peer_id); peer.view > peer_.view) {
    if (peer_.view.epoch != 0) {
      slice_.moves.report_move();
      // What the former receiver held without committing it may be gone. After a handoff it is
      // relayed. Sending it again is faster, unless later packets would wait for that.
      const Bottleneck bottleneck = find_bottleneck();
      inherit_bottleneck(bottleneck);
      const bool is_congested = bottleneck.window != 0 || has_backlog() ||
                                stream_.get_next_offset() > peer_received_ + kMaxResentBytes;
      const uint64_t relayed_end = is_congested ? find_transmitted_end() : foreign_end_;
      foreign_end_ = peer.view.term == 1 ? relayed_end : 0;
      foreign_deadline_ = kNever;
    }
    peer_ = peer;
    is_peer_local_ = peer.address == slice_.local.address && end_.peer_id != end_.id &&
                     slice_.local_primaries != nullptr;
    peer_received_ = peer_committed_;
    has_destination_ = has_peer_answered_ = false;
    probe_timer_ = {};
    unanswered_probe_count_ = 0;
    align_stream(true);
  }
  is_peer_known_ = peer_.view.epoch != 0 && peer_.generation == end_.peer_generation;
}

ByteRange LinkSender::find_sendable_range() const {
  uint64_t offset = std::max(peer_committed_, foreign_end_);
  for (const ByteRange& hole : queue_->get_holes()) {
    if (hole.end > peer_received_) {
      break;
    }
    offset = std::max(offset, hole.end);
  }
  const ByteRange known = queue_->find_known_range(offset);
  return {known.begin, known.end == get_cursor() ? UINT64_MAX : known.end};
}

void LinkSender::align_stream(bool must_restart) {
  // After a handoff, the replica that shares the queue trims it too.
  peer_committed_ = std::max(peer_committed_, queue_->get_begin());
  peer_received_ = std::max(peer_received_, peer_committed_);
  const ByteRange range = find_sendable_range();
  if (must_restart || range.begin < range_.begin || range.begin > stream_.get_consumed()) {
    stream_.restart_stream(range.begin);
    range_.begin = range.begin;
  }
  range_.end = range.end;
}

void LinkSender::handle_ack(const LinkAckHeader& header, Ack ack, Time now) {
  transmission_.enqueue_work();
  follow_peer();
  // A successor may have reused the offsets of packets that this sender has not released.
  if (const uint64_t committed = std::min(ack.header.consumed, released_);
      committed > peer_committed_) {
    peer_committed_ = committed;
    waiting_since_ = kNever;
    is_stalled_ = false;
  }
  // A new receiver reports zero until its first commit.
  if (is_end_committed_ && ack.header.consumed != 0) {
    unconfirmed_end_ = 0;
  }
  if (header.link.from_view == peer_.view && header.link.to_view == end_.view) {
    if (foreign_end_ != 0 && (ack.header.received > peer_received_ || !has_peer_answered_)) {
      foreign_deadline_ = now + 2 * (slice_.estimate_rtt(peer_.address) + kMinRetryInterval);
    }
    // A failover leaves no record of the former path, but what it has delivered shows its rate.
    if (!has_peer_answered_ && peer_received_ < std::min(ack.header.received, inherited_end_)) {
      slice_.local.outbox.get_tunnel(peer_.address)
          .path.inherit_flight(std::min(ack.header.received, inherited_end_) - peer_received_);
    }
    peer_received_ = std::max(peer_received_, ack.header.received);
    // Behind a backlog, the packets would have waited without the gap too.
    if (!ack.ranges.empty() && !has_unsent_bytes(kMaxUnsentBytes)) {
      const uint64_t end = std::max(stream_.get_next_offset(), ack.header.received);
      delayed_range_ = {std::min(end - std::min(end, count_delayed_bytes()), ack.header.received),
                        end};
    }
    has_peer_answered_ = true;
    unanswered_probe_count_ = 0;
    if (ack.header.received > range_.end) {
      ack.header.received = range_.end;
      ack.ranges = {};
    }
    stream_.handle_ack(ack, now);
  } else {
    stream_.handle_consumed(ack.header.consumed);
  }
  free_packets(header.freed);
  while (!count_marks_.empty() && count_marks_.front().first < peer_committed_) {
    committed_count_ = count_marks_.front().second;
    count_marks_.pop_front();
  }
}

void LinkSender::free_packets(uint64_t offset) {
  // Behind a slow reader, a vswitch takes its input in bursts, and frees it steadily.
  if (const uint64_t freed = std::min(offset, peer_committed_); freed > queue_->get_begin()) {
    queue_->trim(freed);
    transmission_.enqueue_work();
    waiting_since_ = kNever;
    is_stalled_ = false;
  }
}

inline uint64_t LinkSender::get_send_limit() const {
  const uint64_t limit =
      std::min({released_, range_.end, is_suspended_ ? transmitted_end_ : UINT64_MAX});
  if (!is_behind_hole()) [[likely]] {
    return limit;
  }
  const bool may_have_hole = !has_peer_answered_ && foreign_end_ == 0;
  return std::min(limit, range_.begin + (may_have_hole ? kMaxBytesAboveHole : 0));
}

void LinkSender::resolve_foreign_flight(Time now) {
  follow_peer();
  const uint64_t end = is_behind_hole() ? foreign_end_ : stream_.get_next_offset();
  if (peer_committed_ >= foreign_end_) {
    foreign_end_ = 0;
  } else if (!queue_->overlaps_hole({peer_committed_, end})) {
    foreign_end_ = 0;
    align_stream(true);
    stream_.adopt_bytes(end, now);
  } else if (now >= foreign_deadline_) {
    align_stream(peer_received_ < std::exchange(foreign_end_, 0));
  }
}

void LinkSender::update_reserve(Time now) {
  reserve_.update_backlog({queue_->get_begin(), get_cursor()}, now);
  const bool is_full =
      reserve_.update_queue_size(get_cursor() - peer_committed_, get_allowed_size(), now);
  full_since_ = is_full ? std::min(full_since_, now) : kNever;
  // The pause of a move adds nothing to a queue that does not drain. Consecutive moves can cause
  // such a stall, so it counts only once they have been postponed for kLinkStallTimeout.
  if (is_full && (!is_stalled_ || now - full_since_ < kLinkStallTimeout)) {
    slice_.moves.report_full_queue(now);
  }
}

inline Time LinkSender::update_timeouts(Time now) {
  if (is_drained()) {
    freeing_deadline_ = queue_->get_begin() < peer_committed_
                            ? std::min(freeing_deadline_, now + kFreeingTimeout)
                            : kNever;
    return freeing_deadline_ > now ? freeing_deadline_ : kNever;
  }
  freeing_deadline_ = kNever;
  waiting_since_ = std::min(waiting_since_, now);
  is_stalled_ = now >= waiting_since_ + kLinkStallTimeout;
  return is_stalled_ ? kNever : waiting_since_ + kLinkStallTimeout;
}

LinkHeader LinkSender::build_header(uint64_t stream_clock_us) const {
  LinkHeader header = end_.build_header(peer_.view, slice_.local);
  header.stream_clock_us = stream_clock_us;
  return header;
}

StreamRoute LinkSender::get_route() const {
  return {slice_.get_writer(peer_.address), MessageType::kLinkData, header_.get_bytes()};
}

inline void LinkSender::update_destination(Time now) {
  const uint64_t clock_us = (now + clock_offset_) / 1us;
  if (has_destination_ && header_.update_stream_clock(clock_us)) [[likely]] {
    return;
  }
  has_destination_ = true;
  header_ = EncodedLinkHeader(build_header(clock_us));
  const StreamRoute route = get_route();
  stream_.set_destination(route);
  if (inherited_bottleneck_ != nullptr) {
    route.writer.get_path().inherit_bottleneck(*std::exchange(inherited_bottleneck_, nullptr));
  }
}

bool LinkSender::deliver_locally(Time now) {
  LocalPrimaries& primaries = *slice_.local_primaries;
  const auto deliver_segment = [&](const Segment& segment) {
    primaries.handle_local_message({build_header((now + clock_offset_) / 1us), segment}, now);
  };
  return primaries.has_primary(end_.peer_id) && stream_.deliver_locally(deliver_segment, now);
}

Time LinkSender::transmit(Time now) {
  if (!reserve_.is_dormant()) [[unlikely]] {
    update_reserve(now);
  }
  if (foreign_end_ != 0 && is_end_committed_) [[unlikely]] {
    resolve_foreign_flight(now);
  }
  Time deadline = update_timeouts(now);
  if (is_idle(now)) {
    return deadline;
  }
  follow_peer();
  if (!may_transmit()) [[unlikely]] {
    return deadline;
  }
  // follow_peer() may have started a foreign flight, for which `stream_` has no timer.
  if (needs_probes(now) || needs_ack_probe_) [[unlikely]] {
    deadline = std::min(deadline, send_probes(now));
  }
  stream_.release_output(std::max(get_send_limit(), range_.begin));
  if (stream_.get_due_time() <= now) {
    update_destination(now);
    if ((is_peer_local_ && deliver_locally(now)) || stream_.transmit_stream(now)) {
      transmitted_end_ = std::max(transmitted_end_, stream_.get_next_offset());
    }
    if (const uint64_t byte_count = stream_.take_retransmitted_bytes(); byte_count != 0) {
      counters_.retransmitted_bytes += byte_count;
    }
    if (backlog_size_ != 0) [[unlikely]] {
      update_slice_backlog();
    }
  }
  query_location(std::max(unanswered_probe_count_, stream_.get_unanswered_probe_count()));
  return std::min(deadline, stream_.get_due_time());
}

bool LinkSender::has_due_work(Time now) const {
  if (!is_drained() && !is_stalled_ && waiting_since_ <= now - kLinkStallTimeout) {
    return true;
  }
  if (is_idle(now)) {
    return false;
  }
  const ByteRange range = find_sendable_range();
  if (slice_.forwarding.get_location(end_.peer_id).view > peer_.view ||
      range.begin < range_.begin || std::min(range.end, released_) > range_.end) {
    return true;
  }
  return may_transmit() &&
         (get_send_limit() > stream_.get_released() || stream_.has_due_work(now) ||
          needs_ack_probe_ || (foreign_end_ != 0 && now >= foreign_deadline_));
}

bool LinkSender::is_stored_header_current() const {
  ByteVector bytes(header_.get_bytes().begin(), header_.get_bytes().end());
  bytes.resize(bytes.size() + sizeof(uint64_t));
  ByteReader reader(bytes);
  LinkHeader header;
  return !has_destination_ ||
         (read_link_header(reader, header) &&
          std::ranges::equal(view_object(header),
                             view_object(build_header(header.stream_clock_us))));
}

// The stream asks only about uncommitted bytes that it has sent itself.
Time LinkSender::send_probes(Time now) {
  update_destination(now);
  const StreamRoute route = get_route();
  const Duration rtt = slice_.estimate_rtt(peer_.address);
  const bool is_repeated = needs_probes(now);
  if (is_repeated && probe_timer_.is_due(now, rtt)) {
    if (hole_state_ == HoleState::kAbandoned && has_peer_answered_ && is_behind_hole()) {
      route.writer.send_message(MessageType::kLinkSkip, route.header,
                                view_object(Skip{range_.begin}));
    }
    append_segment(route, inherited_end_, 0, 0, UINT64_MAX);
    ++unanswered_probe_count_;
    slice_.local.monitor.expect_reply(peer_.address, now);
    probe_timer_.record_attempt(now);
  }
  if (std::exchange(needs_ack_probe_, false)) {
    append_segment(route, inherited_end_, 0, 0, UINT64_MAX);
  }
  return std::min(is_repeated ? probe_timer_.get_deadline(rtt) : kNever,
                  foreign_end_ != 0 ? foreign_deadline_ : kNever);
}

inline void LinkSender::query_location(uint32_t unanswered_count) {
  if (std::exchange(queried_probe_count_, unanswered_count) < unanswered_count &&
      unanswered_count >= kMinQueryProbeCount) {
    send_location_query();
  }
}

void LinkSender::send_location_query() const {
  const LocationQuery query{end_.peer_id,
                            slice_.forwarding.get_location(end_.peer_id).view,
                            {end_.id, end_.view, slice_.local.address, end_.generation}};
  for (const Address member : slice_.forwarding.list_members(end_.peer_id)) {
    slice_.get_writer(member).send_message(MessageType::kLocationQuery, view_object(query));
  }
}

}  // namespace zinnia
