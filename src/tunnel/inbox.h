#pragma once

#include "base/drop_counters.h"
#include "tunnel/path/peer_monitor.h"
#include "tunnel/path/relay.h"

namespace zinnia {

// Who sent a section.
struct SectionOrigin {
  Address sender;
  // The session that carried it. Zero if the slice's key did, or if it comes from this switch.
  uint64_t session_id;
};

// Authenticates and decrypts datagrams, handles what belongs to the tunnel, and passes on the
// slices' sections. It counts what it drops.
class Inbox {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;

    // Returns null if this switch does not serve the slice.
    virtual SliceCipher* find_cipher(SliceId slice_id) = 0;
    // Must call authorize_section() before it uses `messages`, which are valid during the call.
    virtual void handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                Time now) = 0;
  };

  Inbox(Outbox& outbox, PeerMonitor& monitor, Receiver& receiver, DropCounters& drops)
      : outbox_(outbox), monitor_(monitor), receiver_(receiver), drops_(drops) {}

  // Decrypts `datagram` in place. `arrival_time` is when it reached this machine, which a stall of
  // this thread does not change. It defaults to `now`, and may be of another clock.
  void handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time = {});
  // Handles what endpoints on this switch have sent to each other.
  void handle_local_sections(Time now);

  // Returns true if `origin` has proved that it serves the slice of `cipher`. Otherwise it asks for
  // the proof.
  bool authorize_section(const SliceCipher& cipher, const SectionOrigin& origin) {
    if (origin.session_id == 0 || cipher.get_binding(origin.sender).session_id == origin.session_id)
        [[likely]] {
      return true;
    }
    request_proof(cipher, origin.sender);
    return false;
  }

  Time get_relay_time() const { return relay_.get_forward_time(); }
  // The longest that an authentic datagram has reported since the last call.
  Duration take_peer_batch_time() { return std::exchange(peer_batch_time_, 0) * kBatchTimeUnit; }

 private:
  void request_proof(const SliceCipher& cipher, Address sender);
  // Returns whether any frame is authentic and new.
  bool handle_frames(MutableBytes datagram, Time now, Time arrival_time);
  // `datagram` starts with a RelayHeader. Returns DROP_REASON_UNSPECIFIED if that is accepted.
  proto::DropReason handle_relayed_datagram(MutableBytes datagram, Time now, Time arrival_time);
  // Each returns DROP_REASON_UNSPECIFIED if the frame is authentic and new.
  proto::DropReason handle_session_frame(Address sender, const ReceivedFrame& frame, Time now);
  proto::DropReason handle_slice_frame(Address sender, const ReceivedFrame& frame, Time now);
  // `frame_slice_id` is kAnySlice unless a slice frame carried them.
  void handle_sections(SliceId frame_slice_id, const SectionOrigin& origin, Bytes sections,
                       Time now);

  Outbox& outbox_;
  PeerMonitor& monitor_;
  Receiver& receiver_;
  DropCounters& drops_;
  // Of the datagram being handled.
  DatagramSummary summary_{};
  uint32_t peer_batch_time_ = 0;
  Relay relay_{outbox_};
};

}  // namespace zinnia
