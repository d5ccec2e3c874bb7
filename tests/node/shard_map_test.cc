// A primary adopts the group of its own vswitch or of a neighbor between other checkpoints.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"
#include "shard/sibling_record.h"

namespace zinnia::shard_map_test {
namespace {

void publish_group(TestFabric& fabric, EndpointId id, const proto::EndpointGroup& group) {
  proto::ControllerMessage message;
  proto::ForwardingEntry& entry = *message.add_forwarding();
  entry.set_slice_id(fabric.placement.slice_id());
  entry.set_endpoint_id(id);
  *entry.mutable_group() = group;
  fabric.inject_control_message(1, message);
}

void expect_delivery(TestFabric& fabric) {
  fabric.packets_per_interval = 0;
  fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }, 1s);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

// The vswitch has one shard, with the configuration version 2 and the map version 1.
class ShardMapTest : public testing::Test {
 protected:
  ShardMapTest() {
    publish_config(4);
    publish_map(1, 4, 2);
    fabric.run_for(50ms);
  }
  void TearDown() override { expect_delivery(fabric); }

  void publish_config(uint32_t bucket_count) {
    fabric.set_config(fmt::format(
        "functions {{id: 1 name: 'meter' meter {{}}}} shard {{vswitch_id: {} steering {{modulus: "
        "{}}}}}",
        fabric.placement.vswitch_id(), bucket_count));
    fabric.publish_placement();
  }

  proto::EndpointGroup create_map(uint64_t version, uint32_t bucket_count,
                                  uint64_t min_config_version) const {
    proto::EndpointGroup map;
    map.set_version(version);
    map.set_min_config_version(min_config_version);
    map.add_members()->set_endpoint_id(fabric.placement.vswitch_id());
    map.mutable_steering()->set_modulus(bucket_count);
    distribute_buckets(map);
    return map;
  }

  void publish_map(uint64_t version, uint32_t bucket_count, uint64_t min_config_version) {
    publish_group(fabric, fabric.placement.vswitch_id(),
                  create_map(version, bucket_count, min_config_version));
  }

  // The committed versions of the configuration and of the map.
  std::pair<int, int> get_versions() const {
    const proto::ReplicaStatus status = fabric.build_current_status(1);
    return {status.committed_config_version(), status.shard_map_version()};
  }

  TestFabric fabric;
};

TEST_F(ShardMapTest, AMapWaitsForTheConfigurationWithItsSteering) {
  fabric.lacks_controller[3] = true;
  publish_config(1);
  // A controller of release 0.3.0 sets no min_config_version.
  publish_map(2, 1, 0);
  fabric.run_for(200ms);
  EXPECT_EQ(get_versions(), std::pair(2, 1));
  fabric.run_for(400ms);
  EXPECT_EQ(get_versions(), std::pair(3, 2));
}

TEST_F(ShardMapTest, AMapWaitsUntilSupersededConfigurationsCannotFollowIt) {
  publish_map(2, 4, 4);
  fabric.run_for(50ms);
  EXPECT_EQ(get_versions(), std::pair(2, 1));
  fabric.set_config("functions {id: 1 name: 'meter' meter {}}");
  fabric.publish_placement();
  fabric.run_for(50ms);
  EXPECT_EQ(get_versions(), std::pair(3, 0));
  publish_config(4);
  fabric.run_for(50ms);
  EXPECT_EQ(get_versions(), std::pair(4, 2));
}

TEST_F(ShardMapTest, AConfigurationWhoseMapWasReplacedIsSkipped) {
  publish_map(3, 2, 4);
  publish_config(64);
  fabric.run_for(600ms);
  EXPECT_EQ(get_versions(), std::pair(2, 1));
  publish_config(2);
  fabric.run_for(50ms);
  EXPECT_EQ(get_versions(), std::pair(4, 3));
}

TEST_F(ShardMapTest, ALinkBetweenShardsHoldsHalfASecondOfSmallFrames) {
  fabric.packets_per_interval = 0;
  fabric.set_contracted_rate(128'000'000);
  proto::EndpointGroup map = create_map(2, 4, 2);
  proto::EndpointGroup::Member& sibling = *map.add_members();
  sibling.set_index(1);
  sibling.set_endpoint_id(100);
  publish_group(fabric, fabric.placement.vswitch_id(), map);
  fabric.run_for(2s);
  const LinkSet& links = fabric.get_replica(1).get_term()->get_primary().get_ports();
  ASSERT_TRUE(links.size() == 3 && links.is_sibling_link(2));
  constexpr size_t kFrameCount = 128'000'000 / 8 / 2 / 64;
  EXPECT_TRUE(links[2]->get_sender().can_retain(kFrameCount * (sizeof(SiblingPacketHeader) + 64)));
}

TEST(LinkResetTest, CarriesTheOutputsOverALinkThatTheCheckpointRenumbers) {
  TestFabric fabric;
  fabric.run_for(50ms);
  expect_delivery(fabric);
  fabric.run_for(50ms);
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 1 || to != 0; };
  fabric.packets_per_interval = 1;
  fabric.run_for(1ms);
  fabric.packets_per_interval = 0;
  fabric.run_for(1ms);
  ASSERT_LT(fabric.delivered.size(), fabric.sent_count);

  proto::EndpointGroup group;
  group.set_version(1);
  for (const uint32_t index : {0, 1}) {
    proto::EndpointGroup::Member& member = *group.add_members();
    member.set_index(index);
    member.set_endpoint_id(TestFabric::kIngressId + 100 * index);
  }
  publish_group(fabric, TestFabric::kIngressId, group);
  Primary& primary = fabric.get_replica(1).get_term()->get_primary();
  primary.reset_link(TestFabric::kEgressId, 2, fabric.get_clock(1), 0);
  fabric.filter = nullptr;
  fabric.relocate_attachment(TestFabric::kEgressId, 0, 2);
  expect_delivery(fabric);
  EXPECT_EQ(primary.get_ports().size(), 3);
}

}  // namespace
}  // namespace zinnia::shard_map_test
