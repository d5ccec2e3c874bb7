#include "function/forwarding_fixture.h"

namespace zinnia::nat_pool_statistics_test {
namespace {

// OPS-941: the alert for exhausted ports compares these two counters.
TEST(NatPoolStatisticsTest, AnExhaustedNatHasAMappingForEachPortOfItsPool) {
  for (const uint32_t loss_count : {0, 1}) {
    TestVSwitch vswitch{.shard_count = 1};
    vswitch.store.set_state_loss(Time{}, loss_count);
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '1024-2047'}}"),
              absl::OkStatus());
    for (uint16_t port = 2000; port < 3100; ++port) {
      process_frame(vswitch, kInside, build_frame({.source_port = port}));
    }
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    vswitch.pipeline.read_statistics(statistics);
    EXPECT_EQ(statistics[0].counters().at("mappings"), statistics[0].counters().at("pool_ports"));
  }
}

}  // namespace
}  // namespace zinnia::nat_pool_statistics_test
