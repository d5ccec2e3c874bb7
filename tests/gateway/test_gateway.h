#pragma once

#include "base/lane_record.h"
#include "gateway/core/anycast_route.h"
#include "gateway/core/attachment.h"
#include "link/test_network.h"
#include "zinnia/gateway.pb.h"

namespace zinnia {

// One slice on one switch of a TestNetwork.
struct TestSlice {
  TestSlice(TestNetwork& network, size_t switch_index);

  SwitchContext local;
  SliceContext context{local, 1};
  EndpointCounters counters;
};

// The link of one shard, with the test in the role of its primary.
class TestShard {
 public:
  TestShard(TestNetwork& network, uint32_t index);

  void start_link(LinkId port_link_id, EndpointId peer_id, uint32_t peer_generation);
  void send_record(Bytes body);
  void send_assignment(proto::GatewayMessage::LaneAssignment assignment);
  Link& get_link() {
    task_.wake();
    return *link_;
  }

  // The packets that it has committed.
  std::vector<ByteVector> ingress;
  proto::GatewayMessage::LaneReport report;
  // The sum of the LaneUsage messages to its switch.
  uint64_t shared_packet_count = 0;

 private:
  Time run_link(Time now);

  uint32_t index_;
  TestSlice slice_;
  std::unique_ptr<Link> link_;
  Task task_;
};

// An Attachment on switch 0 with its stream client, and three shards on the other switches.
class TestGateway : private PortHost {
 public:
  static constexpr EndpointId kAttachmentId = 5;
  static constexpr EndpointId kLaneId = 6;
  static constexpr EndpointId kFirstShardId = 10;
  static constexpr uint32_t kShardCount = 3;

  explicit TestGateway(bool is_all_active);
  ~TestGateway() override { attachment.reset(); }

  // Applies the next version of `update`.
  void publish_update();
  void start_shard_links(uint32_t generation);
  void restart_in_place();
  // The part of that before the first poll.
  void restore_attachment();
  // Lets all messages arrive.
  void run_network() { network.run_for(60ms); }

  // Zero closes the connection.
  void set_client(uint64_t serial);
  void set_egress_blocked(bool is_blocked);
  void send_frame(Bytes frame);
  void send_record(const LaneRecord& record);
  // Returns a frame of a flow that the shard with `shard_index` owns.
  ByteVector create_frame(uint32_t shard_index, size_t payload_size = 100) const;

  TestNetwork network{1 + kShardCount};
  TestSlice slice{network, 0};
  std::deque<TestShard> shards;
  proto::AttachmentUpdate update;
  // The bodies of the records that the client has received.
  std::vector<ByteVector> egress;
  std::unique_ptr<Attachment> attachment;

 private:
  absl::Status open_attachment(EndpointId, const proto::AttachmentSpec&) override { return {}; }
  void close_attachment(EndpointId) override {}
  PortState get_port_state(EndpointId) const override { return {client_serial_}; }
  EgressResult write_egress(EndpointId id, Bytes records) override;

  void create_attachment();

  RangeFetches transfers_{slice.context};
  PacketCaptures captures_{slice.local.scheduler};
  AnycastRoutes routes_;
  proto::SwitchMessage report_;
  uint64_t client_serial_ = 1;
  bool is_egress_blocked_ = false;
};

}  // namespace zinnia
