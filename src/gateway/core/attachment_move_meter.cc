// The part of Attachment that reports its moves, and the drain of its lane.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/core/lane.h"
#include "link/move_meter.h"

namespace zinnia {

void Attachment::update_move_meter(const proto::AttachmentUpdate& update) {
  const proto::AttachmentMove& move = update.move();
  const proto::EndpointGroup::Member* lane = find_lane(update, slice_.local.incarnation);
  const uint64_t move_key =
      lane != nullptr && lane->is_draining() ? lane->endpoint_id() : move.id();
  if (move_meter_ != nullptr && move_meter_->get_move_key() != move_key) {
    // A lane's drain ends with its removal, unless it aborts.
    if (lane == nullptr) {
      report_move();
    }
    move_meter_.reset();
  }
  const bool takes_part =
      lane != nullptr || (is_active() ? View{move.source_epoch(), move.source_term()} == end_.view
                                      : Address{move.target().address()} == slice_.local.address);
  if (move_meter_ == nullptr && move_key != 0 && takes_part) {
    move_meter_ = std::make_unique<MoveMeter>(id_, move_key, counters_);
  }
}

// The source's part ends when it learns of the target's view, so the two overlap by one message.
void Attachment::measure_move_pause(Time now) {
  if (move_meter_ != nullptr && role_ != nullptr) {
    move_meter_->set_paused(
        slice_.forwarding.get_location(id_).address == slice_.local.address &&
            !(is_active() && role_->may_write_frames(now) && role_->may_take_egress()),
        now);
  }
}

void Attachment::report_move() {
  if (move_meter_ != nullptr) {
    move_meter_->set_paused(false, slice_.local.outbox.get_time());
    move_meter_->add_report(report_);
  }
}

}  // namespace zinnia
