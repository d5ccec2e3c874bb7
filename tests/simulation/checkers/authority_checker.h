#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P3. Each epoch has one primary. Once an epoch has committed, its log contains everything that
// earlier epochs have committed or will commit. Locations only move forward, and the controllers
// agree on them in the end.
class AuthorityChecker : public Observer {
 public:
  explicit AuthorityChecker(Cluster& cluster) : cluster_(cluster) {}

 private:
  struct EpochHistory {
    std::string primary_incarnation;
    uint64_t start_position = 0;
    // A record boundary. Zero until the epoch commits.
    uint64_t commit_position = 0;
    std::deque<uint64_t> uncommitted_boundaries;
  };
  using History = std::map<Epoch, EpochHistory>;

  void handle_poll(const SimulatedSwitch& polled) override;
  void handle_report(const SimulatedSwitch& sender, const proto::SwitchMessage& message) override;
  void check_final_state() override;

  void check_primary(const SimulatedSwitch& host, EndpointId id, const Replica& replica);
  void check_commit(EndpointId id, const History& history, History::const_iterator committing);

  Cluster& cluster_;
  // By vswitch ID and generation.
  std::map<std::pair<EndpointId, uint32_t>, History> histories_;
  // By gateway incarnation and attachment ID.
  std::map<std::pair<std::string, EndpointId>, Epoch> neighbor_epochs_;
};

}  // namespace zinnia::simulation
