#include <gtest/gtest.h>

#include "gateway/protocol/records.h"
#include "node/test_fabric.h"
#include "packet/frame_builder.h"

namespace zinnia::backpressure_test {
namespace {

constexpr EndpointId kInsideId = TestFabric::kIngressId;
constexpr EndpointId kOutsideId = TestFabric::kEgressId;
constexpr EndpointId kThirdId = 13;
constexpr size_t kProtocolOffset = 23;

class BackpressureTest : public testing::Test {
 protected:
  void start_router(const std::string& extra_port, const std::string& extra_router_port) {
    fabric.set_config(extra_port + R"(functions { id: 2 router {
        ports { name: "inside" addresses: "10.0.11.254/24" }
        ports { name: "outside" addresses: "10.0.12.254/24" })" +
                      extra_router_port + "} }");
    fabric.publish_placement();
    fabric.packet_interval = kNever;
    fabric.egress_observer = [this](EndpointId id, Bytes frame) {
      ++(frame[kProtocolOffset] == kProtocolUdp ? forwarded_counts : reply_counts)[id];
    };
    fabric.run_for(10ms);
  }

  // Sends a UDP packet, or an echo request to the router if `to` is `from`.
  void send_packet(EndpointId from, EndpointId to) {
    FrameSpec spec{.source = "10.0." + std::to_string(from) + ".1",
                   .destination = "10.0." + std::to_string(to) + (from == to ? ".254" : ".1"),
                   .payload_size = 1300};
    if (from == to) {
      spec.protocol = kProtocolIcmp;
      spec = spec.set_flags(8);
    }
    ByteVector record;
    append_record(record, build_frame(spec));
    fabric.inject_records(record, from);
    fabric.run_for(20us);
  }

  uint64_t count_overflows() const {
    return (*fabric.get_statistics(1).mutable_drops())["queue_full"];
  }

  TestFabric fabric;
  std::map<EndpointId, size_t> forwarded_counts;
  std::map<EndpointId, size_t> reply_counts;
};

// 10,000 packets are three times what a queue holds.
TEST_F(BackpressureTest, BlockedPortOfARouterDoesNotStopTheOthers) {
  start_router(R"(ports { name: "third" link_id: 23 peer_id: 13 })",
               R"(ports { name: "third" addresses: "10.0.13.254/24" })");
  fabric.blocked_attachments = {kOutsideId};
  for (int index = 0; index < 10'000; ++index) {
    send_packet(kInsideId, kOutsideId);
    send_packet(kInsideId, kThirdId);
  }
  fabric.run_for(1ms);
  EXPECT_EQ(forwarded_counts[kThirdId], 10'000);
  fabric.resume_egress(kOutsideId);
  fabric.run_for(500ms);
  EXPECT_GT(count_overflows(), 0);
  EXPECT_EQ(forwarded_counts[kOutsideId] + count_overflows(), 10'000);
}

TEST_F(BackpressureTest, RepliesToABlockedPortDoNotStopItsInput) {
  start_router("", "");
  fabric.blocked_attachments = {kInsideId, kOutsideId};
  for (int index = 0; index < 1500; ++index) {
    for (const EndpointId from : {kInsideId, kOutsideId}) {
      send_packet(from, kInsideId);
      send_packet(from, kOutsideId);
    }
  }
  fabric.run_for(100ms);
  ASSERT_LT(fabric.get_statistics(1).packets_in(), 4 * 1500);
  fabric.resume_egress(kOutsideId);
  fabric.run_for(100ms);
  for (int index = 1500; index < 10'000; ++index) {
    send_packet(kInsideId, kInsideId);
    send_packet(kInsideId, kOutsideId);
  }
  fabric.run_for(1ms);
  EXPECT_EQ(forwarded_counts[kOutsideId], 10'000);
  fabric.resume_egress(kInsideId);
  fabric.run_for(500ms);
  EXPECT_EQ(forwarded_counts[kInsideId], 1500);
  EXPECT_EQ(reply_counts[kOutsideId], 1500);
  EXPECT_GT(count_overflows(), 0);
  EXPECT_EQ(reply_counts[kInsideId] + count_overflows(), 10'000);
}

}  // namespace
}  // namespace zinnia::backpressure_test
