#pragma once

#include <set>
#include <string>
#include <vector>

#include "zinnia/api.pb.h"
#include "zinnia/monitoring.pb.h"

namespace zinnia {

// Turns the detours between sites, which are not in the store, into events.
class DetourMonitor {
 public:
  // `detours` is a sample of all present ones.
  std::vector<proto::ClusterEvent> add_sample(const std::vector<proto::DetourView>& detours);

 private:
  // "FIRST and SECOND" for the sites of each detour in the last sample.
  std::set<std::string> site_pairs_;
};

}  // namespace zinnia
