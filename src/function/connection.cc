#include "function/connection.h"

namespace zinnia {

std::string_view get_state_name(ConnectionState state) {
  constexpr std::array<std::string_view, 8> kNames = {"syn_sent",  "syn_received", "established",
                                                      "closing",   "time_wait",    "reset",
                                                      "unreplied", "replied"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

bool track_tcp_segment(TrackedConnection& connection, uint8_t flags, Side side) {
  const bool is_from_originator = side == connection.originator;
  if ((flags & kTcpRst) != 0) {
    connection.state = ConnectionState::kReset;
    return true;
  }
  if (connection.state == ConnectionState::kSynSent) {
    // The responder's SYN has no ACK in a simultaneous open.
    if ((flags & kTcpSyn) != 0 && !is_from_originator) {
      connection.state = ConnectionState::kSynReceived;
      return true;
    }
    // A responder that still has an earlier connection answers with a bare ACK, to which the
    // originator replies with RST (RFC 9293, section 3.5.1).
    return is_from_originator ? is_initial_syn(flags) : (flags & kTcpFin) == 0;
  }
  if (connection.state == ConnectionState::kReset) {
    return true;
  }
  if ((flags & kTcpFin) != 0) {
    connection.fin_sides |= 1 << static_cast<int>(side);
    connection.state =
        connection.fin_sides == 3 ? ConnectionState::kTimeWait : ConnectionState::kClosing;
  } else if (connection.state == ConnectionState::kSynReceived && is_from_originator &&
             (flags & kTcpAck) != 0) {
    connection.state = ConnectionState::kEstablished;
  }
  return true;
}

}  // namespace zinnia
