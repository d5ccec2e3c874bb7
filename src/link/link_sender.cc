#include "link/link_sender.h"

namespace zinnia {
namespace {

constexpr Duration kMinSkipInterval = 500us;
constexpr Duration kMaxSkipInterval = 100ms;
constexpr Duration kFullQueueSkipWait = 10ms;

}  // namespace

LinkSender::LinkSender(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                       uint64_t floor)
    : slice_(slice),
      counters_(counters),
      end_(end),
      queue_(slice.local.allocator, floor),
      stream_(queue_, floor, TrafficClass::kInteractive, {}),
      released_(floor),
      floor_(floor) {}

void LinkSender::queue_records(Bytes records, size_t record_count) {
  if (queue_.get_size() + records.size() <= allowed_size_) {
    queue_.append(records);
    queued_count_ += record_count;
    return;
  }
  for (ByteReader reader(records); !reader.is_empty();) {
    queue_packet(reader.read_bytes(load_be32(reader.read_bytes(kRecordHeaderSize).data())));
  }
}

void LinkSender::stage_cursor(uint64_t log_position) {
  floor_log_position_ = floor_log_position_.value_or(log_position);
  released_.stage_offset(queue_.get_end(), log_position);
  const uint64_t last_mark = count_marks_.empty() ? queue_.get_begin() : count_marks_.back().first;
  if (queue_.get_end() - last_mark >= kPageSize) {
    count_marks_.emplace_back(queue_.get_end(), queued_count_);
  }
  allowed_size_ = slice_.local.allocator.is_over_capacity() ? kMinRetention : retention_limit_;
}

void LinkSender::commit(uint64_t log_position) {
  is_floor_committed_ |= floor_log_position_.has_value() && *floor_log_position_ <= log_position;
  released_.commit(log_position);
}

void LinkSender::discard_uncommitted() {
  queue_.truncate(released_.get_committed());
  while (!count_marks_.empty() && count_marks_.back().first > queue_.get_end()) {
    count_marks_.pop_back();
  }
  released_.discard_staged();
}

uint64_t LinkSender::count_records(uint64_t begin, uint64_t end) const {
  uint64_t count = 0;
  for (; begin < end; begin += queue_.read_record_size(begin)) {
    ++count;
  }
  return count;
}

void LinkSender::count_reset_drops() {
  const uint64_t count = count_marks_.empty()
                             ? count_records(queue_.get_begin(), queue_.get_end())
                             : count_records(queue_.get_begin(), count_marks_.front().first) +
                                   (count_marks_.back().second - count_marks_.front().second) +
                                   count_records(count_marks_.back().first, queue_.get_end());
  counters_.drops.count_drop(proto::DROP_REASON_LINK_RESET, count);
}

void LinkSender::set_successor(EndpointId successor_id) {
  successor_id_ = successor_id;
  stream_.set_max_probe_interval(slice_.local.failure_timeout / 4);
}

void LinkSender::follow_peer(const Location& peer) {
  if (peer.epoch > peer_.epoch) {
    // What the former receiver held without committing it may be gone.
    peer_ = peer;
    stream_.restart(stream_.get_consumed(), slice_.estimate_rtt(peer.address));
    peer_received_ = peer_consumed_;
    next_skip_time_ = Time::min();
    unanswered_skip_count_ = 0;
    is_detouring_ = false;
  }
}

void LinkSender::handle_ack(const LinkHeader& header, const Ack& ack, Time now) {
  follow_peer(slice_.forwarding.get_location(end_.peer_id));
  peer_consumed_ = std::max(peer_consumed_, ack.header.consumed);
  if (header.from_epoch == peer_.epoch && header.to_epoch == end_.epoch) {
    stream_.handle_ack(ack, now);
    peer_received_ = std::max(peer_received_, ack.header.received);
    unanswered_skip_count_ = 0;
  } else {
    stream_.handle_consumed(ack.header.consumed);
  }
  queue_.trim(stream_.get_consumed());
  while (!count_marks_.empty() && count_marks_.front().first < queue_.get_begin()) {
    count_marks_.pop_front();
  }
}

Time LinkSender::transmit(Time now) {
  if (peer_consumed_ >= floor_ && stream_.is_idle(released_.get_committed())) {
    return kNever;
  }
  follow_peer(slice_.forwarding.get_location(end_.peer_id));
  if (peer_.epoch == 0 || peer_.generation != end_.peer_generation) {
    return kNever;
  }
  const uint32_t probe_count = stream_.get_unanswered_probe_count();
  if (probe_count >= 2) {
    is_detouring_ = successor_id_ != 0 && probe_count % 2 == 0;
  }
  const Address destination =
      is_detouring_ ? slice_.forwarding.get_location(successor_id_).address : peer_.address;
  LinkHeader header = end_.build_header(peer_.epoch, slice_.local.address);
  header.detour = is_detouring_ ? destination : Address{};
  const Time skip_deadline = send_skip(header, destination, now);
  const uint64_t limit = released_.get_committed();
  stream_.set_scheduling_delay(slice_.local.scheduler.get_scheduling_delay());
  if (stream_.transmit(
          {slice_.get_writer(destination), MessageType::kLinkData, view_object(header)}, limit,
          now)) {
    slice_.local.monitor.expect_reply(peer_.address, now);
    counters_.retransmitted_bytes += stream_.take_retransmitted_bytes();
  }
  return std::min(skip_deadline, stream_.get_deadline(limit, now));
}

Time LinkSender::send_skip(const LinkHeader& header, Address destination, Time now) {
  if (!is_floor_committed_ || peer_received_ >= floor_) {
    return kNever;
  }
  const bool is_nearly_full = queue_.get_size() > allowed_size_ / 4 * 3;
  const Duration skip_wait = is_nearly_full ? std::min(skip_wait_, kFullQueueSkipWait) : skip_wait_;
  if (now >= next_skip_time_ || skip_wait < announced_skip_wait_) {
    announced_skip_wait_ = skip_wait;
    const Duration wait = skip_wait + slice_.estimate_rtt(peer_.address);
    slice_.get_writer(destination)
        .send_message(MessageType::kLinkSkip, view_object(header),
                      view_object(Skip{floor_, wait.count()}));
    slice_.local.monitor.expect_reply(peer_.address, now);
    const Duration interval = std::max(wait / 8, kMinSkipInterval);
    next_skip_time_ =
        now + std::min(interval * (1 + unanswered_skip_count_++ / 4), kMaxSkipInterval);
  }
  return next_skip_time_;
}

void LinkSender::list_hot_memory(WorkingSet& set) const {
  stream_.list_hot_memory(set);
  released_.list_hot_memory(set);
}

}  // namespace zinnia
