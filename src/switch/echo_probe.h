#pragma once

#include <optional>

#include "switch/echo_reply_monitor.h"

namespace zinnia {

// Pings a remote endpoint from a floating address. The underlay routes the reply like the tenant's
// packets, whichever gateway has sent the request. Never blocks, and needs CAP_NET_RAW.
class EchoProbe {
 public:
  // The machine must have `local_ip`. See EchoReplyMonitor for `closing_thread`.
  EchoProbe(uint32_t local_ip, uint32_t remote_ip, EventLoop& closing_thread);
  ~EchoProbe() { monitor_->remove_flow(local_ip_, remote_ip_); }

  // Reads the replies to earlier requests, and sends another request if there are none.
  void poll_remote();
  // False only while requests from the machine's own address get replies. Absent if neither does.
  std::optional<bool> has_reply() const { return has_reply_; }

 private:
  uint32_t local_ip_;
  uint32_t remote_ip_;
  std::shared_ptr<EchoReplyMonitor> monitor_;
  FileDescriptor socket_;
  // Has the machine's own address.
  FileDescriptor control_socket_;
  std::optional<bool> has_reply_;
};

}  // namespace zinnia
