#include "reconciler/state/relocation.h"

namespace zinnia::reconciler {
namespace {

bool is_connected(const ClusterState& state, const proto::Member& member) {
  return state.is_reachable(member) || state.is_reachable_only_elsewhere({&member});
}

bool is_relocating(const ClusterState& state, const proto::Placement& placement,
                   const std::string& target) {
  const proto::Member& source = get_primary(placement.current());
  return is_handoff_possible(placement) && !is_fenced(placement) &&
         get_primary(placement.pending()).switch_name() != target &&
         placement.pending().planned_primary_id() != source.replica_id() &&
         is_connected(state, source) &&
         !state.get_replica_status(placement, source).lacks_majority();
}

bool is_relocating(const ClusterState& state, const proto::AttachmentRecord& attachment,
                   const std::string& target) {
  const proto::AttachmentUpdate& update = attachment.update();
  return update.has_move() && update.move().target().switch_name() != target &&
         update.epoch() == update.move().source_epoch() &&
         update.term() == update.move().source_term() &&
         is_connected(state, make_gateway_member(attachment));
}

}  // namespace

bool require_stationary_endpoint(Step& step, EndpointId id, const std::string& target) {
  const proto::VSwitchRecord* vswitch = step.store.find_vswitch(id);
  const proto::AttachmentRecord* attachment = step.store.find_attachment(id);
  if ((vswitch != nullptr && is_relocating(step.state, vswitch->placement(), target)) ||
      (attachment != nullptr && is_relocating(step.state, *attachment, target))) {
    return false;
  }
  step.require_unchanged(make_key(vswitch != nullptr ? kVSwitchPrefix : kAttachmentPrefix, id));
  return true;
}

}  // namespace zinnia::reconciler
