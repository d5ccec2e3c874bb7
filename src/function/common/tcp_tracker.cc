#include "function/common/tcp_tracker.h"

#include "function/verdict.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// Beyond this count, only the latest SYN-ACK of a connection can be acknowledged.
constexpr size_t kMaxReplacedSynAckCount = 16384;
constexpr Duration kReplacedSynAckTimeout = 60s;

}  // namespace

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
    if (!entry || entry->value.originator != originator) {
      return reason;
    }
    TrackedConnection restored = entry->value;
    if (track_tcp_segment(restored, view, side) == kForward) {
      connection = restored;
      return kForward;
    }
  } else if (side != originator &&
             connection.get_window(originator).base != key.responder_sequence &&
             replaced_syn_acks_.get_entry_count() < kMaxReplacedSynAckCount &&
             view.has_valid_transport_checksum()) {
    replaced_syn_acks_.write_entry(replaced_syn_acks_.find_stored_entry(key), key, previous,
                                   get_tick(clock + kReplacedSynAckTimeout));
  }
  return reason;
}

}  // namespace zinnia
