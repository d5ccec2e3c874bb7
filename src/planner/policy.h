#pragma once

// The order of preference among the switches of a site. Creation, repair and every plan use it,
// for replicas and for attachments. delay.h has the order among sites.

#include <tuple>

#include "planner/fleet.h"

namespace zinnia::planner {

enum class Fit : uint8_t { kWithHeadroom, kOnStandby, kWithoutHeadroom, kOverloaded };

// `usage` includes the load that is being placed.
inline Fit classify_fit(const Load& usage, const Load& capacity, const Load& max_utilization,
                        bool is_standby = false) {
  if (exceeds_limit(usage, capacity, kFullUtilization)) {
    return Fit::kOverloaded;
  }
  if (exceeds_limit(usage, capacity, max_utilization)) {
    return Fit::kWithoutHeadroom;
  }
  return is_standby ? Fit::kOnStandby : Fit::kWithHeadroom;
}

// Zero if no rack holds a majority of a replica set, which is always two. A pair with the primary,
// replica 0, counts twice: its loss may lose commits, unlike that of both backups.
int compute_rack_risk(size_t replica_count, const auto& shares_rack) {
  int risk = 0;
  for (size_t second = 1; second < replica_count; ++second) {
    for (size_t first = 0; first < second; ++first) {
      if (shares_rack(first, second)) {
        risk += first == 0 ? 2 : 1;
      }
    }
  }
  return risk;
}

// Lower is better. Distinct racks are worth a switch's headroom, but not its overload.
inline std::tuple<bool, int, Fit> rank_switch(Fit fit, int rack_risk) {
  return {fit == Fit::kOverloaded, rack_risk, fit};
}

}  // namespace zinnia::planner
