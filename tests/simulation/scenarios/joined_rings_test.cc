#include <fmt/format.h>

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::joined_rings_test {
namespace {

// The rings v0-v1-v2 and v3-v4-v5, and the link v0-v3.
void set_joined_rings(proto::SliceSpec& spec) {
  set_mesh_topology(spec, {.router_count = 6, .gateway_indexes = {0, 0, 0, 1, 1, 1}});
  for (proto::LinkSpec& link : *spec.mutable_links()) {
    if (link.from() == "v2.next" || link.from() == "v5.next") {
      link.set_to(link.from() == "v2.next" ? "v0.previous" : "v3.previous");
    }
  }
  for (const int index : {0, 3}) {
    auto& router = *spec.mutable_vswitches(index)->mutable_functions()->rbegin()->mutable_router();
    router.add_ports()->set_name("bridge");
    auto& route = *router.add_routes();
    route.set_port("bridge");
    for (int offset = 0; offset < 3; ++offset) {
      route.add_prefixes(fmt::format("10.{}.0.0/16", 3 - index + offset));
    }
  }
  proto::LinkSpec& bridge = *spec.add_links();
  bridge.set_from("v0.bridge");
  bridge.set_to("v3.bridge");
}

// Each attachment sends 75% of the contracted rate. The backups are `wan_delay` away.
void expect_no_drops(const std::function<void(proto::SliceSpec&)>& edit_spec, Duration wan_delay) {
  std::vector<size_t> host_sites;
  for (int index = 0; index < 6; ++index) {
    host_sites.insert(host_sites.end(), {0, 1, 1, 0});
  }
  Scenario scenario(
      {.edit_spec = edit_spec, .host_sites = host_sites, .profile = {.wan_delay = wan_delay}});
  MeshTenant& tenant = scenario.mesh_tenants[0];
  // Together they cover both rings and both directions of the bridge, and none passes between the
  // two ring ports of v0 or v3.
  const std::map<size_t, size_t> destinations{{2, 4}, {3, 5}, {4, 3}, {5, 1}, {0, 2}, {1, 0}};
  for (const auto& [source, destination] : destinations) {
    tenant.start_flow(source, destination, 9000, 1500us, 4s);
  }
  scenario.run_for(4s);
  scenario.expect_no_violation();
  for (const auto& [source, destination] : destinations) {
    const MeshTenant::Flow& flow = tenant.get_flow(source, destination);
    EXPECT_EQ(flow.delivered_count, flow.sent_count) << "a" << source << " to a" << destination;
  }
}

TEST(Router, JoinedRingsWithDistantBackupsDropNothing) { expect_no_drops(set_joined_rings, 50ms); }

// The link v0-v1 carries two flows, and v1 logs one of them literally.
void set_reordered_rings(proto::SliceSpec& spec) {
  set_joined_rings(spec);
  spec.mutable_vswitches()->SwapElements(0, 1);
  spec.mutable_vswitches()->SwapElements(1, 4);
}

TEST(Router, JoinedRingsDropNothingWhileTheirLogsStart) {
  for (const Duration wan_delay : {50ms, 80ms}) {
    SCOPED_TRACE(fmt::format("wan_delay {} ms", wan_delay / 1ms));
    expect_no_drops(set_reordered_rings, wan_delay);
  }
}

// The commits of the two routers together take longer than a port's queue lasts.
TEST(Router, AdjacentRoutersWithDistantBackupsDropNothing) {
  Scenario scenario(
      {.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {.router_count = 2}); },
       .host_sites = {0, 1, 1, 0, 0, 1, 1, 0},
       .profile = {.wan_delay = 190ms}});
  MeshTenant& tenant = scenario.mesh_tenants[0];
  tenant.start_flow(0, 1, 9000, 1300us, 3s);
  scenario.run_for(3s);
  scenario.expect_no_violation();
  EXPECT_EQ(tenant.get_flow(0, 1).delivered_count, tenant.get_flow(0, 1).sent_count);
}

}  // namespace
}  // namespace zinnia::simulation::joined_rings_test
