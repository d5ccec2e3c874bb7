// A gateway without controllers knows only the members that its vswitch had before a move.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::lost_redirect_test {
namespace {

TEST(LostRedirect, GatewayWithoutControllersFindsThePrimaryAfterAMoveAndAFailover) {
  Scenario scenario;
  SimulatedSwitch& gateway = scenario.get_gateway(0);
  scenario.cut_paths({&gateway}, scenario.cluster.list_controllers(), 20s);
  scenario.request_move({3, 4, 5});
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(1s);
  scenario.isolate_controllers(20s);

  scenario.crash_processes(scenario.list_hosts({3}), 20s);
  const auto is_candidate = [&](size_t index) {
    return scenario.get_host(index).find_replica(scenario.get_vswitch_view().id())->get_role() ==
           proto::ReplicaStatus::ROLE_CANDIDATE;
  };
  while (!is_candidate(4) || !is_candidate(5)) {
    ASSERT_LT(scenario.environment.get_time(), 10s);
    scenario.run_for(10us);
  }
  scenario.cut_paths({&gateway}, scenario.list_hosts({4, 5}), 2ms);
  scenario.run_for(2s);

  scenario.tenants[0].tenant.send_packets(0, 1);
  scenario.expect_no_loss(100ms);
}

}  // namespace
}  // namespace zinnia::simulation::lost_redirect_test
