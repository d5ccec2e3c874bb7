#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "lab/lab.h"
#include "lab/workload.h"

namespace zinnia::lab {

// Of the vswitch with the most. One without `sharding` has one.
int find_max_shard_count(const proto::SliceList& list);

// What the controllers have said about each vswitch or shard.
class ReplicaHistory {
 public:
  void observe_slices(const proto::SliceList& list, Time time);

  int get_max_shard_count() const { return max_shard_count_; }
  // The number of primaries that were named after the first one of their epoch and term.
  uint64_t count_conflicts() const;
  // The terms that began after the first observation, except the first of each epoch.
  uint64_t count_elections() const;
  // When the vswitch was first protected in an epoch after `epoch` without the process that
  // `lost_switch` ran until `restart_time`, or was deleted. kNever if neither has happened.
  Time find_protection_time(uint64_t vswitch_id, uint64_t epoch, const std::string& lost_switch,
                            Time restart_time) const;

 private:
  struct Epoch {
    uint64_t first_term = 1;
    std::map<uint64_t, std::set<std::string>> primaries_by_term;
    std::set<std::string> members;
    Time protection_time = kNever;
  };
  struct VSwitch {
    std::map<uint64_t, Epoch> epochs;
    Time last_listed_time{};
  };

  std::map<uint64_t, VSwitch> vswitches_;
  std::optional<Time> last_observation_time_;
  int max_shard_count_ = 0;
};

// Polls the slices at every controller until its destruction. Thread-safe.
class SliceMonitor {
 public:
  SliceMonitor(Lab& lab, const Workload& workload, proto::SliceList initial_slices);

  // The current slices. Unless the controllers answer promptly, it returns their last answer, so
  // that a fault does not wait for a quorum.
  proto::SliceList read_slices();
  ReplicaHistory get_history() const;

 private:
  void poll_controller(ApiClient& api, const std::stop_token& stop);

  Lab& lab_;
  const Workload& workload_;
  mutable std::mutex mutex_;
  std::condition_variable_any state_changed_;
  ReplicaHistory history_;
  proto::SliceList slices_;
  // When the request that returned `slices_` began.
  Time slices_time_{};
  // When read_slices() was last called.
  Time refresh_time_{};
  // One for each controller, because a request to a paused one blocks.
  std::vector<std::jthread> threads_;
};

}  // namespace zinnia::lab
