#pragma once

#include "function/common/connection.h"
#include "state/table.h"

namespace zinnia {

// Tracks TCP connections whose responder may send SYN-ACKs with different sequence numbers, as it
// does with SYN cookies. The originator can acknowledge any of them. A TrackedConnection has room
// for the latest only, so the replaced ones are in a table.
class TcpTracker {
 public:
  // Above the auxiliary tables of every function.
  static constexpr uint8_t kTableIndex = kFirstAuxiliaryTableIndex + 64;

  TcpTracker(StateStore& store, uint64_t function_id)
      : replaced_syn_acks_(store, {function_id, kTableIndex}) {}

  // Has the contract of track_tcp_segment().
  proto::DropReason track_segment(TrackedConnection& connection, const PacketView& view, Side side,
                                  Time clock) {
    return connection.state == ConnectionState::kSynReceived
               ? track_handshake(connection, view, side, clock)
               : track_tcp_segment(connection, view, side);
  }

 private:
  // The sequence numbers after the two SYNs, which identify a handshake.
  struct Key {
    uint32_t originator_sequence;
    uint32_t responder_sequence;
  };

  proto::DropReason track_handshake(TrackedConnection& connection, const PacketView& view,
                                    Side side, Time clock);

  // The state of the connection after each replaced SYN-ACK.
  Table<Key, TrackedConnection> replaced_syn_acks_;
};

}  // namespace zinnia
