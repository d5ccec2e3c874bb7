#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <queue>
#include <span>
#include <vector>

#include "function/firewall/rule.h"

namespace zinnia {

// Finds the first rule that matches a packet. Each header field selects a bit vector of the rules
// that admit its value; the lowest bit of their intersection is the answer.
class Classifier {
 public:
  explicit Classifier(std::vector<Rule> rules);

  const std::vector<Rule>& get_rules() const { return rules_; }
  // Returns the index of the first rule with this Rule::identity.
  std::optional<uint32_t> find_identity(uint64_t identity) const;

  // Returns the index of the rule for an IP packet that came from `side`.
  std::optional<size_t> find_rule(const PacketView& view, Side side) const {
    const size_t index = search_rules(view, side);
    return index == kNoRule ? std::nullopt : std::optional(index);
  }

 private:
  // The values of one field, divided into intervals within which the same rules match.
  template <typename Value>
  class Field {
   public:
    // Makes rule `rule_index` admit the values from `first` to `last`.
    void add_range(uint32_t rule_index, Value first, Value last);
    // Makes rule `rule_index` admit every value.
    void add_wildcard(uint32_t rule_index) { wildcard_rules_.push_back(rule_index); }
    // Follows the additions.
    void build_rows(size_t word_count);
    const uint64_t* find_row(Value value, size_t word_count) const;

   private:
    struct Boundary {
      Value value;
      uint32_t rule_index;
      int32_t depth_change;

      bool operator<(const Boundary& other) const { return value > other.value; }
    };

    // The state of build_rows(). The lowest value is on top.
    std::priority_queue<Boundary> boundaries_;
    std::vector<uint32_t> wildcard_rules_;

    std::vector<Value> interval_starts_;
    // One bit vector per interval.
    std::vector<uint64_t> rows_;
  };

  struct EndpointFields {
    void add_rule(uint32_t rule_index, std::span<const IpPrefix> prefixes,
                  std::span<const PortRange> port_ranges);

    Field<uint32_t> ipv4_address;
    Field<absl::uint128> ipv6_address;
    Field<uint16_t> port;
  };

  static constexpr size_t kNoRule = SIZE_MAX;

  void add_rule(uint32_t index);
  // GCC returns an optional through the stack, with a load that store forwarding cannot serve.
  size_t search_rules(const PacketView& view, Side side) const;

  std::vector<Rule> rules_;
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_identity_;
  size_t word_count_ = 0;
  // The side in bit 8 and the protocol below it.
  Field<uint16_t> side_and_protocol_;
  // Those of the first 64 rules that admit every address and port.
  uint64_t unconditional_bits_ = 0;
  // One bit for each rule that can match a router advertisement or an ICMPv6 redirect.
  std::vector<uint64_t> route_control_bits_;
  EndpointFields source_;
  EndpointFields destination_;
};

}  // namespace zinnia
