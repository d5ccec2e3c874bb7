#include "failover/bucket_path_check.h"

#include "failover/path_check.h"

namespace zinnia {
namespace {

// The part of the source's log that holds the copy for `target_id`, and ends with the transfer.
uint64_t get_copy_log_rate(const TrafficMeter& meter, EndpointId target_id) {
  proto::EndpointStatistics statistics;
  meter.add_statistics(statistics);
  const proto::VSwitchTraffic& traffic = statistics.traffic();
  const auto link =
      std::ranges::find(traffic.links(), target_id, &proto::VSwitchTraffic::Link::peer_id);
  return link != traffic.links().end()
             ? std::min(link->output_bytes_per_s(), traffic.log_bytes_per_s())
             : 0;
}

}  // namespace

std::optional<TransferRole> BucketPathCheck::find_role() const {
  const ReplicaState::Metadata& metadata = log_.get_committed_metadata();
  const proto::EndpointGroup* shards = metadata.find_shards();
  return shards != nullptr && shards->transfer().phase() == proto::BucketTransfer::PHASE_COPYING &&
                 metadata.transfer.stage() == proto::TransferState::STAGE_READY
             ? find_transfer_role(*shards, metadata.config->spec.shard().index())
             : std::nullopt;
}

// A lane without a session may be down. The controller compares the lanes of both ends.
std::vector<Address> BucketPathCheck::list_required_neighbors() const {
  std::vector<Address> addresses;
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    const Location peer = context_.slice.forwarding.get_location(link.end.peer_id);
    if (link.is_lane() ? link.end.peer_generation != 0 : peer.view.epoch != 0) {
      addresses.push_back(peer.address);
    }
  }
  remove_duplicates(addresses);
  return addresses;
}

// Those of a move to the target's replicas, in proportion to the transferred buckets.
PathDemands BucketPathCheck::list_demands(const TrafficMeter& traffic) const {
  const proto::EndpointGroup& shards = *log_.get_committed_metadata().find_shards();
  const proto::BucketTransfer& transfer = shards.transfer();
  const EndpointId target_id = get_shard_id(shards, transfer.target_index());
  const ForwardingTable& forwarding = context_.slice.forwarding;
  proto::ReplicaSet target_set;
  for (const Address address : forwarding.list_members(target_id)) {
    proto::Member& member = *target_set.add_members();
    member.set_address(address.value);
    // No follower of this shard has such an ID.
    member.set_replica_id(~address.value);
  }
  target_set.set_planned_primary_id(~forwarding.get_location(target_id).address.value);
  const uint64_t owned_count = std::max<uint64_t>(
      std::ranges::count(view_string(shards.bucket_owners()), transfer.source_index()), 1);
  PathDemands demands = traffic.list_demands(target_set);
  const uint64_t copy_bytes_per_s = get_copy_log_rate(traffic, target_id);
  for (const proto::Member& member : target_set.members()) {
    uint64_t& demand = demands[{forwarding.get_location(target_id).address, {member.address()}}];
    demand -= std::min(demand, copy_bytes_per_s);
  }
  for (auto& [path, bytes_per_s] : demands) {
    bytes_per_s = bytes_per_s * transfer.buckets().size() / owned_count;
  }
  return demands;
}

Time BucketPathCheck::run(const TrafficMeter& traffic, Time now) {
  const std::optional<TransferRole> role = find_role();
  if (!role.has_value()) {
    attempt_.reset();
    return kNever;
  }
  const uint64_t id = log_.get_committed_metadata().transfer.id();
  if (!attempt_.has_value() || attempt_->transfer_id != id) {
    attempt_ = Attempt{id, now};
    if (role == TransferRole::kSource) {
      attempt_->capacity_check =
          std::make_unique<CapacityCheck>(context_.slice, context_.id, &context_.control_task);
    }
  }
  if (role == TransferRole::kSource) {
    return attempt_->capacity_check->ask_switches(list_demands(traffic), now);
  }
  unproven_address_ = {};
  for (const Address address : list_required_neighbors()) {
    if (prove_path(context_.slice, address, attempt_->start_time, now) > PathState::kDegraded) {
      unproven_address_ = address;
    }
  }
  if (unproven_address_ == Address{}) {
    return kNever;
  }
  if (attempt_->retry.is_due(now)) {
    attempt_->retry.record_attempt(now);
  }
  return attempt_->retry.get_deadline();
}

void BucketPathCheck::add_status(proto::BucketTransferStatus& status) const {
  const std::optional<TransferRole> role = find_role();
  if (!role.has_value()) {
    return;
  }
  if (!attempt_.has_value() || attempt_->transfer_id != status.id()) {
    // run() has yet to start the proofs.
    status.set_is_ready(false);
  } else if (role == TransferRole::kTarget) {
    status.set_unproven_address(unproven_address_.value);
  } else {
    status.set_lacks_capacity_proof(!attempt_->capacity_check->is_proven());
    if (const auto& path = attempt_->capacity_check->get_narrow_path()) {
      *status.mutable_narrow_path() = *path;
    }
  }
}

}  // namespace zinnia
