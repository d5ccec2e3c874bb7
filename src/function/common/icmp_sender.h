#pragma once

#include "function/packet_batch.h"
#include "packet/icmp_rate_limiter.h"

namespace zinnia {

// Originates rate-limited ICMP errors. The limit is not replicated: a move or a failover refills
// it, which permits one extra burst.
class IcmpSender : public IcmpRateLimiter {
 public:
  using IcmpRateLimiter::IcmpRateLimiter;

  // Sends `error` back to the side from which `cause` came. See make_icmp_error().
  void send_error(PacketBatch& batch, const Packet& cause, IcmpError error, Bytes source = {},
                  uint32_t mtu = 0) {
    if (admit_error(cause.view, batch.get_clock())) {
      batch.originate_packet(make_icmp_error(cause.view, error, source, mtu),
                             get_opposite_side(batch.get_side()));
    }
  }

  // Answers a packet for a closed port as a host does: TCP with a reset, UDP with an error.
  void refuse_port(PacketBatch& batch, const Packet& cause) {
    const PacketView& view = cause.view;
    if (!view.has_ports()) {
      return;
    }
    if (view.get_protocol() == kProtocolUdp) {
      send_error(batch, cause, IcmpError::kPortUnreachable);
    } else if ((view.get_tcp_flags() & kTcpRst) == 0 && can_answer_with_error(view)) {
      // A reset is no larger than its cause, so it needs no limit.
      batch.originate_packet(make_tcp_reset(view), get_opposite_side(batch.get_side()));
    }
  }
};

}  // namespace zinnia
