#include "link/stream_sender.h"

#include <algorithm>

#include "link/background_control.h"
#include "link/interactive_control.h"

namespace zinnia {
namespace {

// This many unanswered probes in a row show an outage of the path or of the receiver.
constexpr uint32_t kOutageProbeCount = 8;
// Probes back off only to this interval while a backlog of more than a window waits.
constexpr Duration kBacklogProbeInterval = 20ms;

std::unique_ptr<CongestionControl> create_congestion_control(TrafficClass traffic_class,
                                                             Duration initial_rtt) {
  if (traffic_class == TrafficClass::kInteractive) {
    return std::make_unique<InteractiveControl>(initial_rtt);
  }
  return std::make_unique<BackgroundControl>(initial_rtt);
}

}  // namespace

StreamSender::StreamSender(const ByteQueue& queue, uint64_t begin, TrafficClass traffic_class,
                           Duration initial_rtt)
    : queue_(queue),
      traffic_class_(traffic_class),
      congestion_control_(create_congestion_control(traffic_class, initial_rtt)),
      consumed_(begin),
      next_offset_(begin),
      next_record_(begin),
      limit_(begin) {}

void StreamSender::restart(uint64_t begin, Duration initial_rtt) {
  congestion_control_ = create_congestion_control(traffic_class_, initial_rtt);
  segments_.clear();
  consumed_ = next_offset_ = next_record_ = begin;
  bytes_in_flight_ = receiver_backlog_ = 0;
  loss_check_time_ = timed_at_ = kNever;
  probe_count_ = unanswered_probe_count_ = 0;
}

void StreamSender::handle_ack(const Ack& ack, Time now) {
  const uint64_t previous_consumed = consumed_;
  handle_consumed(ack.header.consumed);
  acked_serial_ = get_later_serial(acked_serial_, ack.header.serial);
  acked_sent_at_ = kNever;
  const uint64_t delivered_bytes = advance_received(ack.header.received) + mark_ranges(ack);
  const auto rtt = acked_sent_at_ == kNever ? std::nullopt : std::optional(now - acked_sent_at_);
  if (timed_at_ != kNever && !is_serial_after(timed_serial_, acked_serial_)) {
    congestion_control_->handle_rtt_sample(now - timed_at_);
    timed_at_ = kNever;
  } else if (rtt.has_value() && !congestion_control_->has_rtt_sample()) {
    // If the initial RTT is far too low, probes restart the timed transmission before it returns.
    congestion_control_->handle_rtt_sample(*rtt);
  }
  receiver_backlog_ = uint64_t{ack.header.backlog_kib} * 1024;
  if (std::exchange(unanswered_probe_count_, 0) >= kOutageProbeCount) {
    congestion_control_->handle_outage_end(now);
  }
  congestion_control_->handle_delivery(
      {delivered_bytes, rtt, is_window_limited_, is_window_limited_ && next_offset_ < limit_}, now);
  if (delivered_bytes > 0 || consumed_ > previous_consumed) {
    probe_count_ = 0;
    probe_timer_start_ = now;
  }
  // Without a gap, the first segment is the oldest, so it tells whether any was overtaken.
  if (!segments_.empty() &&
      (!ack.ranges.empty() || !is_serial_after(segments_.front().serial, acked_serial_) ||
       probe_count_ > 0)) {
    loss_check_time_ = now;
  }
}

void StreamSender::handle_consumed(uint64_t offset) {
  consumed_ = std::max(consumed_, std::min(offset, limit_));
  next_record_ = std::max(next_record_, consumed_);
}

uint64_t StreamSender::mark_received(SentSegment& segment) {
  const uint64_t byte_count = segment.is_received ? 0 : segment.end - segment.begin;
  if (!segment.is_received && segment.serial == acked_serial_) {
    acked_sent_at_ = segment.sent_at;
  }
  segment.is_received = true;
  bytes_in_flight_ -= byte_count;
  return byte_count;
}

uint64_t StreamSender::advance_received(uint64_t offset) {
  offset = std::max(consumed_, std::min(offset, limit_));
  uint64_t byte_count = 0;
  while (!segments_.empty() && segments_.front().end <= offset) {
    byte_count += mark_received(segments_.front());
    segments_.pop_front();
  }
  if (!segments_.empty() && segments_.front().begin < consumed_) {
    SentSegment& segment = segments_.front();
    bytes_in_flight_ -= segment.is_received ? 0 : consumed_ - segment.begin;
    segment.begin = segment.record = consumed_;
  }
  // A relay or a former sender may have supplied bytes that this sender has not transmitted.
  next_offset_ = std::max(next_offset_, offset);
  while (next_record_ < next_offset_) {
    next_record_ += queue_.read_record_size(next_record_);
  }
  return byte_count;
}

uint64_t StreamSender::mark_ranges(const Ack& ack) {
  uint64_t byte_count = 0;
  uint64_t range_end = ack.header.received;
  for (ByteReader reader(ack.ranges); !reader.is_empty();) {
    const auto range = reader.read_object<AckRange>();
    range_end = ack.header.received + range.end;
    for (auto segment = std::ranges::lower_bound(segments_, ack.header.received + range.begin, {},
                                                 &SentSegment::begin);
         segment != segments_.end() && segment->end <= range_end; ++segment) {
      byte_count += mark_received(*segment);
    }
  }
  reported_end_ = ack.header.is_truncated != 0 ? range_end : UINT64_MAX;
  return byte_count;
}

bool StreamSender::transmit(const StreamRoute& route, uint64_t limit, Time now) {
  limit_ = std::max(limit_, limit);
  // handle_consumed() leaves this to the next call, before the owner's trim can matter.
  advance_received(consumed_);
  const uint32_t first_serial = serial_ + 1;
  if (consumed_ == next_offset_) {
    probe_timer_start_ = now;
  }
  if (now >= congestion_control_->get_next_send_time()) {
    const uint64_t budget = congestion_control_->get_burst_size();
    uint64_t byte_count = now >= loss_check_time_ ? repair_losses(route, budget, now) : 0;
    byte_count += send_new_bytes(route, limit, budget - std::min(budget, byte_count), now);
    congestion_control_->handle_transmission(byte_count, now);
  }
  if (now >= get_probe_time()) {
    send_probe(route, now);
  } else if (timed_at_ == kNever && serial_ + 1 != first_serial) {
    timed_serial_ = first_serial;
    timed_at_ = now;
  }
  return serial_ + 1 != first_serial;
}

uint64_t StreamSender::write_segment(const StreamRoute& route, uint64_t begin, uint64_t end,
                                     uint64_t& record) {
  const MutableBytes room = append_segment(route, begin, end - begin, ++serial_, record);
  queue_.read(begin, room);
  const uint64_t segment_end = begin + room.size();
  while (record + kRecordHeaderSize <= segment_end) {
    record += kRecordHeaderSize + load_be32(room.data() + (record - begin));
  }
  if (record < segment_end) {
    record += queue_.read_record_size(record);
  }
  return segment_end;
}

uint64_t StreamSender::send_new_bytes(const StreamRoute& route, uint64_t limit, uint64_t budget,
                                      Time now) {
  const uint64_t first_offset = next_offset_;
  // A reordered acknowledgement may report a backlog that no longer exists.
  receiver_backlog_ = std::min(receiver_backlog_, next_offset_ - consumed_);
  budget = std::min(budget, get_free_window());
  while (next_offset_ < limit && next_offset_ - first_offset < budget) {
    const uint64_t record = next_record_;
    const uint64_t end = write_segment(route, next_offset_, limit, next_record_);
    segments_.push_back({next_offset_, end, record, now, serial_});
    bytes_in_flight_ += end - next_offset_;
    next_offset_ = end;
  }
  is_window_limited_ = 2 * bytes_in_flight_ >= congestion_control_->get_window();
  return next_offset_ - first_offset;
}

uint64_t StreamSender::repair_losses(const StreamRoute& route, uint64_t budget, Time now) {
  const Duration loss_delay = congestion_control_->get_loss_delay();
  const uint64_t window = congestion_control_->get_window();
  uint64_t byte_count = 0;
  uint64_t repairs_in_flight = 0;
  loss_check_time_ = kNever;
  for (SentSegment& segment : segments_) {
    if (segment.begin >= reported_end_ || repairs_in_flight >= window) {
      break;
    }
    if (segment.is_received) {
      continue;
    }
    if (!is_serial_after(segment.serial, acked_serial_)) {
      const Time loss_time = segment.sent_at + loss_delay;
      if (loss_time > now || byte_count >= budget) {
        loss_check_time_ = std::min(loss_check_time_, loss_time);
        continue;
      }
      congestion_control_->handle_loss(segment.end - segment.begin, segment.sent_at, now);
      byte_count += retransmit(route, segment, now);
    }
    repairs_in_flight += segment.end - segment.begin;
  }
  return byte_count;
}

uint64_t StreamSender::retransmit(const StreamRoute& route, SentSegment& segment, Time now) {
  uint64_t record = segment.record;
  for (uint64_t offset = segment.begin; offset < segment.end;) {
    offset = write_segment(route, offset, segment.end, record);
  }
  segment.serial = serial_;
  segment.sent_at = now;
  retransmitted_bytes_ += segment.end - segment.begin;
  return segment.end - segment.begin;
}

void StreamSender::send_probe(const StreamRoute& route, Time now) {
  const auto missing = std::ranges::find(segments_, false, &SentSegment::is_received);
  if (missing == segments_.end()) {
    append_segment(route, next_offset_, 0, ++serial_, UINT64_MAX);
  } else {
    retransmit(route, *missing, now);
  }
  if (probe_count_ > 0) {
    // The timed transmission is probably lost, and its sample would include the whole outage.
    timed_serial_ = serial_;
    timed_at_ = now;
  }
  ++probe_count_;
  ++unanswered_probe_count_;
  probe_timer_start_ = now;
}

Time StreamSender::get_probe_time() const {
  if (consumed_ >= next_offset_) {
    return kNever;
  }
  const Duration timeout = congestion_control_->get_probe_timeout();
  Duration interval = std::min(timeout * (1 << std::min(probe_count_, 10U)), max_probe_interval_);
  if (limit_ - next_offset_ > congestion_control_->get_window()) {
    interval = std::min(interval, std::max(timeout, kBacklogProbeInterval));
  }
  return probe_timer_start_ + interval;
}

uint64_t StreamSender::get_free_window() const {
  const uint64_t window = congestion_control_->get_window();
  return window - std::min(window, bytes_in_flight_ + receiver_backlog_);
}

Time StreamSender::get_deadline(uint64_t limit, Time now) const {
  const bool can_send = next_offset_ < limit && get_free_window() > 0;
  const Time send_time =
      std::max(can_send ? now : loss_check_time_, congestion_control_->get_next_send_time());
  return std::min(send_time, get_probe_time());
}

}  // namespace zinnia
