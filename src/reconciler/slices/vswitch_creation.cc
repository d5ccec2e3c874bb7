#include "reconciler/slices/vswitch_creation.h"

#include <fmt/format.h>

#include "planner/chains.h"
#include "reconciler/fleet/chains.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/site_selection.h"
#include "reconciler/replicas/state_loss_counts.h"
#include "reconciler/replicas/vswitch_step.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

absl::Status check_initial_switches(const ClusterState& state, const proto::VSwitchSpec& spec,
                                    const std::string& path) {
  absl::Status status;
  if (!spec.initial_switch().empty()) {
    status = check_host_switch(state, spec.initial_switch());
    const std::string& site = state.get_identity(spec.initial_switch()).site();
    if (status.ok() && !spec.site().empty() && site != spec.site()) {
      status = absl::InvalidArgumentError(fmt::format("switch {} is in site {}, not in site {}",
                                                      spec.initial_switch(), site, spec.site()));
    }
    if (!status.ok()) {
      return add_field_path(status, path + ".initial_switch");
    }
  }
  for (int backup = 0; backup < spec.initial_backups_size(); ++backup) {
    if (status = check_host_switch(state, spec.initial_backups(backup)); !status.ok()) {
      return add_field_path(status, fmt::format("{}.initial_backups[{}]", path, backup));
    }
  }
  return absl::OkStatus();
}

// The replicas of a linked vswitch on whose primary's switch the slice can have one more primary.
// That switch must be `primary`, unless it is empty.
std::vector<std::string> list_chain_replicas(const Step& step, const proto::SliceRecord& slice,
                                             EndpointId id, const std::string& primary) {
  const auto list_replica_names = [&](EndpointId vswitch_id) {
    std::vector<std::string> names;
    if (const auto record = step.find_written_record(make_key(kVSwitchPrefix, vswitch_id))) {
      for (const proto::Member& member : record->vswitch().placement().current().members()) {
        names.push_back(member.switch_name());
      }
    }
    return names;
  };
  for (const EndpointId linked_id : list_linked_vswitch_ids(slice, id)) {
    std::vector<std::string> names = list_replica_names(linked_id);
    const auto has_same_primary = [&](const proto::SliceRecord::VSwitch& entry) {
      const std::vector<std::string> other_names = list_replica_names(entry.id());
      return !other_names.empty() && other_names.front() == names.front();
    };
    if (!names.empty() && (primary.empty() || primary == names.front()) &&
        std::cmp_less(std::ranges::count_if(slice.vswitches(), has_same_primary),
                      planner::kMaxChainLength)) {
      return names;
    }
  }
  return {};
}

// The site of a primary whose vswitch has no `site`; empty if there is no preference.
std::string get_preferred_site(const Step& step, const proto::SliceRecord& slice,
                               const std::vector<std::string>& sibling_primaries) {
  if (!sibling_primaries.empty()) {
    return step.state.get_identity(sibling_primaries.front()).site();
  }
  if (slice.attachment_ids().empty()) {
    return "";
  }
  // The first gateway's site adds no WAN hop to the slice's path.
  const RecordPointer record =
      step.find_written_record(make_key(kAttachmentPrefix, slice.attachment_ids(0)));
  return step.state.get_identity(record->attachment().update().spec().gateway()).site();
}

// The first attachment of a slice that is created during an evacuation has its home in the
// evacuated site. The replicas beside it, on the switches `names`, must return there with it.
void assign_home_in_evacuated_site(const Step& step, const proto::SliceRecord& slice,
                                   std::vector<std::string> names, proto::VSwitchRecord& record) {
  if (slice.attachment_ids().empty()) {
    return;
  }
  const ClusterState& state = step.state;
  const RecordPointer attachment =
      step.find_written_record(make_key(kAttachmentPrefix, slice.attachment_ids(0)));
  // An attachment with lanes has no home gateway.
  const proto::AttachmentSpec& spec = attachment->attachment().update().spec();
  const std::string& site = state
                                .get_identity(spec.all_active() && !spec.gateways().empty()
                                                  ? spec.gateways(0)
                                                  : attachment->attachment().home_gateway())
                                .site();
  std::map<std::string, std::vector<std::string>> switches_by_machine;
  for (const std::string& name : step.store.get_indexes().switches_by_site.get_values(site)) {
    switches_by_machine[state.get_identity(name).machine()].push_back(name);
  }
  if (list_evacuation_targets(step.store, site).empty() || switches_by_machine.empty()) {
    return;
  }
  const std::string primary_site = state.get_identity(names.front()).site();
  // The ID spreads the vswitches over the site.
  const uint64_t offset = record.placement().vswitch_id();
  for (size_t index = 0; index < std::min(names.size(), switches_by_machine.size()); ++index) {
    const std::vector<std::string>& candidates =
        std::next(switches_by_machine.begin(),
                  static_cast<ptrdiff_t>((offset + index) % switches_by_machine.size()))
            ->second;
    if (state.get_identity(names[index]).site() == primary_site) {
      names[index] = candidates[offset / switches_by_machine.size() % candidates.size()];
    }
  }
  record.mutable_home_switches()->Assign(names.begin(), names.end());
}

}  // namespace

absl::Status add_field_path(const absl::Status& status, const std::string& path) {
  // An unknown name in a specification is a bad request, not a missing resource.
  return {absl::IsNotFound(status) ? absl::StatusCode::kInvalidArgument : status.code(),
          fmt::format("{}: {}", path, std::string(status.message()))};
}

absl::Status create_shard(Step& step, ReplicaSelector& selector, const proto::SliceRecord& slice,
                          int index, EndpointId id, const Resources& demand) {
  const proto::VSwitchSpec& spec = slice.spec().vswitches(index);
  const std::string path = fmt::format("vswitches[{}]", index);
  PlacementRequest request{.demand = demand,
                           .backup_count = slice.spec().backups(),
                           .site_diversity = slice.spec().site_diversity()};
  request.demand.raise_to(
      {.cpu = get_committed_demand(step.store,
                                   sum_committed_packets(slice.vswitches(index).config()), {})
                  .cpu});
  if (id == slice.vswitches(index).id()) {
    if (absl::Status status = check_initial_switches(step.state, spec, path); !status.ok()) {
      return status;
    }
    request.primary = spec.initial_switch();
    request.required_backups = {spec.initial_backups().begin(), spec.initial_backups().end()};
  }
  for (const EndpointId sibling_id : list_shard_ids(slice.vswitches(index))) {
    if (const auto sibling = step.find_written_record(make_key(kVSwitchPrefix, sibling_id))) {
      request.sibling_primaries.push_back(
          get_primary(sibling->vswitch().placement().current()).switch_name());
    }
  }
  request.chain_replicas = list_chain_replicas(step, slice, id, request.primary);
  request.site = get_preferred_site(step, slice, request.sibling_primaries);
  const auto names = select_new_replicas(step, selector, slice, request, spec.site());
  if (!names.ok()) {
    return add_field_path(defer_refusal(step.state, names.status()), path);
  }
  claim_switches(step, *names);
  proto::VSwitchRecord& record = step.edit_vswitch(id);
  proto::Placement& placement = *record.mutable_placement();
  record.set_slice_name(slice.spec().name());
  if (!spec.site().empty() && step.state.get_identity(names->front()).site() != spec.site()) {
    record.set_displaced_from_site(spec.site());
  }
  placement.set_slice_id(slice.id());
  placement.set_vswitch_id(id);
  placement.set_generation(1);
  if (!slice.spec().remote_replica()) {
    placement.set_state_loss_count(
        compute_inherited_state_loss_count(step, slice.vswitches(index)));
  }
  *placement.mutable_current() = allocate_replica_set(step.state, record, *names, {});
  if (spec.site().empty() && spec.initial_switch().empty()) {
    assign_home_in_evacuated_site(step, slice, *names, record);
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
