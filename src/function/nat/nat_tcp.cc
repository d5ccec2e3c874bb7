#include "function/nat/nat_tcp.h"

#include "function/common/connection.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// An off-path sender guesses a number in this range once in 819 attempts.
constexpr uint32_t kBackwardRange = 1 << 20;
constexpr uint32_t kForwardRange = 1 << 22;

bool is_near_sequence(uint32_t sequence, uint32_t recorded) {
  return sequence - recorded + kBackwardRange < kBackwardRange + kForwardRange;
}

}  // namespace

bool NatTcpConnection::track_segment(const PacketView& segment, Side side) {
  const auto index = static_cast<size_t>(side);
  const uint8_t side_bit = 1 << index;
  const uint8_t flags = segment.get_tcp_flags();
  const uint32_t sequence = get_tcp_sequence(segment);
  const bool is_synchronized = (state.synchronized_sides & side_bit) != 0;
  const bool is_near = is_synchronized && is_near_sequence(sequence, sequences[index]);
  const NatTcpState::Phase phase = state.get_phase();

  if ((flags & kTcpRst) != 0) {
    // A refusal has no meaningful sequence number, but acknowledges the SYN.
    const bool is_refusal =
        phase == NatTcpState::Phase::kOpening && (flags & kTcpAck) != 0 &&
        is_near_sequence(get_tcp_acknowledgement(segment), sequences[1 - index]);
    state.reset_sides |= is_near || is_refusal ? side_bit : 0;
    return is_near || is_refusal;
  }
  // The subscriber is trusted with its own session, and so can always resynchronize it.
  const bool is_trusted = side == Side::kInside;
  const bool is_new_syn =
      (flags & kTcpSyn) != 0 && !(is_synchronized && sequence == sequences[index]);
  if (is_initial_syn(flags) &&
      (phase == NatTcpState::Phase::kClosing || (is_trusted && is_synchronized && is_new_syn))) {
    *this = {};
  } else if (is_synchronized && !is_near && !is_trusted &&
             !(is_new_syn && phase == NatTcpState::Phase::kOpening)) {
    return false;
  }
  const uint32_t advance = sequence - sequences[index];
  if (!is_near || (state.synchronized_sides & side_bit) == 0 ||
      (advance >= kSequenceStep && advance < kForwardRange)) {
    sequences[index] = sequence;
  }
  state.synchronized_sides |= side_bit;
  state.acknowledging_sides |= (flags & kTcpAck) != 0 ? side_bit : 0;
  state.fin_sides |= (flags & kTcpFin) != 0 ? side_bit : 0;
  // A side that continues to send did not send the RST. The other side has segments in flight.
  state.reset_sides &= ~side_bit;
  return true;
}

}  // namespace zinnia
