// The part of Attachment that empties its links before an update ends them.
#include "attachment/records.h"
#include "gateway/attachment.h"
#include "gateway/attachment_role.h"

namespace zinnia {
namespace {

// Exceeds the ingress of one turn, so the held frames run out.
constexpr size_t kReleasedBytesPerTurn = size_t{1} << 20;

}  // namespace

void Attachment::handle_link_closure(const proto::LinkClosure& closure, Time now) {
  if (drain_ == nullptr) {
    drain_ = std::make_unique<Drain>();
  }
  drain_->closures.add_closure(closure, now);
  task_.wake();
}

void Attachment::hold_ingress(Bytes frame) {
  const uint64_t limit =
      slice_.local.allocator.is_over_capacity() ? kMinRetention : get_retention_limit(limits_);
  if (drain_->held_size > QueueReserve::kMaxFactor * limit) {
    counters_.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
    return;
  }
  std::deque<ByteVector>& batches = drain_->held_batches;
  if (batches.empty() || batches.back().size() >= kReleasedBytesPerTurn) {
    batches.emplace_back();
  }
  append_record(batches.back(), frame);
  drain_->held_size += kRecordHeaderSize + frame.size();
  ++drain_->held_count;
}

void Attachment::release_held_batch(Time now) {
  record_pause({drain_->hold_start_time, now});
  const ByteVector& batch = drain_->held_batches.front();
  for (Bytes records = batch; !records.empty(); --drain_->held_count) {
    queue_ingress(take_record(records), now);
  }
  drain_->held_size -= batch.size();
  drain_->held_batches.pop_front();
}

void Attachment::drop_held_ingress() {
  if (is_ingress_held()) {
    counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, drain_->held_count);
    *drain_ = {.closures = std::move(drain_->closures)};
  }
}

bool Attachment::must_stop_ingress() const {
  return std::ranges::any_of(
      links_, [&](const auto& link) { return drain_->closures.stops_input(link->get_end()); });
}

void Attachment::add_drains(proto::AttachmentStatus& status) const {
  status.set_awaited_drain_fence(drain_ != nullptr ? drain_->closures.get_awaited_fence() : 0);
  if (drain_ != nullptr && (is_ingress_held() || !must_stop_ingress())) {
    for (const auto& link : links_) {
      drain_->closures.add_drains(*link, drain_->has_unwritten_output,
                                  *status.mutable_link_drains());
    }
  }
}

Time Attachment::run_drain(Time now) {
  LinkClosures& closures = drain_->closures;
  std::vector<LinkEnd> ends;
  for (const auto& link : links_) {
    ends.push_back(link->get_end());
  }
  Time deadline = closures.expire_closures(ends, last_update_.drain_fence(), now);
  if (is_active()) {
    for (const auto& link : links_) {
      deadline = std::min(deadline, closures.poll_port(*link, now));
    }
    // A handoff passes on only the frames in the link.
    const bool is_moving = role_ != nullptr && role_->is_moving();
    if (must_stop_ingress() && !is_moving) {
      drain_->hold_start_time = std::min(drain_->hold_start_time, get_earliest_arrival(now));
      slice_.moves.report_move();
    } else {
      if (!drain_->held_batches.empty()) {
        release_held_batch(now);
        deadline = now;
      }
      if (drain_->held_batches.empty()) {
        drain_->hold_start_time = kNever;
      }
    }
  }
  drain_->has_unwritten_output =
      !get_port_state().is_settled || (interface_.has_value() && !interface_->get_output().empty());
  proto::AttachmentStatus status;
  add_drains(status);
  const std::string drains = status.SerializeAsString();
  is_report_due_ |= std::exchange(drain_->reported_drains, drains) != drains;
  if (closures.is_empty() && !is_ingress_held()) {
    drain_.reset();
  }
  return deadline;
}

}  // namespace zinnia
