#include "reconciler/claims/socket_files.h"

#include <fmt/format.h>

#include "reconciler/claims/held_claim.h"
#include "reconciler/state/attachment_records.h"

namespace zinnia::reconciler {
namespace {

// The identities whose device numbers are comparable with those of `successor`, which is the first.
std::vector<const proto::Hello*> list_machine_gateways(const ClusterState& state,
                                                       const proto::Hello& successor) {
  std::vector gateways{&successor};
  for (const std::string& name :
       state.store.get_indexes().gateways_by_site.get_values(successor.site())) {
    if (const proto::Hello& other = get_latest_identity(state, name);
        name != successor.name() && other.machine() == successor.machine() &&
        state.is_reachable(state.make_member(name))) {
      gateways.push_back(&other);
    }
  }
  return gateways;
}

// By HeldClaim::socket_file.
using ClaimsByFile = std::multimap<std::string, HeldClaim>;

ClaimsByFile index_granted_claims(const ClusterState& state, const proto::Hello& gateway) {
  ClaimsByFile claims;
  for (const proto::StoreRecord* record : state.store.list_records(kAttachmentPrefix)) {
    const proto::AttachmentUpdate& update = record->attachment().update();
    if (!update.spec().has_stream() || !is_claim_granted(update, gateway)) {
      continue;
    }
    if (const std::optional<HeldClaim> claim = build_claim(
            update.spec(), gateway, update.slice_id(), get_full_name(record->attachment()));
        claim && !claim->socket_file.empty()) {
      claims.emplace(claim->socket_file, *claim);
    }
  }
  return claims;
}

// `holder` describes `held` in the error message.
absl::Status check_alias(const ClaimsByFile& requested_claims, const HeldClaim& held,
                         const std::string& holder) {
  const auto [begin, end] = requested_claims.equal_range(held.socket_file);
  for (const auto& [file, requested] : std::ranges::subrange(begin, end)) {
    if (requested.slice_id != held.slice_id && requested.claim.stream != held.claim.stream) {
      return absl::FailedPreconditionError(fmt::format(
          "gateway {} cannot serve {} on machine {}: stream.listen: a bind mount makes {} the same "
          "file as {} at gateway {}, which is {}",
          requested.gateway->name(), requested.owner, requested.gateway->machine(),
          requested.claim.stream->unix_path, held.claim.stream->unix_path, held.gateway->name(),
          holder));
    }
  }
  return absl::OkStatus();
}

std::string describe_holder(const proto::ReservationRecord::Entry& entry) {
  return fmt::format("reserved for slice {0} until `zinnia release {0}`", entry.slice_name());
}

absl::Status check_reserved_aliases(const ClusterState& state, const ClaimsByFile& requested_claims,
                                    const proto::Hello& gateway) {
  absl::Status status;
  for (const proto::StoreRecord* record : state.store.list_records(kReservationPrefix)) {
    for (const proto::ReservationRecord::Entry& entry : record->reservation().entries()) {
      const proto::Hello& scope = entry.gateway();
      if (scope.name() != gateway.name() || scope.machine() != gateway.machine()) {
        continue;
      }
      if (const auto held = build_claim(entry.spec(), gateway, entry.slice_id(), "")) {
        status.Update(check_alias(requested_claims, *held, describe_holder(entry)));
      }
    }
  }
  return status;
}

// The device numbers of `stored` may be outdated, so its path is resolved under the mounts of
// `successor`. It counts if it has its stored path inside the file system there.
absl::Status check_stored_alias(const ClaimsByFile& requested_claims, const proto::Hello& successor,
                                HeldClaim stored, const std::string& holder) {
  if (stored.socket_file.empty()) {
    return absl::OkStatus();
  }
  proto::AttachmentSpec spec;
  spec.mutable_stream()->set_listen("unix:" + stored.claim.stream->unix_path);
  const std::optional<HeldClaim> resolved = build_claim(spec, successor, stored.slice_id, "");
  if (!resolved || strip_device(resolved->socket_file) != strip_device(stored.socket_file)) {
    return absl::OkStatus();
  }
  stored.socket_file = resolved->socket_file;
  return check_alias(requested_claims, stored, holder);
}

// Against the other gateways of the machine of `successor` that are disconnected, and the
// reservations there.
absl::Status check_stored_aliases(const ClusterState& state, const ClaimsByFile& requested_claims,
                                  const proto::Hello& successor) {
  const auto shares_machine = [&](const proto::Hello& other) {
    return other.name() != successor.name() && other.site() == successor.site() &&
           other.machine() == successor.machine();
  };
  absl::Status status;
  for (const std::string& name :
       state.store.get_indexes().gateways_by_site.get_values(successor.site())) {
    if (const proto::Hello& other = get_latest_identity(state, name);
        shares_machine(other) && !state.is_reachable(state.make_member(name))) {
      for (const auto& [file, held] : index_granted_claims(state, other)) {
        status.Update(
            check_stored_alias(requested_claims, successor, held, "the socket of " + held.owner));
      }
    }
  }
  for (const proto::StoreRecord* record : state.store.list_records(kReservationPrefix)) {
    for (const proto::ReservationRecord::Entry& entry : record->reservation().entries()) {
      if (const auto held = shares_machine(entry.gateway())
                                ? build_claim(entry.spec(), entry.gateway(), entry.slice_id(), "")
                                : std::nullopt) {
        status.Update(
            check_stored_alias(requested_claims, successor, *held, describe_holder(entry)));
      }
    }
  }
  return status;
}

}  // namespace

absl::Status check_socket_files(const ClusterState& state, const proto::Hello& successor) {
  const ClaimsByFile requested_claims = index_granted_claims(state, successor);
  absl::Status status;
  if (requested_claims.empty()) {
    return status;
  }
  for (const proto::Hello* gateway : list_machine_gateways(state, successor)) {
    for (const auto& [file, held] : index_granted_claims(state, *gateway)) {
      status.Update(check_alias(requested_claims, held, "the socket of " + held.owner));
    }
    status.Update(check_reserved_aliases(state, requested_claims, *gateway));
  }
  status.Update(check_stored_aliases(state, requested_claims, successor));
  return status;
}

}  // namespace zinnia::reconciler
