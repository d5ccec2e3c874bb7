#include "function/firewall/classifier.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace zinnia {
namespace {

// Prefixes, port ranges and interval boundaries per build step.
constexpr size_t kBuildStepBudget = 256;

bool matches_endpoint(std::span<const IpPrefix> prefixes, std::span<const PortRange> ranges,
                      bool is_ipv6, absl::uint128 address, uint16_t port) {
  const auto contains_port = [&](PortRange range) {
    return range.first <= port && port <= range.last;
  };
  const auto contains_address = [&](const IpPrefix& prefix) {
    return prefix.is_ipv6 == is_ipv6 && prefix.first <= address && address <= prefix.last;
  };
  return (ranges.empty() || std::ranges::any_of(ranges, contains_port)) &&
         (prefixes.empty() || std::ranges::any_of(prefixes, contains_address));
}

uint16_t combine_side_and_protocol(Side side, uint8_t protocol) {
  return static_cast<int>(side) << 8 | protocol;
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
bool Classifier::Field<Value>::build_rows(size_t word_count, size_t& budget) {
  if (interval_starts_.empty()) {
    interval_starts_.push_back(0);
    rows_.reserve((boundaries_.size() + 1) * word_count);
    rows_.resize(word_count);
    depths_.resize(word_count * 64);
    for (const uint32_t rule_index : std::exchange(wildcard_rules_, {})) {
      rows_[rule_index / 64] |= uint64_t{1} << (rule_index % 64);
    }
  }
  for (; !boundaries_.empty(); boundaries_.pop(), --budget) {
    if (budget == 0) {
      return false;
    }
    const Boundary& boundary = boundaries_.top();
    if (boundary.value != interval_starts_.back()) {
      interval_starts_.push_back(boundary.value);
      rows_.resize(rows_.size() + word_count);
      uint64_t* const row = &rows_[rows_.size() - word_count];
      std::copy_n(row - word_count, word_count, row);
    }
    const uint64_t bit = uint64_t{1} << (boundary.rule_index % 64);
    uint64_t& word = rows_[rows_.size() - word_count + boundary.rule_index / 64];
    depths_[boundary.rule_index] += boundary.depth_change;
    word = depths_[boundary.rule_index] > 0 ? word | bit : word & ~bit;
  }
  boundaries_ = {};
  depths_ = std::vector<int32_t>();
  return true;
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
    : rules_(std::move(rules)), word_count_((rules_.size() + 63) / 64) {}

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
  source_.add_rule(index, rule.sources, rule.source_ports);
  destination_.add_rule(index, rule.destinations, rule.destination_ports);
}

void Classifier::run_build_step() {
  size_t budget = kBuildStepBudget;
  for (; added_rule_count_ < rules_.size(); ++added_rule_count_) {
    if (budget == 0) {
      return;
    }
    add_rule(added_rule_count_);
    const Rule& rule = rules_[added_rule_count_];
    budget -= std::min(budget, 2 + rule.sources.size() + rule.destinations.size() +
                                   rule.source_ports.size() + rule.destination_ports.size());
  }
  const auto build_endpoint = [&](EndpointFields& fields) {
    return fields.ipv4_address.build_rows(word_count_, budget) &&
           fields.ipv6_address.build_rows(word_count_, budget) &&
           fields.port.build_rows(word_count_, budget);
  };
  is_built_ = side_and_protocol_.build_rows(word_count_, budget) && build_endpoint(source_) &&
              build_endpoint(destination_);
}

[[gnu::noinline]] std::optional<size_t> Classifier::scan_rules(const PacketView& view,
                                                               Side side) const {
  const bool is_ipv6 = view.get_network_protocol() == NetworkProtocol::kIpv6;
  const auto load_address = [&](const uint8_t* address) {
    return is_ipv6 ? load_be128(address) : absl::uint128(load_be32(address));
  };
  const absl::uint128 source = load_address(view.get_source_address());
  const absl::uint128 destination = load_address(view.get_destination_address());
  const uint16_t source_port = view.has_ports() ? view.get_source_port() : 0;
  const uint16_t destination_port = view.has_ports() ? view.get_destination_port() : 0;
  const auto match = std::ranges::find_if(rules_, [&](const Rule& rule) {
    return rule.side.value_or(side) == side &&
           matches_endpoint(rule.destinations, rule.destination_ports, is_ipv6, destination,
                            destination_port) &&
           matches_endpoint(rule.sources, rule.source_ports, is_ipv6, source, source_port) &&
           (rule.protocols.empty() || std::ranges::count(rule.protocols, view.get_protocol()) != 0);
  });
  return match == rules_.end() ? std::nullopt : std::optional<size_t>(match - rules_.begin());
}

std::optional<size_t> Classifier::find_rule(const PacketView& view, Side side) const {
  if (!is_built_) {
    return scan_rules(view, side);
  }
  const auto find_address_row = [&](const EndpointFields& fields, const uint8_t* address) {
    return view.get_network_protocol() == NetworkProtocol::kIpv4
               ? fields.ipv4_address.find_row(load_be32(address), word_count_)
               : fields.ipv6_address.find_row(load_be128(address), word_count_);
  };
  const bool has_ports = view.has_ports();
  const uint64_t* protocol = side_and_protocol_.find_row(
      combine_side_and_protocol(side, view.get_protocol()), word_count_);
  // The other fields cannot exclude a first candidate that has no conditions on them.
  if (word_count_ > 0 && (protocol[0] & -protocol[0] & unconditional_bits_) != 0) {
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
                             destination_port[word];
    if (matches != 0) {
      return word * 64 + std::countr_zero(matches);
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
