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

uint8_t get_side_bit(Side side) { return 1 << static_cast<int>(side); }

bool has_sent_segment(NatTcpState state, Side side) {
  return ((state.synchronized_sides | state.acknowledging_sides) & get_side_bit(side)) != 0;
}

// Updates `sequences` and `synchronized_sides` for a segment that belongs to `connection`.
void record_sequences(NatTcpConnection& connection, const PacketView& segment, Side side) {
  NatTcpState& state = connection.state;
  const Side peer = get_opposite_side(side);
  const uint8_t side_bit = get_side_bit(side);
  const uint8_t peer_bit = get_side_bit(peer);
  const bool has_syn = (segment.get_tcp_flags() & kTcpSyn) != 0;
  const bool is_synchronized = (state.synchronized_sides & side_bit) != 0;
  const bool has_peer_acknowledged = (state.acknowledging_sides & peer_bit) != 0;
  uint32_t& recorded = connection.sequences[static_cast<size_t>(side)];
  const uint32_t advance = get_tcp_sequence(segment) - recorded;

  if (has_syn && state.acknowledging_sides == side_bit && (!is_synchronized || advance != 0)) {
    // Of several different SYN-ACKs, the peer's acknowledgment selects one.
    state.synchronized_sides &= ~side_bit;
    return;
  }
  if (has_peer_acknowledged && (state.synchronized_sides & peer_bit) == 0 && !has_syn) {
    connection.sequences[static_cast<size_t>(peer)] = get_tcp_acknowledgement(segment);
    state.synchronized_sides |= peer_bit;
  } else if (side == Side::kOutside && !has_sent_segment(state, side) &&
             has_syn == has_peer_acknowledged) {
    // A bare ACK answers the inside's SYN, or the inside's ACK preceded this SYN. Neither is a
    // handshake, so the inside's next segment gives its sequence number.
    state.synchronized_sides &= ~peer_bit;
    state.acknowledging_sides &= ~peer_bit;
  }
  if (!is_synchronized || !is_near_sequence(recorded + advance, recorded) ||
      (advance >= NatTcpConnection::kSequenceStep && advance < kForwardRange)) {
    recorded += advance;
  }
  state.synchronized_sides |= side_bit;
}

}  // namespace

bool NatTcpConnection::track_segment(const PacketView& segment, Side side) {
  const auto index = static_cast<size_t>(side);
  const uint8_t side_bit = get_side_bit(side);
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
    state.reset_sides |= is_near || is_refusal ? 3 : 0;
    return is_near || is_refusal;
  }
  // A reused pair of ports starts just above the numbers of its former connection.
  const bool is_before_recorded =
      is_synchronized && sequences[index] - get_tcp_sequence_end(segment) - 1 < kBackwardRange;
  const bool is_inside = side == Side::kInside;
  const bool has_syn = (flags & kTcpSyn) != 0;
  const bool is_new_syn = has_syn && !(is_synchronized && sequence == sequences[index]);
  // The subscriber is trusted with its own session, and so can always restart it.
  const bool opens_connection =
      is_initial_syn(flags) &&
      (phase == NatTcpState::Phase::kClosing ||
       (is_inside && is_new_syn && (is_synchronized || state.acknowledging_sides != 0)));
  // The RST has ended another connection than the one that the subscriber continues.
  const bool outlives_reset = state.reset_sides != 0 && is_inside && is_synchronized && !is_near;
  if (opens_connection || outlives_reset) {
    *this = {};
  } else if (phase == NatTcpState::Phase::kClosing && is_new_syn && !is_inside &&
             get_tcp_acknowledgement(segment) == sequences[1 - index] + 1) {
    // The segments that have ended this handshake belonged to a former connection.
    state = {.synchronized_sides = get_side_bit(Side::kInside)};
  } else if (is_synchronized && !is_near) {
    // An unanswered SYN may have been an old duplicate, after which its connection continues.
    const bool is_unanswered = is_inside && !has_sent_segment(state, Side::kOutside);
    if (phase != NatTcpState::Phase::kOpening || !(is_new_syn || is_unanswered)) {
      return is_inside && phase != NatTcpState::Phase::kClosing;
    }
  }
  record_sequences(*this, segment, side);
  // The outside's recorded number may be that of a former connection's late segment.
  if (is_inside && state.synchronized_sides == 3 && !has_syn &&
      !is_near_sequence(get_tcp_acknowledgement(segment), sequences[1 - index])) {
    sequences[1 - index] = get_tcp_acknowledgement(segment);
  }
  state.acknowledging_sides |= (flags & kTcpAck) != 0 ? side_bit : 0;
  state.fin_sides |= (flags & kTcpFin) != 0 && !is_before_recorded ? side_bit : 0;
  // Either side's segment may have been in flight, so only one from each side undoes an RST.
  state.reset_sides &= ~side_bit;
  return true;
}

}  // namespace zinnia
