#include "reconciler/attachments/claims.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/quarantine_time.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/slices/deletions.h"
#include "reconciler/slices/slice_reports.h"
#include "reconciler/state/claim_keys.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using PendingRelease = proto::SwitchRecord::PendingRelease;

constexpr Duration kReleasePollInterval = 20ms;
// A container host has a large table that changes often.
constexpr Duration kMountTableWriteInterval = 60s;
constexpr const char* kQuarantineSuffix =
    "; that attachment has released it, but the remote endpoint may still hold its packets";

struct HeldClaim {
  AttachmentClaim claim;
  const proto::Hello* gateway = nullptr;
  SliceId slice_id = 0;
  // "attachment SLICE/NAME".
  std::string owner;
  bool is_release_pending = false;
  // The pending release is confirmed.
  bool is_quarantined = false;
  // See find_socket_file().
  std::string socket_file;
};

// Returns the fields of `spec` that determine its claim at `gateway`.
proto::AttachmentSpec extract_claimed_fields(const proto::AttachmentSpec& spec,
                                             const std::string& gateway) {
  proto::AttachmentSpec fields;
  if (spec.has_tap()) {
    fields.mutable_tap()->set_name(spec.tap().name());
  } else if (spec.has_vxlan()) {
    *fields.mutable_vxlan() = spec.vxlan();
    fields.mutable_vxlan()->clear_mtu();
  } else {
    fields.mutable_stream()->set_listen(localize_spec(spec, gateway).stream().listen());
  }
  return fields;
}

// A restart in place changes the Hello without a new registration.
const proto::Hello& get_latest_identity(const ClusterState& state, const std::string& name) {
  const proto::Hello& registered = state.get_identity(name);
  const Session* session = state.observations.find_session(registered.incarnation());
  return session != nullptr && session->identity.gateway() ? session->identity : registered;
}

// VXLAN output can outlive its process in the kernel.
bool awaits_orphaned_output(const proto::Hello& gateway, const PendingRelease& release) {
  return gateway.has_orphaned_output() && release.spec().has_vxlan() &&
         !(release.is_first_incarnation() && release.incarnation() == gateway.incarnation());
}

bool is_released_by_restart(const proto::Hello& gateway, const PendingRelease& release) {
  return release.incarnation() != gateway.incarnation() &&
         !awaits_orphaned_output(gateway, release);
}

// A missing status proves nothing, because an earlier update may still be on its way.
bool is_released(const ClusterState& state, const proto::Hello& gateway,
                 const PendingRelease& release) {
  if (is_released_by_restart(gateway, release)) {
    return true;
  }
  const Session* session = state.observations.find_session(gateway.incarnation());
  const uint64_t* version = session != nullptr
                                ? find_value(session->attachment_versions, release.attachment_id())
                                : nullptr;
  return version != nullptr && *version >= release.version() &&
         !awaits_orphaned_output(gateway, release);
}

// Returns the file that the normalized `path` names, as MAJOR:MINOR/PATH. Empty if it is unknown.
std::string find_socket_file(const std::string& path, const proto::Hello& gateway) {
  const auto append_slash = [](const std::string& directory) {
    return directory.ends_with('/') ? directory : directory + '/';
  };
  std::string file;
  size_t prefix_size = 0;
  for (const proto::MountTable::Mount& mount : gateway.mount_table().mounts()) {
    if (const std::string prefix = append_slash(mount.mount_point());
        prefix.size() > prefix_size && path.starts_with(prefix)) {
      prefix_size = prefix.size();
      file = append_slash(mount.source()) + path.substr(prefix_size);
    }
  }
  return file;
}

std::optional<HeldClaim> build_claim(const proto::AttachmentSpec& spec, const proto::Hello& gateway,
                                     SliceId slice_id, const std::string& full_name) {
  auto claim = parse_claim(extract_claimed_fields(spec, gateway.name()));
  if (!claim.ok()) {
    return std::nullopt;
  }
  HeldClaim held{*std::move(claim), &gateway, slice_id, "attachment " + full_name};
  if (auto& stream = held.claim.stream; stream && !stream->unix_path.empty()) {
    stream->unix_path = normalize_socket_path(stream->unix_path, gateway.working_directory());
    held.socket_file = find_socket_file(stream->unix_path, gateway);
  }
  return held;
}

std::optional<ClaimScope> find_common_scope(const proto::Hello& first, const proto::Hello& second) {
  if (first.name() == second.name()) {
    return ClaimScope::kProcess;
  }
  if (first.site() != second.site()) {
    return std::nullopt;
  }
  if (first.machine() != second.machine()) {
    return ClaimScope::kSite;
  }
  const bool are_namespaces_distinct = first.network_namespace() != second.network_namespace() &&
                                       first.network_namespace() != 0 &&
                                       second.network_namespace() != 0;
  return are_namespaces_distinct ? ClaimScope::kMachine : ClaimScope::kNetworkNamespace;
}

std::optional<std::string> describe_conflict(const HeldClaim& requested, const HeldClaim& held) {
  const std::optional<ClaimScope> scope = find_common_scope(*requested.gateway, *held.gateway);
  const bool is_same_file = !held.socket_file.empty() && requested.socket_file == held.socket_file;
  const std::optional<std::string> conflict =
      scope ? find_conflict((is_same_file ? held : requested).claim, held.claim, held.owner, *scope)
            : std::nullopt;
  if (!conflict) {
    return std::nullopt;
  }
  std::string description = fmt::format("{} at gateway {}", *conflict, held.gateway->name());
  if (scope != ClaimScope::kProcess) {
    description +=
        fmt::format(", which shares its {} with gateway {}",
                    scope == ClaimScope::kSite ? "site" : "machine", requested.gateway->name());
  }
  if (is_same_file && requested.claim.stream != held.claim.stream) {
    description += "; a bind mount makes both paths name one file";
  }
  if (held.is_quarantined) {
    description += kQuarantineSuffix;
  } else if (held.is_release_pending) {
    description += fmt::format(
        "; that attachment has given it up, but gateway {0} has not confirmed the release: "
        "reconnect or restart it, or stop it and run `zinnia delete switch {0}`",
        held.gateway->name());
    if (held.claim.vxlan) {
      description += "; a connected gateway confirms it once its output has left the machine";
    }
  }
  return description;
}

// Whether a gateway reports a specification of the attachment that the store has lost.
bool is_superseded(const ClusterState& state, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  return !is_confirmed(state.store, attachment) &&
         std::ranges::any_of(
             list_attachment_reports(state, update.slice_id(), update.attachment_id()),
             [&](const AttachmentReport& report) {
               return report.status->has_spec() && report.status->version() > update.version() &&
                      !state.store.is_current(report.status->version());
             });
}

// Adds the addresses that `gateway` serves under updates of earlier store generations, and the real
// paths of its sockets.
void add_reported_claims(const ClusterState& state, const proto::Hello& gateway,
                         const std::set<EndpointId>& ids, const auto& is_relevant,
                         std::vector<HeldClaim>& claims) {
  const Session* session = state.observations.find_session(gateway.incarnation());
  if (session == nullptr) {
    return;
  }
  for (const EndpointId id : ids) {
    const proto::AttachmentStatus& status = session->attachments.at(id);
    if (!status.real_socket_path().empty() && is_relevant(status.spec(), gateway)) {
      proto::AttachmentSpec spec;
      spec.mutable_stream()->set_listen("unix:" + status.real_socket_path());
      if (auto claim = build_claim(spec, gateway, status.slice_id(),
                                   status.slice_name() + "/" + status.spec().name())) {
        const proto::AttachmentRecord* stored = state.store.find_attachment(id);
        claims.emplace_back(*std::move(claim)).is_release_pending =
            stored == nullptr || stored->update().version() > status.version();
      }
    }
    if (state.store.is_current(status.version()) || status.slice_name().empty() ||
        !is_relevant(status.spec(), gateway)) {
      continue;
    }
    if (auto claim = build_claim(status.spec(), gateway, status.slice_id(),
                                 status.slice_name() + "/" + status.spec().name())) {
      const proto::AttachmentRecord* stored = state.store.find_attachment(id);
      claims.emplace_back(*std::move(claim)).is_release_pending =
          stored != nullptr ? is_confirmed(state.store, *stored)
                            : is_deleted(state.store, status.slice_id(), id);
    }
  }
}

void add_deleted_gateways_claims(const StoreCache& store, const auto& is_relevant,
                                 std::vector<HeldClaim>& claims) {
  for (const proto::SwitchRecord& record : store.get_meta().quarantined_gateways()) {
    for (const PendingRelease& release : record.pending_releases()) {
      auto claim =
          build_claim(release.spec(), record.identity(), release.slice_id(), release.full_name());
      if (claim && is_relevant(release.spec(), record.identity())) {
        claim->is_release_pending = claim->is_quarantined = true;
        claims.push_back(*std::move(claim));
      }
    }
  }
}

// The attachments whose claims are examined.
struct ClaimHolders {
  std::set<EndpointId> stored_ids;
  // By the process that reports them.
  Index<IncarnationId, EndpointId> reported_ids;
};

ClaimHolders find_all_holders(const ClusterState& state) {
  ClaimHolders holders;
  for (const proto::StoreRecord* record : state.store.list_records(kAttachmentPrefix)) {
    holders.stored_ids.insert(record->attachment().update().attachment_id());
  }
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    for (const auto& [id, status] : session.attachments) {
      holders.reported_ids.update(incarnation, id, true);
    }
  }
  return holders;
}

// The index keys of the claims that may conflict with one of `requested_claims`.
std::set<std::string> collect_lookup_keys(const ClusterState& state,
                                          const std::vector<HeldClaim>& requested_claims) {
  std::set<std::string> keys;
  for (const HeldClaim& requested : requested_claims) {
    std::vector<const proto::Hello*> peers;
    for (const std::string& name :
         state.store.get_indexes().gateways_by_site.get_values(requested.gateway->site())) {
      const proto::Hello& other = get_latest_identity(state, name);
      if (find_common_scope(*requested.gateway, other) == ClaimScope::kNetworkNamespace) {
        peers.push_back(&other);
      }
    }
    std::ranges::move(list_claim_lookup_keys(requested.claim, *requested.gateway, peers),
                      std::inserter(keys, keys.end()));
  }
  return keys;
}

ClaimHolders find_holders(const ClusterState& state, const std::set<std::string>& keys) {
  ClaimHolders holders;
  for (const std::string& key : keys) {
    const auto& ids = state.store.get_indexes().attachments_by_claim_key.get_values(key);
    holders.stored_ids.insert(ids.begin(), ids.end());
    for (const auto& [incarnation, id] : state.observations.get_claim_reports(key)) {
      holders.reported_ids.update(incarnation, id, true);
    }
  }
  return holders;
}

// `is_relevant` takes an attachment's specification and the identity of a gateway.
template <typename Predicate>
std::vector<HeldClaim> list_held_claims(const ClusterState& state, const ClaimHolders& holders,
                                        Predicate is_relevant) {
  std::vector<HeldClaim> claims;
  for (const EndpointId id : holders.stored_ids) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    const proto::AttachmentUpdate& update = attachment.update();
    if (is_superseded(state, attachment)) {
      continue;
    }
    for (const std::string& name : list_allowed_gateways(state.store, update.spec())) {
      const proto::Hello& gateway = get_latest_identity(state, name);
      if (!gateway.gateway() || !is_relevant(update.spec(), gateway)) {
        continue;
      }
      if (auto claim =
              build_claim(update.spec(), gateway, update.slice_id(), get_full_name(attachment))) {
        claims.push_back(*std::move(claim));
      }
    }
  }
  for (const std::string& name : list_gateways(state.store)) {
    const proto::Hello& gateway = get_latest_identity(state, name);
    for (const PendingRelease& release : state.store.find_switch(name)->pending_releases()) {
      const bool needs_quarantine = release.spec().has_vxlan();
      if ((!needs_quarantine && is_released_by_restart(gateway, release)) ||
          !is_relevant(release.spec(), gateway)) {
        continue;
      }
      if (auto claim =
              build_claim(release.spec(), gateway, release.slice_id(), release.full_name())) {
        claim->is_quarantined = needs_quarantine && is_released(state, gateway, release);
        claims.emplace_back(*std::move(claim)).is_release_pending = true;
      }
    }
    add_reported_claims(state, gateway, holders.reported_ids.get_values(gateway.incarnation()),
                        is_relevant, claims);
  }
  add_deleted_gateways_claims(state.store, is_relevant, claims);
  return claims;
}

// The validation of a slice file does not know the gateways of a site.
absl::Status check_own_claims(const StoreCache& store, const proto::SliceSpec& slice,
                              const proto::AttachmentSpec& spec, const std::string& gateway) {
  const auto claim = parse_claim(localize_spec(spec, gateway));
  std::optional<std::string> error;
  if (!claim.ok()) {
    error = std::string(claim.status().message());
  }
  for (const proto::AttachmentSpec& other : slice.attachments()) {
    if (error || other.name() == spec.name() || (other.site() + spec.site()).empty() ||
        std::ranges::count(list_allowed_gateways(store, other), gateway) == 0) {
      continue;
    }
    if (const auto held = parse_claim(localize_spec(other, gateway)); held.ok()) {
      error =
          find_conflict(*claim, *held, fmt::format("attachment {}/{}", slice.name(), other.name()),
                        ClaimScope::kProcess);
    }
  }
  return error ? absl::FailedPreconditionError(fmt::format("{} at gateway {}", *error, gateway))
               : absl::OkStatus();
}

// Two claims that can carry one tenant's packets to another have one of these in common.
std::vector<std::string> list_claim_keys(const HeldClaim& held) {
  const AttachmentClaim& claim = held.claim;
  if (claim.vxlan) {
    return {fmt::format("vni {} {}", claim.vxlan->vni, claim.vxlan->remote.get_ip()),
            fmt::format("address {}", claim.vxlan->local.get_ip())};
  }
  std::vector<std::string> keys;
  if (!held.socket_file.empty()) {
    keys.push_back(held.socket_file);
  }
  keys.push_back(claim.stream ? fmt::format("stream {} {}", claim.stream->tcp_address.get_port(),
                                            claim.stream->unix_path)
                              : "tap " + claim.tap_name);
  return keys;
}

}  // namespace

absl::Status check_claims(const ClusterState& state, const proto::SliceRecord& slice,
                          const proto::AttachmentSpec& spec,
                          const std::vector<std::string>& gateways, ClaimScope min_scope) {
  std::vector<HeldClaim> requested_claims;
  for (const std::string& name : gateways) {
    if (absl::Status status = check_own_claims(state.store, slice.spec(), spec, name);
        !status.ok()) {
      return status;
    }
    if (auto claim = build_claim(spec, get_latest_identity(state, name), slice.id(), "")) {
      requested_claims.push_back(*std::move(claim));
    }
  }
  if (requested_claims.empty()) {
    return absl::OkStatus();
  }
  const auto is_relevant = [&](const proto::AttachmentSpec& other, const proto::Hello& gateway) {
    return other.kind_case() == spec.kind_case() &&
           std::ranges::any_of(requested_claims, [&](const HeldClaim& requested) {
             const std::optional<ClaimScope> scope = find_common_scope(*requested.gateway, gateway);
             return scope >= min_scope && (scope != ClaimScope::kSite || spec.has_vxlan());
           });
  };
  absl::Status status;
  const std::string own_prefix = fmt::format("attachment {}/", slice.spec().name());
  const ClaimHolders holders = find_holders(state, collect_lookup_keys(state, requested_claims));
  for (const HeldClaim& held : list_held_claims(state, holders, is_relevant)) {
    // An adopted slice replaces the stored one of its name, which was deleted after the backup.
    if (!state.store.is_current(slice.id()) && !held.is_release_pending &&
        held.owner.starts_with(own_prefix)) {
      continue;
    }
    for (const HeldClaim& requested : requested_claims) {
      const std::optional<std::string> conflict =
          held.slice_id != slice.id() ? describe_conflict(requested, held) : std::nullopt;
      if (conflict && !held.is_release_pending) {
        return absl::FailedPreconditionError(*conflict);
      }
      if (conflict) {
        status.Update(absl::AbortedError(*conflict));
      }
    }
  }
  return status;
}

std::vector<std::string> subtract_claims(const StoreCache& store, const proto::AttachmentSpec& spec,
                                         const proto::AttachmentSpec& other) {
  const std::vector<std::string> other_gateways = list_allowed_gateways(store, other);
  std::vector<std::string> gateways = list_allowed_gateways(store, spec);
  std::erase_if(gateways, [&](const std::string& name) {
    return std::ranges::count(other_gateways, name) != 0 &&
           extract_claimed_fields(spec, name).SerializeAsString() ==
               extract_claimed_fields(other, name).SerializeAsString();
  });
  return gateways;
}

void guard_claims(Step& step, const std::string& gateway) {
  step.edit_record(make_key(kSwitchPrefix, gateway));
  for (const std::string& name : step.store.get_indexes().gateways_by_site.get_values(
           step.state.get_identity(gateway).site())) {
    step.require_unchanged(make_key(kSwitchPrefix, name));
  }
}

void begin_claim_releases(Step& step, const proto::AttachmentRecord& attachment,
                          const proto::AttachmentUpdate* successor) {
  const proto::AttachmentUpdate& update = attachment.update();
  for (const std::string& name : successor != nullptr
                                     ? subtract_claims(step.store, update.spec(), successor->spec())
                                     : list_allowed_gateways(step.store, update.spec())) {
    const proto::Hello& gateway = step.state.get_identity(name);
    if (!gateway.gateway()) {
      continue;
    }
    PendingRelease& release = *step.edit_record(make_key(kSwitchPrefix, name))
                                   .mutable_switch_record()
                                   ->add_pending_releases();
    release.set_incarnation(gateway.incarnation());
    release.set_is_first_incarnation(
        std::ranges::count(attachment.first_incarnations(), gateway.incarnation()) != 0);
    release.set_slice_id(update.slice_id());
    release.set_attachment_id(update.attachment_id());
    release.set_full_name(get_full_name(attachment));
    *release.mutable_spec() = extract_claimed_fields(update.spec(), name);
    release.set_version(successor != nullptr ? successor->version() : kDeletedVersion);
  }
}

void finish_claim_releases(Step& step, const std::string& gateway, ReleaseTimes& release_times) {
  const proto::SwitchRecord* record = step.store.find_switch(gateway);
  if (record == nullptr) {
    return;
  }
  std::vector<PendingRelease> remaining;
  ReleaseTimes previous_times = std::exchange(release_times, {});
  for (const PendingRelease& release : record->pending_releases()) {
    if (is_released(step.state, get_latest_identity(step.state, gateway), release)) {
      const std::pair key(release.attachment_id(), release.version());
      release_times[key] = previous_times.try_emplace(key, step.now).first->second;
      if (!release.spec().has_vxlan() || step.has_elapsed(release_times[key], kVniQuarantineTime)) {
        continue;
      }
    }
    remaining.push_back(release);
  }
  if (std::cmp_less(remaining.size(), record->pending_releases_size())) {
    step.edit_record(make_key(kSwitchPrefix, gateway))
        .mutable_switch_record()
        ->mutable_pending_releases()
        ->Assign(remaining.begin(), remaining.end());
  }
  if (!remaining.empty() && step.state.is_reachable(step.state.make_member(gateway))) {
    step.schedule_retry(kReleasePollInterval);
  }
}

void begin_gateway_quarantine(Step& step, const proto::SwitchRecord& record) {
  proto::SwitchRecord remainder;
  for (const PendingRelease& release : record.pending_releases()) {
    if (release.spec().has_vxlan()) {
      *remainder.add_pending_releases() = release;
    }
  }
  if (!remainder.pending_releases().empty()) {
    *remainder.mutable_identity() = record.identity();
    *step.edit_record(kMetaKey).mutable_meta()->add_quarantined_gateways() = std::move(remainder);
  }
}

void finish_gateway_quarantines(Step& step, DeletionTimes& deletion_times) {
  const auto& records = step.store.get_meta().quarantined_gateways();
  google::protobuf::RepeatedPtrField<proto::SwitchRecord> remaining;
  DeletionTimes previous_times = std::exchange(deletion_times, {});
  for (const proto::SwitchRecord& record : records) {
    const IncarnationId& key = record.identity().incarnation();
    deletion_times[key] = previous_times.try_emplace(key, step.now).first->second;
    if (!step.has_elapsed(deletion_times[key], kVniQuarantineTime)) {
      *remaining.Add() = record;
    }
  }
  if (remaining.size() < records.size()) {
    *step.edit_record(kMetaKey).mutable_meta()->mutable_quarantined_gateways() =
        std::move(remaining);
  }
}

void record_mount_table(Step& step, const std::string& gateway, MountTableWrite& last_write) {
  const std::string stored = step.state.get_identity(gateway).mount_table().SerializeAsString();
  if (last_write.replaced_table.value_or(stored) != stored) {
    last_write = {.commit_time = step.now};
  }
  const proto::Hello& latest = get_latest_identity(step.state, gateway);
  // A write of `step` may register another process.
  if ((!last_write.commit_time.has_value() ||
       step.has_elapsed(*last_write.commit_time, kMountTableWriteInterval)) &&
      latest.has_mount_table() && !step.has_writes() &&
      step.state.is_reachable(step.state.make_member(gateway)) &&
      latest.mount_table().SerializeAsString() != stored) {
    last_write.replaced_table = stored;
    *step.edit_record(make_key(kSwitchPrefix, gateway))
         .mutable_switch_record()
         ->mutable_identity()
         ->mutable_mount_table() = latest.mount_table();
  }
}

bool names_quarantine(std::string_view message) {
  return absl::EndsWith(std::string(message), kQuarantineSuffix);
}

std::vector<std::string> list_claim_conflicts(const ClusterState& state) {
  const std::vector<HeldClaim> claims =
      list_held_claims(state, find_all_holders(state),
                       [](const auto& /*spec*/, const auto& /*gateway*/) { return true; });
  std::map<std::pair<std::string, std::string>, std::vector<const HeldClaim*>> groups;
  std::map<std::string, std::string> conflicts_by_owner;
  for (const HeldClaim& claim : claims) {
    for (const std::string& key : list_claim_keys(claim)) {
      std::vector<const HeldClaim*>& group = groups[{claim.gateway->site(), key}];
      for (const HeldClaim* other : group) {
        if (auto conflict = other->slice_id != claim.slice_id && !other->is_release_pending
                                ? describe_conflict(*other, claim)
                                : std::nullopt) {
          conflicts_by_owner.try_emplace(other->owner, *std::move(conflict));
        }
      }
      group.push_back(&claim);
    }
  }
  std::vector<std::string> conflicts;
  conflicts.reserve(conflicts_by_owner.size());
  for (const auto& [owner, conflict] : conflicts_by_owner) {
    conflicts.push_back(fmt::format("{}: {}", owner, conflict));
  }
  return conflicts;
}

}  // namespace zinnia::reconciler
