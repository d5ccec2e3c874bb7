#include <fmt/format.h>

#include "function/forwarding_fixture.h"

namespace zinnia::nat_port_allocator_test {
namespace {

// The allocator draws once in each block, so it must exclude the static ports beforehand.
TEST(NatPortAllocatorTest, OneDrawFindsTheOnlyPortThatNoStaticMappingReserves) {
  std::string mappings;
  for (int port = 1024; port < 5119; ++port) {
    mappings += fmt::format(
        "static_mappings {{protocol: 'udp' inside: '10.9.0.1:{0}' outside: '203.0.113.1:{0}'}}",
        port);
  }
  TestVSwitch vswitch;
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '1024-5119' " +
                              mappings + "}}"),
            absl::OkStatus());
  const auto [port, frame] = process_frame(vswitch, kInside, build_frame({})).at(0);
  ASSERT_EQ(port, kOutside);
  EXPECT_EQ(load_be16(&frame[34]), 5119);
}

}  // namespace
}  // namespace zinnia::nat_port_allocator_test
