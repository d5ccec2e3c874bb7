// Linux looks up no route from an address that the machine lacks, as a standby does. The rules that
// such a source changes are therefore evaluated here, as ip-rule(8) defines them.
#include "gateway/port/underlay/route_lookup.h"

#include <linux/fib_rules.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace zinnia {
namespace {

using Route = NetlinkMessage<rtmsg>;
using Rule = NetlinkMessage<fib_rule_hdr>;

// FRA_DSCP of Linux 6.12.
constexpr int kDscpAttribute = 25;
// Represents the source ports of an attachment.
constexpr uint16_t kEphemeralPort = 49152;

// `prefix` may be null if `length` is zero.
bool contains_address(const void* prefix, unsigned length, uint32_t ip_address) {
  return length == 0 ||
         (load_be32(static_cast<const uint8_t*>(prefix)) ^ ip_address) >> (32 - length) == 0;
}

bool matches_rule(const Rule& rule, Address remote, uint32_t local_ip) {
  const auto matches_selector = [&](const auto& attribute) {
    const auto& [type, value] = attribute;
    switch (type) {
      case FRA_SRC:
        return contains_address(value.data(), rule.header.src_len, local_ip);
      case FRA_DST:
        return contains_address(value.data(), rule.header.dst_len, remote.get_ip());
      case FRA_IIFNAME:
        return value == ByteVector{'l', 'o', 0};
      case FRA_FWMARK:
        return (rule.get_integer(FRA_FWMARK) & rule.get_integer(FRA_FWMASK)) == 0;
      case FRA_IP_PROTO:
        return value[0] == IPPROTO_UDP;
      case FRA_UID_RANGE: {
        const auto range = load<fib_rule_uid_range>(value.data());
        return range.start <= geteuid() && geteuid() <= range.end;
      }
      case FRA_SPORT_RANGE:
      case FRA_DPORT_RANGE: {
        const auto range = load<fib_rule_port_range>(value.data());
        const uint16_t port = type == FRA_DPORT_RANGE ? remote.get_port() : kEphemeralPort;
        return range.start <= port && port <= range.end;
      }
      // The datagrams have none of these.
      case FRA_OIFNAME:
      case FRA_TUN_ID:
      case FRA_L3MDEV:
      case kDscpAttribute:
        return std::ranges::max(value) == 0;
      default:
        return true;
    }
  };
  return (rule.header.tos == 0 && std::ranges::all_of(rule.attributes, matches_selector)) !=
         ((rule.header.flags & FIB_RULE_INVERT) != 0);
}

// Returns the rules that select a table or fail the lookup, in the order of `rules`.
std::vector<const Rule*> select_rules(const std::vector<Rule>& rules, Address remote,
                                      uint32_t local_ip) {
  std::vector<const Rule*> selected;
  uint32_t min_priority = 0;
  for (const Rule& rule : rules) {
    if (static_cast<uint32_t>(rule.get_integer(FRA_PRIORITY)) < min_priority ||
        rule.header.action == FR_ACT_NOP || (rule.header.flags & FIB_RULE_UNRESOLVED) != 0 ||
        !matches_rule(rule, remote, local_ip)) {
      continue;
    }
    if (rule.header.action == FR_ACT_GOTO) {
      min_priority = rule.get_integer(FRA_GOTO);
    } else {
      selected.push_back(&rule);
    }
  }
  return selected;
}

// Returns a copy of `route` for each of its live next hops, with the attributes of that hop.
std::vector<Route> expand_next_hops(const Route& route) {
  if (!route.attributes.contains(RTA_MULTIPATH)) {
    return (route.header.rtm_flags & RTNH_F_DEAD) == 0 ? std::vector{route} : std::vector<Route>();
  }
  std::vector<Route> routes;
  for (Bytes hops = route.attributes.at(RTA_MULTIPATH); !hops.empty();) {
    const auto hop = load<rtnexthop>(hops.data());
    if ((hop.rtnh_flags & RTNH_F_DEAD) == 0) {
      NetlinkAttributes& attributes = routes.emplace_back(route).attributes;
      attributes.merge(parse_attributes(hops.first(hop.rtnh_len).subspan(sizeof(hop))));
      append_object(attributes[RTA_OIF], hop.rtnh_ifindex);
    }
    hops = hops.subspan(hop.rtnh_len);
  }
  return routes;
}

// Returns the next hops of the live route with the longest prefix and the lowest metric.
std::vector<Route> find_route_in_table(int table, uint32_t ip_address) {
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  // Without it, the kernel dumps all tables.
  constexpr int kEnabled = 1;
  setsockopt(nl_socket_get_fd(netlink.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &kEnabled,
             sizeof(kEnabled));
  Route request{{.rtm_family = AF_INET}};
  append_object(request.attributes[RTA_TABLE], table);
  std::vector<Route> best;
  // The routes of one prefix come in the order of their metrics.
  visit_messages(netlink.get(), RTM_GETROUTE, request, [&](nlmsghdr* message) {
    const auto& header = *static_cast<rtmsg*>(nlmsg_data(message));
    const nlattr* prefix = nlmsg_find_attr(message, sizeof(header), RTA_DST);
    if (header.rtm_tos == 0 && (best.empty() || header.rtm_dst_len > best[0].header.rtm_dst_len) &&
        (prefix == nullptr || contains_address(nla_data(prefix), header.rtm_dst_len, ip_address))) {
      if (auto hops = expand_next_hops(parse_netlink_message<rtmsg>(message)); !hops.empty()) {
        best = std::move(hops);
      }
    }
  });
  return best;
}

// Whether the lookup continues after `rule`, although its table has `route`.
bool is_route_suppressed(nl_sock* netlink, const Rule& rule, const Route& route) {
  if (!route.attributes.contains(RTA_OIF)) {
    return route.header.rtm_type == RTN_THROW;
  }
  if (rule.attributes.contains(FRA_SUPPRESS_IFGROUP)) {
    const auto link =
        query_kernel<ifinfomsg>(netlink, RTM_GETLINK, {{.ifi_index = route.get_integer(RTA_OIF)}});
    if (link && link->get_integer(IFLA_GROUP) == rule.get_integer(FRA_SUPPRESS_IFGROUP)) {
      return true;
    }
  }
  // It is -1 by default.
  return route.header.rtm_dst_len <= rule.get_integer(FRA_SUPPRESS_PREFIXLEN);
}

// Like query_route(), but with each next hop that the datagrams may use. A `local_ip` of zero
// stands for an address that the machine lacks.
std::vector<Route> query_next_hops(nl_sock* netlink, Address remote, uint32_t local_ip) {
  const std::optional<Route> route = query_route(netlink, remote, local_ip);
  if (!route.has_value()) {
    return {};
  }
  // By default only the two addresses choose the next hop.
  const auto entry = local_ip != 0 && read_ipv4_setting("fib_multipath_hash_policy") == 0
                         ? std::nullopt
                         : query_route(netlink, remote, local_ip, RTM_F_FIB_MATCH);
  return entry && entry->attributes.contains(RTA_MULTIPATH) ? expand_next_hops(*entry)
                                                            : std::vector{*route};
}

}  // namespace

int read_ipv4_setting(const std::string& path) {
  int value = 0;
  std::ifstream("/proc/sys/net/ipv4/" + path) >> value;
  return value;
}

std::optional<Route> query_route(nl_sock* netlink, Address remote, uint32_t local_ip,
                                 unsigned flags) {
  NetlinkAttributes selectors{{RTA_IP_PROTO, {IPPROTO_UDP}}};
  append_object(selectors[RTA_SPORT], htons(kEphemeralPort));
  append_object(selectors[RTA_DPORT], htons(remote.get_port()));
  return find_route(netlink, remote.get_ip(), flags, local_ip, std::move(selectors));
}

std::vector<Route> list_output_routes(nl_sock* netlink, Address remote, uint32_t local_ip) {
  if (auto routes = query_next_hops(netlink, remote, local_ip); !routes.empty()) {
    return routes;
  }
  std::vector<Rule> all_rules;
  visit_messages(netlink, RTM_GETRULE, Rule{{.family = AF_INET}}, [&](nlmsghdr* message) {
    all_rules.push_back(parse_netlink_message<fib_rule_hdr>(message));
  });
  std::vector<const Rule*> rules = select_rules(all_rules, remote, local_ip);
  const std::vector<const Rule*> sourceless_rules = select_rules(all_rules, remote, 0);
  // The kernel's lookup without a source then evaluates the last rules.
  const bool can_omit_source = std::ranges::includes(rules, sourceless_rules);
  while (can_omit_source && !rules.empty() &&
         std::ranges::binary_search(sourceless_rules, rules.back())) {
    rules.pop_back();
  }
  for (const Rule* rule : rules) {
    if (rule->header.action != FR_ACT_TO_TBL) {
      return {};
    }
    if (auto routes = find_route_in_table(rule->get_integer(FRA_TABLE), remote.get_ip());
        !routes.empty() && !is_route_suppressed(netlink, *rule, routes[0])) {
      return routes[0].attributes.contains(RTA_OIF) ? routes : std::vector<Route>();
    }
  }
  return can_omit_source ? query_next_hops(netlink, remote, 0) : std::vector<Route>();
}

}  // namespace zinnia
