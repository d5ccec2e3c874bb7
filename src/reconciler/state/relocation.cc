#include "reconciler/state/relocation.h"

namespace zinnia::reconciler {
namespace {

bool is_connected(const ClusterState& state, const proto::Member& member) {
  return state.is_reachable(member) || state.is_reachable_only_elsewhere({&member});
}

}  // namespace

std::optional<Relocation> find_relocation(const ClusterState& state, EndpointId id) {
  if (const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id)) {
    const proto::Placement& placement = vswitch->placement();
    const proto::Member& source = get_primary(placement.current());
    if (is_handoff_possible(placement) &&
        placement.pending().planned_primary_id() != source.replica_id()) {
      return Relocation{get_primary(placement.pending()),
                        !is_fenced(placement) && is_connected(state, source) &&
                            !state.get_replica_status(placement, source).lacks_majority()};
    }
  } else if (const proto::AttachmentRecord* attachment = state.store.find_attachment(id)) {
    const proto::AttachmentUpdate& update = attachment->update();
    if (update.has_move() && update.epoch() == update.move().source_epoch() &&
        update.term() == update.move().source_term()) {
      return Relocation{update.move().target(),
                        is_connected(state, make_gateway_member(*attachment))};
    }
  }
  return std::nullopt;
}

bool require_stationary_endpoint(Step& step, EndpointId id, const std::string& target) {
  step.require_unchanged(
      make_key(step.store.find_vswitch(id) != nullptr ? kVSwitchPrefix : kAttachmentPrefix, id));
  const std::optional<Relocation> relocation = find_relocation(step.state, id);
  return !relocation || relocation->target.switch_name() == target;
}

}  // namespace zinnia::reconciler
