#include "gateway/port/underlay/closed_ports.h"

namespace zinnia {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

void ClosedPorts::add_sockets(EndpointId id, std::vector<TunnelSocket> sockets) {
  for (TunnelSocket& socket : sockets) {
    if (socket.read_send_queue_size() > 0) {
      ports_[id].sockets.push_back(std::move(socket));
    }
  }
}

void ClosedPorts::defer_releases(proto::SwitchMessage& report) {
  auto& statuses = *report.mutable_attachments();
  for (auto status = statuses.begin(); status != statuses.end();) {
    if (const auto port = ports_.find(status->attachment_id()); port != ports_.end()) {
      port->second.status = *status;
      status->set_has_orphaned_output(true);
      status = status->removed() ? statuses.erase(status) : status + 1;
    } else {
      ++status;
    }
  }
}

void ClosedPorts::collect_statuses(proto::SwitchMessage& report, Time now) {
  next_poll_time_ = now + kPollInterval;
  for (auto& [id, port] : ports_) {
    std::erase_if(port.sockets,
                  [](const TunnelSocket& socket) { return socket.read_send_queue_size() == 0; });
    if (port.sockets.empty() && port.status.has_value()) {
      *report.add_attachments() = *port.status;
    }
  }
  std::erase_if(ports_, [](const auto& entry) { return entry.second.sockets.empty(); });
}

}  // namespace zinnia
