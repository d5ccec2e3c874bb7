#pragma once

#include <map>
#include <optional>

#include "io/tunnel_socket.h"
#include "node/host.h"

namespace zinnia {

// The closed ports whose output waits in the kernel, as for an unresolved neighbor. The controller
// takes an attachment's next status as the release of its former VNI, which must wait for that.
class ClosedPorts {
 public:
  void add_sockets(EndpointId id, std::vector<TunnelSocket> sockets);
  bool is_empty() const { return ports_.empty(); }

  // Sets `has_orphaned_output` in the statuses of these ports' attachments, and removes those that
  // report a removal.
  void defer_releases(proto::SwitchMessage& report);
  // Adds the latest status, unchanged, of each port whose output has left.
  void collect_statuses(proto::SwitchMessage& report, Time now);
  // When collect_statuses() is due.
  Time get_deadline() const { return is_empty() ? kNever : next_poll_time_; }

 private:
  struct Port {
    std::vector<TunnelSocket> sockets;
    std::optional<proto::AttachmentStatus> status;
  };

  std::map<EndpointId, Port> ports_;
  Time next_poll_time_{};
};

}  // namespace zinnia
