#pragma once

#include <functional>

#include "traffic/verdict.h"

namespace zinnia::traffic {

// What the loss of some lanes did to one tenant. All but `window` come from its sampled flows.
struct LaneFaultEffect {
  // The send times of the packets that the lost lanes may have held. It ends with their eviction,
  // and is empty without one.
  Window window;
  // Of the flows that are known to have used only other lanes, in one direction.
  uint64_t other_lane_packet_count = 0;
  uint64_t other_lane_lost_count = 0;
  Duration other_lane_max_delay{};
  // Of the remaining flows: the longest delay, or time from the fault to a lost packet's sending.
  Duration outage{};
};

// `fault` lasts from the injection to the repair, and hit the lanes whose address `is_hit`.
// Packets from `next_event_time` on are ignored.
LaneFaultEffect analyze_lane_fault(const proto::TrafficResults& results, uint32_t tenant,
                                   const Window& fault, Time next_event_time,
                                   const std::function<bool(const std::string&)>& is_hit);

}  // namespace zinnia::traffic
