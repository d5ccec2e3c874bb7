#include "reconciler/switches/registration.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/address.h"
#include "base/refusals.h"
#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/held_claim.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/fleet/uncordon_requests.h"
#include "reconciler/health/blockers.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/switches/upgrade.h"
#include "reconciler/timeouts.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

constexpr int kFormerIncarnationLimit = 16;
constexpr int kDeletedIncarnationLimit = 4096;
// Above the longest backoff of a switch's connections.
constexpr Duration kLostRegistrationDelay = 1500ms;
// A higher revision would let a registration version overflow into its store generation.
constexpr int64_t kMaxVersionRevision = int64_t{1} << 31;

void trim_incarnations(google::protobuf::RepeatedPtrField<std::string>& incarnations, int limit) {
  incarnations.DeleteSubrange(0, std::max(0, incarnations.size() - limit));
}

// Whether the process of `hello` had the name of `record` before the registered process.
bool is_replaced(const StoreCache& store, const proto::SwitchRecord& record,
                 const proto::Hello& hello) {
  const IncarnationId& incarnation = hello.incarnation();
  const proto::MetaRecord& meta = store.get_meta();
  const proto::Registration registered = make_registration(store, record);
  return incarnation != record.identity().incarnation() &&
         !is_registered_before(registered, hello.registration()) &&
         (is_registered_before(hello.registration(), registered) ||
          std::ranges::count(record.former_incarnations(), incarnation) != 0 ||
          std::ranges::count(meta.deleted_incarnations(), incarnation) != 0 ||
          std::ranges::count(meta.deleted_former_incarnations(), incarnation) != 0);
}

void assign_registration_version(const StoreCache& store, const proto::Hello& hello,
                                 proto::SwitchRecord& record) {
  // A controller of release 0.2.0 deletes a switch without recording its version.
  const uint64_t revision_version =
      store.get_successor(0) + std::min(store.get_latest_revision(), kMaxVersionRevision);
  record.set_registration_version(
      has_lost_registration(store, hello)
          ? hello.registration().version()
          : store.get_successor(std::max({revision_version, record.registration_version(),
                                          store.get_meta().deleted_registration_version()})));
}

bool has_reachable_successor(const ClusterState& state, const proto::Hello& hello) {
  return std::ranges::any_of(
      state.observations.get_incarnations(hello.name()), [&](const IncarnationId& incarnation) {
        const Session& other = *state.observations.find_session(incarnation);
        return other.reachable &&
               is_registered_before(hello.registration(), other.identity.registration());
      });
}

// Whether the unregistered process of `session` may take its name.
bool can_register(const ClusterState& state, const Session& session) {
  const IncarnationId& registered = state.get_identity(session.identity.name()).incarnation();
  return session.identity.incarnation() != registered && session.reachable &&
         !is_from_other_store(state, session) && check_hello(state.store, session.identity).ok() &&
         (registered.empty() || session.predecessors.contains(registered));
}

// A controller of release 0.2.0 registers a process without a version. A lost write may have
// registered the same process again.
void update_registration_version(Step& step, const std::string& name) {
  const proto::SwitchRecord* record = step.store.find_switch(name);
  if (step.has_writes() || record == nullptr) {
    return;
  }
  const Session* session = step.state.observations.find_session(record->identity().incarnation());
  if (session != nullptr && session->identity.has_registration() &&
      (record->registration_version() == 0 ||
       has_lost_registration(step.store, session->identity))) {
    assign_registration_version(
        step.store, session->identity,
        *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record());
  }
}

// Whether a generation whose writes may be lost has sent `registration`.
bool precedes_loss(const StoreCache& store, const proto::Registration& registration) {
  return registration.store_id() == store.get_meta().slice_id_offset() &&
         !store.is_lossless_since(registration.first_id());
}

bool has_unadopted_own_cordon(const StoreCache& store, const proto::Hello& hello) {
  const proto::SwitchRecord* record = store.find_switch(hello.name());
  return hello.registration().is_cordoned() && precedes_loss(store, hello.registration()) &&
         record != nullptr &&
         !store.is_lossless_since(record->identity().registration().first_id());
}

// Whether `hello` shows the cordons before a loss of writes, even none, and the store needs them.
bool can_return_cordons(const StoreCache& store, const proto::Hello& hello) {
  return !store.is_lossless_since(uint64_t{store.get_fleet().adopted_cordons_generation()} << 32) &&
         hello.registration().version() != 0 && precedes_loss(store, hello.registration());
}

// Only the latest registration counts, because a process that was disconnected may have cordons
// that have ended.
void adopt_lost_fleet_cordons(Step& step, const std::string& name) {
  const ClusterState& state = step.state;
  const auto is_candidate = [&](const Session& session) {
    return session.reachable && can_return_cordons(step.store, session.identity) &&
           state.get_identity(session.identity.name()).incarnation() ==
               session.identity.incarnation();
  };
  const Session* own = state.observations.find_session(state.get_identity(name).incarnation());
  if (own == nullptr || !is_candidate(*own)) {
    return;
  }
  const auto make_sort_key = [](const proto::Hello& hello) {
    return std::tuple(hello.registration().first_id() >> 32, hello.registration().revision(),
                      std::string_view(hello.name()));
  };
  const auto is_later = [&](const auto& entry) {
    return make_sort_key(entry.second.identity) > make_sort_key(own->identity) &&
           is_candidate(entry.second);
  };
  if (step.has_writes() || !step.has_elapsed(state.generation_loaded_at, kLostRegistrationDelay) ||
      std::ranges::any_of(state.observations.get_sessions(), is_later)) {
    step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  adopt_operator_cordons(step, own->identity.registration().cordons());
}

bool is_uncordoned_since_loss(const StoreCache& store, const std::string& name) {
  return std::ranges::any_of(list_uncordons_since_loss(store),
                             [&](const proto::OperationRequest& request) {
                               const auto names = select_switches(store, request.uncordon());
                               return !request.keeps_switch_cordons() && names.ok() &&
                                      std::ranges::count(*names, name) != 0;
                             });
}

void adopt_lost_cordon(Step& step, const std::string& name) {
  const Session* session =
      step.state.observations.find_session(step.state.get_identity(name).incarnation());
  if (step.has_writes() || session == nullptr ||
      !has_unadopted_own_cordon(step.store, session->identity)) {
    return;
  }
  // The Hello stays the same after an operator has ended the cordon.
  step.edit_record(make_key(kSwitchPrefix, name))
      .mutable_switch_record()
      ->mutable_identity()
      ->mutable_registration()
      ->set_first_id(step.store.get_successor(0));
  if (is_cordoned(step.store, step.state.get_identity(name)) ||
      is_uncordoned_since_loss(step.store, name)) {
    return;
  }
  if (session->identity.registration().is_cordoned_by_consolidation()) {
    cordon_standby_switches(step, {&name, 1});
  } else {
    proto::SwitchSelector selector;
    selector.set_name(name);
    cordon_switches(step, selector).IgnoreError();
  }
  step.events.push_back(fmt::format("switch {} was cordoned after the backup, and stays so", name));
}

// A restart in place can add a data directory, and a gateway starts a new history if it forgets an
// address. After a loss of writes, the stored ID is first needed as evidence.
void record_address_history(Step& step, const std::string& name) {
  const proto::SwitchRecord* record = step.store.find_switch(name);
  const uint64_t history_id = get_latest_identity(step.state, name).address_history_id();
  if (!step.has_writes() && record != nullptr &&
      history_id != record->identity().address_history_id() &&
      is_switch_confirmed(step.store, *record) &&
      step.state.is_reachable(step.state.make_member(name))) {
    proto::SwitchRecord& edited =
        *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record();
    save_restored_scope(step.store, edited);
    edited.mutable_identity()->set_address_history_id(history_id);
  }
}

// A restart in place from or to release 0.3.0 changes it without a new registration.
void record_relay_secret(Step& step, const std::string& name) {
  const std::string& secret = get_latest_identity(step.state, name).relay_secret();
  if (!step.has_writes() && secret != step.state.get_identity(name).relay_secret() &&
      step.state.is_reachable(step.state.make_member(name))) {
    step.edit_record(make_key(kSwitchPrefix, name))
        .mutable_switch_record()
        ->mutable_identity()
        ->set_relay_secret(secret);
  }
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
    proto::SwitchRecord& edited =
        *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record();
    edited.set_confirmed_generation(store.get_generation());
    if (session.identity.address_history_id() != 0) {
      edited.set_address_history_generation(store.get_generation());
    }
  } else {
    step.schedule_retry(kMemberFailureTimeout);
  }
}

}  // namespace

proto::Registration make_registration(const StoreCache& store, const proto::SwitchRecord& record) {
  proto::Registration registration;
  registration.set_store_id(store.get_meta().slice_id_offset());
  registration.set_version(record.registration_version());
  registration.set_first_id(store.get_meta().first_id());
  registration.set_first_generation(store.get_first_generation());
  if (record.identity().gateway() && store.get_feature_level() >= 5) {
    registration.set_gateway_digest(compute_gateway_digest(store));
  }
  const proto::Hello& identity = record.identity();
  // The cordon of a stopping process must not outlast it.
  registration.set_is_cordoned(!identity.is_stopping() && is_cordoned(store, identity));
  registration.set_is_cordoned_by_consolidation(
      is_cordoned_by_consolidation(store, identity.name()));
  if (std::optional<proto::Cordons> cordons = list_operator_cordons(store)) {
    *registration.mutable_cordons() = *std::move(cordons);
  }
  return registration;
}

bool has_unadopted_cordon(const StoreCache& store, const proto::Hello& hello) {
  return has_unadopted_own_cordon(store, hello) ||
         (hello.registration().has_cordons() && can_return_cordons(store, hello));
}

bool is_registered_before(const proto::Registration& first, const proto::Registration& second) {
  return first.store_id() == second.store_id() && first.version() != 0 &&
         first.version() < second.version();
}

absl::Status check_hello(const StoreCache& store, const proto::Hello& hello) {
  if (absl::Status status = check_switch_levels(store, hello); !status.ok()) {
    return status;
  }
  if (const absl::Status status = validate_name(hello.name()); !status.ok()) {
    return absl::InvalidArgumentError("invalid switch name: " + std::string(status.message()));
  }
  if (hello.incarnation().size() != sizeof(Incarnation) || hello.address() == 0) {
    return absl::InvalidArgumentError("a Hello needs a 16-byte incarnation and an address");
  }
  if (has_seen_unknown_writes(store, hello)) {
    return absl::UnavailableError(fmt::format("the controller lacks writes of store generation {}",
                                              get_last_registration(hello).first_id() >> 32));
  }
  const proto::SwitchRecord* record = store.find_switch(hello.name());
  if (record != nullptr && is_replaced(store, *record, hello)) {
    return absl::FailedPreconditionError(
        fmt::format("{} at {} has registered as switch {}", kReplacedRefusalPrefix,
                    format_address({record->identity().address()}), hello.name()));
  }
  return absl::OkStatus();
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
  if (adopt_feature_level(step, name)) {
    return;
  }
  // A registration ends the reports of the former process.
  reserve_reported_addresses(step, name);
  if (step.has_writes()) {
    step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  const IncarnationId& registered = step.state.get_identity(name).incarnation();
  for (const IncarnationId& incarnation : step.state.observations.get_incarnations(name)) {
    const Session& session = *step.state.observations.find_session(incarnation);
    if (!can_register(step.state, session)) {
      continue;
    }
    // The first write of a new store selects its feature level.
    if (get_max_feature_level(session.identity) < kMaxFeatureLevel &&
        step.store.get_mod_revision(kMetaKey) == 0) {
      step.schedule_retry(kMemberFailureTimeout);
      continue;
    }
    // Another lost write may have registered a replacement, which connects in this time.
    if (has_lost_registration(step.store, session.identity) &&
        (!step.has_elapsed(step.state.generation_loaded_at, kLostRegistrationDelay) ||
         has_reachable_successor(step.state, session.identity))) {
      step.schedule_retry(kMemberFailureTimeout);
      continue;
    }
    // Another gateway may have registered in the same scope since this one's Hello, or be about to.
    if (!check_relocation(step.state, session.identity).ok()) {
      step.schedule_retry(kMemberFailureTimeout);
      continue;
    }
    if (const proto::Hello& former = step.state.get_identity(name);
        former.gateway() && (former.machine() != session.identity.machine() ||
                             former.network_namespace() != session.identity.network_namespace())) {
      for (const std::string& other :
           step.store.get_indexes().gateways_by_site.get_values(session.identity.site())) {
        step.require_unchanged(make_key(kSwitchPrefix, other));
      }
    }
    reserve_former_scope(step, session.identity);
    proto::SwitchRecord& record =
        *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record();
    if (session.identity.gateway()) {
      save_restored_scope(step.store, record);
    }
    auto& former = *record.mutable_former_incarnations();
    if (!registered.empty()) {
      *former.Add() = registered;
    }
    trim_incarnations(former, kFormerIncarnationLimit);
    record.clear_confirmed_generation();
    if (record.identity().address_history_id() != session.identity.address_history_id()) {
      record.clear_address_history_generation();
    }
    assign_registration_version(step.store, session.identity, record);
    *record.mutable_identity() = session.identity;
    record.mutable_identity()->clear_saved_registration();
    exclude_finalization(step, session.identity);
    step.events.push_back(fmt::format("switch {} {} at {}", name,
                                      registered.empty() ? "registered" : "restarted",
                                      format_address({session.identity.address()})));
    break;
  }
  adopt_lost_cordon(step, name);
  update_registration_version(step, name);
  record_program_change(step, name);
  record_address_history(step, name);
  record_relay_secret(step, name);
  confirm_switch(step, name);
  adopt_lost_fleet_cordons(step, name);
}

bool are_lost_registrations_pending(const Step& step) {
  const ClusterState& state = step.state;
  if (step.store.get_first_generation() == 0) {
    return false;
  }
  return step.now < state.generation_loaded_at + kLostRegistrationDelay ||
         std::ranges::any_of(
             state.observations.get_sessions(),
             [&](const auto& entry) {
               const Session& session = entry.second;
               return has_lost_registration(step.store, session.identity) &&
                      can_register(state, session) &&
                      !has_reachable_successor(state, session.identity);
             });
}

absl::Status delete_switch(Step& step, const std::string& name) {
  if (step.store.find_switch(name) == nullptr) {
    return check_switch_name(step.store, name);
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
  meta.set_deleted_registration_version(std::max(
      meta.deleted_registration_version(), step.store.find_switch(name)->registration_version()));
  meta.add_deleted_incarnations(step.state.get_identity(name).incarnation());
  trim_incarnations(*meta.mutable_deleted_incarnations(), kDeletedIncarnationLimit);
  meta.mutable_deleted_former_incarnations()->MergeFrom(
      step.store.find_switch(name)->former_incarnations());
  trim_incarnations(*meta.mutable_deleted_former_incarnations(), kDeletedIncarnationLimit);
  reserve_gateway_addresses(step, *step.store.find_switch(name));
  begin_gateway_quarantine(step, *step.store.find_switch(name));
  erase_switch_policy(step, name);
  step.erase_record(make_key(kSwitchPrefix, name));
  step.events.push_back(fmt::format("switch {} is deleted", name));
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
