#include "reconciler/requests/acknowledgement.h"

#include "reconciler/state/slice_records.h"

namespace zinnia::reconciler {

absl::Status acknowledge_state_loss(Step& step, const proto::AcknowledgeRequest& request) {
  const auto vswitches = select_vswitches(step.store, request.slice(), request.vswitch());
  if (!vswitches.ok()) {
    return vswitches.status();
  }
  for (const proto::VSwitchRecord* vswitch : *vswitches) {
    if (vswitch->state_lost_at_s() != 0) {
      proto::VSwitchRecord& record = step.edit_vswitch(vswitch->placement().vswitch_id());
      record.set_acknowledged_state_lost_at_s(record.state_lost_at_s());
      record.clear_state_lost_at_s();
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
