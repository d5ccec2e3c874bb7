#include "gateway/port/underlay/ingress_probe.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <array>

#include "gateway/port/underlay/route_lookup.h"
#include "gateway/protocol/vxlan.h"
#include "io/file_descriptor.h"

namespace zinnia {
namespace {

// The first source port that RFC 7348 recommends. With the VXLAN port, connection tracking would
// accept the probe as a reply to EchoProbe's datagram.
constexpr uint16_t kIngressProbeSourcePort = 49152;

struct ProbePacket {
  iphdr ip;
  udphdr udp;
  std::array<uint8_t, kVxlanHeaderSize> vxlan;
};

}  // namespace

bool send_ingress_probe(const VxlanConfig& config) {
  const auto routes =
      list_output_routes(open_netlink().get(), config.remote, config.local.get_ip());
  if (routes.empty()) {
    return false;
  }
  // The kernel sets the IP length and checksum.
  ProbePacket packet{};
  packet.ip.version = IPVERSION;
  packet.ip.ihl = sizeof(iphdr) / sizeof(uint32_t);
  packet.ip.protocol = IPPROTO_UDP;
  packet.ip.saddr = htonl(config.remote.get_ip());
  packet.ip.daddr = htonl(config.local.get_ip());
  packet.udp.source = htons(kIngressProbeSourcePort);
  packet.udp.dest = htons(config.local.get_port());
  packet.udp.len = htons(sizeof(packet) - sizeof(iphdr));
  store_be32(&packet.vxlan[sizeof(uint32_t)], config.vni << 8);

  // A raw socket routes by the address of sendto(), not by the header. The route to the all-hosts
  // group loops the packet back on its interface, and transmits no packet whose TTL is zero.
  const FileDescriptor descriptor(
      socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  const ip_mreqn interface{.imr_ifindex = routes[0].get_integer(RTA_OIF)};
  const sockaddr_in group = convert_address(Address::from_parts(INADDR_ALLHOSTS_GROUP, 0));
  return setsockopt(descriptor.get_value(), IPPROTO_IP, IP_MULTICAST_IF, &interface,
                    sizeof(interface)) == 0 &&
         sendto(descriptor.get_value(), &packet, sizeof(packet), 0,
                reinterpret_cast<const sockaddr*>(&group), sizeof(group)) > 0;
}

bool is_ingress_probe(Bytes datagram) {
  return datagram.size() == kVxlanHeaderSize && load_be32(datagram.data()) == 0;
}

}  // namespace zinnia
