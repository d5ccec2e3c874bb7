// A flow's entry survives while its packets wait at a neighbor.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "function/pipeline_fixture.h"
#include "function/router/router_settings.h"
#include "function/sharding/steering_derivation.h"
#include "node/test_fabric.h"

namespace zinnia::waiting_flow_test {
namespace {

// A slice of an attachment, a firewall, a neighbor and an attachment, with consecutive IDs. A link
// has the ID of its first endpoint plus 10. A vswitch is on its primary's node and the next one.
class WaitingFlowTest : public testing::Test {
 protected:
  static constexpr SliceId kSliceId = 29;
  static constexpr EndpointId kLanId = 30;
  static constexpr EndpointId kFirewallId = 31;
  static constexpr EndpointId kNeighborId = 32;
  static constexpr EndpointId kWanId = 33;
  static constexpr EndpointId kSecondShardId = 52;
  static constexpr size_t kLargePayloadSize = 1000;

  WaitingFlowTest() {
    fabric.packet_interval = kNever;
    fabric.egress_observer = [this](EndpointId id, Bytes frame) {
      delivered_count += id == kLanId && frame.size() > kLargePayloadSize ? 1 : 0;
    };
    add_attachment(kLanId, kFirewallId);
    add_attachment(kWanId, kNeighborId);
    add_vswitch(kFirewallId, 1, make_config(kFirewallId, R"(firewall {
        rules {action: ACTION_ALLOW from: 'inside'} timeouts {udp_s: 1 udp_stream_s: 1}})"));
  }

  static std::string get_incarnation(size_t node) {
    return static_cast<char>(node + 1) + std::string(15, '\0');
  }

  static proto::VSwitchConfig make_config(EndpointId id, const std::string& function) {
    auto config = parse_message<proto::VSwitchConfig>(fmt::format(
        R"(version: 1 functions {{id: 1 {}}} ports {{name: "inside" link_id: {} peer_id: {}}}
           ports {{name: "outside" link_id: {} peer_id: {}}})",
        function, id + 9, id - 1, id + 10, id + 1));
    compile_routes(config);
    return config;
  }

  void add_location(EndpointId id, size_t node, uint32_t term) {
    *message.add_forwarding() = parse_message<proto::ForwardingEntry>(fmt::format(
        "slice_id: {} endpoint_id: {} epoch: 1 generation: 1 version: 1 term: {} address: {}",
        kSliceId, id, term, TestFabric::get_address(node).value));
  }

  void add_attachment(EndpointId id, EndpointId peer_id) {
    auto& update = *message.add_attachments() = parse_message<proto::AttachmentUpdate>(
        fmt::format("slice_id: {} attachment_id: {} version: 1 generation: 1 epoch: 1 "
                    "port {{link_id: {} peer_id: {}}}",
                    kSliceId, id, std::min(id, peer_id) + 10, peer_id));
    update.set_incarnation(get_incarnation(0));
    *update.mutable_keys() = TestFabric::create_keys();
    add_location(id, 0, 0);
  }

  void add_vswitch(EndpointId id, size_t primary_node, const proto::VSwitchConfig& config) {
    auto& update = *message.add_vswitches() = parse_message<proto::VSwitchUpdate>(
        fmt::format("placement {{slice_id: {} vswitch_id: {} version: 1 generation: 1 "
                    "current {{epoch: 1 term: 1 planned_primary_id: {}}}}}",
                    kSliceId, id, primary_node));
    *update.mutable_config() = config;
    *update.mutable_keys() = TestFabric::create_keys();
    for (const size_t node : {primary_node, primary_node + 1}) {
      proto::Member& member = *update.mutable_placement()->mutable_current()->add_members();
      member.set_replica_id(node);
      member.set_incarnation(get_incarnation(node));
      member.set_address(TestFabric::get_address(node).value);
    }
    add_location(id, primary_node, 1);
  }

  // The primaries are on nodes 3 and 5.
  void add_shards(const proto::VSwitchConfig& config) {
    proto::EndpointGroup group;
    group.set_version(1);
    group.add_inside_link_ids(config.ports(0).link_id());
    group.add_members()->set_endpoint_id(kNeighborId);
    group.add_members()->set_endpoint_id(kSecondShardId);
    group.mutable_members(1)->set_index(1);
    ASSERT_FALSE(derive_steering(config.functions(), 2, *group.mutable_steering()));
    distribute_buckets(group);
    for (const proto::EndpointGroup::Member& member : group.members()) {
      proto::VSwitchConfig shard_config = config;
      specialize_config(shard_config, kNeighborId, group, member.index());
      add_vswitch(member.endpoint_id(), 3 + 2 * member.index(), shard_config);
      if (member.index() == 0) {
        *message.mutable_forwarding()->rbegin()->mutable_group() = group;
      }
    }
  }

  void publish_slice() {
    for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
      fabric.inject_control_message(node, message);
    }
    fabric.run_for(1s);
  }

  // For 3 s, drops the large datagrams that other vswitches send to the one on `primary_node`.
  // Watermark queries and reports still pass.
  void delay_large_packets(size_t primary_node) {
    fabric.filter = [=](size_t from, size_t to, Bytes datagram) {
      return from - primary_node < 2 || to - primary_node >= 2 || datagram.size() < 400;
    };
    fabric.run_for(3s);
    const size_t undelayed_count = delivered_count;
    fabric.filter = nullptr;
    fabric.run_for(3s);
    EXPECT_GT(delivered_count, undelayed_count);
  }

  size_t delivered_count = 0;
  TestFabric fabric{/*seed=*/1, /*clock_offset=*/1h};
  proto::ControllerMessage message;
};

TEST_F(WaitingFlowTest, AFlowSurvivesWhileARouterHasYetToReturnItsPacket) {
  add_vswitch(kNeighborId, 3, make_config(kNeighborId, R"(router {
      ports {name: 'inside'} ports {name: 'outside'}
      routes {prefixes: '10.0.0.0/8' port: 'inside'}})"));
  publish_slice();
  const FrameSpec request{.destination = "10.0.0.2", .payload_size = kLargePayloadSize};
  fabric.inject_frame(build_frame(request), kLanId);
  fabric.inject_frame(build_frame(request.make_reply()), kLanId);
  delay_large_packets(3);
  EXPECT_EQ(delivered_count, 2);
}

TEST_F(WaitingFlowTest, AFlowSurvivesWhileItsReplyWaitsBetweenTwoShards) {
  constexpr int kHostCount = 8;
  std::string mappings;
  for (int host = 1; host <= kHostCount; ++host) {
    mappings += fmt::format(
        "static_mappings {{protocol: 'udp' inside: '10.0.0.{0}:1000' outside: '203.0.113.0:{0}'}} ",
        host);
  }
  add_shards(make_config(kNeighborId, "nat {pool: '203.0.113.0/31' " + mappings + "}"));
  publish_slice();
  for (int host = 1; host <= kHostCount; ++host) {
    fabric.inject_frame(build_frame({.source = fmt::format("10.0.0.{}", host)}), kLanId);
  }
  fabric.run_for(20ms);
  for (uint16_t port = 1; port <= kHostCount; ++port) {
    const FrameSpec request{
        .source = "203.0.113.0", .source_port = port, .payload_size = kLargePayloadSize};
    fabric.inject_frame(build_frame(request.make_reply()), kWanId);
  }
  delay_large_packets(5);
  EXPECT_EQ(delivered_count, kHostCount);
}

// Two load balancers pass the packets between two inside hosts back and forth.
class ReturningFlowTest : public WaitingFlowTest {
 protected:
  // Returns the number of delivered replies, which wait before and between 1 or 3 returns.
  size_t count_delayed_replies(int return_count) {
    const auto make_service = [](int host, std::string_view backend) {
      return fmt::format(
          "services {{protocol: 'udp' address: '192.0.2.{}' port: 80 backends {{address: '{}'}}}} ",
          host, backend);
    };
    message.Clear();
    add_attachment(kLanId, kFirewallId);
    add_attachment(kWanId + 1, kWanId);
    add_vswitch(kFirewallId, 1, make_config(kFirewallId, R"(firewall {
        rules {action: ACTION_ALLOW from: 'inside'} rules {action: ACTION_ALLOW protocol: 'udp'
        destination: '10.0.0.2'} timeouts {udp_s: 1 udp_stream_s: 1}})"));
    add_vswitch(kNeighborId, 3,
                make_config(kNeighborId, "load_balancer {backend_port: 'outside' " +
                                             make_service(2, "192.0.2.3") + "}"));
    add_vswitch(
        kWanId, 5,
        make_config(kWanId, "load_balancer {" +
                                make_service(1, return_count == 1 ? "10.0.0.2" : "192.0.2.2") +
                                make_service(3, "10.0.0.2") + "}"));
    publish_slice();
    ByteVector request;
    const auto count_large_frame =
        std::exchange(fabric.egress_observer,
                      [&](EndpointId, Bytes frame) { request.assign(frame.begin(), frame.end()); });
    fabric.inject_frame(build_frame({}), kLanId);
    fabric.run_for(50ms);
    fabric.egress_observer = count_large_frame;
    fabric.inject_frame(build_frame({.source = "10.0.0.2",
                                     .destination = fmt::format("192.0.2.{}", request.at(29)),
                                     .source_port = 80,
                                     .destination_port = load_be16(&request.at(34)),
                                     .payload_size = kLargePayloadSize}),
                        kLanId);
    // The primaries at the ends of each link on which the reply waits.
    for (const auto& link : {std::pair<size_t, size_t>(1, 3), {5, 3}, {3, 5}}) {
      EXPECT_EQ(delivered_count, 0);
      fabric.filter = [link](size_t from, size_t to, Bytes datagram) {
        return from - link.first >= 2 || to - link.second >= 2 || datagram.size() < 400;
      };
      fabric.run_for(3s);
    }
    fabric.filter = nullptr;
    fabric.run_for(3s);
    return delivered_count;
  }
};

TEST_F(ReturningFlowTest, AFlowSurvivesTheWaitsAroundOneReturn) {
  EXPECT_EQ(count_delayed_replies(1), 1);
}

// FN-506: the watermarks cover two returns.
TEST_F(ReturningFlowTest, KnownBugAFlowExpiresInTheWaitsAroundThreeReturns) {
  const size_t reply_count = count_delayed_replies(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 1) << "FN-506", "FN-506");
}

}  // namespace
}  // namespace zinnia::waiting_flow_test
