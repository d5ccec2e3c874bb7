#include "simulation/checkers/isolation_checker.h"

#include "reconciler/state/records.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

void IsolationChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  Environment& environment = cluster_.environment;
  if (!is_frame_intact(frame)) {
    environment.report_violation("P4: attachment {} received a damaged frame of {} bytes",
                                 attachment_id, frame.size());
    return;
  }
  const PacketTag tag = read_tag(frame);
  if (tag.slice_index >= cluster_.slices.size() || tag.side > 1 ||
      cluster_.slices[tag.slice_index].attachment_ids[1 - tag.side] != attachment_id) {
    environment.report_violation("P4: attachment {} received a packet from side {} of slice{}",
                                 attachment_id, tag.side, tag.slice_index);
  } else if (tag.sequence == PacketTag::kUnsolicited) {
    environment.report_violation("P4: slice{} admitted a reply to a flow of another slice",
                                 tag.slice_index);
  }
}

void IsolationChecker::handle_update(const SimulatedSwitch& receiver,
                                     const proto::ControllerMessage& message) {
  const std::string& incarnation = receiver.get_incarnation();
  const auto check_keys = [&](const auto& update, bool is_serving, SliceId slice_id) {
    if (update.has_keys() && !is_serving) {
      cluster_.environment.report_violation(
          "P4: {} received the keys of slice {} without serving it", receiver.name, slice_id);
    }
  };
  for (const proto::VSwitchUpdate& update : message.vswitches()) {
    check_keys(update, reconciler::find_named_member(update.placement(), incarnation) != nullptr,
               update.placement().slice_id());
  }
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    check_keys(update, update.incarnation() == incarnation, update.slice_id());
  }
}

}  // namespace zinnia::simulation
