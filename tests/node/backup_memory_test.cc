// A router's backups retain its queues, so their switches' memory capacity limits those too.
#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::backup_memory_test {
namespace {

TEST(BackupMemoryTest, ABlockedRouterPortStopsAtTheCapacityOfABackup) {
  constexpr uint64_t kCapacityBytes = 12 << 20;
  TestFabric fabric;
  fabric.packet_size = 1400;
  fabric.set_config(R"(ports {name: 'dmz' link_id: 23 peer_id: 13} functions {id: 2 router {
      ports {name: 'inside'} ports {name: 'outside'} ports {name: 'dmz'}
      routes {prefixes: '0.0.0.0/0' port: 'outside'}}})");
  fabric.set_contracted_rate(1'000'000'000);
  fabric.allocators[2].capacity_bytes = kCapacityBytes;
  fabric.run_for(100ms);
  fabric.blocked_attachments.insert(TestFabric::kEgressId);
  fabric.run_for(1500ms);
  EXPECT_GT(fabric.allocators[2].get_used_byte_count(), kCapacityBytes / 2);
  EXPECT_LT(fabric.allocators[2].get_used_byte_count(), kCapacityBytes * 3 / 2);

  fabric.resume_egress();
  fabric.run_for(500ms);
  EXPECT_LT(fabric.allocators[2].get_used_byte_count(), kCapacityBytes);
}

}  // namespace
}  // namespace zinnia::backup_memory_test
