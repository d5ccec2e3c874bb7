#include "gateway/port/underlay/bgp_session.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <fstream>
#include <limits>
#include <string>

#include "transport/event_loop.h"

namespace zinnia {
namespace {

// The kernel walks all TCP connections for each read, and every floating address asks.
constexpr Duration kResultLifetime = 100ms;

// Each is written as in /proc/net/tcp6, or in /proc/net/tcp for IPv4.
using LocalAddresses = std::set<std::string>;

void add_local_addresses(const char* path, LocalAddresses& addresses) {
  // Port 179 and TCP_ESTABLISHED.
  constexpr std::string_view kPortSuffix = ":00B3";
  constexpr std::string_view kEstablished = "01";
  constexpr std::string_view kMappedIpv4Prefix = "0000000000000000FFFF0000";
  std::ifstream table(path);
  for (std::string index, local, remote, state; table >> index >> local >> remote >> state;
       table.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (state == kEstablished && (local.ends_with(kPortSuffix) || remote.ends_with(kPortSuffix))) {
      local.erase(local.find(':'));
      addresses.insert(
          local.substr(local.starts_with(kMappedIpv4Prefix) ? kMappedIpv4Prefix.size() : 0));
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

// Returns an element of LocalAddresses, or an empty string for another family.
std::string format_local_address(const sockaddr* address) {
  if (address->sa_family == AF_INET6) {
    const in6_addr& ip = reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr;
    return fmt::format("{:08X}", fmt::join(ip.s6_addr32, ""));
  }
  return address->sa_family == AF_INET
             ? fmt::format("{:08X}", reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr)
             : "";
}

}  // namespace

bool has_bgp_session() { return !read_local_addresses().empty(); }

std::set<int> list_bgp_interfaces() {
  // getifaddrs() dumps all links, so its result is kept, but for less than kUnderlayTimeout.
  constexpr Duration kInterfaceLifetime = 500ms;
  thread_local Time expiry = Time::min();
  thread_local LocalAddresses examined_addresses;
  thread_local std::set<int> indexes;
  const LocalAddresses& addresses = read_local_addresses();
  ifaddrs* entries = nullptr;
  if ((addresses == examined_addresses && (addresses.empty() || read_clock() < expiry)) ||
      getifaddrs(&entries) != 0) {
    return indexes;
  }
  examined_addresses = addresses;
  expiry = read_clock() + kInterfaceLifetime;
  indexes.clear();
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && (entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) == 0 &&
        addresses.contains(format_local_address(entry->ifa_addr))) {
      indexes.insert(static_cast<int>(if_nametoindex(entry->ifa_name)));
    }
  }
  freeifaddrs(entries);
  return indexes;
}

}  // namespace zinnia
