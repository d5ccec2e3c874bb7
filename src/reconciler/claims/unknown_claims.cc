#include "reconciler/claims/unknown_claims.h"

#include <fmt/format.h>

#include <bit>

#include "reconciler/claims/claims.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kHistoryCheckInterval = 1s;

// Whether the address of attachment `id` may differ from the store's, if no gateway reports it.
bool may_have_lost_address(const ClusterState& state, SliceId slice_id, EndpointId id) {
  if (const proto::AttachmentRecord* stored = state.store.find_attachment(id)) {
    return !is_confirmed(state.store, *stored) && state.is_gone(make_gateway_member(*stored));
  }
  return !is_deleted(state.store, slice_id, id) && !has_all_endpoints(state.store, slice_id);
}

// Whether `spec` has the address that its tenant knows from `stored`, at whichever gateway.
bool keeps_address(const proto::AttachmentSpec& stored, const proto::AttachmentSpec& spec) {
  return stored.kind_case() == spec.kind_case() && stored.vxlan().vni() == spec.vxlan().vni() &&
         stored.vxlan().remote() == spec.vxlan().remote() &&
         stored.stream().listen() == spec.stream().listen() &&
         stored.tap().name() == spec.tap().name();
}

// The slices of which a vswitch reports an attachment whose address no one knows.
std::set<std::string> list_slices_with_unknown_attachment(const ClusterState& state) {
  std::set<std::string> names;
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    for (const auto& [vswitch_id, placement] : session.placements) {
      if (!session.vswitches.contains(vswitch_id) ||
          state.store.is_lossless_since(placement.version())) {
        continue;
      }
      for (const EndpointId id : placement.outline().attachment_ids()) {
        if (may_have_lost_address(state, placement.slice_id(), id) &&
            list_attachment_reports(state, placement.slice_id(), id).empty()) {
          names.insert(placement.outline().slice_name());
        }
      }
    }
  }
  return names;
}

// Whether a claim at `gateway` could exclude that of `spec` at one of `names`.
bool shares_scope(const ClusterState& state, const proto::AttachmentSpec& spec,
                  const std::vector<std::string>& names, const proto::Hello& gateway) {
  return spec.has_vxlan() || std::ranges::any_of(names, [&](const std::string& name) {
           return find_common_scope(state.get_identity(name), gateway) > ClaimScope::kSite;
         });
}

// A gateway in that scope that has not reported since the loss. `kept` is the stored spec, if
// `spec` keeps its address. The gateways in its scope are exempt, or no slice could leave a dead
// gateway, which cannot be deleted while it is in use.
std::string find_silent_gateway(const ClusterState& state, const proto::AttachmentSpec& spec,
                                const std::vector<std::string>& names,
                                const proto::AttachmentSpec* kept) {
  const auto is_exempt = [&](const std::string& gateway) {
    return kept != nullptr && (spec.has_vxlan() || std::ranges::count(names, gateway) == 0) &&
           shares_scope(state, spec, list_allowed_gateways(state.store, *kept),
                        state.get_identity(gateway));
  };
  for (const std::string& gateway : list_gateways(state.store)) {
    if (!is_switch_confirmed(state.store, *state.store.find_switch(gateway)) &&
        !state.is_reachable(state.make_member(gateway)) &&
        shares_scope(state, spec, names, state.get_identity(gateway)) && !is_exempt(gateway)) {
      return gateway;
    }
  }
  return "";
}

// Makes a new VXLAN address wait for the quarantine that release_unknown_addresses() starts.
absl::Status check_quarantine(const StoreCache& store, const proto::AttachmentSpec& spec) {
  const auto is_unknown = [](const proto::SwitchRecord& record) {
    return record.identity().name() == kUnknownSliceName;
  };
  return spec.has_vxlan() &&
                 std::ranges::any_of(store.get_meta().quarantined_gateways(), is_unknown)
             ? absl::AbortedError(fmt::format(
                   "vxlan: an attachment that the store has lost may have had this address{}",
                   kQuarantineSuffix))
             : absl::OkStatus();
}

absl::Status refuse_address(const proto::AttachmentSpec& spec,
                            const std::vector<std::string>& causes) {
  return absl::FailedPreconditionError(
      fmt::format("{}: the store was restored, and another slice may have this address; {}",
                  spec.has_vxlan() ? "vxlan"
                  : spec.has_tap() ? "tap"
                                   : "stream",
                  fmt::join(causes, "; ")));
}

// For two claims of one socket or TAP name at processes of one gateway.
bool is_same_local_address(const HeldClaim& claim, const HeldClaim& former_claim) {
  proto::Hello former_scope = extract_scope_fields(*former_claim.gateway, {});
  former_scope.clear_name();
  return find_conflict(claim.claim, former_claim.claim, claim.owner,
                       find_common_scope(*claim.gateway, former_scope))
             .has_value() &&
         may_be_same_file(claim.socket_file, former_claim.socket_file);
}

bool has_restored_scope(const StoreCache& store, const proto::SwitchRecord& record) {
  return store.is_lossless_since(uint64_t{record.scope_generation()} << 32);
}

// The gateway's identity at the last loss of writes. Empty if it was added since.
const proto::Hello& get_restored_identity(const StoreCache& store,
                                          const proto::SwitchRecord& record) {
  return has_restored_scope(store, record) ? record.restored_scope() : record.identity();
}

// Whether the socket or TAP name of `spec` is the same address at the gateway of `record` as it was
// at the last loss of writes.
bool keeps_restored_address(const ClusterState& state, const proto::AttachmentSpec& spec,
                            const proto::SwitchRecord& record) {
  const proto::Hello& restored = get_restored_identity(state.store, record);
  if (restored.name().empty()) {
    return false;
  }
  const std::optional<HeldClaim> restored_claim = build_claim(spec, restored, 0, "");
  const std::optional<HeldClaim> claim =
      build_claim(spec, get_latest_identity(state, restored.name()), 0, "");
  // A specification that is invalid at the gateway has no address there.
  return !claim || (restored_claim && is_same_local_address(*claim, *restored_claim));
}

std::string encode_scope(const proto::Hello& gateway) {
  proto::Hello scope = extract_scope_fields(gateway, {});
  scope.set_working_directory(gateway.working_directory());
  *scope.mutable_mount_table() = gateway.mount_table();
  return scope.SerializeAsString();
}

// Whether the store has every address that the gateway of `record` has served in the lost writes.
bool has_complete_history(const ClusterState& state, const proto::SwitchRecord& record) {
  const StoreCache& store = state.store;
  const Session* session = state.observations.find_session(record.identity().incarnation());
  if (session == nullptr || !session->reachable || !is_switch_confirmed(store, record) ||
      !is_address_history_read(store, record, session->identity)) {
    return false;
  }
  const proto::Hello& restored = get_restored_identity(store, record);
  // One that this store has sent would only repeat the store's own gateways.
  const proto::Registration& seen = get_last_registration(session->identity);
  return restored.address_history_id() == session->identity.address_history_id() &&
         encode_scope(restored) == encode_scope(session->identity) &&
         seen.store_id() == store.get_meta().slice_id_offset() &&
         !store.is_lossless_since(seen.first_id()) &&
         seen.gateway_digest() == compute_gateway_digest(store);
}

}  // namespace

bool are_unknown_addresses_reserved(const ClusterState& state) {
  const uint64_t generation = state.store.get_meta().unknown_addresses_released_generation();
  return !state.store.is_lossless_since(generation << 32);
}

std::string describe_unknown_addresses() {
  return fmt::format(
      "the store lacks the addresses that slices have given up since the backup: once their "
      "tenants can no longer send to them, run `zinnia release {}`",
      kUnknownSliceName);
}

uint32_t release_unknown_addresses(Step& step) {
  if (!are_unknown_addresses_reserved(step.state)) {
    return 0;
  }
  proto::MetaRecord& meta = *step.edit_record(kMetaKey).mutable_meta();
  meta.set_unknown_addresses_released_generation(step.store.get_generation());
  proto::SwitchRecord& quarantine = *meta.add_quarantined_gateways();
  quarantine.mutable_identity()->set_name(kUnknownSliceName);
  // Gives each release its own timer.
  quarantine.set_confirmed_generation(step.store.get_generation());
  step.events.push_back(
      fmt::format("slice {} releases any address since the backup", kUnknownSliceName));
  return 1;
}

void release_recorded_addresses(Step& step) {
  if (!are_unknown_addresses_reserved(step.state)) {
    return;
  }
  const std::vector<std::string> gateways = list_gateways(step.store);
  const auto has_history = [&](const std::string& name) {
    return get_restored_identity(step.store, *step.store.find_switch(name)).address_history_id() !=
           0;
  };
  if (gateways.empty() || !std::ranges::all_of(gateways, has_history)) {
    return;
  }
  if (std::ranges::all_of(gateways, [&](const std::string& name) {
        return has_complete_history(step.state, *step.store.find_switch(name));
      })) {
    release_unknown_addresses(step);
  } else {
    step.schedule_retry(kHistoryCheckInterval);
  }
}

uint64_t compute_gateway_digest(const StoreCache& store) {
  return (store.get_indexes().gateway_name_hash ^
          std::bit_cast<uint64_t>(store.get_meta().switch_deleted_at_s()) << 1) |
         1;
}

bool is_address_history_read(const StoreCache& store, const proto::SwitchRecord& record,
                             const proto::Hello& hello) {
  return hello.address_history_id() != 0 &&
         hello.address_history_id() == record.identity().address_history_id() &&
         store.is_lossless_since(uint64_t{record.address_history_generation()} << 32);
}

void save_restored_scope(const StoreCache& store, proto::SwitchRecord& record) {
  if (has_restored_scope(store, record)) {
    return;
  }
  record.set_scope_generation(store.get_generation());
  record.clear_restored_scope();
  if (const proto::Hello& identity = record.identity(); identity.gateway()) {
    proto::Hello& scope = *record.mutable_restored_scope() = extract_scope_fields(identity, {});
    scope.set_working_directory(identity.working_directory());
    *scope.mutable_mount_table() = identity.mount_table();
    scope.set_address_history_id(identity.address_history_id());
  }
}

bool has_unknown_scope(const ClusterState& state, SliceId slice_id,
                       const proto::AttachmentSpec& spec, const std::string& gateway) {
  const proto::SwitchRecord* record = state.store.find_switch(gateway);
  if (spec.has_vxlan() || record == nullptr || !are_unknown_addresses_reserved(state) ||
      keeps_restored_address(state, spec, *record)) {
    return false;
  }
  const Session* session = state.observations.find_session(record->identity().incarnation());
  return session == nullptr || std::ranges::none_of(session->attachments, [&](const auto& entry) {
           return entry.second.slice_id() == slice_id &&
                  have_same_claim(entry.second.spec(), spec, gateway);
         });
}

absl::Status check_unknown_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                  EndpointId id, const proto::AttachmentSpec& spec) {
  if (state.store.is_lossless_since(0)) {
    return absl::OkStatus();
  }
  std::vector<std::string> names = list_new_claims(state, slice, id, spec);
  std::erase_if(names, [&](const std::string& name) {
    return has_stored_address(state.store, slice, spec, state.get_identity(name).site());
  });
  if (names.empty()) {
    return std::ranges::any_of(list_allowed_gateways(state.store, spec),
                               [&](const std::string& name) {
                                 return has_unknown_scope(state, slice.id(), spec, name);
                               })
               ? refuse_address(spec, {describe_unknown_addresses()})
               : absl::OkStatus();
  }
  const proto::AttachmentRecord* stored = state.store.find_attachment(id);
  const proto::AttachmentSpec* kept =
      stored != nullptr && keeps_address(stored->update().spec(), spec) ? &stored->update().spec()
                                                                        : nullptr;
  std::vector<std::string> causes;
  if (const std::string gateway = find_silent_gateway(state, spec, names, kept); !gateway.empty()) {
    causes.push_back(fmt::format(
        "gateway {0} has not reported its addresses: connect it, or run `zinnia delete switch {0}`",
        gateway));
  }
  // Only its own `apply` can state such an address, and two such slices must not block each other.
  if (const std::set<std::string> slices = list_slices_with_unknown_attachment(state);
      kept == nullptr && !slices.empty() && !slices.contains(slice.spec().name())) {
    causes.push_back(fmt::format(
        "slice {} runs with an attachment whose address is unknown: apply or delete it first",
        *slices.begin()));
  }
  // The release is always possible, so no attachment needs an exemption.
  if (are_unknown_addresses_reserved(state)) {
    causes.push_back(describe_unknown_addresses());
  }
  return causes.empty() ? check_quarantine(state.store, spec) : refuse_address(spec, causes);
}

absl::Status check_relocated_claim(const ClusterState& state, const proto::SliceRecord& slice,
                                   const proto::AttachmentSpec& spec, const HeldClaim& claim) {
  if (!is_gateway_allowed(spec, *claim.gateway)) {
    return absl::OkStatus();
  }
  if (spec.has_vxlan() ? has_stored_address(state.store, slice, spec, claim.gateway->site())
                       : is_same_local_address(claim, *claim.former_claim)) {
    return absl::OkStatus();
  }
  return are_unknown_addresses_reserved(state)
             ? refuse_address(spec, {describe_unknown_addresses()})
             : check_quarantine(state.store, spec);
}

}  // namespace zinnia::reconciler
