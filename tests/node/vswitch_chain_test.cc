#include <fmt/format.h>

#include "function/pipeline_fixture.h"
#include "node/test_fabric.h"

namespace zinnia::vswitch_chain_test {
namespace {

// Adds a slice whose endpoints have consecutive IDs: an attachment, a meter on nodes 1 to 3, a
// policer on nodes 4 to 6, and an attachment. A link has the ID of its first endpoint plus 10.
class VSwitchChainTest : public testing::Test {
 protected:
  static constexpr SliceId kSliceId = 29;
  static constexpr EndpointId kIngressId = 30;

  VSwitchChainTest() {
    fabric.packet_interval = kNever;
    add_attachment(kIngressId, kIngressId + 1);
    add_vswitch(kIngressId + 1, 1, "meter {}");
    add_vswitch(kIngressId + 2, 4, "policer {from_inside {packets_per_s: 1000 burst_packets: 10}}");
    add_attachment(kIngressId + 3, kIngressId + 2);
    for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
      fabric.inject_control_message(node, message);
    }
    fabric.run_for(1s);
  }

  static std::string get_incarnation(size_t node) {
    return static_cast<char>(node + 1) + std::string(15, '\0');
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

  void add_vswitch(EndpointId id, size_t primary_node, const std::string& function) {
    auto& update = *message.add_vswitches() = parse_message<proto::VSwitchUpdate>(fmt::format(
        R"(placement {{slice_id: {} vswitch_id: {} version: 1 generation: 1
                      current {{epoch: 1 term: 1 planned_primary_id: {}}}}}
           config {{version: 1 functions {{id: 1 {}}}
                   ports {{name: "inside" link_id: {} peer_id: {}}}
                   ports {{name: "outside" link_id: {} peer_id: {}}}}})",
        kSliceId, id, primary_node, function, id + 9, id - 1, id + 10, id + 1));
    *update.mutable_keys() = TestFabric::create_keys();
    for (size_t node = primary_node; node < primary_node + 3; ++node) {
      proto::Member& member = *update.mutable_placement()->mutable_current()->add_members();
      member.set_replica_id(node);
      member.set_incarnation(get_incarnation(node));
      member.set_address(TestFabric::get_address(node).value);
    }
    add_location(id, primary_node, 1);
  }

  void send_packets(int packet_count) {
    for (int index = 0; index < packet_count; ++index) {
      fabric.inject_frame(build_frame({}), kIngressId);
    }
    fabric.run_for(50ms);
  }

  // At 80% of the policer's rate.
  void send_for_one_second() {
    for (int index = 0; index < 800; ++index, ++sent_count) {
      fabric.inject_frame(build_frame({}), kIngressId);
      fabric.run_for(1250us);
    }
  }

  size_t sent_count = 0;
  TestFabric fabric{/*seed=*/1, /*clock_offset=*/1h};
  proto::ControllerMessage message;
};

TEST_F(VSwitchChainTest, BothDirectionsTogetherHaveOneBucketPerFlowOfTheLimit) {
  proto::VSwitchUpdate& update = *message.mutable_vswitches(1);
  update.mutable_placement()->set_version(2);
  update.mutable_config()->set_version(2);
  update.mutable_config()->mutable_limits()->set_flows(100);
  *update.mutable_config()->mutable_functions(0) = parse_message<proto::FunctionSpec>(
      "id: 2 policer {per_subscriber: true from_inside {packets_per_s: 1} "
      "from_outside {packets_per_s: 1}}");
  for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
    fabric.inject_control_message(node, message);
  }
  fabric.run_for(1s);
  for (int subscriber = 1; subscriber <= 60; ++subscriber) {
    const FrameSpec request{.source = fmt::format("10.0.0.{}", subscriber)};
    fabric.inject_frame(build_frame(request), kIngressId);
    fabric.inject_frame(build_frame(request.make_reply()), kIngressId + 3);
    fabric.run_for(5ms);
  }
  fabric.run_for(1s);
  // The last 10 subscribers share one bucket in each direction.
  EXPECT_EQ(fabric.delivered.size(), 100 + 2);
}

TEST_F(VSwitchChainTest, AStallBeforeThePolicerCausesNoDropAndGrantsNoBurst) {
  send_packets(1);
  ASSERT_EQ(fabric.delivered.size(), 1);
  fabric.is_paused[1] = fabric.is_paused[2] = true;
  for (int index = 0; index < 20; ++index) {
    send_packets(1);
  }
  send_packets(200);
  fabric.is_paused[2] = false;
  fabric.run_for(3s);
  EXPECT_EQ(fabric.delivered.size(), 1 + 20 + 10);
}

TEST_F(VSwitchChainTest, OutputsThatANewPrimaryInheritsAreNoBurst) {
  send_for_one_second();
  fabric.filter = [](size_t from, size_t to, Bytes) { return from == 0 || from > 3 || to <= 3; };
  send_for_one_second();
  fabric.is_paused[1] = true;
  fabric.filter = nullptr;
  send_for_one_second();
  fabric.run_for(1s);
  EXPECT_EQ(fabric.delivered.size(), sent_count);
}

// The role passes to machines with later and with earlier clocks.
TEST_F(VSwitchChainTest, InheritedOutputsKeepTheirArrivalTimesOnEveryMachine) {
  send_for_one_second();
  for (const size_t node : {1, 2, 3}) {
    fabric.filter = [](size_t from, size_t to, Bytes) { return from == 0 || from > 3 || to <= 3; };
    send_for_one_second();
    fabric.is_paused[node] = true;
    fabric.filter = nullptr;
    send_for_one_second();
    fabric.is_paused = {};
    fabric.run_for(1s);
  }
  EXPECT_EQ(fabric.delivered.size(), sent_count);
}

TEST_F(VSwitchChainTest, FlowsOfTheSecondVSwitchSurviveACutOfTheIngressAndThenExpire) {
  proto::VSwitchUpdate& update = *message.mutable_vswitches(1);
  update.mutable_placement()->set_version(2);
  update.mutable_config()->set_version(2);
  *update.mutable_config()->mutable_functions(0) =
      parse_message<proto::FunctionSpec>("id: 2 meter {idle_timeout_s: 1}");
  for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
    fabric.inject_control_message(node, message);
  }
  const auto count_entries = [&] {
    uint64_t entry_count = 0;
    const proto::LoadReport report = fabric.get_load_report(4, kSliceId);
    for (const auto& endpoint : report.endpoints()) {
      entry_count += endpoint.entry_count();
    }
    return entry_count;
  };
  fabric.run_for(1s);
  send_packets(1);
  // The second vswitch still reaches both of its neighbors.
  fabric.filter = [](size_t from, size_t to, Bytes) { return from != 0 || to > 3; };
  for (int index = 0; index < 80; ++index) {
    send_packets(1);
  }
  EXPECT_EQ(count_entries(), 1);
  fabric.filter = nullptr;
  fabric.run_for(3s);
  EXPECT_EQ(fabric.delivered.size(), 81);
  EXPECT_EQ(count_entries(), 0);
}

TEST_F(VSwitchChainTest, PausesOfTheReplicasCauseNoDrop) {
  send_for_one_second();
  for (const std::vector<size_t>& nodes :
       {std::vector<size_t>{5, 6}, {2, 3, 5, 6}, {1, 5, 6}, {1, 2, 5, 6}, {2, 3, 4}}) {
    for (const size_t node : nodes) {
      fabric.is_paused[node] = true;
    }
    send_for_one_second();
    fabric.is_paused = {};
    send_for_one_second();
    send_for_one_second();
  }
  fabric.run_for(1s);
  EXPECT_EQ(fabric.delivered.size(), sent_count);
}

}  // namespace
}  // namespace zinnia::vswitch_chain_test
