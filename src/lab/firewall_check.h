#pragma once

#include <cstdint>
#include <vector>

#include "zinnia/api.pb.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::lab {

// The packets of one path that rightly find no entry in a firewall.
struct PathOpenings {
  proto::TrafficPath path;
  uint64_t flow_count = 0;
  uint64_t unsolicited_count = 0;
};

// A firewall consults its rules only for a packet without an entry, and its rule counters are
// replicated. Returns how many more packets the firewalls of `slice` allowed by rule than the paths
// through them explain. Each is an entry that was lost and then recreated by live traffic.
uint64_t count_recreated_entries(const proto::SliceSpec& slice,
                                 const proto::SliceStatistics& statistics,
                                 const std::vector<PathOpenings>& paths);

}  // namespace zinnia::lab
