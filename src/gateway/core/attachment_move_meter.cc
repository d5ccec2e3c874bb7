// The part of Attachment that reports its moves, and the drain of its lane.
#include "gateway/core/attachment.h"
#include "gateway/core/lane.h"
#include "link/move_meter.h"

namespace zinnia {

void Attachment::update_move_meter(const proto::AttachmentUpdate& update) {
  const proto::AttachmentMove& move = update.move();
  const proto::EndpointGroup::Member* lane = find_lane(update, context_.slice.local.incarnation);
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
      lane != nullptr ||
      (context_.is_active() ? View{move.source_epoch(), move.source_term()} == end_.view
                            : Address{move.target().address()} == context_.slice.local.address);
  if (move_meter_ == nullptr && move_key != 0 && takes_part) {
    move_meter_ = std::make_unique<MoveMeter>(context_.id, move_key, context_.counters);
  }
}

void Attachment::report_move() {
  if (move_meter_ != nullptr) {
    move_meter_->set_paused(false, context_.slice.local.outbox.get_time());
    move_meter_->add_report(report_);
  }
}

}  // namespace zinnia
