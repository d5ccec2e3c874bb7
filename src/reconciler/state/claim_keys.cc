#include "reconciler/state/claim_keys.h"

#include <fmt/format.h>

namespace zinnia::reconciler {
namespace {

// See localize_spec().
constexpr std::string_view kGatewayPlaceholder = "{gateway}";

// Working directories and bind mounts change only the directory of a socket.
std::string_view get_file_name(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name == "." || name == ".." ? "" : name;
}

std::string make_file_key(std::string_view name) { return fmt::format("file {}", name); }

// For a file name that continues with the name of its gateway.
std::string make_file_prefix_key(std::string_view prefix) {
  return fmt::format("file-prefix {}", prefix);
}

std::string make_tap_key(const std::string& name) { return "tap " + name; }

std::string make_tcp_key(Address address) { return fmt::format("tcp {}", address.get_port()); }

std::string make_vni_key(const VxlanConfig& config) {
  return fmt::format("vni {} {}", config.vni, config.remote.get_ip());
}

std::string make_remote_key(Address address) { return fmt::format("remote {}", address.get_ip()); }

std::string make_ip_key(Address address, bool is_floating) {
  return fmt::format("ip {} {}", address.get_ip(), is_floating);
}

// Stands for all gateways of `site` in place of a gateway's name.
std::string format_site(const std::string& site) { return "site/" + site; }

// `ip` is nullopt for any address other than the wildcard.
std::string make_udp_key(const std::string& gateway, Address address, std::optional<uint32_t> ip) {
  return fmt::format("udp {} {} {}", gateway, address.get_port(), ip ? std::to_string(*ip) : "any");
}

std::vector<std::string> list_vxlan_index_keys(const VxlanConfig& config,
                                               const std::vector<std::string>& gateways) {
  std::vector<std::string> keys{make_vni_key(config), make_remote_key(config.remote),
                                make_ip_key(config.local, !config.floating_interface.empty())};
  if (config.is_anycast) {
    keys.back() = make_anycast_key(config.local.get_ip());
  }
  for (const std::string& gateway : gateways) {
    keys.push_back(make_udp_key(gateway, config.local, config.local.get_ip()));
    if (config.local.get_ip() != 0) {
      keys.push_back(make_udp_key(gateway, config.local, std::nullopt));
    }
  }
  return keys;
}

std::vector<std::string> list_vxlan_lookup_keys(
    const VxlanConfig& config, const proto::Hello& gateway,
    std::span<const proto::Hello* const> namespace_peers) {
  std::vector<std::string> keys{make_vni_key(config), make_ip_key(config.local, true),
                                make_ip_key(config.remote, true)};
  if (!config.floating_interface.empty()) {
    keys.push_back(make_remote_key(config.local));
  }
  if (!config.floating_interface.empty() || config.is_anycast) {
    keys.push_back(make_ip_key(config.local, false));
  }
  keys.push_back(make_anycast_key(config.local.get_ip()));
  const auto add_udp_keys = [&](const proto::Hello& holder, std::optional<uint32_t> ip) {
    keys.push_back(make_udp_key(holder.name(), config.local, ip));
    keys.push_back(make_udp_key(format_site(holder.site()), config.local, ip));
  };
  const std::optional<uint32_t> overlapping_ip =
      config.local.get_ip() == 0 ? std::nullopt : std::optional<uint32_t>(0);
  // The attachments of one process share the socket of an equal address.
  add_udp_keys(gateway, overlapping_ip);
  for (const proto::Hello* peer : namespace_peers) {
    add_udp_keys(*peer, overlapping_ip);
    add_udp_keys(*peer, config.local.get_ip());
  }
  return keys;
}

std::vector<std::string> list_index_keys(const proto::AttachmentSpec& spec,
                                         const std::vector<std::string>& gateways) {
  if (spec.has_tap()) {
    return {make_tap_key(spec.tap().name())};
  }
  if (spec.has_vxlan()) {
    const absl::StatusOr<VxlanConfig> config = parse_vxlan_config(spec);
    return config.ok() ? list_vxlan_index_keys(*config, gateways) : std::vector<std::string>();
  }
  if (const std::string& listen = spec.stream().listen(); listen.starts_with("unix:")) {
    const std::string_view name = get_file_name(listen);
    const size_t offset = is_movable(spec) ? name.find(kGatewayPlaceholder) : std::string::npos;
    return {offset == std::string::npos ? make_file_key(name)
                                        : make_file_prefix_key(name.substr(0, offset))};
  }
  const absl::StatusOr<Address> address = parse_address(spec.stream().listen());
  // Port zero stands for an address that contains kGatewayPlaceholder.
  return {make_tcp_key(address.value_or(Address()))};
}

}  // namespace

std::string make_anycast_key(uint32_t anycast_ip) { return fmt::format("anycast {}", anycast_ip); }

std::string make_announcement_key(uint32_t anycast_ip, std::string_view incarnation) {
  return fmt::format("announcement {} {}", anycast_ip, incarnation);
}

std::vector<std::string> list_claim_index_keys(const proto::AttachmentUpdate& update) {
  std::vector<std::string> keys = list_claim_index_keys(update.spec());
  for (const proto::EndpointGroup::Member& lane : update.lanes().members()) {
    if (lane.may_announce()) {
      keys.push_back(make_announcement_key(get_anycast_ip(update.spec()), lane.incarnation()));
    }
  }
  return keys;
}

std::vector<std::string> list_claim_index_keys(const proto::AttachmentSpec& spec) {
  return list_index_keys(spec, spec.site().empty() ? list_named_gateways(spec)
                                                   : std::vector{format_site(spec.site())});
}

std::vector<std::string> list_claim_index_keys(const proto::AttachmentStatus& status,
                                               const std::string& gateway) {
  std::vector<std::string> keys = list_index_keys(status.spec(), {gateway});
  if (!status.real_socket_path().empty()) {
    keys.push_back(make_file_key(get_file_name(status.real_socket_path())));
  }
  return keys;
}

std::vector<std::string> list_claim_lookup_keys(
    const AttachmentClaim& claim, const proto::Hello& gateway,
    std::span<const proto::Hello* const> namespace_peers) {
  if (claim.vxlan) {
    return list_vxlan_lookup_keys(*claim.vxlan, gateway, namespace_peers);
  }
  if (!claim.stream) {
    return {make_tap_key(claim.tap_name)};
  }
  if (claim.stream->unix_path.empty()) {
    return {make_tcp_key(claim.stream->tcp_address), make_tcp_key(Address())};
  }
  const std::string_view name = get_file_name(claim.stream->unix_path);
  std::vector<std::string> keys{make_file_key(name)};
  for (size_t size = 0; size < name.size(); ++size) {
    keys.push_back(make_file_prefix_key(name.substr(0, size)));
  }
  return keys;
}

}  // namespace zinnia::reconciler
