// A recovery discards a term that no neighbor's log has accepted.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::discarded_term_test {
namespace {

// The router is on hosts 0 to 2. A vswitch on hosts 4 to 6 connects it to attachment 0. The
// router's backups elect a primary, which takes and frees the outputs of that vswitch's deposed
// primary.
TEST(DiscardedTerm, FreesNoPacketThroughADeposedNeighbor) {
  Scenario scenario({.edit_spec =
                         [](proto::SliceSpec& spec) {
                           set_mesh_topology(spec, {});
                           insert_vswitch(spec, 0);
                         },
                     .host_sites = std::vector<size_t>(8)});
  scenario.cut_paths(scenario.list_hosts({4}), scenario.list_hosts({0}), 20ms,
                     PathDirection::kOutbound);
  scenario.mesh_tenants[0].start_flow(0, 2, 1000, 500us, 3ms);
  scenario.run_for(4ms);
  Processes side = scenario.list_hosts({1, 2, 4});
  side.push_back(&scenario.get_gateway(0));
  scenario.isolate_processes(side, 8s);
  scenario.run_for(7s);
  ASSERT_GT(scenario.get_vswitch_view().epoch(), 1);
  ASSERT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

}  // namespace
}  // namespace zinnia::simulation::discarded_term_test
