#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "function/packet_batch.h"

namespace zinnia {

// The TCP state machine of RFC 7857, section 2. It selects a session's timeout and never drops a
// segment. Each `_sides` field has one bit per Side.
struct NatTcpState {
  enum class Phase : uint8_t { kOpening, kEstablished, kClosing };

  // A half-closed connection is established.
  Phase get_phase() const {
    if (get_unestablished_bits() == 0) {
      return Phase::kEstablished;
    }
    return reset_sides != 0 || fin_sides == 3 ? Phase::kClosing : Phase::kOpening;
  }
  // Zero in Phase::kEstablished. It has no branch.
  uint32_t get_unestablished_bits() const {
    // The fields in the order of their declaration, from the low bits on.
    const uint32_t bits = std::bit_cast<uint8_t>(*this);
    // Adding 1 to `fin_sides` overflows into `reset_sides` if both sides have sent a FIN.
    return ((bits ^ 0b00'00'11'00) + 0b00'01'00'00) & 0b1'11'00'11'00;
  }

  bool operator==(const NatTcpState&) const = default;

  // The sides whose sequence number is known.
  uint8_t synchronized_sides : 2 = 0;
  uint8_t acknowledging_sides : 2 = 0;
  uint8_t fin_sides : 2 = 0;
  // The sides that have sent no segment since an RST.
  uint8_t reset_sides : 2 = 0;
};

struct NatTcpConnection {
  // A side's recorded sequence number lags by less than this, which makes writes rare.
  static constexpr uint32_t kSequenceStep = 1 << 18;

  // Applies `segment`, whose flags are valid. It changes nothing if it is too far from the recorded
  // sequence number to belong to the connection. Returns whether it refreshes the session.
  bool track_segment(const PacketView& segment, Side side);

  bool operator==(const NatTcpConnection&) const = default;

  NatTcpState state;
  // Indexed by Side.
  std::array<uint32_t, 2> sequences{};
};

}  // namespace zinnia
