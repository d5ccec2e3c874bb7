// The functions after a split. A KnownBug test passes only while its bug shows.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"
#include "packet/reply.h"

namespace zinnia::known_split_bugs_test {
namespace {

proto::VSwitchConfig parse_config(const std::string& text) {
  return parse_message<proto::VSwitchConfig>("ports {name: 'outside'} ports {name: 'inside'} " +
                                             text);
}

TEST(SplitMeter, ListsAnIcmpFlowOnce) {
  constexpr int kHostCount = 32;
  constexpr uint8_t kIcmpRouterSolicitation = 10;
  TestVSwitch vswitch{2};
  ASSERT_EQ(vswitch.pipeline.add_sharding(parse_config("functions {id: 1 meter {}}")),
            absl::OkStatus());
  const auto send_packets = [&] {
    for (int index = 1; index <= kHostCount; ++index) {
      EXPECT_EQ(vswitch.send_packet(kInside, {.protocol = kProtocolIcmp,
                                              .source = fmt::format("10.0.0.{}", index),
                                              .flags = kIcmpRouterSolicitation}),
                "forwarded");
    }
  };
  send_packets();
  ASSERT_EQ(vswitch.read_flows().size(), kHostCount);
  vswitch.pipeline.start_transfer(0, 1, ~BucketSet() << 128);
  vswitch.pipeline.finish_transfer();
  send_packets();
  EXPECT_EQ(vswitch.read_flows().size(), kHostCount);
}

class RouterErrorsTest : public testing::Test {
 protected:
  static constexpr int kRouterCount = 16;
  static constexpr int kErrorCount = 16;

  void SetUp() override {
    ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
  }
  // Each router's errors quote flows of both shards.
  void send_errors() {
    for (int index = 0; index < kRouterCount * kErrorCount; ++index) {
      ByteVector request =
          build_frame({.destination = fmt::format("192.0.2.{}", 1 + index % kErrorCount)});
      PacketView view;
      ASSERT_EQ(view.parse_frame(request), ParseResult::kOk);
      const ByteVector router = {198, 51, 100, static_cast<uint8_t>(1 + index / kErrorCount)};
      ASSERT_EQ(
          vswitch.send_frame(kOutside, make_icmp_error(view, IcmpError::kHostUnreachable, router)),
          "forwarded");
    }
  }
  std::vector<uint64_t> list_packet_counts() const {
    std::vector<uint64_t> counts;
    for (const proto::Flow& flow : vswitch.read_flows()) {
      counts.push_back(flow.packets());
    }
    return counts;
  }

  TestVSwitch vswitch{2};
};

// FN-602: a router's errors are counted in the shard of each flow that they quote.
TEST_F(RouterErrorsTest, KnownBugEachShardListsThem) {
  send_errors();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(vswitch.read_flows().size(), kRouterCount) << "FN-602",
                          "FN-602");
}

TEST_F(RouterErrorsTest, AMergeAddsTheirCountsAlsoAfterAnUpgrade) {
  for (const FeatureLevel level : {3, 4}) {
    vswitch.pipeline.get_store(0).set_feature_level(level);
    vswitch.pipeline.get_store(1).set_feature_level(level);
    send_errors();
  }
  vswitch.pipeline.start_transfer(1, 0, ~BucketSet());
  vswitch.pipeline.finish_transfer();
  EXPECT_EQ(list_packet_counts(), std::vector<uint64_t>(kRouterCount, uint64_t{2} * kErrorCount));
  send_errors();
  EXPECT_EQ(list_packet_counts(), std::vector<uint64_t>(kRouterCount, uint64_t{3} * kErrorCount));
  EXPECT_EQ(vswitch.store.get_flow_count(), kRouterCount);
}

// FN-503: a new static mapping moves the packets of its outside endpoint away from their entries.
TEST(SplitMeter, KnownBugListsAFlowTwiceAfterAStaticMappingIsAdded) {
  TestVSwitch vswitch{4};
  std::string mappings;
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.0/30' " + mappings +
                                "}} functions {id: 2 name: 'meter' meter {}}"),
              absl::OkStatus());
    for (uint16_t port = 1; port <= 16; ++port) {
      process_frame(
          vswitch, kOutside,
          build_frame(
              {.source = "192.0.2.1", .destination = "203.0.113.1", .destination_port = port}));
      mappings += fmt::format(
          "static_mappings {{protocol: 'udp' inside: '10.0.0.{0}:80' outside: '203.0.113.1:{0}'}}",
          port);
    }
  }
  const auto flow_count = std::ranges::count(vswitch.read_flows(), "meter", &proto::Flow::function);
  ASSERT_GE(flow_count, 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow_count, 16) << "FN-503", "FN-503");
}

TEST(SplitTarget, ANewPrimaryCountsTheFlowsOfTheSource) {
  HeapPageAllocator allocator;
  std::array stores{StateStore(allocator), StateStore(allocator)};
  SharedValues source(stores[0], 0);
  // The shared store stands for replication.
  SharedValues primary(stores[1], 1);
  SharedValues backup(stores[1], 1);
  const std::array<uint8_t, 2> owners = {0, 1};
  source.share_count({}, 95, 100);
  ASSERT_TRUE(primary.apply_report(source.take_report(false)));
  primary.set_owners(owners, 0);
  backup.set_owners(owners, 0);
  source.share_count({}, 50, 100);
  ASSERT_TRUE(primary.apply_report(source.take_report(false)));
  ASSERT_EQ(primary.share_count({}, 45, 100), 50);
  EXPECT_EQ(backup.share_count({}, 45, 100), 50);
}

proto::VSwitchConfig create_balancer_config(int backend_host, int drain_timeout_s) {
  return parse_config(fmt::format(
      "functions {{id: 1 load_balancer {{services {{protocol: 'udp' address: '192.0.2.1' port: 80 "
      "backends {{address: '10.0.0.{}'}} drain_timeout_s: {}}}}}}}",
      backend_host, drain_timeout_s));
}

// Returns the last byte of the address of the backend that gets the flow's next packet.
int find_backend_host(Pipeline& shard, Time clock) {
  while (shard.get_next_timer(clock) <= clock) {
    shard.run_timers(clock);
  }
  ByteVector frame = build_frame({.source = "198.51.100.1"});
  const MutableBytes view = frame;
  return copy_outputs(shard.process_frames(kOutside, {&view, 1}, clock)).at(0).second[33];
}

TEST(SplitBalancer, ALoweredTimeoutEndsADrainThatBeganBeforeTheShard) {
  TestVSwitch vswitch{2};
  PipelineGroup& group = vswitch.pipeline;
  Pipeline& source = group.get_shard(0);
  Pipeline& target = group.get_shard(1);
  ASSERT_EQ(group.add_sharding(create_balancer_config(1, 600)), absl::OkStatus());
  ASSERT_EQ(find_backend_host(source, 0s), 1);
  ASSERT_EQ(group.apply_config(create_balancer_config(2, 600)), absl::OkStatus());
  ASSERT_EQ(find_backend_host(source, 1s), 1);

  const auto cut_over = [&] {
    const std::string owners(group.get_buckets(0).count(), 1);
    source.set_bucket_owners(owners);
    target.set_bucket_owners(owners);
    return true;
  };
  // The target's clock starts at 10 s of the source's.
  PipelineTransfer transfer({source, group.get_store(0), 0s}, {target, group.get_store(1), -10s},
                            group.get_buckets(0), cut_over);
  while (transfer.get_phase() != PipelineTransfer::Phase::kFinished) {
    transfer.run_step(64, 10s);
  }
  ASSERT_EQ(find_backend_host(target, 1s), 1);
  ASSERT_EQ(group.apply_config(create_balancer_config(2, 2)), absl::OkStatus());
  cut_over();
  EXPECT_EQ(find_backend_host(target, 5s), 2);
}

}  // namespace
}  // namespace zinnia::known_split_bugs_test
