#include <gmock/gmock.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::remote_replica_test {
namespace {

using ::testing::HasSubstr;

using RemoteReplicaTest = FakeCluster;

TEST_F(RemoteReplicaTest, SingleSiteLeavesSliceDegraded) {
  proto::SliceSpec spec = make_spec();
  create_slice(spec);
  spec.set_remote_replica(true);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(3s);
  const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
  EXPECT_EQ(view.health(), proto::HEALTH_DEGRADED);
  EXPECT_THAT(view.detail(), HasSubstr("needs a switch outside site east"));
}

TEST_F(RemoteReplicaTest, NatCannotSplitWhileItNeedsRecoveryPorts) {
  proto::SliceSpec spec = make_spec();
  proto::NatSpec& nat = *spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat();
  nat.add_pool("203.0.113.0/24");
  create_slice(spec);
  const auto apply_spec = [&](const proto::SliceSpec& changed) {
    return send_request(ApplySliceRequest{changed}).status.ToString();
  };
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(spec), "OK");
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  ASSERT_TRUE(
      run_until([&] { return get_core().get_slice("acme")->vswitches(0).state_lost_at_s() != 0; }));

  for (const uint32_t min_shards : {1, 2}) {
    proto::SliceSpec sharded = spec;
    sharded.mutable_vswitches(0)->mutable_sharding()->set_min_shards(min_shards);
    sharded.mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
    EXPECT_THAT(apply_spec(sharded), HasSubstr("cannot split or merge"));
  }
  proto::SliceSpec local = spec;
  local.clear_remote_replica();
  EXPECT_THAT(apply_spec(local), HasSubstr("needs its recovery ports"));
  nat.set_recovery_ports(0);
  ASSERT_EQ(apply_spec(spec), "OK");
  spec.clear_remote_replica();
  EXPECT_EQ(apply_spec(spec), "OK");
}

// The NAT's recovery ports are 1900 to 1999.
class RecoveryPortsTest : public FakeCluster {
 public:
  RecoveryPortsTest() {
    start_switch("w1", "west");
    run_for(3s);
    proto::NatSpec& nat = *spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat();
    nat.add_pool("203.0.113.1");
    nat.set_ports("1000-1999");
    nat.set_recovery_ports(100);
    create_slice(spec);
    spec.set_remote_replica(true);
    EXPECT_EQ(apply_ports("1000-1999", 100), "OK");
    run_for(2s);
  }

  std::string apply_ports(const std::string& ports, uint32_t recovery_port_count,
                          uint32_t udp_timeout_s = 300) {
    proto::SliceSpec changed = spec;
    proto::NatSpec& nat = *changed.mutable_vswitches(0)->mutable_functions(0)->mutable_nat();
    nat.set_ports(ports);
    nat.set_recovery_ports(recovery_port_count);
    nat.mutable_timeouts()->set_udp_s(udp_timeout_s);
    return send_request(ApplySliceRequest{changed}).status.ToString();
  }

  proto::SliceSpec spec = make_spec();
};

TEST_F(RecoveryPortsTest, UpdateAfterStateLossCannotExposeLostPorts) {
  for (const char* name : {"w1", "s1", "s2", "s3"}) {
    start_switch(name, std::string(switches.at(name).hello.site()));
  }
  ASSERT_TRUE(
      run_until([&] { return get_core().get_slice("acme")->vswitches(0).state_lost_at_s() != 0; }));
  const auto is_refused = HasSubstr("needs its recovery ports");
  EXPECT_THAT(apply_ports("1000-1999", 101), is_refused);
  EXPECT_THAT(apply_ports("1000-1998", 100), is_refused);
  EXPECT_THAT(apply_ports("1000-2000", 100), is_refused);
  EXPECT_THAT(apply_ports("1000-1999", 100, 299), is_refused);
  EXPECT_THAT(apply_ports("1000-1999", 80), is_refused);
  EXPECT_EQ(apply_ports("500-1999", 100, 301), "OK");
  EXPECT_EQ(apply_ports("1000-1999", 0), "OK");
}

TEST_F(RecoveryPortsTest, UpdateBetweenSiteLossAndRecoveryCannotExposeLostPorts) {
  ASSERT_EQ(read_placement().remote_replicas_size(), 1);
  for (const char* name : {"s1", "s2", "s3"}) {
    lose_switch(name);
  }
  run_for(5s);
  EXPECT_THAT(apply_ports("1000-1999", 101), HasSubstr("needs its recovery ports"));
}

// The site can be lost at any moment, and the controller learns of that only later.
TEST_F(RecoveryPortsTest, PortsChangeOnlyWithoutCopy) {
  ASSERT_EQ(read_placement().remote_replicas_size(), 1);
  const auto is_refused = HasSubstr("first apply the slice without `remote_replica`");
  EXPECT_THAT(apply_ports("1000-1999", 101), is_refused);
  EXPECT_THAT(apply_ports("1000-1999", 99), is_refused);
  EXPECT_THAT(apply_ports("1000-2999", 100), is_refused);
  EXPECT_EQ(apply_ports("500-1999", 100), "OK");
  EXPECT_EQ(apply_ports("500-1999", 0), "OK");
  EXPECT_THAT(apply_ports("500-1999", 100), is_refused);

  spec.clear_remote_replica();
  ASSERT_EQ(apply_ports("1000-1999", 100), "OK");
  ASSERT_TRUE(run_until([&] { return read_placement().remote_replicas().empty(); }));
  spec.set_remote_replica(true);
  EXPECT_EQ(apply_ports("1000-2999", 200), "OK");
  EXPECT_TRUE(run_until([&] { return read_placement().remote_replicas_size() == 1; }));
}

}  // namespace
}  // namespace zinnia::testing::remote_replica_test
