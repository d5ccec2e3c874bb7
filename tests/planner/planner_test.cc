#include <gmock/gmock.h>

#include <set>

#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/random_fleet.h"
#include "planner/rebalance.h"
#include "planner/spread.h"

namespace zinnia::planner::planner_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr FleetShape kFullSize{
    .site_count = 64, .machines_per_site = 8, .switches_per_machine = 4, .vswitch_count = 2048};

bool has_distinct_machines(const Fleet& fleet) {
  return std::ranges::all_of(fleet.vswitches, [&](const VSwitch& vswitch) {
    std::set<Index> machines;
    for (const Index host : vswitch.replicas) {
      machines.insert(fleet.switches[host].machine);
    }
    return machines.size() == vswitch.replicas.size();
  });
}

double compute_max_utilization(const Fleet& fleet) {
  const Assignment assignment(fleet);
  double utilization = 0;
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    utilization = std::max(utilization, assignment.get_utilization(host));
  }
  return utilization;
}

// Switches on machines of their own, in the given sites, and no vswitch.
Fleet make_small_fleet(const std::vector<Index>& sites) {
  Fleet fleet{.site_rtts_ms = {{0, 20, 5}, {20, 0, 20}, {5, 20, 0}}};
  for (const Index site : sites) {
    fleet.switches.push_back({.site = site, .machine = static_cast<Index>(fleet.switches.size())});
  }
  return fleet;
}

Plan evacuate_switches(Fleet fleet, const std::vector<Index>& hosts) {
  for (const Index host : hosts) {
    fleet.switches[host].is_cordoned = true;
  }
  return plan_evacuation(fleet, hosts);
}

TEST(ConsolidationTest, ReachesTheBoundWithValidReplicaSetsAndIsStable) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Fleet fleet = make_random_fleet(kFullSize, seed);
    EXPECT_GT(compute_max_utilization(fleet), 0.8);
    const Plan plan = plan_consolidation(fleet);
    for (const Move& move : plan.moves) {
      for (const Index host : move.replicas) {
        EXPECT_EQ(fleet.switches[host].site, move.vswitch % kFullSize.site_count);
        EXPECT_EQ(std::ranges::count(plan.vacated_switches, host), 0);
      }
    }
    apply_plan(plan, fleet);
    EXPECT_TRUE(has_distinct_machines(fleet));
    EXPECT_LE(compute_max_utilization(fleet), 0.800001);
    EXPECT_LE(fleet.switches.size() - plan.vacated_switches.size(),
              compute_lower_bound(fleet) * 105 / 100);
    EXPECT_THAT(plan_rebalance(fleet, 0.85).moves, IsEmpty());
    for (const Index host : plan.vacated_switches) {
      fleet.switches[host].is_cordoned = true;
    }
    EXPECT_LE(plan_consolidation(fleet).moves.size(), plan.moves.size() / 10);
  }
}

TEST(ConsolidationTest, KeepsPinnedVSwitchesAndPacksAroundThem) {
  Fleet fleet = make_small_fleet({0, 0, 0, 0, 0, 0});
  fleet.vswitches = {{.replicas = {0, 1, 2}}, {.replicas = {3, 4, 5}, .is_pinned = true}};
  EXPECT_THAT(plan_consolidation(fleet).vacated_switches, ElementsAre(1, 2));
}

TEST(ConsolidationTest, EveryVSwitchCanBeProtectedAgainAfterTheLossOfAnyMachine) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Fleet fleet = make_random_fleet({.machines_per_site = 6,
                                     .switches_per_machine = 3,
                                     .vswitch_count = 60,
                                     .utilization = 0.02 * static_cast<double>(seed + 1)},
                                    seed);
    const Plan plan = plan_consolidation(fleet);
    EXPECT_GE(plan.vacated_switches.size(), 4U) << seed;
    apply_plan(plan, fleet);
    for (const Index host : plan.vacated_switches) {
      fleet.switches[host].is_available = false;
    }
    for (Index host = 0; host < fleet.switches.size(); host += 3) {
      EXPECT_THAT(evacuate_switches(fleet, {host, host + 1, host + 2}).unplaced_vswitches,
                  IsEmpty())
          << seed;
    }
  }
}

// Sites 0 and 1 have 12 switches each. Each of 12 vswitches has its two backups in site 1.
Fleet make_diverse_fleet(const Load& primary_load, const Load& backup_load) {
  std::vector<Index> sites(12, 0);
  sites.resize(24, 1);
  Fleet fleet = make_small_fleet(sites);
  for (Index index = 0; index < 12; ++index) {
    fleet.vswitches.push_back({.replicas = {index, 12 + index, 12 + (index + 1) % 12},
                               .primary_load = primary_load,
                               .backup_load = backup_load,
                               .site_diversity = true});
  }
  return fleet;
}

TEST(ConsolidationTest, ThePrimariesSiteCanHoldBothBackupsAfterAFailoverToAnotherSite) {
  Fleet fleet = make_diverse_fleet({{100, 0, 0, 0}}, {{100, 0, 0, 0}});
  for (Switch& host : fleet.switches) {
    host.capacity[kFlows] = 750;
  }
  const Plan plan = plan_consolidation(fleet);
  apply_plan(plan, fleet);
  const auto kept_count =
      12 - std::ranges::count_if(plan.vacated_switches, [](Index host) { return host < 12; });
  EXPECT_LE(kept_count, 4);
  for (Index host = 0; host < 12; ++host) {
    EXPECT_LE(1200 + Assignment(fleet).get_usage(host)[kFlows], 750 * (kept_count - 1)) << host;
  }
}

TEST(ConsolidationTest, TheBackupsSiteCanTakeThePrimaryRolesOfALostMachine) {
  Fleet fleet = make_diverse_fleet({{0, 100, 0, 0}}, {});
  for (Index host = 12; host < 24; ++host) {
    fleet.switches[host].capacity[kPackets] = 100;
  }
  for (Index index = 0; index < 6; ++index) {
    fleet.vswitches[index].replicas.front() = 0;
  }
  EXPECT_LE(plan_consolidation(fleet, 1).vacated_switches.size(), 6U);
}

TEST(ConsolidationTest, TakesASpareMachineOffStandby) {
  Fleet fleet = make_small_fleet({0, 0, 0, 0, 0});
  fleet.switches[3].is_standby = fleet.switches[4].is_standby = true;
  fleet.vswitches = {{.replicas = {0, 1, 2}}};
  const Plan plan = plan_consolidation(fleet);
  EXPECT_THAT(plan.moves, IsEmpty());
  EXPECT_THAT(plan.activated_switches, ElementsAre(3));
}

// 12 switches on 6 machines with 240 uneven vswitches, whose CPU load exceeds their other loads.
Fleet make_busy_site(uint64_t seed) {
  Fleet fleet = make_random_fleet({.machines_per_site = 6, .vswitch_count = 240}, seed);
  for (VSwitch& vswitch : fleet.vswitches) {
    vswitch.primary_load[kCpu] = 1.3 * vswitch.primary_load[kPackets] / kTestCapacity;
    vswitch.backup_load[kCpu] = vswitch.primary_load[kCpu] / 4;
  }
  return fleet;
}

// The highest CPU load over the mean of `host_count` switches.
double compute_cpu_imbalance(const Fleet& fleet, int host_count) {
  const Assignment assignment(fleet);
  double total = 0;
  double highest = 0;
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    total += assignment.get_usage(host)[kCpu];
    highest = std::max(highest, assignment.get_usage(host)[kCpu]);
  }
  return highest / (total / host_count);
}

TEST(EvacuationTest, SpreadsTheLoadEvenlyAlthoughAllBackupsAreOnTwoSwitches) {
  Fleet fleet = make_small_fleet(std::vector<Index>(11));
  for (Index index = 0; index < 220; ++index) {
    fleet.vswitches.push_back({.replicas = {index % 11, (index + 1) % 11, (index + 2) % 11},
                               .primary_load = {{0, 0, 0, 0.01}},
                               .backup_load = {{0, 0, 0, 0.0025}}});
  }
  const Plan plan = evacuate_switches(fleet, {0});
  EXPECT_THAT(plan.moves, SizeIs(60));
  apply_plan(plan, fleet);
  EXPECT_LT(compute_cpu_imbalance(fleet, 10), 1.05);
}

TEST(SpreadTest, EvensAConsolidatedSiteAndIsStable) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Fleet fleet = make_busy_site(seed);
    apply_plan(plan_consolidation(fleet), fleet);
    EXPECT_GT(compute_cpu_imbalance(fleet, 12), 1.3) << seed;
    apply_plan(plan_spread(fleet), fleet);
    EXPECT_TRUE(has_distinct_machines(fleet));
    EXPECT_LT(compute_cpu_imbalance(fleet, 12), 1.15) << seed;
    EXPECT_THAT(plan_spread(fleet).moves, IsEmpty()) << seed;
  }
}

TEST(SpreadTest, MovesBackupsToTheNearestPermittedSite) {
  Fleet fleet = make_small_fleet({0, 0, 1, 1, 2, 2});
  fleet.vswitches = {{.replicas = {0, 2, 3}}};
  EXPECT_THAT(plan_spread(fleet).moves.at(0).replicas, ElementsAre(0, 1, 4));
  fleet.vswitches[0].site_diversity = true;
  EXPECT_THAT(plan_spread(fleet).moves.at(0).replicas, ElementsAre(0, 4, 5));
}

TEST(RebalanceTest, ReturnsReplicasToTheirHomeOrElseToItsSite) {
  Fleet fleet = make_small_fleet({0, 0, 0, 1, 1});
  fleet.vswitches = {{.replicas = {3, 4}, .home = {0, 1}}};
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas, ElementsAre(0, 1));
  fleet.switches[0].is_available = false;
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas,
              ::testing::UnorderedElementsAre(1, 2));
  fleet.switches[1].is_cordoned = fleet.switches[2].is_cordoned = true;
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves, IsEmpty());
}

TEST(RebalanceTest, ReturnsADiversePrimaryWhoseBackupsHaveNoHome) {
  Fleet fleet = make_small_fleet({0, 0, 0, 1, 1});
  fleet.vswitches = {{.replicas = {3, 1}, .site_diversity = true, .home = {0, kNoIndex}}};
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas, ElementsAre(0, 3));
  fleet.vswitches[0].replicas.push_back(2);
  fleet.vswitches[0].home.push_back(kNoIndex);
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas, ElementsAre(0, 3, 4));
}

TEST(RebalanceTest, TakesASwitchOnStandbyOnlyIfNoOtherHasHeadroom) {
  Fleet fleet = make_small_fleet({0, 0, 0, 0});
  fleet.switches[1].background[kCpu] = 0.6;
  fleet.switches[2].is_standby = true;
  fleet.switches[3].background[kCpu] = 0.2;
  fleet.vswitches.assign(2, {.replicas = {0, 1}, .primary_load = {{0, 0, 0, 0.45}}});
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas, ElementsAre(3, 1));
  fleet.switches[3].background[kCpu] = 0.3;
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves.at(0).replicas, ElementsAre(2, 1));
}

TEST(EvacuationTest, EmptiesAMachineWithOneCopyPerVSwitch) {
  Fleet fleet = make_random_fleet({.machines_per_site = 8, .vswitch_count = 200}, 1);
  const Plan plan = evacuate_switches(fleet, {0, 1});
  for (const Move& move : plan.moves) {
    EXPECT_THAT(move.replicas,
                ::testing::Contains(::testing::AnyOfArray(fleet.vswitches[move.vswitch].replicas))
                    .Times(2));
  }
  apply_plan(plan, fleet);
  EXPECT_TRUE(has_distinct_machines(fleet));
  EXPECT_EQ(Assignment(fleet).get_utilization(0) + Assignment(fleet).get_utilization(1), 0);
}

TEST(EvacuationTest, ObeysSiteLatencyAndDiversityBounds) {
  Fleet fleet = make_small_fleet({0, 0, 1, 1, 2, 2});
  fleet.vswitches = {{.replicas = {0, 1}}};
  EXPECT_THAT(evacuate_switches(fleet, {0, 1}).moves.at(0).replicas, ElementsAre(4, 5));
  fleet.vswitches[0].site_diversity = true;
  EXPECT_THAT(evacuate_switches(fleet, {0, 1}).moves.at(0).replicas, ElementsAre(4, 2));
  fleet.vswitches = {{.replicas = {0, 1}, .slice = 0}};
  fleet.attachments = {{.gateways = {2}}};
  fleet.slices = {{.max_rtt_ms = 10, .vswitches = {0}, .attachments = {0}}};
  EXPECT_THAT(evacuate_switches(fleet, {0, 1}).moves.at(0).replicas, ElementsAre(2, 3));
  fleet.vswitches[0].required_site = 0;
  EXPECT_THAT(evacuate_switches(fleet, {0, 1}).unplaced_vswitches, ElementsAre(0));
}

TEST(RebalanceTest, MovesTheSmallestVSwitchThatSuffices) {
  Fleet fleet = make_small_fleet({0, 0, 0});
  for (const double cpu : {0.05, 0.4, 0.25, 0.1, 0.1}) {
    fleet.vswitches.push_back({.replicas = {0, 1}, .primary_load = {{0, 0, 0, cpu}}});
  }
  const Plan plan = plan_rebalance(fleet, 0.85);
  ASSERT_THAT(plan.moves, SizeIs(1));
  EXPECT_EQ(plan.moves[0].vswitch, 2U);
  EXPECT_THAT(plan.moves[0].replicas, ElementsAre(1, 0));
}

TEST(RebalanceTest, LeavesAVSwitchThatWouldOverloadAnySwitch) {
  Fleet fleet = make_small_fleet({0, 0, 0});
  fleet.vswitches = {{.replicas = {0, 1}, .primary_load = {{0, 0, 0, 0.9}}}};
  const Plan plan = plan_rebalance(fleet, 0.85);
  EXPECT_THAT(plan.moves, IsEmpty());
  EXPECT_THAT(plan.remaining_hotspots, ElementsAre(0));
}

TEST(RebalanceTest, ASecondPlanIsEmpty) {
  Fleet fleet = make_random_fleet(kFullSize, 1);
  const Plan plan = plan_rebalance(fleet, 0.85);
  EXPECT_GT(plan.moves.size(), 10U);
  apply_plan(plan, fleet);
  EXPECT_TRUE(has_distinct_machines(fleet));
  EXPECT_LE(compute_max_utilization(fleet), 0.85);
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves, IsEmpty());
}

TEST(SpreadTest, AnOversizedVSwitchStartsASpreadOnlyBesideOtherLoad) {
  Fleet fleet = make_small_fleet(std::vector<Index>(7));
  for (Switch& host : fleet.switches) {
    host.capacity[kPackets] = 2000;
  }
  fleet.switches[6].is_standby = fleet.switches[6].was_vacated = true;
  fleet.vswitches = {{.replicas = {0, 1, 2}, .primary_load = {{0, 1800, 0, 0}}}};
  const Load limits{{0.85, 0.85, 0.85, 0.7}};
  EXPECT_THAT(list_sites_to_spread(fleet, limits), IsEmpty());
  fleet.vswitches.push_back({.replicas = {0, 1, 2}, .primary_load = {{0, 600, 0, 0}}});
  EXPECT_THAT(list_sites_to_spread(fleet, limits), ElementsAre(0));
}

TEST(SiteRttTest, AMeasuredPairKeepsItsRttBesideAShorterPath) {
  std::vector<std::vector<double>> rtts_ms{{0, 2, 50}, {2, 0, 3}, {50, 3, 0}};
  complete_site_rtts(rtts_ms);
  EXPECT_EQ(rtts_ms[0][2], 50);
}

TEST(SiteRttTest, AnUnmeasuredPairGetsTheShortestPath) {
  std::vector<std::vector<double>> rtts_ms{{0, 2, kInfinity}, {2, 0, 3}, {kInfinity, 3, 0}};
  complete_site_rtts(rtts_ms);
  EXPECT_EQ(rtts_ms[0][2], 5);
}

}  // namespace
}  // namespace zinnia::planner::planner_test
