#pragma once

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <map>
#include <memory>
#include <set>

#include "gateway/port/attachment_port.h"
#include "gateway/protocol/echo_state.h"
#include "io/file_descriptor.h"

namespace zinnia {

// The start of an echo request's data, which its reply repeats.
struct EchoPayload {
  uint64_t move_id = 0;
  uint32_t floating_ip = 0;
  uint16_t is_from_target = 0;
  uint16_t is_full_size = 0;
};

inline constexpr uint16_t kTraceroutePort = 33434;

// An ICMP error quotes at least these headers.
struct TracerouteProbe {
  iphdr ip;
  udphdr udp;
};

// Random fields of a flow's traceroute probes. An error may have any source address, so only they
// show that its sender has seen the probe.
struct TracerouteNonce {
  bool operator==(const TracerouteNonce&) const = default;

  uint16_t identification = 0;
  uint16_t source_port = 0;
};

// Sees the ICMP echo replies and errors that reach the machine, even if its firewall drops them.
// Like VXLAN datagrams, they must pass the ArrivalFilter.
class EchoReplyMonitor {
 public:
  struct Flow {
    auto operator<=>(const Flow&) const = default;

    uint32_t remote_ip = 0;
    uint32_t floating_ip = 0;
    uint64_t move_id = 0;
  };

  // Of the datagrams to kTraceroutePort that a router has returned, by their destination.
  struct ReturnCounts {
    size_t floating_count = 0;
    size_t own_count = 0;
  };

  // The kernel filters every IPv4 packet for each instance, so the packet thread shares one while
  // it needs any. The probe thread destroys it, because that waits for an RCU grace period.
  static std::shared_ptr<EchoReplyMonitor> get_instance(AttachmentContext& context);

  // Until remove_flow(), read_replies() adds the flow's later replies to `state`.
  void add_flow(const Flow& flow, TracerouteNonce nonce, EchoState& state);
  void remove_flow(const Flow& flow) { flows_.erase(flow); }
  // The same for the datagrams of a SplitRouteProbe whose payload is `token`.
  void add_token(uint64_t token, ReturnCounts& counts) { return_counts_[token] = &counts; }
  void remove_token(uint64_t token) { return_counts_.erase(token); }
  void read_replies();
  const FileDescriptor& get_socket() const { return socket_; }

 private:
  struct FlowState {
    TracerouteNonce nonce;
    EchoState* replies = nullptr;
  };

  explicit EchoReplyMonitor(ArrivalFilter& arrival_filter);
  bool attach_filter();
  void clear_excluded_interfaces();
  // Returns whether the kernel now discards the interface's packets, because no flow accepts them.
  bool exclude_interface(int interface_index);
  bool accepts_reply(const Flow& flow, bool is_control, int interface_index);
  void record_first_hop_reply(const iphdr& header, const TracerouteProbe& probe,
                              int interface_index);
  void record_echo_reply(const iphdr& header, const EchoPayload& payload, int interface_index);

  ArrivalFilter& arrival_filter_;
  FileDescriptor socket_;
  std::map<Flow, FlowState> flows_;
  std::map<uint64_t, ReturnCounts*> return_counts_;
  // A tenant could fill the socket's buffer through them.
  std::set<int> excluded_interfaces_;
  Time exclusion_expiry_ = kNever;
};

}  // namespace zinnia
