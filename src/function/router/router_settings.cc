#include "function/router/router_settings.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <string>
#include <tuple>
#include <vector>

#include "base/suggestion.h"
#include "function/router/route_table.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// The minimum link MTUs of IPv4 (RFC 791) and IPv6 (RFC 8200).
constexpr uint32_t kMinIpv4Mtu = 68;

// Collects the routes of a RouterSpec and keeps the first error.
class RouteParser {
 public:
  explicit RouteParser(const proto::RouterSpec& spec) : spec_(spec) {
    if (spec.ports().empty() || spec.ports_size() > kMaxRouterPortCount) {
      add_error("ports", fmt::format("the router has {} ports, but needs from 1 to {}",
                                     spec.ports_size(), kMaxRouterPortCount));
    }
    if (const int count = count_route_prefixes(spec); count > kMaxRoutePrefixCount) {
      add_error("routes",
                fmt::format("{} prefixes exceed the limit of {}", count, kMaxRoutePrefixCount));
    }
    for (int index = 0; index < spec.ports_size() && !error_; ++index) {
      parse_port(index);
    }
    for (int index = 0; index < spec.routes_size() && !error_; ++index) {
      parse_route(index);
    }
  }

  const std::optional<FunctionError>& get_error() const { return error_; }
  std::vector<PrefixRoute> take_routes() { return std::move(routes_); }

 private:
  void add_error(std::string_view path, std::string_view message) {
    if (!error_) {
      error_ = FunctionError{fmt::format("router.{}", path), std::string(message)};
    }
  }

  // Returns the error message, or an empty string.
  std::string add_route(std::string_view text, const IpPrefix& prefix, RouteTarget target) {
    const auto [first, is_new] =
        targets_.emplace(std::tuple(prefix.is_ipv6, prefix.first, prefix.last), target);
    if (first->second != target) {
      return fmt::format("the prefix of \"{}\" already has a different route", text);
    }
    const uint32_t mtu = target == kUnreachableTarget ? 0 : spec_.ports(target).mtu();
    if (prefix.is_ipv6 && mtu != 0 && mtu < kMinIpv6Mtu) {
      return fmt::format("IPv6 needs an MTU of at least {}, but port \"{}\" has {}", kMinIpv6Mtu,
                         port_names_[target], mtu);
    }
    if (is_new) {
      routes_.push_back({prefix, target});
    }
    return "";
  }

  void parse_port(int index) {
    const proto::RouterPort& port = spec_.ports(index);
    const std::string path = fmt::format("ports[{}]", index);
    if (std::ranges::find(port_names_, port.name()) != port_names_.end()) {
      add_error(path + ".name", fmt::format("two ports are named \"{}\"", port.name()));
    }
    port_names_.push_back(port.name());
    if (port.has_mtu() && (port.mtu() < kMinIpv4Mtu || port.mtu() > kMaxMtu)) {
      add_error(path + ".mtu", fmt::format("mtu is {}, but must be from {} to {}", port.mtu(),
                                           kMinIpv4Mtu, kMaxMtu));
    }
    if (port.addresses_size() > kMaxPortAddressCount) {
      add_error(path + ".addresses", fmt::format("{} addresses exceed the limit of {}",
                                                 port.addresses_size(), kMaxPortAddressCount));
    }
    for (int item = 0; item < port.addresses_size() && !error_; ++item) {
      const std::string item_path = fmt::format("{}.addresses[{}]", path, item);
      const std::string& text = port.addresses(item);
      const absl::StatusOr<InterfaceAddress> address = parse_interface_address(text);
      if (!address.ok()) {
        add_error(item_path, std::string(address.status().message()));
      } else if (!is_unicast_address(address->bytes)) {
        add_error(item_path, fmt::format("\"{}\" is not a unicast address", text));
      } else {
        routes_.push_back({address->get_host_prefix(), kLocalTarget});
        // Several ports may share an address that has no subnet.
        const bool has_subnet = address->prefix.first != address->prefix.last;
        if (const auto message = has_subnet ? add_route(text, address->prefix, index) : "";
            !message.empty()) {
          add_error(item_path, message);
        }
      }
    }
  }

  void parse_route(int index) {
    const proto::Route& route = spec_.routes(index);
    const auto add_route_error = [&](std::string_view field, std::string_view message) {
      add_error(fmt::format("routes[{}]{}", index, field), message);
    };
    const auto port = std::ranges::find(port_names_, route.port());
    if (route.unreachable() == !route.port().empty()) {
      add_route_error("", "a route needs either a port or \"unreachable: true\"");
    } else if (!route.unreachable() && port == port_names_.end()) {
      add_route_error(".port", fmt::format("the router has no port \"{}\"; {}", route.port(),
                                           suggest_name(route.port(), port_names_)));
    } else if (route.prefixes().empty()) {
      add_route_error("", "a route needs at least one prefix, such as 0.0.0.0/0");
    }
    const RouteTarget target =
        route.unreachable() ? kUnreachableTarget : port - port_names_.begin();
    for (int item = 0; item < route.prefixes_size() && !error_; ++item) {
      const absl::StatusOr<IpPrefix> prefix = parse_ip_prefix(route.prefixes(item));
      const std::string message = prefix.ok() ? add_route(route.prefixes(item), *prefix, target)
                                              : std::string(prefix.status().message());
      if (!message.empty()) {
        add_route_error(fmt::format(".prefixes[{}]", item), message);
      }
    }
  }

  const proto::RouterSpec& spec_;
  std::optional<FunctionError> error_;
  std::vector<std::string> port_names_;
  std::vector<PrefixRoute> routes_;
  absl::flat_hash_map<std::tuple<bool, absl::uint128, absl::uint128>, RouteTarget> targets_;
};

}  // namespace

std::optional<FunctionError> validate_router(const proto::RouterSpec& spec) {
  return RouteParser(spec).get_error();
}

int count_route_prefixes(const proto::RouterSpec& spec) {
  int count = 0;
  for (const proto::Route& route : spec.routes()) {
    count += route.prefixes_size();
  }
  return count;
}

void compile_routes(proto::VSwitchConfig& config) {
  if (const proto::RouterSpec* router = find_router(config)) {
    *config.mutable_route_table() = compile_route_table(RouteParser(*router).take_routes());
    config.mutable_functions()->rbegin()->mutable_router()->clear_routes();
  }
}

}  // namespace zinnia
