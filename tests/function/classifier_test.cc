#include "function/firewall/classifier.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>
#include <set>

#include "packet/frame_builder.h"

namespace zinnia::classifier_test {
namespace {

bool matches_rule(const Rule& rule, const FrameSpec& spec, Side side) {
  const auto admits_value = [](const auto& list, auto predicate) {
    return list.empty() || std::ranges::any_of(list, predicate);
  };
  const auto admits_endpoint = [&](const auto& prefixes, const auto& ranges,
                                   const std::string& text, uint16_t port) {
    const IpPrefix address = *parse_ip_prefix(text);
    return admits_value(prefixes,
                        [&](const IpPrefix& prefix) {
                          return prefix.is_ipv6 == address.is_ipv6 &&
                                 prefix.first <= address.first && address.first <= prefix.last;
                        }) &&
           admits_value(ranges,
                        [&](PortRange range) { return range.first <= port && port <= range.last; });
  };
  return rule.side.value_or(side) == side &&
         admits_value(rule.protocols, [&](uint8_t value) { return value == spec.protocol; }) &&
         admits_endpoint(rule.sources, rule.source_ports, spec.source, spec.source_port) &&
         admits_endpoint(rule.destinations, rule.destination_ports, spec.destination,
                         spec.destination_port);
}

// Values wrap around zero, so that ranges reach both ends of each field.
Rule make_rule(std::mt19937& random) {
  // Wildcards are rare, because a broad rule hides all later ones.
  const auto pick_count = [&]() -> uint32_t { return random() % 32 == 0 ? 0 : 1 + random() % 8; };
  Rule rule;
  if (random() % 2 == 0) {
    rule.side = static_cast<Side>(random() % 2);
    rule.protocols = {random() % 2 == 0 ? kProtocolTcp : kProtocolUdp};
  }
  for (auto* prefixes : {&rule.sources, &rule.destinations}) {
    for (uint32_t count = pick_count(); count > 0; --count) {
      const uint32_t first = random() % 64;
      prefixes->push_back({random() % 2 == 0, first, first + random() % 4});
    }
  }
  for (auto* ranges : {&rule.source_ports, &rule.destination_ports}) {
    for (uint32_t count = pick_count(); count > 0; --count) {
      const auto first = static_cast<uint16_t>(random() % 64 - 32);
      ranges->push_back({first, static_cast<uint16_t>(first | random() % 8)});
    }
  }
  return rule;
}

TEST(ClassifierTest, AgreesWithALinearScan) {
  std::mt19937 random(1);
  std::set<std::optional<size_t>> results;
  for (const size_t rule_count : {0, 1, 64, 65, 1000}) {
    std::vector<Rule> rules(rule_count);
    std::ranges::generate(rules, [&] { return make_rule(random); });
    const Classifier classifier(rules);
    for (int round = 0; round < 2000; ++round) {
      const std::string network = random() % 2 == 0 ? "0.0.0." : "::";
      const FrameSpec spec{.protocol = random() % 2 == 0 ? kProtocolTcp : kProtocolUdp,
                           .source = network + std::to_string(random() % 42),
                           .destination = network + std::to_string(random() % 42),
                           .source_port = static_cast<uint16_t>(random() % 64 - 32),
                           .destination_port = static_cast<uint16_t>(random() % 64 - 32)};
      const auto side = static_cast<Side>(random() % 2);
      const auto match = std::ranges::find_if(
          rules, [&](const Rule& rule) { return matches_rule(rule, spec, side); });
      const auto expected =
          match == rules.end() ? std::nullopt : std::optional<size_t>(match - rules.begin());
      ByteVector frame = build_frame(spec);
      PacketView view;
      ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
      ASSERT_EQ(classifier.find_rule(view, side), expected);
      results.insert(expected);
    }
  }
  EXPECT_GT(results.size(), 128) << "the packets must reach rules in several words";
}

// The generator above never separates the side from the protocol, rarely combines wildcards, and
// stays near address zero. This test tries every combination of present and absent fields.
TEST(ClassifierTest, EveryCombinationOfWildcardsAgreesWithALinearScan) {
  const std::vector<std::string> addresses = {"255.255.255.255", "255.255.254.255",
                                              "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff",
                                              "ffff:fffe::"};
  const auto make_prefixes = [] {
    return decltype(Rule::sources){*parse_ip_prefix("255.255.255.0/24"),
                                   *parse_ip_prefix("ffff:ffff::/32")};
  };
  for (int fields = 0; fields < 64; ++fields) {
    const std::bitset<6> has_field(fields);
    Rule rule;
    rule.side = has_field[0] ? std::optional(Side::kOutside) : std::nullopt;
    rule.protocols.resize(has_field[1] ? 1 : 0, kProtocolTcp);
    rule.sources = has_field[2] ? make_prefixes() : rule.sources;
    rule.destinations = has_field[3] ? make_prefixes() : rule.destinations;
    rule.source_ports.resize(has_field[4] ? 1 : 0, {1, 1});
    rule.destination_ports.resize(has_field[5] ? 1 : 0, {1, 1});
    const Classifier classifier({rule});
    for (int values = 0; values < 128; ++values) {
      const std::bitset<7> bits(values);
      const size_t family = bits[6] ? 2 : 0;
      const FrameSpec spec{.protocol = bits[1] ? kProtocolTcp : kProtocolUdp,
                           .source = addresses[family + (bits[2] ? 0 : 1)],
                           .destination = addresses[family + (bits[3] ? 0 : 1)],
                           .source_port = static_cast<uint16_t>(bits[4]),
                           .destination_port = static_cast<uint16_t>(bits[5])};
      ByteVector frame = build_frame(spec);
      PacketView view;
      ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
      ASSERT_EQ(classifier.find_rule(view, bits[0] ? Side::kOutside : Side::kInside).has_value(),
                (values & fields) == fields)
          << "fields " << has_field << ", values " << bits;
    }
  }
}

}  // namespace
}  // namespace zinnia::classifier_test
