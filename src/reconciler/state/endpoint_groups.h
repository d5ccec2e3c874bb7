#pragma once

// A port names its peer by one ID. If that peer is a group, the ID is also that of its member 0,
// and the port has a link to each member. Every member has a record of its own. An endpoint outside
// any group counts as its own only member.

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

using EndpointIds = std::vector<EndpointId>;

// The entry of the vswitch to which shard `id` belongs; empty if there is none.
const proto::SliceRecord::VSwitch& get_vswitch_entry(const proto::SliceRecord& slice,
                                                     EndpointId id);
// The group of which `id` is a member; empty if there is none.
const proto::EndpointGroup& get_group(const proto::SliceRecord& slice, EndpointId id);
// Zero if `group` lacks `id`.
uint32_t get_member_index(const proto::EndpointGroup& group, EndpointId id);
// Returns NAME:INDEX, or `name` if `group` is empty.
std::string format_member_name(const std::string& name, const proto::EndpointGroup& group,
                               EndpointId id);

// All members of the group of `id`.
EndpointIds list_member_ids(const proto::SliceRecord& slice, EndpointId id);
EndpointIds list_shard_ids(const proto::SliceRecord::VSwitch& entry);
// The IDs of all VSwitchRecords of `slice`.
EndpointIds list_shard_ids(const proto::SliceRecord& slice);
// One for each link of a port, with that link's ID and the member at its other end.
std::vector<proto::Port> list_link_ports(const StoreCache& store,
                                         const proto::VSwitchRecord& vswitch);
// The other end of each link. A shard also has one to each of its siblings, outside any port.
EndpointIds list_peer_ids(const StoreCache& store, const proto::VSwitchRecord& vswitch);
EndpointIds list_peer_ids(const StoreCache& store, const proto::AttachmentRecord& attachment);

// The gateway's end of the link to `peer_id`; empty if it reports none.
const proto::LinkStatus& get_link_status(const proto::AttachmentStatus& status, EndpointId peer_id);

// The lanes of an attachment share its record, so the functions above treat it as one endpoint.
// Returns the lane of `gateway`; empty if it has none.
const proto::EndpointGroup::Member& get_lane(const proto::AttachmentUpdate& update,
                                             const proto::Member& gateway);
// Whether `primary` shows that the lane exchanges no packets with its vswitch.
bool is_lane_evicted(const proto::ReplicaStatus& primary, EndpointId lane_id);

// Returns VSWITCH:INDEX, or VSWITCH without `sharding`.
std::string get_shard_name(const proto::SliceRecord& slice, EndpointId id);
std::string get_shard_name(const StoreCache& store, const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
