#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::lane_transfer_test {
namespace {

// One port has lanes on nodes 4 to 6, and the other has only node 0.
class LaneTransfer : public testing::Test {
 protected:
  LaneTransfer() {
    fabric.packet_interval = kNever;
    proto::ControllerMessage message;
    proto::ForwardingEntry& entry = *message.add_forwarding();
    entry.set_slice_id(fabric.placement.slice_id());
    entry.set_endpoint_id(TestFabric::kEgressId);
    entry.mutable_group()->set_version(1);
    entry.mutable_group()->set_is_lane_group(true);
    for (const uint32_t node : {4, 5, 6}) {
      proto::EndpointGroup::Member& lane = *entry.mutable_group()->add_members();
      lane.set_index(node);
      lane.set_endpoint_id(100 + node);
      lane.set_address(TestFabric::get_address(node).value);
      send_keys(node);
    }
    fabric.inject_control_message(1, message);
    fabric.run_for(100ms);
  }

  // A switch answers probes only for a slice of which it has an endpoint.
  void send_keys(uint32_t node) {
    proto::ControllerMessage message;
    proto::AttachmentUpdate& update = *message.add_attachments();
    update.set_slice_id(fabric.placement.slice_id());
    update.set_attachment_id(200 + node);
    update.set_version(1);
    update.set_epoch(1);
    update.set_generation(1);
    update.set_incarnation(static_cast<char>(node + 1) + std::string(15, '\0'));
    *update.mutable_keys() = TestFabric::create_keys();
    fabric.inject_control_message(node, message);
  }

  // Each replica loses either node 0, or two of the lanes.
  void cut_paths(bool does_primary_lose_port) {
    fabric.filter = [=](size_t from, size_t to, Bytes) {
      const bool loses_port = (from == 1) == does_primary_lose_port;
      return from < 1 || from > 3 || (loses_port ? to != 0 : to != 4 && to != 5);
    };
    fabric.run_for(4s);
  }

  TestFabric fabric;
};

TEST_F(LaneTransfer, PrimaryWithoutAPortYieldsToABackupWithFewerLanes) {
  cut_paths(/*does_primary_lose_port=*/true);
  EXPECT_TRUE(fabric.wait_for_primary({2, 3}));
}

TEST_F(LaneTransfer, PrimaryWithFewerLanesDoesNotYieldToABackupWithoutAPort) {
  cut_paths(/*does_primary_lose_port=*/false);
  EXPECT_EQ(fabric.get_status(1).log_term(), 1);
}

}  // namespace
}  // namespace zinnia::lane_transfer_test
