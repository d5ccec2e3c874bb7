// What plans copy, and in which order.
#include <gmock/gmock.h>

#include <map>

#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/random_fleet.h"

namespace zinnia::planner::copy_plan_test {
namespace {

using ::testing::IsEmpty;

// Switches on machines of their own, with a capacity of 100 flows.
Fleet make_site(Index switch_count) {
  Fleet fleet{.site_rtts_ms = {{0}}};
  for (Index host = 0; host < switch_count; ++host) {
    fleet.switches.push_back({.machine = host, .capacity = {{100, kInfinity, kInfinity, 1}}});
  }
  return fleet;
}

void add_vswitches(Fleet& fleet, size_t count, const std::vector<Index>& replicas, double flows) {
  fleet.vswitches.insert(fleet.vswitches.end(), count,
                         {.replicas = replicas,
                          .primary_load = {{flows, 0, 0, 0}},
                          .backup_load = {{flows, 0, 0, 0}}});
}

// As in scenarios/drain-fragmented-capacity.yaml.
Fleet make_fragmented_site() {
  Fleet fleet = make_site(9);
  add_vswitches(fleet, 1, {0, 1, 2}, 40);
  add_vswitches(fleet, 5, {1, 0, 2}, 5);
  add_vswitches(fleet, 13, {3, 4, 5}, 5);
  add_vswitches(fleet, 13, {6, 7, 8}, 5);
  fleet.switches[0].is_cordoned = true;
  return fleet;
}

TEST(DefragmentationTest, ADrainFirstMovesSmallReplicasOffTheTargetOfALargeOne) {
  Fleet fleet = make_fragmented_site();
  const Plan plan = plan_evacuation(fleet, std::array<Index, 1>{0});
  EXPECT_THAT(plan.unplaced_vswitches, IsEmpty());
  ASSERT_EQ(plan.moves.size(), 11U);
  EXPECT_GT(plan.moves.front().vswitch, 5U);
  apply_plan(plan, fleet);
  const Assignment assignment(fleet);
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    EXPECT_LE(assignment.get_usage(host)[kFlows], host == 0 ? 0 : 80) << host;
  }
}

TEST(DefragmentationTest, GivesUpHeadroomInANearlyFullSite) {
  Fleet fleet = make_fragmented_site();
  for (Switch& host : fleet.switches) {
    host.capacity[kFlows] = 80;
  }
  const Plan plan = plan_evacuation(fleet, std::array<Index, 1>{0});
  EXPECT_THAT(plan.unplaced_vswitches, IsEmpty());
  apply_plan(plan, fleet);
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    EXPECT_LE(Assignment(fleet).get_usage(host)[kFlows], 80) << host;
  }
}

TEST(DefragmentationTest, MovesNothingElseIfTheReplicaStillDoesNotFit) {
  Fleet fleet = make_fragmented_site();
  for (Index index = 6; index < fleet.vswitches.size(); ++index) {
    fleet.vswitches[index].is_pinned = true;
  }
  // One switch can shed a replica, which is not enough.
  add_vswitches(fleet, 1, {3, 4, 5}, 1);
  const Plan plan = plan_evacuation(fleet, std::array<Index, 1>{0});
  EXPECT_THAT(plan.unplaced_vswitches, ::testing::ElementsAre(0));
  EXPECT_EQ(plan.moves.size(), 5U);
}

// Five machines of five switches that limit only packets. The state sizes are log-normal.
Fleet make_stateful_site(uint64_t seed) {
  Fleet fleet = make_random_fleet(
      {.machines_per_site = 5, .switches_per_machine = 5, .vswitch_count = 20, .utilization = 0.1},
      seed);
  for (Switch& host : fleet.switches) {
    host.capacity[kFlows] = kInfinity;
  }
  for (VSwitch& vswitch : fleet.vswitches) {
    vswitch.primary_load[kMemory] = vswitch.backup_load[kMemory] =
        1000 * vswitch.backup_load[kFlows];
  }
  return fleet;
}

struct CopiedBytes {
  double total = 0;
  // What the busiest machine receives from others.
  double busiest = 0;
};

CopiedBytes count_copied_bytes(const Fleet& fleet, const Plan& plan) {
  CopiedBytes bytes;
  std::map<Index, double> bytes_by_machine;
  const auto get_machine = [&](Index host) { return fleet.switches[host].machine; };
  for (const Move& move : plan.moves) {
    const VSwitch& vswitch = fleet.vswitches[move.vswitch];
    for (const Index host : move.replicas) {
      if (std::ranges::count(vswitch.replicas, host) != 0) {
        continue;
      }
      bytes.total += vswitch.backup_load[kMemory];
      if (std::ranges::count(std::span(vswitch.replicas).subspan(1), get_machine(host),
                             get_machine) == 0) {
        bytes.busiest = std::max(
            bytes.busiest, bytes_by_machine[get_machine(host)] += vswitch.backup_load[kMemory]);
      }
    }
  }
  return bytes;
}

TEST(CopyPlanTest, AConsolidationKeepsLargeReplicasAndSparesEachMachinesNetwork) {
  double state_bytes = 0;
  CopiedBytes sum;
  size_t vacated_count = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const Fleet fleet = make_stateful_site(seed);
    for (const VSwitch& vswitch : fleet.vswitches) {
      state_bytes += 3 * vswitch.backup_load[kMemory];
    }
    const Plan plan = plan_consolidation(fleet);
    const CopiedBytes bytes = count_copied_bytes(fleet, plan);
    sum = {sum.total + bytes.total, sum.busiest + bytes.busiest};
    vacated_count += plan.vacated_switches.size();
  }
  std::printf("copied: %.3f of the state; busiest machine: %.3f; switches emptied: %zu\n",
              sum.total / state_bytes, sum.busiest / state_bytes, vacated_count);
  EXPECT_LT(sum.total, 0.62 * state_bytes);
  EXPECT_LT(sum.busiest, 0.1 * state_bytes);
}

TEST(CopyPlanTest, ADrainStartsItsLargestCopyFirstAndSpreadsLargeCopiesOverMachines) {
  Fleet fleet = make_site(7);
  fleet.switches[0].is_cordoned = true;
  // The idle switch would otherwise take every backup.
  for (const Index host : {4, 5, 6}) {
    fleet.switches[host].background[kCpu] = 0.3;
  }
  for (int index = 1; index <= 8; ++index) {
    const Load load{{0, 0, 1e9 + index, 0.01}};
    fleet.vswitches.push_back({.replicas = {1, 2, 0}, .primary_load = load, .backup_load = load});
  }
  const Plan plan = plan_evacuation(fleet, std::array<Index, 1>{0});
  EXPECT_TRUE(std::ranges::is_sorted(plan.moves, std::greater(), &Move::vswitch));
  EXPECT_LT(count_copied_bytes(fleet, plan).busiest, 2.1e9);
}

}  // namespace
}  // namespace zinnia::planner::copy_plan_test
