// Members that a recovery has replaced still report their set to a restored store.

#include <gtest/gtest-spi.h>

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::replaced_set_test {
namespace {

using Names = std::vector<std::string>;

// Slice acme has three vswitches in site "west", and its gateways in site "east".
class ReplacedSetTest : public SitesTest {
 protected:
  ReplacedSetTest() {
    start_site("west");
    run_for(3s);
    proto::SliceSpec spec = make_spec(3);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.set_initial_switch("west1");
      vswitch.set_initial_backups(0, "west2");
      vswitch.set_initial_backups(1, "west3");
    }
    create_slice(spec);
    run_for(1s);
    backup = store;
  }

  void recover_without_west() {
    for (const std::string& name : kWestNames) {
      disconnect_switch(name);
      lose_switch(name);
    }
    run_for(5s);
    proto::RecoverRequest request;
    request.set_slice("acme");
    request.set_accept_state_loss(true);
    ASSERT_EQ(send_request(request).status, absl::OkStatus());
    run_for(15s);
    for (int index = 0; index < 3; ++index) {
      ASSERT_THAT(read_members(index), ::testing::Each(StartsWith("s")));
    }
  }
  // Only `connected_names` connect to the restored controllers.
  void restore_store(const Names& connected_names) {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
      disconnect_switch(name);
    }
    store = backup;
    store.generation = 1'800'000'000;
    store.lossless_rebuild_count = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    for (const std::string& name : kWestNames) {
      resume_switch(name);
    }
    connect_switches(connected_names);
  }
  void connect_switches(const Names& names) {
    for (const std::string& name : names) {
      connect_switch(name);
    }
  }
  int count_confirmed_vswitches() const {
    int count = 0;
    for (int index = 0; index < 3; ++index) {
      count += read_placement(index).version() >> 32 == store.generation ? 1 : 0;
    }
    return count;
  }

  const Names kWestNames{"west1", "west2", "west3"};
  FakeStore backup;
};

TEST_F(ReplacedSetTest, IsNotAdoptedWhileOnlyItsMembersAndReplacedNeighborsAreConnected) {
  recover_without_west();
  const Names members = read_members(1);
  restore_store(kWestNames);
  run_for(10s);
  EXPECT_EQ(count_confirmed_vswitches(), 0);
  connect_switches({"gw1", "gw2"});
  run_for(5s);
  EXPECT_EQ(count_confirmed_vswitches(), 0);
  connect_switches({"s1", "s2", "s3", "s4", "s5"});
  run_for(1s);
  EXPECT_EQ(count_confirmed_vswitches(), 3);
  EXPECT_EQ(read_members(1), members);
}

TEST_F(ReplacedSetTest, IsNotAdoptedEarlyOnTheReportOfAGatewayThatMissedTheRecovery) {
  disconnect_switch("gw1");
  recover_without_west();
  restore_store({"west1", "west2", "west3", "gw1"});
  run_for(2s);
  EXPECT_EQ(count_confirmed_vswitches(), 0);
}

// Only gw1, which was cut off with the replaced sets, connects in time.
class AdoptedReplacedSetTest : public ReplacedSetTest {
 protected:
  AdoptedReplacedSetTest() {
    disconnect_switch("gw1");
    recover_without_west();
    later_placement = read_placement(1);
    later_members = read_members(1);
    restore_store({"west1", "west2", "west3", "gw1"});
    run_for(10s);
  }

  proto::Placement later_placement;
  Names later_members;
};

TEST_F(AdoptedReplacedSetTest, YieldsToTheLaterSetOnceThatConnects) {
  connect_switches({"gw2", later_members[0]});
  run_for(5s);
  EXPECT_TRUE(switches[later_members[0]].statuses.contains(later_placement.vswitch_id()));
  connect_switches({later_members[1], later_members[2]});
  run_for(5s);
  EXPECT_EQ(read_members(1), later_members);
  EXPECT_EQ(read_placement(1).current().epoch(), later_placement.current().epoch());
  EXPECT_EQ(read_placement(1).generation(), later_placement.generation());
  EXPECT_NE(get_core().get_slice("acme")->vswitches(1).state_lost_at_s(), 0);
  EXPECT_THAT(switches["west1"].statuses, IsEmpty());
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

// RST-747: the move's epoch outranks that of the later set.
TEST_F(AdoptedReplacedSetTest, KnownBugPrevailsIfItMovesBeforeTheLaterSetConnects) {
  expect_success("move { slice: 'acme' vswitch: 'v1' to: 'west2' }");
  connect_switches({"gw2", "s1", "s2", "s3", "s4", "s5"});
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read_placement(1).generation(), later_placement.generation()),
                          "generation");
}

// The parameter is the number of former members that have kept running.
class UnregisteredSetTest : public ReplacedSetTest, public ::testing::WithParamInterface<int> {};

TEST_P(UnregisteredSetTest, ReplacedSetIsNotAdoptedWithoutAGateway) {
  const Names later_names{"s1", "s2", "s3", "s4", "s5"};
  for (const std::string& name : later_names) {
    disconnect_switch(name);
    ASSERT_EQ(run_operation("delete_switch: '" + name + "'").state(),
              proto::OperationView::STATE_SUCCEEDED);
  }
  backup = store;
  for (const std::string& name : later_names) {
    start_switch(name);
  }
  run_for(3s);
  recover_without_west();
  const Names members = read_members(1);
  restore_store(kWestNames);
  for (int index = GetParam(); index < 3; ++index) {
    start_switch(kWestNames[index], "west");
  }
  run_for(10s);
  EXPECT_EQ(count_confirmed_vswitches(), 0);
  EXPECT_THAT(get_core().get_slice("acme")->DebugString(),
              ::testing::HasSubstr("waiting for a gateway"));
  connect_switches({"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"});
  run_for(5s);
  EXPECT_EQ(count_confirmed_vswitches(), 3);
  EXPECT_EQ(read_members(1), members);
}

INSTANTIATE_TEST_SUITE_P(Members, UnregisteredSetTest, ::testing::Values(1, 3));

TEST_F(ReplacedSetTest, SetsInUseAreAdoptedAtOnceWithoutOtherSwitches) {
  restore_store({"west1", "west2", "west3", "gw1", "gw2"});
  run_for(1s);
  EXPECT_EQ(count_confirmed_vswitches(), 3);
}

TEST_F(ReplacedSetTest, SetsInUseAreAdoptedWithOneGateway) {
  restore_store({"west1", "west2", "west3", "gw1"});
  run_for(4s);
  EXPECT_EQ(count_confirmed_vswitches(), 3);
}

}  // namespace
}  // namespace zinnia::testing::replaced_set_test
