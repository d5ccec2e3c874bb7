#include "switch/echo_probe.h"

#include <linux/icmp.h>

namespace zinnia {
namespace {

// Linux gives an echo reply an invalid checksum if all its other fields are zero.
constexpr uint16_t kSequenceNumber = 1;

// Returns whether the socket had any message.
bool discard_input(const FileDescriptor& socket) {
  bool has_input = false;
  while (recv(socket.get_value(), nullptr, 0, 0) == 0) {
    has_input = true;
  }
  return has_input;
}

FileDescriptor open_echo_socket(uint32_t local_ip, uint32_t remote_ip) {
  FileDescriptor opened(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP));
  const sockaddr_in local = convert_address(Address::from_parts(local_ip, 0));
  const sockaddr_in remote = convert_address(Address::from_parts(remote_ip, 0));
  const int descriptor = opened.get_value();
  // The smallest buffer keeps discard_input() short.
  if (!set_socket_option(opened, SOL_SOCKET, SO_RCVBUF, 0) ||
      !set_socket_option(opened, SOL_RAW, ICMP_FILTER, ~(1 << ICMP_ECHOREPLY)) ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&local), sizeof(local)) != 0 ||
      connect(descriptor, reinterpret_cast<const sockaddr*>(&remote), sizeof(remote)) != 0) {
    return {};
  }
  // Until here, the socket has received every ICMP message of the machine.
  discard_input(opened);
  return opened;
}

}  // namespace

EchoProbe::EchoProbe(uint32_t local_ip, uint32_t remote_ip, EventLoop& closing_thread)
    : local_ip_(local_ip),
      remote_ip_(remote_ip),
      monitor_(EchoReplyMonitor::get_instance(closing_thread)),
      socket_(open_echo_socket(local_ip, remote_ip)),
      control_socket_(open_echo_socket(0, remote_ip)) {
  monitor_->add_flow(local_ip, remote_ip);
}

void EchoProbe::poll_remote() {
  if (has_reply_.value_or(false) || discard_input(socket_) ||
      monitor_->poll_flow(local_ip_, remote_ip_)) {
    has_reply_ = true;
    return;
  }
  has_reply_ = discard_input(control_socket_) ? std::optional(false) : std::nullopt;
  const icmphdr request{.type = ICMP_ECHO,
                        .checksum = htons(0xffff - (ICMP_ECHO << 8) - kSequenceNumber),
                        .un = {.echo = {.sequence = htons(kSequenceNumber)}}};
  // A rate limit that passes the second request has passed the first.
  if (send(socket_.get_value(), &request, sizeof(request), 0) > 0) {
    send(control_socket_.get_value(), &request, sizeof(request), 0);
  }
}

}  // namespace zinnia
