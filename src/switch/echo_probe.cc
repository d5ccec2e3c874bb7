#include "switch/echo_probe.h"

#include <netinet/ip_icmp.h>

#include <array>

#include "base/gateway_timeouts.h"
#include "packet/checksum.h"

namespace zinnia {
namespace {

// Replies count as missing once this many rounds of requests have followed the first.
constexpr int kMinRepetitionCount = 4;

}  // namespace

EchoProbe::EchoProbe(const VxlanConfig& config, EchoSender sender, EventLoop& closing_thread)
    : flow_{config.local.get_ip(), config.remote.get_ip(), sender.move_id},
      is_target_(sender.is_target),
      monitor_(EchoReplyMonitor::get_instance(closing_thread)),
      socket_(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP)) {
  // The socket only sends.
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, 0);
  // Permits a source address that the machine lacks.
  set_socket_option(socket_, IPPROTO_IP, IP_TRANSPARENT, 1);
  // As in VxlanSender.
  set_socket_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_INTERFACE);
  monitor_->add_flow(flow_, state_);
}

void EchoProbe::send_request(uint32_t source_ip, size_t full_size) {
  ByteVector request;
  append_object(request, icmphdr{.type = ICMP_ECHO});
  append_object(request, EchoPayload{flow_.move_id, flow_.floating_ip, is_target_, full_size != 0});
  if (full_size != 0) {
    request.resize(full_size - sizeof(iphdr), 0);
  }
  Checksum checksum;
  checksum.add_bytes(request);
  store(&request[offsetof(icmphdr, checksum)], checksum.get_result());

  sockaddr_in remote = convert_address(Address::from_parts(flow_.remote_ip, 0));
  iovec data{request.data(), request.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  const msghdr message{&remote, sizeof(remote), &data, 1, control.data(), control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
  store(CMSG_DATA(header), in_pktinfo{.ipi_spec_dst = {htonl(source_ip)}});
  sendmsg(socket_.get_value(), &message, 0);
}

bool EchoProbe::take_reply() {
  monitor_->read_replies();
  return std::exchange(state_, {}).has_reply();
}

EchoState EchoProbe::poll_remote(size_t full_size, Time now) {
  poll_time_ = now;
  monitor_->read_replies();
  const bool is_complete =
      (is_target_ ? state_.target_reply : state_.source_reply) == EchoReply::kFullSize;
  if (!is_complete && now >= next_round_time_) {
    next_round_time_ = now + kEchoRequestInterval;
    ++round_count_;
    // A rate limit that passes a request has passed the preceding ones of its round.
    send_request(flow_.floating_ip, full_size);
    send_small_request();
    send_request(0, 0);
  }
  state_.is_pending = !is_complete && round_count_ <= kMinRepetitionCount;
  return state_;
}

}  // namespace zinnia
