#include "gateway/port/underlay/echo_probe.h"

#include <absl/random/random.h>
#include <netinet/ip_icmp.h>
#include <netinet/udp.h>

#include <array>

#include "base/gateway_timeouts.h"
#include "packet/checksum.h"

namespace zinnia {
namespace {

// Replies count as missing once this many rounds of requests have followed the first.
constexpr int kMinRepetitionCount = 4;
constexpr uint16_t kMinSourcePort = 32768;

FileDescriptor open_raw_socket(int protocol) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  // The socket only sends.
  set_socket_option(descriptor, SOL_SOCKET, SO_RCVBUF, 0);
  // Permits a source address that the machine lacks.
  set_socket_option(descriptor, IPPROTO_IP, IP_TRANSPARENT, 1);
  // As in VxlanSender.
  set_socket_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_INTERFACE);
  return descriptor;
}

// Returns zero or an errno value.
int send_packet(const FileDescriptor& descriptor, uint32_t source_ip, uint32_t remote_ip,
                ByteVector& payload) {
  sockaddr_in remote = convert_address(Address::from_parts(remote_ip, 0));
  iovec data{payload.data(), payload.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  const msghdr message{&remote, sizeof(remote), &data, 1, control.data(), control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
  store(CMSG_DATA(header), in_pktinfo{.ipi_spec_dst = {htonl(source_ip)}});
  return sendmsg(descriptor.get_value(), &message, 0) < 0 ? errno : 0;
}

// Returns zero without a route. Unlike a netlink query, it never blocks.
size_t query_route_mtu(uint32_t source_ip, uint32_t remote_ip) {
  const FileDescriptor socket = open_raw_socket(IPPROTO_ICMP);
  const sockaddr_in source = convert_address(Address::from_parts(source_ip, 0));
  const sockaddr_in remote = convert_address(Address::from_parts(remote_ip, 0));
  const int descriptor = socket.get_value();
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  return bind(descriptor, reinterpret_cast<const sockaddr*>(&source), sizeof(source)) == 0 &&
                 connect(descriptor, reinterpret_cast<const sockaddr*>(&remote), sizeof(remote)) ==
                     0 &&
                 getsockopt(descriptor, IPPROTO_IP, IP_MTU, &mtu, &size) == 0
             ? mtu
             : 0;
}

TracerouteNonce generate_nonce() {
  absl::BitGen generator;
  // The kernel would replace an identification of zero.
  return {absl::Uniform<uint16_t>(generator, 1, UINT16_MAX),
          absl::Uniform<uint16_t>(generator, kMinSourcePort, UINT16_MAX)};
}

}  // namespace

bool is_egress_filtered(Address local, Address remote) {
  // The checksum is wrong, and the VXLAN header is missing, so the remote endpoint discards it.
  udphdr header{};
  header.source = htons(local.get_port());
  header.dest = htons(remote.get_port());
  header.len = htons(sizeof(header));
  ByteVector datagram;
  append_object(datagram, std::array{htonl(local.get_ip()), htonl(remote.get_ip()),
                                     htonl(IPPROTO_UDP << 16 | sizeof(header))});
  append_object(datagram, header);
  Checksum checksum;
  checksum.add_bytes(datagram);
  header.check = checksum.get_result() == 1 ? 2 : 1;
  datagram.clear();
  append_object(datagram, header);
  return send_packet(open_raw_socket(IPPROTO_UDP), local.get_ip(), remote.get_ip(), datagram) ==
         EPERM;
}

EchoProbe::EchoProbe(const VxlanConfig& config, EchoSender sender, AttachmentContext& context)
    : flow_{config.remote.get_ip(), config.local.get_ip(), sender.move_id},
      local_(config.local),
      remote_(config.remote),
      is_target_(sender.is_target),
      monitor_(EchoReplyMonitor::get_instance(context)),
      socket_(open_raw_socket(IPPROTO_ICMP)),
      nonce_(generate_nonce()) {
  monitor_->add_flow(flow_, nonce_, state_);
}

int EchoProbe::send_request(uint32_t source_ip, size_t full_size) {
  ByteVector request;
  append_object(request, icmphdr{.type = ICMP_ECHO});
  append_object(request, EchoPayload{flow_.move_id, flow_.floating_ip, is_target_, full_size != 0});
  if (full_size != 0) {
    request.resize(full_size - sizeof(iphdr), 0);
  }
  Checksum checksum;
  checksum.add_bytes(request);
  store(&request[offsetof(icmphdr, checksum)], checksum.get_result());
  return send_packet(socket_, source_ip, flow_.remote_ip, request);
}

void EchoProbe::send_full_request(size_t full_size) {
  if (send_request(flow_.floating_ip, full_size) == EMSGSIZE) {
    send_request(flow_.floating_ip, query_route_mtu(flow_.floating_ip, flow_.remote_ip));
  }
}

void EchoProbe::send_traceroute_probe(const FileDescriptor& descriptor, uint32_t source_ip) const {
  // The kernel sets the IP length, the checksum and a missing source address.
  TracerouteProbe probe{};
  probe.ip.version = IPVERSION;
  probe.ip.ihl = sizeof(iphdr) / sizeof(uint32_t);
  probe.ip.id = htons(nonce_.identification);
  probe.ip.ttl = 1;
  probe.ip.protocol = IPPROTO_UDP;
  probe.ip.saddr = htonl(source_ip);
  probe.ip.daddr = htonl(flow_.remote_ip);
  probe.udp.source = htons(nonce_.source_port);
  probe.udp.dest = htons(kTraceroutePort);
  probe.udp.len = htons(sizeof(udphdr));
  ByteVector packet;
  append_object(packet, probe);
  send_packet(descriptor, source_ip, flow_.remote_ip, packet);
}

void EchoProbe::send_route_requests() {
  // A router answers with Time Exceeded and the remote endpoint with Port Unreachable, so a filter
  // of pings hides neither.
  const FileDescriptor traceroute_socket = open_raw_socket(IPPROTO_UDP);
  set_socket_option(traceroute_socket, IPPROTO_IP, IP_HDRINCL, 1);
  for (const uint32_t source_ip : {flow_.floating_ip, 0U}) {
    send_request(source_ip, 0);
    send_traceroute_probe(traceroute_socket, source_ip);
  }
}

EchoState EchoProbe::take_replies() {
  monitor_->read_replies();
  return std::exchange(state_, {});
}

EchoState EchoProbe::poll_remote(size_t full_size, Time now) {
  poll_time_ = now;
  monitor_->read_replies();
  const bool is_complete =
      (is_target_ ? state_.target_reply : state_.source_reply) == EchoReply::kFullSize;
  if ((!is_complete || is_target_) && now >= next_round_time_) {
    next_round_time_ = now + kEchoRequestInterval;
    ++round_count_;
    // A rate limit that passes a request has passed the preceding ones of its round.
    send_full_request(full_size);
    send_request(flow_.floating_ip, 0);
    send_request(0, 0);
    state_.is_egress_filtered = is_egress_filtered(local_, remote_);
  }
  state_.is_pending = !is_complete && round_count_ <= kMinRepetitionCount;
  return state_;
}

}  // namespace zinnia
