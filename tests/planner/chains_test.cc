#include "planner/chains.h"

#include <gmock/gmock.h>

#include <random>

#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/primary_balance.h"
#include "planner/random_fleet.h"
#include "planner/rebalance.h"
#include "planner/spread.h"

namespace zinnia::planner::chains_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr Index kChainCount = 120;

Fleet make_empty_site(Index switch_count) {
  Fleet fleet{.site_rtts_ms = {{0}}};
  for (Index host = 0; host < switch_count; ++host) {
    fleet.switches.push_back({.machine = host});
  }
  return fleet;
}

// Adds two linked vswitches, which each have `load` as a primary.
void add_chain(Fleet& fleet, const std::vector<Index>& replicas, const Load& load) {
  const auto first = static_cast<Index>(fleet.vswitches.size());
  for (const Index other : {first + 1, first}) {
    fleet.vswitches.push_back({.replicas = replicas,
                               .primary_load = load,
                               .backup_load = {{load[kFlows], 0, load[kMemory], load[kCpu] / 4}},
                               .chain = {other}});
  }
}

// Chains that share 1M packets/s by Zipf's law, placed in turn as at their creation. All primaries
// together take `cpu` threads.
Fleet make_zipf_site(Index switch_count, double cpu) {
  Fleet fleet = make_empty_site(switch_count);
  for (Index index = 0; index < kChainCount; ++index) {
    const double share = 1 / (5.369 * (index + 1));
    const Index offset = index / switch_count % (switch_count - 1);
    add_chain(fleet,
              {index % switch_count, (index + 1 + offset) % switch_count,
               (index + 1 + (offset + 1) % (switch_count - 1)) % switch_count},
              {{1e5 * share, 1e6 * share, 1e7 * share, cpu * share / 2}});
  }
  return fleet;
}

size_t count_divided_chains(const Fleet& fleet) {
  size_t count = 0;
  for (size_t index = 0; index < fleet.vswitches.size(); index += 2) {
    count += fleet.vswitches[index].replicas[0] != fleet.vswitches[index + 1].replicas[0] ? 1 : 0;
  }
  return count;
}

// The highest packet load over the mean of `host_count` switches. A backup's packets count a
// tenth.
double compute_packet_imbalance(const Fleet& fleet, int host_count) {
  std::vector<double> loads(fleet.switches.size());
  double total = 0;
  for (const VSwitch& vswitch : fleet.vswitches) {
    for (const Index host : vswitch.replicas) {
      const double load = vswitch.primary_load[kPackets] / (host == vswitch.replicas[0] ? 1 : 10);
      loads[host] += load;
      total += load;
    }
  }
  return std::ranges::max(loads) / (total / host_count);
}

Plan drain_switch(Fleet& fleet, Index host) {
  fleet.switches[host].is_cordoned = true;
  return plan_evacuation(fleet, std::array{host});
}

TEST(ChainTest, ADrainAConsolidationAndASpreadKeepEveryChainOnOneSwitch) {
  Fleet fleet = make_zipf_site(12, 1.2);
  const auto expect_whole_chains = [&](const Plan& plan) {
    EXPECT_GT(plan.moves.size(), 20U);
    apply_plan(plan, fleet);
    EXPECT_EQ(count_divided_chains(fleet), 0U);
  };
  expect_whole_chains(drain_switch(fleet, 0));
  expect_whole_chains(plan_consolidation(fleet));
  expect_whole_chains(plan_spread(fleet));
}

TEST(ChainTest, ARebalanceMovesAWholeChainIfThatRelievesTheSwitch) {
  Fleet fleet = make_empty_site(4);
  for (int index = 0; index < 3; ++index) {
    add_chain(fleet, {0, 1, 2}, {{0, 0, 0, 0.145}});
  }
  const Plan plan = plan_rebalance(fleet, 0.85);
  EXPECT_THAT(plan.remaining_hotspots, IsEmpty());
  apply_plan(plan, fleet);
  EXPECT_EQ(count_divided_chains(fleet), 0U);
}

TEST(ChainTest, ARebalanceDividesAChainThatOverloadsAnySwitch) {
  Fleet fleet = make_empty_site(3);
  add_chain(fleet, {0, 1, 2}, {{0, 0, 0, 0.5}});
  EXPECT_THAT(plan_rebalance(fleet, 0.85).moves, SizeIs(1));
}

TEST(ChainTest, ADrainDividesAChainThatFitsOnlyInParts) {
  Fleet fleet = make_empty_site(4);
  for (Switch& host : fleet.switches) {
    host.capacity[kFlows] = 100;
  }
  fleet.switches[2].background[kFlows] = fleet.switches[3].background[kFlows] = 80;
  add_chain(fleet, {0, 1}, {{15, 0, 0, 0}});
  const Plan plan = drain_switch(fleet, 1);
  EXPECT_THAT(plan.unplaced_vswitches, IsEmpty());
  ASSERT_THAT(plan.moves, SizeIs(2));
  EXPECT_NE(plan.moves[0].replicas, plan.moves[1].replicas);
}

TEST(ChainTest, ADrainAndASpreadJoinTheChainsOfAnEarlierRelease) {
  Fleet fleet = make_zipf_site(12, 1.2);
  for (size_t index = 1; index < fleet.vswitches.size(); index += 2) {
    for (Index& host : fleet.vswitches[index].replicas) {
      host = (host + 5) % 12;
    }
  }
  apply_plan(drain_switch(fleet, 0), fleet);
  EXPECT_LE(count_divided_chains(fleet), kChainCount - 5);
  apply_plan(plan_spread(fleet), fleet);
  EXPECT_LE(count_divided_chains(fleet), kChainCount / 10);
}

TEST(PrimaryBalanceTest, EvensOutUnevenTenantsWithoutACopyOrADividedChain) {
  Fleet fleet = make_zipf_site(4, 2.5);
  EXPECT_GT(compute_packet_imbalance(fleet, 4), 1.2);
  const Plan plan = plan_primary_balance(fleet);
  for (const Move& move : plan.moves) {
    EXPECT_TRUE(std::ranges::is_permutation(move.replicas, fleet.vswitches[move.vswitch].replicas));
  }
  apply_plan(plan, fleet);
  EXPECT_LT(compute_packet_imbalance(fleet, 4), 1.15);
  EXPECT_EQ(count_divided_chains(fleet), 0U);
  EXPECT_THAT(plan_primary_balance(fleet).moves, IsEmpty());
}

void scale_packet_rates(Fleet& fleet, double factor) {
  for (VSwitch& vswitch : fleet.vswitches) {
    vswitch.primary_load[kPackets] *= factor;
  }
}

TEST(PrimaryBalanceTest, ToleratesLessImbalanceNearCapacityAndThenIgnoresNoise) {
  Fleet fleet = make_zipf_site(4, 2.5);
  scale_packet_rates(fleet, 0.2);
  apply_plan(plan_primary_balance(fleet), fleet);
  EXPECT_GT(compute_packet_imbalance(fleet, 4), 1.1);
  scale_packet_rates(fleet, 12.5);
  apply_plan(plan_primary_balance(fleet), fleet);
  EXPECT_LT(compute_packet_imbalance(fleet, 4), 1.05);

  std::mt19937 random(1);
  for (int check = 0; check < 100; ++check) {
    Fleet measured = fleet;
    for (size_t index = 0; index < measured.vswitches.size(); index += 2) {
      const double factor = std::uniform_real_distribution(0.97, 1.03)(random);
      measured.vswitches[index].primary_load[kPackets] *= factor;
      measured.vswitches[index + 1].primary_load[kPackets] *= factor;
    }
    ASSERT_THAT(plan_primary_balance(measured).moves, IsEmpty()) << "check " << check;
  }
}

TEST(PrimaryBalanceTest, DividesOnlyAChainThatExceedsASwitchsShare) {
  Fleet fleet = make_zipf_site(12, 3);
  EXPECT_GT(compute_packet_imbalance(fleet, 12), 2);
  apply_plan(plan_primary_balance(fleet), fleet);
  EXPECT_LT(compute_packet_imbalance(fleet, 12), 1.55);
  EXPECT_NE(fleet.vswitches[0].replicas[0], fleet.vswitches[1].replicas[0]);
  EXPECT_EQ(count_divided_chains(fleet), 1U);
}

TEST(PrimaryBalanceTest, LeavesIdleSitesAndRequestedPrimariesAlone) {
  Fleet fleet = make_empty_site(3);
  for (int index = 0; index < 9; ++index) {
    add_chain(fleet, {0, 1, 2}, {{0, 2000, 0, 0}});
  }
  EXPECT_THAT(plan_primary_balance(fleet).moves, IsEmpty());
  for (VSwitch& vswitch : fleet.vswitches) {
    vswitch.primary_load[kPackets] = 10'000;
  }
  EXPECT_THAT(plan_primary_balance(fleet).moves, SizeIs(12));
  for (VSwitch& vswitch : fleet.vswitches) {
    vswitch.has_requested_primary = true;
  }
  EXPECT_THAT(plan_primary_balance(fleet).moves, IsEmpty());
}

TEST(PrimaryBalanceTest, JoinsAChainOnlyIfAFailoverHasDividedIt) {
  Fleet fleet = make_zipf_site(4, 2.5);
  apply_plan(plan_primary_balance(fleet), fleet);
  VSwitch& vswitch = fleet.vswitches.back();
  const std::vector<Index> replicas = vswitch.replicas;
  std::swap(vswitch.replicas[0], vswitch.replicas[1]);
  EXPECT_THAT(plan_primary_balance(fleet).moves, IsEmpty());
  vswitch.home = {kNoIndex, replicas[0], replicas[1]};
  EXPECT_THAT(plan_primary_balance(fleet).moves,
              ElementsAre(::testing::Field(&Move::replicas, replicas)));
}

}  // namespace
}  // namespace zinnia::planner::chains_test
