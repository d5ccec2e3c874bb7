// A packet that arrives is not counted as a drop.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::drop_counter_test {
namespace {

void submit_request(Scenario& scenario, ApiRequest request) {
  scenario.cluster.controllers[0]->submit_request(
      std::move(request),
      [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
}

// Host 0 still has its primary of v0 when it reconnects, and then learns only of the deletion.
class DeposedPrimary : public ::testing::Test {
 protected:
  DeposedPrimary() {
    for (size_t index = 0; index < kControllerCount; ++index) {
      scenario.get_host(0).close_connection(index);
    }
    scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 16s);
    scenario.run_for(8s);
    scenario.start_traffic(1ms);
  }

  void delete_replaced_vswitch() {
    ASSERT_TRUE(scenario.run_until(
        [&] {
          return scenario.get_vswitch_view().primary() != scenario.get_host(0).name &&
                 scenario.get_slice_view().health() == proto::HEALTH_PROTECTED;
        },
        5s));
    scenario.stop_traffic();
    const EndpointId id = scenario.get_vswitch_view().id();
    proto::SliceSpec& spec = scenario.cluster.slices[0].spec;
    spec.mutable_vswitches()->DeleteSubrange(0, 1);
    spec.mutable_links()->DeleteSubrange(1, 1);
    spec.mutable_links(0)->set_to("v1.inside");
    apply_defaults(spec);
    scenario.cluster.slices[0].submitted_specs[1] = {spec.SerializeAsString()};
    submit_request(scenario, ApplySliceRequest{spec});
    ASSERT_TRUE(scenario.run_until([&] { return scenario.get_vswitch_view().id() != id; }, 1s));
    ASSERT_NE(scenario.get_host(0).find_replica(id), nullptr);
    ASSERT_TRUE(
        scenario.run_until([&] { return scenario.get_host(0).find_replica(id) == nullptr; }, 10s));
    scenario.run_for(100ms);
    const Tenant& tenant = scenario.tenants[0].tenant;
    ASSERT_EQ(scenario.get_counter("packets.delivered"),
              tenant.get_packets(0).size() + tenant.get_packets(1).size());
  }

  uint64_t get_drop_count() {
    return scenario.get_counter("drops_of_removed_endpoints.link_reset");
  }

  // The second vswitch is distant, so that some outputs are unacknowledged at any time.
  Scenario scenario{{.chain = {.vswitch_count = 2},
                     .host_sites = {0, 0, 0, 0, 1, 1, 1},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 5ms}}};
};

TEST_F(DeposedPrimary, CountsNoDropAtTheDeletionOfItsVSwitch) {
  proto::OperationRequest drain;
  drain.mutable_drain()->mutable_of()->set_name(scenario.get_host(0).name);
  submit_request(scenario, drain);
  ASSERT_NO_FATAL_FAILURE(delete_replaced_vswitch());
  EXPECT_EQ(get_drop_count(), 0);
}

// No switch tells host 0 of its successor.
TEST_F(DeposedPrimary, KnownBugCountsDropsWhileItsTunnelsAreCut) {
  scenario.run_for(100ms);
  SimulatedSwitch& host = scenario.get_host(0);
  scenario.start_fault(create_path_fault(scenario.cluster, kDatagramCut, {&host},
                                         scenario.cluster.list_other_processes(host)),
                       20s);
  ASSERT_NO_FATAL_FAILURE(delete_replaced_vswitch());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_drop_count(), 0) << "OPS-1140", "OPS-1140");
}

}  // namespace
}  // namespace zinnia::simulation::drop_counter_test
