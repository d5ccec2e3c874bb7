// What a handoff waits for, and what it leaves behind.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::handoff_state_test {
namespace {

// The successor's records add holes to the queue that the source still transmits.
TEST(HandoffState, DrainingSourceAbandonsNoHole) {
  Scenario scenario;
  const Replica& source = *scenario.get_host(0).find_replica(scenario.get_vswitch_view().id());
  LinkSender& sender = source.get_term()->get_primary().get_ports()[1]->get_sender();
  // As after a double fault.
  sender.set_hole_state(HoleState::kAbandoned);
  scenario.start_traffic(1ms);
  // A target that is a backup could depose the source before the commit, which destroys `sender`.
  scenario.request_move({3, 0, 2});
  ASSERT_TRUE(scenario.run_until([&] { return source.get_term() == nullptr; }, 1s));
  EXPECT_EQ(sender.get_hole_state(), HoleState::kOpen);
  scenario.expect_no_loss(10ms);
}

TEST(HandoffState, DeadFencedMemberDoesNotPaceTheLiterals) {
  Scenario scenario({.chain = {.backup_count = 1}});
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 6s);
  scenario.tenants[0].tenant.send_packets(0, 1000, kMaxFrameSize);
  scenario.run_for(500ms);
  scenario.start_traffic(20ms);
  scenario.crash_processes(scenario.list_hosts({0}), 20s);
  scenario.run_for(7s);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_PROTECTED);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::handoff_state_test
