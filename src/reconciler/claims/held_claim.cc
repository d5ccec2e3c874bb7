#include "reconciler/claims/held_claim.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "reconciler/state/attachment_records.h"
#include "reconciler/state/claim_keys.h"
#include "reconciler/state/slice_reports.h"

namespace zinnia::reconciler {
namespace {

std::string append_slash(const std::string& directory) {
  return directory.ends_with('/') ? directory : directory + '/';
}

// The innermost mount that contains the normalized `path`, or null.
const proto::MountTable::Mount* find_mount(const std::string& path, const proto::Hello& gateway) {
  const proto::MountTable::Mount* innermost = nullptr;
  size_t prefix_size = 0;
  for (const proto::MountTable::Mount& mount : gateway.mount_table().mounts()) {
    if (const std::string prefix = append_slash(mount.mount_point());
        prefix.size() > prefix_size && path.starts_with(prefix)) {
      prefix_size = prefix.size();
      innermost = &mount;
    }
  }
  return innermost;
}

std::string find_socket_file(const std::string& path, const proto::Hello& gateway) {
  const proto::MountTable::Mount* mount = find_mount(path, gateway);
  return mount == nullptr ? ""
                          : append_slash(mount->source()) +
                                path.substr(append_slash(mount->mount_point()).size());
}

bool matches_socket_file(std::string_view requested_file, std::string_view held_file) {
  if (!held_file.starts_with(kAnyMountSource)) {
    return !held_file.empty() && requested_file == held_file;
  }
  const std::string_view pattern = held_file.substr(kAnyMountSource.size());
  const size_t offset = pattern.find(kAnyMountSource);
  return offset == std::string_view::npos
             ? requested_file.ends_with(pattern)
             : strip_device(requested_file).starts_with(pattern.substr(0, offset)) &&
                   requested_file.ends_with(pattern.substr(offset + kAnyMountSource.size()));
}

// Whether `held` is an earlier claim at the gateway of `requested`, and the mounts of the new
// process keep both sockets apart and change only their device numbers.
bool is_renumbered(const HeldClaim& requested, const HeldClaim& held) {
  if (requested.former_claim == nullptr || held.socket_file.empty() ||
      held.gateway->name() != requested.gateway->name() ||
      requested.former_claim->gateway->machine() != requested.gateway->machine()) {
    return false;
  }
  const std::string file = find_socket_file(held.claim.stream->unix_path, *requested.gateway);
  return file != requested.socket_file && strip_device(file) == strip_device(held.socket_file) &&
         strip_device(requested.socket_file) == strip_device(requested.former_claim->socket_file);
}

// `gateway` may be the scope of a reservation, which the gateway has left since.
bool is_connected_from_machine(const ClusterState& state, const proto::Hello& gateway) {
  return state.is_reachable(state.make_member(gateway.name())) &&
         state.get_identity(gateway.name()).machine() == gateway.machine();
}

}  // namespace

proto::AttachmentSpec extract_claimed_fields(const proto::AttachmentSpec& spec,
                                             const std::string& gateway) {
  proto::AttachmentSpec fields;
  if (spec.has_tap()) {
    fields.mutable_tap()->set_name(spec.tap().name());
  } else if (spec.has_vxlan()) {
    *fields.mutable_vxlan() = spec.vxlan();
    fields.mutable_vxlan()->clear_mtu();
    if (spec.all_active()) {
      fields.set_all_active(true);
    }
  } else {
    fields.mutable_stream()->set_listen(localize_spec(spec, gateway).stream().listen());
  }
  return fields;
}

const proto::Hello& get_latest_identity(const ClusterState& state, const std::string& name) {
  const proto::Hello& registered = state.get_identity(name);
  const Session* session = state.observations.find_session(registered.incarnation());
  return session != nullptr && session->identity.gateway() ? session->identity : registered;
}

bool is_claim_granted(const proto::AttachmentUpdate& update, const proto::Hello& gateway) {
  return std::ranges::count(update.members(), gateway.name(), &proto::Member::switch_name) != 0 ||
         ((update.spec().site().empty() || update.spec().gateway() == gateway.name()) &&
          is_gateway_allowed(update.spec(), gateway));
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

std::string_view strip_device(std::string_view socket_file) {
  return socket_file.starts_with(kAnyMountSource)
             ? socket_file
             : socket_file.substr(std::min(socket_file.find('/'), socket_file.size()));
}

bool may_be_same_file(std::string_view first, std::string_view second) {
  return first.empty() || second.empty() || strip_device(first) == strip_device(second);
}

ClaimScope find_common_scope(const proto::Hello& first, const proto::Hello& second) {
  if (first.name() == second.name()) {
    return ClaimScope::kProcess;
  }
  if (first.site() != second.site()) {
    return ClaimScope::kCluster;
  }
  if (first.machine() != second.machine()) {
    return ClaimScope::kSite;
  }
  // Zero is unknown.
  const auto differ = [](uint64_t left, uint64_t right) {
    return left != right && left != 0 && right != 0;
  };
  const bool are_namespaces_distinct =
      differ(first.network_namespace(), second.network_namespace()) ||
      differ(first.network_namespace_cookie(), second.network_namespace_cookie());
  return are_namespaces_distinct ? ClaimScope::kMachine : ClaimScope::kNetworkNamespace;
}

std::optional<std::string> describe_conflict(const HeldClaim& requested, const HeldClaim& held) {
  const ClaimScope scope = find_common_scope(*requested.gateway, *held.gateway);
  const bool is_same_file = matches_socket_file(requested.socket_file, held.socket_file);
  const std::optional<std::string> conflict =
      find_conflict((is_same_file ? held : requested).claim, held.claim, held.owner, scope);
  if (!conflict) {
    return std::nullopt;
  }
  std::string description = fmt::format("{} at gateway {}", *conflict, held.gateway->name());
  if (scope == ClaimScope::kCluster) {
    description += fmt::format(" in site {}", held.gateway->site());
  } else if (scope != ClaimScope::kProcess) {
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

std::optional<std::string> describe_conflict(const ClusterState& state, const HeldClaim& requested,
                                             HeldClaim held) {
  if (is_renumbered(requested, held)) {
    held.socket_file.clear();
  }
  const auto describe_new_conflict = [&] {
    return requested.former_claim != nullptr && describe_conflict(*requested.former_claim, held)
               ? std::nullopt
               : describe_conflict(requested, held);
  };
  std::optional<std::string> conflict = describe_new_conflict();
  if (conflict || !requested.is_new || held.claim.vxlan ||
      find_common_scope(*requested.gateway, *held.gateway) != ClaimScope::kMachine ||
      is_connected_from_machine(state, *held.gateway)) {
    return conflict;
  }
  proto::Hello any_namespace = *held.gateway;
  any_namespace.clear_network_namespace();
  any_namespace.clear_network_namespace_cookie();
  held.gateway = &any_namespace;
  conflict = describe_new_conflict();
  if (conflict) {
    *conflict += fmt::format(
        "; gateway {} is not connected from that machine, so its network namespace is unknown",
        any_namespace.name());
  }
  return conflict;
}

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

bool names_quarantine(std::string_view message) {
  return absl::EndsWith(std::string(message), kQuarantineSuffix);
}

bool have_same_claim(const proto::AttachmentSpec& first, const proto::AttachmentSpec& second,
                     const std::string& gateway) {
  return extract_claimed_fields(first, gateway).SerializeAsString() ==
         extract_claimed_fields(second, gateway).SerializeAsString();
}

proto::Hello extract_scope_fields(const proto::Hello& gateway, const proto::AttachmentSpec& spec) {
  proto::Hello fields;
  fields.set_name(gateway.name());
  fields.set_site(gateway.site());
  fields.set_machine(gateway.machine());
  fields.set_network_namespace(gateway.network_namespace());
  fields.set_network_namespace_cookie(gateway.network_namespace_cookie());
  if (const auto held = build_claim(spec, gateway, 0, ""); held && held->claim.stream) {
    fields.set_working_directory(gateway.working_directory());
    if (const auto* mount = find_mount(held->claim.stream->unix_path, gateway)) {
      *fields.mutable_mount_table()->add_mounts() = *mount;
    }
  }
  return fields;
}

std::vector<HeldClaim> build_requested_claims(const ClusterState& state,
                                              const proto::AttachmentSpec& spec, SliceId slice_id,
                                              const std::vector<std::string>& gateways,
                                              bool is_new) {
  std::vector<HeldClaim> claims;
  for (const std::string& name : gateways) {
    if (auto claim = build_claim(spec, get_latest_identity(state, name), slice_id, "")) {
      claims.emplace_back(*std::move(claim)).is_new = is_new;
    }
  }
  return claims;
}

}  // namespace zinnia::reconciler
