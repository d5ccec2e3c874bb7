#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "function/common/settings.h"
#include "function/packet_batch.h"
#include "packet/ip_address.h"

namespace zinnia {

inline constexpr int kMaxRuleCount = 4096;
// Prefixes and port ranges of all rules together.
inline constexpr int kMaxRuleValueCount = 16384;

// A parsed FirewallRule. An empty list matches everything.
struct Rule {
  bool operator==(const Rule&) const = default;

  proto::FirewallRule::Action action = proto::FirewallRule::ACTION_DROP;
  std::optional<Side> side;
  absl::InlinedVector<uint8_t, 2> protocols;
  absl::InlinedVector<IpPrefix, 1> sources;
  absl::InlinedVector<IpPrefix, 1> destinations;
  absl::InlinedVector<PortRange, 2> source_ports;
  absl::InlinedVector<PortRange, 2> destination_ports;
  std::string name;
  // A hash of the name, or of the content if there is no name. It is part of the state format.
  uint64_t identity = 0;
};

// The prefixes and port ranges of all rules.
int64_t count_rule_values(const proto::FirewallSpec& spec);

// Fills `rules` unless it is null, or returns the first error with a path relative to the
// FunctionSpec.
std::optional<FunctionError> parse_rules(const proto::FirewallSpec& spec, std::vector<Rule>* rules);

}  // namespace zinnia
