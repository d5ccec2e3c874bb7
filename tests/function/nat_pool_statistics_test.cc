#include "function/forwarding_fixture.h"

namespace zinnia::nat_pool_statistics_test {
namespace {

// OPS-941: the alert for exhausted ports compares these two counters.
TEST(NatPoolStatisticsTest, AnExhaustedNatHasAMappingForEachPortOfItsPool) {
  for (const bool has_quarantine : {false, true}) {
    TestVSwitch vswitch{.shard_count = 1};
    if (has_quarantine) {
      PortLedger ledger;
      *ledger.quarantines.Add() = parse_message<proto::PortQuarantine>(
          "claim {address_bounds: [0, 0xffffffff] ports {protocol: 17 port_bounds: [1100, 1500]}}");
      vswitch.pipeline.get_shard(0).set_port_ledger(ledger);
    }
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
