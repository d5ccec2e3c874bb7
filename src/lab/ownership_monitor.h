#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "lab/lab.h"

namespace zinnia::lab {

// Checks that all controllers, at all times, name one primary for each epoch of a vswitch.
// Thread-safe.
class OwnershipMonitor {
 public:
  // Polls every controller of `lab` until destruction.
  void start_polling(Lab& lab);
  void observe_slices(const proto::SliceList& list);
  // The number of primaries that were named after the first one of their epoch.
  uint64_t get_conflict_count() const;

 private:
  mutable std::mutex mutex_;
  // By vswitch ID and epoch.
  std::map<std::pair<uint64_t, uint64_t>, std::set<std::string>> primaries_;
  uint64_t conflict_count_ = 0;
  // One for each controller, because a request to a paused one blocks.
  std::vector<std::jthread> threads_;
};

}  // namespace zinnia::lab
