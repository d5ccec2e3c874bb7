#include <gmock/gmock.h>

#include <random>

#include "function/forwarding_fixture.h"
#include "function/router/route_table.h"
#include "function/router/router_settings.h"

namespace zinnia::router_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Compares lookups at and next to every prefix boundary with a linear search.
template <typename Address>
void check_random_tables() {
  constexpr int kBitCount = sizeof(Address) * 8;
  std::mt19937_64 random(kBitCount);
  for (const int route_count : {0, 1, 2, 10, 1500}) {
    std::vector<PrefixRoute> routes;
    for (int index = 0; index < route_count; ++index) {
      // Reusing the bounds of an earlier prefix yields nested prefixes that share an end.
      auto address = static_cast<Address>(absl::MakeUint128(random(), random()));
      if (index % 2 == 1) {
        const IpPrefix& other = routes[random() % routes.size()].prefix;
        address = static_cast<Address>(random() % 2 == 0 ? other.first : other.last);
      }
      const auto length = static_cast<int>(random() % (kBitCount + 1));
      const Address mask = length == kBitCount ? 0 : ~Address{0} >> length;
      // A valid router has one target per prefix.
      routes.push_back({{kBitCount == 128, address & ~mask, address | mask},
                        static_cast<RouteTarget>((address | mask) % 3 + length % 3)});
    }
    const proto::RouteTable table = compile_route_table(routes);
    ASSERT_TRUE(is_route_table_valid(table, 5));
    RangeLookup<Address> lookup;
    lookup.load_ranges(kBitCount == 128 ? table.ipv6() : table.ipv4());
    std::vector<Address> addresses = {0, ~Address{0}};
    for (const PrefixRoute& route : routes) {
      const auto first = static_cast<Address>(route.prefix.first);
      const auto last = static_cast<Address>(route.prefix.last);
      addresses.insert(addresses.end(), {first - 1, first, last, last + 1});
    }
    std::vector<RouteTarget> targets(addresses.size());
    for (size_t index = 0; index < addresses.size(); index += kMaxRouteLookupCount) {
      lookup.find_targets(
          {&addresses[index], std::min(kMaxRouteLookupCount, addresses.size() - index)},
          &targets[index]);
    }
    for (size_t index = 0; index < addresses.size(); ++index) {
      const Address address = addresses[index];
      RouteTarget expected = kUnreachableTarget;
      absl::uint128 best_size = absl::Uint128Max();
      for (const auto& [prefix, target] : routes) {
        if (prefix.first <= address && address <= prefix.last &&
            prefix.last - prefix.first <= best_size) {
          best_size = prefix.last - prefix.first;
          expected = target;
        }
      }
      ASSERT_EQ(targets[index], expected) << route_count << " routes, " << address;
    }
  }
}

TEST(RouteTableTest, Ipv4MatchesALinearSearch) { check_random_tables<uint32_t>(); }
TEST(RouteTableTest, Ipv6MatchesALinearSearch) { check_random_tables<absl::uint128>(); }

proto::VSwitchConfig make_config() {
  return parse_message<proto::VSwitchConfig>(R"(
      ports {name: 'b'} ports {name: 'a'}
      functions {id: 1 router {
        icmp_errors_per_s: 10
        ports {name: 'a' addresses: '10.0.0.254/24'}
        ports {name: 'b'}
        routes {prefixes: '192.0.2.0/24' port: 'b'}}})");
}

TEST(RouterTest, RefusesAConfigurationWithoutAValidRouteTable) {
  TestVSwitch vswitch;
  proto::VSwitchConfig config = make_config();
  EXPECT_FALSE(vswitch.pipeline.apply_config(config).ok());
  compile_routes(config);
  EXPECT_TRUE(vswitch.pipeline.apply_config(config).ok());
  config.mutable_route_table()->mutable_ipv4()->mutable_targets()->front() = 2;
  EXPECT_FALSE(vswitch.pipeline.apply_config(config).ok());
}

TEST(RouterTest, ForwardsWithEveryTtlAndLimitsErrors) {
  TestVSwitch vswitch;
  proto::VSwitchConfig config = make_config();
  compile_routes(config);
  ASSERT_TRUE(vswitch.pipeline.apply_config(config).ok());
  for (uint8_t ttl = 255; ttl > 1; --ttl) {
    const FrameSpec expected{.vlan_id = 7, .hop_limit = static_cast<uint8_t>(ttl - 1)};
    EXPECT_THAT(process_frame(vswitch, 1, build_frame({.vlan_id = 7, .hop_limit = ttl})),
                ElementsAre(SentFrame(0, build_frame(expected))));
  }
  const auto count_errors = [&] {
    size_t count = 0;
    for (int index = 0; index < 100; ++index) {
      count += process_frame(vswitch, 1, build_frame({.hop_limit = 1})).size();
    }
    return count;
  };
  EXPECT_EQ(count_errors(), 10);
  vswitch.clock += 450ms;
  EXPECT_EQ(count_errors(), 5);
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_TTL_EXCEEDED), 200);
}

TEST(RouterTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"ports {name: 'a'}", "ports[1].name: two ports"},
      {"ports {name: 'b' mtu: 10}", "ports[1].mtu: mtu is 10"},
      {"ports {name: 'b' addresses: '224.0.0.1/8'}", "addresses[0]: \"224.0.0.1/8\" is not a"},
      {"ports {name: 'b' mtu: 576 addresses: 'fd00::1/64'}", "at least 1280"},
      {"routes {prefixes: '::/0'}", "routes[0]: a route needs either"},
      {"routes {prefixes: '::/0' port: 'x'}", "routes[0].port: the router has no port \"x\""},
      {"routes {prefixes: '10.1.0.1/16' port: 'a'}", "prefixes[0]: invalid prefix"},
      {"routes {prefixes: '10.0.0.0/24' unreachable: true}", "already has a different route"}};
  for (const auto& [text, expected] : cases) {
    const FunctionError error =
        validate_router(
            parse_message<proto::RouterSpec>("ports {name: 'a' addresses: '10.0.0.1/24'} " + text))
            .value_or(FunctionError{});
    EXPECT_THAT(error.path + ": " + error.message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace zinnia::router_test
