#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia {
namespace {

TEST(FunctionKnownBug, NatAndLoadBalancerEntriesExpireLate) {
  for (const std::string function :
       {"nat {pool: '203.0.113.1' timeouts {udp_s: 48}}",
        "load_balancer {backend_port: 'outside' timeouts {udp_s: 48} services {protocol: 'udp' "
        "address: '192.0.2.1' port: 80 backends {address: '10.9.0.1'}}}"}) {
    TestVSwitch vswitch;
    ASSERT_EQ(vswitch.configure("functions {id: 1 " + function + "}"), absl::OkStatus());
    process_frame(vswitch, kInside, build_frame({}));
    ASSERT_EQ(vswitch.read_flows().size(), 1);
    vswitch.advance_clock(48200ms);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(vswitch.read_flows().size(), 0) << "FN-15", "FN-15");
  }
}

TEST(FunctionKnownBug, TheMappingLogExceedsTheMemoryLimit) {
  TestVSwitch vswitch;
  ASSERT_EQ(
      vswitch.configure("limits {memory_bytes: 500000} functions {id: 1 nat {pool: '203.0.113.1' "
                        "log_records: 16000000}}"),
      absl::OkStatus());
  std::vector<size_t> sizes;
  for (int round = 0; round < 30; ++round) {
    for (uint16_t port = 1; port <= 1000; ++port) {
      ASSERT_EQ(process_frame(vswitch, kInside, build_frame({.source_port = port})).at(0).first,
                kOutside);
    }
    vswitch.advance_clock(1h);
    vswitch.take_changes();
    sizes.push_back(vswitch.store.get_memory_bytes());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sizes.back(), sizes.front() + 500000) << "ISO-11", "ISO-11");
}

}  // namespace
}  // namespace zinnia
