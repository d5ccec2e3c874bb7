#include "gateway/port/underlay/hairpin_path.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include "gateway/port/underlay/netlink.h"
#include "packet/checksum.h"

namespace zinnia {

void HairpinPath::send_datagram(const FileDescriptor& socket, uint16_t source_port,
                                Address destination, Bytes payload) const {
  udphdr udp{};
  udp.source = htons(source_port);
  udp.dest = htons(destination.get_port());
  udp.len = htons(sizeof(udp) + payload.size());
  iphdr ip{};
  ip.version = IPVERSION;
  ip.ihl = sizeof(ip) / sizeof(uint32_t);
  ip.tot_len = htons(sizeof(ip) + sizeof(udp) + payload.size());
  ip.frag_off = htons(IP_DF);
  ip.ttl = IPDEFTTL;
  ip.protocol = IPPROTO_UDP;
  ip.saddr = htonl(own_ip);
  ip.daddr = htonl(destination.get_ip());
  ByteVector packet;
  append_object(packet, ip);
  Checksum checksum;
  checksum.add_bytes(packet);
  store(&packet[offsetof(iphdr, check)], checksum.get_result());
  append_object(packet, udp);
  append_bytes(packet, payload);
  sockaddr_ll router{.sll_family = AF_PACKET,
                     .sll_protocol = htons(ETH_P_IP),
                     .sll_ifindex = interface_index,
                     .sll_halen = ETH_ALEN};
  std::ranges::copy(link_address, router.sll_addr);
  sendto(socket.get_value(), packet.data(), packet.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&router), sizeof(router));
}

std::vector<HairpinPath> list_hairpin_paths(const NextHopState& next_hop, Address remote) {
  std::vector<HairpinPath> paths;
  for (const NextHop& hop : next_hop.hops) {
    NetlinkAttributes selectors;
    append_object(selectors[RTA_OIF], hop.interface_index);
    const auto route = hop.is_router && hop.link_address.size() == ETH_ALEN
                           ? find_route(open_netlink().get(), remote.get_ip(), 0, 0, selectors)
                           : std::nullopt;
    if (const uint32_t own_ip = route ? ntohl(route->get_integer(RTA_PREFSRC)) : 0; own_ip != 0) {
      paths.push_back({hop.interface_index, hop.link_address, own_ip, hop.mtu});
    }
  }
  return paths;
}

}  // namespace zinnia
