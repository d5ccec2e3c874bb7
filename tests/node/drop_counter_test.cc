#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::drop_counter_test {
namespace {

uint64_t count_policy_drops(const TestFabric& fabric) {
  uint64_t drop_count = 0;
  for (const size_t node : {1, 2, 3}) {
    proto::LoadReport report = fabric.get_load_report(node);
    for (proto::EndpointStatistics& endpoint : *report.mutable_endpoints()) {
      drop_count += (*endpoint.mutable_drops())["policy"];
    }
  }
  return drop_count;
}

TEST(DropCounterTest, APacketThatADeposedPrimaryAndItsSuccessorDropCountsOnce) {
  TestFabric fabric;
  fabric.packets_per_interval = 0;
  fabric.set_config("functions { id: 2 firewall {} }");
  fabric.publish_placement();
  fabric.run_for(50ms);
  fabric.packet_interval = 1ms;
  fabric.packets_per_interval = 1;
  fabric.run_for(50ms);
  fabric.filter = [](size_t from, size_t to, Bytes) {
    return from == 0 || to == 0 || (from != 1 && to != 1);
  };
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.filter = [](size_t, size_t, Bytes) { return true; };
  fabric.packets_per_interval = 0;
  fabric.run_for(1s);
  EXPECT_EQ(count_policy_drops(fabric), fabric.sent_count);
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  for (const size_t node : {1, 2, 3}) {
    packet_count += fabric.get_load_report(node).endpoints(0).packets_in();
    byte_count += fabric.get_load_report(node).endpoints(0).bytes_in();
  }
  EXPECT_EQ(packet_count, fabric.sent_count);
  EXPECT_EQ(byte_count, fabric.sent_count * fabric.packet_size);
}

}  // namespace
}  // namespace zinnia::drop_counter_test
