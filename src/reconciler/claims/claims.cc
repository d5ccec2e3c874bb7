#include "reconciler/claims/claims.h"

#include <fmt/format.h>

#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

// A container host has a large table that changes often.
constexpr Duration kMountTableWriteInterval = 60s;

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
      claim->is_unrecorded = stored == nullptr || !have_same_claim(stored->update().spec(),
                                                                   status.spec(), gateway.name());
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

void add_holders(const ClusterState& state, EndpointId id, ClaimHolders& holders) {
  if (state.store.find_attachment(id) != nullptr) {
    holders.stored_ids.insert(id);
  }
  for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
    if (state.observations.find_session(incarnation)->attachments.contains(id)) {
      holders.reported_ids.update(incarnation, id, true);
    }
  }
}

ClaimHolders find_holders(const ClusterState& state, const std::set<std::string>& keys,
                          ClaimHolders holders = {}) {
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
      // A named gateway that has restarted as a switch may get its role back.
      const proto::Hello& gateway = get_latest_identity(state, name);
      if (gateway.name().empty() || !is_relevant(update.spec(), gateway)) {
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

void add_conflicts(const std::vector<HeldClaim>& claims,
                   std::map<std::string, std::string>& conflicts_by_owner) {
  std::map<std::pair<std::string, std::string>, std::vector<const HeldClaim*>> groups;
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
}

}  // namespace

absl::Status check_claims(const ClusterState& state, const proto::SliceRecord& slice,
                          const proto::AttachmentSpec& spec,
                          const std::vector<std::string>& gateways, ClaimScope min_scope) {
  for (const std::string& name : gateways) {
    if (absl::Status status = check_own_claims(state.store, slice.spec(), spec, name);
        !status.ok()) {
      return status;
    }
  }
  return check_held_claims(state, slice, spec,
                           build_requested_claims(state, spec, slice.id(), gateways), min_scope);
}

absl::Status check_held_claims(const ClusterState& state, const proto::SliceRecord& slice,
                               const proto::AttachmentSpec& spec,
                               const std::vector<HeldClaim>& requested_claims,
                               ClaimScope min_scope) {
  if (requested_claims.empty()) {
    return absl::OkStatus();
  }
  const auto is_relevant = [&](const proto::AttachmentSpec& other, const proto::Hello& gateway) {
    return other.kind_case() == spec.kind_case() &&
           std::ranges::any_of(requested_claims, [&](const HeldClaim& requested) {
             const ClaimScope scope = find_common_scope(*requested.gateway, gateway);
             return scope >= min_scope && (scope > ClaimScope::kSite || spec.has_vxlan());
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
      if (!held.is_unrecorded &&
          find_common_scope(*requested.gateway, *held.gateway) == ClaimScope::kCluster &&
          has_stored_address(state.store, slice, spec, requested.gateway->site())) {
        continue;
      }
      const std::optional<std::string> conflict =
          held.slice_id != slice.id() ? describe_conflict(state, requested, held) : std::nullopt;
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

bool has_stored_address(const StoreCache& store, const proto::SliceRecord& slice,
                        const proto::AttachmentSpec& spec, const std::string& site) {
  const auto is_in_site = [&](const std::string& name) {
    const proto::SwitchRecord* gateway = store.find_switch(name);
    return gateway != nullptr && gateway->identity().site() == site;
  };
  return spec.has_vxlan() && std::ranges::any_of(slice.attachment_ids(), [&](EndpointId id) {
           const proto::AttachmentRecord* stored = store.find_attachment(id);
           return stored != nullptr && have_same_claim(stored->update().spec(), spec, "") &&
                  std::ranges::any_of(list_allowed_gateways(store, stored->update().spec()),
                                      is_in_site);
         });
}

std::vector<std::string> subtract_claims(const StoreCache& store, const proto::AttachmentSpec& spec,
                                         const proto::AttachmentSpec& other) {
  const std::vector<std::string> other_gateways = list_allowed_gateways(store, other);
  std::vector<std::string> gateways = list_allowed_gateways(store, spec);
  std::erase_if(gateways, [&](const std::string& name) {
    return std::ranges::count(other_gateways, name) != 0 && have_same_claim(spec, other, name);
  });
  return gateways;
}

void guard_claims(Step& step, const proto::AttachmentSpec& spec) {
  std::set<std::string> sites;
  for (const std::string& name : list_allowed_gateways(step.store, spec)) {
    step.edit_record(make_key(kSwitchPrefix, name));
    sites.insert(step.state.get_identity(name).site());
  }
  for (const auto& [site, names] : step.store.get_indexes().gateways_by_site.get_entries()) {
    if (spec.has_vxlan() || sites.contains(site)) {
      for (const std::string& name : names) {
        step.require_unchanged(make_key(kSwitchPrefix, name));
      }
    }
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
    proto::SwitchRecord& record =
        *step.edit_record(make_key(kSwitchPrefix, gateway)).mutable_switch_record();
    save_restored_scope(step.store, record);
    *record.mutable_identity()->mutable_mount_table() = latest.mount_table();
  }
}

ClaimConflictScan::ClaimConflictScan(const ClusterState& state) {
  for (const proto::StoreRecord* record : state.store.list_records(kAttachmentPrefix)) {
    remaining_ids_.insert(record->attachment().update().attachment_id());
  }
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    for (const auto& [id, status] : session.attachments) {
      remaining_ids_.insert(id);
    }
  }
}

bool ClaimConflictScan::compare_claims(const ClusterState& state, const TurnBudget& budget) {
  // The claims of a batch are compared pairwise, with each other and with their index matches.
  constexpr size_t kBatchSize = 64;
  const auto is_relevant = [](const auto& /*spec*/, const auto& /*gateway*/) { return true; };
  while (!remaining_ids_.empty() && !budget.is_exhausted()) {
    ClaimHolders holders;
    for (size_t count = 0; count < kBatchSize && !remaining_ids_.empty(); ++count) {
      add_holders(state, remaining_ids_.extract(remaining_ids_.begin()).value(), holders);
    }
    const std::set<std::string> keys =
        collect_lookup_keys(state, list_held_claims(state, holders, is_relevant));
    add_conflicts(list_held_claims(state, find_holders(state, keys, holders), is_relevant),
                  conflicts_by_owner_);
  }
  return remaining_ids_.empty();
}

std::vector<std::string> ClaimConflictScan::list_conflicts() const {
  std::vector<std::string> conflicts;
  conflicts.reserve(conflicts_by_owner_.size());
  for (const auto& [owner, conflict] : conflicts_by_owner_) {
    conflicts.push_back(fmt::format("{}: {}", owner, conflict));
  }
  return conflicts;
}

}  // namespace zinnia::reconciler
