#include "failover/members.h"

#include "base/gateway_timeouts.h"

namespace zinnia {

const proto::Member* find_member(const Members& members, ReplicaId replica_id) {
  const auto member = std::ranges::find(members, replica_id, &proto::Member::replica_id);
  return member == members.end() ? nullptr : &*member;
}

std::vector<const proto::Member*> list_named_members(const proto::Placement& placement) {
  std::vector<const proto::Member*> named;
  for (const Members* members :
       {&placement.current().members(), &placement.pending().members(), &placement.retiring()}) {
    named.insert(named.end(), members->pointer_begin(), members->pointer_end());
  }
  return named;
}

std::vector<const proto::Member*> list_all_replicas(const proto::Placement& placement) {
  std::vector<const proto::Member*> members = list_named_members(placement);
  for (const proto::Learner& remote : placement.remote_replicas()) {
    members.push_back(&remote.member());
  }
  return members;
}

const proto::Learner* find_remote_replica(const proto::Placement& placement, ReplicaId replica_id) {
  for (const proto::Learner& remote : placement.remote_replicas()) {
    if (remote.member().replica_id() == replica_id) {
      return &remote;
    }
  }
  return nullptr;
}

void remove_duplicates(std::vector<Address>& addresses) {
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
}

std::vector<Address> list_neighbor_addresses(const SliceContext& slice, const ReplicaState& state) {
  std::vector<Address> addresses;
  for (const ReplicaState::Link& link : state.get_links()) {
    // A lane without a session has no location, and may start one at any time.
    if (link.is_lane()) {
      addresses.push_back(link.lane_address);
    } else if (const Location peer = slice.forwarding.get_location(link.end.peer_id);
               peer.view.epoch != 0) {
      addresses.push_back(peer.address);
    }
  }
  remove_duplicates(addresses);
  return addresses;
}

std::vector<std::vector<Address>> list_lane_gateways(const ReplicaState& state) {
  std::vector<std::vector<Address>> ports;
  for (const auto& [port_id, group] : state.get_metadata().peer_groups) {
    if (group.is_lane_group()) {
      std::vector<Address>& gateways = ports.emplace_back();
      for (const proto::EndpointGroup::Member& lane : group.members()) {
        gateways.push_back({lane.address()});
      }
    }
  }
  return ports;
}

bool has_majority(const SliceContext& slice, const ReplicaState& state) {
  return std::ranges::count_if(state.get_replica_set().members(), [&](const proto::Member& member) {
           return get_path_state(slice, member) != PathState::kUnreachable;
         }) > 1;
}

Duration get_commit_poll_interval(const SliceContext& slice, const ReplicaState& state) {
  return has_majority(slice, state) ? kMinRetryInterval : kMaxRetryInterval;
}

bool may_gateway_be_congested(const SliceContext& slice, Address gateway) {
  return slice.estimate_rtt(gateway) > kMaxLocalGatewayRtt ||
         !slice.local.monitor.is_silent(gateway);
}

bool is_vswitch(const SliceContext& slice, EndpointId endpoint_id) {
  return slice.forwarding.is_vswitch(endpoint_id);
}

PathState get_path_state(const SliceContext& slice, Address address) {
  return address == slice.local.address ? PathState::kReachable
                                        : slice.local.monitor.get_state(address);
}

PathState get_path_state(const SliceContext& slice, const proto::Member& member) {
  return slice.local.get_path_state(member);
}

Duration compute_successor_timeout(const SliceContext& slice, Address address) {
  return kSuccessorTimeout + 2 * std::min(slice.estimate_rtt(address), kMaxUsableRtt);
}

bool probe_switch(const SliceContext& slice, Address address) {
  slice.local.monitor.check_liveness(address);
  return get_path_state(slice, address) <= PathState::kDegraded;
}

void PeerWatches::set_addresses(std::vector<Address> addresses) {
  remove_duplicates(addresses);
  if (addresses == addresses_) {
    return;
  }
  addresses_ = std::move(addresses);
  const std::vector<PeerMonitor::Watch> former_watches = std::exchange(watches_, {});
  for (const Address address : addresses_) {
    watches_.push_back(context_.slice.watch_peer(address, &context_.control_task));
  }
}

}  // namespace zinnia
