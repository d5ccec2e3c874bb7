#include "function/common/connection.h"

#include <algorithm>
#include <bit>

#include "function/verdict.h"
#include "packet/ip_options.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

constexpr uint8_t kMaxScale = ReceiveWindow::kMaxScale;

bool has_flag(const PacketView& view, uint8_t flag) { return (view.get_tcp_flags() & flag) != 0; }

uint8_t read_window_scale(const PacketView& syn) {
  constexpr uint8_t kWindowScaleOption = 3;
  const MutableBytes segment = syn.get_transport_bytes();
  uint8_t scale = ReceiveWindow::kNoScale;
  visit_options(segment.first(size_t{4} * (segment[12] >> 4)).subspan(20), [&](Bytes option) {
    if (option[0] == kWindowScaleOption && option.size() == 3) {
      scale = std::min(option[2], kMaxScale);
    }
  });
  return scale;
}

// Records the acknowledgment and the window of an admitted segment without SYN.
void advance_window(ReceiveWindow& window, const PacketView& view) {
  const uint32_t acknowledgement = get_tcp_acknowledgement(view);
  const uint32_t distance = acknowledgement - window.base;
  if (distance >= window.get_size() && distance <= 2 * window.get_size()) {
    window.base = acknowledgement;
  }
  const uint32_t offered = uint32_t{load_be16(&view.get_transport_bytes()[14])} << window.scale;
  window.extra_size_bits =
      std::max<int>(window.extra_size_bits,
                    static_cast<int>(std::bit_width(offered)) - ReceiveWindow::kMinSizeBits);
}

uint8_t get_side_mask(Side side) { return 1 << static_cast<int>(side); }

// Another SYN of the responder may replace this one, so the originator's offered scale stays.
void accept_responder_syn(TrackedConnection& connection, const PacketView& view, Side side) {
  ReceiveWindow& own = connection.get_window(side);
  ReceiveWindow& peer = connection.get_window(connection.originator);
  peer.base = get_tcp_sequence(view) + 1;
  const uint8_t scale = read_window_scale(view);
  // Scaling is in effect only if both sides offer it (RFC 7323).
  const bool is_scaled = scale != ReceiveWindow::kNoScale && peer.scale != ReceiveWindow::kNoScale;
  own.scale = is_scaled ? scale : 0;
  peer.scale = peer.scale == ReceiveWindow::kNoScale ? 0 : peer.scale;
  connection.unconfirmed_sides = is_scaled ? 0 : get_side_mask(side);
  connection.state = ConnectionState::kSynReceived;
}

// An RST may belong to a former connection on the same ports, whose other endpoint needs it. It
// ends a handshake only if `number`, its sequence or acknowledgment number, is that of the SYN of
// `side` or the next.
void reset_handshake(TrackedConnection& connection, uint32_t number, Side side) {
  if (connection.get_window(get_opposite_side(side)).base - number <= 1) {
    connection.state = ConnectionState::kReset;
  }
}

// Only the originator has sent a SYN, so only its sequence numbers are known.
proto::DropReason track_unanswered(TrackedConnection& connection, const PacketView& view,
                                   Side side) {
  if (side == connection.originator) {
    if (!has_flag(view, kTcpRst)) {
      return proto::DROP_REASON_INVALID_TCP;
    }
    reset_handshake(connection, get_tcp_sequence(view), side);
    return kForward;
  }
  if (!has_flag(view, kTcpSyn | kTcpRst)) {
    // A responder that still has an earlier connection answers with a bare ACK, to which the
    // originator replies with RST (RFC 9293, section 3.5.1).
    return has_flag(view, kTcpFin) ? proto::DROP_REASON_INVALID_TCP : kForward;
  }
  // The responder's SYN has no ACK in a simultaneous open.
  if (has_flag(view, kTcpAck) ? !connection.get_window(side).contains(get_tcp_acknowledgement(view))
                              : has_flag(view, kTcpRst)) {
    return proto::DROP_REASON_OUT_OF_WINDOW;
  }
  if (has_flag(view, kTcpRst)) {
    reset_handshake(connection, get_tcp_acknowledgement(view), connection.originator);
  } else if (!has_flag(view, kTcpAck) ||
             !connection.get_window(side).is_obsolete(get_tcp_acknowledgement(view))) {
    accept_responder_syn(connection, view, side);
  }
  return kForward;
}

proto::DropReason track_originator_syn(TrackedConnection& connection, const PacketView& view) {
  // A repeated SYN may have other options.
  if (connection.state == ConnectionState::kSynSent) {
    connection.get_window(connection.originator).scale = read_window_scale(view);
  }
  return kForward;
}

// The responder may refuse one copy of a SYN and accept the next, and an RST may have answered the
// SYN-ACK of another SYN. So a new SYN-ACK, or the ACK of the latest one, may follow an RST.
bool continues_reset_handshake(const TrackedConnection& connection, const PacketView& view,
                               Side side) {
  // Zero without a SYN-ACK.
  const uint32_t responder_base = connection.get_window(connection.originator).base;
  const int flags = view.get_tcp_flags() & (kTcpSyn | kTcpRst | kTcpAck);
  return side == connection.originator
             ? flags == kTcpAck && responder_base != 0 &&
                   get_tcp_acknowledgement(view) == responder_base
             : flags == (kTcpSyn | kTcpAck) && get_tcp_sequence(view) + 1 != responder_base;
}

// An endpoint accepts an RST only at its exact sequence number, which `connection` does not have,
// and answers others with an empty ACK (RFC 5961). Either side's segment may also have been in
// flight, so only one from each side undoes the RST. Returns true once they have.
bool confirm_side(TrackedConnection& connection, const PacketView& view, Side side) {
  const bool may_be_reset =
      connection.state == ConnectionState::kReset || connection.state == ConnectionState::kClosing;
  connection.unconfirmed_sides &= may_be_reset ? ~get_side_mask(side) : 0;
  if (connection.unconfirmed_sides != 0 && get_tcp_sequence_end(view) == get_tcp_sequence(view)) {
    connection.state = ConnectionState::kClosing;
  }
  return connection.unconfirmed_sides == 0;
}

// Both sides have sent a SYN, and the segment fits the windows.
void track_synchronized(TrackedConnection& connection, const PacketView& view, Side side) {
  if (has_flag(view, kTcpRst)) {
    if (connection.was_established == 0) {
      reset_handshake(connection, get_tcp_sequence(view), side);
    } else {
      connection.state = ConnectionState::kReset;
      connection.unconfirmed_sides = 3;
    }
    return;
  }
  if (!has_flag(view, kTcpAck)) {
    return;
  }
  if (side == connection.originator && connection.was_established == 0) {
    connection.was_established = 1;
    if (connection.unconfirmed_sides != 0) {
      connection.get_window(side).scale = 0;
    }
    connection.unconfirmed_sides = connection.state == ConnectionState::kReset ? 3 : 0;
  }
  if (!has_flag(view, kTcpSyn)) {
    advance_window(connection.get_window(side), view);
  }
  if (connection.was_established == 0) {
    return;
  }
  if (has_flag(view, kTcpFin)) {
    connection.fin_sides |= get_side_mask(side);
  }
  if (!confirm_side(connection, view, side)) {
    return;
  }
  if (connection.fin_sides != 0) {
    connection.state =
        connection.fin_sides == 3 ? ConnectionState::kTimeWait : ConnectionState::kClosing;
  } else {
    connection.state = ConnectionState::kEstablished;
  }
}

}  // namespace

std::string_view get_state_name(ConnectionState state) {
  constexpr std::array<std::string_view, 8> kNames = {"syn_sent",  "syn_received", "established",
                                                      "closing",   "time_wait",    "reset",
                                                      "unreplied", "replied"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

TrackedConnection start_tcp_connection(const PacketView& view, Side side) {
  TrackedConnection connection{.state = ConnectionState::kSynSent, .originator = side};
  ReceiveWindow& own = connection.get_window(side);
  ReceiveWindow& peer = connection.get_window(get_opposite_side(side));
  if (is_initial_syn(view.get_tcp_flags())) {
    peer.base = get_tcp_sequence(view) + 1;
    own.scale = read_window_scale(view);
  } else {
    // The scales are unknown, so the windows are the largest that TCP allows.
    own = {get_tcp_acknowledgement(view), kMaxScale, kMaxScale};
    peer = {get_tcp_sequence(view), kMaxScale, kMaxScale};
    connection.state = ConnectionState::kEstablished;
    connection.was_established = 1;
  }
  return connection;
}

proto::DropReason track_tcp_segment(TrackedConnection& connection, const PacketView& view,
                                    Side side) {
  const bool is_from_originator = side == connection.originator;
  if (is_from_originator && is_initial_syn(view.get_tcp_flags())) {
    return track_originator_syn(connection, view);
  }
  if (connection.state == ConnectionState::kSynSent) {
    return track_unanswered(connection, view, side);
  }
  if (connection.state == ConnectionState::kReset && connection.was_established == 0 &&
      !continues_reset_handshake(connection, view, side)) {
    return has_flag(view, kTcpRst) ? kForward : proto::DROP_REASON_INVALID_TCP;
  }
  // The acknowledgment field of an RST is arbitrary on some systems.
  const bool is_ack_valid = !has_flag(view, kTcpAck) ||
                            connection.get_window(side).contains(get_tcp_acknowledgement(view));
  const bool is_sequence_valid =
      connection.get_window(get_opposite_side(side)).contains(get_tcp_sequence(view));
  const bool answers_syn =
      !is_from_originator && has_flag(view, kTcpAck) && has_flag(view, kTcpSyn | kTcpRst);
  // With SYN cookies, each answer to a repeated SYN has another sequence number.
  if (answers_syn && connection.was_established == 0) {
    return track_unanswered(connection, view, side);
  }
  if (!is_sequence_valid || !(is_ack_valid || has_flag(view, kTcpRst))) {
    return proto::DROP_REASON_OUT_OF_WINDOW;
  }
  // A reused pair of ports starts just above the numbers of its former connection.
  if (connection.get_window(get_opposite_side(side)).is_obsolete(get_tcp_sequence_end(view))) {
    return kForward;
  }
  if (is_from_originator && connection.was_established == 0 && !has_flag(view, kTcpRst) &&
      connection.get_window(side).is_obsolete(get_tcp_acknowledgement(view))) {
    return proto::DROP_REASON_OUT_OF_WINDOW;
  }
  const uint32_t former_base = connection.get_window(side).base;
  track_synchronized(connection, view, side);
  // A connection that has carried another window of data has outlived the pending SYN.
  if (connection.get_window(side).base != former_base) {
    connection.has_pending_syn = 0;
    connection.is_pending_syn_stored = 0;
  }
  return kForward;
}

}  // namespace zinnia
