#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "function/packet_batch.h"

namespace zinnia {

// The values are part of the state format.
enum class ConnectionState : uint8_t {
  kSynSent,
  kSynReceived,
  kEstablished,
  // One side has sent a FIN.
  kClosing,
  // Both sides have sent a FIN.
  kTimeWait,
  kReset,
  // The remaining states are those of UDP, ICMP and other protocols.
  kUnreplied,
  kReplied,
};

// The tracked state of a connection. With an IPv4 key and a deadline it fills half a cache line.
struct TrackedConnection {
  ConnectionState state = ConnectionState::kUnreplied;
  Side originator : 1 = Side::kInside;
  // One bit per Side.
  uint8_t fin_sides : 2 = 0;
  uint8_t reserved_flags : 5 = 0;
  // Zero. Sized for a 4-byte sequence number and a 1-byte window and scale exponent per side.
  std::array<uint8_t, 10> reserved{};
};

std::string_view get_state_name(ConnectionState state);

// False for flags that no TCP sends: none of SYN, ACK and RST, SYN with FIN or RST, or a bare FIN.
inline bool are_tcp_flags_valid(uint8_t flags) {
  const int control = flags & (kTcpFin | kTcpSyn | kTcpRst | kTcpAck);
  return control == kTcpAck || control == kTcpSyn || control == (kTcpSyn | kTcpAck) ||
         control == (kTcpFin | kTcpAck) || control == kTcpRst || control == (kTcpRst | kTcpAck);
}

inline bool is_initial_syn(uint8_t flags) { return (flags & (kTcpSyn | kTcpAck)) == kTcpSyn; }

// Applies a segment with valid `flags` from `side`. Returns false if the state does not admit it.
bool track_tcp_segment(TrackedConnection& connection, uint8_t flags, Side side);

}  // namespace zinnia
