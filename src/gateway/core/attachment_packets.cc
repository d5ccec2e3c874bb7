// Attachment: the events that each packet causes.
#include "gateway/core/attachment.h"
#include "gateway/protocol/records.h"

namespace zinnia {

inline void Attachment::schedule_work(bool needs_turn, Time now) {
  if (now >= poll_time_) [[unlikely]] {
    task_.wake();
  } else if (needs_turn || ingress_.has_queues()) {
    turn_.enqueue_work();
  }
}

void Attachment::handle_ingress(Bytes records, Time now) {
  ingress_.start_read(records.size(), now);
  context_.kind->handle_ingress(records, now);
  context_.links.release_cursors();
  // The routed interface may have answered a frame, or resolved a neighbor.
  schedule_work(context_.interface.has_value(), now);
}

void Attachment::handle_link_message(const LinkMessage& message, Time now) {
  Link* link = context_.links.find_link(message.header.link_id);
  if (link == nullptr) [[unlikely]] {
    if (!context_.is_active()) {
      context_.kind->handle_standby_message(message, now);
      task_.wake();
    }
    return;
  }
  link->handle_message(message, now);
  if (std::holds_alternative<WatermarkQuery>(message.content)) [[unlikely]] {
    link->answer_watermark_query({ingress_.get_watermark(link->get_sender(), now)});
  }
  schedule_work(link->get_receiver().has_input(), now);
}

void Attachment::record_egress(Bytes records, Time now) {
  egress_.record_frames(records, count_records(records), now);
}

Time Attachment::move_packets(Time now) {
  if (!context_.is_active()) {
    return kNever;
  }
  Time deadline = egress_.run_turn(now);
  if (ingress_.has_queues()) {
    ingress_.release_scheduled_frames(turn_.get_id(), now);
    deadline = ingress_.can_release_frames() ? now : deadline;
  }
  context_.links.release_cursors();
  return deadline;
}

Time Attachment::run_turn(Time now) {
  // A pending event, such as a new client or a later view, may forbid the next write.
  if (now >= poll_time_ || task_.is_queued()) [[unlikely]] {
    task_.wake();
    return kNever;
  }
  return move_packets(now);
}

bool Attachment::has_due_turn(Time now) const {
  return !task_.is_queued() && poll_time_ != Time::min() && egress_.has_writable_packet(now);
}

absl::Status Attachment::check_state(Time /*now*/) const {
  if (task_.is_queued()) {
    return absl::OkStatus();
  }
  if (compute_poll_time() < poll_time_) {
    return absl::InternalError(
        "a control step of an attachment waits for links, and is not polled");
  }
  return context_.links.has_released_cursors()
             ? absl::OkStatus()
             : absl::InternalError("an attachment has not released the cursors of a link");
}

}  // namespace zinnia
