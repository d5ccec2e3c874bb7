#include "reconciler/attachments/attachment_adoption.h"

#include <fmt/format.h>

#include "reconciler/attachments/gateways.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/attachments/takeovers.h"
#include "reconciler/claims/claims.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/timeouts.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

// A process that the record does not name would close its port.
void add_member(const StoreCache& store, const proto::Member& gateway,
                proto::AttachmentUpdate& update) {
  if (is_movable(update.spec()) &&
      std::ranges::count(list_allowed_gateways(store, update.spec()), gateway.switch_name()) != 0) {
    auto& members = *update.mutable_members();
    const auto found =
        std::ranges::find(members, gateway.switch_name(), &proto::Member::switch_name);
    (found != members.end() ? *found : *members.Add()) = gateway;
  }
}

// Release 0.2.0 leaves an attachment's version unchanged through any number of rebuilds, and does
// not count them. But every restore raises the generation to the Unix time. A restore after which
// that release has confirmed the vswitches has already opened the addresses.
bool may_have_lost_writes(const StoreCache& store, const proto::AttachmentRecord& attachment) {
  constexpr uint32_t kMinRestoredGeneration = 1'000'000;
  const uint64_t version = attachment.update().version();
  const auto is_restored = [&](const proto::SliceRecord::VSwitch& entry) {
    const proto::VSwitchRecord& vswitch = *store.find_vswitch(entry.id());
    return !store.is_lossless_since(vswitch.placement().version()) ||
           vswitch.restored_generation() > version >> 32;
  };
  return store.get_generation() >= kMinRestoredGeneration && !store.is_lossless_since(version) &&
         std::ranges::any_of(store.find_slice(attachment.slice_name())->vswitches(), is_restored);
}

std::string format_checked_gateway(const ClusterState& state, const std::string& name) {
  return fmt::format("{} {}", name, state.get_identity(name).machine());
}

// The gateways that are new to the attachment since a possible loss of writes. The reports of the
// others prove nothing about them, because all others may have missed the slice's deletion.
std::vector<std::string> list_unchecked_gateways(const ClusterState& state,
                                                 const proto::AttachmentRecord& attachment) {
  const proto::AttachmentSpec& spec = attachment.update().spec();
  if (may_have_lost_writes(state.store, attachment)) {
    const std::vector<std::string> names = list_allowed_gateways(state.store, spec);
    return names.empty() ? std::vector{spec.gateway()} : names;
  }
  if (attachment.checked_gateways().empty()) {
    return {};
  }
  std::vector<std::string> names = list_allowed_gateways(state.store, spec);
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::count(attachment.checked_gateways(), format_checked_gateway(state, name)) !=
           0;
  });
  return names;
}

// The gateways at which a lost write may have given the address to another slice. The release of an
// address waits only for its own gateway, so no other switch's report proves anything.
std::vector<std::string> list_unconfirmed_gateways(const ClusterState& state,
                                                   const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  std::vector<std::string> names(attachment.unconfirmed_gateways().begin(),
                                 attachment.unconfirmed_gateways().end());
  if (may_have_lost_writes(state.store, attachment)) {
    names.clear();
  }
  for (const std::string& name : list_unchecked_gateways(state, attachment)) {
    if (std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  }
  if (names.empty()) {
    return names;
  }
  for (const auto& [gateway, status] :
       list_attachment_reports(state, update.slice_id(), update.attachment_id())) {
    if (state.is_reachable(gateway) && !state.is_gone(gateway) &&
        status->slice_generation() <=
            state.store.find_slice(attachment.slice_name())->generation()) {
      std::erase(names, gateway.switch_name());
    }
  }
  return names;
}

}  // namespace

bool can_adopt_attachment(const ClusterState& state, SliceId slice_id, EndpointId id) {
  const proto::AttachmentRecord* stored = state.store.find_attachment(id);
  const uint64_t stored_version = stored != nullptr ? stored->update().version() : 0;
  return std::ranges::none_of(
      list_attachment_reports(state, slice_id, id), [&](const AttachmentReport& report) {
        const proto::AttachmentStatus& status = *report.status;
        const bool is_moving =
            status.is_fetching() || status.source_move_id() != status.refused_move_id();
        return state.is_reachable(report.gateway) &&
               (state.is_gone(report.gateway) || (is_moving && status.version() > stored_version));
      });
}

proto::AttachmentRecord& adopt_attachment(Step& step, const proto::SliceRecord& slice,
                                          EndpointId id) {
  const proto::AttachmentRecord* stored = step.store.find_attachment(id);
  const uint64_t stored_version = stored != nullptr ? stored->update().version() : 0;
  step.adopted_ids.insert(id);
  proto::AttachmentRecord& attachment = step.edit_attachment(id);
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  update.set_attachment_id(id);
  uint64_t latest_version = stored_version;
  std::string home_gateway;
  for (const auto& [gateway, status] : list_attachment_reports(step.state, slice.id(), id)) {
    if (status->version() > latest_version) {
      latest_version = status->version();
      home_gateway = status->home_gateway();
    }
    status->has_lane() ? adopt_lanes(step.state, *status, attachment)
                       : add_member(step.store, gateway, update);
    if (is_later(*status, update)) {
      set_active_gateway(attachment, gateway, *status);
    }
  }
  const bool has_lost_writes = latest_version > stored_version;
  if (update.has_lanes()) {
    // The vswitch may have a later group than every gateway that has reported.
    update.mutable_lanes()->set_version(step.store.get_successor(update.lanes().version()));
  }
  if (stored != nullptr && !has_lost_writes && is_movable(update.spec()) &&
      update.epoch() != stored->update().epoch()) {
    record_takeovers(step, *stored, update.spec().gateway(), update.epoch());
  }
  if (const proto::LinkStatus& link = find_latest_link(step.state, slice, id);
      link.peer_epoch() > update.epoch()) {
    update.clear_incarnation();
    update.set_epoch(link.peer_epoch());
    update.clear_term();
    update.set_generation(link.peer_generation());
    attachment.set_address(link.peer_address());
  }
  if (has_lost_writes) {
    // The recorded gateway may have left its view, and must not start it again.
    update.set_is_observed(true);
    attachment.set_home_gateway(home_gateway.empty() ? update.spec().gateway() : home_gateway);
    if (update.has_move()) {
      set_final_state(step, update.move().id(), proto::MoveView::STATE_ABORTED,
                      "the store was restored to a time before the end of the move");
      update.clear_move();
    }
  }
  return attachment;
}

absl::Status check_stored_address(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment) {
  const std::vector<std::string> names = list_unconfirmed_gateways(state, attachment);
  if (names.empty()) {
    return absl::OkStatus();
  }
  // A tenant can read the message, so it names no other slice.
  return absl::FailedPreconditionError(fmt::format(
      "the store was rebuilt or restored, and the attachment is not reported by {}; {}",
      fmt::join(names, ", "),
      check_claims(state, *state.store.find_slice(attachment.slice_name()),
                   attachment.update().spec(), names)
              .ok()
          ? "if its address there still belongs to it, apply the slice again"
          : "another attachment has its address, and an operator's `zinnia apply` names it"));
}

bool needs_address_grant(const ClusterState& state, const proto::SliceRecord& slice) {
  return std::ranges::any_of(slice.attachment_ids(), [&](EndpointId id) {
    return !list_unconfirmed_gateways(state, *state.store.find_attachment(id)).empty();
  });
}

absl::Status check_gateways_recorded(const StoreCache& store, const proto::SliceRecord& slice) {
  for (const EndpointId id : slice.attachment_ids()) {
    const proto::AttachmentRecord& attachment = *store.find_attachment(id);
    if (may_have_lost_writes(store, attachment) ||
        (!is_confirmed(store, attachment) && !attachment.checked_gateways().empty())) {
      return absl::UnavailableError(fmt::format("attachment {}/{}: {}", slice.spec().name(),
                                                attachment.update().spec().name(),
                                                kUnconfirmedAttachmentMessage));
    }
  }
  return absl::OkStatus();
}

void confirm_gateways(Step& step, const proto::AttachmentRecord& attachment) {
  const std::vector<std::string> names = list_unconfirmed_gateways(step.state, attachment);
  if (!std::ranges::equal(names, attachment.unconfirmed_gateways())) {
    step.edit_attachment(attachment.update().attachment_id())
        .mutable_unconfirmed_gateways()
        ->Assign(names.begin(), names.end());
  }
  const std::vector<std::string> unchecked_names = list_unchecked_gateways(step.state, attachment);
  if (!unchecked_names.empty()) {
    auto& checked =
        *step.edit_attachment(attachment.update().attachment_id()).mutable_checked_gateways();
    if (may_have_lost_writes(step.store, attachment)) {
      checked.Clear();
    }
    for (const std::string& name : unchecked_names) {
      checked.Add(format_checked_gateway(step.state, name));
    }
  }
  if (!names.empty()) {
    step.schedule_retry(kMemberFailureTimeout);
  }
}

void clear_checked_gateways(Step& step, const std::string& slice_name) {
  const proto::SliceRecord* slice = step.store.find_slice(slice_name);
  if (slice == nullptr) {
    return;
  }
  for (const EndpointId id : slice->attachment_ids()) {
    const proto::AttachmentRecord& attachment = *step.store.find_attachment(id);
    const auto* write = find_value(step.writes, make_key(kAttachmentPrefix, id));
    // An edit would undo a deletion.
    if (!attachment.checked_gateways().empty() && (write == nullptr || *write != nullptr)) {
      step.edit_attachment(id).clear_checked_gateways();
    }
  }
}

void confirm_attachment(Step& step, const proto::AttachmentRecord& attachment) {
  const ClusterState& state = step.state;
  const proto::SliceRecord& slice = *step.store.find_slice(attachment.slice_name());
  const proto::AttachmentUpdate& update = attachment.update();
  const auto is_vswitch_confirmed = [&](const proto::SliceRecord::VSwitch& entry) {
    return is_confirmed(step.store, step.store.find_vswitch(entry.id())->placement());
  };
  const auto is_reachable = [&](const std::string& name) {
    return state.is_reachable(state.make_member(name));
  };
  const bool may_lack_lanes =
      update.has_lanes() && may_have_lost_writes(step.store, attachment) &&
      list_attachment_reports(state, slice.id(), update.attachment_id()).empty();
  // A restarted gateway reports nothing, so a vswitch must show that the slice has not changed.
  if (std::ranges::any_of(slice.vswitches(), is_vswitch_confirmed) &&
      ((step.now >= state.generation_loaded_at + kReconnectTimeout && !may_lack_lanes) ||
       std::ranges::all_of(list_allowed_gateways(step.store, update.spec()), is_reachable)) &&
      can_adopt_attachment(state, slice.id(), update.attachment_id()) &&
      !(update.has_lanes() && !step.store.is_lossless_since(update.version()) &&
        may_have_unreported_lane(state, slice)) &&
      !is_slice_outdated(state, slice)) {
    adopt_attachment(step, slice, update.attachment_id());
    confirm_gateways(step, attachment);
  } else {
    step.schedule_retry(kMemberFailureTimeout);
  }
}

}  // namespace zinnia::reconciler
