#pragma once

#include "base/token_bucket.h"
#include "function/packet_batch.h"
#include "packet/reply.h"

namespace zinnia {

// Originates rate-limited ICMP errors (RFC 1812 4.3.2.8, RFC 4443 2.4). The bucket is not
// replicated: a move or a failover refills it, which permits one extra burst.
class IcmpSender {
 public:
  static constexpr double kDefaultErrorsPerS = 1000;

  // The burst is the number of errors for one second.
  explicit IcmpSender(double errors_per_s = kDefaultErrorsPerS)
      : bucket_(errors_per_s, errors_per_s) {}

  // Returns true if an error may answer `cause` now, and charges the limit for it.
  bool admit_error(const PacketView& cause, Time clock) {
    if (!can_answer_with_error(cause)) {
      return false;
    }
    bucket_.refill(clock);
    if (!bucket_.has_tokens()) {
      ++suppressed_count_;
      return false;
    }
    bucket_.consume(1);
    return true;
  }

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

  uint64_t get_suppressed_count() const { return suppressed_count_; }

 private:
  TokenBucket bucket_;
  uint64_t suppressed_count_ = 0;
};

}  // namespace zinnia
