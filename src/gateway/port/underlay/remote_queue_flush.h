#pragma once

#include "node/host.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

// While no gateway has a floating address, the remote endpoint keeps packets for it in its neighbor
// queue. They may be a former tenant's, and the first gratuitous ARP releases them. The port that
// sends it therefore drops its input until they have arrived.
class RemoteQueueFlush {
 public:
  // For a port that opens at `now`.
  explicit RemoteQueueFlush(Time now);
  explicit RemoteQueueFlush(const proto::SavedPort::Flush& saved);

  void handle_mode(PortMode mode, bool uses_arp, Time now);
  // A gratuitous ARP has left before `now`.
  void record_announcement(Time now);
  // A mode that was requested at `decision_time` has taken effect.
  void handle_renewal(bool uses_arp, Time decision_time);

  // Whether the port drops its input.
  bool is_running() const { return is_running_; }
  // See PortState::remote_queue_expiry.
  Time get_queue_expiry() const { return queue_expiry_; }
  proto::SavedPort::Flush save_state() const;

 private:
  bool is_running_ = true;
  bool has_left_standby_ = false;
  Time queue_expiry_;
  // It is not saved, because the successor of a restart in place announces the address again.
  Time end_time_ = kNever;
};

}  // namespace zinnia
