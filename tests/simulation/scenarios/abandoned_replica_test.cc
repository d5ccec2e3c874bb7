// A site returns with the replicas that a forced recovery has abandoned.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::abandoned_replica_test {
namespace {

constexpr Duration kIsolationDuration = 20s;

class AbandonedReplicas : public ::testing::TestWithParam<Mobility> {};

// The vswitch and gw1 are in site 0. `lan` is active on gw0 in site 1, and `wan` on gw1.
TEST_P(AbandonedReplicas, TakeNoAttachmentFromTheRecoveredVSwitch) {
  Scenario scenario({.chain = {.mobility = GetParam()},
                     .host_sites = {0, 0, 0, 1, 1, 1},
                     .gateway_sites = {1, 0},
                     .controller_site = 1});
  SimulatedSwitch& remote_gateway = *scenario.cluster.switches[0];
  SimulatedSwitch& isolated_gateway = *scenario.cluster.switches[1];
  Processes site = scenario.list_hosts({0, 1, 2});
  site.push_back(&isolated_gateway);
  const Time return_time = scenario.environment.get_time() + kIsolationDuration;
  scenario.start_traffic(5ms);
  scenario.isolate_processes(site, kIsolationDuration);
  scenario.run_for(6s);
  proto::RecoverRequest request;
  request.set_slice("slice0");
  request.set_accept_state_loss(true);
  scenario.cluster.controllers[0]->submit_request(
      request, [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
  scenario.run_for(return_time - 1s - scenario.environment.get_time());
  ASSERT_NE(scenario.get_vswitch_view().state_lost_at_s(), 0);

  const auto has_changed_gateway = [&] {
    return std::ranges::any_of(scenario.get_slice_view().attachments(),
                               [&](const proto::AttachmentView& attachment) {
                                 return attachment.gateway() != remote_gateway.name;
                               });
  };
  ASSERT_FALSE(has_changed_gateway());
  EXPECT_FALSE(scenario.run_until(has_changed_gateway, 10s));
  for (const proto::AttachmentView& attachment : scenario.get_slice_view().attachments()) {
    EXPECT_EQ(remote_gateway.get_port_mode(attachment.id()), PortMode::kActive);
    EXPECT_EQ(isolated_gateway.get_port_mode(attachment.id()), PortMode::kStandby);
  }
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  scenario.run_for(1s);
  EXPECT_GT(scenario.get_counter("packets.delivered"), delivered_count + 150);
}

// REP-500: a tenant that reaches both sides of the partition has two active gateways.
TEST(AbandonedFloatingAddress, KnownBugStaysActiveWhileItsSiteIsIsolated) {
  Scenario scenario({.chain = {.mobility = Mobility::kFloating},
                     .host_sites = {0, 0, 0, 1, 1, 1},
                     .gateway_sites = {1, 0},
                     .controller_site = 1});
  SimulatedSwitch& isolated_gateway = *scenario.cluster.switches[1];
  Processes site = scenario.list_hosts({0, 1, 2});
  site.push_back(&isolated_gateway);
  scenario.isolate_processes(site, kIsolationDuration);
  scenario.run_for(6s);
  proto::RecoverRequest request;
  request.set_slice("slice0");
  request.set_accept_state_loss(true);
  scenario.cluster.controllers[0]->submit_request(
      request, [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
  scenario.run_for(10s);
  const EndpointId id = scenario.get_slice_view().attachments(0).id();
  ASSERT_EQ(scenario.cluster.switches[0]->get_port_mode(id), PortMode::kActive);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(isolated_gateway.get_port_mode(id), PortMode::kActive) << "REP-500", "REP-500");
}

INSTANTIATE_TEST_SUITE_P(Ports, AbandonedReplicas,
                         ::testing::Values(Mobility::kStream, Mobility::kFloating));

}  // namespace
}  // namespace zinnia::simulation::abandoned_replica_test
