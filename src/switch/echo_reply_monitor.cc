#include "switch/echo_reply_monitor.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip_icmp.h>

#include <array>

namespace zinnia {
namespace {

// Bounds one call of read_replies().
constexpr int kMaxReadCount = 256;

}  // namespace

EchoReplyMonitor::EchoReplyMonitor()
    : socket_(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  // Accepts the IPv4 header of an echo reply to this machine's link-layer address.
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_HOST, 0, 6),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_ICMP, 0, 4),
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, offsetof(icmphdr, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ICMP_ECHOREPLY, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, sizeof(iphdr)),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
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

void EchoReplyMonitor::read_replies() {
  iphdr header{};
  for (int count = 0;
       count < kMaxReadCount && recv(socket_.get_value(), &header, sizeof(header), 0) > 0;
       ++count) {
    remove_flow(ntohl(header.daddr), ntohl(header.saddr));
  }
}

void EchoReplyMonitor::add_flow(uint32_t local_ip, uint32_t remote_ip) {
  read_replies();
  unanswered_flows_.emplace(local_ip, remote_ip);
}

void EchoReplyMonitor::remove_flow(uint32_t local_ip, uint32_t remote_ip) {
  unanswered_flows_.erase({local_ip, remote_ip});
}

bool EchoReplyMonitor::poll_flow(uint32_t local_ip, uint32_t remote_ip) {
  read_replies();
  return !unanswered_flows_.contains({local_ip, remote_ip});
}

}  // namespace zinnia
