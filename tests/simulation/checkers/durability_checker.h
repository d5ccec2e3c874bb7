#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P1. No endpoint consumes a packet before two machines store the record that produced it. State is
// lost only when the copies that recovery needs were destroyed. Replicas at the same log position
// have the same tables.
class DurabilityChecker : public Observer {
 public:
  explicit DurabilityChecker(Cluster& cluster) : cluster_(cluster) {}

 private:
  // One direction of a link: its ID, the sending endpoint, and the generations of the sender and
  // the receiver.
  using StreamKey = std::tuple<LinkId, EndpointId, uint32_t, uint32_t>;
  // The two highest output cursors on distinct machines.
  struct StoredCursors {
    uint64_t highest = 0;
    size_t highest_machine = 0;
    uint64_t second_highest = 0;
  };

  void handle_poll(const SimulatedSwitch& polled) override;
  void handle_transaction(const std::vector<RecordWrite>& writes) override;
  void handle_tick() override;
  void check_final_state() override;

  void record_stored_cursors(const SimulatedSwitch& host, EndpointId id, const Replica& replica);
  void check_input_cursor(const SimulatedSwitch& host, const LinkPort& port);
  bool is_quorum_destroyed(const proto::ReplicaSet& set) const;
  bool is_state_loss_justified(const proto::Placement& placement) const;
  void compare_replicas(EndpointId id);

  Cluster& cluster_;
  absl::flat_hash_map<StreamKey, StoredCursors> stored_cursors_;
  // The log position of the next digest comparison, by vswitch and pair of replicas.
  absl::flat_hash_map<std::tuple<EndpointId, ReplicaId, ReplicaId>, uint64_t> compared_positions_;
};

}  // namespace zinnia::simulation
