// After a restore, a record may name a switch that has no record of its own.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::unregistered_switch_test {
namespace {

// The parameter is the switch without a record: a primary, a backup or a gateway.
class UnregisteredSwitchTest : public FleetTest, public ::testing::WithParamInterface<std::string> {
 protected:
  UnregisteredSwitchTest() {
    proto::SliceSpec spec = make_spec();
    spec.set_max_rtt_ms(10);
    create_slice(spec);
    // Displaces a replica, so that the automatic return plans periodically.
    EXPECT_EQ(run_operation("drain { of { name: 's3' } }").state(), OperationView::STATE_SUCCEEDED);
    remove_spares();
    disconnect_switch(GetParam());
    store.entries.erase(fmt::format("{}switches/{}", kStateKeyPrefix, GetParam()));
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }
};

TEST_P(UnregisteredSwitchTest, NoPlanUsesIt) {
  // The second round follows several runs of the periodic tasks.
  for (const Duration delay : {100ms, 30'000ms}) {
    run_for(delay);
    for (const char* request : {"rebalance {}", "consolidate {}", "spread {}",
                                "drain { of { site: 'east' } allow_degraded: true }"}) {
      const OperationView plan = run_dry(request);
      EXPECT_EQ(plan.state(), OperationView::STATE_PLANNED) << request;
      EXPECT_THAT(plan.moves(), IsEmpty()) << request;
      EXPECT_THAT(plan.safe_to_stop(), ::testing::Not(Contains(GetParam()))) << request;
      EXPECT_THAT(plan.standby_switches(), ::testing::Not(Contains(GetParam()))) << request;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Roles, UnregisteredSwitchTest, ::testing::Values("s1", "s2", "gw1"));

}  // namespace
}  // namespace zinnia::testing::unregistered_switch_test
