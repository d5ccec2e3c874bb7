#include "reconciler/membership/cleanup.h"

#include <algorithm>

#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// Only silence after `since` counts.
bool is_abandoned(const VSwitchStep& vswitch, const proto::Member& member,
                  Time since = Time::min()) {
  return vswitch.state.is_gone(member) ||
         vswitch.step.has_elapsed(std::max(vswitch.state.get_unreachable_since(member), since),
                                  kCleanupTimeout);
}

bool is_neighbor_updated(const VSwitchStep& vswitch, EndpointId neighbor_id) {
  const ClusterState& state = vswitch.state;
  const Epoch epoch = vswitch.placement.current().epoch();
  if (const proto::AttachmentRecord* attachment = state.store.find_attachment(neighbor_id)) {
    return state.get_attachment_status(*attachment).neighbor_epoch() >= epoch ||
           is_abandoned(vswitch, make_gateway_member(*attachment));
  }
  const proto::VSwitchRecord* neighbor = state.store.find_vswitch(neighbor_id);
  if (neighbor == nullptr) {
    return true;
  }
  const proto::Placement& placement = neighbor->placement();
  const auto is_updated = [&](const proto::Member& sender) {
    const uint64_t* sender_epoch =
        find_value(state.get_switch_status(placement, sender).neighbor_epochs(),
                   vswitch.placement.vswitch_id());
    return (sender_epoch != nullptr && *sender_epoch >= epoch) || is_abandoned(vswitch, sender);
  };
  return is_updated(get_primary(state.get_serving_set(placement))) &&
         std::ranges::all_of(placement.retiring(), [&](const proto::Member& sender) {
           return !state.get_switch_status(placement, sender).holds_outputs() || is_updated(sender);
         });
}

bool is_retired(const VSwitchStep& vswitch, const proto::Member& member) {
  // Removal discards the member's outputs. One that was already unreachable when it lost its role
  // may be about to reconnect, with the backlog of a whole partition.
  const Time retiring_since =
      vswitch.timers.retiring_since.try_emplace(member.replica_id(), vswitch.step.now)
          .first->second;
  if (is_abandoned(vswitch, member, retiring_since)) {
    return true;
  }
  const proto::VSwitchStatus& status = vswitch.state.get_switch_status(vswitch.placement, member);
  if (status.placement_version() < vswitch.record.current_since_version() ||
      status.role() == proto::VSwitchStatus::ROLE_PRIMARY || status.holds_outputs()) {
    return false;
  }
  const bool updated = std::ranges::all_of(
      vswitch.state.store.get_config(vswitch.record).ports(),
      [&](const proto::Port& port) { return is_neighbor_updated(vswitch, port.peer_id()); });
  if (!updated) {
    // A sender's report triggers an evaluation, but its loss does not.
    vswitch.step.schedule_retry(kSilenceTimeout);
  }
  return updated;
}

}  // namespace

void remove_retired_members(const VSwitchStep& vswitch) {
  std::erase_if(vswitch.timers.retiring_since, [&](const auto& entry) {
    return std::ranges::count(vswitch.placement.retiring(), entry.first,
                              &proto::Member::replica_id) == 0;
  });
  google::protobuf::RepeatedPtrField<proto::Member> remaining;
  for (const proto::Member& member : vswitch.placement.retiring()) {
    if (!is_retired(vswitch, member)) {
      *remaining.Add() = member;
    }
  }
  if (remaining.size() != vswitch.placement.retiring_size()) {
    *vswitch.edit_placement().mutable_retiring() = std::move(remaining);
  }
}

}  // namespace zinnia::reconciler
