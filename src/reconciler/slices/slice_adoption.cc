#include "reconciler/slices/slice_adoption.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/timeouts.h"
#include "spec/link_end.h"

namespace zinnia::reconciler {
namespace {

using PlacementMap = std::map<EndpointId, const proto::Placement*>;
using VSwitchEntry = proto::SliceRecord::VSwitch;

std::map<SliceId, PlacementMap> list_reported_slices(const ClusterState& state,
                                                     const std::string& name) {
  std::map<SliceId, PlacementMap> slices;
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    for (const auto& [id, placement] : session.placements) {
      if (placement.outline().slice_name() == name && session.vswitches.contains(id) &&
          !is_confirmed(state.store, placement) &&
          !knows_all_endpoints(state.store, placement.slice_id())) {
        const proto::Placement*& newest = slices[placement.slice_id()][id];
        if (newest == nullptr || newest->version() < placement.version()) {
          newest = &placement;
        }
      }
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

// Returns false if the store is not behind `reported`, or has another vswitch of that name.
bool merge_vswitch(const proto::Placement& reported, proto::SliceRecord& slice) {
  const proto::VSwitchConfig& config = reported.outline().config();
  for (VSwitchEntry& entry : *slice.mutable_vswitches()) {
    if (entry.config().name() == config.name()) {
      if (entry.id() != reported.vswitch_id() || entry.config().version() >= config.version()) {
        return false;
      }
      *entry.mutable_config() = config;
      return true;
    }
  }
  VSwitchEntry& entry = *slice.add_vswitches();
  entry.set_id(reported.vswitch_id());
  *entry.mutable_config() = config;
  return true;
}

// Returns false if `slice` has no endpoint `id` and cannot get one of that name.
bool merge_peer(const LinkEnd& peer, EndpointId id, proto::SliceRecord& slice) {
  if (!peer.is_attachment()) {
    return std::ranges::count(slice.vswitches(), id, &VSwitchEntry::id) != 0;
  }
  if (std::ranges::count(slice.spec().attachments(), peer.endpoint, &proto::AttachmentSpec::name) ==
      0) {
    slice.mutable_spec()->add_attachments()->set_name(peer.endpoint);
    slice.add_attachment_ids(id);
  }
  return std::ranges::count(slice.attachment_ids(), id) != 0;
}

void merge_links(const proto::VSwitchOutline& outline, proto::SliceRecord& slice) {
  const proto::VSwitchConfig& config = outline.config();
  for (int index = 0; index < std::min(config.ports_size(), outline.peer_names_size()); ++index) {
    const proto::Port& port = config.ports(index);
    const absl::StatusOr<LinkEnd> peer = parse_link_end(outline.peer_names(index));
    if (peer.ok() && merge_peer(*peer, port.peer_id(), slice)) {
      proto::LinkSpec& link = *slice.mutable_spec()->add_links();
      link.set_from(format_link_end({config.name(), port.name()}));
      link.set_to(outline.peer_names(index));
      slice.add_link_ids(port.link_id());
    }
  }
}

}  // namespace

proto::VSwitchOutline make_outline(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  const proto::SliceRecord& slice = store.get_slice_of(vswitch);
  const proto::VSwitchConfig& config = store.get_config(vswitch);
  proto::VSwitchOutline outline;
  outline.set_slice_name(vswitch.slice_name());
  outline.mutable_config()->set_name(config.name());
  outline.mutable_config()->set_version(config.version());
  for (const proto::FunctionSpec& function : config.functions()) {
    proto::FunctionSpec& stub = *outline.mutable_config()->add_functions();
    stub.set_name(function.name());
    stub.set_id(function.id());
    proto::FunctionSpec::GetReflection()->MutableMessage(
        &stub, proto::FunctionSpec::descriptor()->FindFieldByNumber(function.kind_case()));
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
  if (slice.id() == 0 && are_switches_reconnecting(step)) {
    return absl::UnavailableError(fmt::format(
        "the switches are still reconnecting, and may already run slice {}; try again", name));
  }
  std::map<SliceId, PlacementMap> reported = list_reported_slices(step.state, name);
  if (slice.id() == 0 && !reported.empty()) {
    slice.set_id(reported.rbegin()->first);
    // The next key must not have the ID of a lost one. A restore takes its generation from the
    // clock.
    slice.mutable_keys()->set_send_key_id(step.store.get_generation());
  }
  for (const auto& [id, placement] : reported[slice.id()]) {
    if (merge_vswitch(*placement, slice)) {
      running.placements[id] = placement;
    }
  }
  for (const auto& [id, placement] : running.placements) {
    merge_links(placement->outline(), slice);
  }
  return running;
}

void adopt_vswitch(Step& step, const proto::Placement& reported) {
  proto::VSwitchRecord& record =
      *step.edit_record(make_key(kVSwitchPrefix, reported.vswitch_id())).mutable_vswitch();
  record.set_slice_name(reported.outline().slice_name());
  *record.mutable_placement() = reported;
  record.mutable_placement()->clear_outline();
}

bool knows_all_endpoints(const StoreCache& store, SliceId slice_id) {
  const RecordPointer record = store.find_record(make_key(kKnownSlicePrefix, slice_id));
  return (record ? record->known_slice().store_generation() : slice_id >> 32) ==
         store.get_generation();
}

void record_known_slice(Step& step, SliceId slice_id) {
  if (!knows_all_endpoints(step.store, slice_id)) {
    step.edit_record(make_key(kKnownSlicePrefix, slice_id))
        .mutable_known_slice()
        ->set_store_generation(step.store.get_generation());
  }
}

std::string describe_unknown_vswitch(const Session& session, EndpointId id) {
  const proto::Placement* placement = find_value(session.placements, id);
  if (placement == nullptr) {
    return "a deleted vswitch";
  }
  return fmt::format(
      "{0}/{1}, which the store lacks; `zinnia apply` adopts it, and `zinnia delete {0}` ends it",
      placement->outline().slice_name(), placement->outline().config().name());
}

}  // namespace zinnia::reconciler
