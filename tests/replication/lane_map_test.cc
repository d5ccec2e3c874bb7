#include "replication/lane_map.h"

#include <gmock/gmock.h>

#include <random>

#include "link/lane_marker.h"
#include "link/lane_selector.h"
#include "packet/frame_builder.h"

namespace zinnia::lane_map_test {
namespace {

using proto::LaneMap;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr EndpointId kLaneCount = 4;

// Lanes 1 to 3 start active in session 1, at version 1.
class LaneMapTest : public testing::Test {
 protected:
  struct Markers {
    std::vector<std::pair<EndpointId, uint32_t>> evictions;
    uint32_t wait_version = 0;
  };

  LaneMapTest() {
    for (EndpointId id = 1; id <= kLaneCount; ++id) {
      group.add_members()->set_endpoint_id(id);
    }
    advance_map({{1, {0, 1}}, {2, {0, 1}}, {3, {0, 1}}});
  }

  void advance_map(LaneDecisions decisions = {}) {
    for (EndpointId id = 1; id <= kLaneCount; ++id) {
      decisions[id].may_gain_flows = id != silent_lane_id;
    }
    const LaneMapChange change = advance_lane_map(map, group, decisions);
    map = change.map;
    markers.clear();
    for (const auto& [id, records] : change.markers) {
      for (ByteReader reader(view_string(records)); !reader.is_empty();) {
        const Bytes body = reader.read_bytes(load_be32(reader.read_bytes(4).data()));
        if (const auto eviction = parse_marker<EvictionMarker>(body)) {
          markers[id].evictions.emplace_back(EndpointId{eviction->lane_id},
                                             uint32_t{eviction->session});
        } else if (const auto lane = parse_marker<ActiveLaneMarker>(body)) {
          EXPECT_EQ(get_lane_entry(map, lane->lane_id).state(), LaneMap::STATE_ACTIVE);
          EXPECT_EQ(get_lane_entry(map, lane->lane_id).session(), uint32_t{lane->session});
        } else {
          const MapMarker marker = parse_marker<MapMarker>(body).value_or(MapMarker{});
          EXPECT_EQ(uint32_t{marker.version}, map.version());
          EXPECT_TRUE(reader.is_empty());
          markers[id].wait_version = marker.wait_version;
        }
      }
    }
  }

  // The lane of each flow.
  std::vector<uint32_t> list_owners() const {
    std::vector<LaneSelector::Lane> lanes;
    for (const LaneMap::Lane& lane : map.lanes()) {
      if (lane.state() == LaneMap::STATE_ACTIVE) {
        lanes.push_back({lane.lane_id(), static_cast<uint32_t>(lane.lane_id())});
      }
    }
    LaneSelector selector(lanes);
    std::vector<uint32_t> owners;
    for (int host = 1; host <= 240; ++host) {
      owners.push_back(selector.select_link(
          build_frame({.source = "10.0.0." + std::to_string(host), .destination = "192.0.2.1"})));
    }
    return owners;
  }

  LaneMap::State get_state(EndpointId id) const { return get_lane_entry(map, id).state(); }

  EndpointId silent_lane_id = 0;
  proto::EndpointGroup group;
  LaneMap map;
  std::map<EndpointId, Markers> markers;
};

TEST_F(LaneMapTest, SpreadsFlowsOverTheActiveLanes) {
  for (const uint32_t id : {1, 2, 3}) {
    EXPECT_NEAR(std::ranges::count(list_owners(), id), 80, 25);
  }
  advance_map({{1, {1}}, {2, {1}}, {3, {1}}});
  EXPECT_THAT(list_owners(), testing::Each(LaneSelector::kNoLink));
}

TEST_F(LaneMapTest, NeverReadmitsAnEvictedSession) {
  advance_map({{1, {.evicted_session = 1}}});
  advance_map({{1, {.admitted_session = 1}}});
  EXPECT_EQ(map.version(), 2);
  EXPECT_THAT(markers, IsEmpty());
  advance_map({{1, {.admitted_session = 2}}});
  EXPECT_EQ(get_state(1), LaneMap::STATE_ACTIVE);
}

TEST_F(LaneMapTest, EvictionMakesNoLaneWait) {
  advance_map({{1, {.evicted_session = 1}}});
  EXPECT_FALSE(markers.contains(1));
  for (const EndpointId id : {2, 3}) {
    EXPECT_THAT(markers.at(id).evictions, ElementsAre(Pair(1, 1)));
    EXPECT_EQ(markers.at(id).wait_version, 0);
  }
}

TEST_F(LaneMapTest, RepeatsAnEvictionUntilTheClientHasReadIt) {
  group.mutable_members()->DeleteSubrange(0, 1);
  advance_map();
  advance_map({{2, {.confirmed_version = 1}}, {4, {.admitted_session = 1}}});
  EXPECT_THAT(markers.at(4).evictions, ElementsAre(Pair(1, 1)));
  group.mutable_members(0)->set_is_draining(true);
  advance_map({{2, {.confirmed_version = 2}}});
  EXPECT_THAT(markers.at(4).evictions, IsEmpty());
}

TEST_F(LaneMapTest, DrainingLaneIsActiveOnlyWithoutAnother) {
  group.mutable_members(0)->set_is_draining(true);
  advance_map();
  EXPECT_EQ(get_state(1), LaneMap::STATE_IDLE);
  advance_map({{2, {.evicted_session = 1}}, {3, {.evicted_session = 1}}});
  EXPECT_EQ(get_state(1), LaneMap::STATE_ACTIVE);
}

TEST_F(LaneMapTest, DrainWaitsForAnAnswerOfEachActiveLane) {
  silent_lane_id = 3;
  group.mutable_members(0)->set_is_draining(true);
  advance_map();
  EXPECT_EQ(get_state(1), LaneMap::STATE_ACTIVE);
  advance_map({{3, {.evicted_session = 1}}});
  EXPECT_EQ(get_state(1), LaneMap::STATE_IDLE);
}

TEST_F(LaneMapTest, KeepsALeaseExtensionWithoutMarkers) {
  advance_map({{1, {.lease_extension_ms = 200}}});
  EXPECT_EQ(map.version(), 1);
  EXPECT_THAT(markers, IsEmpty());
  advance_map({{2, {.evicted_session = 1}}});
  EXPECT_EQ(get_lane_entry(map, 1).lease_extension_ms(), 200);
}

// No lane confirms anything, so every session that has ever carried a flow may hold its packets.
TEST_F(LaneMapTest, FlowWaitsForEachFormerSessionOrFollowsItsEviction) {
  using Session = std::pair<EndpointId, uint32_t>;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  // By flow: the version that took it from each session.
  std::map<size_t, std::map<Session, uint32_t>> end_versions;
  for (int step = 0; step < 300; ++step) {
    const LaneMap former = map;
    const std::vector<uint32_t> former_owners = list_owners();
    LaneDecisions decisions;
    for (proto::EndpointGroup::Member& member : *group.mutable_members()) {
      const uint32_t session = get_lane_entry(map, member.endpoint_id()).session();
      member.set_is_draining(member.is_draining() != (random() % 8 == 0));
      decisions[member.endpoint_id()] = {random() % 8 == 0 ? session : 0,
                                         random() % 6 == 0 ? session + 1 : 0};
    }
    advance_map(decisions);
    const std::vector<uint32_t> owners = list_owners();
    for (size_t flow = 0; flow < owners.size(); ++flow) {
      const Session from(former_owners[flow],
                         get_lane_entry(former, former_owners[flow]).session());
      const Session to(owners[flow], get_lane_entry(map, owners[flow]).session());
      if (from != to && from.second != 0) {
        end_versions[flow][from] = map.version();
      }
      if (from == to || to.second == 0) {
        continue;
      }
      for (const auto& entry : end_versions[flow]) {
        const bool is_closed =
            std::ranges::any_of(markers.at(to.first).evictions, [&](const Session& evicted) {
              return evicted.first == entry.first.first && evicted.second >= entry.first.second;
            });
        ASSERT_TRUE(is_closed || markers.at(to.first).wait_version >= entry.second)
            << "step " << step << ", flow " << flow;
      }
    }
  }
  EXPECT_GT(map.version(), 150);
}

}  // namespace
}  // namespace zinnia::lane_map_test
