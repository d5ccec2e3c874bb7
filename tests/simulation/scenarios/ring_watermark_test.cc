// A flow's entry at the last router of a ring survives while its packets wait on an earlier link.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::ring_watermark_test {
namespace {

// A steady flow passes all three routers from `source_index` on. A burst delays it on its first
// ring link for ten times the idle timeout. Returns how often the last router created it again.
uint64_t count_recreated_entries(size_t source_index) {
  MeshOptions mesh{.router_count = 3, .gateway_indexes = {0, 0, 0}};
  mesh.gateway_indexes[source_index] = 1;
  std::vector<size_t> host_sites(12);
  std::ranges::fill(std::span(host_sites).subspan(4 * source_index, 4), 1);
  Scenario scenario({.chain = {.bits_per_s = 400'000'000},
                     .edit_spec = [&](proto::SliceSpec& spec) { set_mesh_topology(spec, mesh); },
                     .host_sites = host_sites,
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 2'500'000}});
  const size_t destination_index = (source_index + 2) % 3;
  const auto count_created_entries = [&] {
    const proto::VSwitchView& view = scenario.get_vswitch_view(static_cast<int>(destination_index));
    return scenario.cluster.get_switch(view.primary())
        .read_statistics(scenario.get_slice_view().id(), view.id())
        .functions(1)
        .counters()
        .at("flows_created");
  };
  MeshTenant& tenant = scenario.mesh_tenants[0];
  tenant.start_flow(source_index, destination_index, 100, 10ms, 4s);
  scenario.run_for(1s);
  const uint64_t former_count = count_created_entries();
  EXPECT_GT(former_count, 0);
  for (int index = 0; index < 300; ++index) {
    tenant.send_packet(source_index, (source_index + 1) % 3, 9000);
  }
  scenario.run_for(800ms);
  EXPECT_GT(tenant.get_flow(source_index, destination_index).pending_sizes.size(), 70);
  scenario.run_for(2s);
  const uint64_t recreated_count = count_created_entries() - former_count;
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
  return recreated_count;
}

TEST(RingWatermark, KeepsAFlowBehindASaturatedRingLink) {
  EXPECT_EQ(count_recreated_entries(0), 0);
  EXPECT_EQ(count_recreated_entries(1), 0);
}

// Router 0 closes the cycle.
TEST(RingWatermark, KeepsAFlowThatWaitsBeforeTheClosingRouter) {
  EXPECT_EQ(count_recreated_entries(2), 0);
}

TEST(RingWatermark, DeletesTheEntriesOfAnIdleRing) {
  const MeshOptions mesh{.router_count = 5, .gateway_indexes = {0, 0, 0, 1, 1}};
  Scenario scenario({.edit_spec = [&](proto::SliceSpec& spec) { set_mesh_topology(spec, mesh); },
                     .host_sites = std::vector<size_t>(20)});
  const auto count_entries = [&] {
    uint64_t entry_count = 0;
    for (int index = 0; index < 5; ++index) {
      const proto::VSwitchView& view = scenario.get_vswitch_view(index);
      entry_count += scenario.cluster.get_switch(view.primary())
                         .read_statistics(scenario.get_slice_view().id(), view.id())
                         .functions(1)
                         .flow_count();
    }
    return entry_count;
  };
  for (size_t index = 0; index < 5; ++index) {
    scenario.mesh_tenants[0].start_flow(index, (index + 4) % 5, 100, 10ms, 1s);
  }
  scenario.run_for(1s);
  EXPECT_GT(count_entries(), 0);
  scenario.run_for(3s);
  EXPECT_EQ(count_entries(), 0);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::ring_watermark_test
