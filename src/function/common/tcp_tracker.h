#pragma once

#include "function/common/connection.h"
#include "function/verdict.h"
#include "state/table.h"

namespace zinnia {

// Tracks TCP connections whose responder may send SYN-ACKs with different sequence numbers, as it
// does with SYN cookies. The originator can acknowledge any of them. A TrackedConnection has room
// for the latest only, so the replaced ones are in a table. So is the SYN of another connection.
class TcpTracker {
 public:
  // Above the auxiliary tables of every function. Its keys have no address, so it has kCommonScope.
  static constexpr uint8_t kTableIndex = kFirstAuxiliaryTableIndex + 64;

  TcpTracker(StateStore& store, uint64_t function_id)
      : replaced_syn_acks_(store, {function_id, kTableIndex}), store_(store) {}

  bool has_capacity() const;

  // Has the contract of track_tcp_segment().
  proto::DropReason track_segment(TrackedConnection& connection, const PacketView& view, Side side,
                                  Time clock) {
    if ((view.get_tcp_flags() & (kTcpSyn | kTcpRst)) != 0 &&
        track_reopening(connection, view, side, clock)) {
      return kForward;
    }
    const proto::DropReason reason = connection.state == ConnectionState::kSynReceived
                                         ? track_handshake(connection, view, side, clock)
                                         : track_tcp_segment(connection, view, side);
    return reason == proto::DROP_REASON_OUT_OF_WINDOW ? widen_windows(connection, view, side, clock)
                                                      : reason;
  }

 private:
  // The sequence numbers after the two SYNs, which identify a handshake. The key of a SYN that
  // awaits its answer has the sender's Side as its second number.
  struct Key {
    uint32_t originator_sequence;
    uint32_t responder_sequence;
  };

  proto::DropReason track_handshake(TrackedConnection& connection, const PacketView& view,
                                    Side side, Time clock);
  // Returns true if `view` is the SYN of another connection, or the answer to one.
  bool track_reopening(TrackedConnection& connection, const PacketView& view, Side side,
                       Time clock);
  // After a state loss, `connection` may have advanced beyond its stored windows.
  proto::DropReason widen_windows(TrackedConnection& connection, const PacketView& view, Side side,
                                  Time clock) const;
  // Returns false, and stores nothing, if the table is full or the checksum of `view` is wrong.
  bool store_handshake(const Key& key, const TrackedConnection& connection, const PacketView& view,
                       Time clock);

  // The state of the connection after each replaced SYN-ACK.
  Table<Key, TrackedConnection> replaced_syn_acks_;
  const StateStore& store_;
};

}  // namespace zinnia
