#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/cluster.h"

namespace zinnia::simulation {

// A packet touches only the entries of its bucket: a shard holds only flows whose packets are
// steered to it or are being transferred, and no packet reaches another shard. A shard that
// continues from an outdated log after StateLost may also keep the flows of that log.
class ShardChecker : public Observer {
 public:
  explicit ShardChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

 private:
  // The flows with which a shard has started a generation.
  struct RecoveredFlows {
    uint32_t generation = 0;
    std::set<std::string> keys;
  };

  void handle_state_loss(const Slice& slice, int vswitch_index) override;
  void handle_move_change(const proto::MoveView& before, const proto::MoveView& after) override;
  void handle_tick() override;
  void check_final_state() override;

  void check_flows(const Replica& replica, const proto::VSwitchView& view);

  Cluster& cluster_;
  // Of the shards that have raised StateLost.
  std::map<EndpointId, RecoveredFlows> recovered_flows_;
  // The slice and vswitch names of the unfinished splits and merges, by move ID.
  std::map<uint64_t, std::pair<std::string, std::string>> reshardings_;
  // The shards of a vswitch that lost state in a split or merge. Neither end of that transfer owns
  // its buckets until a controller decides, so both may count `wrong_shard`.
  std::set<EndpointId> interrupted_shard_ids_;
  uint64_t tick_count_ = 0;
};

}  // namespace zinnia::simulation
