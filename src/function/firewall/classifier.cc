#include "function/firewall/classifier.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace zinnia {
namespace {

uint16_t combine_side_and_protocol(Side side, uint8_t protocol) {
  return static_cast<int>(side) << 8 | protocol;
}

// A rule that allows ping must not let every neighbor change the routes of the hosts.
bool can_match_route_control(const Rule& rule) {
  const auto is_link_local = [](const IpPrefix& prefix) {
    constexpr int kLinkLocalBits = 0xfe80 >> 6;
    return prefix.is_ipv6 && (prefix.first >> 118) == kLinkLocalBits &&
           (prefix.last >> 118) == kLinkLocalBits;
  };
  return rule.action != proto::FirewallRule::ACTION_ALLOW || rule.protocols.empty() ||
         std::ranges::any_of(rule.sources, is_link_local);
}

}  // namespace

template <typename Value>
void Classifier::Field<Value>::add_range(uint32_t rule_index, Value first, Value last) {
  boundaries_.push({first, rule_index, 1});
  if (last != std::numeric_limits<Value>::max()) {
    boundaries_.push({static_cast<Value>(last + 1), rule_index, -1});
  }
}

template <typename Value>
void Classifier::Field<Value>::build_rows(size_t word_count) {
  interval_starts_.push_back(0);
  rows_.reserve((boundaries_.size() + 1) * word_count);
  rows_.resize(word_count);
  for (const uint32_t rule_index : std::exchange(wildcard_rules_, {})) {
    rows_[rule_index / 64] |= uint64_t{1} << (rule_index % 64);
  }
  // A rule's ranges may overlap, so this counts those that contain the current interval.
  std::vector<int32_t> depths(word_count * 64);
  for (; !boundaries_.empty(); boundaries_.pop()) {
    const Boundary& boundary = boundaries_.top();
    if (boundary.value != interval_starts_.back()) {
      interval_starts_.push_back(boundary.value);
      rows_.resize(rows_.size() + word_count);
      uint64_t* const row = &rows_[rows_.size() - word_count];
      std::copy_n(row - word_count, word_count, row);
    }
    const uint64_t bit = uint64_t{1} << (boundary.rule_index % 64);
    uint64_t& word = rows_[rows_.size() - word_count + boundary.rule_index / 64];
    depths[boundary.rule_index] += boundary.depth_change;
    word = depths[boundary.rule_index] > 0 ? word | bit : word & ~bit;
  }
  boundaries_ = {};
}

template <typename Value>
const uint64_t* Classifier::Field<Value>::find_row(Value value, size_t word_count) const {
  // Unlike std::upper_bound, this search has no branch that depends on `value`.
  size_t index = 0;
  for (size_t length = interval_starts_.size(); length > 1; length -= length / 2) {
    index += (length / 2) * static_cast<size_t>(interval_starts_[index + length / 2] <= value);
  }
  return rows_.data() + index * word_count;
}

void Classifier::EndpointFields::add_rule(uint32_t rule_index, std::span<const IpPrefix> prefixes,
                                          std::span<const PortRange> port_ranges) {
  if (prefixes.empty()) {
    ipv4_address.add_wildcard(rule_index);
    ipv6_address.add_wildcard(rule_index);
  }
  for (const IpPrefix& prefix : prefixes) {
    if (prefix.is_ipv6) {
      ipv6_address.add_range(rule_index, prefix.first, prefix.last);
    } else {
      ipv4_address.add_range(rule_index, static_cast<uint32_t>(prefix.first),
                             static_cast<uint32_t>(prefix.last));
    }
  }
  if (port_ranges.empty()) {
    port.add_wildcard(rule_index);
  }
  for (const PortRange& range : port_ranges) {
    port.add_range(rule_index, range.first, range.last);
  }
}

Classifier::Classifier(std::vector<Rule> rules)
    : rules_(std::move(rules)),
      word_count_((rules_.size() + 63) / 64),
      route_control_bits_(word_count_) {
  for (uint32_t index = 0; index < rules_.size(); ++index) {
    add_rule(index);
    indexes_by_identity_.emplace(rules_[index].identity, index);
  }
  side_and_protocol_.build_rows(word_count_);
  for (EndpointFields* fields : {&source_, &destination_}) {
    fields->ipv4_address.build_rows(word_count_);
    fields->ipv6_address.build_rows(word_count_);
    fields->port.build_rows(word_count_);
  }
}

void Classifier::add_rule(uint32_t index) {
  const Rule& rule = rules_[index];
  for (const Side side : {Side::kInside, Side::kOutside}) {
    if (rule.side.value_or(side) != side) {
      continue;
    }
    if (rule.protocols.empty()) {
      side_and_protocol_.add_range(index, combine_side_and_protocol(side, 0),
                                   combine_side_and_protocol(side, 255));
    }
    for (const uint8_t protocol : rule.protocols) {
      const uint16_t value = combine_side_and_protocol(side, protocol);
      side_and_protocol_.add_range(index, value, value);
    }
  }
  if (index < 64 && rule.sources.empty() && rule.source_ports.empty() &&
      rule.destinations.empty() && rule.destination_ports.empty()) {
    unconditional_bits_ |= uint64_t{1} << index;
  }
  if (can_match_route_control(rule)) {
    route_control_bits_[index / 64] |= uint64_t{1} << (index % 64);
  }
  source_.add_rule(index, rule.sources, rule.source_ports);
  destination_.add_rule(index, rule.destinations, rule.destination_ports);
}

std::optional<uint32_t> Classifier::find_identity(uint64_t identity) const {
  const auto entry = indexes_by_identity_.find(identity);
  return entry == indexes_by_identity_.end() ? std::nullopt : std::optional(entry->second);
}

size_t Classifier::search_rules(const PacketView& view, Side side) const {
  const auto find_address_row = [&](const EndpointFields& fields, const uint8_t* address) {
    return view.get_network_protocol() == NetworkProtocol::kIpv4
               ? fields.ipv4_address.find_row(load_be32(address), word_count_)
               : fields.ipv6_address.find_row(load_be128(address), word_count_);
  };
  const bool has_ports = view.has_ports();
  const uint64_t* protocol = side_and_protocol_.find_row(
      combine_side_and_protocol(side, view.get_protocol()), word_count_);
  const bool is_route_control = view.is_icmp() && view.get_icmp_kind() == IcmpKind::kRouteControl;
  // The other fields cannot exclude a first candidate that has no conditions on them.
  if (word_count_ > 0 && !is_route_control &&
      (protocol[0] & -protocol[0] & unconditional_bits_) != 0) {
    return std::countr_zero(protocol[0]);
  }
  const uint64_t* source = find_address_row(source_, view.get_source_address());
  const uint64_t* destination = find_address_row(destination_, view.get_destination_address());
  const uint64_t* source_port =
      source_.port.find_row(has_ports ? view.get_source_port() : 0, word_count_);
  const uint64_t* destination_port =
      destination_.port.find_row(has_ports ? view.get_destination_port() : 0, word_count_);
  for (size_t word = 0; word < word_count_; ++word) {
    const uint64_t matches = protocol[word] & source[word] & destination[word] & source_port[word] &
                             destination_port[word] &
                             (is_route_control ? route_control_bits_[word] : UINT64_MAX);
    if (matches != 0) {
      return word * 64 + std::countr_zero(matches);
    }
  }
  return kNoRule;
}

}  // namespace zinnia
