#include "gateway/core/attachment_ingress.h"

#include "gateway/core/attachment_kind.h"
#include "gateway/core/control_frame.h"
#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// A read of this size may have emptied a full socket, whose client then holds the rest.
constexpr size_t kMinBacklogReadSize = 32 * 1024;
// The backlog of an overloaded gateway may never end. IngressPolicer keeps the credit for the rest.
constexpr Duration kMaxLoweredLimitDelay = 1s;
// Exceeds the ingress of one turn, so the held frames run out.
constexpr size_t kReleasedBytesPerTurn = size_t{1} << 20;

}  // namespace

void AttachmentIngress::update_limits(bool is_first_update) {
  if (is_first_update) {
    policer_.set_limits(context_.limits);
    return;
  }
  policer_.raise_limits(context_.limits);
  limits_update_time_ = context_.slice.local.outbox.get_time();
  apply_lowered_limits(limits_update_time_);
}

Time AttachmentIngress::apply_lowered_limits(Time now) {
  if (get_earliest_arrival(now) < limits_update_time_ &&
      now < limits_update_time_ + kMaxLoweredLimitDelay) {
    return now + PauseDetector::kBacklogDuration;
  }
  policer_.set_limits(context_.limits);
  limits_update_time_ = kNever;
  return kNever;
}

void AttachmentIngress::set_queue_delay(Duration delay) {
  // A queue keeps its target, and without one the next frames would overtake it.
  if (std::exchange(queue_delay_, delay) != delay) {
    flush_scheduled_frames();
  }
  policer_.set_priority_class(delay != Duration{});
}

inline Time AttachmentIngress::get_pause_begin(Time now) const {
  return std::min(
      context_.slice.local.pauses.get_receipt_time(now).earliest,
      now < last_pause_.end + PauseDetector::kBacklogDuration ? last_pause_.start : now);
}

Time AttachmentIngress::get_earliest_arrival(Time now) const {
  return std::min(
      {get_pause_begin(now), backlog_.get_earliest_arrival(now), context_.kind->get_hold_time()});
}

void AttachmentIngress::start_read(size_t byte_count, Time now) {
  last_read_time_ = now;
  const bool is_backlog = byte_count >= kMinBacklogReadSize;
  // After a lane change, the client may have held these frames since it began.
  backlog_.start_read(
      std::min(get_pause_begin(now), is_backlog ? policer_.get_retention_start(now) : now), now);
  if (is_backlog) {
    backlog_.report_unread_input();
  }
}

inline IngressUsage AttachmentIngress::police_frames(Bytes records, Time now, auto is_selected,
                                                     auto handle_run) {
  context_.captures.record_frames(records, false, now);
  policer_.refill_tokens(now);
  size_t run_begin = 0;
  size_t run_count = 0;
  size_t frame_count = 0;
  IngressUsage refused;
  for (size_t offset = 0; offset < records.size(); ++frame_count) {
    const size_t record_begin = offset;
    ZINNIA_CHECK(records.size() - offset >= kRecordHeaderSize);
    const size_t size = load_be32(&records[offset]);
    offset += kRecordHeaderSize + size;
    ZINNIA_CHECK(offset <= records.size());
    const Bytes frame = records.subspan(offset - size, size);
    const bool is_valid = size >= kMinPacketSize && size <= kMaxPacketSize;
    if (!is_valid || !policer_.admit_frame(frame)) [[unlikely]] {
      context_.counters.drops.count_drop(is_valid ? proto::DROP_REASON_RATE_LIMIT
                                                  : proto::DROP_REASON_MALFORMED);
      policer_.report_drop();
      ++refused.packet_count;
      refused.byte_count += size;
    } else if (is_selected(frame)) [[likely]] {
      ++run_count;
      continue;
    }
    if (run_count != 0) {
      handle_run(records.subspan(run_begin, record_begin - run_begin), std::exchange(run_count, 0));
    }
    run_begin = offset;
  }
  if (run_count != 0) {
    handle_run(records.subspan(run_begin), run_count);
  }
  const size_t byte_count = records.size() - frame_count * kRecordHeaderSize;
  context_.counters.packets_in += frame_count;
  context_.counters.bytes_in += byte_count;
  context_.slice.local.activity.add_packets(frame_count, byte_count);
  return {frame_count - refused.packet_count, byte_count - refused.byte_count};
}

IngressUsage AttachmentIngress::admit_frames(Bytes records, Time now) {
  return police_frames(
      records, now,
      [&, is_bridged = !is_routed()](Bytes frame) {
        return is_bridged || filter_frame(frame, now);
      },
      [&](Bytes run, size_t frame_count) { offer_run(run, frame_count, now); });
}

IngressUsage AttachmentIngress::admit_frames(Bytes records, Time now,
                                             absl::FunctionRef<void(Bytes)> handle_frame) {
  const auto pass_frame = [&](Bytes frame) {
    handle_frame(frame);
    return false;
  };
  return police_frames(records, now, pass_frame, [](Bytes, size_t) {});
}

inline void AttachmentIngress::repay_control_bytes(size_t byte_count) {
  if (excess_control_bytes_ != 0) [[unlikely]] {
    excess_control_bytes_ -=
        std::min(excess_control_bytes_, byte_count / (kControlShareDivisor - 1));
  }
}

inline bool AttachmentIngress::bypasses_queue(const LinkSender& sender) const {
  return queue_delay_ == Duration{} || (queues_.empty() && !IngressQueue::is_link_busy(sender));
}

inline void AttachmentIngress::queue_arrival_time(LinkSender& sender, Time now) {
  if (now > sender.get_last_arrival().latest) {
    const Time earliest = get_earliest_arrival(now);
    sender.queue_time_record(
        {{earliest, now + kArrivalResolution}, std::min(earliest, shared_watermark_)});
  }
}

// A run that one link takes as a whole needs one copy.
void AttachmentIngress::offer_run(Bytes records, size_t frame_count, Time now) {
  LinkSender& sender = context_.links[0].get_sender();
  if (context_.links.size() == 1 && !is_held() && bypasses_queue(sender) &&
      sender.can_retain(records.size() + sizeof(EncodedTimeRecord))) [[likely]] {
    repay_control_bytes(records.size() - frame_count * kRecordHeaderSize);
    queue_arrival_time(sender, now);
    sender.queue_records(records, frame_count);
    return;
  }
  while (!records.empty()) {
    offer_frame(take_record(records), now);
  }
}

void AttachmentIngress::offer_frame(Bytes frame, Time now) {
  LinkSender& sender = context_.links.select_link(frame).get_sender();
  if (is_held()) [[unlikely]] {
    hold_frame(frame);
  } else if (!bypasses_queue(sender) && schedule_frame(sender, frame, now)) {
    return;
  } else if (sender.can_retain(frame.size())) [[likely]] {
    repay_control_bytes(frame.size());
    enter_link(sender, frame, now);
  } else if (excess_control_bytes_ < kMaxExcessControlBytes && is_control_frame(frame)) {
    excess_control_bytes_ += frame.size();
    enter_link(sender, frame, now);
  } else {
    sender.offer_packet(frame);
  }
}

void AttachmentIngress::enter_link(LinkSender& sender, Bytes frame, Time now) {
  queue_arrival_time(sender, now);
  sender.queue_packet(frame);
}

Time AttachmentIngress::get_watermark(const LinkSender& sender, Time now) const {
  const IngressQueue* queue = find_queue(sender);
  return std::min({shared_watermark_, is_held() ? hold_->start_time : get_earliest_arrival(now),
                   queue == nullptr ? kNever : queue->find_earliest_arrival()});
}

void AttachmentIngress::start_hold(Time now) {
  if (!is_held()) {
    hold_ = std::make_unique<Hold>();
  }
  hold_->start_time = std::min(hold_->start_time, get_earliest_arrival(now));
}

void AttachmentIngress::hold_frame(Bytes frame) {
  const uint64_t limit = context_.slice.local.allocator.is_over_capacity()
                             ? kMinRetention
                             : get_retention_limit(context_.limits);
  if (hold_->byte_count > QueueReserve::kMaxFactor * limit) {
    context_.counters.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
    return;
  }
  std::deque<ByteVector>& batches = hold_->batches;
  if (batches.empty() || batches.back().size() >= kReleasedBytesPerTurn) {
    batches.emplace_back();
  }
  append_record(batches.back(), frame);
  hold_->byte_count += kRecordHeaderSize + frame.size();
  ++hold_->frame_count;
}

void AttachmentIngress::queue_recalled_frame(Bytes frame, Time now) {
  if (!is_held()) {
    queue_frame(frame, now);
    return;
  }
  // It precedes the held frames. The vswitch's `fragment_bytes` bounds the total size.
  append_record(hold_->batches.emplace_front(), frame);
  hold_->byte_count += kRecordHeaderSize + frame.size();
  ++hold_->frame_count;
}

void AttachmentIngress::release_held_frames(Time now) {
  std::deque<ByteVector>& batches = hold_->batches;
  if (!batches.empty()) {
    record_pause({hold_->start_time, now});
  }
  for (size_t size = 0; size < kReleasedBytesPerTurn && !batches.empty(); batches.pop_front()) {
    for (Bytes records = batches.front(); !records.empty(); --hold_->frame_count) {
      queue_frame(take_record(records), now);
    }
    size += batches.front().size();
    hold_->byte_count -= batches.front().size();
  }
  if (batches.empty()) {
    hold_.reset();
  }
}

void AttachmentIngress::drop_held_frames() {
  if (is_held()) {
    context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, hold_->frame_count);
    hold_.reset();
  }
}

}  // namespace zinnia
