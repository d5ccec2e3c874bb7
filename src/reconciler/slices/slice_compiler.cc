#include "reconciler/slices/slice_compiler.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "function/router/router_settings.h"
#include "reconciler/slices/cycle_ports.h"
#include "reconciler/slices/function_matching.h"
#include "reconciler/slices/program_updates.h"
#include "reconciler/slices/shards.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_records.h"
#include "spec/contract.h"
#include "spec/link_end.h"

namespace zinnia::reconciler {
namespace {

using VSwitchEntry = proto::SliceRecord::VSwitch;

// An endpoint's ID and port name.
using ResolvedEnd = std::pair<EndpointId, std::string>;
using EndPair = std::pair<ResolvedEnd, ResolvedEnd>;

const VSwitchEntry& find_vswitch_entry(const proto::SliceRecord& slice, const std::string& name) {
  for (const VSwitchEntry& entry : slice.vswitches()) {
    if (entry.config().name() == name) {
      return entry;
    }
  }
  return VSwitchEntry::default_instance();
}

EndpointId find_attachment_id(const proto::SliceRecord& slice, const std::string& name) {
  for (int index = 0; index < slice.attachment_ids_size(); ++index) {
    if (slice.spec().attachments(index).name() == name) {
      return slice.attachment_ids(index);
    }
  }
  return 0;
}

// Returns the ID that each attachment of `spec` has in `previous`, or zero. A TAP device is deleted
// with its port, so it identifies an attachment before the name does.
std::vector<EndpointId> match_attachments(const proto::SliceSpec& spec,
                                          const proto::SliceRecord& previous) {
  const auto& former_specs = previous.spec().attachments();
  std::vector<EndpointId> ids;
  for (const proto::AttachmentSpec& attachment : spec.attachments()) {
    const auto former = std::ranges::find_if(former_specs, [&](const proto::AttachmentSpec& other) {
      return other.has_tap() && other.tap().name() == attachment.tap().name() &&
             other.gateway() == attachment.gateway();
    });
    const EndpointId id =
        former != former_specs.end() ? find_attachment_id(previous, former->name()) : 0;
    ids.push_back(std::ranges::count(ids, id) == 0 ? id : 0);
  }
  for (int index = 0; index < spec.attachments_size(); ++index) {
    const EndpointId id = find_attachment_id(previous, spec.attachments(index).name());
    if (ids[index] == 0 && std::ranges::count(ids, id) == 0) {
      ids[index] = id;
    }
  }
  return ids;
}

ResolvedEnd resolve_end(const proto::SliceRecord& slice, const std::string& text) {
  const LinkEnd end = parse_link_end(text).value_or(LinkEnd{});
  return {end.is_attachment() ? find_attachment_id(slice, end.endpoint)
                              : find_vswitch_entry(slice, end.endpoint).id(),
          end.port};
}

// The direction in which a link is written has no meaning.
EndPair resolve_link(const proto::SliceRecord& slice, const proto::LinkSpec& link) {
  EndPair ends{resolve_end(slice, link.from()), resolve_end(slice, link.to())};
  if (ends.second < ends.first) {
    std::swap(ends.first, ends.second);
  }
  return ends;
}

// Assigns the link IDs of `slice`, and returns the port at each linked end.
std::map<ResolvedEnd, proto::Port> compile_links(Step& step, proto::SliceRecord& slice,
                                                 const proto::SliceRecord& previous) {
  std::map<EndPair, LinkId> previous_ids;
  for (int index = 0; index < previous.link_ids_size(); ++index) {
    previous_ids[resolve_link(previous, previous.spec().links(index))] = previous.link_ids(index);
  }
  const std::vector<proto::Commitment> commitments = has_contract(slice.spec())
                                                         ? compute_link_commitments(slice.spec())
                                                         : std::vector<proto::Commitment>();
  std::map<ResolvedEnd, proto::Port> ports;
  for (int index = 0; index < slice.spec().links_size(); ++index) {
    const EndPair ends = resolve_link(slice, slice.spec().links(index));
    const LinkId* previous_id = find_value(previous_ids, ends);
    const LinkId link_id = previous_id != nullptr ? *previous_id : allocate_endpoint_id(step);
    slice.add_link_ids(link_id);
    for (const auto& [local, remote] : {ends, EndPair{ends.second, ends.first}}) {
      proto::Port& port = ports[local];
      port.set_name(local.second);
      port.set_link_id(link_id);
      port.set_peer_id(remote.first);
      if (!commitments.empty()) {
        *port.mutable_commitment() = commitments[index];
      }
    }
  }
  return ports;
}

void compile_functions(const StoreCache& store, const ReconcilerOptions& options,
                       const proto::VSwitchSpec& spec, const VSwitchEntry& previous,
                       VSwitchEntry& entry) {
  entry.set_last_function_id(previous.last_function_id());
  const auto matches = match_functions(previous.config().functions(), spec.functions());
  for (int index = 0; index < spec.functions_size(); ++index) {
    const auto kept = matches.find(index);
    if (kept == matches.end()) {
      entry.set_last_function_id(store.get_successor(entry.last_function_id()));
    }
    proto::FunctionSpec& compiled = *entry.mutable_config()->add_functions();
    compiled = spec.functions(index);
    compiled.set_id(kept == matches.end() ? entry.last_function_id() : kept->second->id());
    if (compiled.has_program()) {
      assign_program_ids(store, options,
                         kept == matches.end() ? proto::ProgramSpec() : kept->second->program(),
                         *compiled.mutable_program(), entry);
    }
  }
}

proto::EndpointGroup allocate_shards(Step& step, EndpointId vswitch_id, uint32_t shard_count,
                                     const proto::EndpointGroup& former) {
  proto::EndpointGroup shards;
  shards.set_version(former.version());
  shards.set_link_tags(former.link_tags());
  for (uint32_t index = 0; index < shard_count; ++index) {
    proto::EndpointGroup::Member& member = *shards.add_members();
    member.set_index(index);
    member.set_endpoint_id(index == 0 ? vswitch_id : allocate_endpoint_id(step));
  }
  return shards;
}

}  // namespace

CompiledSlice compile_slice(Step& step, const proto::SliceSpec& spec,
                            const proto::SliceRecord& previous, const ReconcilerOptions& options) {
  const auto keep_or_allocate = [&](uint64_t id) {
    return id != 0 ? id : allocate_endpoint_id(step);
  };
  CompiledSlice compiled;
  proto::SliceRecord& slice = compiled.record;
  slice.set_id(previous.id() != 0 ? previous.id()
                                  : step.allocate_id() + step.store.get_meta().slice_id_offset());
  slice.set_generation(previous.generation() + 1);
  slice.set_created_at_s(previous.id() != 0 ? previous.created_at_s() : step.unix_time_s);
  *slice.mutable_spec() = spec;
  *slice.mutable_keys() = previous.keys();
  slice.set_is_rotation_queued(previous.is_rotation_queued());
  slice.set_keys_changed_at_s(previous.keys_changed_at_s());
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    VSwitchEntry& entry = *slice.add_vswitches();
    const VSwitchEntry& previous_entry = find_vswitch_entry(previous, vswitch.name());
    entry.set_id(keep_or_allocate(previous_entry.id()));
    entry.set_resharded_at_s(previous_entry.resharded_at_s());
    // The failures under other limits say nothing about the split or merge that these require.
    if (std::ranges::any_of(previous.spec().vswitches(), [&](const proto::VSwitchSpec& former) {
          return former.name() == vswitch.name() &&
                 former.sharding().min_shards() == vswitch.sharding().min_shards() &&
                 former.sharding().max_shards() == vswitch.sharding().max_shards();
        })) {
      entry.set_failed_resharding_count(previous_entry.failed_resharding_count());
    }
    if (previous_entry.has_shards()) {
      *entry.mutable_shards() = previous_entry.shards();
    } else if (vswitch.has_sharding()) {
      // The entries of a running vswitch are all in shard 0, so a split adds the other shards.
      *entry.mutable_shards() = allocate_shards(
          step, entry.id(), previous_entry.id() != 0 ? 1 : vswitch.sharding().min_shards(),
          previous_entry.former_shards());
    } else if (previous_entry.has_former_shards()) {
      *entry.mutable_former_shards() = previous_entry.former_shards();
    }
    entry.mutable_config()->set_name(vswitch.name());
  }
  for (const EndpointId id : match_attachments(spec, previous)) {
    slice.add_attachment_ids(keep_or_allocate(id));
  }
  std::map<ResolvedEnd, proto::Port> ports = compile_links(step, slice, previous);
  for (const EndpointId id : slice.attachment_ids()) {
    compiled.attachment_ports.push_back(ports[{id, ""}]);
  }
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    const proto::VSwitchSpec& vswitch = spec.vswitches(index);
    const VSwitchEntry& previous_entry = find_vswitch_entry(previous, vswitch.name());
    VSwitchEntry& entry = *slice.mutable_vswitches(index);
    compile_functions(step.store, options, vswitch, previous_entry, entry);
    proto::VSwitchConfig& config = *entry.mutable_config();
    *config.mutable_limits() = spec.limits();
    config.set_has_remote_replica(spec.remote_replica());
    for (const std::string& port_name : get_port_names(vswitch)) {
      if (const proto::Port* port = find_value(ports, ResolvedEnd{entry.id(), port_name})) {
        *config.add_ports() = *port;
      }
    }
    if (entry.has_shards()) {
      compile_shard_map(step.store, entry);
    }
    compile_routes(config);
  }
  const CyclePorts cycle_ports = find_cycle_ports(slice);
  for (VSwitchEntry& entry : *slice.mutable_vswitches()) {
    mark_cycle_ports(cycle_ports, entry);
    proto::VSwitchConfig& config = *entry.mutable_config();
    const proto::VSwitchConfig& previous_config =
        find_vswitch_entry(previous, config.name()).config();
    config.set_version(previous_config.version());
    if (!google::protobuf::util::MessageDifferencer::Equals(config, previous_config) ||
        entry.has_shards() != find_vswitch_entry(previous, config.name()).has_shards()) {
      config.set_version(step.store.get_successor(config.version()));
    }
    if (entry.has_shards() && !find_vswitch_entry(previous, config.name()).has_shards()) {
      entry.mutable_shards()->set_min_config_version(config.version());
    }
  }
  return compiled;
}

}  // namespace zinnia::reconciler
