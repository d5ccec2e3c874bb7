#include "reconciler/attachments/drained_gateways.h"

#include <fmt/format.h>

#include "reconciler/fleet/fleet_policy.h"

namespace zinnia::reconciler {
namespace {

absl::Status check_gateway(Step& step, const std::string& name, int index) {
  const proto::Hello& identity = step.state.get_identity(name);
  // The cordon of a stopping process ends with that process.
  if (!is_cordoned(step.store, identity) ||
      (identity.is_stopping() && !step.state.is_reachable(step.state.make_member(name)))) {
    return absl::OkStatus();
  }
  const auto& ids = step.store.get_indexes().attachments_by_gateway.get_values(name);
  if (ids.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("attachments[{}]: gateway {} is cordoned and may be about to stop; list a "
                    "gateway that is in service, or run `zinnia uncordon`",
                    index, name));
  }
  // No drain succeeds while this attachment stays.
  step.require_unchanged(make_key(kAttachmentPrefix, *ids.begin()));
  return absl::OkStatus();
}

}  // namespace

absl::Status check_drained_gateways(Step& step, const proto::SliceRecord& slice) {
  absl::Status status;
  for (int index = 0; index < slice.attachment_ids_size(); ++index) {
    const EndpointId id = slice.attachment_ids(index);
    const auto write = step.writes.find(make_key(kAttachmentPrefix, id));
    // An adopted attachment already runs at its gateways.
    if (write == step.writes.end() || write->second == nullptr || step.adopted_ids.contains(id)) {
      continue;
    }
    const proto::AttachmentUpdate& update = write->second->attachment().update();
    status.Update(check_gateway(step, update.spec().gateway(), index));
    for (const proto::Member& member : update.members()) {
      status.Update(check_gateway(step, member.switch_name(), index));
    }
  }
  return status;
}

}  // namespace zinnia::reconciler
