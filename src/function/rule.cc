#include "function/rule.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "function/protocol_names.h"

namespace zinnia {
namespace {

absl::StatusOr<PortRange> parse_port_range(const std::string& text) {
  const size_t dash = text.find('-');
  uint32_t first = 0;
  uint32_t last = 0;
  if (!absl::SimpleAtoi(text.substr(0, dash), &first) ||
      !absl::SimpleAtoi(dash == std::string::npos ? text : text.substr(dash + 1), &last) ||
      first > last || last > 65535) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid port \"{}\": expected a number from 0 to 65535 or an ascending range such as "
        "8000-8080",
        absl::CHexEscape(text)));
  }
  return PortRange{static_cast<uint16_t>(first), static_cast<uint16_t>(last)};
}

template <typename Parser, typename Value>
std::optional<FunctionError> parse_list(
    std::string_view field, const google::protobuf::RepeatedPtrField<std::string>& texts,
    Parser parse_value, std::vector<Value>& values) {
  for (const std::string& text : texts) {
    const absl::StatusOr<Value> value = parse_value(text);
    if (!value.ok()) {
      return FunctionError{fmt::format("{}[{}]", field, values.size()),
                           std::string(value.status().message())};
    }
    values.push_back(*value);
  }
  return std::nullopt;
}

bool have_common_family(const std::vector<IpPrefix>& left, const std::vector<IpPrefix>& right) {
  const auto admits_family = [](const std::vector<IpPrefix>& prefixes, bool is_ipv6) {
    return prefixes.empty() || std::ranges::count(prefixes, is_ipv6, &IpPrefix::is_ipv6) != 0;
  };
  return (admits_family(left, false) && admits_family(right, false)) ||
         (admits_family(left, true) && admits_family(right, true));
}

std::optional<FunctionError> parse_rule(const proto::FirewallRule& spec, Rule& rule) {
  rule.allows = spec.action() == proto::FirewallRule::ACTION_ALLOW;
  if (!rule.allows && spec.action() != proto::FirewallRule::ACTION_DROP) {
    return FunctionError{"action", "action must be allow or drop"};
  }
  rule.side = parse_side(spec.from());
  if (!rule.side && !spec.from().empty()) {
    return FunctionError{"from", fmt::format("unknown port \"{}\": expected inside or outside",
                                             absl::CHexEscape(spec.from()))};
  }
  rule.protocols = parse_protocol(spec.protocol());
  if (rule.protocols.empty() && !spec.protocol().empty()) {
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

}  // namespace

std::optional<Side> parse_side(std::string_view port_name) {
  if (port_name == "inside") {
    return Side::kInside;
  }
  if (port_name == "outside") {
    return Side::kOutside;
  }
  return std::nullopt;
}

std::optional<FunctionError> parse_rules(const proto::FirewallSpec& spec,
                                         std::vector<Rule>& rules) {
  int64_t value_count = 0;
  for (const proto::FirewallRule& rule : spec.rules()) {
    value_count += rule.source_size() + rule.destination_size() + rule.source_ports_size() +
                   rule.destination_ports_size();
  }
  if (spec.rules_size() > kMaxRuleCount || value_count > kMaxRuleValueCount) {
    return FunctionError{
        "firewall.rules",
        fmt::format("{} rules with {} prefixes and port ranges exceed the limits of {} and {}",
                    spec.rules_size(), value_count, kMaxRuleCount, kMaxRuleValueCount)};
  }
  rules.assign(spec.rules_size(), Rule{});
  for (int index = 0; index < spec.rules_size(); ++index) {
    if (std::optional<FunctionError> error = parse_rule(spec.rules(index), rules[index])) {
      error->path = fmt::format("firewall.rules[{}].{}", index, error->path);
      return error;
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
