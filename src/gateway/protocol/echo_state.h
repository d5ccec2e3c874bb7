#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zinnia {

// Gateways ping the remote VXLAN endpoint from the floating address. The underlay routes each reply
// like the tenant's frames, whichever gateway has sent the request. A reply therefore proves the
// reverse path of the request's sender, and the route to the reply's recipient.

// Identifies a gateway's echo requests.
struct EchoSender {
  bool operator==(const EchoSender&) const = default;

  // Zero outside a move.
  uint64_t move_id = 0;
  // False for the active gateway.
  bool is_target = false;
};

// The largest request that was answered. GatewayMessage.PathReport carries these values.
enum class EchoReply : uint8_t {
  kNone = 0,
  kSmall = 1,
  // As large as the datagram of a packet of `vxlan.mtu` bytes.
  kFullSize = 2,
};

// The replies that have reached one gateway.
struct EchoState {
  bool has_reply() const { return std::max(source_reply, target_reply) != EchoReply::kNone; }
  // The remote endpoint answers, but a filter or a missing route affects the floating address.
  bool has_only_control_reply() const { return has_control_reply && !has_reply(); }

  // To the requests of the active gateway, and to those of a move's target.
  EchoReply source_reply = EchoReply::kNone;
  EchoReply target_reply = EchoReply::kNone;
  // To a request from the machine's own address.
  bool has_control_reply = false;
  // This gateway has sent too few requests for a missing reply to mean anything.
  bool is_pending = false;
  // This machine's firewall drops datagrams from the floating address to the remote VXLAN port.
  bool is_egress_filtered = false;
  // The first hop has answered a traceroute probe from the floating address, so it has a route to
  // it.
  bool has_first_hop_reply = false;
  // It has answered one from the machine's own address.
  bool has_first_hop_control_reply = false;
  // The largest datagram to this machine's VXLAN port that all its next hops have routed back.
  // Absent if it can send none, as when the remote endpoint is the next hop.
  std::optional<EchoReply> hairpin_reply;
  // Of the latest echo reply to the floating address.
  Time last_reply_time = Time::min();
};

}  // namespace zinnia
