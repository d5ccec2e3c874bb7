#include "gateway/port/underlay/echo_reply_monitor.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <netinet/ip_icmp.h>

#include <array>

#include "base/bytes.h"
#include "base/clock.h"

namespace zinnia {
namespace {

// Bounds one call of read_replies().
constexpr int kMaxReadCount = 256;
// For the replies of all moves of a drain.
constexpr int kReceiveBufferSize = 4 << 20;
// The kernel doubles the size, and charges more than 512 bytes for a packet.
constexpr int kMaxBufferedCount = 2 * kReceiveBufferSize / 512;
// A route may change to an excluded interface.
constexpr Duration kExclusionLifetime = 5s;

// The requests have no IP options, so neither have the replies.
struct ReplyPrefix {
  iphdr ip;
  icmphdr icmp;
  // An EchoPayload, or the TracerouteProbe that has caused an error.
  std::array<uint8_t, std::max(sizeof(EchoPayload), sizeof(TracerouteProbe))> payload;
};

constexpr ssize_t kMinReplySize = offsetof(ReplyPrefix, payload) + sizeof(EchoPayload);

// Accepts the first fragment of a reply to an EchoProbe, or a UDP datagram to kTraceroutePort, that
// another machine has sent to this one's link-layer address.
std::vector<sock_filter> build_filter(const std::set<int>& excluded_interfaces) {
  std::vector<sock_filter> instructions;
  const auto load_field = [&](uint16_t size, uint32_t offset) {
    instructions.push_back({.code = static_cast<uint16_t>(BPF_LD | size | BPF_ABS), .k = offset});
  };
  const auto return_if = [&](uint16_t comparison, uint32_t value, bool outcome, uint32_t size) {
    instructions.push_back({static_cast<uint16_t>(BPF_JMP | comparison | BPF_K),
                            static_cast<uint8_t>(!outcome), static_cast<uint8_t>(outcome), value});
    instructions.push_back(BPF_STMT(BPF_RET | BPF_K, size));
  };
  load_field(BPF_B, offsetof(iphdr, protocol));
  instructions.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_ICMP, 5, 0));
  return_if(BPF_JEQ, IPPROTO_UDP, false, 0);
  load_field(BPF_H, offsetof(TracerouteProbe, udp) + offsetof(udphdr, dest));
  return_if(BPF_JEQ, kTraceroutePort, false, 0);
  load_field(BPF_H, SKF_AD_OFF + SKF_AD_HATYPE);
  return_if(BPF_JEQ, ARPHRD_LOOPBACK, true, 0);
  load_field(BPF_B, SKF_AD_OFF + SKF_AD_PKTTYPE);
  return_if(BPF_JEQ, PACKET_HOST, false, 0);
  load_field(BPF_H, offsetof(iphdr, frag_off));
  return_if(BPF_JSET, IP_OFFMASK, true, 0);
  load_field(BPF_W, SKF_AD_OFF + SKF_AD_IFINDEX);
  for (const int interface_index : excluded_interfaces) {
    return_if(BPF_JEQ, interface_index, true, 0);
  }
  load_field(BPF_B, offsetof(iphdr, protocol));
  return_if(BPF_JEQ, IPPROTO_UDP, true, sizeof(ReplyPrefix));
  constexpr uint32_t kTypeOffset = offsetof(ReplyPrefix, icmp) + offsetof(icmphdr, type);
  constexpr uint32_t kPortOffset =
      offsetof(ReplyPrefix, payload) + offsetof(TracerouteProbe, udp) + offsetof(udphdr, dest);
  load_field(BPF_B, kTypeOffset);
  return_if(BPF_JEQ, ICMP_ECHOREPLY, true, sizeof(ReplyPrefix));
  load_field(BPF_H, kPortOffset);
  return_if(BPF_JEQ, kTraceroutePort, false, 0);
  load_field(BPF_B, kTypeOffset);
  return_if(BPF_JEQ, ICMP_DEST_UNREACH, true, sizeof(ReplyPrefix));
  return_if(BPF_JEQ, ICMP_TIME_EXCEEDED, true, sizeof(ReplyPrefix));
  instructions.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return instructions;
}

}  // namespace

EchoReplyMonitor::EchoReplyMonitor(ArrivalFilter& arrival_filter)
    : arrival_filter_(arrival_filter),
      socket_(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  set_socket_buffer_sizes(socket_, kReceiveBufferSize);
  if (!attach_filter() || bind(socket_.get_value(), reinterpret_cast<const sockaddr*>(&address),
                               sizeof(address)) != 0) {
    socket_ = {};
  }
}

bool EchoReplyMonitor::attach_filter() {
  std::vector<sock_filter> instructions = build_filter(excluded_interfaces_);
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  return setsockopt(socket_.get_value(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) ==
         0;
}

std::shared_ptr<EchoReplyMonitor> EchoReplyMonitor::get_instance(AttachmentContext& context) {
  static std::weak_ptr<EchoReplyMonitor> shared_instance;
  std::shared_ptr<EchoReplyMonitor> instance = shared_instance.lock();
  if (instance == nullptr) {
    instance.reset(new EchoReplyMonitor(context.arrival_filter),
                   [&closing_thread = context.get_probe_thread()](EchoReplyMonitor* monitor) {
                     closing_thread.post_task([monitor] { delete monitor; });
                   });
    shared_instance = instance;
  }
  return instance;
}

bool EchoReplyMonitor::accepts_reply(const Flow& flow, bool is_control, int interface_index) {
  return arrival_filter_.accepts_datagram(flow.remote_ip, is_control ? 0 : flow.floating_ip,
                                          interface_index, read_clock());
}

bool EchoReplyMonitor::exclude_interface(int interface_index) {
  const auto accepts_interface = [&](const auto& entry) {
    return accepts_reply(entry.first, false, interface_index) ||
           accepts_reply(entry.first, true, interface_index);
  };
  if (flows_.empty() || excluded_interfaces_.contains(interface_index) ||
      std::ranges::any_of(flows_, accepts_interface)) {
    return false;
  }
  excluded_interfaces_.insert(interface_index);
  exclusion_expiry_ = std::min(exclusion_expiry_, read_clock() + kExclusionLifetime);
  return attach_filter();
}

void EchoReplyMonitor::clear_excluded_interfaces() {
  excluded_interfaces_.clear();
  exclusion_expiry_ = kNever;
  attach_filter();
}

void EchoReplyMonitor::record_first_hop_reply(const iphdr& header, const TracerouteProbe& probe,
                                              int interface_index) {
  const uint32_t remote_ip = ntohl(probe.ip.daddr);
  const std::ranges::subrange flows(flows_.lower_bound({remote_ip}),
                                    flows_.upper_bound({remote_ip, UINT32_MAX, UINT64_MAX}));
  const auto sender =
      std::ranges::find(flows, TracerouteNonce{ntohs(probe.ip.id), ntohs(probe.udp.source)},
                        [](const auto& entry) { return entry.second.nonce; });
  if (sender == flows.end()) {
    return;
  }
  const bool is_control = ntohl(header.daddr) != sender->first.floating_ip;
  if (!accepts_reply(sender->first, is_control, interface_index)) {
    return;
  }
  if (!is_control) {
    sender->second.replies->has_first_hop_reply = true;
    return;
  }
  // A router limits its errors to one address, so it may answer only one flow's probe.
  for (const auto& [flow, state] : flows) {
    state.replies->has_first_hop_control_reply = true;
  }
}

void EchoReplyMonitor::record_echo_reply(const iphdr& header, const EchoPayload& payload,
                                         int interface_index) {
  const auto flow = flows_.find({ntohl(header.saddr), payload.floating_ip, payload.move_id});
  const bool is_control = ntohl(header.daddr) != payload.floating_ip;
  if (flow == flows_.end() || !accepts_reply(flow->first, is_control, interface_index)) {
    return;
  }
  EchoState& state = *flow->second.replies;
  if (is_control) {
    state.has_control_reply = true;
    return;
  }
  state.last_reply_time = read_clock();
  EchoReply& largest = payload.is_from_target != 0 ? state.target_reply : state.source_reply;
  largest = std::max(largest, payload.is_full_size != 0 ? EchoReply::kFullSize : EchoReply::kSmall);
}

void EchoReplyMonitor::read_replies() {
  if (read_clock() >= exclusion_expiry_) {
    clear_excluded_interfaces();
  }
  for (int count = 0, max_count = kMaxReadCount; count < max_count; ++count) {
    ReplyPrefix reply{};
    sockaddr_ll link{};
    socklen_t link_size = sizeof(link);
    const ssize_t size = recvfrom(socket_.get_value(), &reply, sizeof(reply), 0,
                                  reinterpret_cast<sockaddr*>(&link), &link_size);
    if (size < 0) {
      return;
    }
    if (exclude_interface(link.sll_ifindex)) {
      // The interface's packets may have filled the buffer.
      max_count = kMaxBufferedCount;
    } else if (reply.ip.protocol == IPPROTO_UDP) {
      static_assert(sizeof(udphdr) == sizeof(icmphdr));
      if (const auto entry = return_counts_.find(load<uint64_t>(reply.payload.data()));
          entry != return_counts_.end()) {
        ++(reply.ip.daddr == reply.ip.saddr ? entry->second->own_count
                                            : entry->second->floating_count);
      }
    } else if (reply.icmp.type != ICMP_ECHOREPLY) {
      record_first_hop_reply(reply.ip, load<TracerouteProbe>(reply.payload.data()),
                             link.sll_ifindex);
    } else if (size >= kMinReplySize) {
      record_echo_reply(reply.ip, load<EchoPayload>(reply.payload.data()), link.sll_ifindex);
    }
  }
}

void EchoReplyMonitor::add_flow(const Flow& flow, TracerouteNonce nonce, EchoState& state) {
  read_replies();
  flows_[flow] = {nonce, &state};
  if (std::ranges::any_of(excluded_interfaces_, [&](int interface_index) {
        return accepts_reply(flow, false, interface_index);
      })) {
    clear_excluded_interfaces();
  }
}

}  // namespace zinnia
