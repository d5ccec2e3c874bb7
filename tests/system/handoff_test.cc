#include "system/armed_update_gate.h"
#include "system/cluster_test_base.h"

namespace zinnia::lab::handoff_test {
namespace {

class HandoffTest : public ClusterTest {
 protected:
  // Only the handoff may change the primary, although s1 is paused for seconds.
  HandoffTest() { topology_options = "failure_timeout_ms: 600000"; }

  // Succeeds only after the handoff: until then s1 is the primary, and nothing passes without it.
  absl::Status check_traffic_flows_without_source() {
    lab->get_cluster().pause_node("s1");
    const traffic::Progress progress = workload->get_progress();
    const uint64_t in_flight = progress.sent - std::min(progress.sent, progress.delivered);
    absl::Status status = wait_for_deliveries(in_flight + 1000, 2s);
    lab->get_cluster().resume_node("s1");
    return status;
  }

  ArmedUpdateGate gate;
};

TEST_F(HandoffTest, AnArmedMoveCompletesWithEveryControllerPaused) {
  ASSERT_OK(start_cluster(kFirewallWithMeter, gate.route_updates_of({"s1"})));
  workload->start_traffic();
  const auto id = start_move("s4", 0);
  ASSERT_OK(id);
  ASSERT_OK(wait_for_move_state(*id, proto::MoveView::STATE_ARMED));
  ASSERT_OK(lab->wait_until([&] {
    return gate.is_holding_update() ? absl::OkStatus() : absl::UnavailableError("no armed update");
  }));
  for (const char* controller : {"c1", "c2", "c3"}) {
    lab->get_cluster().pause_node(controller);
  }
  ASSERT_FALSE(check_traffic_flows_without_source().ok()) << "the handoff came before the pause";

  gate.release_updates();
  ASSERT_OK(lab->wait_until([&] { return check_traffic_flows_without_source(); }, 500ms));

  for (const char* controller : {"c1", "c2", "c3"}) {
    lab->get_cluster().resume_node(controller);
  }
  ASSERT_OK(wait_for_move_state(*id, proto::MoveView::STATE_COMMITTED));
  EXPECT_EQ(read_slice().vswitches(0).primary(), "s4");
  expect_clean_traffic(1);
}

}  // namespace
}  // namespace zinnia::lab::handoff_test
