// Open bugs of slices with routers. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"
#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"
#include "spec/slice_validation.h"

namespace zinnia::simulation::known_router_bugs_test {
namespace {

// Whether a datagram of 60,000 bytes passes a router's port with `mtu`, and then a meter's vswitch.
bool is_datagram_forwarded(uint32_t mtu) {
  auto config = parse_message<proto::VSwitchConfig>(R"(
      ports {name: "outside"} ports {name: "inside"}
      functions {id: 1 router {ports {name: "outside"} ports {name: "inside"}
                               routes {prefixes: "0.0.0.0/0" port: "outside"}}})");
  config.mutable_functions(0)->mutable_router()->mutable_ports(0)->set_mtu(mtu);
  compile_routes(config);
  TestVSwitch router{1};
  TestVSwitch meter{1};
  EXPECT_EQ(router.pipeline.apply_config(config), absl::OkStatus());
  EXPECT_EQ(meter.configure("functions {id: 1 meter {}}"), absl::OkStatus());
  ByteVector datagram = build_frame({.payload_size = 60'000});
  PacketView view;
  EXPECT_EQ(view.parse_frame(datagram), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, 1500, 7, fragments);
  size_t output_count = 0;
  for (const ByteVector& fragment : fragments) {
    for (const SentFrame& output : process_frame(router, kInside, fragment)) {
      output_count += process_frame(meter, kInside, output.second).size();
    }
  }
  return output_count > 0;
}

bool is_mtu_before_vswitch_valid(uint32_t mtu) {
  proto::SliceSpec spec;
  spec.set_name("slice0");
  set_mesh_topology(spec, {});
  insert_vswitch(spec, 1);
  spec.mutable_vswitches(0)->mutable_functions(2)->mutable_router()->mutable_ports(1)->set_mtu(mtu);
  return validate_slice(spec).ok();
}

TEST(SmallRouterMtu, TheNextVSwitchForwardsALargeDatagram) {
  for (const uint32_t mtu : {576, 296}) {
    EXPECT_TRUE(is_mtu_before_vswitch_valid(mtu));
    EXPECT_TRUE(is_datagram_forwarded(mtu)) << "mtu " << mtu;
  }
}

// MOV-514: an end that loses its controllers during a link drain waits longer than its queue lasts.
TEST(LinkDrain, KnownBugStopsTrafficWithoutControllers) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {}); }});
  scenario.mesh_tenants[0].start_flow(1, 0, 100, 10ms, 30s);
  scenario.run_for(200ms);
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  auto& router = *spec.mutable_vswitches(0)->mutable_functions(2)->mutable_router();
  router.mutable_ports(1)->set_name("renamed");
  router.mutable_routes(1)->set_port("renamed");
  spec.mutable_links(1)->set_to("v0.renamed");
  apply_defaults(spec);
  scenario.cluster.slices[0].submitted_specs[scenario.cluster.allocate_id()] = {
      spec.SerializeAsString()};
  const int64_t revision = scenario.cluster.store.revision;
  scenario.cluster.controllers[0]->submit_request(ApplySliceRequest{spec},
                                                  [](const ApiResponse&) {});
  ASSERT_TRUE(scenario.run_until([&] { return scenario.cluster.store.revision > revision; }, 1s));
  // Delays the update's transaction until the link is drained.
  const Duration store_delay = std::exchange(scenario.environment.profile.store_delay, 300ms);
  const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(1, 0);
  ASSERT_TRUE(scenario.run_until([&] { return flow.pending_sizes.size() > 4; }, 5s));
  scenario.environment.profile.store_delay = store_delay;

  scenario.isolate_controllers(6s);
  const size_t delivered_count = flow.delivered_count;
  const auto has_resumed = [&] { return flow.delivered_count > delivered_count; };
  const bool has_resumed_in_outage = scenario.run_until(has_resumed, 5s);
  ASSERT_TRUE(scenario.run_until(has_resumed, 20s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_resumed_in_outage) << "MOV-514", "MOV-514");
}

}  // namespace
}  // namespace zinnia::simulation::known_router_bugs_test
