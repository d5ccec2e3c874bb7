#include "node/vswitch_move_meter.h"

namespace zinnia {

void VSwitchMoveMeter::update_meter(const proto::Placement& placement, const Replica& replica,
                                    const EndpointCounters& counters,
                                    proto::SwitchMessage& report) {
  if (meter_ != nullptr && follow_move(placement, replica, report)) {
    meter_.reset();
  }
  if (placement.pending().epoch() > last_pending_epoch_) {
    start_meter(placement, replica, counters);
  }
}

void VSwitchMoveMeter::start_meter(const proto::Placement& placement, const Replica& replica,
                                   const EndpointCounters& counters) {
  last_pending_epoch_ = placement.pending().epoch();
  source_view_ =
      replica.get_term() != nullptr ? std::optional(replica.get_log().get_view()) : std::nullopt;
  has_appended_handoff_ = false;
  statistics_.Clear();
  is_target_ = replica.get_id() == placement.pending().planned_primary_id();
  meter_ = source_view_.has_value() || is_target_
               ? std::make_unique<MoveMeter>(placement.vswitch_id(), last_pending_epoch_, counters)
               : nullptr;
}

bool VSwitchMoveMeter::follow_move(const proto::Placement& placement, const Replica& replica,
                                   proto::SwitchMessage& report) {
  const Epoch epoch = meter_->get_move_key();
  const View view = replica.get_log().get_view();
  if (view.epoch < epoch) {
    if (replica.get_log().get_undecided_handoff() != nullptr &&
        !std::exchange(has_appended_handoff_, true) && replica.get_term() != nullptr) {
      replica.get_term()->get_traffic().add_statistics(statistics_);
    }
    return view != source_view_.value_or(view);
  }
  if (source_view_.has_value() && !has_appended_handoff_) {
    return true;
  }
  if (is_target_) {
    if (view > View{epoch, 1}) {
      return true;
    }
    // By then it has normally processed the packets that waited during the pause.
    if (placement.current().epoch() < epoch || replica.get_term() == nullptr ||
        replica.get_term()->get_shipper().get_commit_position() == 0) {
      return false;
    }
  }
  meter_->add_report(report);
  if (statistics_.has_traffic()) {
    *report.mutable_move_reports()->rbegin()->mutable_traffic() = statistics_.traffic();
  }
  return true;
}

}  // namespace zinnia
