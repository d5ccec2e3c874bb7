// Properties that every plan keeps, on random fleets.
#include <gmock/gmock.h>

#include <set>

#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/random_fleet.h"
#include "planner/rebalance.h"
#include "planner/spread.h"

namespace zinnia::planner::policy_test {
namespace {

constexpr uint64_t kSeedCount = 200;

ptrdiff_t count_rack_majorities(const Fleet& fleet) {
  return std::ranges::count_if(fleet.vswitches, [&](const VSwitch& vswitch) {
    std::set<Index> racks;
    for (const Index host : vswitch.replicas) {
      racks.insert(fleet.switches[host].rack);
    }
    return racks.size() < vswitch.replicas.size();
  });
}

TEST(PolicyTest, ARebalanceSeparatesRacksAndNoPlanJoinsThem) {
  size_t vacated_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    Fleet fleet =
        make_random_fleet({.machines_per_site = 12, .vswitch_count = 60, .utilization = 0.2}, seed);
    for (Switch& host : fleet.switches) {
      host.rack = host.machine / static_cast<Index>(2 + seed % 3);
    }
    ASSERT_GT(count_rack_majorities(fleet), 0);
    apply_plan(plan_rebalance(fleet, 0.85), fleet);
    ASSERT_EQ(count_rack_majorities(fleet), 0);
    const Plan consolidation = plan_consolidation(fleet);
    vacated_count += consolidation.vacated_switches.size();
    apply_plan(consolidation, fleet);
    ASSERT_EQ(count_rack_majorities(fleet), 0);
    apply_plan(plan_spread(fleet), fleet);
    ASSERT_EQ(count_rack_majorities(fleet), 0);
    fleet.switches[0].is_cordoned = fleet.switches[1].is_cordoned = true;
    apply_plan(plan_evacuation(fleet, std::array<Index, 2>{0, 1}), fleet);
    ASSERT_EQ(count_rack_majorities(fleet), 0);
  }
  EXPECT_GE(vacated_count, 12 * kSeedCount);
}

constexpr Index kSiteCount = 4;
constexpr Index kSwitchesPerSite = 3;

// One slice of two vswitches and two attachments in site 0. The other sites have room for up to two
// vswitches, and may have a gateway of each attachment.
Fleet make_random_slice(uint64_t seed) {
  std::mt19937_64 random(seed);
  Fleet fleet{.slices = {{.max_rtt_ms = 10, .vswitches = {0, 1}, .attachments = {0, 1}}}};
  fleet.site_rtts_ms.assign(kSiteCount, std::vector<double>(kSiteCount));
  for (Index site = 0; site < kSiteCount; ++site) {
    const auto capacity = static_cast<double>(site == 0 ? 30 : 5 + 10 * (random() % 3));
    for (Index index = 0; index <= kSwitchesPerSite; ++index) {
      fleet.switches.push_back({.site = site,
                                .machine = static_cast<Index>(fleet.switches.size()),
                                .capacity = {{capacity, kInfinity, kInfinity, 1}},
                                .is_cordoned = site == 0 || index == kSwitchesPerSite});
    }
    for (Index other = 0; other < site; ++other) {
      fleet.site_rtts_ms[site][other] = fleet.site_rtts_ms[other][site] =
          static_cast<double>(1 + random() % 30);
    }
  }
  for (Index index = 0; index < 2; ++index) {
    fleet.vswitches.push_back({.replicas = {0, 1, 2},
                               .primary_load = {{10, 0, 0, 0}},
                               .backup_load = {{10, 0, 0, 0}},
                               .required_site = 0,
                               .slice = 0,
                               .neighbors = {{true, index}, {false, 1 - index}}});
    fleet.attachments.push_back({.gateways = {kSwitchesPerSite}, .neighbors = {{false, index}}});
    for (Index site = 1; site < kSiteCount; ++site) {
      if (site == 1 || random() % 3 != 0) {
        fleet.attachments.back().targets.push_back(site * (kSwitchesPerSite + 1) +
                                                   kSwitchesPerSite);
      }
    }
  }
  return fleet;
}

bool is_within_bound(const Fleet& fleet, Index first_site, Index second_site, Index gateway) {
  const std::vector<double>& rtts_ms = fleet.site_rtts_ms[fleet.switches[gateway].site];
  return std::max(rtts_ms[first_site], rtts_ms[second_site]) <= 10;
}

bool has_valid_placement(const Fleet& fleet) {
  const auto get_capacity = [&](Index site) {
    return fleet.switches[size_t{site} * (kSwitchesPerSite + 1)].capacity[kFlows];
  };
  for (Index first = 1; first < kSiteCount; ++first) {
    for (Index second = 1; second < kSiteCount; ++second) {
      const auto has_gateway = [&](const Attachment& attachment) {
        return std::ranges::any_of(
            attachment.targets, std::bind_front(is_within_bound, std::cref(fleet), first, second));
      };
      if (std::min(get_capacity(first), get_capacity(second)) >= (first == second ? 20 : 10) &&
          std::ranges::all_of(fleet.attachments, has_gateway)) {
        return true;
      }
    }
  }
  return false;
}

TEST(PolicyTest, AnEvacuationAgreesWithAnExhaustiveSearchAndKeepsTheBound) {
  size_t placed_count = 0;
  for (uint64_t seed = 0; seed < 10 * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    const Fleet fleet = make_random_slice(seed);
    const Plan plan =
        plan_evacuation(fleet, std::array<Index, 4>{0, 1, 2, 3}, {.target_sites = {1, 2, 3}});
    const bool is_complete = plan.unplaced_vswitches.empty() && plan.unplaced_attachments.empty();
    EXPECT_EQ(is_complete, has_valid_placement(fleet));
    if (is_complete) {
      ++placed_count;
      ASSERT_EQ(plan.moves.size() + plan.attachment_moves.size(), 4);
      for (const AttachmentMove& move : plan.attachment_moves) {
        EXPECT_TRUE(is_within_bound(fleet, fleet.switches[plan.moves[0].replicas[0]].site,
                                    fleet.switches[plan.moves[1].replicas[0]].site, move.target));
      }
    }
  }
  EXPECT_THAT(placed_count,
              ::testing::AllOf(::testing::Gt(kSeedCount), ::testing::Lt(9 * kSeedCount)));
}

}  // namespace
}  // namespace zinnia::planner::policy_test
