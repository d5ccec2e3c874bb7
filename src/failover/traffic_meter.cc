#include "failover/traffic_meter.h"

namespace zinnia {
namespace {

// Returns the meter with `key` in `meters`, after moving it there from `former_meters`.
auto& retain_meter(auto& meters, auto& former_meters, uint64_t key) {
  meters.insert(former_meters.extract(key));
  return meters[key];
}

}  // namespace

void TrafficMeter::add_samples(const Primary& primary, const LogShipper& shipper,
                               const proto::Placement& placement, Time now) {
  auto former_links = std::exchange(links_, {});
  for (const auto& port : primary.get_ports()) {
    retain_meter(links_, former_links, port->get_end().link_id).add_sample(*port, now);
  }
  commits_.add_sample(log_.get_commit_position(), kTrafficInterval, now);
  auto former_followers = std::exchange(followers_, {});
  for (const proto::Member* member : list_named_members(placement)) {
    const ReplicaId id = member->replica_id();
    if (const uint64_t position = shipper.get_progress(id).position; position != 0) {
      retain_meter(followers_, former_followers, id).add_sample(position, kTrafficInterval, now);
    }
  }
}

PathDemands TrafficMeter::list_demands(const proto::ReplicaSet& pending) const {
  PathDemands demands;
  const proto::Member* new_primary = find_member(pending.members(), pending.planned_primary_id());
  if (new_primary == nullptr) {
    return demands;
  }
  const Address target{new_primary->address()};
  const bool keeps_primary = target == slice_.local.address;
  for (const proto::Port& port : log_.get_state().get_config().ports()) {
    const Address neighbor = slice_.forwarding.get_location(port.peer_id()).address;
    // A neighbor that is lossy or down would fail the proof of any path.
    if (const auto link = links_.find(port.link_id());
        link != links_.end() && !keeps_primary &&
        get_path_state(slice_, neighbor) == PathState::kReachable) {
      link->second.add_demands(slice_.local, target, neighbor, demands);
    }
  }
  const uint64_t log_rate = commits_.get_bytes_per_s();
  for (const proto::Member& member : pending.members()) {
    const auto follower = followers_.find(member.replica_id());
    const uint64_t applied_rate =
        follower == followers_.end() ? 0 : std::min(follower->second.get_bytes_per_s(), log_rate);
    const bool is_backup =
        follower != followers_.end() &&
        find_member(log_.get_state().get_replica_set().members(), member.replica_id()) != nullptr;
    uint64_t& demand = demands[{target, Address{member.address()}}];
    if (keeps_primary) {
      // What a learner applies is part of its path's traffic already.
      demand += is_backup ? 0 : log_rate - applied_rate;
    } else {
      demand += is_backup ? applied_rate : log_rate;
    }
  }
  return demands;
}

}  // namespace zinnia
