// The counts that select a NAT's ports stay right through splits, merges and updates.
#include "base/state_loss_count.h"
#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::nat_state_loss_test {
namespace {

// The recovery period is 21 s for UDP and ICMP, and 61 s for TCP.
class NatStateLossTest : public ReshardingTest {
 protected:
  NatStateLossTest() {
    start_switch("s6");
    run_for(3s);
    spec.set_backups(1);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.mutable_initial_backups()->RemoveLast();
    }
    proto::NatSpec& nat = get_nat(spec);
    nat.add_pool("203.0.113.0/24");
    nat.set_ports("1536-2559");
    auto& timeouts = *nat.mutable_timeouts();
    timeouts.set_udp_s(20);
    timeouts.set_icmp_s(20);
    timeouts.set_tcp_opening_s(60);
    timeouts.set_tcp_established_s(60);
    timeouts.set_tcp_closing_s(60);
    timeouts.set_port_hold_s(1);
    create_slice(spec);
  }

  static proto::NatSpec& get_nat(proto::SliceSpec& slice) {
    return *slice.mutable_vswitches(0)->mutable_functions(0)->mutable_nat();
  }

  // Each of the first three shards gets two switches of its own.
  void separate_shards() {
    for (int index = 0; index < read_map().members_size(); ++index) {
      const OperationView operation = wait_for_operation(start_operation(parse_request(
          fmt::format("move {{ slice: 'acme' vswitch: '{}' to: 's{}' backups: 's{}' }}",
                      read_shard(index).name(), (2 * index) + 1, (2 * index) + 2))));
      ASSERT_EQ(operation.state(), OperationView::STATE_SUCCEEDED) << operation.detail();
    }
    run_for(2s);
  }

  void lose_state(int index) {
    separate_shards();
    restart_replicas(index);
  }

  void restart_replicas(int index) {
    const proto::VSwitchView shard = read_shard(index);
    start_switch(shard.primary());
    start_switch(shard.backups(0));
    ASSERT_TRUE(
        run_until([&] { return read_shard(index).state_lost_at_s() != shard.state_lost_at_s(); }));
    run_for(3s);
  }

  StateLossCount read_count(int index) {
    const proto::VSwitchView shard = read_shard(index);
    return StateLossCount::decode_count(
        switches.at(shard.primary()).placements.at(shard.id()).state_loss_count());
  }

  proto::SliceSpec spec = make_elastic_spec();
};

// FN-947
TEST_F(NatStateLossTest, ANewShardStartsNoPeriodThatHasEnded) {
  lose_state(0);
  run_resharding("split", 2);
  EXPECT_FALSE(read_count(1).has_udp_period_ended);
  run_for(21s);
  run_resharding("split", 3);
  EXPECT_TRUE(read_count(2).has_udp_period_ended);
  EXPECT_FALSE(read_count(2).has_period_ended);
  run_resharding("merge", 2);
  run_for(40s);
  run_resharding("split", 3);
  EXPECT_TRUE(read_count(2).has_period_ended);
  lose_state(2);
  EXPECT_EQ(read_count(2).total, 2U);
  EXPECT_FALSE(read_count(2).has_udp_period_ended || read_count(2).has_period_ended);
}

// FN-945
TEST_F(NatStateLossTest, AMergeWaitsForTheRecoveryPeriodOfItsSource) {
  run_resharding("split", 2);
  lose_state(1);
  const auto request_merge = [&] {
    return send_request(parse_request("merge { slice: 'acme' shards: 1 }")).status.ToString();
  };
  EXPECT_THAT(request_merge(), HasSubstr("shard 1 has lost its state"));
  run_resharding("split", 3);
  EXPECT_EQ(read_count(2).total, 1U);
  EXPECT_THAT(request_merge(), HasSubstr("shard 1 has lost its state"));
  run_for(61s);
  run_resharding("merge", 1);
}

// FN-1081
TEST_F(NatStateLossTest, AMergeWaitsIfThePeriodOfItsTargetEndsEarlier) {
  run_resharding("split", 2);
  lose_state(0);
  run_for(21s);
  lose_state(1);
  ASSERT_EQ(read_count(0).total, read_count(1).total);
  EXPECT_THAT(send_request(parse_request("merge { slice: 'acme' shards: 1 }")).status.ToString(),
              HasSubstr("shard 1 has lost its state"));
  run_resharding("split", 3);
  run_for(61s);
  run_resharding("merge", 1);
}

TEST_F(NatStateLossTest, AMergeProceedsIfThePeriodOfItsTargetEndsLater) {
  run_resharding("split", 2);
  lose_state(1);
  lose_state(0);
  run_resharding("merge", 1);
}

// FN-1122
TEST_F(NatStateLossTest, AMergeProceedsAfterOneOutageOfAllShards) {
  run_resharding("split", 2);
  separate_shards();
  for (const char* name : {"s1", "s2", "s3", "s4"}) {
    disconnect_switch(name);
  }
  // Both shards have stopped before either loss is recorded.
  for (const char* name : {"s1", "s2", "s3", "s4"}) {
    start_switch(name);
    run_for(20ms);
  }
  run_for(10s);
  ASSERT_GT(read_shard(0).state_lost_at_s(), 0);
  ASSERT_NEAR(read_shard(0).state_lost_at_s(), read_shard(1).state_lost_at_s(), 0.1);
  ASSERT_EQ(read_count(0).total, read_count(1).total);
  run_resharding("merge", 1);
}

// FN-1461
TEST_F(NatStateLossTest, AMergeOfOtherShardsDoesNotExtendTheTargetsPeriod) {
  start_switch("s7");
  start_switch("s8");
  run_resharding("split", 4);
  separate_shards();
  const auto restart_switches = [&](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      disconnect_switch(name);
    }
    for (const std::string& name : names) {
      start_switch(name);
      run_for(20ms);
    }
    run_for(10s);
  };
  restart_switches({"s7", "s8", "s1", "s2"});
  restart_switches({"s3", "s4", "s5", "s6"});
  ASSERT_GT(read_shard(2).state_lost_at_s(), read_shard(1).state_lost_at_s());
  run_resharding("merge", 2);
  EXPECT_THAT(send_request(parse_request("merge { slice: 'acme' shards: 1 }")).status.ToString(),
              HasSubstr("has lost its state"));
  run_for(61s);
  run_resharding("merge", 1);
}

// FN-1463
TEST_F(NatStateLossTest, AMergeWaitsIfARestoreHasLostTheStartOfItsTargetsPeriod) {
  run_resharding("split", 2);
  separate_shards();
  const FakeStore backup = store;
  restart_replicas(0);
  run_for(21s);
  restart_replicas(1);
  // The target is adopted last, so its loss gets the later time.
  disconnect_switch("s1");
  disconnect_switch("s2");
  restore_store(backup);
  connect_switch("s1");
  connect_switch("s2");
  run_for(5s);
  ASSERT_GE(read_shard(0).state_lost_at_s(), read_shard(1).state_lost_at_s());
  EXPECT_THAT(send_request(parse_request("merge { slice: 'acme' shards: 1 }")).status.ToString(),
              HasSubstr("has lost its state"));
  run_for(61s);
  run_resharding("merge", 1);
}

TEST_F(NatStateLossTest, ASplitAbortsIfASourceLosesItsStateAfterTheTargetsCreation) {
  run_resharding("split", 2);
  lose_state(1);
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 3);
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_COPYING));
  restart_replicas(0);
  ASSERT_EQ(read_count(0).total, read_count(2).total);
  set_switch_flags(&FakeSwitch::copies_buckets, true);
  EXPECT_THAT(wait_for_operation(id).detail(), HasSubstr("shard 0 has lost its state"));
}

// FN-1084
TEST_F(NatStateLossTest, AMergeOfANewShardWaitsAfterItsSiblingsSecondLoss) {
  run_resharding("split", 2);
  lose_state(1);
  run_resharding("split", 3);
  lose_state(1);
  ASSERT_EQ(read_count(1).repeat_count, 1U);
  EXPECT_THAT(send_request(parse_request("merge { slice: 'acme' shards: 2 }")).status.ToString(),
              HasSubstr("shard 1 has lost its state"));
  run_for(61s);
  run_resharding("merge", 2);
}

TEST_F(NatStateLossTest, ASecondLossDoesNotHideTheInheritedTcpPeriod) {
  run_resharding("split", 2);
  lose_state(1);
  run_resharding("split", 3);
  run_for(21s);
  lose_state(1);
  const auto request_merge = [&] {
    return send_request(parse_request("merge { slice: 'acme' shards: 2 }")).status.ToString();
  };
  EXPECT_THAT(request_merge(), HasSubstr("avoids the ports of the lost mappings"));
  // The period of the first loss has ended, and that of the second has not.
  run_for(40s);
  run_resharding("merge", 2);
}

TEST_F(NatStateLossTest, AConsolidationSkipsThatMerge) {
  run_resharding("split", 2);
  spec.mutable_vswitches(0)->mutable_sharding()->set_automatic(true);
  lose_state(1);
  ASSERT_EQ(apply_spec(spec), "");
  EXPECT_EQ(wait_for_operation(start_operation(parse_request("consolidate {}"))).state(),
            OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_map().members(), SizeIs(2));
}

// FN-944
TEST_F(NatStateLossTest, ALossCountsAsRepeatedAfterAMergeOfBothRanges) {
  run_resharding("split", 2);
  lose_state(1);
  run_for(61s);
  run_resharding("merge", 1);
  lose_state(0);
  EXPECT_EQ(read_count(0).repeat_count, 1U);
  run_for(61s);
  lose_state(0);
  EXPECT_EQ(read_count(0).repeat_count, 0U);
}

TEST_F(NatStateLossTest, ALossCountsAsRepeatedAfterASplitOfBothRanges) {
  run_resharding("split", 2);
  lose_state(1);
  run_for(61s);
  run_resharding("split", 3);
  lose_state(2);
  EXPECT_EQ(read_count(2).repeat_count, 1U);
}

// FN-946
TEST_F(NatStateLossTest, AnUpdateCannotSelectOtherRangesDuringThePeriod) {
  lose_state(0);
  std::array changed = {spec, spec, spec};
  get_nat(changed[0]).set_ports("1024-2559");
  get_nat(changed[1]).set_recovery_ports(512);
  get_nat(changed[2]).mutable_timeouts()->set_udp_s(5);
  for (const proto::SliceSpec& update : changed) {
    EXPECT_THAT(apply_spec(update), HasSubstr("after its loss of state"));
  }
  get_nat(spec).add_pool("198.51.100.0/24");
  EXPECT_EQ(apply_spec(spec), "");
  run_for(61s);
  get_nat(spec).set_ports("1024-2559");
  EXPECT_EQ(apply_spec(spec), "");
}

TEST_F(NatStateLossTest, ARenameDoesNotBypassThatRule) {
  lose_state(0);
  spec.mutable_vswitches(0)->mutable_functions(0)->set_name("renamed");
  proto::SliceSpec changed = spec;
  get_nat(changed).set_ports("1024-2559");
  EXPECT_THAT(apply_spec(changed), HasSubstr("after its loss of state"));
  EXPECT_EQ(apply_spec(spec), "");
}

// The running `ports` differ from the backup's, and the NAT has lost its state since the update.
class RestoredNatTest : public NatStateLossTest {
 protected:
  RestoredNatTest() : backup(store) {
    get_nat(spec).set_ports("1024-2559");
    EXPECT_EQ(apply_spec(spec), "");
    lose_state(0);
  }

  void restore_backup() {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    store = backup;
    store.generation = 1'800'000'000;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }

  FakeStore backup;
};

TEST_F(RestoredNatTest, TheRunningSpecificationIsAccepted) {
  restore_backup();
  EXPECT_EQ(apply_spec(spec), "");
}

}  // namespace
}  // namespace zinnia::testing::nat_state_loss_test
