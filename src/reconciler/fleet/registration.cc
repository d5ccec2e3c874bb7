#include "reconciler/fleet/registration.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/address.h"
#include "base/refusals.h"
#include "reconciler/attachments/claims.h"
#include "reconciler/fleet/blockers.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/slices/slice_reports.h"
#include "reconciler/timeouts.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

constexpr int kFormerIncarnationLimit = 16;
constexpr int kDeletedIncarnationLimit = 4096;

void trim_incarnations(google::protobuf::RepeatedPtrField<std::string>& incarnations, int limit) {
  incarnations.DeleteSubrange(0, std::max(0, incarnations.size() - limit));
}

// Whether `incarnation` had the name of `record` before the registered process.
bool is_replaced(const StoreCache& store, const proto::SwitchRecord& record,
                 const IncarnationId& incarnation) {
  const proto::MetaRecord& meta = store.get_meta();
  return incarnation != record.identity().incarnation() &&
         (std::ranges::count(record.former_incarnations(), incarnation) != 0 ||
          std::ranges::count(meta.deleted_incarnations(), incarnation) != 0 ||
          std::ranges::count(meta.deleted_former_incarnations(), incarnation) != 0);
}

void confirm_switch(Step& step, const std::string& name) {
  const StoreCache& store = step.store;
  const proto::SwitchRecord* record = store.find_switch(name);
  if (record == nullptr || is_switch_confirmed(store, *record) ||
      !step.state.is_reachable(step.state.make_member(name))) {
    return;
  }
  const Session& session = *step.state.observations.find_session(record->identity().incarnation());
  // A write of `step` may register another process.
  if (!step.has_writes() &&
      std::ranges::all_of(
          session.vswitches,
          [&](const auto& entry) { return store.is_current(entry.second.placement_version()); }) &&
      std::ranges::all_of(session.attachments, [&](const auto& entry) {
        return store.is_current(entry.second.version());
      })) {
    step.edit_record(make_key(kSwitchPrefix, name))
        .mutable_switch_record()
        ->set_confirmed_generation(store.get_generation());
  } else {
    step.schedule_retry(kMemberFailureTimeout);
  }
}

}  // namespace

absl::Status check_hello(const StoreCache& store, const proto::Hello& hello) {
  if (hello.protocol_version() != kControlProtocolVersion) {
    return absl::InvalidArgumentError(
        fmt::format("the switch speaks control protocol version {}; the controller requires {}",
                    hello.protocol_version(), kControlProtocolVersion));
  }
  if (const absl::Status status = validate_name(hello.name()); !status.ok()) {
    return absl::InvalidArgumentError("invalid switch name: " + std::string(status.message()));
  }
  if (hello.incarnation().size() != sizeof(Incarnation) || hello.address() == 0) {
    return absl::InvalidArgumentError("a Hello needs a 16-byte incarnation and an address");
  }
  const proto::SwitchRecord* record = store.find_switch(hello.name());
  if (record != nullptr && is_replaced(store, *record, hello.incarnation())) {
    return absl::FailedPreconditionError(
        fmt::format("{} at {} has registered as switch {}", kReplacedRefusalPrefix,
                    format_address({record->identity().address()}), hello.name()));
  }
  return absl::OkStatus();
}

bool is_from_other_store(const ClusterState& state, const Session& session) {
  const StoreCache& store = state.store;
  const IncarnationId& incarnation = session.identity.incarnation();
  if (state.get_identity(session.identity.name()).incarnation() == incarnation ||
      std::ranges::count(store.get_meta().deleted_incarnations(), incarnation) != 0 ||
      !store.get_indexes().vswitches_by_incarnation.get_values(incarnation).empty()) {
    return false;
  }
  // This store has sent the process nothing. Versions of earlier generations are adopted instead.
  return std::ranges::any_of(session.vswitches,
                             [&](const auto& entry) {
                               return store.is_current(entry.second.placement_version());
                             }) ||
         std::ranges::any_of(session.attachments, [&](const auto& entry) {
           return store.is_current(entry.second.version());
         });
}

bool is_hello_outdated(const StoreCache& store, const Session& session,
                       const proto::VSwitchStatus& status) {
  const uint64_t version = status.placement_version();
  if (status.removed() || store.is_current(version)) {
    return false;
  }
  const proto::Placement* listed = find_value(session.placements, status.vswitch_id());
  const proto::VSwitchRecord* stored = store.find_vswitch(status.vswitch_id());
  return (listed == nullptr || listed->version() < version ||
          listed->outline().slice_generation() < status.slice_generation()) &&
         (stored == nullptr || stored->placement().version() < version ||
          store.get_slice_of(*stored).generation() < status.slice_generation());
}

void register_switch(Step& step, const std::string& name) {
  const IncarnationId& registered = step.state.get_identity(name).incarnation();
  for (const IncarnationId& incarnation : step.state.observations.get_incarnations(name)) {
    const Session& session = *step.state.observations.find_session(incarnation);
    if (incarnation == registered || !session.reachable ||
        is_from_other_store(step.state, session) ||
        !check_hello(step.store, session.identity).ok()) {
      continue;
    }
    if (!registered.empty() && !session.predecessors.contains(registered)) {
      continue;
    }
    proto::SwitchRecord& record =
        *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record();
    auto& former = *record.mutable_former_incarnations();
    if (!registered.empty()) {
      *former.Add() = registered;
    }
    trim_incarnations(former, kFormerIncarnationLimit);
    record.clear_confirmed_generation();
    *record.mutable_identity() = session.identity;
    step.events.push_back(fmt::format("switch {} {} at {}", name,
                                      registered.empty() ? "registered" : "restarted",
                                      format_address({session.identity.address()})));
    break;
  }
  confirm_switch(step, name);
}

bool is_switch_confirmed(const StoreCache& store, const proto::SwitchRecord& record) {
  return store.is_lossless_since(uint64_t{record.confirmed_generation()} << 32);
}

absl::Status delete_switch(Step& step, const std::string& name) {
  if (step.store.find_switch(name) == nullptr) {
    return absl::NotFoundError(fmt::format("unknown switch \"{}\"", name));
  }
  if (step.state.is_reachable(step.state.make_member(name))) {
    return absl::FailedPreconditionError(
        fmt::format("switch {0} is connected; run `zinnia drain {0}` and stop it first", name));
  }
  // A member without a switch record would count as restarted, although it may have its memory.
  std::vector<std::string> blockers;
  add_known_blockers(step.state, name, blockers);
  for (const proto::StoreRecord* record : step.store.list_records(kVSwitchPrefix)) {
    if (std::ranges::count(
            list_named_members(find_newest_placement(step.state, record->vswitch().placement())),
            name, &proto::Member::switch_name) != 0) {
      blockers.push_back(fmt::format("vswitch {} has not replaced switch {}",
                                     step.store.get_full_name(record->vswitch()), name));
    }
  }
  for (const proto::StoreRecord* record : step.store.list_records(kSlicePrefix)) {
    for (const proto::AttachmentSpec& attachment : record->slice().spec().attachments()) {
      if (std::ranges::count(attachment.gateways(), name) != 0) {
        blockers.push_back(fmt::format("attachment {}/{} lists {} in its `gateways`",
                                       record->slice().spec().name(), attachment.name(), name));
      }
    }
  }
  if (!blockers.empty()) {
    return absl::FailedPreconditionError("cannot delete a switch in use: " + blockers.front());
  }
  proto::MetaRecord& meta = *step.edit_record(kMetaKey).mutable_meta();
  meta.set_switch_deleted_at_s(step.unix_time_s);
  meta.add_deleted_incarnations(step.state.get_identity(name).incarnation());
  trim_incarnations(*meta.mutable_deleted_incarnations(), kDeletedIncarnationLimit);
  meta.mutable_deleted_former_incarnations()->MergeFrom(
      step.store.find_switch(name)->former_incarnations());
  trim_incarnations(*meta.mutable_deleted_former_incarnations(), kDeletedIncarnationLimit);
  begin_gateway_quarantine(step, *step.store.find_switch(name));
  erase_switch_policy(step, name);
  step.erase_record(make_key(kSwitchPrefix, name));
  step.events.push_back(fmt::format("switch {} is deleted", name));
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
