// The firewall rules that admit router advertisements and ICMPv6 redirects.
#include "function/pipeline_fixture.h"

namespace zinnia::route_control_test {
namespace {

constexpr uint8_t kEchoRequestType = 128;
constexpr uint8_t kAdvertisementType = 134;
constexpr uint8_t kRedirectType = 137;

std::string send_message(const std::string& rules, uint8_t type) {
  TestVSwitch vswitch;
  EXPECT_EQ(vswitch.configure("functions {id: 1 firewall {" + rules + "}}"), absl::OkStatus());
  return vswitch.send_packet(kOutside, {.protocol = 58,
                                        .source = "fe80::1",
                                        .destination = "fe80::2",
                                        .flags = type,
                                        .hop_limit = 255});
}

TEST(RouteControlTest, AnIcmpRuleAdmitsItOnlyWithALinkLocalSource) {
  const auto make_rule = [](const std::string& conditions) {
    return "rules {action: ACTION_ALLOW " + conditions + "} ";
  };
  const std::string icmp_rule = make_rule("protocol: 'icmp'");
  EXPECT_EQ(send_message(icmp_rule, kEchoRequestType), "forwarded");
  for (const uint8_t type : {kAdvertisementType, kRedirectType}) {
    EXPECT_EQ(send_message(icmp_rule, type), "policy");
    EXPECT_EQ(send_message(make_rule("protocol: 'icmp' source: '::/0'"), type), "policy");
    EXPECT_EQ(send_message(icmp_rule + make_rule("protocol: 'icmp' source: 'fe80::/10'"), type),
              "forwarded");
    EXPECT_EQ(send_message(make_rule(""), type), "forwarded");
    EXPECT_EQ(send_message("rules {action: ACTION_DROP protocol: 'icmp'}" + make_rule(""), type),
              "policy");
  }
}

}  // namespace
}  // namespace zinnia::route_control_test
