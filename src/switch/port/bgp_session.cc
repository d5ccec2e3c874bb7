#include "switch/port/bgp_session.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <fstream>
#include <limits>
#include <map>
#include <string>

#include "switch/port/route_lookup.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// The kernel walks all TCP connections for each read, and every floating address asks.
constexpr Duration kResultLifetime = 100ms;

// Each has the remote addresses of its sessions. All are written as in /proc/net/tcp6, or in
// /proc/net/tcp for IPv4.
using LocalAddresses = std::map<std::string, std::set<std::string>>;

void add_local_addresses(const char* path, LocalAddresses& addresses) {
  // Port 179 and TCP_ESTABLISHED.
  constexpr std::string_view kPortSuffix = ":00B3";
  constexpr std::string_view kEstablished = "01";
  constexpr std::string_view kMappedIpv4Prefix = "0000000000000000FFFF0000";
  const auto extract_address = [&](std::string end) {
    end.erase(end.find(':'));
    return end.substr(end.starts_with(kMappedIpv4Prefix) ? kMappedIpv4Prefix.size() : 0);
  };
  std::ifstream table(path);
  for (std::string index, local, remote, state; table >> index >> local >> remote >> state;
       table.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (state == kEstablished && (local.ends_with(kPortSuffix) || remote.ends_with(kPortSuffix))) {
      addresses[extract_address(local)].insert(extract_address(remote));
    }
  }
}

const LocalAddresses& read_local_addresses() {
  thread_local Time expiry = Time::min();
  thread_local LocalAddresses addresses;
  if (read_clock() >= expiry) {
    addresses.clear();
    add_local_addresses("/proc/net/tcp", addresses);
    add_local_addresses("/proc/net/tcp6", addresses);
    expiry = read_clock() + kResultLifetime;
  }
  return addresses;
}

// Returns a key of LocalAddresses, or an empty string for another family.
std::string format_local_address(const sockaddr* address) {
  if (address->sa_family == AF_INET6) {
    const in6_addr& ip = reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr;
    return fmt::format("{:08X}", fmt::join(ip.s6_addr32, ""));
  }
  return address->sa_family == AF_INET
             ? fmt::format("{:08X}", reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr)
             : "";
}

// A default route names no uplink, because that of a management network may have replaced it.
void add_peer_interfaces(const std::string& local_address, const std::set<std::string>& peers,
                         std::set<int>& indexes) {
  const auto parse_address = [](const std::string& text) {
    return ntohl(std::stoul(text, nullptr, 16));
  };
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  for (const std::string& peer : peers) {
    const auto route = find_route(netlink.get(), parse_address(peer), RTM_F_FIB_MATCH,
                                  parse_address(local_address));
    if (route.has_value() && route->header.rtm_type == RTN_UNICAST &&
        route->header.rtm_dst_len != 0) {
      for (const NetlinkMessage<rtmsg>& hop : expand_next_hops(*route)) {
        indexes.insert(hop.get_integer(RTA_OIF));
      }
    }
  }
}

}  // namespace

bool has_bgp_session() { return !read_local_addresses().empty(); }

BgpInterfaces list_bgp_interfaces() {
  // getifaddrs() dumps all links, so its result is kept, but for less than kUnderlayTimeout.
  constexpr Duration kInterfaceLifetime = 500ms;
  thread_local Time expiry = Time::min();
  thread_local LocalAddresses examined_addresses;
  thread_local BgpInterfaces interfaces;
  const LocalAddresses& addresses = read_local_addresses();
  ifaddrs* entries = nullptr;
  if ((addresses == examined_addresses && (addresses.empty() || read_clock() < expiry)) ||
      getifaddrs(&entries) != 0) {
    return interfaces;
  }
  examined_addresses = addresses;
  expiry = read_clock() + kInterfaceLifetime;
  interfaces = {};
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const auto sessions = entry->ifa_addr != nullptr
                              ? addresses.find(format_local_address(entry->ifa_addr))
                              : addresses.end();
    if (sessions == addresses.end()) {
      continue;
    }
    if ((entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) == 0) {
      interfaces.direct.insert(static_cast<int>(if_nametoindex(entry->ifa_name)));
    } else if (entry->ifa_addr->sa_family == AF_INET) {
      add_peer_interfaces(sessions->first, sessions->second, interfaces.routed);
    }
  }
  freeifaddrs(entries);
  return interfaces;
}

}  // namespace zinnia
