#include "gateway/core/ingress_queue.h"

namespace zinnia {
namespace {

// A larger backlog waits in the link. These bound the turn of flush_frames().
constexpr size_t kMaxByteCount = size_t{32} << 20;
constexpr size_t kMaxFrameCount = size_t{1} << 16;
// Of a standing queue's frames without priority.
constexpr size_t kMaxStandingByteCount = size_t{3} << 20;
// The later hops cannot absorb this much.
constexpr uint64_t kMaxTransientExcess = uint64_t{8} << 20;
// The link's untransmitted bytes cover this time, within the two limits.
constexpr Duration kUnsentDuration = 1ms;
constexpr uint64_t kMinUnsentBytes = uint64_t{16} << 10;
constexpr uint64_t kMaxUnsentBytes = uint64_t{256} << 10;
constexpr Duration kMaxExemptionDuration = 1s;
// A backlog that drains reaches a new minimum at least this often.
constexpr Duration kMaxDrainStepInterval = 300ms;
constexpr int kGapDecayDivisor = 16;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

void IngressQueue::add_frame(Bytes frame, TimeInterval arrival) {
  if (const Duration pause = arrival.latest - arrival.earliest; pause > 2 * target_delay_) {
    exempt_wait(pause, arrival.latest);
  }
  use_time_ = arrival.latest;
  flows_.add_frame(frame, arrival);
}

bool IngressQueue::is_idle(Time now) const {
  return flows_.get_byte_count() == 0 && now >= use_time_ + kIdleTimeout;
}

uint64_t IngressQueue::count_link_room() const {
  const uint64_t max_unsent_size =
      std::clamp(window_.estimate_byte_count(kUnsentDuration), kMinUnsentBytes, kMaxUnsentBytes);
  return std::min(max_unsent_size - std::min(max_unsent_size, sender_.count_unsent_bytes()),
                  window_.get_size() - std::min(window_.get_size(), count_unfreed_bytes()));
}

void IngressQueue::exempt_wait(Duration duration, Time now) {
  // On a busy machine, short waits would otherwise keep a standing queue exempt for good.
  if (duration < FlowQueues::kInterval &&
      excess_start_time_ <= now - duration - FlowQueues::kInterval) {
    return;
  }
  exemption_end_ = std::max(exemption_end_, now + std::min(duration, kMaxExemptionDuration));
}

void IngressQueue::update_excess(Time now) {
  // A bottleneck is slow but steady. Any other gap in the progress is a fault's.
  const Duration gap = now - progress_time_;
  const Duration max_gap = std::max(2 * target_delay_, 2 * recent_gap_);
  if (gap > max_gap) {
    exempt_wait(gap, now);
    window_.discard_measurement();
  }
  if (std::exchange(freed_offset_, sender_.get_queue().get_begin()) != freed_offset_) {
    recent_gap_ = std::max(std::min(gap, max_gap), recent_gap_ - gap / kGapDecayDivisor);
    progress_time_ = now;
  }
  const uint64_t backlog = flows_.get_byte_count() + count_unfreed_bytes();
  if (now < exemption_end_ || backlog < min_backlog_) {
    min_backlog_ = backlog;
    min_backlog_time_ = now;
  }
  excess_size_ = backlog - min_backlog_;
  const bool has_excess =
      is_saturated() && excess_size_ > window_.estimate_byte_count(target_delay_);
  // A burst that drains is no standing queue, so its interval starts again.
  const bool is_draining =
      excess_start_time_ > now - FlowQueues::kInterval && excess_size_ < excess_start_size_ / 4 * 3;
  if (!has_excess) {
    excess_start_time_ = kNever;
  } else if (excess_start_time_ == kNever || is_draining) {
    excess_start_time_ = now;
    excess_start_offset_ = freed_offset_;
    excess_start_size_ = excess_size_;
  }
}

// A backlog drains in steps, and a wrong verdict exposes all of it to drops. A larger one therefore
// needs a longer proof.
bool IngressQueue::is_queue_standing(Time now) const {
  return excess_start_time_ <= now - FlowQueues::kInterval &&
         (freed_offset_ - excess_start_offset_ >= 2 * min_backlog_ ||
          excess_size_ > kMaxTransientExcess);
}

size_t IngressQueue::get_max_byte_count() const {
  return std::min(kMaxByteCount, sender_.get_allowed_size() / 2);
}

bool IngressQueue::is_full() const {
  return flows_.get_byte_count() > get_max_byte_count() ||
         flows_.get_frame_count() > kMaxFrameCount;
}

void IngressQueue::drop_excess_frames() {
  // Priority frames that wait for a backlog in the link have not exceeded their share.
  const bool may_drop_priority = !sender_.has_unsent_bytes(2 * kMaxUnsentBytes);
  const size_t max_ordinary_size = std::min(kMaxStandingByteCount, get_max_byte_count() / 2);
  while (flows_.get_ordinary_byte_count() > max_ordinary_size) {
    drops_.count_drop(proto::DROP_REASON_QUEUE_DELAY, flows_.drop_from_longest_flow(false));
  }
  while (may_drop_priority && is_full()) {
    drops_.count_drop(proto::DROP_REASON_QUEUE_DELAY, flows_.drop_from_longest_flow(true));
  }
}

// Frames with priority wait here for room in a full link, and displace the others.
void IngressQueue::spill_frames() {
  const auto fits_link = [&] {
    return sender_.can_retain(flows_.get_byte_count() +
                              flows_.get_frame_count() *
                                  (kRecordHeaderSize + sizeof(EncodedTimeRecord)));
  };
  const size_t priority_size = flows_.get_byte_count() - flows_.get_ordinary_byte_count();
  if (priority_size != 0 && priority_size <= kMaxByteCount) {
    while (!fits_link() && flows_.get_ordinary_byte_count() != 0) {
      drops_.count_drop(proto::DROP_REASON_QUEUE_FULL, flows_.drop_from_longest_flow(false));
    }
    if (!fits_link() && flows_.get_frame_count() <= kMaxFrameCount) {
      return;
    }
  }
  flush_frames();
}

void IngressQueue::release_frames(Time now) {
  update_excess(now);
  const bool may_drop = is_queue_standing(now);
  min_backlog_ = may_drop ? 0 : min_backlog_;
  if (may_drop) {
    drop_excess_frames();
  }
  has_overflowed_ = !may_drop && (is_full() || (has_overflowed_ && is_link_busy(sender_)));
  if (has_overflowed_ || is_full()) {
    spill_frames();
  } else if (can_release_frames()) {
    std::vector<FlowQueues::Frame> frames;
    for (uint64_t room = count_link_room(); room != 0 && flows_.get_byte_count() != 0;) {
      if (std::optional<FlowQueues::Frame> frame =
              flows_.take_frame(target_delay_, may_drop, now)) {
        room -= std::min(room, kRecordHeaderSize + frame->bytes.size());
        frames.push_back(*std::move(frame));
      } else {
        drops_.count_drop(proto::DROP_REASON_QUEUE_DELAY);
      }
    }
    write_frames(frames);
  }
  const bool is_draining = min_backlog_ != 0 && now < min_backlog_time_ + kMaxDrainStepInterval;
  window_.add_sample(
      {sender_.get_queue().get_begin(), sender_.get_cursor(), is_saturated(), !is_draining},
      target_delay_, now);
}

void IngressQueue::flush_frames() {
  std::vector<FlowQueues::Frame> frames;
  while (flows_.get_byte_count() != 0) {
    frames.push_back(flows_.take_frame(Duration::max(), /*may_drop=*/false, use_time_).value());
  }
  write_frames(frames);
}

void IngressQueue::adopt_frame(FlowQueues::Frame frame, Time now) {
  // Later frames may have overtaken it in the source's link.
  frame.arrival.latest = use_time_ = now;
  flows_.adopt_frame(std::move(frame));
}

// A frame's time record also covers the frames that it overtakes, and those that have overtaken it.
// Both bounds then rise along the link, so traffic that conformed to a rate on arrival still does.
void IngressQueue::write_frames(std::vector<FlowQueues::Frame>& frames) {
  const Time earliest_waiting = flows_.find_earliest_arrival();
  // They leave together, and in this order they need the fewest time records.
  std::ranges::sort(frames, {}, &FlowQueues::Frame::sequence);
  for (const auto& [bytes, arrival, sequence, key, priority] : frames) {
    if (!sender_.can_retain(bytes.size())) {
      sender_.offer_packet(bytes);
      continue;
    }
    const Time earliest = std::min(arrival.earliest, earliest_waiting);
    if (const TimeInterval& last = sender_.get_last_arrival();
        earliest < last.earliest || earliest > last.earliest + kArrivalResolution ||
        arrival.latest > last.latest) {
      sender_.queue_time_record(
          {{earliest, std::max(last.latest, arrival.latest + kArrivalResolution)},
           std::min(earliest, max_watermark_)});
    }
    sender_.queue_packet(bytes);
  }
}

}  // namespace zinnia
