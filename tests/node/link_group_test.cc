// A vswitch with two ports, each of which has links to several attachments.

#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"
#include "packet/frame_builder.h"

namespace zinnia::link_group_test {
namespace {

constexpr EndpointId kInsideId = TestFabric::kIngressId;
constexpr EndpointId kOutsideId = TestFabric::kEgressId;
constexpr EndpointId kMemberIdStep = 100;
constexpr uint32_t kMemberCount = 3;
constexpr uint32_t kFlowCount = 60;

// The last bytes of each frame.
struct Tag {
  uint32_t flow_index;
  uint32_t sequence;
};

class LinkGroupTest : public testing::Test {
 protected:
  struct Flow {
    uint32_t sent_count = 0;
    uint32_t delivered_count = 0;
    std::set<EndpointId> egress_ids;
  };

  LinkGroupTest() {
    fabric.packet_interval = kNever;
    fabric.egress_observer = [this](EndpointId id, Bytes frame) {
      const auto tag = load<Tag>(frame.last(sizeof(Tag)).data());
      const EndpointId source_id = kInsideId + kOutsideId - id % kMemberIdStep;
      Flow& flow = flows[{source_id, tag.flow_index}];
      EXPECT_EQ(tag.sequence, std::exchange(flow.delivered_count, tag.sequence + 1));
      EXPECT_TRUE(std::ranges::equal(frame, create_frame(source_id, tag)));
      flow.egress_ids.insert(id);
    };
    for (const EndpointId id : {kInsideId, kOutsideId}) {
      for (uint32_t index = 1; index < kMemberCount; ++index) {
        start_member(id, index);
      }
      publish_group(id, {0, 1, 2});
    }
    fabric.run_for(10ms);
  }

  // A later `generation` stands for a restart of its gateway.
  void start_member(EndpointId group_id, uint32_t index, uint32_t generation = 1) {
    proto::ControllerMessage message;
    proto::AttachmentUpdate& update = *message.add_attachments();
    update.set_slice_id(fabric.placement.slice_id());
    update.set_attachment_id(group_id + index * kMemberIdStep);
    update.set_version(generation);
    update.set_epoch(generation);
    update.set_generation(generation);
    update.set_incarnation('\1' + std::string(15, '\0'));
    update.mutable_port()->set_link_id(derive_link_id(group_id + 10, index));
    update.mutable_port()->set_peer_id(fabric.placement.vswitch_id());
    *update.mutable_keys() = TestFabric::create_keys();
    fabric.inject_control_message(0, message);
    proto::ForwardingEntry& entry = *locations.add_forwarding();
    entry.set_slice_id(update.slice_id());
    entry.set_endpoint_id(update.attachment_id());
    entry.set_epoch(generation);
    entry.set_generation(generation);
    entry.set_address(TestFabric::get_address(0).value);
    publish_locations();
  }

  void publish_locations() {
    for (size_t node = 0; node < TestFabric::kNodeCount; ++node) {
      fabric.inject_control_message(node, locations);
    }
  }

  // Only `nodes` are told, so the other replicas must take the group from the log.
  void publish_group(EndpointId group_id, const std::vector<uint32_t>& indexes,
                     const std::vector<size_t>& nodes = {1}) {
    proto::ControllerMessage message;
    proto::ForwardingEntry& entry = *message.add_forwarding();
    entry.set_slice_id(fabric.placement.slice_id());
    entry.set_endpoint_id(group_id);
    entry.mutable_group()->set_version(++group_version);
    for (const uint32_t index : indexes) {
      proto::EndpointGroup::Member& member = *entry.mutable_group()->add_members();
      member.set_index(index);
      member.set_endpoint_id(group_id + index * kMemberIdStep);
    }
    for (const size_t node : nodes) {
      fabric.inject_control_message(node, message);
    }
  }

  static ByteVector create_frame(EndpointId source_id, const Tag& tag) {
    ByteVector frame = build_frame(
        {.source = "10.0." + std::to_string(source_id) + "." + std::to_string(tag.flow_index + 1),
         .destination = "192.0.2.1",
         .payload_size = 200 + (tag.flow_index * 13 + tag.sequence * 7) % 600});
    store(&frame[frame.size() - sizeof(Tag)], tag);
    return frame;
  }

  // Sends `count` packets in each flow. The flows enter by the first `member_count` members.
  void send_packets(EndpointId source_id, int count = 1, uint32_t member_count = kMemberCount) {
    for (; count > 0; --count) {
      for (uint32_t index = 0; index < kFlowCount; ++index) {
        fabric.inject_frame(
            create_frame(source_id, {index, flows[{source_id, index}].sent_count++}),
            source_id + index % member_count * kMemberIdStep);
      }
      fabric.run_for(100us);
    }
  }

  void exchange_packets(int count) {
    for (; count > 0; --count) {
      send_packets(kInsideId);
      send_packets(kOutsideId);
    }
  }

  bool wait_for_delivery() {
    return fabric.run_until([&] {
      return std::ranges::all_of(flows, [](const auto& entry) {
        return entry.second.delivered_count == entry.second.sent_count;
      });
    });
  }

  // The primary on `node` still commits its input, but delivers nothing.
  void cut_outputs(size_t node) {
    fabric.filter = [node](size_t from, size_t to, Bytes) { return from != node || to != 0; };
  }

  void stop_primary(size_t node) {
    fabric.is_paused[node] = true;
    ASSERT_TRUE(fabric.wait_for_primary({node + 1, node + 2}));
  }

  // Leaves 300 kB of outputs that pin the input of the inside's member 0.
  void pin_input() {
    fabric.blocked_attachments = {kOutsideId, kOutsideId + 100, kOutsideId + 200};
    send_packets(kInsideId, 10, 1);
    fabric.run_for(100ms);
    ASSERT_TRUE(get_primary().is_input_pinned(0));
  }

  void resume_attachments() {
    for (const EndpointId id : std::set(fabric.blocked_attachments)) {
      fabric.resume_egress(id);
    }
  }

  const Primary& get_primary() const { return fabric.get_replica(1).get_term()->get_primary(); }
  uint64_t get_log_position() const { return fabric.get_replica(1).get_log().get_position(); }

  TestFabric fabric;
  proto::ControllerMessage locations;
  uint64_t group_version = 0;
  // By the group of their ingress, and their index.
  std::map<std::pair<EndpointId, uint32_t>, Flow> flows;
};

TEST_F(LinkGroupTest, KeepsEachFlowOnOneLinkOfTheOppositePort) {
  exchange_packets(5);
  ASSERT_TRUE(wait_for_delivery());
  std::map<EndpointId, uint32_t> flow_counts;
  for (const auto& [key, flow] : flows) {
    ASSERT_EQ(flow.egress_ids.size(), 1);
    ++flow_counts[*flow.egress_ids.begin()];
  }
  EXPECT_EQ(flow_counts.size(), 2 * kMemberCount);
  for (const auto& [id, count] : flow_counts) {
    EXPECT_GT(count, kFlowCount / kMemberCount / 2) << id;
  }
}

TEST_F(LinkGroupTest, LogsLessThanHalfARunPerPacket) {
  fabric.set_config("");
  fabric.publish_placement();
  fabric.run_for(10ms);
  const uint64_t position = get_log_position();
  send_packets(kInsideId, 10);
  ASSERT_TRUE(wait_for_delivery());
  EXPECT_LT(get_log_position() - position, 10 * kFlowCount * sizeof(EditRun) / 2);
}

TEST_F(LinkGroupTest, SuccessorRebuildsTheOutputsOfEveryLink) {
  exchange_packets(3);
  ASSERT_TRUE(wait_for_delivery());
  cut_outputs(1);
  exchange_packets(5);
  ASSERT_EQ(fabric.get_statistics(1).packets_out(), 8 * 2 * kFlowCount);
  stop_primary(1);
  exchange_packets(3);
  EXPECT_TRUE(wait_for_delivery());
}

TEST_F(LinkGroupTest, LosesNothingInAMoveAndAFailoverOfTheNewSet) {
  fabric.loss_probability = 0.02;
  exchange_packets(10);
  ASSERT_TRUE(fabric.copy_state({4, 5, 6}));
  publish_locations();
  fabric.arm_move();
  for (int count = 0; count < 1000 && !fabric.get_status(4).committed(); ++count) {
    exchange_packets(1);
  }
  ASSERT_TRUE(fabric.get_status(4).committed());
  ASSERT_TRUE(fabric.commit_move() && fabric.clean_up());
  cut_outputs(4);
  exchange_packets(5);
  stop_primary(4);
  exchange_packets(3);
  EXPECT_TRUE(wait_for_delivery());
}

// The blocked link's share is 5 MB, which a router's queue would not hold.
TEST_F(LinkGroupTest, OneLinkWithoutRoomStopsOnlyTheOppositePort) {
  fabric.blocked_attachments = {kOutsideId + kMemberIdStep};
  for (uint32_t index = kMemberCount; index < 6; ++index) {
    start_member(kInsideId, index);
  }
  publish_group(kInsideId, {0, 1, 2, 3, 4, 5});
  fabric.run_for(10ms);
  send_packets(kInsideId, 460, 6);
  const uint64_t processed_count = fabric.get_statistics(1).packets_in();
  send_packets(kInsideId, 1, 6);
  fabric.run_for(10ms);
  EXPECT_EQ(fabric.get_statistics(1).packets_in(), processed_count);
  send_packets(kOutsideId);
  fabric.run_for(10ms);
  for (uint32_t index = 0; index < kFlowCount; ++index) {
    EXPECT_EQ((flows[{kOutsideId, index}].delivered_count), 1);
  }
  resume_attachments();
  EXPECT_TRUE(wait_for_delivery());
}

TEST_F(LinkGroupTest, VisitsOnlyTheLinksWithTraffic) {
  exchange_packets(1);
  fabric.run_for(100ms);
  const auto count_readable_links = [&] {
    size_t link_count = 0;
    get_primary().get_ports().get_readable_links().visit_indexes([&](uint32_t) { ++link_count; });
    return link_count;
  };
  EXPECT_EQ(count_readable_links(), 0);
  // The input then stays in its link.
  fabric.get_replica(1).get_term()->get_primary().set_input_held(true);
  fabric.inject_frame(create_frame(kInsideId, {0, flows[{kInsideId, 0}].sent_count++}), kInsideId);
  fabric.run_for(5ms);
  EXPECT_EQ(count_readable_links(), 1);
  fabric.get_replica(1).get_term()->get_primary().set_input_held(false);
  ASSERT_TRUE(wait_for_delivery());
  EXPECT_EQ(count_readable_links(), 0);
}

TEST_F(LinkGroupTest, AdditionRemovalAndResetKeepThePinsOfTheOtherLinks) {
  pin_input();
  const uint64_t position = get_log_position();
  start_member(kInsideId, 3);
  start_member(kInsideId, 4);
  publish_group(kInsideId, {0, 2, 3, 4});
  fabric.run_for(100ms);
  start_member(kInsideId, 2, 2);
  fabric.run_for(100ms);
  EXPECT_EQ(get_primary().get_ports().get_group(0).get_size(), 4);
  EXPECT_EQ(get_primary().get_ports()[1]->get_end().peer_generation, 2);
  EXPECT_LT(get_log_position() - position, 2000);
  for (size_t index = 0; index < get_primary().get_ports().size(); ++index) {
    EXPECT_EQ(get_primary().is_input_pinned(index), index == 0) << index;
  }
  stop_primary(1);
  resume_attachments();
  EXPECT_TRUE(wait_for_delivery());
}

TEST_F(LinkGroupTest, ResetLogsTheOutputsOfThatLinksInputLiterally) {
  pin_input();
  const uint64_t position = get_log_position();
  start_member(kInsideId, 0, 2);
  fabric.run_for(10ms);
  EXPECT_TRUE(get_primary().has_unprotected_outputs());
  fabric.run_for(100ms);
  EXPECT_FALSE(get_primary().has_unprotected_outputs());
  EXPECT_GT(get_log_position() - position, get_primary().get_ports().count_retained_bytes(1));
  stop_primary(1);
  resume_attachments();
  EXPECT_TRUE(wait_for_delivery());
}

TEST_F(LinkGroupTest, SuccessorPrefersTheLoggedGroupToAnEarlierVersion) {
  publish_group(kInsideId, {0}, {2, 3});
  publish_group(kInsideId, {0, 1, 2});
  exchange_packets(3);
  stop_primary(1);
  exchange_packets(3);
  EXPECT_TRUE(wait_for_delivery());
}

TEST_F(LinkGroupTest, IgnoresAnInvalidGroup) {
  for (const std::vector<uint32_t>& indexes :
       {std::vector<uint32_t>{}, {0, 0}, {1, 0}, {0, kMaxMemberIndex + 1}}) {
    publish_group(kInsideId, indexes);
    fabric.run_for(1ms);
    EXPECT_EQ(get_primary().get_ports().size(), 2 * kMemberCount);
  }
}

TEST(LinkIds, AreEqualAtBothEndsAndDistinctAtEach) {
  constexpr LinkId kLinkId = (uint64_t{7} << 32) + 21;
  EXPECT_EQ(derive_link_id(kLinkId, 0), kLinkId);
  std::set<LinkId> ids;
  for (uint32_t index = 0; index <= kMaxMemberIndex; ++index) {
    const LinkId id = derive_link_id(derive_link_id(kLinkId, 5), index);
    EXPECT_EQ(id, derive_link_id(derive_link_id(kLinkId, index), 5));
    EXPECT_TRUE(ids.insert(id).second);
  }
}

}  // namespace
}  // namespace zinnia::link_group_test
