#include "reconciler/restore/slice_adoption.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/replicas/majority_reports.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/restore/map_adoption.h"
#include "reconciler/slices/program_updates.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"
#include "spec/link_end.h"

namespace zinnia::reconciler {
namespace {

using PlacementMap = std::map<EndpointId, const proto::Placement*>;
using VSwitchEntry = proto::SliceRecord::VSwitch;

// Bounds the size of each placement message.
constexpr int kMaxOutlinePoolEntryCount = 32;

struct ReportedSlice {
  PlacementMap placements;
  std::vector<const proto::AttachmentStatus*> attachments;
};

// Returns what the switches hold under `name` from earlier store generations.
std::map<SliceId, ReportedSlice> list_reported_slices(const ClusterState& state,
                                                      const std::string& name) {
  const StoreCache& store = state.store;
  std::map<SliceId, ReportedSlice> slices;
  for (const auto& [incarnation, id] : state.observations.get_slice_reports(name)) {
    const Session& session = *state.observations.find_session(incarnation);
    if (const proto::Placement* placement = find_value(session.placements, id);
        placement != nullptr && session.vswitches.contains(id) &&
        !is_confirmed(store, *placement) && !is_deleted(store, placement->slice_id(), id)) {
      const proto::Placement*& newest = slices[placement->slice_id()].placements[id];
      if (newest == nullptr ||
          std::pair(newest->version(), newest->outline().slice_generation()) <
              std::pair(placement->version(), placement->outline().slice_generation())) {
        newest = placement;
      }
    }
    if (const proto::AttachmentStatus* status = find_value(session.attachments, id);
        status != nullptr && !store.is_current(status->version()) &&
        !is_deleted(store, status->slice_id(), id)) {
      slices[status->slice_id()].attachments.push_back(status);
    }
  }
  return slices;
}

bool are_switches_reconnecting(const Step& step) {
  return std::ranges::any_of(step.state.observations.get_sessions(), [&](const auto& entry) {
    return entry.second.identity.name().empty() &&
           step.now < entry.second.last_heard + kReconnectTimeout;
  });
}

bool is_ahead(const proto::Placement& reported, const proto::SliceRecord& stored) {
  const proto::VSwitchMetadata& outline = reported.outline();
  const VSwitchEntry& entry = get_vswitch_entry(stored, reported.vswitch_id());
  return outline.slice_generation() > stored.generation() ||
         (entry.id() == 0 ? outline.slice_generation() == 0
                          : outline.config().version() > entry.config().version());
}

const std::string& get_name(const VSwitchEntry& entry) { return entry.config().name(); }

// Replaces any other vswitch of that name.
VSwitchEntry& assign_vswitch_id(proto::SliceRecord& slice, const std::string& name, EndpointId id) {
  auto& entries = *slice.mutable_vswitches();
  const auto found = std::ranges::find(entries, name, get_name);
  VSwitchEntry& entry = found != entries.end() ? *found : *entries.Add();
  if (entry.id() != id) {
    entry.Clear();
    entry.set_id(id);
    entry.mutable_config()->set_name(name);
  }
  return entry;
}

void assign_attachment_id(proto::SliceRecord& slice, const std::string& name, EndpointId id) {
  auto& specs = *slice.mutable_spec()->mutable_attachments();
  auto& ids = *slice.mutable_attachment_ids();
  const auto named_index = static_cast<int>(
      std::ranges::find(specs, name, &proto::AttachmentSpec::name) - specs.begin());
  const auto id_index = static_cast<int>(std::ranges::find(ids, id) - ids.begin());
  if (id_index < ids.size()) {
    // A TAP attachment keeps its ID when it is renamed, also to the name of another attachment.
    if (named_index < specs.size()) {
      specs[named_index].set_name(std::string(specs[id_index].name()));
    }
    specs[id_index].set_name(name);
  } else if (named_index < specs.size()) {
    ids[named_index] = id;
  } else {
    specs.Add()->set_name(name);
    ids.Add(id);
  }
}

void remove_links(const std::string& endpoint_name, proto::SliceRecord& slice) {
  const auto is_own_end = [&](const std::string& text) {
    return parse_link_end(text).value_or(LinkEnd{}).endpoint == endpoint_name;
  };
  for (int index = slice.link_ids_size() - 1; index >= 0; --index) {
    if (const proto::LinkSpec& link = slice.spec().links(index);
        is_own_end(link.from()) || is_own_end(link.to())) {
      slice.mutable_spec()->mutable_links()->DeleteSubrange(index, 1);
      slice.mutable_link_ids()->ExtractSubrange(index, 1, nullptr);
    }
  }
}

// A switch never accepts the ID of a deleted endpoint again.
void remove_unlisted_endpoints(const proto::VSwitchMetadata& outline, proto::SliceRecord& slice) {
  for (int index = slice.vswitches_size() - 1; index >= 0; --index) {
    if (std::ranges::count(outline.vswitch_ids(), slice.vswitches(index).id()) == 0) {
      remove_links(get_name(slice.vswitches(index)), slice);
      slice.mutable_vswitches()->DeleteSubrange(index, 1);
    }
  }
  for (int index = slice.attachment_ids_size() - 1; index >= 0; --index) {
    if (std::ranges::count(outline.attachment_ids(), slice.attachment_ids(index)) == 0) {
      remove_links(slice.spec().attachments(index).name(), slice);
      slice.mutable_spec()->mutable_attachments()->DeleteSubrange(index, 1);
      slice.mutable_attachment_ids()->ExtractSubrange(index, 1, nullptr);
    }
  }
}

// `reported` replaces whatever contradicts it in `slice`.
void merge_outline(const proto::Placement& reported, proto::SliceRecord& slice) {
  const proto::VSwitchMetadata& outline = reported.outline();
  const proto::VSwitchConfig& config = outline.config();
  if (outline.slice_generation() > slice.generation()) {
    slice.set_generation(outline.slice_generation());
    remove_unlisted_endpoints(outline, slice);
  }
  const auto& shards = outline.shards().members();
  VSwitchEntry& entry = assign_vswitch_id(
      slice, config.name(), shards.empty() ? reported.vswitch_id() : shards[0].endpoint_id());
  if (entry.config().version() <= config.version() &&
      entry.shards().version() < outline.shards().version()) {
    *entry.mutable_shards() = outline.shards();
  }
  if (entry.former_shards().version() < outline.former_shards().version()) {
    *entry.mutable_former_shards() = outline.former_shards();
  }
  if (entry.config().version() < config.version()) {
    if (!outline.has_shards()) {
      entry.clear_shards();
    }
    *entry.mutable_config() = config;
  }
  remove_links(config.name(), slice);
  for (int index = 0; index < std::min(config.ports_size(), outline.peer_names_size()); ++index) {
    const proto::Port& port = config.ports(index);
    const absl::StatusOr<LinkEnd> peer = parse_link_end(outline.peer_names(index));
    if (!peer.ok()) {
      continue;
    }
    if (peer->is_attachment()) {
      assign_attachment_id(slice, peer->endpoint, port.peer_id());
    } else {
      assign_vswitch_id(slice, peer->endpoint, port.peer_id());
    }
    proto::LinkSpec& link = *slice.mutable_spec()->add_links();
    link.set_from(format_link_end({config.name(), port.name()}));
    link.set_to(outline.peer_names(index));
    slice.add_link_ids(port.link_id());
  }
}

void merge_reports(const ReportedSlice& reported, RunningSlice& running) {
  proto::SliceRecord& slice = running.record;
  std::multimap<uint64_t, const proto::Placement*> placements_by_generation;
  for (const auto& [id, placement] : reported.placements) {
    if (is_ahead(*placement, slice)) {
      running.placements[id] = placement;
      placements_by_generation.emplace(placement->outline().slice_generation(), placement);
    }
  }
  std::set<EndpointId> vswitch_ids;
  for (const auto& [generation, placement] : placements_by_generation) {
    merge_outline(*placement, slice);
    // Only the reported shard maps show whether the backup's split or merge still runs.
    slice.clear_resharding_move_id();
    const auto& listed_ids = placement->outline().vswitch_ids();
    vswitch_ids = {listed_ids.begin(), listed_ids.end()};
  }
  for (const proto::AttachmentStatus* status : reported.attachments) {
    slice.set_generation(std::max(slice.generation(), status->slice_generation()));
  }
  for (const proto::AttachmentStatus* status : reported.attachments) {
    if (status->slice_generation() == slice.generation() && status->link().peer_id() != 0) {
      vswitch_ids.insert(status->link().peer_id());
    }
  }
  for (const EndpointId id : list_shard_ids(slice)) {
    vswitch_ids.erase(id);
  }
  running.has_unnamed_vswitch = !vswitch_ids.empty();
}

// Whether a switch reports a vswitch of `slice`, or has done so in this store generation.
bool has_running_vswitch(const ClusterState& state, const proto::SliceRecord& slice) {
  return std::ranges::any_of(list_shard_ids(slice), [&](EndpointId id) {
    return is_confirmed(state.store, state.store.find_vswitch(id)->placement()) ||
           !state.observations.get_reporting_switches(id).empty();
  });
}

// Whether a replica of vswitch `id` reports the latest generation of the slice. Without a majority,
// a gateway must attest that generation. The placement stays unconfirmed.
bool has_latest_outline(const Step& step, const RunningSlice& running, EndpointId id) {
  const auto* reported = find_value(running.placements, id);
  return reported != nullptr &&
         (*reported)->outline().slice_generation() == running.record.generation() &&
         has_reported_attachment(step.state, running.record) &&
         step.now >= step.state.generation_loaded_at + kReconnectTimeout;
}

// A slice that runs only on disconnected switches has no connected gateway either.
absl::Status check_any_gateway_reported(const ClusterState& state, const proto::SliceSpec& spec) {
  std::set<std::string> silent_names;
  for (const proto::AttachmentSpec& attachment : spec.attachments()) {
    for (const std::string& name : list_allowed_gateways(state.store, attachment)) {
      if (state.store.find_switch(name) == nullptr ||
          !state.observations.get_incarnations(name).empty()) {
        return absl::OkStatus();
      }
      silent_names.insert(name);
    }
  }
  return silent_names.empty()
             ? absl::OkStatus()
             : absl::UnavailableError(
                   fmt::format("the store was rebuilt or restored, and slice {} may already run on "
                               "gateways that have not connected: {}",
                               spec.name(), fmt::join(silent_names, ", ")));
}

absl::Status make_unreported_error(const std::string& slice_name, const std::string& name) {
  return absl::UnavailableError(
      fmt::format("vswitch {0}/{1} may run on switches that have not connected since the store was "
                  "restored; connect them, or discard its state with `zinnia delete {0}`",
                  slice_name, name));
}

absl::Status check_shard_adoption(const Step& step, const RunningSlice& running,
                                  const std::string& slice_name, EndpointId id) {
  const std::string name = get_shard_name(running.record, id);
  if (const proto::VSwitchRecord* stored = step.store.find_vswitch(id)) {
    if (!is_confirmed(step.store, stored->placement()) && !can_adopt_placement(step, *stored) &&
        !has_latest_outline(step, running, id)) {
      return absl::UnavailableError(fmt::format("vswitch {}/{}: {}", slice_name, name,
                                                describe_adoption(step.state, *stored)));
    }
    return absl::OkStatus();
  }
  const auto* reported = find_value(running.placements, id);
  const bool is_reported = reported != nullptr && ((*reported)->outline().slice_generation() ==
                                                       running.record.generation() ||
                                                   (*reported)->outline().slice_generation() == 0 ||
                                                   is_reported_by_majority(step.state, **reported));
  return is_reported ? absl::OkStatus() : make_unreported_error(slice_name, name);
}

}  // namespace

proto::VSwitchMetadata make_outline(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  const proto::SliceRecord& slice = store.get_slice_of(vswitch);
  const proto::VSwitchConfig& config = store.get_config(vswitch);
  proto::VSwitchMetadata outline;
  outline.set_slice_name(vswitch.slice_name());
  outline.set_slice_generation(slice.generation());
  outline.set_displaced_from_site(
      is_displaced_from_site(store, vswitch) ? vswitch.displaced_from_site() : "");
  *outline.mutable_home_switches() = vswitch.home_switches();
  for (const VSwitchEntry& entry : slice.vswitches()) {
    outline.add_vswitch_ids(entry.id());
  }
  *outline.mutable_attachment_ids() = slice.attachment_ids();
  if (const VSwitchEntry& entry = get_vswitch_entry(slice, vswitch.placement().vswitch_id());
      entry.has_shards()) {
    *outline.mutable_shards() = entry.shards();
  } else if (entry.has_former_shards()) {
    *outline.mutable_former_shards() = entry.former_shards();
  }
  outline.mutable_config()->set_name(config.name());
  outline.mutable_config()->set_version(config.version());
  outline.mutable_config()->set_has_remote_replica(config.has_remote_replica());
  for (const proto::FunctionSpec& function : config.functions()) {
    proto::FunctionSpec& stub = *outline.mutable_config()->add_functions();
    stub.set_name(function.name());
    stub.set_id(function.id());
    proto::FunctionSpec::GetReflection()->MutableMessage(
        &stub, proto::FunctionSpec::descriptor()->FindFieldByNumber(function.kind_case()));
    // What check_remote_replica() and match_functions() compare with an update.
    if (function.has_nat()) {
      proto::NatSpec& nat = *stub.mutable_nat() = function.nat();
      const int entry_count = std::min(nat.pool_size(), kMaxOutlinePoolEntryCount);
      nat.mutable_pool()->DeleteSubrange(entry_count, nat.pool_size() - entry_count);
      nat.clear_static_mappings();
      nat.clear_exemptions();
    } else if (function.has_program()) {
      *stub.mutable_program() = make_program_outline(function.program());
    }
  }
  for (const proto::Port& port : config.ports()) {
    const auto index =
        std::ranges::find(slice.link_ids(), port.link_id()) - slice.link_ids().begin();
    const proto::LinkSpec& link = slice.spec().links(static_cast<int>(index));
    const bool is_origin = link.from() == format_link_end({config.name(), port.name()});
    *outline.mutable_config()->add_ports() = port;
    outline.add_peer_names(is_origin ? link.to() : link.from());
  }
  return outline;
}

absl::StatusOr<RunningSlice> find_running_slice(const Step& step, const std::string& name) {
  RunningSlice running;
  proto::SliceRecord& slice = running.record;
  if (const proto::SliceRecord* stored = step.store.find_slice(name)) {
    slice = *stored;
  }
  if (step.store.get_generation() == 0) {
    return running;
  }
  std::map<SliceId, ReportedSlice> reported = list_reported_slices(step.state, name);
  if (!has_running_vswitch(step.state, slice) || has_serving_successor(step.state, slice)) {
    if (are_switches_reconnecting(step)) {
      return absl::UnavailableError(fmt::format(
          "the switches are still reconnecting, and may already run slice {}; try again", name));
    }
    if (reported.size() > reported.count(slice.id())) {
      reported.erase(slice.id());
      slice.Clear();
      // IDs are not in the order of creation, and replicas and gateways can each miss a deletion.
      const auto has_replicas = [](const auto& entry) { return !entry.second.placements.empty(); };
      if (const auto served = std::ranges::find_if_not(reported, has_replicas);
          served != reported.end() && !served->second.attachments.empty() &&
          std::ranges::any_of(reported, has_replicas)) {
        return absl::UnavailableError(fmt::format(
            "a gateway serves one slice named {}, and the connected switches run another; connect "
            "the switches of the former, or restart gateway {} if it has missed that slice's "
            "deletion",
            name, served->second.attachments.front()->spec().gateway()));
      }
      slice.set_id(std::ranges::max_element(reported, {}, [](const auto& entry) {
                     return std::pair(!entry.second.attachments.empty(), entry.first);
                   })->first);
      slice.set_created_at_s(step.unix_time_s);
    }
  }
  merge_reports(reported[slice.id()], running);
  return running;
}

absl::Status check_slice_adoption(const Step& step, const RunningSlice& running,
                                  const proto::SliceSpec& spec) {
  const proto::SliceRecord& slice = running.record;
  if (slice.id() == 0 && step.store.get_generation() != 0) {
    return check_any_gateway_reported(step.state, spec);
  }
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    const auto entry = std::ranges::find(slice.vswitches(), vswitch.name(), get_name);
    if (entry == slice.vswitches().end()) {
      if (running.has_unnamed_vswitch) {
        return make_unreported_error(spec.name(), vswitch.name());
      }
      continue;
    }
    if (is_shard_map_outdated(step.state, *entry)) {
      return absl::UnavailableError(fmt::format(
          "vswitch {}/{} was split or merged after the backup, and its shards are not adopted yet",
          spec.name(), vswitch.name()));
    }
    for (const EndpointId id : list_shard_ids(*entry)) {
      if (absl::Status status = check_shard_adoption(step, running, spec.name(), id);
          !status.ok()) {
        return status;
      }
    }
  }
  return absl::OkStatus();
}

absl::Status check_recovery_order(const Step& step, const std::string& name) {
  const proto::SliceRecord* slice = step.store.find_slice(name);
  if (slice == nullptr || !is_slice_outdated(step.state, *slice)) {
    return absl::OkStatus();
  }
  const absl::StatusOr<RunningSlice> running = find_running_slice(step, name);
  return running.ok() && check_slice_adoption(step, *running, slice->spec()).ok()
             ? absl::FailedPreconditionError(
                   fmt::format("slice {} cannot recover yet: {}", name, kOutdatedSliceMessage))
             : running.status();
}

bool is_slice_recreated(const ClusterState& state, const proto::SliceRecord& slice) {
  const std::map<SliceId, ReportedSlice> reported =
      list_reported_slices(state, slice.spec().name());
  return reported.size() > reported.count(slice.id());
}

bool has_serving_successor(const ClusterState& state, const proto::SliceRecord& slice) {
  return !has_reported_attachment(state, slice) &&
         std::ranges::any_of(list_reported_slices(state, slice.spec().name()),
                             [&](const auto& entry) {
                               return entry.first != slice.id() &&
                                      !entry.second.attachments.empty();
                             }) &&
         needs_address_grant(state, slice);
}

void adopt_vswitch(Step& step, const proto::Placement& reported) {
  proto::VSwitchRecord& record =
      *step.edit_record(make_key(kVSwitchPrefix, reported.vswitch_id())).mutable_vswitch();
  record.set_slice_name(reported.outline().slice_name());
  *record.mutable_placement() = reported;
  record.mutable_placement()->clear_outline();
  record.set_displaced_from_site(reported.outline().displaced_from_site());
  *record.mutable_home_switches() = reported.outline().home_switches();
  // See has_unrecorded_state_loss().
  if (reported.generation() > 1) {
    record.set_state_lost_at_s(step.unix_time_s);
  }
}

std::string describe_unknown_endpoint(const Session& session, EndpointId id) {
  const proto::Placement* placement = find_value(session.placements, id);
  const proto::AttachmentStatus* attachment = find_value(session.attachments, id);
  if (placement == nullptr && (attachment == nullptr || attachment->slice_name().empty())) {
    return attachment == nullptr ? "a deleted vswitch" : "an attachment that the store lacks";
  }
  const std::string& slice_name =
      placement != nullptr ? placement->outline().slice_name() : attachment->slice_name();
  return fmt::format(
      "{}, which the store lacks; `zinnia apply` adopts it, and `zinnia delete {}` ends it",
      placement != nullptr ? slice_name + "/" +
                                 format_member_name(placement->outline().config().name(),
                                                    placement->outline().shards(), id)
                           : "an attachment of " + slice_name,
      slice_name);
}

}  // namespace zinnia::reconciler
