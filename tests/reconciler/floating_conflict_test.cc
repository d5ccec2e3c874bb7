// A floating address takes no address that another slice needs (ISO-1226).

#include <gtest/gtest-spi.h>

#include "base/address.h"
#include "reconciler/claims_fixture.h"

namespace zinnia::testing::floating_conflict_test {
namespace {

class FloatingConflictTest : public ClaimsFixture {
 protected:
  absl::Status apply_fixed_address() {
    return apply_slice("red", "gateway: 'gw1'",
                       "vxlan { vni: 100 remote: '172.16.0.2' listen: '172.16.0.11' }");
  }
  absl::Status apply_floating_address(const std::string& address, int vni,
                                      const std::string& remote = "172.16.0.11") {
    return apply_slice(
        "blue", "gateways: ['gw1', 'gw3']",
        fmt::format("vxlan {{ vni: {} remote: '{}' listen: '{}' floating_interface: 'eth0' }}", vni,
                    remote, address));
  }
};

TEST_F(FloatingConflictTest, AnotherSlicesRemoteIsRefused) {
  ASSERT_EQ(apply_fixed_address(), absl::OkStatus());
  EXPECT_THAT(apply_floating_address("172.16.0.2", 200).ToString(), HasSubstr("red/lan"));
  EXPECT_EQ(apply_floating_address("172.16.0.100", 200), absl::OkStatus());
}

TEST_F(FloatingConflictTest, ARemoteThatIsAnotherSlicesFloatingAddressIsRefused) {
  ASSERT_EQ(apply_floating_address("172.16.0.2", 200), absl::OkStatus());
  EXPECT_THAT(apply_fixed_address().ToString(), HasSubstr("blue/lan"));
}

TEST_F(FloatingConflictTest, TwoSlicesCanBeTheEndsOfOneTunnel) {
  ASSERT_EQ(apply_fixed_address(), absl::OkStatus());
  EXPECT_EQ(apply_floating_address("172.16.0.2", 100), absl::OkStatus());
}

// ISO-1402
TEST_F(FloatingConflictTest, EqualVnisAloneAreNoTunnel) {
  ASSERT_EQ(apply_slice("red", "gateway: 'gw1'",
                        "vxlan { vni: 100 remote: '172.16.0.2' listen: '172.16.0.12' }"),
            absl::OkStatus());
  EXPECT_THAT(apply_floating_address("172.16.0.2", 100).ToString(), HasSubstr("red/lan"));
}

// ISO-1464
TEST_F(FloatingConflictTest, AWildcardAddressIsNoEndOfATunnel) {
  ASSERT_EQ(apply_floating_address("172.16.0.2", 100, "172.16.0.3:4790"), absl::OkStatus());
  EXPECT_THAT(apply_slice("red", "gateway: 'gw1'",
                          "vxlan { vni: 100 remote: '172.16.0.2' listen: '0.0.0.0:4790' }")
                  .ToString(),
              HasSubstr("blue/lan"));
}

TEST_F(FloatingConflictTest, ASwitchsTunnelAddressIsRefused) {
  start_switch("gw5").hello.set_address(parse_address("172.30.0.13:7400")->value);
  disconnect_switch("gw5");
  connect_switch("gw5");
  run_for(1s);
  ASSERT_EQ(get_core().get_switch("gw5")->address(), "172.30.0.13:7400");
  const absl::Status status = apply_floating_address("172.30.0.13", 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()) << "ISO-1226", "ISO-1226");
}

}  // namespace
}  // namespace zinnia::testing::floating_conflict_test
