#include "link/link_sender.h"

namespace zinnia {
namespace {

// How much is sent above a hole until the receiver has said whether it lacks that hole.
constexpr uint64_t kMaxBytesAboveHole = uint64_t{16} << 10;

// From this many unanswered probes on, each one also asks the receiver's other replicas.
constexpr uint32_t kMinQueryProbeCount = 2;

// Those that a gateway writes during the half second of get_contracted_backlog().
constexpr uint64_t kContractedTimeRecordBytes =
    (500ms / kArrivalResolution + 1) * sizeof(EncodedTimeRecord);

}  // namespace

LinkSender::LinkSender(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                       std::shared_ptr<SparseQueue> queue)
    : slice_(slice),
      counters_(counters),
      end_(end),
      queue_(std::move(queue)),
      stream_(queue_->get_bytes(), queue_->get_end(), TrafficClass::kPackets),
      released_(queue_->get_begin()),
      peer_committed_(queue_->get_begin()),
      peer_received_(peer_committed_),
      inherited_end_(queue_->get_end()),
      range_{inherited_end_, UINT64_MAX} {
  slice_.moves.add_link(end_);
  if (inherited_end_ != 0) {
    slice_.moves.report_move();
  }
}

LinkSender::~LinkSender() {
  slice_.moves.remove_link(end_);
  slice_.backlog_size -= backlog_size_;
}

void LinkSender::set_end(const LinkEnd& end) {
  if (end.peer_generation != end_.peer_generation) {
    end_log_position_.reset();
    is_end_committed_ = false;
  }
  end_ = end;
  forwarding_change_count_ = 0;
}

EncodedTimeRecord LinkSender::queue_time_record(const TimeRecord& record) {
  last_arrival_ = record.arrival;
  const EncodedTimeRecord bytes = encode_time_record(record + clock_offset_);
  queue_->append_records(bytes);
  return bytes;
}

void LinkSender::stage_cursor(uint64_t log_position) {
  end_log_position_ = end_log_position_.value_or(log_position);
  released_.stage_offset(get_cursor(), log_position);
  add_count_mark();
  update_slice_backlog();
}

void LinkSender::release_output(uint64_t offset) {
  ZINNIA_CHECK(offset <= get_cursor());
  released_.commit_offset(offset);
  add_count_mark();
  update_slice_backlog();
}

void LinkSender::add_count_mark() {
  const uint64_t last_mark = count_marks_.empty() ? peer_committed_ : count_marks_.back().first;
  if (get_cursor() >= last_mark + kPageSize) {
    count_marks_.push_back({get_cursor(), queued_count_});
  }
}

void LinkSender::update_slice_backlog() {
  const uint64_t size = get_cursor() - std::min(get_cursor(), transmitted_end_);
  if (const uint64_t page_bytes = size - size % kPageSize; page_bytes != backlog_size_) {
    slice_.backlog_size += page_bytes - std::exchange(backlog_size_, page_bytes);
  }
}

void LinkSender::commit(uint64_t log_position) {
  is_end_committed_ |= end_log_position_.has_value() && *end_log_position_ <= log_position;
  released_.commit(log_position);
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
      end_.is_replicated ? get_cursor() - std::max(begin, released_.get_committed()) : 0;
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

void LinkSender::restart_stream(uint64_t offset) {
  stream_.restart(offset);
  range_.begin = offset;
}

void LinkSender::assume_in_flight(uint64_t offset) {
  inherited_range_ = {std::clamp(offset, inherited_range_.end, get_cursor())};
}

void LinkSender::inherit_bottleneck(const Bottleneck& bottleneck) {
  inherited_bottleneck_ =
      bottleneck.window == 0 ? nullptr : std::make_unique<Bottleneck>(bottleneck);
}

bool LinkSender::has_backlog() const {
  const uint64_t window = stream_.get_window();
  return has_unsent_bytes(kPageSize) ||
         (window != 0 && get_cursor() > peer_received_ + window + window / 2);
}

uint64_t LinkSender::find_transmitted_end() const {
  uint64_t end = std::max({peer_committed_, queue_->get_begin(), inherited_range_.end});
  const uint64_t limit = stream_.get_next_offset();
  if (queue_->overlaps_hole({end, limit})) {
    return end;
  }
  while (end < limit && end + queue_->get_bytes().read_record_size(end) <= limit) {
    end += queue_->get_bytes().read_record_size(end);
  }
  return end;
}

Location LinkSender::take_peer_change() {
  const uint64_t change_count = slice_.forwarding.get_change_count();
  return std::exchange(forwarding_change_count_, change_count) == change_count
             ? Location{}
             : slice_.forwarding.get_location(end_.peer_id);
}

void LinkSender::follow_peer() {
  const Location peer = take_peer_change();
  const bool has_moved = peer.view > peer_.view;
  if (has_moved) {
    if (peer_.view.epoch != 0) {
      slice_.moves.report_move();
      // What the former receiver held without committing it may be gone. After a handoff it is
      // relayed. Sending it again is faster, unless the path is the bottleneck.
      inherit_bottleneck(find_bottleneck());
      const bool is_congested = inherited_bottleneck_ != nullptr || has_backlog();
      const uint64_t relayed_end = is_congested ? find_transmitted_end() : inherited_range_.end;
      inherited_range_ = {peer.view.term == 1 ? relayed_end : 0};
    }
    peer_ = peer;
    peer_received_ = peer_committed_;
    has_peer_answered_ = false;
    probe_timer_ = {};
    unanswered_probe_count_ = 0;
  }
  align_stream(has_moved);
}

void LinkSender::align_stream(bool must_restart) {
  // After a handoff, the replica that shares the queue trims it too.
  peer_committed_ = std::max(peer_committed_, queue_->get_begin());
  peer_received_ = std::max(peer_received_, peer_committed_);
  uint64_t offset = std::max(peer_committed_, inherited_range_.end);
  for (const ByteRange& hole : queue_->get_holes()) {
    if (hole.end > peer_received_) {
      break;
    }
    offset = std::max(offset, hole.end);
  }
  const ByteRange known = queue_->find_known_range(offset);
  if (must_restart || known.begin < range_.begin || known.begin > stream_.get_consumed()) {
    restart_stream(known.begin);
  }
  range_.end = known.end == get_cursor() ? UINT64_MAX : known.end;
}

void LinkSender::handle_ack(const LinkAckHeader& header, Ack ack, Time now) {
  follow_peer();
  // A successor may have reused the offsets of packets that this sender has not released.
  if (const uint64_t committed = std::min(ack.header.consumed, released_.get_committed());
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
    if (inherited_range_.end != 0 &&
        (ack.header.received > peer_received_ || !has_peer_answered_)) {
      inherited_range_.deadline =
          now + 2 * (slice_.estimate_rtt(peer_.address) + kMinRetryInterval);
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
    waiting_since_ = kNever;
    is_stalled_ = false;
  }
}

uint64_t LinkSender::get_send_limit() const {
  const uint64_t limit = std::min(
      {released_.get_committed(), range_.end, is_suspended_ ? transmitted_end_ : UINT64_MAX});
  if (!is_behind_hole()) {
    return limit;
  }
  const bool may_have_hole = !has_peer_answered_ && inherited_range_.end == 0;
  return std::min(limit, range_.begin + (may_have_hole ? kMaxBytesAboveHole : 0));
}

void LinkSender::resolve_foreign_flight(Time now) {
  follow_peer();
  const uint64_t end = is_behind_hole() ? inherited_range_.end : stream_.get_next_offset();
  if (peer_committed_ >= inherited_range_.end) {
    inherited_range_ = {};
  } else if (!queue_->overlaps_hole({peer_committed_, end})) {
    inherited_range_ = {};
    align_stream(true);
    stream_.adopt_bytes(end, now);
  } else if (now >= inherited_range_.deadline) {
    const bool is_lost = peer_received_ < inherited_range_.end;
    inherited_range_ = {};
    align_stream(is_lost);
  }
}

Time LinkSender::transmit(Time now) {
  reserve_.update_backlog({queue_->get_begin(), get_cursor()}, now);
  const bool is_full =
      reserve_.update_queue_size(get_cursor() - peer_committed_, get_allowed_size(), now);
  full_since_ = is_full ? std::min(full_since_, now) : kNever;
  // The pause of a move adds nothing to a queue that does not drain. Consecutive moves can cause
  // such a stall, so it counts only once they have been postponed for kLinkStallTimeout.
  if (is_full && (!is_stalled_ || now - full_since_ < kLinkStallTimeout)) {
    slice_.moves.report_full_queue(now);
  }
  if (inherited_range_.end != 0 && is_end_committed_) {
    resolve_foreign_flight(now);
  }
  freeing_deadline_ = is_drained() && queue_->get_begin() < peer_committed_
                          ? std::min(freeing_deadline_, now + kFreeingTimeout)
                          : kNever;
  const bool has_unfreed_bytes = queue_->get_begin() < inherited_end_ || now >= freeing_deadline_;
  if (is_drained()) {
    if (!has_unfreed_bytes && inherited_range_.end == 0 && stream_.is_idle(0)) {
      return freeing_deadline_;
    }
  } else {
    waiting_since_ = std::min(waiting_since_, now);
    is_stalled_ = now - waiting_since_ >= kLinkStallTimeout;
  }
  follow_peer();
  if (!is_end_committed_ || is_held_ || peer_.view.epoch == 0 ||
      peer_.generation != end_.peer_generation) {
    return kNever;
  }
  // follow_peer() may have started a foreign flight, for which `stream_` has no timer.
  const bool needs_probes = has_unfreed_bytes || inherited_range_.end != 0;
  // Most runs of the task are for the log or for another link.
  if (!needs_probes && !needs_ack_probe_) {
    if (const Time deadline = stream_.get_idle_deadline(get_send_limit()); deadline > now) {
      return deadline;
    }
  }
  LinkHeader fields = end_.build_header(peer_.view, slice_.local);
  fields.stream_clock_us = (now + clock_offset_) / 1us;
  const EncodedLinkHeader header(fields);
  const StreamRoute route{slice_.get_writer(peer_.address), MessageType::kLinkData,
                          header.get_bytes()};
  if (inherited_bottleneck_ != nullptr) {
    route.writer.get_path().inherit_bottleneck(*std::exchange(inherited_bottleneck_, nullptr));
  }
  const Time probe_deadline = needs_probes ? probe_retained_bytes(route, now) : freeing_deadline_;
  if (std::exchange(needs_ack_probe_, false)) {
    append_segment(route, inherited_end_, 0, 0, UINT64_MAX);
  }
  const uint64_t limit = std::max(get_send_limit(), range_.begin);
  if (stream_.transmit(route, limit, now)) {
    counters_.retransmitted_bytes += stream_.take_retransmitted_bytes();
    transmitted_end_ = std::max(transmitted_end_, stream_.get_next_offset());
    update_slice_backlog();
  }
  query_location(std::max(unanswered_probe_count_, stream_.get_unanswered_probe_count()));
  return std::min({probe_deadline, inherited_range_.deadline, stream_.get_deadline(limit, now)});
}

// The stream asks only about uncommitted bytes that it has sent itself.
Time LinkSender::probe_retained_bytes(const StreamRoute& route, Time now) {
  const Duration rtt = slice_.estimate_rtt(peer_.address);
  if (probe_timer_.is_due(now, rtt)) {
    if (hole_state_ == HoleState::kAbandoned && has_peer_answered_ && is_behind_hole()) {
      route.writer.send_message(MessageType::kLinkSkip, route.header,
                                view_object(Skip{range_.begin}));
    }
    append_segment(route, inherited_end_, 0, 0, UINT64_MAX);
    ++unanswered_probe_count_;
    slice_.local.monitor.expect_reply(peer_.address, now);
    probe_timer_.record_attempt(now);
  }
  return probe_timer_.get_deadline(rtt);
}

void LinkSender::query_location(uint32_t unanswered_count) {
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

void LinkSender::list_hot_memory(WorkingSet& set) const {
  set.add_range(queue_.get(), sizeof(SparseQueue));
  stream_.list_hot_memory(set);
  released_.list_hot_memory(set);
}

}  // namespace zinnia
