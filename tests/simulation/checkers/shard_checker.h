#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// A packet touches only the entries of its bucket: a shard holds only flows whose packets are
// steered to it or are being transferred, and no packet reaches another shard.
class ShardChecker : public Observer {
 public:
  explicit ShardChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

 private:
  void handle_state_loss(const Slice& slice, int) override { damaged_slices_.insert(slice.index); }
  void handle_tick() override;
  void check_final_state() override;

  void check_flows(const Replica& replica, const std::string& shard_name);

  Cluster& cluster_;
  std::set<size_t> damaged_slices_;
  uint64_t tick_count_ = 0;
};

}  // namespace zinnia::simulation
