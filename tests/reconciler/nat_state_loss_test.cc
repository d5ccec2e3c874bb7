// The claims of a NAT and a load balancer become quarantines when the function ends.
#include "function/common/range_set.h"
#include "packet/packet_view.h"
#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::nat_state_loss_test {
namespace {

constexpr uint32_t kPoolAddress = 0xcb007100;
using Bounds = std::vector<uint32_t>;
using ::testing::ElementsAre, ::testing::IsEmpty;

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

  // Also for a vswitch without `sharding`.
  proto::VSwitchView read_shard(int index) {
    const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
    return view.shards().empty() ? view : view.shards(index);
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

  void restart_replicas(int index) {
    const proto::VSwitchView shard = read_shard(index);
    start_switch(shard.primary());
    start_switch(shard.backups(0));
    ASSERT_TRUE(
        run_until([&] { return read_shard(index).state_lost_at_s() != shard.state_lost_at_s(); }));
    run_for(3s);
  }

  // The primary of shard `index` claims the UDP ports from 1536 to `last_port`.
  void report_claim(int index, uint32_t last_port, uint32_t duration_s = 61) {
    const proto::VSwitchView shard = read_shard(index);
    FakeSwitch& primary = switches.at(shard.primary());
    auto& claims = *primary.statuses.at(shard.id()).mutable_port_claims();
    claims.Clear();
    proto::PortClaim& claim = *claims.Add();
    claim.set_function_id(primary.configs.at(shard.id()).functions(0).id());
    *claim.mutable_address_bounds() =
        format_bounds(RangeSet(make_closed_range(kPoolAddress, kPoolAddress + 255)));
    proto::PortClaim::Ports& ports = *claim.add_ports();
    ports.set_protocol(kProtocolUdp);
    *ports.mutable_port_bounds() = format_bounds(RangeSet(make_closed_range(1536, last_port)));
    claim.add_reply_periods()->set_protocol(kProtocolUdp);
    claim.mutable_reply_periods(0)->set_duration_s(duration_s);
    run_for(1s);
  }

  const auto& read_quarantines(int index) {
    const proto::VSwitchView shard = read_shard(index);
    return switches.at(shard.primary()).placements.at(shard.id()).port_quarantines();
  }

  Bounds read_quarantined_ports(int index) {
    RangeSet ports;
    for (const proto::PortQuarantine& quarantine : read_quarantines(index)) {
      for (const proto::PortClaim::Ports& entry : quarantine.claim().ports()) {
        ports += parse_bounds(entry.port_bounds());
      }
    }
    const RangeBounds bounds = format_bounds(ports);
    return {bounds.begin(), bounds.end()};
  }

  void update_slice(const proto::SliceSpec& updated) {
    ASSERT_EQ(apply_spec(updated), "");
    run_for(1s);
  }

  proto::SliceSpec make_spec_without_nat() const {
    proto::SliceSpec updated = spec;
    updated.mutable_vswitches(0)->mutable_functions(0)->mutable_meter();
    return updated;
  }

  proto::SliceSpec spec = make_elastic_spec();
};

TEST_F(NatStateLossTest, EachLossQuarantinesTheLatestClaimForItsPeriod) {
  report_claim(0, 1600);
  report_claim(0, 1700);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
  restart_replicas(0);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
  run_for(30s);
  report_claim(0, 1550);
  restart_replicas(0);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
  run_for(30s);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1550}));
  run_for(30s);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
}

TEST_F(NatStateLossTest, AClaimOutlivesEveryProcess) {
  report_claim(0, 1700);
  const proto::VSwitchView shard = read_shard(0);
  disconnect_switch(shard.primary());
  disconnect_switch(shard.backups(0));
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  start_switch(shard.primary());
  start_switch(shard.backups(0));
  run_for(10s);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
}

// FN-945, FN-1081
TEST_F(NatStateLossTest, AQuarantineFollowsItsBucketsThroughSplitsAndMerges) {
  run_resharding("split", 2);
  separate_shards();
  report_claim(1, 1700);
  restart_replicas(1);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
  const double ends_at_s = read_quarantines(1).at(0).ends_at_s();
  run_resharding("split", 3);
  EXPECT_EQ(read_quarantined_ports(2), (Bounds{1536, 1700}));
  run_resharding("merge", 1);
  ASSERT_THAT(read_quarantines(0), SizeIs(1));
  EXPECT_EQ(read_quarantines(0)[0].ends_at_s(), ends_at_s);
}

TEST_F(NatStateLossTest, AMergeQuarantinesNothing) {
  run_resharding("split", 2);
  report_claim(1, 1700);
  run_resharding("merge", 1);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
}

// FN-946
TEST_F(NatStateLossTest, AnUpdateOfPortsOrTimeoutsKeepsTheQuarantine) {
  report_claim(0, 1700);
  restart_replicas(0);
  get_nat(spec).set_ports("1024-2559");
  get_nat(spec).mutable_timeouts()->set_udp_s(5);
  update_slice(spec);
  run_for(50s);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
}

TEST_F(NatStateLossTest, AnUpdateThatKeepsTheNatAndItsAddressesQuarantinesNothing) {
  report_claim(0, 1700);
  spec.mutable_vswitches(0)->mutable_functions(0)->set_name("renamed");
  get_nat(spec).add_pool("198.51.100.0/24");
  update_slice(spec);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
}

// FN-540
TEST_F(NatStateLossTest, ANatThatIsAddedAgainAvoidsThePortsOfItsPredecessor) {
  report_claim(0, 1700);
  update_slice(make_spec_without_nat());
  update_slice(spec);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
}

// FN-540
TEST_F(NatStateLossTest, ASliceThatIsCreatedAgainAvoidsThePortsOfItsPredecessors) {
  report_claim(0, 1700);
  restart_replicas(0);
  report_claim(0, 1600);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(5s);
  proto::ReleaseRequest release;
  release.set_slice("acme");
  ASSERT_EQ(send_request(release).status, absl::OkStatus());
  update_slice(spec);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
  const std::string key = fmt::format("{}quarantines/acme", kStateKeyPrefix);
  EXPECT_TRUE(store.entries.contains(key));
  run_for(61s);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
  EXPECT_FALSE(store.entries.contains(key));
}

TEST_F(NatStateLossTest, AnAddressThatLeavesThePoolIsQuarantinedForItsNextNat) {
  spec.mutable_vswitches(0)->clear_sharding();
  update_slice(spec);
  report_claim(0, 1700);
  get_nat(spec).set_pool(0, "203.0.113.0/25");
  update_slice(spec);
  EXPECT_THAT(read_quarantines(0), IsEmpty());
  get_nat(spec).set_pool(0, "203.0.113.0/24");
  update_slice(spec);
  ASSERT_THAT(read_quarantines(0), SizeIs(1));
  EXPECT_THAT(read_quarantines(0)[0].claim().address_bounds(),
              ElementsAre(kPoolAddress + 128, kPoolAddress + 255));
}

TEST_F(NatStateLossTest, RepeatedUpdatesKeepTheQuarantinesBoundedAndComplete) {
  for (uint32_t last_port = 2000; last_port > 1800; --last_port) {
    report_claim(0, last_port, 3600);
    update_slice(make_spec_without_nat());
    update_slice(spec);
  }
  EXPECT_LE(read_quarantines(0).size(), 128);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 2000}));
}

TEST_F(NatStateLossTest, ABalancerWithoutAClaimQuarantinesItsUdpBackends) {
  spec.mutable_vswitches(0)->clear_sharding();
  update_slice(spec);
  proto::Service& service =
      *spec.mutable_vswitches(0)->mutable_functions(0)->mutable_load_balancer()->add_services();
  service.set_protocol("udp");
  service.set_address("192.0.2.1");
  service.set_port(53);
  service.add_backends()->set_address("10.0.0.2");
  update_slice(spec);
  restart_replicas(0);
  ASSERT_THAT(read_quarantines(0), SizeIs(1));
  EXPECT_THAT(read_quarantines(0)[0].claim().backends(), SizeIs(1));
}

// The running `ports` differ from the backup's, and the NAT has lost its state since the update.
class RestoredNatTest : public NatStateLossTest {
 protected:
  RestoredNatTest() : backup(store) {
    get_nat(spec).set_ports("1024-2559");
    EXPECT_EQ(apply_spec(spec), "");
    run_for(1s);
    report_claim(0, 1700);
    restart_replicas(0);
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

TEST_F(RestoredNatTest, TheRunningSpecificationIsAcceptedAndKeepsItsQuarantine) {
  restore_backup();
  update_slice(spec);
  run_for(5s);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1700}));
}

// FN-1403: the outline has only the first 32 entries, so the renamed NAT starts empty.
TEST_F(RestoredNatTest, ARenamedNatWithOtherFirstPoolEntriesAvoidsItsFormerPorts) {
  proto::SliceSpec running = spec;
  get_nat(running).clear_pool();
  for (int index = 0; index < 32; ++index) {
    get_nat(running).add_pool(fmt::format("198.51.{}.0/24", index));
  }
  get_nat(running).add_pool("203.0.113.0/24");
  update_slice(running);
  run_for(61s);
  report_claim(0, 1800);
  restore_backup();
  spec.mutable_vswitches(0)->mutable_functions(0)->set_name("renamed");
  update_slice(spec);
  run_for(5s);
  EXPECT_EQ(read_quarantined_ports(0), (Bounds{1536, 1800}));
}

}  // namespace
}  // namespace zinnia::testing::nat_state_loss_test
