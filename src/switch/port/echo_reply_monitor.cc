#include "switch/port/echo_reply_monitor.h"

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

// The requests have no IP options, so neither have the replies.
struct ReplyPrefix {
  iphdr ip;
  icmphdr icmp;
  // An EchoPayload, or the IP header of the packet that has caused an error.
  std::array<uint8_t, std::max(sizeof(EchoPayload), sizeof(iphdr))> payload;
};

constexpr ssize_t kMinReplySize = offsetof(ReplyPrefix, payload) + sizeof(EchoPayload);

}  // namespace

EchoReplyMonitor::EchoReplyMonitor()
    : socket_(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  // Accepts the first fragment of an echo reply or an error that another machine has sent to this
  // one's link-layer address.
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_ICMP, 0, 11),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 9, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_HOST, 0, 7),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(iphdr, frag_off)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, IP_OFFMASK, 5, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(iphdr) + offsetof(icmphdr, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ICMP_DEST_UNREACH, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ICMP_TIME_EXCEEDED, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ICMP_ECHOREPLY, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, sizeof(ReplyPrefix)),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  set_socket_buffer_sizes(socket_, kReceiveBufferSize);
  const int descriptor = socket_.get_value();
  if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    socket_ = {};
  }
}

std::shared_ptr<EchoReplyMonitor> EchoReplyMonitor::get_instance(EventLoop& closing_thread) {
  static std::weak_ptr<EchoReplyMonitor> shared_instance;
  std::shared_ptr<EchoReplyMonitor> instance = shared_instance.lock();
  if (instance == nullptr) {
    instance.reset(new EchoReplyMonitor, [&closing_thread](EchoReplyMonitor* monitor) {
      closing_thread.post_task([monitor] { delete monitor; });
    });
    shared_instance = instance;
  }
  return instance;
}

void EchoReplyMonitor::record_first_hop_reply(uint32_t source_ip, uint32_t remote_ip) {
  if (const auto flow = flows_.find({remote_ip, source_ip}); flow != flows_.end()) {
    flow->second->has_first_hop_reply = true;
    return;
  }
  for (auto flow = flows_.lower_bound({remote_ip});
       flow != flows_.end() && flow->first.remote_ip == remote_ip; ++flow) {
    flow->second->has_first_hop_control_reply = true;
  }
}

void EchoReplyMonitor::read_replies() {
  ReplyPrefix reply{};
  for (int count = 0; count < kMaxReadCount; ++count) {
    const ssize_t size = recv(socket_.get_value(), &reply, sizeof(reply), 0);
    if (size < 0) {
      return;
    }
    if (reply.icmp.type != ICMP_ECHOREPLY) {
      if (size == sizeof(reply)) {
        record_first_hop_reply(ntohl(reply.ip.daddr),
                               ntohl(load<iphdr>(reply.payload.data()).daddr));
      }
      continue;
    }
    const auto payload = load<EchoPayload>(reply.payload.data());
    const auto flow = flows_.find({ntohl(reply.ip.saddr), payload.floating_ip, payload.move_id});
    if (size < kMinReplySize || flow == flows_.end()) {
      continue;
    }
    EchoState& state = *flow->second;
    if (ntohl(reply.ip.daddr) != payload.floating_ip) {
      state.has_control_reply = true;
      continue;
    }
    state.last_reply_time = read_clock();
    EchoReply& largest = payload.is_from_target != 0 ? state.target_reply : state.source_reply;
    largest =
        std::max(largest, payload.is_full_size != 0 ? EchoReply::kFullSize : EchoReply::kSmall);
  }
}

void EchoReplyMonitor::add_flow(const Flow& flow, EchoState& state) {
  read_replies();
  flows_[flow] = &state;
}

}  // namespace zinnia
