#include "gateway/port/underlay/identification_probe.h"

#include <linux/if_ether.h>
#include <linux/net_tstamp.h>
#include <netinet/ip.h>

#include "gateway/protocol/vxlan_batch.h"
#include "io/tunnel_socket.h"

namespace zinnia {
namespace {

// Other senders and idle time also advance the kernel's counter, so one interval proves nothing.
constexpr int kSendCount = 16;

// Returns the identification of the aggregate's first datagram.
std::optional<uint16_t> send_aggregate(TunnelSocket& socket, Address destination) {
  const std::array<uint8_t, VxlanBatch::kMaxAggregateFrameCount> datagrams{};
  std::array<uint8_t, ETH_HLEN + sizeof(iphdr)> headers{};
  if (socket.send_datagrams(destination, datagrams, 1) != 0 ||
      recv(socket.get_descriptor().get_value(), headers.data(), headers.size(), MSG_ERRQUEUE) !=
          std::ssize(headers)) {
    return std::nullopt;
  }
  return ntohs(load<iphdr>(&headers[ETH_HLEN]).id);
}

}  // namespace

std::optional<bool> probe_segment_identifications() {
  auto sender = TunnelSocket::open_send_socket(INADDR_LOOPBACK);
  const auto receiver = TunnelSocket::open_socket(Address::from_parts(INADDR_LOOPBACK, 0), 0);
  if (!sender.ok() || !receiver.ok()) {
    return std::nullopt;
  }
  // As in VxlanSender.
  set_socket_option(sender->get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_INTERFACE);
  // A timestamp includes the packet's headers, which a packet socket shows only with CAP_NET_RAW.
  set_socket_option(sender->get_descriptor(), SOL_SOCKET, SO_TIMESTAMPING,
                    SOF_TIMESTAMPING_TX_SCHED);
  std::optional<uint16_t> previous;
  for (int count = 0; count < kSendCount; ++count) {
    const std::optional<uint16_t> identification = send_aggregate(*sender, receiver->get_address());
    if (!identification.has_value()) {
      return std::nullopt;
    }
    if (previous.has_value() &&
        static_cast<uint16_t>(*identification - *previous) < VxlanBatch::kMaxAggregateFrameCount) {
      return false;
    }
    previous = identification;
  }
  return true;
}

}  // namespace zinnia
