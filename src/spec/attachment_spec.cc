#include "spec/attachment_spec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "function/router/router_settings.h"
#include "packet/packet_view.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxVni = (1 << 24) - 1;
constexpr uint32_t kMinMtu = 576;
constexpr size_t kMaxInterfaceNameLength = 15;

using Route = RoutingConfig::Route;

absl::Status make_error(std::string_view path, const std::string& cause) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", path, cause));
}

uint32_t get_mtu(const proto::VxlanAttachment& spec) {
  return spec.mtu() == 0 ? kDefaultVxlanMtu : spec.mtu();
}

// Parses A.B.C.D or A.B.C.D:PORT.
absl::StatusOr<Address> parse_vxlan_address(std::string_view path, const std::string& text) {
  absl::StatusOr<Address> address = parse_address(
      text.find(':') == std::string::npos ? fmt::format("{}:{}", text, kDefaultVxlanPort) : text);
  if (!address.ok() || address->get_port() == 0 || address->get_ip() >> 28 >= 0xe) {
    return make_error(path,
                      fmt::format("expected a unicast A.B.C.D or A.B.C.D:PORT, got {:?}", text));
  }
  return address;
}

absl::StatusOr<IpPrefix> parse_unicast_address(const std::string& text) {
  absl::StatusOr<IpPrefix> address = parse_ip_prefix(text);
  if (!address.ok() || text.find('/') != std::string::npos || address->first == 0 ||
      (address->is_ipv6 ? (address->first >> 120) == 0xff : (address->first >> 28) >= 0xe)) {
    return absl::InvalidArgumentError(fmt::format("{:?} is not a unicast IP address", text));
  }
  return address;
}

// Parses ADDRESS/LENGTH.
absl::StatusOr<Route> parse_connected_route(const std::string& text) {
  const size_t slash = text.find('/');
  const absl::StatusOr<IpPrefix> host = parse_unicast_address(text.substr(0, slash));
  const absl::StatusOr<InterfaceAddress> address = parse_interface_address(text);
  if (host.ok() && address.ok() && slash != std::string::npos) {
    return Route{address->prefix, host->first};
  }
  return absl::InvalidArgumentError(fmt::format(
      "expected a unicast ADDRESS/LENGTH such as 10.0.0.1/24 or fd00::1/64, got {:?}", text));
}

// Parses ADDRESS, which is a default route, or PREFIX via ADDRESS.
absl::StatusOr<Route> parse_next_hop(const std::string& text, const std::vector<Route>& addresses) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ', absl::SkipEmpty());
  if (words.size() != 1 && (words.size() != 3 || words[1] != "via")) {
    return absl::InvalidArgumentError(
        fmt::format("expected ADDRESS or PREFIX via ADDRESS, got {:?}", text));
  }
  const absl::StatusOr<IpPrefix> address = parse_unicast_address(words.back());
  if (!address.ok()) {
    return address.status();
  }
  const char* default_prefix = address->is_ipv6 ? "::/0" : "0.0.0.0/0";
  const auto prefix = parse_ip_prefix(words.size() == 3 ? words[0] : default_prefix);
  if (!prefix.ok()) {
    return prefix.status();
  }
  if (prefix->is_ipv6 != address->is_ipv6) {
    return absl::InvalidArgumentError(fmt::format("{:?} mixes IPv4 and IPv6", text));
  }
  const bool is_link_local = address->is_ipv6 && (address->first >> 118) == 0x3fa;
  if (std::ranges::none_of(addresses, [&](const Route& own) {
        return own.prefix.is_ipv6 == address->is_ipv6 && own.address != address->first &&
               (is_link_local ||
                (own.prefix.first <= address->first && address->first <= own.prefix.last));
      })) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not another host in a subnet of `addresses`", words.back()));
  }
  return Route{*prefix, address->first};
}

absl::StatusOr<MacAddress> parse_mac_address(const std::string& text) {
  MacAddress address{};
  bool is_valid = text.size() == 3 * address.size() - 1;
  for (size_t index = 0; is_valid && index < text.size(); ++index) {
    is_valid = index % 3 == 2 ? text[index] == ':' : absl::ascii_isxdigit(text[index]);
  }
  if (is_valid) {
    std::ranges::copy(absl::HexStringToBytes(absl::StrReplaceAll(text, {{":", ""}})),
                      address.begin());
  }
  if (address == MacAddress{} || (address[0] & 1) != 0) {
    return make_error(
        "mac_address",
        fmt::format("expected a unicast address such as 02:00:00:00:00:01, got {:?}", text));
  }
  return address;
}

template <typename Value, typename Parser>
absl::Status parse_list(std::string_view path,
                        const google::protobuf::RepeatedPtrField<std::string>& texts,
                        Parser parse_item, std::vector<Value>& values) {
  if (texts.size() > kMaxRoutingListSize) {
    return make_error(path, fmt::format("{} items is above the maximum of {}", texts.size(),
                                        kMaxRoutingListSize));
  }
  for (const std::string& text : texts) {
    const absl::StatusOr<Value> value = parse_item(text);
    if (!value.ok()) {
      return make_error(fmt::format("{}[{}]", path, values.size()),
                        std::string(value.status().message()));
    }
    values.push_back(*value);
  }
  return absl::OkStatus();
}

bool is_interface_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxInterfaceNameLength && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
                  character == '.';
         });
}

bool is_loopback(Address address) { return address.get_ip() >> 24 == 127; }

// Whether two sockets cannot be bound to `first` and `second` at once.
bool do_addresses_overlap(Address first, Address second) {
  return first.get_port() == second.get_port() &&
         (first == second || first.get_ip() == 0 || second.get_ip() == 0);
}

std::optional<std::string> find_vxlan_conflict(const VxlanConfig& config, const VxlanConfig& other,
                                               std::string_view owner, ClaimScope scope) {
  const bool shares_namespace = scope >= ClaimScope::kNetworkNamespace;
  const auto is_same_host = [&](Address first, Address second) {
    return first.get_ip() == second.get_ip() && (shares_namespace || !is_loopback(first));
  };
  // The source port of a VXLAN packet is arbitrary, so only the remote IP address identifies it.
  if (config.vni == other.vni && is_same_host(config.remote, other.remote)) {
    return fmt::format("vxlan.vni: {} already uses VNI {} with remote {}", owner, other.vni,
                       format_address(other.remote));
  }
  if (is_same_host(config.local, other.local) &&
      !(config.floating_interface.empty() && other.floating_interface.empty())) {
    return fmt::format(
        "vxlan.listen: {} already listens on {}, and a floating address belongs to one attachment",
        owner, format_address(other.local));
  }
  if (is_same_host(config.local, other.local) &&
      (config.is_anycast != other.is_anycast ||
       (config.is_anycast && config.local != other.local))) {
    return fmt::format(
        "vxlan.listen: {} already listens on {}, and the attachments of an anycast address all "
        "need `all_active` and one port",
        owner, format_address(other.local));
  }
  // Two attachments may be the ends of one tunnel.
  const auto sends_to = [](const VxlanConfig& sender, const VxlanConfig& receiver) {
    return sender.vni == receiver.vni && sender.remote == receiver.local;
  };
  if (shares_namespace && !(sends_to(config, other) && sends_to(other, config))) {
    if (!config.floating_interface.empty() && is_same_host(config.local, other.remote)) {
      return fmt::format("vxlan.listen: {} already uses the remote endpoint {}", owner,
                         format_address(other.remote));
    }
    if (!other.floating_interface.empty() && is_same_host(config.remote, other.local)) {
      return fmt::format("vxlan.remote: {} already has the floating address {}, for another tunnel",
                         owner, format_address(other.local));
    }
  }
  // The attachments of one process can share a socket.
  if (shares_namespace && (scope != ClaimScope::kProcess || config.local != other.local) &&
      do_addresses_overlap(config.local, other.local)) {
    return fmt::format("vxlan.listen: {} already listens on the overlapping address {}", owner,
                       format_address(other.local));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_conflict(const AttachmentClaim& claim,
                                         const AttachmentClaim& existing, std::string_view owner,
                                         ClaimScope scope) {
  const bool shares_namespace = scope >= ClaimScope::kNetworkNamespace;
  if (claim.stream && existing.stream && claim.stream->unix_path == existing.stream->unix_path) {
    const std::string& path = existing.stream->unix_path;
    const Address address = existing.stream->tcp_address;
    if (path.empty() ? shares_namespace && do_addresses_overlap(claim.stream->tcp_address, address)
                     : scope >= ClaimScope::kMachine) {
      return fmt::format("stream.listen: {} already listens on \"{}\"", owner,
                         path.empty() ? format_address(address) : "unix:" + path);
    }
  }
  if (shares_namespace && !claim.tap_name.empty() && claim.tap_name == existing.tap_name) {
    return fmt::format("tap.name: {} already uses TAP device {}", owner, claim.tap_name);
  }
  return claim.vxlan && existing.vxlan
             ? find_vxlan_conflict(*claim.vxlan, *existing.vxlan, owner, scope)
             : std::nullopt;
}

std::vector<std::string> list_named_gateways(const proto::AttachmentSpec& spec) {
  if (is_movable(spec)) {
    return {spec.gateways().begin(), spec.gateways().end()};
  }
  return {spec.gateway()};
}

proto::AttachmentSpec localize_spec(proto::AttachmentSpec spec, const std::string& gateway) {
  spec.set_gateway(gateway);
  if (is_movable(spec) && spec.has_stream()) {
    absl::StrReplaceAll({{"{gateway}", gateway}}, spec.mutable_stream()->mutable_listen());
  }
  return spec;
}

absl::StatusOr<VxlanConfig> parse_vxlan_config(const proto::VxlanAttachment& spec) {
  const auto local =
      parse_vxlan_address("vxlan.listen", spec.listen().empty() ? "0.0.0.0" : spec.listen());
  const auto remote = parse_vxlan_address("vxlan.remote", spec.remote());
  if (!local.ok() || !remote.ok()) {
    return local.ok() ? remote.status() : local.status();
  }
  if (remote->get_ip() == 0) {
    return make_error("vxlan.remote", "0.0.0.0 is not the address of a remote endpoint");
  }
  if (spec.vni() == 0 || spec.vni() > kMaxVni) {
    return make_error("vxlan.vni", fmt::format("expected 1 to {}, got {}", kMaxVni, spec.vni()));
  }
  const uint32_t mtu = get_mtu(spec);
  if (mtu < kMinMtu || mtu > kMaxMtu) {
    return make_error("vxlan.mtu", fmt::format("expected {} to {}, got {}", kMinMtu, kMaxMtu, mtu));
  }
  if (!spec.floating_interface().empty()) {
    if (!is_interface_name(spec.floating_interface()) || spec.floating_interface() == "lo") {
      return make_error(
          "vxlan.floating_interface",
          fmt::format("expected the name of a network interface other than lo, got {:?}",
                      spec.floating_interface()));
    }
    if (local->get_ip() == 0 || is_loopback(*local)) {
      return make_error("vxlan.listen", fmt::format("expected the floating address, got {}",
                                                    format_address(*local)));
    }
  }
  return VxlanConfig{*local, *remote, spec.vni(), mtu, spec.floating_interface()};
}

absl::StatusOr<VxlanConfig> parse_vxlan_config(const proto::AttachmentSpec& spec) {
  absl::StatusOr<VxlanConfig> config = parse_vxlan_config(spec.vxlan());
  if (!config.ok() || !spec.all_active()) {
    return config;
  }
  if (!config->floating_interface.empty()) {
    return make_error(
        "vxlan.floating_interface",
        "omit it with `all_active`; each gateway creates the interface of its anycast addresses");
  }
  if (config->local.get_ip() == 0 || is_loopback(config->local) ||
      config->local.get_ip() == config->remote.get_ip()) {
    return make_error("vxlan.listen",
                      fmt::format("expected the anycast address of the gateway group, got {}",
                                  format_address(config->local)));
  }
  config->is_anycast = true;
  return config;
}

uint32_t get_anycast_ip(const proto::AttachmentSpec& spec) {
  return spec.all_active() && spec.has_vxlan()
             ? parse_vxlan_address("vxlan.listen", spec.vxlan().listen())
                   .value_or(Address())
                   .get_ip()
             : 0;
}

absl::StatusOr<std::vector<IpPrefix>> parse_stream_peers(const proto::StreamAttachment& spec) {
  if (spec.listen().starts_with("unix:") && !spec.peers().empty()) {
    return make_error("stream.peers",
                      "only a TCP socket has peers; file modes protect a Unix socket");
  }
  const auto parse_peer = [](const std::string& text) -> absl::StatusOr<IpPrefix> {
    absl::StatusOr<IpPrefix> prefix = parse_ip_prefix(text);
    if (prefix.ok() && prefix->is_ipv6) {
      return absl::InvalidArgumentError(fmt::format("expected an IPv4 prefix, got {:?}", text));
    }
    return prefix;
  };
  std::vector<IpPrefix> peers;
  if (absl::Status status = parse_list("stream.peers", spec.peers(), parse_peer, peers);
      !status.ok()) {
    return status;
  }
  return peers;
}

absl::Status require_stream_peers(const proto::StreamAttachment& spec) {
  const absl::StatusOr<ListenAddress> address = parse_listen_address(spec.listen());
  if (!address.ok() || !address->unix_path.empty() || !spec.peers().empty() ||
      is_loopback(address->tcp_address)) {
    return absl::OkStatus();
  }
  return make_error("stream.peers",
                    fmt::format("required, because any host that connects to {} first would get "
                                "the tenant's traffic; list the tenant's addresses",
                                spec.listen()));
}

absl::StatusOr<RoutingConfig> parse_routing_config(const proto::AttachmentSpec& spec,
                                                   uint64_t attachment_id) {
  RoutingConfig config;
  if (spec.addresses().empty() && (!spec.next_hops().empty() || !spec.proxy_prefixes().empty() ||
                                   !spec.mac_address().empty() || spec.mtu() != 0)) {
    return make_error("addresses",
                      "next_hops, proxy_prefixes, mac_address and mtu need an address");
  }
  absl::Status status =
      parse_list("addresses", spec.addresses(), parse_connected_route, config.addresses);
  status.Update(parse_list(
      "next_hops", spec.next_hops(),
      [&](const std::string& text) { return parse_next_hop(text, config.addresses); },
      config.next_hops));
  status.Update(
      parse_list("proxy_prefixes", spec.proxy_prefixes(), parse_ip_prefix, config.proxy_prefixes));
  if (!status.ok()) {
    return status;
  }
  config.mtu = spec.mtu() == 0 && spec.has_vxlan() ? get_mtu(spec.vxlan()) : spec.mtu();
  const bool has_ipv6 =
      std::ranges::any_of(config.addresses, [](const Route& own) { return own.prefix.is_ipv6; });
  const uint32_t min_mtu = has_ipv6 ? kMinIpv6Mtu : kMinMtu;
  if (config.mtu != 0 && (config.mtu < min_mtu || config.mtu > kMaxMtu)) {
    return make_error(spec.mtu() == 0 ? "vxlan.mtu" : "mtu",
                      fmt::format("expected {} to {}, got {}", min_mtu, kMaxMtu, config.mtu));
  }
  if (spec.mac_address().empty()) {
    // Locally administered. The multiplier is odd, so distinct IDs under 2^40 differ.
    const uint64_t bits = (attachment_id ^ (attachment_id >> 40 << 24)) * 0x9e3779b97f4a7c15;
    config.mac_address[0] = 0x02;
    std::ranges::copy(view_object(bits).first(5), config.mac_address.begin() + 1);
    return config;
  }
  const absl::StatusOr<MacAddress> mac_address = parse_mac_address(spec.mac_address());
  if (!mac_address.ok()) {
    return mac_address.status();
  }
  config.mac_address = *mac_address;
  return config;
}

absl::StatusOr<AttachmentClaim> parse_claim(const proto::AttachmentSpec& spec) {
  if (spec.has_tap()) {
    if (!is_interface_name(spec.tap().name())) {
      return make_error("tap.name",
                        fmt::format("expected 1 to {} letters, digits, -, _ and ., got {:?}",
                                    kMaxInterfaceNameLength, spec.tap().name()));
    }
    return AttachmentClaim{.tap_name = spec.tap().name()};
  }
  if (spec.has_vxlan()) {
    const absl::StatusOr<VxlanConfig> config = parse_vxlan_config(spec);
    if (!config.ok()) {
      return config.status();
    }
    return AttachmentClaim{.vxlan = *config};
  }
  const absl::StatusOr<ListenAddress> address = parse_listen_address(spec.stream().listen());
  if (!address.ok()) {
    return make_error("stream.listen", std::string(address.status().message()));
  }
  if (const auto peers = parse_stream_peers(spec.stream()); !peers.ok()) {
    return peers.status();
  }
  if (spec.stream().memif() && address->unix_path.empty()) {
    return make_error("stream.memif", fmt::format("needs a Unix socket, but stream.listen is {:?}",
                                                  spec.stream().listen()));
  }
  return AttachmentClaim{.stream = *address};
}

std::optional<std::string> GatewayClaims::add_claim(const AttachmentClaim& claim,
                                                    std::string owner) {
  for (const auto& [existing, existing_owner] : claims_) {
    if (auto conflict = find_conflict(claim, existing, existing_owner, ClaimScope::kProcess)) {
      return conflict;
    }
  }
  claims_.emplace_back(claim, std::move(owner));
  return std::nullopt;
}

std::optional<ClaimConflict> add_named_claims(std::map<std::string, GatewayClaims>& claims,
                                              const proto::AttachmentSpec& spec,
                                              const std::string& owner) {
  for (const std::string& gateway : list_named_gateways(spec)) {
    const absl::StatusOr<AttachmentClaim> claim = parse_claim(localize_spec(spec, gateway));
    if (!claim.ok()) {
      return ClaimConflict{gateway, std::string(claim.status().message())};
    }
    if (auto conflict = claims[gateway].add_claim(*claim, owner)) {
      return ClaimConflict{gateway, *std::move(conflict)};
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
