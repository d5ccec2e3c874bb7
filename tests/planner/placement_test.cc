#include "planner/placement.h"

#include <gmock/gmock.h>

#include <random>

namespace zinnia::placement_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class PlacementTest : public ::testing::Test {
 protected:
  std::vector<std::string> plan_names(const PlacementRequest& request) {
    return plan_placement(request, candidates).value();
  }
  std::string get_error(const PlacementRequest& request) {
    return plan_placement(request, candidates).status().ToString();
  }

  std::vector<Candidate> candidates{{"a1", "east", "a"}, {"a2", "east", "a"}, {"b", "east", "b"},
                                    {"c", "east", "c"},  {"d", "west", "d"},  {"e", "west", "e"}};
};

TEST_F(PlacementTest, UsesDistinctMachinesOfThePrimarySite) {
  EXPECT_THAT(plan_names({}), ElementsAre("a1", "b", "c"));
  EXPECT_THAT(get_error({.primary = "a1", .required_backups = {"a2"}}), HasSubstr("machine a"));
}

TEST_F(PlacementTest, LeavesTheSiteOnlyIfItLacksMachinesOrDiversityIsRequested) {
  EXPECT_THAT(plan_names({.site = "west"}), ElementsAre("d", "e", "a1"));
  EXPECT_THAT(plan_names({.site_diversity = true}), ElementsAre("a1", "d", "e"));
  candidates.resize(4);
  EXPECT_THAT(get_error({.site_diversity = true}), HasSubstr("outside site east"));
}

TEST_F(PlacementTest, PrefersHoldersOfAReplicaAndThenLowLoad) {
  candidates[0].replica_count = 1;
  EXPECT_THAT(plan_names({.primary = "b", .backup_count = 1}), ElementsAre("b", "a2"));
  candidates[3].replica_count = 9;
  candidates[3].holds_replica = true;
  EXPECT_THAT(plan_names({.primary = "b", .backup_count = 1}), ElementsAre("b", "c"));
}

TEST_F(PlacementTest, ChargesStateToEveryReplicaAndPacketsToThePrimary) {
  candidates[2].capacity = {.flows = 100};
  candidates[2].usage = {.flows = 50};
  candidates[3].capacity = {.packets_per_s = 10};
  EXPECT_THAT(plan_names({.demand = {50, 11}}), ElementsAre("a1", "c", "b"));
  EXPECT_THAT(plan_names({.demand = {51, 11}}), ElementsAre("a1", "c", "d"));
  EXPECT_THAT(get_error({.demand = {51, 11}, .primary = "c"}), HasSubstr("11 packets/s"));
}

TEST_F(PlacementTest, PrefersHeadroomThenStandbyAndNeverRefusesForCpuLoad) {
  const PlacementRequest request{.demand = {.cpu = 0.4}, .primary = "a1", .backup_count = 1};
  candidates[2].usage.cpu = 0.5;
  EXPECT_THAT(plan_names(request), ElementsAre("a1", "c"));
  candidates[3].is_standby = true;
  EXPECT_THAT(plan_names(request), ElementsAre("a1", "b"));
  candidates[2].usage.cpu = 0.9;
  EXPECT_THAT(plan_names(request), ElementsAre("a1", "c"));
  EXPECT_THAT(plan_names({.demand = request.demand, .primary = "a1"}), ElementsAre("a1", "c", "b"));
}

TEST_F(PlacementTest, ManyVSwitchesShareFewBackupPeersAndStayEven) {
  candidates.clear();
  for (int index = 0; index < 12; ++index) {
    candidates.push_back({std::to_string(index), "east", std::to_string(index / 2)});
  }
  std::mt19937 random(1);
  for (int count = 0; count < 240; ++count) {
    const std::vector<std::string> names = plan_names({});
    Candidate& primary = candidates[std::stoi(names.front())];
    ++primary.primary_count;
    ++primary.backup_peers[names[1]].successor_count;
    ++primary.backup_peers[names[1]].backup_count;
    ++primary.backup_peers[names[2]].backup_count;
    const uint64_t flow_count = random() % 1000;
    for (const std::string& name : names) {
      ++candidates[std::stoi(name)].replica_count;
      candidates[std::stoi(name)].usage.flows += flow_count;
    }
  }
  for (const Candidate& candidate : candidates) {
    EXPECT_LE(candidate.backup_peers.size(), 5U);
    EXPECT_LE(candidate.replica_count, 66U);
    for (const auto& [name, peer] : candidate.backup_peers) {
      EXPECT_LE(peer.successor_count, candidate.primary_count / 3);
    }
  }
}

TEST_F(PlacementTest, AcceptsOneBackupButNotNone) {
  candidates.resize(3);
  EXPECT_THAT(plan_names({}), ElementsAre("a1", "b"));
  candidates.resize(2);
  EXPECT_THAT(get_error({}), HasSubstr("outside machine a"));
}

}  // namespace
}  // namespace zinnia::placement_test
