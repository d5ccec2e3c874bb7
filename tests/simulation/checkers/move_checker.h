#pragma once

#include <set>

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P5. A move ends once. A committed move leaves the vswitch on its target, and no replica ever
// enters the epoch of an aborted one. Only an apply request changes a slice's configuration.
class MoveChecker : public Observer {
 public:
  explicit MoveChecker(Cluster& cluster) : cluster_(cluster) {}

 private:
  void handle_transaction(const std::vector<RecordWrite>& writes) override;
  void handle_report(const SimulatedSwitch& sender, const proto::SwitchMessage& message) override;

  void check_move(const proto::MoveRecord& before, const proto::MoveRecord& after);
  void check_placement(const proto::Placement& before, const proto::Placement& after);
  void check_slice(const proto::SliceRecord& before, const proto::SliceRecord& after,
                   bool is_part_of_move);
  void check_epoch(EndpointId id, Epoch epoch);

  Cluster& cluster_;
  // Pairs of a vswitch ID and an epoch. An epoch that ends in a recovery does not count as aborted.
  std::set<std::pair<EndpointId, Epoch>> aborted_epochs_;
  std::set<std::pair<EndpointId, Epoch>> entered_epochs_;
};

}  // namespace zinnia::simulation
