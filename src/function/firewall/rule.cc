#include "function/firewall/rule.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "function/common/protocol_names.h"
#include "state/key_hasher.h"

namespace zinnia {
namespace {

template <typename Parser, typename List>
std::optional<FunctionError> parse_list(
    std::string_view field, const google::protobuf::RepeatedPtrField<std::string>& texts,
    Parser parse_value, List& values) {
  for (const std::string& text : texts) {
    const auto value = parse_value(text);
    if (!value.ok()) {
      return FunctionError{fmt::format("{}[{}]", field, values.size()),
                           std::string(value.status().message())};
    }
    values.push_back(*value);
  }
  return std::nullopt;
}

bool have_common_family(std::span<const IpPrefix> left, std::span<const IpPrefix> right) {
  const auto admits_family = [](std::span<const IpPrefix> prefixes, bool is_ipv6) {
    return prefixes.empty() || std::ranges::count(prefixes, is_ipv6, &IpPrefix::is_ipv6) != 0;
  };
  return (admits_family(left, false) && admits_family(right, false)) ||
         (admits_family(left, true) && admits_family(right, true));
}

std::optional<FunctionError> parse_rule(const proto::FirewallRule& spec, Rule& rule) {
  rule.action = spec.action();
  if (rule.action < proto::FirewallRule::ACTION_ALLOW ||
      rule.action > proto::FirewallRule::ACTION_REJECT) {
    return FunctionError{"action", "action must be allow, drop or reject"};
  }
  rule.side = parse_side(spec.from());
  if (!rule.side && spec.has_from()) {
    return FunctionError{"from", fmt::format("unknown port \"{}\": expected inside or outside",
                                             absl::CHexEscape(spec.from()))};
  }
  if (!spec.protocol().empty()) {
    const std::vector<uint8_t> protocols = parse_protocol(spec.protocol());
    rule.protocols.assign(protocols.begin(), protocols.end());
  }
  if (rule.protocols.empty() && spec.has_protocol()) {
    return FunctionError{
        "protocol",
        fmt::format("unknown protocol \"{}\": expected tcp, udp, icmp or a number from 0 to 255",
                    absl::CHexEscape(spec.protocol()))};
  }
  for (const std::optional<FunctionError>& error :
       {parse_list("source", spec.source(), parse_ip_prefix, rule.sources),
        parse_list("destination", spec.destination(), parse_ip_prefix, rule.destinations),
        parse_list("source_ports", spec.source_ports(), parse_port_range, rule.source_ports),
        parse_list("destination_ports", spec.destination_ports(), parse_port_range,
                   rule.destination_ports)}) {
    if (error) {
      return error;
    }
  }
  if (!have_common_family(rule.sources, rule.destinations)) {
    return FunctionError{"destination",
                         "source and destination have different IP versions, so no packet matches"};
  }
  if (!rule.source_ports.empty() || !rule.destination_ports.empty()) {
    if (rule.protocols.empty()) {
      rule.protocols = {kProtocolTcp, kProtocolUdp};
    } else if (rule.protocols[0] != kProtocolTcp && rule.protocols[0] != kProtocolUdp) {
      return FunctionError{"protocol", fmt::format("ports require protocol tcp or udp, not {}",
                                                   get_protocol_name(rule.protocols[0]))};
    }
  }
  return std::nullopt;
}

uint64_t compute_identity(const Rule& rule) {
  uint64_t hash = 0;
  const auto add_word = [&](uint64_t word) {
    hash = KeyHasher::multiply_and_fold(hash ^ word ^ 0x2545f4914f6cdd1d, 0x9e3779b97f4a7c15);
  };
  if (!rule.name.empty()) {
    std::ranges::for_each(view_string(rule.name), add_word);
    return hash;
  }
  add_word(rule.action << 16 | (rule.side ? 1 + static_cast<int>(*rule.side) : 0) << 8 |
           rule.protocols.size());
  std::ranges::for_each(rule.protocols, add_word);
  for (const auto* prefixes : {&rule.sources, &rule.destinations}) {
    add_word(prefixes->size());
    for (const IpPrefix& prefix : *prefixes) {
      add_word(absl::Uint128High64(prefix.first) + (prefix.is_ipv6 ? 1 : 0));
      add_word(absl::Uint128Low64(prefix.first));
      add_word(absl::Uint128High64(prefix.last) ^ absl::Uint128Low64(prefix.last));
    }
  }
  for (const auto* ranges : {&rule.source_ports, &rule.destination_ports}) {
    add_word(ranges->size());
    for (const PortRange& range : *ranges) {
      add_word(uint32_t{range.first} << 16 | range.last);
    }
  }
  return hash;
}

}  // namespace

int64_t count_rule_values(const proto::FirewallSpec& spec) {
  int64_t value_count = 0;
  for (const proto::FirewallRule& rule : spec.rules()) {
    value_count += rule.source_size() + rule.destination_size() + rule.source_ports_size() +
                   rule.destination_ports_size();
  }
  return value_count;
}

std::optional<FunctionError> parse_rules(const proto::FirewallSpec& spec,
                                         std::vector<Rule>* rules) {
  const int64_t value_count = count_rule_values(spec);
  if (spec.rules_size() > kMaxRuleCount || value_count > kMaxRuleValueCount) {
    return FunctionError{
        "firewall.rules",
        fmt::format("{} rules with {} prefixes and port ranges exceed the limits of {} and {}",
                    spec.rules_size(), value_count, kMaxRuleCount, kMaxRuleValueCount)};
  }
  if (rules != nullptr) {
    rules->clear();
    rules->reserve(spec.rules_size());
  }
  for (int index = 0; index < spec.rules_size(); ++index) {
    Rule rule;
    if (std::optional<FunctionError> error = parse_rule(spec.rules(index), rule)) {
      error->path = fmt::format("firewall.rules[{}].{}", index, error->path);
      return error;
    }
    if (rules != nullptr) {
      rule.name = spec.rules(index).name();
      rule.identity = compute_identity(rule);
      rules->push_back(std::move(rule));
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
