// A lossy primary is replaced although its neighbors are lossy too.

#include <gtest/gtest-spi.h>

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::lossy_uplink_test {
namespace {

// Each backup has lossy paths to two of its router's three neighbors.
TEST(LossyUplink, ReplacesEveryPrimaryOfARing) {
  Scenario scenario({.edit_spec =
                         [](proto::SliceSpec& spec) {
                           set_mesh_topology(spec, {.router_count = 3});
                           spec.set_site_diversity(true);
                         },
                     .host_sites = {0, 1, 1, 1, 0, 1, 1, 1, 0, 1, 1},
                     .gateway_sites = {1, 1},
                     .profile = {.burst_loss_probability = 0.5}});
  for (const int index : {1, 2}) {
    scenario.request_move({size_t{4} * index, 1, 2}, index);
    ASSERT_TRUE(scenario.wait_for_move());
  }
  for (size_t source = 0; source < 3; ++source) {
    scenario.mesh_tenants[0].start_flow(source, (source + 1) % 3, 1200, 1ms, 4s);
  }
  scenario.run_for(1s);
  const Processes primaries = scenario.list_hosts({0, 4, 8});
  const Processes others = scenario.cluster.list_processes(
      [&](const Process& process) { return std::ranges::count(primaries, &process) == 0; });
  scenario.start_fault(
      create_path_fault(scenario.cluster, kLossBurst, primaries, others, PathDirection::kOutbound),
      3s);
  const auto has_lossy_primary = [&](const proto::VSwitchView& vswitch) {
    return std::ranges::count(primaries, vswitch.primary(), &Process::name) > 0;
  };
  EXPECT_TRUE(scenario.run_until(
      [&] {
        return std::ranges::none_of(scenario.get_slice_view().vswitches(), has_lossy_primary);
      },
      3s));
  scenario.expect_no_violation();
}

// The backups of slice 0 then measure the gateways' loss, because they serve the other slices.
void distribute_primaries(Scenario& scenario) {
  for (const size_t index : {1, 2}) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice(scenario.cluster.slices[index].spec.name());
    request.mutable_move()->set_to(scenario.get_host(index).name);
    scenario.submit_move(request);
    ASSERT_TRUE(scenario.wait_for_move());
  }
}

TEST(LossyUplink, OfAGatewayDoesNotKeepALossierPrimary) {
  Scenario scenario(
      {.slice_count = 3, .host_sites = {0, 0, 0}, .profile = {.burst_loss_probability = 0.35}});
  distribute_primaries(scenario);
  const Processes all = scenario.cluster.list_processes([](const Process&) { return true; });
  const auto start_loss = [&](const Processes& sources, const Processes& destinations,
                              Duration duration) {
    scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, sources, destinations,
                                           PathDirection::kOutbound),
                         duration);
  };
  scenario.start_traffic(2ms);
  start_loss({&scenario.get_gateway(0), &scenario.get_gateway(1)}, scenario.list_hosts({0, 1, 2}),
             6s);
  scenario.run_for(3s);
  const auto has_new_primary = [&] {
    return scenario.get_vswitch_view().primary() != scenario.get_host(0).name;
  };
  ASSERT_FALSE(has_new_primary());
  start_loss(scenario.list_hosts({0}), all, 3s);
  EXPECT_TRUE(scenario.run_until(has_new_primary, 2s));
  scenario.expect_no_violation();
}

// The gateways lose 30% of their datagrams from the start of host 0's second term.
class LossAfterAnElection : public ::testing::Test {
 protected:
  void SetUp() override {
    distribute_primaries(scenario);
    scenario.start_traffic(2ms);
    scenario.start_fault(create_pause(scenario.get_host(0)), 200ms);
    ASSERT_TRUE(wait_for_new_primary());
    ASSERT_TRUE(scenario.run_until([&] { return !has_new_primary(); }, 10s));
    set_outbound_loss(scenario.get_gateway(0), 0.3);
    set_outbound_loss(scenario.get_gateway(1), 0.3);
    scenario.run_for(1s);
  }

  void set_outbound_loss(const Process& source, double probability) {
    for (const auto& destination : scenario.cluster.switches) {
      scenario.cluster.network.get_faults(source, *destination).min_loss_probability = probability;
    }
  }

  bool has_new_primary() {
    return scenario.get_vswitch_view().primary() != scenario.get_host(0).name;
  }

  bool wait_for_new_primary() {
    return scenario.run_until([&] { return has_new_primary(); }, 2s);
  }

  Scenario scenario{{.slice_count = 3, .host_sites = {0, 0, 0}}};
};

TEST_F(LossAfterAnElection, ReplacesAMuchLossierPrimary) {
  set_outbound_loss(scenario.get_host(0), 0.7);
  EXPECT_TRUE(wait_for_new_primary());
  for (const auto& source : scenario.cluster.switches) {
    set_outbound_loss(*source, 0);
  }
  scenario.expect_no_violation();
}

TEST_F(LossAfterAnElection, KnownBugKeepsASlightlyLossierPrimary) {
  set_outbound_loss(scenario.get_host(0), 0.38);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_new_primary()) << "MOV-13", "MOV-13");
}

// Each backup has the same loss to the primary and to the gateways.
TEST(LossyUplink, OfThePrimarysSiteChangesFewPrimaries) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
                     .host_sites = {0, 1, 1},
                     .profile = {.wan_delay = 2ms, .burst_loss_probability = 0.6}});
  scenario.start_traffic(2ms);
  scenario.run_for(1s);
  scenario.start_fault(
      create_path_fault(scenario.cluster, kLossBurst,
                        {&scenario.get_host(0), &scenario.get_gateway(0), &scenario.get_gateway(1)},
                        scenario.list_hosts({1, 2}), PathDirection::kOutbound),
      5s);
  scenario.run_for(5s);
  EXPECT_LE(scenario.get_vswitch_view().term(), 12);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::lossy_uplink_test
