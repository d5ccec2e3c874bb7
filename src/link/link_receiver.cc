#include "link/link_receiver.h"

#include "link/fragment_recall.h"

namespace zinnia {
namespace {

// A commit normally follows within this time, and one acknowledgement then reports both.
constexpr Duration kAckDelay = 500us;
// The freed offset only returns memory, so it waits this long for an acknowledgement to carry it.
constexpr Duration kFreeAckDelay = 20ms;
// An IngressWindow may be waiting for a larger step.
constexpr uint64_t kPromptFreeAckSize = uint64_t{16} << 10;
// The senders retransmit whatever a handoff does not relay.
constexpr uint64_t kMaxRelayBytes = 1 << 20;

}  // namespace

LinkReceiver::LinkReceiver(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                           uint64_t cursor, WorkItem& transmission)
    : slice_(slice),
      transmission_(transmission),
      end_(end),
      queue_(slice.local.transient_allocator, cursor),
      stream_(queue_, 0),
      counters_(counters) {
  stream_.enable_flow_control();
}

bool LinkReceiver::admit_sender(const LinkHeader& header) {
  if (header.from_view > sender_view_) {
    const bool is_from_gateway = header.origin_machine_id != 0;
    former_sender_view_ = std::exchange(sender_view_, header.from_view);
    sender_header_ = header;
    ++sender_count_;
    is_former_input_protected_ = is_from_gateway && header.from_view.term != 0;
    if (!is_former_input_protected_) {
      unprotected_end_ = is_from_gateway ? queue_.get_end() : 0;
    }
    skip_limit_ = 0;
    return true;
  }
  if (former_sender_view_.epoch == 0) {
    former_sender_view_ = header.from_view;
  }
  return header.from_view == former_sender_view_;
}

void LinkReceiver::handle_segment(const LinkHeader& header, const Segment& segment, Time now) {
  bool is_former_sender = false;
  if (header.from_view != sender_view_) [[unlikely]] {
    if (!admit_sender(header)) {
      return;
    }
    is_former_sender = header.from_view != sender_view_;
  }
  if (header.origin_machine_id != 0 && (header.origin_machine_id == slice_.local.machine_id ||
                                        (is_former_sender && !is_former_input_protected_))) {
    unprotected_end_ = std::max(unprotected_end_, segment.get_end());
  }
  if (end_.is_replicated) {
    times_.handle_segment(header, slice_, now);
  }
  StreamReceiver::Sender& sender =
      stream_.get_sender(sender_count_ - (is_former_sender ? 1 : 0), header.origin);
  const Time former_deadline = sender.ack_deadline;
  stream_.receive_segment(sender, segment, kAckDelay, now);
  if (sender.ack_deadline != former_deadline) {
    enqueue_acks();
  }
}

bool LinkReceiver::unprotect_former_input() {
  unprotected_end_ = is_former_input_protected_ ? queue_.get_end() : unprotected_end_;
  return std::exchange(is_former_input_protected_, false);
}

void LinkReceiver::handle_skip(const LinkHeader& header, const Skip& skip) {
  if (header.to_view == end_.view && header.from_view == sender_view_) {
    skip_limit_ = std::max(skip_limit_, skip.floor);
  }
}

bool LinkReceiver::peek_packets(size_t max_count, RecordBatch& batch) {
  while (peek_records(max_count, batch)) {
    if (!is_control_record(batch.bodies[0].size())) {
      return true;
    }
    if (const std::optional<RecallMarker> marker = parse_marker<RecallMarker>(batch.bodies[0])) {
      const size_t next_size = marker->kind == RecallMarker::Kind::kFragment
                                   ? kRecordHeaderSize + marker->fragment_size
                                   : 0;
      const bool is_complete = count_unread_bytes() >= batch.bytes.size() + next_size;
      // Otherwise the sender has abandoned the fragment.
      if (is_complete || stream_.get_received() >= skip_limit_) {
        return is_complete;
      }
    }
    times_.handle_control_record(batch.bodies[0]);
    consume_batch(batch);
  }
  return false;
}

bool LinkReceiver::peek_records(size_t max_count, RecordBatch& batch) {
  if (is_paused_) {
    return false;
  }
  while (!stream_.peek_records(max_count, batch, kMinPacketSize)) {
    if (stream_.get_received() >= skip_limit_) {
      return false;
    }
    const uint64_t gap_begin = get_cursor();
    stream_.skip_gap(skip_limit_);
    ++counters_.skipped_gaps;
    counters_.skipped_bytes += get_cursor() - gap_begin;
    queue_.trim(get_cursor());
  }
  return true;
}

void LinkReceiver::consume_control_records() {
  while (!is_paused_ && count_unread_bytes() >= kRecordHeaderSize) {
    const uint64_t size = queue_.read_record_size(get_cursor());
    if (!is_control_record(size - kRecordHeaderSize) || size > count_unread_bytes()) {
      return;
    }
    std::array<uint8_t, kMinPacketSize> buffer;
    const MutableBytes body = MutableBytes(buffer).first(size - kRecordHeaderSize);
    queue_.read(get_cursor() + kRecordHeaderSize, body);
    if (parse_marker<RecallMarker>(body).has_value()) {
      return;
    }
    times_.handle_control_record(body);
    consume_bytes(size);
  }
}

bool LinkReceiver::copy_record(uint64_t& offset, ByteVector& body) const {
  const uint64_t available_size = stream_.get_received() - offset;
  if (available_size < kRecordHeaderSize || available_size < queue_.read_record_size(offset)) {
    return false;
  }
  body.resize(queue_.read_record_size(offset) - kRecordHeaderSize);
  if (!body.empty()) {
    queue_.read(offset + kRecordHeaderSize, body);
  }
  offset += kRecordHeaderSize + body.size();
  return true;
}

void LinkReceiver::enqueue_acks() {
  const Time now = slice_.local.outbox.get_time();
  if (const uint64_t size = get_freed() - acked_freed_; size != 0 && sender_view_.epoch != 0) {
    stream_.get_sender(sender_count_, sender_header_.origin)
        .schedule_ack(size < kPromptFreeAckSize ? kFreeAckDelay : kAckDelay, now);
  }
  const Time deadline = stream_.report_consumed(committed_, now);
  lazy_ack_time_ = stream_.get_lazy_ack_time();
  deadline <= now ? transmission_.enqueue_work() : transmission_.enqueue_work(deadline);
}

bool LinkReceiver::has_due_ack(Time now) const {
  return std::ranges::any_of(stream_.get_senders(), [&](const StreamReceiver::Sender& sender) {
    const bool lacks_freed =
        sender.epoch == sender_count_ && sender_view_.epoch != 0 && acked_freed_ < get_freed();
    return sender.ack_deadline <= now ||
           (sender.ack_deadline == kNever && (sender.lacks_consumed(committed_) || lacks_freed));
  });
}

Time LinkReceiver::send_due_acks(Time now, bool has_reverse_data) {
  lazy_ack_time_ = Time::min();
  const uint64_t freed = get_freed();
  const auto send_ack = [&](const StreamReceiver::Sender& sender, Bytes ack) {
    if (sender.epoch + 1 < sender_count_) {
      return;
    }
    const bool is_latest = sender.epoch == sender_count_;
    acked_freed_ = is_latest ? freed : acked_freed_;
    const EncodedLinkHeader header(
        end_.build_header(is_latest ? sender_view_ : former_sender_view_, slice_.local));
    const size_t size = sizeof(freed) + ack.size();
    const MutableBytes body =
        slice_.get_writer(sender.address)
            .append_message(MessageType::kLinkAck, header.get_bytes(), size, size);
    store(body.data(), freed);
    std::copy(ack.begin(), ack.end(), &body[sizeof(freed)]);
  };
  return stream_.send_acks(committed_, now, send_ack, has_reverse_data);
}

void LinkReceiver::relay_input(const Location& successor) {
  if (sender_view_.epoch != 0) {
    LinkHeader header = sender_header_;
    header.to_view = successor.view;
    header.stream_clock_us = times_.estimate_stream_clock(slice_.local.outbox.get_time()) / 1us;
    stream_.forward_unread({slice_.get_writer(successor.address), MessageType::kLinkData,
                            EncodedLinkHeader(header).get_bytes()},
                           std::exchange(relayed_end_, stream_.get_received()), kMaxRelayBytes);
  }
}

void LinkReceiver::relay_new_input(const Location& successor) {
  if (stream_.get_received() > relayed_end_) {
    relay_input(successor);
  }
}

void LinkReceiver::hand_off() {
  relay_input(slice_.forwarding.get_location(end_.id));
  if (const Location peer = slice_.forwarding.get_location(end_.peer_id); peer.view.epoch != 0) {
    slice_.send_redirect(peer.address, end_.id);
  }
}

}  // namespace zinnia
