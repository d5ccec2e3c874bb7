#pragma once

#include "replication/replica_state.h"

namespace zinnia {

using Members = google::protobuf::RepeatedPtrField<proto::Member>;

// The newest instructions of the controller for one vswitch. VSwitchContext has the configuration.
struct DesiredVSwitch {
  proto::Placement placement;
  uint64_t drain_fence = 0;
};

// Returns null if there is no such member.
const proto::Member* find_member(const Members& members, ReplicaId replica_id);

// The current, pending and retiring members. One may be listed twice.
std::vector<const proto::Member*> list_named_members(const proto::Placement& placement);
// The same, followed by the remote replicas.
std::vector<const proto::Member*> list_all_replicas(const proto::Placement& placement);

// Returns null unless `replica_id` is in `placement.remote_replicas`.
const proto::Learner* find_remote_replica(const proto::Placement& placement, ReplicaId replica_id);

// The switches of the neighbors' primaries, as far as they are known, each once.
std::vector<Address> list_neighbor_addresses(const SliceContext& slice, const ReplicaState& state);
// For each port with lanes, their gateways.
std::vector<std::vector<Address>> list_lane_gateways(const ReplicaState& state);

// Whether this replica may reach another member of its set.
bool has_majority(const SliceContext& slice, const ReplicaState& state);
// For the control task of a primary, which no commit wakes.
Duration get_commit_poll_interval(const SliceContext& slice, const ReplicaState& state);
// Whether congestion would explain why `gateway` is unreachable.
bool may_gateway_be_congested(const SliceContext& slice, Address gateway);

// False for an attachment, and while the endpoint's location is unknown.
bool is_vswitch(const SliceContext& slice, EndpointId endpoint_id);

// A switch always reaches itself, and never a member whose process has restarted.
PathState get_path_state(const SliceContext& slice, Address address);
PathState get_path_state(const SliceContext& slice, const proto::Member& member);

// Probes a watched switch, and returns whether it has answered so far.
bool probe_switch(const SliceContext& slice, Address address);

// kSuccessorTimeout plus two round trips to `address`, which allow for one retransmission.
Duration compute_successor_timeout(const SliceContext& slice, Address address);

// Keeps peers under observation. Their changes wake the vswitch's control task.
class PeerWatches {
 public:
  explicit PeerWatches(const VSwitchContext& context) : context_(context) {}

  void set_addresses(std::vector<Address> addresses);
  const std::vector<Address>& get_addresses() const { return addresses_; }

 private:
  const VSwitchContext& context_;
  std::vector<Address> addresses_;
  std::vector<PeerMonitor::Watch> watches_;
};

void remove_duplicates(std::vector<Address>& addresses);

}  // namespace zinnia
