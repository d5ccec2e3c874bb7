// A restore keeps what protects a vswitch against a loss of state, and the record of such a loss.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::restored_recovery_test {
namespace {

using ::testing::HasSubstr;

// A NAT in site "east", with its remote replica on w1.
class RestoredRecoveryTest : public FakeCluster {
 protected:
  RestoredRecoveryTest() {
    start_switch("w1", "west");
    run_for(3s);
    backup_without_slice = store;
    spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->add_pool("203.0.113.1");
    create_slice(spec);
    spec.set_remote_replica(true);
    EXPECT_EQ(apply_spec(), "OK");
    run_for(2s);
    backup = store;
  }

  std::string apply_spec() { return send_request(ApplySliceRequest{spec}).status.ToString(); }
  double get_state_loss_time() {
    return get_core().get_slice("acme")->vswitches(0).state_lost_at_s();
  }
  uint64_t read_remote_replica_id() const {
    const proto::Placement placement = read_placement();
    return placement.remote_replicas().empty() ? 0
                                               : placement.remote_replicas(0).member().replica_id();
  }
  void restart_switches(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      // The process then returns its registration, which a restored store accepts only after 1.5 s.
      start_switch(name, std::string(switches.at(name).hello.site())).hello.mutable_registration();
    }
    run_for(5s);
  }
  void restore_store(const FakeStore& source) {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    store = source;
    store.generation = 1'800'000'000;
    store.lossless_rebuild_count = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }

  proto::SliceSpec spec = make_spec();
  FakeStore backup;
  FakeStore backup_without_slice;
};

TEST_F(RestoredRecoveryTest, KeepsRemoteReplicaWhoseSwitchRestartedAfterTheBackup) {
  restart_switches({"w1"});
  const uint64_t replica_id = read_remote_replica_id();
  ASSERT_NE(replica_id, 0);
  restore_store(backup);
  run_for(5s);
  EXPECT_EQ(read_remote_replica_id(), replica_id);
}

TEST_F(RestoredRecoveryTest, KeepsRemoteReplicaWhoseSwitchConnectsLate) {
  restart_switches({"w1"});
  const uint64_t replica_id = read_remote_replica_id();
  ASSERT_NE(replica_id, 0);
  disconnect_switch("w1");
  restore_store(backup);
  run_for(5s);
  connect_switch("w1");
  run_for(5s);
  EXPECT_EQ(read_remote_replica_id(), replica_id);
}

TEST_F(RestoredRecoveryTest, RemovesRemoteReplicaWhoseSwitchRestartsAfterTheRestore) {
  const uint64_t replica_id = read_remote_replica_id();
  restore_store(backup);
  run_for(5s);
  ASSERT_EQ(read_remote_replica_id(), replica_id);
  restart_switches({"w1"});
  EXPECT_GT(read_remote_replica_id(), replica_id);
}

TEST_F(RestoredRecoveryTest, ReportsStateLossAfterTheBackup) {
  restart_switches({"s1", "s2", "s3"});
  ASSERT_NE(get_state_loss_time(), 0);
  restore_store(backup);
  spec.clear_remote_replica();
  run_for(100ms);
  EXPECT_NE(apply_spec(), "OK");
  run_for(5s);
  EXPECT_NE(get_state_loss_time(), 0);
  EXPECT_THAT(apply_spec(), HasSubstr("needs its recovery ports"));
}

TEST_F(RestoredRecoveryTest, ReportsStateLossOfSliceThatTheBackupLacks) {
  restart_switches({"s1", "s2", "s3"});
  restore_store(backup_without_slice);
  run_for(5s);
  ASSERT_EQ(apply_spec(), "OK");
  run_for(5s);
  EXPECT_NE(get_state_loss_time(), 0);
  spec.clear_remote_replica();
  EXPECT_THAT(apply_spec(), HasSubstr("needs its recovery ports"));
}

TEST_F(RestoredRecoveryTest, RefusesRemovalOfRecoveryPortsFromSliceThatTheBackupLacks) {
  restart_switches({"s1", "s2", "s3"});
  restore_store(backup_without_slice);
  run_for(5s);
  spec.clear_remote_replica();
  EXPECT_THAT(apply_spec(), HasSubstr("the NAT of acme/v0 needs its recovery ports"));
}

TEST_F(RestoredRecoveryTest, RefusesRemovalOfRecoveryPortsInTheApplyThatAdopts) {
  restart_switches({"s1", "s2", "s3"});
  spec.mutable_limits()->set_bits_per_s(123'000'000);
  ASSERT_EQ(apply_spec(), "OK");
  run_for(1s);
  restore_store(backup);
  run_for(5s);
  spec.clear_remote_replica();
  EXPECT_THAT(apply_spec(), HasSubstr("needs its recovery ports"));
}

// RST-740
TEST_F(RestoredRecoveryTest, AdoptsRecoveryPortsThatChangedAfterTheBackup) {
  spec.clear_remote_replica();
  ASSERT_EQ(apply_spec(), "OK");
  run_for(2s);
  spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->set_recovery_ports(100);
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(), "OK");
  run_for(2s);
  restore_store(backup);
  run_for(5s);
  EXPECT_EQ(apply_spec(), "OK");
}

// RST-742
TEST_F(RestoredRecoveryTest, KeepsRecoveryPortsThatTheBackupLacks) {
  spec.clear_remote_replica();
  ASSERT_EQ(apply_spec(), "OK");
  run_for(2s);
  backup = store;
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(), "OK");
  run_for(2s);
  restart_switches({"s1", "s2", "s3"});
  restore_store(backup);
  run_for(5s);
  spec.clear_remote_replica();
  EXPECT_THAT(apply_spec(), HasSubstr("needs its recovery ports"));
}

// RST-744
TEST_F(RestoredRecoveryTest, AdoptsTheRemovalOfAVSwitch) {
  spec = make_spec(2, "chain");
  create_slice(spec);
  backup = store;
  spec = make_spec(1, "chain");
  ASSERT_EQ(apply_spec(), "OK");
  run_for(2s);
  restore_store(backup);
  run_for(5s);
  EXPECT_EQ(apply_spec(), "OK");
}

TEST_F(RestoredRecoveryTest, ReportsNoStateLossWithoutOne) {
  restore_store(backup);
  run_for(5s);
  EXPECT_EQ(get_state_loss_time(), 0);
  spec.clear_remote_replica();
  EXPECT_EQ(apply_spec(), "OK");
}

}  // namespace
}  // namespace zinnia::testing::restored_recovery_test
