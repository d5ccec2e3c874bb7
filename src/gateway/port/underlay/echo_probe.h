#pragma once

#include "gateway/port/underlay/echo_reply_monitor.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// Whether the machine's firewall drops datagrams from `local`, which the machine need not have, to
// the VXLAN endpoint `remote`. Never blocks, and is false without CAP_NET_RAW.
bool is_egress_filtered(Address local, Address remote);

// Pings a remote endpoint from a floating address, which the machine need not have. See EchoState.
// Never blocks, and needs CAP_NET_RAW.
class EchoProbe {
 public:
  EchoProbe(const VxlanConfig& config, EchoSender sender, AttachmentContext& context);
  EchoProbe(const EchoProbe&) = delete;
  EchoProbe& operator=(const EchoProbe&) = delete;
  ~EchoProbe() { monitor_->remove_flow(flow_); }

  EchoSender get_sender() const { return {flow_.move_id, is_target_}; }
  // Of the last poll_remote().
  Time get_poll_time() const { return poll_time_; }

  // For an active gateway. Asks the remote endpoint and the first hop for a reply, from the
  // floating address and from the machine's own.
  void send_route_requests();
  // Returns the replies since the last call.
  EchoState take_replies();

  // For a move. Returns all replies so far, and repeats the requests periodically until one with an
  // IP packet of `full_size` bytes, or of the route's smaller MTU, has had its reply here. A
  // target continues after that, because its replies show both gateways where the route leads.
  EchoState poll_remote(size_t full_size, Time now);

 private:
  // `source_ip` is zero for the machine's own address, and `full_size` for a small request.
  // Returns zero or an errno value.
  int send_request(uint32_t source_ip, size_t full_size);
  void send_full_request(size_t full_size);
  void send_traceroute_probe(const FileDescriptor& descriptor, uint32_t source_ip) const;

  EchoReplyMonitor::Flow flow_;
  Address local_;
  Address remote_;
  bool is_target_;
  std::shared_ptr<EchoReplyMonitor> monitor_;
  FileDescriptor socket_;
  TracerouteNonce nonce_;
  EchoState state_;
  int round_count_ = 0;
  Time next_round_time_ = Time::min();
  Time poll_time_ = Time::min();
};

}  // namespace zinnia
