#include "failover/traffic_meter.h"

namespace zinnia {
namespace {

// Returns the meter with `key` in `meters`, after moving it there from `former_meters`.
auto& retain_meter(auto& meters, auto& former_meters, uint64_t key) {
  meters.insert(former_meters.extract(key));
  return meters[key];
}

// The sum of the demands of several paths that cross one link in the same direction.
struct SharedDemand {
  uint64_t bytes_per_s = 0;
  int path_count = 0;
};

// The paths between a distant `target` and the switches next to this one share a link, which each
// of them may fit alone. This switch's path to `target` crosses it too, and proves their sum.
// `learner_bytes_per_s` is the log on that path, which the handoff ends.
void add_shared_demands(const SwitchContext& local, Address target, uint64_t learner_bytes_per_s,
                        PathDemands& demands) {
  SharedDemand inbound;
  SharedDemand outbound;
  for (const auto& [path, bytes_per_s] : demands) {
    const bool is_inbound = path.second == target;
    const Address peer = is_inbound ? path.first : path.second;
    // The prover itself adds up the demands of a slice's vswitches that leave this switch together.
    if (bytes_per_s != 0 && peer != local.address && is_much_closer(local, peer, target)) {
      SharedDemand& shared = is_inbound ? inbound : outbound;
      shared.bytes_per_s += bytes_per_s;
      ++shared.path_count;
    }
  }
  inbound.bytes_per_s -= std::min(inbound.bytes_per_s, learner_bytes_per_s);
  const auto raise_demand = [&](Address from, Address to, const SharedDemand& shared) {
    if (shared.path_count > 1) {
      uint64_t& demand = demands[{from, to}];
      demand = std::max(demand, shared.bytes_per_s);
    }
  };
  raise_demand(local.address, target, inbound);
  raise_demand(target, local.address, outbound);
}

}  // namespace

void TrafficMeter::add_samples(const Primary& primary, const LogShipper& shipper,
                               const proto::Placement& placement, Time now) {
  first_sample_time_ = std::min(first_sample_time_, now);
  covers_interval_ = now >= first_sample_time_ + kTrafficInterval;
  auto former_links = std::exchange(links_, {});
  for (const auto& port : primary.get_ports()) {
    Link& link = retain_meter(links_, former_links, port->get_end().link_id);
    link.peer_id = port->get_end().peer_id;
    link.meter.add_sample(*port, now);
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

void TrafficMeter::add_statistics(proto::EndpointStatistics& statistics) const {
  if (!covers_interval_) {
    return;
  }
  proto::VSwitchTraffic& traffic = *statistics.mutable_traffic();
  traffic.set_log_bytes_per_s(commits_.get_bytes_per_s());
  for (const auto& [link_id, link] : links_) {
    if (link.meter.get_input_bytes_per_s() + link.meter.get_output_bytes_per_s() != 0) {
      proto::VSwitchTraffic::Link& rates = *traffic.add_links();
      rates.set_peer_id(link.peer_id);
      rates.set_input_bytes_per_s(link.meter.get_input_bytes_per_s());
      rates.set_output_bytes_per_s(link.meter.get_output_bytes_per_s());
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
  for (const auto& [link_id, link] : links_) {
    const Address neighbor = slice_.forwarding.get_location(link.peer_id).address;
    // A neighbor that is lossy or down would fail the proof of any path.
    if (!keeps_primary && get_path_state(slice_, neighbor) == PathState::kReachable) {
      link.meter.add_demands(slice_.local, target, neighbor, demands);
    }
  }
  const uint64_t log_rate = commits_.get_bytes_per_s();
  uint64_t target_applied_rate = 0;
  for (const proto::Member& member : pending.members()) {
    const auto follower = followers_.find(member.replica_id());
    const uint64_t applied_rate =
        follower == followers_.end() ? 0 : std::min(follower->second.get_bytes_per_s(), log_rate);
    if (&member == new_primary) {
      target_applied_rate = applied_rate;
    }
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
  if (!keeps_primary) {
    add_shared_demands(slice_.local, target, target_applied_rate, demands);
  }
  return demands;
}

}  // namespace zinnia
