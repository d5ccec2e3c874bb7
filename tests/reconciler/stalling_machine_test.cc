// A machine that keeps stalling shows in the status, and gets no new replica until it is steady.
#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::stalling_machine_test {
namespace {

using ::testing::Not;

class StallingMachineTest : public FleetTest {
 protected:
  void set_stall_ratio(const std::string& name, float ratio) {
    // A fake switch without load sends no periodic report.
    switches[name].primary_cpu = 0.001;
    switches[name].excess_stall_ratio = ratio;
    run_for(2s);
  }
  auto list_problems() { return get_core().get_cluster_status().problems(); }
};

TEST_F(StallingMachineTest, IsAProblemUntilItIsSteady) {
  set_stall_ratio("s4", 7);
  EXPECT_THAT(list_problems(), IsEmpty());
  for (const float ratio : {9, 2}) {
    set_stall_ratio("s4", ratio);
    EXPECT_THAT(list_problems(),
                ElementsAre(HasSubstr(switches["s4"].hello.machine() + " keeps stalling")));
  }
  set_stall_ratio("s4", 0.9);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(StallingMachineTest, GetsNoReplicaOfANewSlice) {
  set_stall_ratio("s1", 20);
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->clear_initial_switch();
  spec.mutable_vswitches(0)->clear_initial_backups();
  create_slice(spec);
  EXPECT_THAT(read_members(), Not(Contains("s1")));
}

TEST_F(StallingMachineTest, RepairUsesAnotherSwitch) {
  create_slice();
  set_stall_ratio("s4", 20);
  lose_switch("s3");
  EXPECT_TRUE(
      run_until([&] { return read_members() == std::vector<std::string>{"s1", "s2", "s5"}; }));
}

TEST_F(StallingMachineTest, DrainUsesItOnlyAsTheLastTarget) {
  create_slice();
  set_stall_ratio("s4", 20);
  run_operation("drain { of { name: 's3' } }");
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s5"));
  run_operation("drain { of { name: 's5' } }");
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
}

TEST_F(StallingMachineTest, DisplacedReplicaReturnsOnceItIsSteady) {
  create_slice();
  run_operation("drain { of { name: 's3' } }");
  set_stall_ratio("s3", 20);
  run_operation("uncordon { name: 's3' }");
  run_for(90s);
  EXPECT_THAT(read_members(), Not(Contains("s3")));
  set_stall_ratio("s3", 0);
  EXPECT_TRUE(run_until([&] { return std::ranges::count(read_members(), "s3") == 1; }, 120s));
}

}  // namespace
}  // namespace zinnia::testing::stalling_machine_test
