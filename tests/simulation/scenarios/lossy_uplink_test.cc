// A lossy primary is replaced although its neighbors are lossy too.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation {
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

// The backups have measured the gateway's loss, because they serve other slices' traffic too.
TEST(LossyUplink, OfAGatewayDoesNotKeepALossierPrimary) {
  Scenario scenario(
      {.slice_count = 3, .host_sites = {0, 0, 0}, .profile = {.burst_loss_probability = 0.35}});
  for (const size_t index : {1, 2}) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice(scenario.cluster.slices[index].spec.name());
    request.mutable_move()->set_to(scenario.get_host(index).name);
    scenario.submit_move(request);
    ASSERT_TRUE(scenario.wait_for_move());
  }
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

}  // namespace
}  // namespace zinnia::simulation
