#include "function/nat/nat_settings.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "function/common/settings.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

constexpr int kMaxPrefixCount = 1024;
constexpr int kMaxStaticMappingCount = 4096;
// Every packet is compared with each exemption.
constexpr int kMaxExemptionCount = 64;
constexpr uint32_t kMaxLogRecordCount = 1 << 24;

struct Ipv4Range {
  uint32_t first;
  uint32_t last;
};

absl::StatusOr<Ipv4Range> parse_ipv4_prefix(std::string_view text) {
  const absl::StatusOr<IpPrefix> prefix = parse_ip_prefix(text);
  if (!prefix.ok()) {
    return prefix.status();
  }
  if (prefix->is_ipv6) {
    return absl::InvalidArgumentError(
        fmt::format("\"{}\" is IPv6, but the NAT translates IPv4 only", text));
  }
  return Ipv4Range{static_cast<uint32_t>(prefix->first), static_cast<uint32_t>(prefix->last)};
}

bool is_unicast(uint32_t address) {
  return is_unicast_address(NatEndpoint(address, 0, 0).get_address_bytes());
}

std::optional<NatEndpoint> parse_endpoint(const std::string& text, uint8_t protocol) {
  const size_t colon = text.rfind(':');
  const absl::StatusOr<Ipv4Range> range = parse_ipv4_prefix(text.substr(0, colon));
  uint32_t port = 0;
  if (colon == std::string::npos || !range.ok() || range->first != range->last ||
      !is_unicast(range->first) || !absl::SimpleAtoi(text.substr(colon + 1), &port) || port == 0 ||
      port > 65535) {
    return std::nullopt;
  }
  return NatEndpoint(range->first, port, protocol);
}

FunctionError make_error(std::string path, const absl::Status& status) {
  return {std::move(path), std::string(status.message())};
}

std::optional<FunctionError> check_sizes(const proto::NatSpec& spec) {
  for (const auto& [field, count, limit] :
       {std::tuple<const char*, int64_t, int64_t>("pool", spec.pool_size(), kMaxPrefixCount),
        {"static_mappings", spec.static_mappings_size(), kMaxStaticMappingCount},
        {"exemptions", spec.exemptions_size(), kMaxExemptionCount},
        {"log_records", spec.log_records(), kMaxLogRecordCount}}) {
    if (count > limit) {
      return FunctionError{
          fmt::format("nat.{}", field),
          fmt::format("{} has {} entries, but the limit is {}", field, count, limit)};
    }
  }
  for (const auto& [field, is_set, value] :
       {std::tuple<const char*, bool, uint32_t>(
            "ports_per_subscriber", spec.has_ports_per_subscriber(), spec.ports_per_subscriber()),
        {"sessions_per_subscriber", spec.has_sessions_per_subscriber(),
         spec.sessions_per_subscriber()},
        {"log_records", spec.has_log_records(), spec.log_records()}}) {
    if (is_set && value == 0) {
      return FunctionError{
          fmt::format("nat.{}", field),
          fmt::format("{} is 0, but must be at least 1; omit it for the default", field)};
    }
  }
  return std::nullopt;
}

std::optional<FunctionError> parse_pool(const proto::NatSpec& spec, NatSettings& settings) {
  if (spec.pool().empty()) {
    return FunctionError{"nat", "pool is empty: expected outside addresses such as 203.0.113.0/28"};
  }
  for (int index = 0; index < spec.pool_size(); ++index) {
    const std::string path = fmt::format("nat.pool[{}]", index);
    const std::string& text = spec.pool(index);
    const absl::StatusOr<Ipv4Range> range = parse_ipv4_prefix(text);
    if (!range.ok()) {
      return make_error(path, range.status());
    }
    if (range->last - range->first >=
        AddressPool::kMaxAddressCount - settings.pool.get_address_count()) {
      return FunctionError{path, fmt::format("with {}, the pool exceeds the limit of {} addresses",
                                             text, AddressPool::kMaxAddressCount)};
    }
    if (!is_unicast(range->first) || !is_unicast(range->last)) {
      return FunctionError{path, fmt::format("{} has addresses that are not unicast", text)};
    }
    if (!settings.pool.add_range(range->first, range->last)) {
      return FunctionError{path, fmt::format("{} overlaps an earlier entry of the pool", text)};
    }
  }
  settings.own_addresses = settings.pool;
  if (spec.has_ports()) {
    const absl::StatusOr<PortRange> ports = parse_port_range(spec.ports());
    if (!ports.ok()) {
      return make_error("nat.ports", ports.status());
    }
    if (ports->first == 0) {
      return FunctionError{"nat.ports", "ports includes 0, which is not a usable port"};
    }
    settings.ports = *ports;
  }
  const uint32_t port_count = settings.ports.last - settings.ports.first + 1;
  settings.recovery_port_count =
      spec.has_recovery_ports() ? spec.recovery_ports() : (port_count + 6) / 8;
  if (settings.recovery_port_count >= port_count) {
    return FunctionError{"nat.recovery_ports",
                         fmt::format("{} must be below the number of ports, which is {}",
                                     settings.recovery_port_count, port_count)};
  }
  return std::nullopt;
}

std::optional<FunctionError> parse_static_mapping(const proto::NatStaticMapping& mapping,
                                                  const std::string& path, NatSettings& settings) {
  if (mapping.protocol() != "tcp" && mapping.protocol() != "udp") {
    return FunctionError{path + ".protocol",
                         fmt::format("invalid protocol \"{}\": expected tcp or udp",
                                     absl::CHexEscape(mapping.protocol()))};
  }
  const uint8_t protocol = mapping.protocol() == "tcp" ? kProtocolTcp : kProtocolUdp;
  const std::optional<NatEndpoint> inside = parse_endpoint(mapping.inside(), protocol);
  const std::optional<NatEndpoint> outside = parse_endpoint(mapping.outside(), protocol);
  if (!inside || !outside) {
    return FunctionError{
        path + (inside ? ".outside" : ".inside"),
        fmt::format("invalid endpoint \"{}\": expected a unicast IPv4 address and a port from 1 to "
                    "65535, such as 10.0.0.5:80",
                    absl::CHexEscape(inside ? mapping.outside() : mapping.inside()))};
  }
  if (!settings.static_mappings.add_mapping(*inside, *outside)) {
    return FunctionError{
        path, fmt::format("an earlier {} mapping has inside {} or outside {}", mapping.protocol(),
                          mapping.inside(), mapping.outside())};
  }
  settings.own_addresses.add_range(outside->get_address(), outside->get_address());
  return std::nullopt;
}

std::optional<FunctionError> parse_exemption(const proto::NatExemption& spec,
                                             const std::string& path, NatSettings& settings) {
  NatSettings::Exemption& exemption = settings.exemptions.emplace_back();
  if (!spec.has_destination() && !spec.has_ports()) {
    return FunctionError{path, "the exemption has neither destination nor ports"};
  }
  if (spec.has_destination()) {
    const absl::StatusOr<Ipv4Range> range = parse_ipv4_prefix(spec.destination());
    if (!range.ok()) {
      return make_error(path + ".destination", range.status());
    }
    exemption.first_address = range->first;
    exemption.last_address = range->last;
  }
  if (spec.has_ports()) {
    const absl::StatusOr<PortRange> ports = parse_port_range(spec.ports());
    if (!ports.ok()) {
      return make_error(path + ".ports", ports.status());
    }
    exemption.ports = *ports;
  }
  return std::nullopt;
}

// See NatSettings::get_allocatable_ports().
std::optional<PortRange> select_ports(PortRange ports, uint32_t reserved_count,
                                      uint32_t loss_count) {
  uint32_t first = ports.first;
  for (uint32_t index = 0; index < loss_count; ++index) {
    if (reserved_count == 0) {
      return std::nullopt;
    }
    first = ports.last - reserved_count + 1;
    reserved_count /= 8;
  }
  return PortRange{static_cast<uint16_t>(first),
                   static_cast<uint16_t>(ports.last - reserved_count)};
}

}  // namespace

bool AddressPool::add_range(uint32_t first, uint32_t last) {
  const auto next = std::ranges::lower_bound(ranges_, first, {}, &Range::last);
  if (next != ranges_.end() && next->first <= last) {
    return false;
  }
  ranges_.insert(next, {first, last, 0});
  address_count_ = 0;
  for (Range& range : ranges_) {
    range.first_index = address_count_;
    address_count_ += range.last - range.first + 1;
  }
  return true;
}

uint32_t AddressPool::get_address(uint32_t index) const {
  const Range& range = *(std::ranges::upper_bound(ranges_, index, {}, &Range::first_index) - 1);
  return range.first + (index - range.first_index);
}

bool AddressPool::overlaps_pool(const AddressPool& other) const {
  return std::ranges::any_of(other.ranges_, [&](const Range& range) {
    const auto next = std::ranges::lower_bound(ranges_, range.first, {}, &Range::last);
    return next != ranges_.end() && next->first <= range.last;
  });
}

google::protobuf::RepeatedField<uint32_t> AddressPool::list_bounds() const {
  google::protobuf::RepeatedField<uint32_t> bounds;
  for (const Range& range : ranges_) {
    bounds.Add(range.first);
    bounds.Add(range.last);
  }
  return bounds;
}

PortBitmap make_port_bitmap(PortRange ports) {
  PortBitmap bits;
  for (int word = 0; word < int{kWordsPerBlock}; ++word) {
    // The bits of the word's ports that are below `port`.
    const auto make_mask_below = [&](int port) {
      const int count = std::clamp(port - (ports.first & -int{kPortsPerBlock}) - word * 64, 0, 64);
      return count == 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
    };
    bits[word] = make_mask_below(ports.last + 1) & ~make_mask_below(ports.first);
  }
  return bits;
}

bool AddressPool::search_ranges(uint32_t address) const {
  return std::ranges::lower_bound(ranges_, address, {}, &Range::last)->first <= address;
}

bool StaticMappings::add_mapping(NatEndpoint inside, NatEndpoint outside) {
  if (translations_[0].contains(inside) || translations_[1].contains(outside)) {
    return false;
  }
  outside_addresses_.insert(outside.get_address());
  translations_[0][inside] = outside;
  translations_[1][outside] = inside;
  ports_.set(inside.get_port()).set(outside.get_port());
  const uint32_t position = outside.get_port() % kPortsPerBlock;
  reserved_ports_[get_block_key(outside)][position / 64] |= uint64_t{1} << (position % 64);
  return true;
}

PortBitmap StaticMappings::get_reserved_ports(NatEndpoint block_key) const {
  const auto found = reserved_ports_.find(block_key);
  return found == reserved_ports_.end() ? PortBitmap{} : found->second;
}

std::optional<NatEndpoint> StaticMappings::find_translation(Side side, NatEndpoint endpoint) const {
  if (!uses_port(endpoint.get_port())) {
    return std::nullopt;
  }
  const auto& translations = translations_[static_cast<size_t>(side)];
  const auto found = translations.find(endpoint.replace_vlan_id(0));
  return found == translations.end() ? std::nullopt : std::optional(found->second);
}

bool NatSettings::is_exempt(NatEndpoint remote) const {
  const bool has_port =
      remote.get_protocol() == kProtocolTcp || remote.get_protocol() == kProtocolUdp;
  return std::ranges::any_of(exemptions, [&](const Exemption& exemption) {
    return exemption.first_address <= remote.get_address() &&
           remote.get_address() <= exemption.last_address &&
           (!exemption.ports || (has_port && exemption.ports->first <= remote.get_port() &&
                                 remote.get_port() <= exemption.ports->last));
  });
}

Duration NatSettings::get_recovery_period(uint8_t protocol) const {
  if (protocol == kProtocolTcp) {
    return std::max({tcp_opening_timeout, tcp_established_timeout, tcp_closing_timeout}) +
           port_hold;
  }
  return (protocol == kProtocolUdp ? udp_timeout : icmp_timeout) + port_hold;
}

std::optional<PortRange> NatSettings::get_allocatable_ports(uint32_t loss_count) const {
  if (!reserves_recovery_ports || recovery_port_count == 0) {
    return ports;
  }
  return select_ports(ports, recovery_port_count, loss_count);
}

ConnectionFilter::Settings NatSettings::make_filter_settings() const {
  // The filter refuses unsolicited packets. Validating the segments of a flow is a firewall's job.
  return {.has_midstream_pickup = true,
          .has_liberal_window = true,
          .tcp_opening_timeout = tcp_opening_timeout,
          .tcp_established_timeout = tcp_established_timeout,
          .tcp_closing_timeout = tcp_closing_timeout,
          .tcp_reset_timeout = tcp_closing_timeout,
          .udp_timeout = udp_timeout,
          .udp_stream_timeout = udp_timeout,
          .icmp_timeout = icmp_timeout,
          .other_timeout = udp_timeout};
}

std::optional<FunctionError> parse_nat_settings(const proto::NatSpec& spec, NatSettings& settings) {
  std::optional<FunctionError> error = check_sizes(spec);
  if (!error) {
    error = parse_pool(spec, settings);
  }
  for (int index = 0; !error && index < spec.static_mappings_size(); ++index) {
    error = parse_static_mapping(spec.static_mappings(index),
                                 fmt::format("nat.static_mappings[{}]", index), settings);
  }
  for (int index = 0; !error && index < spec.exemptions_size(); ++index) {
    error =
        parse_exemption(spec.exemptions(index), fmt::format("nat.exemptions[{}]", index), settings);
  }
  if (!error && !proto::NatSpec::Filtering_IsValid(spec.filtering())) {
    error = {"nat.filtering",
             fmt::format("unknown filtering {}", static_cast<int>(spec.filtering()))};
  }
  const auto override_default = [](auto& setting, auto value) {
    setting = value == 0 ? setting : value;
  };
  override_default(settings.filtering, spec.filtering());
  override_default(settings.ports_per_subscriber, spec.ports_per_subscriber());
  override_default(settings.sessions_per_subscriber, spec.sessions_per_subscriber());
  override_default(settings.log_record_count, spec.log_records());
  if (spec.has_max_held_ports()) {
    settings.max_held_port_count = spec.max_held_ports();
  }
  settings.passes_non_ipv4 = spec.pass_non_ipv4();
  settings.separates_vlans = spec.separate_vlans();

  // The defaults are those of RFC 4787, 5382, 5508 and 6888.
  const proto::NatTimeouts& timeouts = spec.timeouts();
  settings.tcp_opening_timeout = get_timeout(timeouts.tcp_opening_s(), 240s);
  settings.tcp_established_timeout = get_timeout(timeouts.tcp_established_s(), 7440s);
  settings.tcp_closing_timeout = get_timeout(timeouts.tcp_closing_s(), 240s);
  settings.udp_timeout = get_timeout(timeouts.udp_s(), 300s);
  settings.icmp_timeout = get_timeout(timeouts.icmp_s(), 60s);
  settings.port_hold = timeouts.has_port_hold_s() ? convert_timeout(timeouts.port_hold_s()) : 120s;
  settings.unsolicited_syn_timeout =
      timeouts.has_unsolicited_syn_s() ? convert_timeout(timeouts.unsolicited_syn_s()) : 6s;
  return error;
}

}  // namespace zinnia
