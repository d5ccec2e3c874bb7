#pragma once

#include <map>
#include <memory>

#include "attachment/echo_state.h"
#include "switch/file_descriptor.h"
#include "transport/event_loop.h"

namespace zinnia {

// The start of an echo request's data, which its reply repeats.
struct EchoPayload {
  uint64_t move_id = 0;
  uint32_t floating_ip = 0;
  uint16_t is_from_target = 0;
  uint16_t is_full_size = 0;
};

// Sees the ICMP echo replies and errors that reach the machine, even if its firewall drops them.
class EchoReplyMonitor {
 public:
  struct Flow {
    auto operator<=>(const Flow&) const = default;

    uint32_t remote_ip = 0;
    uint32_t floating_ip = 0;
    uint64_t move_id = 0;
  };

  // The kernel filters every IPv4 packet for each instance, so the packet thread shares one while
  // it needs any. `closing_thread` destroys it, because that waits for an RCU grace period.
  static std::shared_ptr<EchoReplyMonitor> get_instance(EventLoop& closing_thread);

  // Until remove_flow(), read_replies() adds the flow's later replies to `state`.
  void add_flow(const Flow& flow, EchoState& state);
  void remove_flow(const Flow& flow) { flows_.erase(flow); }
  void read_replies();

 private:
  EchoReplyMonitor();
  // The arguments are the addresses of the traceroute probe.
  void record_first_hop_reply(uint32_t source_ip, uint32_t remote_ip);

  FileDescriptor socket_;
  std::map<Flow, EchoState*> flows_;
};

}  // namespace zinnia
