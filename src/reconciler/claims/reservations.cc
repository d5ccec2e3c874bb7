#include "reconciler/claims/reservations.h"

#include <fmt/format.h>

#include <ranges>

#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/claims.h"
#include "reconciler/claims/held_claim.h"
#include "reconciler/claims/socket_files.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/record_scan.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using Entry = proto::ReservationRecord::Entry;
// By make_entry_key().
using Entries = std::map<std::string, Entry>;

// Of one address at one gateway and site. A further one is stored as every machine of the site, so
// a container with a new name at each start does not grow the record. It also limits the files of
// one socket path, and a further one is stored as a pattern. See kAnyMountSource.
constexpr size_t kMaxFormerScopeCount = 8;
// Keeps a transaction within the store's operation limit.
constexpr size_t kMaxRecordsPerTransaction = 256;

// HeldClaim::socket_file of `spec` at `gateway`.
std::string get_socket_file(const proto::AttachmentSpec& spec, const proto::Hello& gateway) {
  const std::optional<HeldClaim> held =
      gateway.has_mount_table() ? build_claim(spec, gateway, 0, "") : std::nullopt;
  return held ? held->socket_file : "";
}

std::string make_file_key(const Entry& entry) {
  return std::string(strip_device(get_socket_file(entry.spec(), entry.gateway())));
}

// The mount source of `entry` without its device and with a final slash, or its pattern.
std::string get_source_directory(const Entry& entry) {
  const auto& mounts = entry.gateway().mount_table().mounts();
  const std::string directory(mounts.empty() ? "" : strip_device(mounts[0].source()));
  return directory.ends_with('/') || directory.starts_with(kAnyMountSource) ? directory
                                                                            : directory + '/';
}

// A pattern that matches `directory`, with the prefix and suffix that it shares with `other`. Both
// are values of get_source_directory().
std::string build_source_pattern(std::string_view directory, std::string_view other) {
  if (other.starts_with(kAnyMountSource)) {
    other.remove_prefix(kAnyMountSource.size());
  }
  const auto suffix_size = static_cast<size_t>(
      std::mismatch(directory.rbegin(), directory.rend(), other.rbegin(), other.rend()).first -
      directory.rbegin());
  const std::string_view suffix = directory.substr(directory.size() - suffix_size);
  directory.remove_suffix(suffix_size);
  const std::string_view prefix(directory.begin(), std::ranges::mismatch(directory, other).in1);
  return fmt::format("{0}{1}{0}{2}", kAnyMountSource,
                     prefix.substr(0, prefix.find(kAnyMountSource)), suffix);
}

// A new pattern is built from the entry with the highest key: the widest pattern, so that their
// number is bounded, or else the latest entry.
auto make_pattern_base_key(const Entry& entry) {
  const std::string directory = get_source_directory(entry);
  const bool is_pattern = directory.starts_with(kAnyMountSource);
  return std::tuple(is_pattern, is_pattern ? -std::ssize(directory) : 0, entry.reserved_at_s());
}

std::string make_entry_key(const Entry& entry) {
  const proto::Hello& gateway = entry.gateway();
  return fmt::format("{} {} {} {} {} {} {} {}", entry.slice_name(),
                     entry.spec().SerializeAsString(), gateway.name(), gateway.site(),
                     gateway.machine(), entry.spec().has_vxlan() ? 0 : gateway.network_namespace(),
                     entry.spec().has_vxlan() ? 0 : gateway.network_namespace_cookie(),
                     make_file_key(entry));
}

void merge_entry(Entries& entries, const Entry& entry) {
  Entry& merged = entries.try_emplace(make_entry_key(entry), entry).first->second;
  merged.set_needs_force(merged.needs_force() || entry.needs_force());
  // See describe_removal().
  if (entry.gateway().address() != 0) {
    merged.mutable_gateway()->set_address(entry.gateway().address());
  }
}

Entries read_entries(const StoreCache& store, const std::string& key) {
  Entries entries;
  if (const RecordPointer record = store.find_record(key)) {
    for (const Entry& entry : record->reservation().entries()) {
      merge_entry(entries, entry);
    }
  }
  return entries;
}

void write_entries(Step& step, const std::string& key, const Entries& entries) {
  proto::ReservationRecord record;
  for (const auto& [entry_key, entry] : entries) {
    *record.add_entries() = entry;
  }
  const RecordPointer stored = step.store.find_record(key);
  if (record.SerializeAsString() == (stored ? stored->reservation().SerializeAsString() : "")) {
    return;
  }
  if (entries.empty()) {
    step.erase_record(key);
  } else {
    *step.edit_record(key).mutable_reservation() = std::move(record);
  }
}

Entry build_entry(const proto::AttachmentSpec& spec, const proto::Hello& gateway, SliceId slice_id,
                  const std::string& full_name, double unix_time_s) {
  Entry entry;
  entry.set_slice_name(get_slice_name(full_name));
  entry.set_slice_id(slice_id);
  entry.set_attachment_name(full_name.substr(full_name.find('/') + 1));
  *entry.mutable_spec() = extract_claimed_fields(spec, gateway.name());
  *entry.mutable_gateway() = extract_scope_fields(gateway, entry.spec());
  entry.set_reserved_at_s(unix_time_s);
  return entry;
}

// One for each gateway that `spec` allows.
std::vector<Entry> build_entries(const ClusterState& state, const proto::AttachmentSpec& spec,
                                 SliceId slice_id, const std::string& slice_name,
                                 double unix_time_s = 0) {
  std::vector<Entry> entries;
  for (const std::string& name : list_allowed_gateways(state.store, spec)) {
    if (const proto::Hello& gateway = get_latest_identity(state, name); !gateway.name().empty()) {
      entries.push_back(
          build_entry(spec, gateway, slice_id, slice_name + "/" + spec.name(), unix_time_s));
    }
  }
  return entries;
}

// Adds the addresses of attachment `id` of `slice`, unless their keys are in `kept_keys`.
void add_former_addresses(const Step& step, const proto::SliceRecord& slice, EndpointId id,
                          const std::set<std::string>& kept_keys, Entries& entries) {
  const auto add_entries = [&](const proto::AttachmentSpec& spec, const std::string& slice_name) {
    for (const Entry& entry :
         build_entries(step.state, spec, slice.id(), slice_name, step.unix_time_s)) {
      if (!kept_keys.contains(make_entry_key(entry))) {
        merge_entry(entries, entry);
      }
    }
  };
  if (const proto::AttachmentRecord* stored = step.store.find_attachment(id)) {
    add_entries(stored->update().spec(), stored->slice_name());
  }
  for (const auto& [gateway, status] : list_attachment_reports(step.state, slice.id(), id)) {
    // A reported socket path has the name of its own gateway in place of the placeholder.
    proto::AttachmentSpec spec = status->spec();
    spec.clear_gateways();
    spec.clear_site();
    if (!step.store.is_current(status->version())) {
      add_entries(spec, status->slice_name());
    }
    if (!status->real_socket_path().empty() &&
        std::ranges::none_of(
            build_entries(step.state, spec, slice.id(), status->slice_name()),
            [&](const Entry& entry) { return kept_keys.contains(make_entry_key(entry)); })) {
      spec.mutable_stream()->set_listen("unix:" + status->real_socket_path());
      add_entries(spec, status->slice_name());
    }
  }
}

// The reservations that may exclude one of `requested_claims`. After a restore, they include the
// stored addresses that a lost write has replaced.
std::vector<Entry> find_candidate_entries(const ClusterState& state,
                                          const std::vector<HeldClaim>& requested_claims) {
  const StoreIndexes& indexes = state.store.get_indexes();
  std::vector<Entry> entries;
  for (const std::string& claim_key : collect_lookup_keys(state, requested_claims)) {
    for (const auto& [key, index] : indexes.reservations_by_claim_key.get_values(claim_key)) {
      entries.push_back(state.store.find_record(key)->reservation().entries(index));
    }
    for (const EndpointId id : indexes.attachments_by_claim_key.get_values(claim_key)) {
      if (const proto::AttachmentRecord& stored = *state.store.find_attachment(id);
          is_superseded(state, stored)) {
        std::ranges::move(build_entries(state, stored.update().spec(), stored.update().slice_id(),
                                        stored.slice_name()),
                          std::back_inserter(entries));
      }
    }
  }
  return entries;
}

std::string describe_address(const proto::AttachmentSpec& spec) {
  if (spec.has_tap()) {
    return "TAP device " + spec.tap().name();
  }
  if (spec.has_stream()) {
    return "socket " + spec.stream().listen();
  }
  const proto::VxlanAttachment& vxlan = spec.vxlan();
  return fmt::format("VNI {} with remote {}", vxlan.vni(), vxlan.remote()) +
         (vxlan.floating_interface().empty() ? "" : " on floating address " + vxlan.listen());
}

// The path of the field of `requested` that `entry` excludes if `gateway` is its scope.
std::optional<std::string> find_reserved_field(const ClusterState& state,
                                               const HeldClaim& requested, const Entry& entry,
                                               const proto::Hello& gateway, ClaimScope min_scope) {
  std::optional<HeldClaim> held = build_claim(entry.spec(), gateway, entry.slice_id(), "");
  if (!held || find_common_scope(*requested.gateway, gateway) < min_scope) {
    return std::nullopt;
  }
  // Tenants share a fixed or anycast listen address and its port, so those are not reserved.
  if (std::optional<VxlanConfig>& vxlan = held->claim.vxlan) {
    vxlan->local =
        Address::from_parts(vxlan->floating_interface.empty() ? 0 : vxlan->local.get_ip(), 0);
    vxlan->is_anycast = false;
  }
  const std::optional<std::string> conflict = describe_conflict(state, requested, *std::move(held));
  return conflict ? std::optional(conflict->substr(0, conflict->find(':'))) : std::nullopt;
}

// For each slice name, the gateways that may still serve an address that the slice has given up.
Index<std::string, std::string> index_unconfirmed_gateways(const ClusterState& state) {
  Index<std::string, std::string> gateways;
  for (const std::string& name : list_gateways(state.store)) {
    for (const PendingRelease& release : state.store.find_switch(name)->pending_releases()) {
      if (!is_released(state, get_latest_identity(state, name), release)) {
        gateways.update(get_slice_name(release.full_name()), name, true);
      }
    }
  }
  return gateways;
}

// For an entry with `needs_force`. Only that of a replaced process has its tunnel address.
std::string describe_removal(const Entry& entry) {
  return entry.gateway().address() != 0 ? "replaced" : "deleted";
}

// A paused process keeps its tunnel socket, so a successor that has bound the same address in the
// same network namespace proves that `former` has exited. Nothing else does.
bool proves_exit(const proto::Hello& successor, const proto::Hello& former) {
  return successor.machine() == former.machine() && successor.address() == former.address() &&
         successor.network_namespace() == former.network_namespace() &&
         (successor.listen_address() == former.listen_address() || former.listen_address() == 0);
}

// The absolute path of the Unix socket of `spec` at `gateway`, or empty.
std::string get_socket_path(const proto::AttachmentSpec& spec, const proto::Hello& gateway) {
  const std::optional<HeldClaim> held = build_claim(spec, gateway, 0, "");
  return held && held->claim.stream ? held->claim.stream->unix_path : "";
}

// Whether a lost write gave the reported attachment its address at `gateway`, and no later write
// has accounted for it.
bool is_claim_unrecorded(const StoreCache& store, const proto::AttachmentStatus& status,
                         const proto::Hello& gateway) {
  const proto::AttachmentRecord* stored = store.find_attachment(status.attachment_id());
  return !status.slice_name().empty() && !store.is_lossless_since(status.version()) &&
         !has_all_endpoints(store, status.slice_id()) &&
         (stored != nullptr
              ? stored->update().version() < status.version() &&
                    !(is_gateway_allowed(stored->update().spec(), gateway) &&
                      have_same_claim(stored->update().spec(), status.spec(), gateway.name()))
              : !is_deleted(store, status.slice_id(), status.attachment_id()));
}

// Whether the former process of `requested` may only seem to share the network namespace of
// `latest`, which has got its inode number after `entry` was written.
bool may_have_reused_inode(const HeldClaim& requested, const Entry& entry,
                           const proto::Hello& latest) {
  return requested.former_claim != nullptr &&
         requested.former_claim->gateway->network_namespace_cookie() == 0 &&
         latest.network_namespace() != entry.gateway().network_namespace() &&
         find_common_scope(*requested.gateway, latest) == ClaimScope::kNetworkNamespace;
}

// Whatever the sites of the two. A name alone does not show that, because two sites may use it.
bool is_same_machine(const proto::Hello& former, const proto::Hello& gateway) {
  const uint32_t ip_address = Address{former.address()}.get_ip();
  const uint64_t cookie = former.network_namespace_cookie();
  return former.machine() == gateway.machine() &&
         ((ip_address != 0 && ip_address == Address{gateway.address()}.get_ip()) ||
          (cookie != 0 && cookie == gateway.network_namespace_cookie()));
}

bool have_same_mounts(const proto::Hello& first, const proto::Hello& second) {
  return first.mount_table().SerializeAsString() == second.mount_table().SerializeAsString();
}

// Whether two mount points that had different devices in `former` have the same one in `successor`.
// No renumbering of devices does that.
bool joins_devices(const proto::MountTable& former, const proto::MountTable& successor) {
  const auto get_device = [](std::string_view source) {
    return source.substr(0, source.find('/'));
  };
  std::map<std::string_view, std::string_view> devices_by_mount_point;
  for (const proto::MountTable::Mount& mount : former.mounts()) {
    devices_by_mount_point[mount.mount_point()] = get_device(mount.source());
  }
  std::map<std::string_view, std::string_view> former_devices;
  return std::ranges::any_of(successor.mounts(), [&](const proto::MountTable::Mount& mount) {
    const std::string_view* device = find_value(devices_by_mount_point, mount.mount_point());
    return device != nullptr &&
           former_devices.try_emplace(get_device(mount.source()), *device).first->second != *device;
  });
}

// The loss of the gateway role reserves each address in the scope of the last process that had it.
// Whether `entries` of a gateway have the address of `update`, and only on the machine of
// `successor`.
bool is_reserved_only_on_machine(const Entries& entries, const proto::AttachmentUpdate& update,
                                 const proto::Hello& successor) {
  bool is_reserved = false;
  for (const Entry& entry : entries | std::views::values) {
    if (entry.slice_id() != update.slice_id() ||
        !have_same_claim(entry.spec(), update.spec(), successor.name())) {
      continue;
    }
    if (entry.gateway().machine() != successor.machine() ||
        entry.gateway().site() != successor.site()) {
      return false;
    }
    is_reserved = true;
  }
  return is_reserved;
}

absl::Status check_reserved_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                   const proto::AttachmentSpec& spec,
                                   const std::vector<HeldClaim>& requested_claims) {
  for (const Entry& entry : find_candidate_entries(state, requested_claims)) {
    if (entry.slice_id() == slice.id()) {
      continue;
    }
    const bool has_same_name = entry.slice_name() == slice.spec().name();
    // A restart of the gateway may have changed its network namespace and its mounts.
    const proto::Hello& latest = get_latest_identity(state, entry.gateway().name());
    for (HeldClaim requested : requested_claims) {
      const ClaimScope min_scope =
          has_stored_address(state.store, slice, spec, requested.gateway->site())
              ? ClaimScope::kSite
              : ClaimScope::kCluster;
      proto::Hello former = entry.gateway();
      if (!spec.has_vxlan() && is_same_machine(former, *requested.gateway)) {
        former.set_site(requested.gateway->site());
      }
      // See kMaxFormerScopeCount.
      if (former.machine().empty()) {
        former.set_machine(requested.gateway->machine());
      }
      for (const proto::Hello* gateway : {&std::as_const(former), &latest}) {
        if (gateway == &latest && may_have_reused_inode(requested, entry, latest)) {
          requested.former_claim = nullptr;
        }
        if (const auto path = find_reserved_field(state, requested, entry, *gateway, min_scope)) {
          return absl::FailedPreconditionError(fmt::format(
              "{0}: {1} is reserved for {5}slice {2}, because attachment {2}/{3} had "
              "it at gateway {4}; once that tenant can no longer send to it{6}, run "
              "`zinnia release {2}`",
              *path, describe_address(entry.spec()), entry.slice_name(), entry.attachment_name(),
              entry.gateway().name(), has_same_name ? "a former " : "",
              has_same_name ? ", or if this slice has the same tenant" : ""));
        }
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_reservations(const ClusterState& state, const proto::SliceRecord& slice,
                                const proto::AttachmentSpec& spec,
                                const std::vector<std::string>& gateways) {
  return check_reserved_claims(
      state, slice, spec,
      build_requested_claims(state, spec, slice.id(), gateways, /*is_new=*/true));
}

absl::Status check_relocation(const ClusterState& state, const proto::Hello& successor) {
  const std::string& name = successor.name();
  const proto::Hello& former = get_latest_identity(state, name);
  // A lost write has admitted a process with a lost registration, and the stored claims are older.
  if (!successor.gateway() || former.name().empty() ||
      successor.incarnation() == former.incarnation() ||
      has_lost_registration(state.store, successor)) {
    return absl::OkStatus();
  }
  const bool keeps_scope =
      former.gateway() && proves_exit(successor, former) && successor.site() == former.site() &&
      successor.network_namespace_cookie() == former.network_namespace_cookie() &&
      successor.working_directory() == former.working_directory();
  if (keeps_scope && have_same_mounts(successor, former)) {
    return check_socket_files(state, successor);
  }
  const bool may_be_renumbered =
      keeps_scope && !joins_devices(former.mount_table(), successor.mount_table());
  const Entries former_entries =
      former.gateway()
          ? Entries()
          : read_entries(state.store, make_key(kReservationPrefix, make_key(kSwitchPrefix, name)));
  for (const proto::StoreRecord* record : state.store.list_records(kAttachmentPrefix)) {
    const proto::AttachmentRecord& attachment = record->attachment();
    const proto::AttachmentUpdate& update = attachment.update();
    const proto::AttachmentSpec& spec = update.spec();
    if (!is_claim_granted(update, successor)) {
      continue;
    }
    const proto::SliceRecord* slice = state.store.find_slice(attachment.slice_name());
    const std::optional<HeldClaim> former_claim = build_claim(spec, former, update.slice_id(), "");
    std::optional<HeldClaim> claim = build_claim(spec, successor, update.slice_id(), "");
    if (slice == nullptr || !claim.has_value() || !former_claim.has_value() ||
        (may_be_renumbered && may_be_same_file(claim->socket_file, former_claim->socket_file))) {
      continue;
    }
    claim->is_new = !is_reserved_only_on_machine(former_entries, update, successor);
    // A process that was no gateway has passed no check.
    claim->former_claim = former.gateway() ? &*former_claim : nullptr;
    absl::Status status = check_reserved_claims(state, *slice, spec, {*claim});
    // The scope of a VNI is the cluster, and a shared listen address carries no tenant's frames to
    // another.
    if (status.ok() && !spec.has_vxlan()) {
      status = check_held_claims(state, *slice, spec, {*claim});
    }
    claim->former_claim = &*former_claim;
    status.Update(check_relocated_claim(state, *slice, spec, *claim));
    if (!status.ok()) {
      return absl::FailedPreconditionError(
          fmt::format("gateway {} cannot serve attachment {}/{} on machine {}: {}", name,
                      attachment.slice_name(), spec.name(), successor.machine(),
                      std::string(status.message())));
    }
  }
  return check_socket_files(state, successor);
}

std::vector<std::string> list_new_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                         EndpointId id, const proto::AttachmentSpec& spec) {
  const proto::AttachmentRecord* stored = state.store.find_attachment(id);
  // No later check covers a named gateway, so a former `site` grants only the addresses that its
  // gateways have opened or may open.
  const auto list_ungranted_claims = [&](const proto::AttachmentSpec& former) {
    std::vector<std::string> names = subtract_claims(state.store, spec, former);
    if (former.site().empty() || !spec.site().empty() || spec.has_vxlan()) {
      return names;
    }
    for (const std::string& name : list_named_gateways(spec)) {
      const proto::Hello& gateway = state.get_identity(name);
      if (std::ranges::count(names, name) == 0 &&
          !(stored != nullptr && is_claim_granted(stored->update(), gateway)) &&
          !may_open_address(state, slice, former, gateway)) {
        names.push_back(name);
      }
    }
    return names;
  };
  std::vector<std::string> gateways = stored != nullptr
                                          ? list_ungranted_claims(stored->update().spec())
                                          : list_allowed_gateways(state.store, spec);
  for (const AttachmentReport& report : list_attachment_reports(state, slice.id(), id)) {
    if (!state.store.is_current(report.status->version())) {
      const std::vector<std::string> unreported = list_ungranted_claims(report.status->spec());
      std::erase_if(gateways,
                    [&](const auto& name) { return std::ranges::count(unreported, name) == 0; });
    }
  }
  return gateways;
}

void update_reservations(Step& step, const proto::SliceRecord& running,
                         const proto::SliceSpec& next) {
  const std::string key = make_key(kReservationPrefix, make_key(kSlicePrefix, next.name()));
  Entries entries = read_entries(step.store, key);
  std::set<std::string> kept_keys;
  for (const proto::AttachmentSpec& spec : next.attachments()) {
    for (const Entry& entry : build_entries(step.state, spec, running.id(), next.name())) {
      kept_keys.insert(make_entry_key(entry));
    }
  }
  if (std::erase_if(entries, [&](const auto& item) { return kept_keys.contains(item.first); }) !=
      0) {
    step.events.push_back(
        fmt::format("slice {} takes addresses that were reserved for it", next.name()));
  }
  for (const proto::SliceRecord* slice : {step.store.find_slice(next.name()), &running}) {
    for (int index = 0; slice != nullptr && index < slice->attachment_ids_size(); ++index) {
      add_former_addresses(step, *slice, slice->attachment_ids(index), kept_keys, entries);
    }
  }
  write_entries(step, key, entries);
}

void reserve_gateway_addresses(Step& step, const proto::SwitchRecord& gateway) {
  const proto::Hello& identity = get_latest_identity(step.state, gateway.identity().name());
  // One record for all slices keeps the transaction within the store's operation limit.
  const std::string key = make_key(kReservationPrefix, make_key(kSwitchPrefix, identity.name()));
  Entries entries = read_entries(step.store, key);
  const auto add_entry = [&](const proto::AttachmentSpec& spec, SliceId slice_id,
                             const std::string& full_name) {
    Entry entry = build_entry(spec, identity, slice_id, full_name, step.unix_time_s);
    entry.set_needs_force(true);
    merge_entry(entries, entry);
  };
  for (const PendingRelease& release : gateway.pending_releases()) {
    if (!is_released(step.state, identity, release)) {
      add_entry(release.spec(), release.slice_id(), release.full_name());
    }
  }
  for (const EndpointId id : step.store.get_indexes().movable_attachment_ids) {
    const proto::AttachmentRecord& attachment = *step.store.find_attachment(id);
    if (const proto::AttachmentUpdate& update = attachment.update();
        identity.gateway() && update.spec().site() == identity.site()) {
      add_entry(update.spec(), update.slice_id(), get_full_name(attachment));
    }
  }
  write_entries(step, key, entries);
}

void reserve_former_scope(Step& step, const proto::Hello& successor) {
  const std::string& name = successor.name();
  const proto::Hello& former = get_latest_identity(step.state, name);
  // A former process that resumes needs no connection to serve its ports.
  const bool may_be_paused = !proves_exit(successor, former);
  const bool changes_site = former.site() != successor.site();
  if (!former.gateway() || !(may_be_paused || changes_site || !successor.gateway() ||
                             !have_same_mounts(former, successor) ||
                             former.working_directory() != successor.working_directory())) {
    return;
  }
  const std::string key = make_key(kReservationPrefix, make_key(kSwitchPrefix, name));
  Entries entries = read_entries(step.store, key);
  // The scope of a VXLAN address is the cluster, so one entry covers every machine.
  const auto make_address_key = [](const Entry& entry) {
    return std::tuple(entry.slice_name(), entry.spec().SerializeAsString(),
                      entry.spec().has_vxlan() ? "" : entry.gateway().site());
  };
  using AddressKey = decltype(make_address_key(Entry()));
  std::map<AddressKey, size_t> scope_counts;
  std::map<AddressKey, std::set<std::string>> file_keys;
  std::map<AddressKey, const Entry*> pattern_bases;
  for (const auto& [entry_key, entry] : entries) {
    if (const Entry*& base = pattern_bases[make_address_key(entry)];
        base == nullptr || make_pattern_base_key(entry) > make_pattern_base_key(*base)) {
      base = &entry;
    }
    scope_counts[make_address_key(entry)] += entry.needs_force() ? 1 : 0;
    file_keys[make_address_key(entry)].insert(make_file_key(entry));
  }
  const auto add_entry = [&](const proto::AttachmentSpec& spec, SliceId slice_id,
                             const std::string& full_name) {
    Entry entry = build_entry(spec, former, slice_id, full_name, step.unix_time_s);
    const std::string path = get_socket_path(spec, former);
    const bool changes_path = path != get_socket_path(spec, successor);
    if (changes_path) {
      entry.mutable_spec()->mutable_stream()->set_listen("unix:" + path);
    }
    entry.set_needs_force(may_be_paused);
    entry.mutable_gateway()->set_address(may_be_paused ? former.address() : 0);
    const size_t scope_count = may_be_paused ? scope_counts[make_address_key(entry)]++ : 0;
    if (scope_count >= kMaxFormerScopeCount) {
      entry.mutable_gateway()->clear_machine();
      entry.mutable_gateway()->clear_network_namespace();
      entry.mutable_gateway()->clear_network_namespace_cookie();
    }
    if (const std::set<std::string>& keys = file_keys[make_address_key(entry)];
        keys.size() >= kMaxFormerScopeCount && !keys.contains(make_file_key(entry)) &&
        entry.gateway().has_mount_table()) {
      const std::string pattern =
          build_source_pattern(get_source_directory(entry),
                               get_source_directory(*pattern_bases.at(make_address_key(entry))));
      entry.mutable_gateway()->mutable_mount_table()->mutable_mounts(0)->set_source(pattern);
    }
    const bool changes_file =
        !may_be_same_file(get_socket_file(spec, former), get_socket_file(spec, successor));
    if (may_be_paused ? !spec.has_vxlan() || scope_count == 0
                      : changes_path || changes_file || !successor.gateway() ||
                            (changes_site && !spec.site().empty())) {
      merge_entry(entries, entry);
    }
  };
  for (const PendingRelease& release : step.store.find_switch(name)->pending_releases()) {
    if (!is_released(step.state, former, release)) {
      add_entry(release.spec(), release.slice_id(), release.full_name());
    }
  }
  for (const proto::StoreRecord* record : step.store.list_records(kAttachmentPrefix)) {
    if (const proto::AttachmentUpdate& update = record->attachment().update();
        std::ranges::count(list_allowed_gateways(step.store, update.spec()), name) != 0) {
      add_entry(update.spec(), update.slice_id(), get_full_name(record->attachment()));
    }
  }
  write_entries(step, key, entries);
}

void reserve_reported_addresses(Step& step, const std::string& gateway) {
  const proto::SwitchRecord* record = step.store.find_switch(gateway);
  std::map<std::string, Entries> entries_by_key;
  for (const IncarnationId& incarnation : step.state.observations.get_incarnations(gateway)) {
    const Session& session = *step.state.observations.find_session(incarnation);
    // The operator may have released these addresses since the confirmation.
    if ((record != nullptr && record->identity().incarnation() == incarnation &&
         is_switch_confirmed(step.store, *record)) ||
        is_from_other_store(step.state, session)) {
      continue;
    }
    const auto add_status = [&](const proto::AttachmentStatus& status) {
      if (!is_claim_unrecorded(step.store, status, session.identity)) {
        return;
      }
      const std::string key =
          make_key(kReservationPrefix, make_key(kSlicePrefix, status.slice_name()));
      if (!entries_by_key.contains(key)) {
        entries_by_key[key] = read_entries(step.store, key);
      }
      merge_entry(entries_by_key[key],
                  build_entry(status.spec(), session.identity, status.slice_id(),
                              status.slice_name() + "/" + status.spec().name(), step.unix_time_s));
    };
    std::ranges::for_each(session.attachments | std::views::values, add_status);
    // A restarted gateway repeats those of its predecessors.
    if (record == nullptr || !is_address_history_read(step.store, *record, session.identity)) {
      std::ranges::for_each(session.former_attachments, add_status);
    }
  }
  for (const auto& [key, entries] : entries_by_key) {
    if (step.writes.size() < kMaxRecordsPerTransaction) {
      const size_t write_count = step.writes.size();
      write_entries(step, key, entries);
      // A concurrent `apply` or deletion of the slice accounts for its addresses itself.
      if (step.writes.size() != write_count) {
        step.require_unchanged(make_key(kSlicePrefix, entries.begin()->second.slice_name()));
      }
    }
  }
}

absl::StatusOr<uint32_t> release_reservations(Step& step, const proto::ReleaseRequest& request) {
  const std::string& name = request.slice();
  if (name == kUnknownSliceName) {
    return release_unknown_addresses(step);
  }
  // An outdated slice keeps its own reservations, but its `apply` may need those of a former one.
  const proto::SliceRecord* slice = step.store.find_slice(name);
  const bool is_outdated = slice != nullptr && is_slice_outdated(step.state, *slice);
  const Index<std::string, std::string> unconfirmed = index_unconfirmed_gateways(step.state);
  if (const std::set<std::string>& gateways = unconfirmed.get_values(name); !gateways.empty()) {
    return absl::AbortedError(fmt::format(
        "gateway {0} has not confirmed that it holds no frame of slice {1}; it does so once it is "
        "connected and its output has left the machine. If it is permanently lost, run `zinnia "
        "delete "
        "switch {0}` and `zinnia release --force {1}`",
        *gateways.begin(), name));
  }
  Entries released;
  for (const std::string& key : step.store.get_indexes().reservations_by_slice.get_values(name)) {
    Entries remaining;
    for (const Entry& entry : step.store.find_record(key)->reservation().entries()) {
      const bool is_kept =
          entry.slice_name() != name || (is_outdated && entry.slice_id() == slice->id());
      merge_entry(is_kept ? remaining : released, entry);
    }
    write_entries(step, key, remaining);
  }
  if (is_outdated && released.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("slice {} cannot release its addresses yet: {}", name, kOutdatedSliceMessage));
  }
  for (const auto& [entry_key, entry] : released) {
    if (entry.needs_force() && !request.force()) {
      return absl::FailedPreconditionError(fmt::format(
          "gateway {0} was {3}, and machine {1} may still hold frames of slice {2}; once that "
          "machine is off or has rebooted, or the former process has exited and its output has "
          "left, run `zinnia release --force {2}`",
          entry.gateway().name(), entry.gateway().machine(), name, describe_removal(entry)));
    }
    // The former tenant may have sent until now.
    begin_release_quarantine(step, entry);
    step.events.push_back(fmt::format(
        "slice {} releases {} at {}gateway {}", name, describe_address(entry.spec()),
        entry.needs_force() ? describe_removal(entry) + " " : "", entry.gateway().name()));
  }
  return released.size();
}

ViewBuilder<proto::ReservationList> scan_reservations(const ClusterState& state) {
  // Several records may hold one entry.
  using Views = std::map<std::string, proto::ReservationView>;
  const auto add_record = [](Views& views, const proto::StoreRecord& record) {
    for (const Entry& entry : record.reservation().entries()) {
      proto::ReservationView& view = views[make_entry_key(entry)];
      if (view.slice().empty()) {
        view.set_slice(entry.slice_name());
        view.set_attachment(entry.attachment_name());
        view.set_address(describe_address(entry.spec()));
        view.set_gateway(entry.gateway().name());
        view.set_reserved_at_s(entry.reserved_at_s());
      }
      if (entry.needs_force()) {
        view.set_blocker("the gateway was " + describe_removal(entry));
      }
    }
  };
  return [&state,
          builder = scan_records<Views>(state.store, kReservationPrefix,
                                        add_record)]() -> std::optional<proto::ReservationList> {
    std::optional<Views> views = builder();
    if (!views) {
      return std::nullopt;
    }
    const Index<std::string, std::string> unconfirmed = index_unconfirmed_gateways(state);
    proto::ReservationList list;
    if (are_unknown_addresses_reserved(state)) {
      proto::ReservationView& view = *list.add_reservations();
      view.set_slice(kUnknownSliceName);
      view.set_address("any address since the backup");
    }
    for (auto& [key, view] : *views) {
      if (unconfirmed.get_values(view.slice()).contains(view.gateway())) {
        view.set_blocker("the gateway has not confirmed");
      }
      *list.add_reservations() = std::move(view);
    }
    return list;
  };
}

bool may_open_address(const ClusterState& state, const proto::SliceRecord& slice,
                      const proto::AttachmentSpec& spec, const proto::Hello& standby) {
  const bool is_in_active_site = standby.site() == state.get_identity(spec.gateway()).site();
  // The `apply` and check_relocation() have checked the reservations at named gateways, and those
  // of the whole cluster.
  return check_claims(state, slice, spec, {standby.name()},
                      is_in_active_site ? ClaimScope::kMachine : ClaimScope::kSite)
             .ok() &&
         (spec.site().empty() || spec.has_vxlan() || standby.name() == spec.gateway() ||
          (check_reservations(state, slice, spec, {standby.name()}).ok() &&
           !has_unknown_scope(state, slice.id(), spec, standby.name())));
}

}  // namespace zinnia::reconciler
