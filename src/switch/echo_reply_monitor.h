#pragma once

#include <memory>
#include <set>

#include "switch/file_descriptor.h"
#include "transport/event_loop.h"

namespace zinnia {

// Sees the ICMP echo replies that reach the machine, even if its firewall drops them.
class EchoReplyMonitor {
 public:
  // The kernel filters every IPv4 packet for each instance, so the packet thread shares one while
  // it needs any. `closing_thread` destroys it, because that waits for an RCU grace period.
  static std::shared_ptr<EchoReplyMonitor> get_instance(EventLoop& closing_thread);

  // Earlier replies do not count.
  void add_flow(uint32_t local_ip, uint32_t remote_ip);
  void remove_flow(uint32_t local_ip, uint32_t remote_ip);
  // Returns whether a reply has arrived since add_flow().
  bool poll_flow(uint32_t local_ip, uint32_t remote_ip);

 private:
  EchoReplyMonitor();
  void read_replies();

  FileDescriptor socket_;
  // Pairs of a local and a remote address.
  std::set<std::pair<uint32_t, uint32_t>> unanswered_flows_;
};

}  // namespace zinnia
