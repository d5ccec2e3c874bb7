#include "switch/echo_probe.h"

#include <linux/icmp.h>

namespace zinnia {

EchoProbe::EchoProbe(uint32_t local_ip, uint32_t remote_ip)
    : socket_(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP)) {
  const sockaddr_in local = convert_address(Address::from_parts(local_ip, 0));
  const sockaddr_in remote = convert_address(Address::from_parts(remote_ip, 0));
  const int descriptor = socket_.get_value();
  if (!set_socket_option(socket_, SOL_RAW, ICMP_FILTER, ~(1 << ICMP_ECHOREPLY)) ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&local), sizeof(local)) != 0 ||
      connect(descriptor, reinterpret_cast<const sockaddr*>(&remote), sizeof(remote)) != 0) {
    socket_ = FileDescriptor();
  }
  // Until here, the socket has received every ICMP message of the machine.
  while (recv(socket_.get_value(), nullptr, 0, 0) == 0) {
  }
}

void EchoProbe::poll_remote() {
  const icmphdr request{.type = ICMP_ECHO, .checksum = htons(0xffff - (ICMP_ECHO << 8))};
  if (has_reply_.value_or(false) || recv(socket_.get_value(), nullptr, 0, 0) == 0) {
    has_reply_ = true;
  } else if (send(socket_.get_value(), &request, sizeof(request), 0) > 0) {
    has_reply_ = false;
  }
}

}  // namespace zinnia
