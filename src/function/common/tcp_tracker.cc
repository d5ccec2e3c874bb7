#include "function/common/tcp_tracker.h"

#include "function/verdict.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// Beyond this count, only the latest SYN-ACK of a connection can be acknowledged.
constexpr size_t kMaxReplacedSynAckCount = 16384;
constexpr Duration kReplacedSynAckTimeout = 60s;
// Every connection with TCP's default keepalive sends a segment this soon after a state loss.
constexpr Duration kWideningPeriod = 7440s;
// For windows of 256 MiB.
constexpr int kWidenedExtraSizeBits = 12;

}  // namespace

bool TcpTracker::has_capacity() const {
  return replaced_syn_acks_.get_entry_count() < kMaxReplacedSynAckCount;
}

proto::DropReason TcpTracker::track_handshake(TrackedConnection& connection, const PacketView& view,
                                              Side side, Time clock) {
  const TrackedConnection previous = connection;
  const Side originator = previous.originator;
  Key key{previous.get_window(get_opposite_side(originator)).base,
          previous.get_window(originator).base};
  const proto::DropReason reason = track_tcp_segment(connection, view, side);
  if (side == originator && reason == proto::DROP_REASON_OUT_OF_WINDOW) {
    key.responder_sequence = get_tcp_acknowledgement(view);
    const auto entry =
        replaced_syn_acks_.find_entry(key, replaced_syn_acks_.compute_hash(key), get_tick(clock));
    // The key of a pending SYN equals that of a segment that acknowledges 0 or 1.
    if (!entry || entry->value.originator != originator ||
        entry->value.state != ConnectionState::kSynReceived) {
      return reason;
    }
    TrackedConnection restored = entry->value;
    if (track_tcp_segment(restored, view, side) == kForward) {
      connection = restored;
      return kForward;
    }
  } else if (side != originator &&
             connection.get_window(originator).base != key.responder_sequence) {
    store_handshake(key, previous, view, clock);
  }
  return reason;
}

// A SYN may be forged or old, so only an answer that acknowledges it replaces the connection.
bool TcpTracker::track_reopening(TrackedConnection& connection, const PacketView& view, Side side,
                                 Time clock) {
  const uint8_t flags = view.get_tcp_flags();
  if (is_initial_syn(flags)) {
    // A repetition, or the second SYN of a simultaneous open.
    if (connection.was_established == 0 &&
        (side != connection.originator ||
         connection.get_window(get_opposite_side(side)).base == get_tcp_sequence(view) + 1)) {
      return false;
    }
    connection.has_pending_syn = 1;
    const auto store_number = [&](uint32_t number) {
      return store_handshake({number, static_cast<uint32_t>(side)},
                             start_tcp_connection(view, side), view, clock);
    };
    // With TCP Fast Open, the answer may or may not acknowledge the SYN's data.
    const bool is_stored =
        store_number(get_tcp_sequence(view) + 1) && store_number(get_tcp_sequence_end(view));
    connection.is_pending_syn_stored = is_stored ? 1 : 0;
    return true;
  }
  const Side originator = get_opposite_side(side);
  const Key key{get_tcp_acknowledgement(view), static_cast<uint32_t>(originator)};
  // A flood that fills the table must not lock out a client that has rebooted.
  const bool may_be_unrecorded = connection.is_pending_syn_stored == 0 && (flags & kTcpSyn) != 0 &&
                                 originator == connection.originator;
  const bool answers_handshake = connection.was_established == 0 &&
                                 originator == connection.originator &&
                                 connection.get_window(side).base == key.originator_sequence;
  const bool answers_syn =
      connection.has_pending_syn != 0 && (flags & kTcpAck) != 0 && !answers_handshake &&
      (may_be_unrecorded ||
       replaced_syn_acks_.find_entry(key, replaced_syn_acks_.compute_hash(key), get_tick(clock)));
  if (!answers_syn) {
    return false;
  }
  // The entry may belong to another connection, so its window scale is not used.
  connection = TrackedConnection{.state = ConnectionState::kSynSent, .originator = originator};
  connection.get_window(side).base = key.originator_sequence;
  connection.get_window(originator).scale = ReceiveWindow::kMaxScale;
  track_tcp_segment(connection, view, side);
  return true;
}

proto::DropReason TcpTracker::widen_windows(TrackedConnection& connection, const PacketView& view,
                                            Side side, Time clock) const {
  if (store_.get_state_loss_age(clock) > kWideningPeriod || connection.was_established == 0 ||
      (view.get_tcp_flags() & (kTcpSyn | kTcpRst)) != 0) {
    return proto::DROP_REASON_OUT_OF_WINDOW;
  }
  TrackedConnection widened = connection;
  for (ReceiveWindow& window : widened.windows) {
    window.extra_size_bits = std::max<int>(window.extra_size_bits, kWidenedExtraSizeBits);
  }
  const proto::DropReason reason = track_tcp_segment(widened, view, side);
  connection = reason == kForward ? widened : connection;
  return reason;
}

bool TcpTracker::store_handshake(const Key& key, const TrackedConnection& connection,
                                 const PacketView& view, Time clock) {
  return has_capacity() && view.has_valid_transport_checksum() &&
         replaced_syn_acks_.write_entry(replaced_syn_acks_.find_stored_entry(key), key, connection,
                                        get_tick(clock + kReplacedSynAckTimeout));
}

}  // namespace zinnia
