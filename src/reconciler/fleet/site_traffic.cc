#include "reconciler/fleet/site_traffic.h"

#include "reconciler/state/endpoint_groups.h"
#include "shard/shard_map.h"

namespace zinnia::reconciler {
namespace {

// The sending and the receiving site.
using SitePair = std::pair<std::string_view, std::string_view>;

// Of a primary or an active gateway, now and after its unfinished move.
struct EndpointSites {
  std::string_view present;
  std::string_view planned;
};

struct Totals {
  void add_streams(uint64_t bytes_per_s, uint64_t present_count, uint64_t planned_count,
                   bool omits_new_streams) {
    present_bytes_per_s += bytes_per_s * present_count;
    planned_bytes_per_s +=
        bytes_per_s * (omits_new_streams ? std::min(present_count, planned_count) : planned_count);
  }

  uint64_t present_bytes_per_s = 0;
  uint64_t planned_bytes_per_s = 0;
};

std::string_view get_site(const StoreCache& store, const std::string& switch_name) {
  const proto::SwitchRecord* record = store.find_switch(switch_name);
  return record == nullptr ? std::string_view() : record->identity().site();
}

const proto::ReplicaSet& get_planned_set(const proto::Placement& placement) {
  return placement.pending().members().empty() ? placement.current() : placement.pending();
}

EndpointSites get_endpoint_sites(const StoreCache& store, EndpointId id) {
  if (const proto::VSwitchRecord* vswitch = store.find_vswitch(id)) {
    const proto::Placement& placement = vswitch->placement();
    return {get_site(store, get_primary(placement.current()).switch_name()),
            get_site(store, get_primary(get_planned_set(placement)).switch_name())};
  }
  if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
    const proto::AttachmentUpdate& update = attachment->update();
    const std::string& gateway = update.spec().gateway();
    return {get_site(store, gateway),
            get_site(store, update.has_move() ? update.move().target().switch_name() : gateway)};
  }
  return {};
}

// A primary reports the rates of an all-active attachment by lane, and a lane has no record.
const proto::Member* find_lane_gateway(const StoreCache& store, EndpointId vswitch_id,
                                       EndpointId lane_id) {
  const proto::VSwitchRecord* vswitch = store.find_vswitch(vswitch_id);
  if (vswitch == nullptr) {
    return nullptr;
  }
  for (const proto::Port& port : store.get_config(*vswitch).ports()) {
    const proto::AttachmentRecord* attachment = store.find_attachment(port.peer_id());
    if (attachment == nullptr || !attachment->update().has_lanes()) {
      continue;
    }
    for (const proto::Member& gateway : attachment->update().members()) {
      if (get_lane(attachment->update(), gateway).endpoint_id() == lane_id) {
        return &gateway;
      }
    }
  }
  return nullptr;
}

EndpointSites get_peer_sites(const StoreCache& store, EndpointId vswitch_id, EndpointId peer_id) {
  if (const proto::Member* gateway = find_lane_gateway(store, vswitch_id, peer_id)) {
    const std::string_view site = get_site(store, gateway->switch_name());
    return {site, site};
  }
  return get_endpoint_sites(store, peer_id);
}

// The number of backups whose log passes between `sites`.
uint64_t count_log_streams(const StoreCache& store, const proto::ReplicaSet& set, SitePair sites) {
  const std::string_view primary_site = get_site(store, get_primary(set).switch_name());
  return std::ranges::count_if(set.members(), [&](const proto::Member& member) {
    return SitePair{primary_site, get_site(store, member.switch_name())} == sites;
  });
}

// The source of the endpoint `moving_id` adds its own, more recent rates.
Totals sum_vswitch_traffic(const ClusterState& state, EndpointId id, SitePair sites,
                           EndpointId moving_id) {
  const proto::VSwitchTraffic* traffic = state.observations.find_traffic(id);
  if (traffic == nullptr) {
    return {};
  }
  const StoreCache& store = state.store;
  Totals totals;
  const EndpointSites own = get_endpoint_sites(store, id);
  for (const proto::VSwitchTraffic::Link& link : traffic->links()) {
    const auto add_link = [&](uint64_t bytes_per_s, EndpointSites from, EndpointSites to) {
      totals.add_streams(bytes_per_s, SitePair{from.present, to.present} == sites ? 1 : 0,
                         SitePair{from.planned, to.planned} == sites ? 1 : 0,
                         id == moving_id || link.peer_id() == moving_id);
    };
    const EndpointSites peer = get_peer_sites(store, id, link.peer_id());
    add_link(link.output_bytes_per_s(), own, peer);
    // A neighboring vswitch reports this as its output.
    if (store.find_vswitch(link.peer_id()) == nullptr) {
      add_link(link.input_bytes_per_s(), peer, own);
    }
  }
  const proto::Placement& placement = store.find_vswitch(id)->placement();
  totals.add_streams(traffic->log_bytes_per_s(),
                     count_log_streams(store, placement.current(), sites),
                     count_log_streams(store, get_planned_set(placement), sites), id == moving_id);
  return totals;
}

// Rates belong to endpoints and not to paths, so a committed move counts before any report of it.
Totals sum_traffic(const ClusterState& state, SitePair sites, EndpointId moving_id) {
  const StoreIndexes& indexes = state.store.get_indexes();
  const proto::AttachmentRecord* attachment = state.store.find_attachment(moving_id);
  const EndpointId reporter_id =
      attachment == nullptr ? moving_id : attachment->update().port().peer_id();
  absl::flat_hash_set<EndpointId> visited_ids;
  Totals totals;
  for (const std::string_view site : {sites.first, sites.second}) {
    for (const std::string& name : indexes.switches_by_site.get_values(std::string(site))) {
      const uint64_t address = state.get_identity(name).address();
      for (const EndpointId id : indexes.vswitches_by_address.get_values(address)) {
        if (visited_ids.insert(id).second) {
          const auto [present, planned] = sum_vswitch_traffic(state, id, sites, moving_id);
          totals.present_bytes_per_s += present;
          // Another move may abort.
          totals.planned_bytes_per_s += id == reporter_id ? planned : std::max(present, planned);
        }
      }
    }
  }
  return totals;
}

bool allows_unverified(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  const proto::MoveRecord* move =
      vswitch.move_ids().empty() ? nullptr : store.find_move(vswitch.move_ids(0));
  const proto::OperationRecord* operation =
      move == nullptr ? nullptr : store.find_operation(move->view().operation_id());
  return operation != nullptr && allows_unverified_moves(operation->view());
}

class ListBuilder {
 public:
  ListBuilder(const ClusterState& state, EndpointId moving_id)
      : state_(state), moving_id_(moving_id) {}

  void add_path(const proto::Member& from, const proto::Member& to) {
    const SitePair sites{get_site(state_.store, from.switch_name()),
                         get_site(state_.store, to.switch_name())};
    if (sites.first == sites.second) {
      return;
    }
    const auto [shared, is_new] = entries_.try_emplace(sites);
    if (is_new) {
      const Totals totals = sum_traffic(state_, sites, moving_id_);
      shared->second.set_present_bytes_per_s(totals.present_bytes_per_s);
      shared->second.set_planned_bytes_per_s(totals.planned_bytes_per_s);
      shared->second.set_site_pair_index(entries_.size());
    }
    proto::SiteTraffic& entry = *list_.Add();
    entry = shared->second;
    entry.set_from_address(from.address());
    entry.set_to_address(to.address());
  }

  // Adds both directions of the link between `target` and the present switch of its peer.
  void add_link(const proto::Member& target, EndpointId peer_id) {
    proto::Member peer = target;
    if (const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(peer_id)) {
      peer = state_.get_acting_primary(vswitch->placement());
    } else if (const proto::AttachmentRecord* attachment = state_.store.find_attachment(peer_id)) {
      peer = make_gateway_member(*attachment);
    } else if (const proto::Member* gateway =
                   find_lane_gateway(state_.store, moving_id_, peer_id)) {
      peer = *gateway;
    }
    add_path(peer, target);
    add_path(target, peer);
  }

  SiteTrafficList take_list() { return std::move(list_); }

 private:
  const ClusterState& state_;
  EndpointId moving_id_;
  std::map<SitePair, proto::SiteTraffic> entries_;
  SiteTrafficList list_;
};

// Adds the links that the source of a bucket transfer passes to a target in another site.
void add_transfer_links(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                        const proto::VSwitchTraffic& traffic, ListBuilder& builder) {
  const StoreCache& store = state.store;
  const EndpointId id = vswitch.placement().vswitch_id();
  const proto::EndpointGroup& map = get_group(store.get_slice_of(vswitch), id);
  if (map.transfer().phase() != proto::BucketTransfer::PHASE_COPYING ||
      get_shard_id(map, map.transfer().source_index()) != id) {
    return;
  }
  const proto::Member& target = state.get_acting_primary(
      store.find_vswitch(get_shard_id(map, map.transfer().target_index()))->placement());
  if (get_site(store, target.switch_name()) !=
      get_site(store, state.get_acting_primary(vswitch.placement()).switch_name())) {
    for (const proto::VSwitchTraffic::Link& link : traffic.links()) {
      builder.add_link(target, link.peer_id());
    }
  }
}

}  // namespace

SiteTrafficList list_site_traffic(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const StoreCache& store = state.store;
  const proto::Placement& placement = vswitch.placement();
  const proto::VSwitchTraffic* traffic = state.observations.find_traffic(placement.vswitch_id());
  if (traffic == nullptr) {
    return {};
  }
  ListBuilder builder(state, placement.vswitch_id());
  add_transfer_links(state, vswitch, *traffic, builder);
  if (!placement.needs_capacity_proof() || placement.pending().members().empty() ||
      allows_unverified(store, vswitch)) {
    return builder.take_list();
  }
  const proto::Member& target = get_primary(placement.pending());
  const EndpointSites own = get_endpoint_sites(store, placement.vswitch_id());
  if (own.planned != own.present) {
    for (const proto::VSwitchTraffic::Link& link : traffic->links()) {
      builder.add_link(target, link.peer_id());
    }
  }
  for (const proto::Member& backup : placement.pending().members()) {
    const SitePair sites{own.planned, get_site(store, backup.switch_name())};
    if (count_log_streams(store, placement.pending(), sites) >
        count_log_streams(store, placement.current(), sites)) {
      builder.add_path(target, backup);
    }
  }
  return builder.take_list();
}

SiteTrafficList list_site_traffic(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  ListBuilder builder(state, update.attachment_id());
  if (update.has_move() && !update.move().allow_unverified()) {
    if (const EndpointSites own = get_endpoint_sites(state.store, update.attachment_id());
        own.planned != own.present) {
      builder.add_link(update.move().target(), update.port().peer_id());
    }
  }
  return builder.take_list();
}

}  // namespace zinnia::reconciler
