#pragma once

#include "reconciler/fake_store.h"
#include "simulation/observer.h"

namespace zinnia::simulation {

class Cluster;

// The linearizable store, and its records in parsed form for the checkers. SimulatedController
// adds the delays and failures.
class SimulatedStore {
 public:
  explicit SimulatedStore(Cluster& cluster) : cluster_(cluster) {}

  bool commit_transaction(const StateTransaction& transaction);
  const testing::FakeStore& get_contents() const { return contents_; }
  // Returns an empty record if `key`, which is relative to kStateKeyPrefix, is absent.
  const proto::StoreRecord& get_record(const std::string& key) const;
  const proto::VSwitchRecord& get_vswitch(EndpointId id) const;
  const std::map<std::string, proto::StoreRecord>& get_records() const { return records_; }

 private:
  Cluster& cluster_;
  testing::FakeStore contents_;
  std::map<std::string, proto::StoreRecord> records_;
};

// One line with the sets, the phase and the epochs.
std::string format_placement(const proto::Placement& placement);

}  // namespace zinnia::simulation
