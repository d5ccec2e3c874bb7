#pragma once

#include <optional>
#include <vector>

#include "function/packet_batch.h"
#include "function/validation.h"
#include "packet/ip_address.h"

namespace zinnia {

inline constexpr int kMaxRuleCount = 4096;
// Prefixes and port ranges of all rules together.
inline constexpr int kMaxRuleValueCount = 16384;

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

// A parsed FirewallRule. An empty list matches everything.
struct Rule {
  bool allows = false;
  std::optional<Side> side;
  std::vector<uint8_t> protocols;
  std::vector<IpPrefix> sources;
  std::vector<IpPrefix> destinations;
  std::vector<PortRange> source_ports;
  std::vector<PortRange> destination_ports;
};

// Returns the side that a port name denotes.
std::optional<Side> parse_side(std::string_view port_name);

// Fills `rules`, or returns the first error with a path relative to the FunctionSpec.
std::optional<FunctionError> parse_rules(const proto::FirewallSpec& spec, std::vector<Rule>& rules);

}  // namespace zinnia
