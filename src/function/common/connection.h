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
  // One side has sent a FIN, or an ACK that may refuse an RST.
  kClosing,
  // Both sides have sent a FIN.
  kTimeWait,
  kReset,
  // The remaining states are those of UDP, ICMP and other protocols.
  kUnreplied,
  kReplied,
};

// The sequence numbers that one TCP endpoint can receive. The values are coarse, so that a bulk
// transfer changes them once per window and not with each segment: the endpoint's highest
// acknowledgment number is in [base, base + size), and each window that it offered is below size.
struct [[gnu::packed]] ReceiveWindow {
  static constexpr int kMinSizeBits = 16;
  static constexpr uint8_t kMaxScale = 14;
  // The value of `scale` after a SYN without the window scale option.
  static constexpr uint8_t kNoScale = 15;

  uint32_t get_size() const {
    // A load is cheaper than a shift by a variable count.
    static constexpr std::array<uint32_t, 16> kSizes = [] {
      std::array<uint32_t, 16> sizes{};
      for (size_t bits = 0; bits < sizes.size(); ++bits) {
        sizes[bits] = 1U << (kMinSizeBits + bits);
      }
      return sizes;
    }();
    return kSizes[extra_size_bits];
  }
  // True from the oldest possible retransmission to the furthest possible edge of the window.
  bool contains(uint32_t number) const { return number - base + get_size() <= 3 * get_size(); }
  // True if the endpoint has acknowledged more than `number`, a number in the window, and the one
  // after it. A keep-alive is one below the acknowledged number.
  bool is_obsolete(uint32_t number) const { return base - 2 - number < get_size(); }

  bool operator==(const ReceiveWindow&) const = default;

  uint32_t base = 0;
  uint8_t extra_size_bits : 4 = 0;
  uint8_t scale : 4 = 0;
};

// The tracked state of a connection. With an IPv4 key and a deadline it fills half a cache line.
struct TrackedConnection {
  const ReceiveWindow& get_window(Side side) const { return windows[static_cast<size_t>(side)]; }
  ReceiveWindow& get_window(Side side) { return windows[static_cast<size_t>(side)]; }

  bool operator==(const TrackedConnection&) const = default;

  ConnectionState state = ConnectionState::kUnreplied;
  Side originator : 1 = Side::kInside;
  // One bit per Side.
  uint8_t fin_sides : 2 = 0;
  uint8_t was_established : 1 = 0;
  // An endpoint sent a SYN although the connection is open, as it does after a reboot.
  uint8_t has_pending_syn : 1 = 0;
  // TcpTracker has the sequence number of that SYN.
  uint8_t is_pending_syn_stored : 1 = 0;
  // One bit per Side. Before `was_established`, the responder's is set if its latest SYN has no
  // window scale. After that, the sides that have sent no segment since an RST.
  uint8_t unconfirmed_sides : 2 = 0;
  std::array<ReceiveWindow, 2> windows{};
};

std::string_view get_state_name(ConnectionState state);

// False for flags that no TCP sends: none of SYN, ACK and RST, SYN with FIN or RST, or a bare FIN.
inline bool are_tcp_flags_valid(uint8_t flags) {
  const int control = flags & (kTcpFin | kTcpSyn | kTcpRst | kTcpAck);
  return control == kTcpAck || control == kTcpSyn || control == (kTcpSyn | kTcpAck) ||
         control == (kTcpFin | kTcpAck) || control == kTcpRst || control == (kTcpRst | kTcpAck);
}

inline bool is_initial_syn(uint8_t flags) { return (flags & (kTcpSyn | kTcpAck)) == kTcpSyn; }

// Zero if a packet is a TCP segment with ACK and without SYN, FIN and RST, and unspecified for
// other protocols. `view` has ports or is ICMP.
inline uint32_t get_unusual_tcp_flags(const PacketView& view) {
  const uint8_t flags = *view.get_tcp_field(13);
  return (flags & (kTcpFin | kTcpSyn | kTcpRst | kTcpAck)) ^ kTcpAck;
}

// The fast path for a packet that has ports. True only for UDP that has been answered, and for a
// segment that track_tcp_segment() would accept without a change.
inline bool is_steady_packet(const TrackedConnection& connection, const PacketView& view,
                             Side side) {
  constexpr uint32_t kSteadyStates = 1U << static_cast<int>(ConnectionState::kEstablished) |
                                     1U << static_cast<int>(ConnectionState::kReplied);
  const ReceiveWindow& own = connection.get_window(side);
  const uint32_t acknowledged_size = load_be32(view.get_tcp_field(8)) - own.base;
  const uint32_t offered_size = uint32_t{load_be16(view.get_tcp_field(14))} << own.scale;
  const uint32_t tcp_changes =
      get_unusual_tcp_flags(view) | ((acknowledged_size | offered_size) & -own.get_size()) |
      static_cast<uint32_t>(!connection.get_window(get_opposite_side(side))
                                 .contains(load_be32(view.get_tcp_field(4))));
  return (kSteadyStates >> static_cast<int>(connection.state) % 32 & 1) != 0 &&
         (tcp_changes & view.get_tcp_mask()) == 0;
}

// The state after the first segment, which is a SYN or, if that was missed, has an ACK.
TrackedConnection start_tcp_connection(const PacketView& view, Side side);

// Applies a segment with valid flags from `side`. Returns DROP_REASON_UNSPECIFIED if the connection
// admits it. TcpTracker handles a SYN that starts another connection.
proto::DropReason track_tcp_segment(TrackedConnection& connection, const PacketView& view,
                                    Side side);

}  // namespace zinnia
