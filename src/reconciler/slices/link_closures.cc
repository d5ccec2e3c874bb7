#include "reconciler/slices/link_closures.h"

#include <fmt/format.h>

namespace zinnia::reconciler {
namespace {

// Zero unless `step` changes it.
uint32_t find_next_peer_generation(const Step& step, const proto::Port& port) {
  const proto::AttachmentRecord* peer = step.store.find_attachment(port.peer_id());
  const auto* write = find_value(step.writes, make_key(kAttachmentPrefix, port.peer_id()));
  if (peer == nullptr || write == nullptr || *write == nullptr) {
    return 0;
  }
  const uint32_t generation = (*write)->attachment().update().generation();
  return generation != peer->update().generation() ? generation : 0;
}

// After a restore, an update may only record the generation that the link already has.
uint32_t get_peer_generation(const proto::ReplicaStatus& primary, const proto::Port& port) {
  const auto link = std::ranges::find(primary.links(), port.peer_id(), &proto::LinkStatus::peer_id);
  return link != primary.links().end() ? link->peer_generation() : 0;
}

}  // namespace

absl::Status request_link_closures(const Step& step, const std::string& slice_name,
                                   std::vector<OutgoingMessage>& messages) {
  const auto* write = find_value(step.writes, make_key(kSlicePrefix, slice_name));
  if (write == nullptr) {
    return absl::OkStatus();
  }
  const proto::SliceRecord& slice = (*write)->slice();
  absl::Status status;
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(entry.id());
    if (vswitch == nullptr) {
      continue;
    }
    const proto::ReplicaStatus& primary = step.state.get_primary_status(vswitch->placement());
    const Session* session = step.state.observations.find_session(
        step.state.get_acting_primary(vswitch->placement()).incarnation());
    if (!primary.committed() || primary.lacks_majority() || session == nullptr ||
        !session->connection) {
      continue;
    }
    for (const proto::Port& port : step.store.get_config(*vswitch).ports()) {
      const bool is_removed = std::ranges::count(slice.link_ids(), port.link_id()) == 0;
      const uint32_t next_generation = is_removed ? 0 : find_next_peer_generation(step, port);
      if (!is_removed && next_generation <= get_peer_generation(primary, port)) {
        continue;
      }
      proto::LinkClosure& closure =
          *messages.emplace_back(OutgoingMessage{.connection = *session->connection})
               .message.add_link_closures();
      closure.set_vswitch_id(entry.id());
      closure.set_link_id(port.link_id());
      closure.set_next_peer_generation(next_generation);
      if (std::ranges::count(primary.pinned_link_ids(), port.link_id()) != 0) {
        status = absl::AbortedError(
            fmt::format("vswitch {} is still copying the queued packets from port {} to its "
                        "backups; apply the change again",
                        entry.config().name(), port.name()));
      }
    }
  }
  return status;
}

}  // namespace zinnia::reconciler
