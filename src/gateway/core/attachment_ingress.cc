// The part of Attachment that takes the tenant's frames from the port to the links.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/core/control_frame.h"
#include "gateway/core/stream_lane.h"
#include "gateway/core/vxlan_lane.h"
#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// A read of this size may have emptied a full socket, whose client then holds the rest.
constexpr size_t kMinBacklogReadSize = 32 * 1024;
// The backlog of an overloaded gateway may never end. IngressPolicer keeps the credit for the rest.
constexpr Duration kMaxLoweredLimitDelay = 1s;

}  // namespace

void Attachment::update_limits(const proto::SliceLimits& limits, bool is_first_update) {
  limits_ = limits;
  if (is_first_update) {
    policer_.set_limits(limits_);
    return;
  }
  policer_.raise_limits(limits_);
  limits_update_time_ = slice_.local.outbox.get_time();
  apply_lowered_limits(limits_update_time_);
}

Time Attachment::apply_lowered_limits(Time now) {
  if (get_earliest_arrival(now) < limits_update_time_ &&
      now < limits_update_time_ + kMaxLoweredLimitDelay) {
    return now + PauseDetector::kBacklogDuration;
  }
  policer_.set_limits(limits_);
  limits_update_time_ = kNever;
  return kNever;
}

void Attachment::handle_ingress(Bytes records, Time now) {
  task_.wake();
  last_ingress_time_ = now;
  const bool is_backlog = records.size() >= kMinBacklogReadSize;
  // After a lane change, the client may have held these frames since it began.
  backlog_.start_read(
      std::min(get_pause_begin(now), is_backlog ? policer_.get_retention_start(now) : now), now);
  if (is_backlog) {
    backlog_.report_unread_input();
  }
  if (lane_ == nullptr) {
    admit_frames(records, now);
    return;
  }
  const size_t control_size = vxlan_lane_ != nullptr ? kSourcePortRecordSize : kLaneRecordSize;
  size_t frames_size = 0;
  while (frames_size < records.size()) {
    const size_t body_size = load_be32(&records[frames_size]);
    if (body_size != control_size) [[likely]] {
      frames_size += kRecordHeaderSize + body_size;
      continue;
    }
    admit_lane_frames(records.first(frames_size), now);
    records = records.subspan(std::exchange(frames_size, 0));
    if (vxlan_lane_ != nullptr) {
      vxlan_lane_->set_source_port(load_be16(take_record(records).data()));
    } else {
      stream_lane_->handle_client_record(take_record(records));
      follow_lane_session();
    }
  }
  admit_lane_frames(records, now);
}

void Attachment::admit_lane_frames(Bytes records, Time now) {
  if (records.empty()) {
    return;
  }
  if (vxlan_lane_ != nullptr ? vxlan_lane_->accept_ingress(now) : lane_->is_serving()) {
    lane_->share_usage(admit_frames(records, now), policer_);
    return;
  }
  const size_t count = count_records(records);
  counters_.packets_in += count;
  counters_.bytes_in += records.size() - count * kRecordHeaderSize;
  counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, count);
  if (stream_lane_ != nullptr) {
    stream_lane_->report_dropped_ingress();
  }
}

IngressUsage Attachment::admit_frames(Bytes records, Time now) {
  for (const auto& link : links_) {
    link->get_sender().get_queue().get_bytes().prefetch_tail(records.size());
  }
  IngressUsage usage;
  captures_.record_frames(records, false, now);
  policer_.refill_tokens(now);
  for (ByteReader reader(records); !reader.is_empty();) {
    const Bytes frame = reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>()));
    ++counters_.packets_in;
    slice_.local.activity.add_packets(1, frame.size());
    counters_.bytes_in += frame.size();
    if (frame.size() < kMinPacketSize || frame.size() > kMaxPacketSize) {
      counters_.drops.count_drop(proto::DROP_REASON_MALFORMED);
      policer_.report_drop();
    } else if (!policer_.admit_frame(frame)) {
      counters_.drops.count_drop(proto::DROP_REASON_RATE_LIMIT);
    } else {
      ++usage.packet_count;
      usage.byte_count += frame.size();
      if (links_.empty()) {
        role_->hold_frame(frame, now);
      } else if (filter_ingress(frame, now) &&
                 (vxlan_lane_ == nullptr || vxlan_lane_->admit_frame(frame, now))) {
        offer_ingress(frame, now);
      }
    }
  }
  return usage;
}

void Attachment::offer_ingress(Bytes frame, Time now) {
  LinkSender& sender = links_.select_link(frame).get_sender();
  if (is_ingress_held()) [[unlikely]] {
    hold_ingress(frame);
  } else if (queue_delay_ != Duration{} && schedule_ingress(sender, frame, now)) {
    return;
  } else if (sender.can_retain(frame.size())) [[likely]] {
    excess_control_bytes_ -=
        std::min(excess_control_bytes_, frame.size() / (kControlShareDivisor - 1));
    enter_link(sender, frame, now);
  } else if (excess_control_bytes_ < kMaxExcessControlBytes && is_control_frame(frame)) {
    excess_control_bytes_ += frame.size();
    enter_link(sender, frame, now);
  } else {
    sender.offer_packet(frame);
  }
}

bool Attachment::may_schedule_ingress() const {
  return drain_ == nullptr && (role_ == nullptr || !role_->is_moving());
}

bool Attachment::schedule_ingress(LinkSender& sender, Bytes frame, Time now) {
  IngressQueue* queue = find_ingress_queue(sender);
  if (queue == nullptr ? !IngressQueue::is_link_busy(sender) : queue->may_bypass()) [[likely]] {
    return false;
  }
  if (!may_schedule_ingress()) {
    flush_scheduled_ingress();
    return false;
  }
  if (queue == nullptr) {
    queue = &create_ingress_queue(sender, now);
  }
  const Time earliest = get_earliest_arrival(now);
  queue->add_frame(frame, {earliest, now});
  shared_watermark_ = links_.size() > 1 ? std::min(shared_watermark_, earliest) : kNever;
  return true;
}

void Attachment::release_scheduled_ingress(Time now) {
  std::erase_if(ingress_queues_, [&](const auto& queue) {
    if (slice_.moves.is_move_recent()) {
      queue->exempt_move(now);
    }
    queue->release_frames(now);
    return queue->is_idle(now);
  });
  update_shared_watermark(now);
}

void Attachment::flush_scheduled_ingress() {
  for (const auto& queue : std::exchange(ingress_queues_, {})) {
    queue->flush_frames();
  }
}

IngressQueue& Attachment::create_ingress_queue(LinkSender& sender, Time now) {
  return *ingress_queues_.emplace_back(std::make_unique<IngressQueue>(
      sender, counters_.drops, shared_watermark_, queue_delay_, now));
}

IngressQueue* Attachment::find_ingress_queue(const LinkSender& sender) const {
  const auto queue = std::ranges::find(ingress_queues_, &sender, &IngressQueue::get_sender);
  return queue == ingress_queues_.end() ? nullptr : queue->get();
}

Time Attachment::get_watermark(const LinkSender& sender, Time now) const {
  const IngressQueue* queue = find_ingress_queue(sender);
  return std::min({shared_watermark_,
                   is_ingress_held() ? drain_->hold_start_time : get_earliest_arrival(now),
                   queue == nullptr ? kNever : queue->find_earliest_arrival()});
}

void Attachment::enter_link(LinkSender& sender, Bytes frame, Time now) {
  if (now > sender.get_last_arrival().latest) {
    const Time earliest = get_earliest_arrival(now);
    sender.queue_time_record(
        {{earliest, now + kArrivalResolution}, std::min(earliest, shared_watermark_)});
  }
  sender.queue_packet(frame);
}

Time Attachment::get_earliest_arrival(Time now) const {
  return std::min({get_pause_begin(now), backlog_.get_earliest_arrival(now),
                   vxlan_lane_ != nullptr ? vxlan_lane_->get_hold_time() : now});
}

Time Attachment::get_pause_begin(Time now) const {
  return std::min(
      slice_.local.pauses.get_receipt_time(now).earliest,
      now < last_pause_.end + PauseDetector::kBacklogDuration ? last_pause_.start : now);
}

}  // namespace zinnia
