#pragma once

#include <map>
#include <optional>

#include "node/host.h"
#include "switch/tunnel_socket.h"

namespace zinnia {

// The closed ports whose output waits in the kernel, as for an unresolved neighbor. The controller
// takes an attachment's next status as the release of its former VNI, so that status is deferred.
class ClosedPorts {
 public:
  void add_sockets(EndpointId id, std::vector<TunnelSocket> sockets, Time now);
  bool is_empty() const { return ports_.empty(); }

  // Removes the statuses of these ports' attachments from `report`.
  void defer_statuses(proto::SwitchMessage& report);
  // Adds the latest deferred status of each port whose output has left.
  void collect_statuses(proto::SwitchMessage& report, Time now);
  // When collect_statuses() is due.
  Time get_deadline() const { return is_empty() ? kNever : next_poll_time_; }

 private:
  struct Port {
    std::vector<TunnelSocket> sockets;
    Time deadline{};
    std::optional<proto::AttachmentStatus> status;
  };

  std::map<EndpointId, Port> ports_;
  Time next_poll_time_{};
};

}  // namespace zinnia
