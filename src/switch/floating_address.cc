#include "switch/floating_address.h"

#include <fmt/format.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/if_ether.h>
#include <netlink/route/addr.h>
#include <netlink/route/link.h>

#include <fstream>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

// A paused predecessor answers ARP requests until its address expires.
constexpr Duration kAnnouncementTime = 2 * kAddressLifetime;
constexpr int kLoopbackIndex = 1;

template <typename Object>
using NetlinkPointer = std::unique_ptr<Object, void (*)(Object*)>;

NetlinkPointer<nl_addr> build_address(uint32_t ip_address) {
  const uint32_t encoded = htonl(ip_address);
  return {nl_addr_build(AF_INET, &encoded, sizeof(encoded)), nl_addr_put};
}

// Returns zero or a negative libnl error.
int set_address(nl_sock* netlink, int interface_index, uint32_t ip_address, bool is_present) {
  const NetlinkPointer<rtnl_addr> address(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(address.get(), interface_index);
  rtnl_addr_set_local(address.get(), build_address(ip_address).get());
  if (interface_index == kLoopbackIndex) {
    // With a peer, a routing daemon sees no connected route for the address itself. The peers
    // differ, because the kernel removes the addresses of one subnet together.
    rtnl_addr_set_peer(
        address.get(),
        build_address(IN_LOOPBACKNET << IN_CLASSA_NSHIFT | (ip_address & IN_CLASSA_HOST)).get());
  }
  // Neither scope lets the kernel choose the address as the source of a routed packet.
  rtnl_addr_set_scope(address.get(),
                      interface_index == kLoopbackIndex ? RT_SCOPE_HOST : RT_SCOPE_LINK);
  if (!is_present) {
    const int error = rtnl_addr_delete(netlink, address.get(), 0);
    return error == -NLE_NOADDR ? 0 : error;
  }
  rtnl_addr_set_valid_lifetime(address.get(), kAddressLifetime / 1s);
  rtnl_addr_set_preferred_lifetime(address.get(), kAddressLifetime / 1s);
  return rtnl_addr_add(netlink, address.get(), NLM_F_REPLACE);
}

// With the kernel's defaults, ARP messages of a draining gateway would attract the address again.
absl::Status check_arp_settings(const std::string& interface) {
  for (const auto& [name, expected] : {std::pair{"arp_ignore", 1}, {"arp_announce", 2}}) {
    int effective = 0;
    for (const std::string& scope : {std::string("all"), interface}) {
      int value = 0;
      std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, name)) >> value;
      effective = std::max(effective, value);
    }
    if (effective != expected) {
      return absl::FailedPreconditionError(
          fmt::format("a floating address needs the sysctl net.ipv4.conf.{}.{}={}, but it is {}",
                      interface, name, expected, effective));
    }
  }
  return absl::OkStatus();
}

// Closing a packet socket waits for an RCU grace period, so the process keeps one.
const absl::StatusOr<FileDescriptor>& get_packet_socket() {
  static const auto descriptor = []() -> absl::StatusOr<FileDescriptor> {
    FileDescriptor opened(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!opened.is_open()) {
      return make_errno_status("gratuitous ARP needs CAP_NET_RAW");
    }
    return opened;
  }();
  return descriptor;
}

// Like the underlay, the socket may drop it.
void send_gratuitous_arp(rtnl_link* link, uint32_t ip_address) {
  ether_arp request{.ea_hdr = {htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, sizeof(ip_address),
                               htons(ARPOP_REQUEST)}};
  std::memcpy(request.arp_sha, nl_addr_get_binary_addr(rtnl_link_get_addr(link)), ETH_ALEN);
  store_be32(request.arp_spa, ip_address);
  store_be32(request.arp_tpa, ip_address);
  const sockaddr_ll destination{.sll_family = AF_PACKET,
                                .sll_protocol = htons(ETH_P_ARP),
                                .sll_ifindex = rtnl_link_get_ifindex(link),
                                .sll_halen = ETH_ALEN,
                                .sll_addr = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
  sendto(get_packet_socket()->get_value(), &request, sizeof(request), 0,
         reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
}

// Blocks.
absl::Status apply_mode(const VxlanConfig& config, PortMode mode, bool should_announce) {
  const std::string& interface = config.floating_interface;
  const auto make_error = [&](int error) {
    return absl::UnavailableError(fmt::format("cannot change the addresses of interface {}: {}",
                                              interface, nl_geterror(error)));
  };
  const NetlinkPointer<nl_sock> netlink(nl_socket_alloc(), nl_socket_free);
  rtnl_link* found = nullptr;
  int error = nl_connect(netlink.get(), NETLINK_ROUTE);
  error = error < 0 ? error : rtnl_link_get_kernel(netlink.get(), 0, interface.c_str(), &found);
  if (error < 0) {
    return make_error(error);
  }
  const NetlinkPointer<rtnl_link> link(found, rtnl_link_put);
  const bool uses_arp =
      rtnl_link_get_arptype(found) == ARPHRD_ETHER && (rtnl_link_get_flags(found) & IFF_NOARP) == 0;
  const uint32_t ip_address = config.local.get_ip();
  error = set_address(netlink.get(), kLoopbackIndex, ip_address, mode != PortMode::kStandby);
  error = error < 0 ? error
                    : set_address(netlink.get(), rtnl_link_get_ifindex(found), ip_address,
                                  mode != PortMode::kStandby && mode != PortMode::kDraining);
  if (error < 0) {
    return make_error(error);
  }
  if (!uses_arp || !get_packet_socket().ok()) {
    return uses_arp ? get_packet_socket().status() : absl::OkStatus();
  }
  if (should_announce) {
    send_gratuitous_arp(found, ip_address);
  }
  return mode == PortMode::kStandby ? check_arp_settings(interface) : absl::OkStatus();
}

}  // namespace

FloatingAddress::FloatingAddress(const VxlanConfig& config, AttachmentContext& context,
                                 const AttachmentHandlers& handlers, bool is_inherited)
    : config_(config), context_(context), handlers_(handlers) {
  if (is_inherited) {
    status_ = absl::OkStatus();
    return;
  }
  // Checks the privileges, and removes what a crashed process has left.
  set_mode(PortMode::kStandby);
}

bool FloatingAddress::is_local() const { return read_clock() < expiry_; }

void FloatingAddress::set_mode(PortMode mode) {
  const Time now = read_clock();
  if (std::exchange(mode_, mode) != mode || !is_local()) {
    announcement_end_ = now + kAnnouncementTime;
  }
  const bool should_announce =
      (mode == PortMode::kAttracting || mode == PortMode::kActive) && now < announcement_end_;
  const Time expiry =
      mode == PortMode::kStandby ? Time::min() : now + kAddressLifetime - kAddressRefreshInterval;
  ++pending_count_;
  context_.get_setup_thread().post_task([config = config_, mode, should_announce, expiry,
                                         &tasks = context_.tasks, handle = std::weak_ptr(handle_)] {
    tasks.post_task([handle, expiry, status = apply_mode(config, mode, should_announce)] {
      if (const auto address = handle.lock()) {
        (*address)->handle_result(status, expiry);
      }
    });
  });
}

void FloatingAddress::handle_result(const absl::Status& status, Time expiry) {
  --pending_count_;
  expiry_ = status.ok() ? expiry : Time::min();
  if (std::exchange(status_, status) != status) {
    handlers_.on_status_changed();
  }
  handlers_.on_egress_resumed();
}

}  // namespace zinnia
