#include "reconciler/updates/slices.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "base/suggestion.h"
#include "function/settings_memory.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/drained_gateways.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/contracts/admission.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/health/remote_replicas.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/restore/map_adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/slices/function_matching.h"
#include "reconciler/slices/program_updates.h"
#include "reconciler/slices/shards.h"
#include "reconciler/slices/slice_compiler.h"
#include "reconciler/slices/vswitch_creation.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/updates/key_rotation.h"
#include "spec/attachment_spec.h"
#include "spec/contract.h"
#include "spec/shard_names.h"
#include "spec/slice_defaults.h"

namespace zinnia::reconciler {
namespace {

using google::protobuf::util::MessageDifferencer;

// Deletes the endpoints of `previous` that `slice` lacks.
void erase_endpoints(Step& step, const proto::SliceRecord& previous,
                     const proto::SliceRecord& slice) {
  if (previous.resharding_move_id() != slice.resharding_move_id()) {
    set_final_state(step, previous.resharding_move_id(), proto::MoveView::STATE_ABORTED,
                    slice.id() == 0 ? "the vswitch was deleted" : kRestoredReshardingReason);
  }
  for (const EndpointId id : list_shard_ids(previous)) {
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(id);
    if (vswitch != nullptr && get_vswitch_entry(slice, id).id() == 0) {
      for (const uint64_t move_id : vswitch->move_ids()) {
        set_final_state(step, move_id, proto::MoveView::STATE_ABORTED, "the vswitch was deleted");
      }
      step.erase_record(make_key(kVSwitchPrefix, id));
    }
  }
  for (const EndpointId id : previous.attachment_ids()) {
    if (std::ranges::count(slice.attachment_ids(), id) == 0) {
      const proto::AttachmentRecord* attachment = step.store.find_attachment(id);
      if (attachment != nullptr && attachment->update().has_move()) {
        set_final_state(step, attachment->update().move().id(), proto::MoveView::STATE_ABORTED,
                        "the attachment was deleted");
      }
      if (attachment != nullptr) {
        for (const uint64_t move_id : attachment->lane_move_ids()) {
          set_final_state(step, move_id, proto::MoveView::STATE_ABORTED,
                          "the attachment was deleted");
        }
        begin_claim_releases(step, *attachment, nullptr);
      }
      step.erase_record(make_key(kAttachmentPrefix, id));
    }
  }
}

// After a restore, the `stored` record, which may be null, and the `running` one can differ.
void erase_obsolete_endpoints(Step& step, const proto::SliceRecord* stored,
                              const proto::SliceRecord& running, const proto::SliceRecord& slice) {
  if (stored != nullptr) {
    erase_endpoints(step, *stored, slice);
  }
  std::vector<EndpointId> handled_ids = list_endpoint_ids(slice);
  for (const proto::SliceRecord* previous : {stored, &running}) {
    if (previous == nullptr || previous->id() == 0) {
      continue;
    }
    record_known_slice(step, previous->id());
    for (const EndpointId id : list_endpoint_ids(*previous)) {
      if (std::ranges::count(handled_ids, id) == 0) {
        record_deletion(step, previous->id(), id);
        handled_ids.push_back(id);
      }
    }
  }
}

// True if `stored` has the NAT `function` of `vswitch` with at least its log_records, and with room
// for at most `max_count` of them.
bool is_log_excess_stored(const proto::SliceSpec& stored, const proto::VSwitchSpec& vswitch,
                          const proto::FunctionSpec& function, uint32_t max_count) {
  const auto stored_vswitch =
      std::ranges::find(stored.vswitches(), vswitch.name(), &proto::VSwitchSpec::name);
  return stored_vswitch != stored.vswitches().end() &&
         compute_max_log_records(stored.limits(), stored_vswitch->functions()) <= max_count &&
         std::ranges::any_of(stored_vswitch->functions(), [&](const proto::FunctionSpec& other) {
           return get_function_name(other) == get_function_name(function) &&
                  other.nat().log_records() >= function.nat().log_records();
         });
}

// Release 0.2.0 stored log_records above limits.memory_bytes, and such a value may stay.
absl::Status check_log_records(const proto::SliceSpec& spec, const proto::SliceSpec& stored) {
  for (int vswitch_index = 0; vswitch_index < spec.vswitches_size(); ++vswitch_index) {
    const proto::VSwitchSpec& vswitch = spec.vswitches(vswitch_index);
    const uint32_t max_count = compute_max_log_records(spec.limits(), vswitch.functions());
    for (int index = 0; index < vswitch.functions_size(); ++index) {
      const proto::FunctionSpec& function = vswitch.functions(index);
      if (function.nat().log_records() > max_count &&
          !is_log_excess_stored(stored, vswitch, function, max_count)) {
        return absl::InvalidArgumentError(
            fmt::format("vswitches[{}].functions[{}].nat.log_records: limits.memory_bytes has room "
                        "for {} records in each NAT of this vswitch, not for {}",
                        vswitch_index, index, max_count, function.nat().log_records()));
      }
    }
  }
  return absl::OkStatus();
}

// A stored `site` may stay after its last switch was deleted.
absl::Status check_vswitch_sites(const StoreCache& store, const proto::SliceSpec& spec,
                                 const proto::SliceSpec& stored) {
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    const proto::VSwitchSpec& vswitch = spec.vswitches(index);
    const auto former =
        std::ranges::find(stored.vswitches(), vswitch.name(), &proto::VSwitchSpec::name);
    if (vswitch.site().empty() ||
        (former != stored.vswitches().end() && former->site() == vswitch.site())) {
      continue;
    }
    if (const absl::Status status = check_host_site_name(store, vswitch.site()); !status.ok()) {
      return add_field_path(status, fmt::format("vswitches[{}].site", index));
    }
  }
  return absl::OkStatus();
}

// Ports, claims and reservations are compared as text, so an address that differs from the stored
// one only by a default, or by the notation of a path, keeps the stored text.
proto::SliceSpec keep_address_text(proto::SliceSpec spec, const proto::SliceSpec& stored) {
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    const auto former =
        std::ranges::find(stored.attachments(), attachment.name(), &proto::AttachmentSpec::name);
    if (former == stored.attachments().end()) {
      continue;
    }
    const auto config = parse_vxlan_config(attachment.vxlan());
    const auto former_config = parse_vxlan_config(former->vxlan());
    if (config.ok() && former_config.ok() && config->local == former_config->local &&
        config->remote == former_config->remote) {
      attachment.mutable_vxlan()->set_listen(former->vxlan().listen());
      attachment.mutable_vxlan()->set_remote(former->vxlan().remote());
    }
    const auto address = parse_listen_address(attachment.stream().listen());
    const auto former_address = parse_listen_address(former->stream().listen());
    if (address.ok() && former_address.ok() && *address == *former_address) {
      attachment.mutable_stream()->set_listen(former->stream().listen());
    }
  }
  return spec;
}

bool has_shared_affinity(const proto::SliceSpec& spec) {
  return std::ranges::any_of(spec.vswitches(), [](const proto::VSwitchSpec& vswitch) {
    return std::ranges::any_of(vswitch.functions(), [](const proto::FunctionSpec& function) {
      return std::ranges::any_of(function.load_balancer().services(),
                                 &proto::Service::shared_affinity);
    });
  });
}

// Creates, adopts or updates the records of the vswitch at `index` in `slice`.
absl::Status write_shards(Step& step, ReplicaSelector& selector, const RunningSlice& running,
                          const proto::SliceRecord& slice, int index) {
  const proto::SliceRecord::VSwitch& entry = slice.vswitches(index);
  for (const EndpointId id : list_shard_ids(entry)) {
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(id);
    if (vswitch == nullptr && running.placements.contains(id)) {
      adopt_vswitch(step, *running.placements.at(id));
    } else if (vswitch == nullptr) {
      if (absl::Status status = create_shard(step, selector, slice, index, id); !status.ok()) {
        return status;
      }
    } else if (!is_confirmed(step.store, vswitch->placement())) {
      // Its confirmation sends the configuration.
      step.require_unchanged(make_key(kVSwitchPrefix, id));
    } else {
      discard_outdated_home(step, *vswitch, slice.spec());
      if (step.store.get_config(*vswitch).version() != entry.config().version()) {
        // A placement version thereby implies a configuration, whichever replica sends it.
        step.edit_vswitch(id);
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::ApplyReply::Outcome> apply_slice(Step& step, const proto::SliceSpec& request,
                                                       const ReconcilerOptions& options) {
  const proto::SliceRecord* existing = step.store.find_slice(request.name());
  proto::SliceSpec spec =
      existing != nullptr ? keep_address_text(request, existing->spec()) : request;
  const absl::StatusOr<RunningSlice> running = find_running_slice(step, spec.name());
  if (!running.ok()) {
    return running.status();
  }
  if (absl::Status status = check_slice_adoption(step, *running, spec); !status.ok()) {
    return status;
  }
  const proto::SliceRecord& previous = running->record;
  // A controller of release 0.3.1 would remove the default when it applies the same file.
  resolve_vlan_separation(spec, previous,
                          step.state.check_feature_level(5, "`separate_vlans` by default").ok());
  if (running->placements.empty() && MessageDifferencer::Equals(previous.spec(), spec) &&
      !is_slice_outdated(step.state, *existing) && !needs_address_grant(step.state, *existing)) {
    if (absl::Status status = check_gateways_recorded(step.store, *existing); !status.ok()) {
      return status;
    }
    return proto::ApplyReply::OUTCOME_UNCHANGED;
  }
  // An adopted slice already runs with its log_records and sites.
  if (running->placements.empty()) {
    absl::Status status = check_log_records(spec, previous.spec());
    status.Update(check_vswitch_sites(step.store, spec, previous.spec()));
    if (!status.ok()) {
      return status;
    }
  }
  if (absl::Status status = step.state.check_feature_level(5, "`shared_affinity`");
      !status.ok() && has_shared_affinity(spec)) {
    return status;
  }
  if (absl::Status status = step.state.check_feature_level(5, "`contract`");
      !status.ok() && has_contract(spec)) {
    return status;
  }
  if (const auto discarded = check_program_updates(step, spec, previous); !discarded.ok()) {
    return discarded.status();
  }
  if (absl::Status status = check_nat_updates(step, spec, previous); !status.ok()) {
    return status;
  }
  if (absl::Status status = check_sharding(step.state, spec, previous); !status.ok()) {
    return status;
  }
  CompiledSlice compiled = compile_slice(step, spec, previous, options);
  proto::SliceRecord& slice = compiled.record;
  // An update that adopts a slice must precede the adoption of its shard maps.
  if (existing != nullptr && running->placements.empty() &&
      !is_slice_outdated(step.state, *existing)) {
    if (absl::Status status = check_update_beside_resharding(step.store, *existing, slice);
        !status.ok()) {
      return status;
    }
    slice.set_resharding_move_id(existing->resharding_move_id());
  }
  slice.set_drain_fence(existing != nullptr ? existing->drain_fence() : 0);
  for (int index = 0; index < spec.attachments_size(); ++index) {
    if (absl::Status status = write_attachment(step, compiled, index); !status.ok()) {
      return status;
    }
  }
  if (absl::Status status = check_drained_gateways(step, slice); !status.ok()) {
    return status;
  }
  ReplicaSelector selector(step.state);
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    if (absl::Status status = write_shards(step, selector, *running, slice, index); !status.ok()) {
      return status;
    }
  }
  erase_obsolete_endpoints(step, existing, previous, slice);
  update_reservations(step, previous, spec);
  quarantine_removed_ports(step, previous, slice);
  if (previous.id() == 0) {
    add_slice_key(step.store, options, *slice.mutable_keys());
  }
  step.events.push_back(
      fmt::format("slice {} is at generation {}", spec.name(), slice.generation()));
  *step.edit_record(make_key(kSlicePrefix, spec.name())).mutable_slice() = std::move(slice);
  // An adopted slice already runs with its contracts.
  if (absl::Status status =
          running->placements.empty() ? admit_slice(step, spec.name()) : absl::OkStatus();
      !status.ok()) {
    return status;
  }
  return existing == nullptr ? proto::ApplyReply::OUTCOME_CREATED
                             : proto::ApplyReply::OUTCOME_UPDATED;
}

std::vector<std::string> list_discarded_functions(const Step& step, const proto::SliceSpec& spec) {
  const absl::StatusOr<RunningSlice> running = find_running_slice(step, spec.name());
  if (!running.ok()) {
    return {};
  }
  std::vector<std::string> names =
      check_program_updates(step, spec, running->record).value_or(std::vector<std::string>());
  for (const proto::SliceRecord::VSwitch& entry : running->record.vswitches()) {
    const proto::VSwitchConfig& vswitch = entry.config();
    for (const proto::FunctionSpec& function : vswitch.functions()) {
      if (find_updated_function(vswitch, function, spec) == nullptr) {
        names.push_back(fmt::format("{}/{}", vswitch.name(), function.name()));
      }
    }
  }
  return names;
}

absl::Status delete_slice(Step& step, const std::string& name) {
  const absl::StatusOr<RunningSlice> running = find_running_slice(step, name);
  if (!running.ok()) {
    return running.status();
  }
  if (running->record.id() == 0) {
    return get_slice_record(step.store, name).status();
  }
  erase_obsolete_endpoints(step, step.store.find_slice(name), running->record, {});
  proto::SliceSpec empty_spec;
  empty_spec.set_name(name);
  update_reservations(step, running->record, empty_spec);
  quarantine_removed_ports(step, running->record, {});
  step.erase_record(make_key(kSlicePrefix, name));
  step.events.push_back(fmt::format("slice {} is deleted", name));
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
