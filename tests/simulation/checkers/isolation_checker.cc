#include "simulation/checkers/isolation_checker.h"

#include "simulation/mesh_tenant.h"

namespace zinnia::simulation {
namespace {

bool is_destination(const Slice& slice, EndpointId attachment_id, Bytes frame) {
  return slice.find_side(attachment_id) ==
         (slice.is_mesh() ? read_mesh_destination(frame) : size_t{1} - read_tag(frame).side);
}

}  // namespace

void IsolationChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  Environment& environment = cluster_.environment;
  if (!is_frame_intact(frame)) {
    environment.report_violation("P2.corruption",
                                 "attachment {} received a damaged frame of {} bytes",
                                 attachment_id, frame.size());
    return;
  }
  const PacketTag tag = read_tag(frame);
  if (tag.slice_index >= cluster_.slices.size() ||
      !is_destination(cluster_.slices[tag.slice_index], attachment_id, frame)) {
    environment.report_violation("P4.cross_tenant",
                                 "attachment {} received a packet from side {} of slice{}",
                                 attachment_id, tag.side, tag.slice_index);
  } else if (tag.sequence == PacketTag::kUnsolicited) {
    environment.report_violation(
        "P4.cross_tenant", "slice{} admitted a reply to a flow of another slice", tag.slice_index);
  }
}

}  // namespace zinnia::simulation
