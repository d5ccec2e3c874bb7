#include "reconciler/state/endpoint_groups.h"

#include "shard/shard_map.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {
namespace {

const proto::EndpointGroup::Member* find_group_member(const proto::EndpointGroup& group,
                                                      EndpointId id) {
  const auto member =
      std::ranges::find(group.members(), id, &proto::EndpointGroup::Member::endpoint_id);
  return member != group.members().end() ? &*member : nullptr;
}

void add_member_ids(const proto::EndpointGroup& group, EndpointId id, EndpointIds& ids) {
  if (group.members().empty()) {
    ids.push_back(id);
  }
  for (const proto::EndpointGroup::Member& member : group.members()) {
    ids.push_back(member.endpoint_id());
  }
}

}  // namespace

const proto::SliceRecord::VSwitch& get_vswitch_entry(const proto::SliceRecord& slice,
                                                     EndpointId id) {
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    if (entry.id() == id || find_group_member(entry.shards(), id) != nullptr) {
      return entry;
    }
  }
  return proto::SliceRecord::VSwitch::default_instance();
}

const proto::EndpointGroup& get_group(const proto::SliceRecord& slice, EndpointId id) {
  return get_vswitch_entry(slice, id).shards();
}

uint32_t get_member_index(const proto::EndpointGroup& group, EndpointId id) {
  const proto::EndpointGroup::Member* member = find_group_member(group, id);
  return member != nullptr ? member->index() : 0;
}

std::string format_member_name(const std::string& name, const proto::EndpointGroup& group,
                               EndpointId id) {
  return group.members().empty() ? name : format_shard_name(name, get_member_index(group, id));
}

EndpointIds list_member_ids(const proto::SliceRecord& slice, EndpointId id) {
  EndpointIds ids;
  add_member_ids(get_group(slice, id), id, ids);
  return ids;
}

EndpointIds list_shard_ids(const proto::SliceRecord::VSwitch& entry) {
  EndpointIds ids;
  add_member_ids(entry.shards(), entry.id(), ids);
  return ids;
}

EndpointIds list_shard_ids(const proto::SliceRecord& slice) {
  EndpointIds ids;
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    add_member_ids(entry.shards(), entry.id(), ids);
  }
  return ids;
}

std::vector<proto::Port> list_link_ports(const StoreCache& store,
                                         const proto::VSwitchRecord& vswitch) {
  const proto::SliceRecord& slice = store.get_slice_of(vswitch);
  const EndpointId id = vswitch.placement().vswitch_id();
  const proto::SliceRecord::VSwitch& entry = get_vswitch_entry(slice, id);
  std::vector<proto::Port> links;
  for (const proto::Port& port : entry.config().ports()) {
    const LinkId link_id = derive_link_id(
        port.link_id(), get_link_index(entry.shards(), get_member_index(entry.shards(), id)));
    const proto::EndpointGroup& peers = get_group(slice, port.peer_id());
    for (const EndpointId peer_id : list_member_ids(slice, port.peer_id())) {
      proto::Port& link = links.emplace_back(port);
      link.set_peer_id(peer_id);
      link.set_link_id(
          derive_link_id(link_id, get_link_index(peers, get_member_index(peers, peer_id))));
    }
  }
  return links;
}

EndpointIds list_peer_ids(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  const proto::SliceRecord& slice = store.get_slice_of(vswitch);
  const EndpointId id = vswitch.placement().vswitch_id();
  const proto::SliceRecord::VSwitch& entry = get_vswitch_entry(slice, id);
  EndpointIds ids = list_shard_ids(entry);
  std::erase(ids, id);
  for (const proto::Port& port : entry.config().ports()) {
    add_member_ids(get_group(slice, port.peer_id()), port.peer_id(), ids);
  }
  return ids;
}

EndpointIds list_peer_ids(const StoreCache& store, const proto::AttachmentRecord& attachment) {
  const proto::SliceRecord* slice = store.find_slice(attachment.slice_name());
  return list_member_ids(slice != nullptr ? *slice : proto::SliceRecord::default_instance(),
                         attachment.update().port().peer_id());
}

const proto::LinkStatus& get_link_status(const proto::AttachmentStatus& status,
                                         EndpointId peer_id) {
  if (status.link().peer_id() == peer_id) {
    return status.link();
  }
  const auto link = std::ranges::find(status.shard_links(), peer_id, &proto::LinkStatus::peer_id);
  return link != status.shard_links().end() ? *link : proto::LinkStatus::default_instance();
}

const proto::EndpointGroup::Member& get_lane(const proto::AttachmentUpdate& update,
                                             const proto::Member& gateway) {
  const auto& lanes = update.lanes().members();
  const auto lane =
      std::ranges::find(lanes, gateway.incarnation(), &proto::EndpointGroup::Member::incarnation);
  return lane != lanes.end() ? *lane : proto::EndpointGroup::Member::default_instance();
}

bool is_lane_evicted(const proto::ReplicaStatus& primary, EndpointId lane_id) {
  const auto link = std::ranges::find(primary.links(), lane_id, &proto::LinkStatus::peer_id);
  return primary.committed() && !primary.lacks_majority() && link != primary.links().end() &&
         link->peer_generation() == 0;
}

std::string get_shard_name(const proto::SliceRecord& slice, EndpointId id) {
  const proto::SliceRecord::VSwitch& entry = get_vswitch_entry(slice, id);
  return format_member_name(entry.config().name(), entry.shards(), id);
}

std::string get_shard_name(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  return get_shard_name(store.get_slice_of(vswitch), vswitch.placement().vswitch_id());
}

}  // namespace zinnia::reconciler
