#include "switch/port/hairpin_probe.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <array>

#include "base/clock.h"
#include "packet/checksum.h"
#include "switch/poller.h"
#include "switch/port/netlink.h"

namespace zinnia {
namespace {

constexpr Duration kReplyTimeout = 50ms;
constexpr int kCopyCount = 3;
// The first source port that RFC 7348 recommends.
constexpr uint16_t kSourcePort = 49152;
// Without the VNI flag, no VXLAN endpoint accepts the zeros behind these headers.
constexpr size_t kSmallSize = 64;

struct Headers {
  iphdr ip;
  udphdr udp;
};

struct Request {
  auto operator<=>(const Request&) const = default;

  int interface_index = 0;
  ByteVector link_address;
  // In network order.
  uint32_t own_ip = 0;
  uint16_t port = 0;
  size_t full_size = 0;
};

ByteVector build_packet(const Request& request, size_t size) {
  Headers headers{};
  headers.ip.version = IPVERSION;
  headers.ip.ihl = sizeof(iphdr) / sizeof(uint32_t);
  headers.ip.tot_len = htons(size);
  headers.ip.frag_off = htons(IP_DF);
  headers.ip.ttl = IPDEFTTL;
  headers.ip.protocol = IPPROTO_UDP;
  headers.ip.saddr = headers.ip.daddr = request.own_ip;
  headers.udp.source = htons(kSourcePort);
  headers.udp.dest = htons(request.port);
  headers.udp.len = htons(size - sizeof(iphdr));
  ByteVector packet;
  append_object(packet, headers);
  packet.resize(size, 0);
  Checksum checksum;
  checksum.add_bytes(Bytes(packet).first(sizeof(iphdr)));
  store(&packet[offsetof(iphdr, check)], checksum.get_result());
  return packet;
}

// The socket receives the headers of the packets from `own_ip` that are for this machine.
FileDescriptor open_socket(uint32_t own_ip) {
  auto instructions = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(iphdr, saddr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(own_ip), 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(Headers, udp)),
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, uint32_t{kSourcePort} << 16, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, sizeof(Headers)), BPF_STMT(BPF_RET | BPF_K, 0)});
  const sock_fprog program{instructions.size(), instructions.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int value = descriptor.get_value();
  return setsockopt(value, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0 &&
                 bind(value, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0
             ? std::move(descriptor)
             : FileDescriptor();
}

std::optional<EchoReply> run_request(const Request& request) {
  const FileDescriptor descriptor = open_socket(request.own_ip);
  if (!descriptor.is_open()) {
    return std::nullopt;
  }
  sockaddr_ll router{.sll_family = AF_PACKET,
                     .sll_protocol = htons(ETH_P_IP),
                     .sll_ifindex = request.interface_index,
                     .sll_halen = ETH_ALEN};
  std::ranges::copy(request.link_address, router.sll_addr);
  for (int copy = 0; copy < kCopyCount; ++copy) {
    for (const size_t size : {request.full_size, kSmallSize}) {
      const ByteVector packet = build_packet(request, size);
      sendto(descriptor.get_value(), packet.data(), size, 0,
             reinterpret_cast<const sockaddr*>(&router), sizeof(router));
    }
  }
  EchoReply reply = EchoReply::kNone;
  const Time deadline = read_clock() + kReplyTimeout;
  // After a pause of this thread, the replies that wait in the socket still count.
  for (int late_count = 0; reply != EchoReply::kFullSize && late_count <= 2 * kCopyCount;) {
    const Duration timeout = std::max(deadline - read_clock(), Duration{});
    late_count += timeout == Duration{} ? 1 : 0;
    wait_until_readable(descriptor, timeout);
    if (Headers headers{}; read(descriptor.get_value(), &headers, sizeof(headers)) > 0 &&
                           headers.ip.daddr == request.own_ip && headers.ip.ttl < IPDEFTTL &&
                           headers.udp.dest == htons(request.port)) {
      reply =
          ntohs(headers.ip.tot_len) == request.full_size ? EchoReply::kFullSize : EchoReply::kSmall;
    }
  }
  return reply;
}

// The attachments of a gateway share their routers, and an unanswered request blocks.
std::optional<EchoReply> get_cached_reply(const Request& request, Duration max_age) {
  thread_local std::map<Request, std::pair<Time, std::optional<EchoReply>>> results;
  const Time now = read_clock();
  std::erase_if(results, [&](const auto& entry) { return entry.second.first < now - max_age; });
  if (!results.contains(request)) {
    results[request] = {now, run_request(request)};
  }
  return results[request].second;
}

// In network order. Zero if the machine has none.
uint32_t find_source_address(Address remote, int interface_index) {
  NetlinkAttributes selectors;
  append_object(selectors[RTA_OIF], interface_index);
  const auto route = find_route(open_netlink().get(), remote.get_ip(), 0, 0, std::move(selectors));
  return route.has_value() ? route->get_integer(RTA_PREFSRC) : 0;
}

}  // namespace

std::optional<EchoReply> probe_hairpins(const NextHopState& next_hop, Address remote, uint16_t port,
                                        size_t full_size, Duration max_age) {
  if (!next_hop.proof_time.has_value()) {
    return EchoReply::kNone;
  }
  std::optional<EchoReply> least_reply;
  for (const NextHop& hop : next_hop.hops) {
    const uint32_t own_ip = hop.is_router && hop.link_address.size() == ETH_ALEN
                                ? find_source_address(remote, hop.interface_index)
                                : 0;
    const Request request{hop.interface_index, hop.link_address, own_ip, port,
                          std::max(std::min<size_t>(full_size, hop.mtu), kSmallSize)};
    if (const auto reply = own_ip != 0 ? get_cached_reply(request, max_age) : std::nullopt) {
      least_reply = std::min(least_reply.value_or(*reply), *reply);
    }
  }
  return least_reply;
}

}  // namespace zinnia
