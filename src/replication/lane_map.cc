#include "replication/lane_map.h"

#include <algorithm>

#include "link/lane_marker.h"

namespace zinnia {
namespace {

using proto::LaneMap;

bool is_active(const LaneMap::Lane& lane) { return lane.state() == LaneMap::STATE_ACTIVE; }

LaneDecision get_decision(const LaneDecisions& decisions, EndpointId lane_id) {
  const auto entry = decisions.find(lane_id);
  return entry == decisions.end() ? LaneDecision{} : entry->second;
}

// Whether `map` admits the session of `lane`.
bool admits_session(const LaneMap& map, const LaneMap::Lane& lane) {
  const LaneMap::Lane& entry = get_lane_entry(map, lane.lane_id());
  return is_admitted(entry) && entry.session() == lane.session();
}

// Whether a lane is active in `map` and not in `other`.
bool has_further_active_lane(const LaneMap& map, const LaneMap& other) {
  return std::ranges::any_of(map.lanes(), [&](const LaneMap::Lane& lane) {
    return is_active(lane) && !is_active(get_lane_entry(other, lane.lane_id()));
  });
}

void append_marker(std::string& records, const auto& marker) {
  std::array<uint8_t, kRecordHeaderSize + sizeof(marker)> record;
  store_be32(record.data(), sizeof(marker));
  store(&record[kRecordHeaderSize], marker);
  records.append(record.begin(), record.end());
}

// An eviction discards the packets that are queued for its lane. So while an active lane of `map`
// may have failed, the sessions that are active in `former` keep their flows.
void postpone_drains(const LaneMap& former, const LaneDecisions& decisions, LaneMap& map) {
  const auto is_suspected = [&](const LaneMap::Lane& lane) {
    return get_decision(decisions, lane.lane_id()).is_suspected;
  };
  if (std::ranges::none_of(map.lanes(), [&](const LaneMap::Lane& lane) {
        return is_active(lane) &&
               (is_suspected(lane) || !get_decision(decisions, lane.lane_id()).may_gain_flows);
      })) {
    return;
  }
  for (LaneMap::Lane& lane : *map.mutable_lanes()) {
    if (is_admitted(lane) && !is_suspected(lane) && admits_session(former, lane) &&
        is_active(get_lane_entry(former, lane.lane_id()))) {
      lane.set_state(LaneMap::STATE_ACTIVE);
    }
  }
}

// Returns a map that has only `lanes`.
LaneMap assign_states(const LaneMap& former, const proto::EndpointGroup& group,
                      const LaneDecisions& decisions) {
  LaneMap map;
  for (const proto::EndpointGroup::Member& member : group.members()) {
    const LaneMap::Lane& logged = get_lane_entry(former, member.endpoint_id());
    const LaneDecision decision = get_decision(decisions, member.endpoint_id());
    const uint32_t session =
        std::max({logged.session(), decision.evicted_session, decision.admitted_session});
    if (session == 0) {
      continue;
    }
    LaneMap::Lane& lane = *map.add_lanes();
    lane.set_lane_id(member.endpoint_id());
    lane.set_session(session);
    lane.set_lease_extension_ms(decision.lease_extension_ms.value_or(logged.lease_extension_ms()));
    if (session > decision.evicted_session && (session > logged.session() || is_admitted(logged))) {
      // An idle session may end itself until its lane has heard that the drain is aborted.
      const bool may_end = logged.state() == LaneMap::STATE_IDLE && session == logged.session() &&
                           decision.group_version < group.version();
      lane.set_state(member.is_draining() || may_end ? LaneMap::STATE_IDLE : LaneMap::STATE_ACTIVE);
    }
  }
  postpone_drains(former, decisions, map);
  // An idle lane may have reported that it is drained, and may be removed at any moment. It becomes
  // active again only if no active lane is left to keep.
  for (const bool keeps_active_lanes : {true, false}) {
    if (std::ranges::any_of(map.lanes(), is_active)) {
      break;
    }
    for (LaneMap::Lane& lane : *map.mutable_lanes()) {
      if (is_admitted(lane) &&
          (!keeps_active_lanes || is_active(get_lane_entry(former, lane.lane_id())))) {
        lane.set_state(LaneMap::STATE_ACTIVE);
      }
    }
  }
  return map;
}

void add_evictions(const LaneMap& former, const LaneDecisions& decisions, LaneMap& map) {
  uint32_t confirmed_version = 0;
  for (const LaneMap::Lane& lane : former.lanes()) {
    if (const auto entry = decisions.find(lane.lane_id()); entry != decisions.end()) {
      confirmed_version = std::max(confirmed_version, entry->second.confirmed_version);
    }
    if (is_admitted(lane) && !admits_session(map, lane)) {
      LaneMap::Eviction& eviction = *map.add_evictions();
      eviction.set_lane_id(lane.lane_id());
      eviction.set_session(lane.session());
      eviction.set_version(map.version());
    }
  }
  for (const LaneMap::Eviction& eviction : former.evictions()) {
    if (eviction.version() > confirmed_version &&
        std::ranges::count(map.evictions(), eviction.lane_id(), &LaneMap::Eviction::lane_id) == 0) {
      *map.add_evictions() = eviction;
    }
  }
}

// Whether flows leave a session that may still deliver their earlier packets.
bool transfers_flows(const LaneMap& former, const LaneMap& map) {
  const bool has_new_lane = has_further_active_lane(map, former);
  return std::ranges::any_of(former.lanes(), [&](const LaneMap::Lane& lane) {
    return is_active(lane) && admits_session(map, lane) &&
           (has_new_lane || !is_active(get_lane_entry(map, lane.lane_id())));
  });
}

std::string encode_markers(const LaneMap& before, const LaneMap& after, const LaneMap::Lane& lane) {
  std::string records;
  for (const LaneMap::Eviction& eviction : after.evictions()) {
    append_marker(records,
                  EvictionMarker{.lane_id = eviction.lane_id(), .session = eviction.session()});
  }
  for (const LaneMap::Lane& other : after.lanes()) {
    if (is_active(other)) {
      append_marker(records,
                    ActiveLaneMarker{.lane_id = other.lane_id(), .session = other.session()});
    }
  }
  const bool gains_flows = is_active(lane) && (!admits_session(before, lane) ||
                                               !is_active(get_lane_entry(before, lane.lane_id())) ||
                                               has_further_active_lane(before, after));
  append_marker(records, MapMarker{.version = after.version(),
                                   .wait_version = gains_flows ? after.transfer_version() : 0});
  return records;
}

}  // namespace

const LaneMap::Lane& get_lane_entry(const LaneMap& map, EndpointId lane_id) {
  const auto lane = std::ranges::find(map.lanes(), lane_id, &LaneMap::Lane::lane_id);
  return lane == map.lanes().end() ? LaneMap::Lane::default_instance() : *lane;
}

LaneMapChange advance_lane_map(const LaneMap& former, const proto::EndpointGroup& group,
                               const LaneDecisions& decisions) {
  LaneMapChange change{assign_states(former, group, decisions)};
  LaneMap& map = change.map;
  const auto list_fields = [](const LaneMap::Lane& lane) {
    return std::tuple(lane.lane_id(), lane.session(), lane.state());
  };
  const auto needs_marker = [&](const LaneMap::Lane& lane) {
    return decisions.contains(lane.lane_id()) && decisions.at(lane.lane_id()).needs_marker;
  };
  if (std::ranges::none_of(map.lanes(), needs_marker) &&
      std::ranges::equal(map.lanes(), former.lanes(), {}, list_fields, list_fields)) {
    LaneMap unchanged = former;
    unchanged.mutable_lanes()->Swap(map.mutable_lanes());
    return {std::move(unchanged)};
  }
  map.set_version(former.version() + 1);
  map.set_transfer_version(transfers_flows(former, map) ? map.version()
                                                        : former.transfer_version());
  add_evictions(former, decisions, map);
  for (const LaneMap::Lane& lane : map.lanes()) {
    if (is_admitted(lane)) {
      change.markers[lane.lane_id()] = encode_markers(former, map, lane);
    }
  }
  return change;
}

}  // namespace zinnia
