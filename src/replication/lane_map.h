#pragma once

// The transitions of a port's proto::LaneMap. See journal/lanes-at-the-vswitch.md.

#include <map>
#include <optional>
#include <string>

#include "base/view.h"
#include "zinnia/log.pb.h"

namespace zinnia {

// What a primary has decided about one lane.
struct LaneDecision {
  // No session up to this one is admitted any longer.
  uint32_t evicted_session = 0;
  // It is admitted if it is later than that one and than the logged one.
  uint32_t admitted_session = 0;
  // The client has read the markers of this version.
  uint32_t confirmed_version = 0;
  // LaneReport.group_version.
  uint64_t group_version = 0;
  // Starts a new version even if nothing changes, so that the lanes confirm their earlier packets.
  bool needs_marker = false;
  // Its eviction may follow, so its own drain waits for no other lane.
  bool is_suspected = false;
  // Since the latest drain began, it has answered and has proved the capacity of its paths.
  bool may_gain_flows = false;
  // Replaces LaneMap.Lane.lease_extension_ms, which starts no new version.
  std::optional<uint32_t> lease_extension_ms;
};

// By lane.
using LaneDecisions = std::map<EndpointId, LaneDecision>;

struct LaneMapChange {
  // It keeps its version if nothing has changed.
  proto::LaneMap map;
  // By lane: the records to append to its link.
  std::map<EndpointId, std::string> markers;
};

// A lane without an entry is evicted, in session zero.
const proto::LaneMap::Lane& get_lane_entry(const proto::LaneMap& map, EndpointId lane_id);

inline bool is_admitted(const proto::LaneMap::Lane& lane) {
  return lane.state() != proto::LaneMap::STATE_EVICTED;
}

LaneMapChange advance_lane_map(const proto::LaneMap& former, const proto::EndpointGroup& group,
                               const LaneDecisions& decisions);

}  // namespace zinnia
