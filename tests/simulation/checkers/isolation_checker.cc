#include "simulation/checkers/isolation_checker.h"

#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

void IsolationChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  Environment& environment = cluster_.environment;
  if (!is_frame_intact(frame)) {
    environment.report_violation("P2.corruption",
                                 "attachment {} received a damaged frame of {} bytes",
                                 attachment_id, frame.size());
    return;
  }
  const PacketTag tag = read_tag(frame);
  if (tag.slice_index >= cluster_.slices.size() || tag.side > 1 ||
      cluster_.slices[tag.slice_index].get_attachment_id(1 - tag.side) != attachment_id) {
    environment.report_violation("P4.cross_tenant",
                                 "attachment {} received a packet from side {} of slice{}",
                                 attachment_id, tag.side, tag.slice_index);
  } else if (tag.sequence == PacketTag::kUnsolicited) {
    environment.report_violation(
        "P4.cross_tenant", "slice{} admitted a reply to a flow of another slice", tag.slice_index);
  }
}

}  // namespace zinnia::simulation
