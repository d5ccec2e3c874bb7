#include "gateway/port/underlay/hairpin_probe.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <array>

#include "base/clock.h"
#include "io/poller.h"

namespace zinnia {
namespace {

constexpr Duration kReplyTimeout = 50ms;
constexpr int kCopyCount = 3;
// The first source port that RFC 7348 recommends.
constexpr uint16_t kSourcePort = 49152;
// Without the VNI flag, no VXLAN endpoint accepts the zeros behind these headers.
constexpr size_t kSmallSize = 64;

struct Headers {
  iphdr ip;
  udphdr udp;
};

struct Request {
  auto operator<=>(const Request&) const = default;

  HairpinPath path;
  uint16_t port = 0;
  size_t full_size = 0;
};

// The socket receives the headers of the packets from `own_ip` that are for this machine.
FileDescriptor open_socket(uint32_t own_ip) {
  auto instructions = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(iphdr, saddr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, own_ip, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(Headers, udp)),
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, uint32_t{kSourcePort} << 16, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, sizeof(Headers)), BPF_STMT(BPF_RET | BPF_K, 0)});
  const sock_fprog program{instructions.size(), instructions.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int value = descriptor.get_value();
  return setsockopt(value, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0 &&
                 bind(value, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0
             ? std::move(descriptor)
             : FileDescriptor();
}

std::optional<EchoReply> run_request(const Request& request) {
  const FileDescriptor descriptor = open_socket(request.path.own_ip);
  if (!descriptor.is_open()) {
    return std::nullopt;
  }
  for (int copy = 0; copy < kCopyCount; ++copy) {
    for (const size_t size : {request.full_size, kSmallSize}) {
      request.path.send_datagram(descriptor, kSourcePort,
                                 Address::from_parts(request.path.own_ip, request.port),
                                 ByteVector(size - sizeof(Headers), 0));
    }
  }
  EchoReply reply = EchoReply::kNone;
  const Time deadline = read_clock() + kReplyTimeout;
  // After a pause of this thread, the replies that wait in the socket still count.
  for (int late_count = 0; reply != EchoReply::kFullSize && late_count <= 2 * kCopyCount;) {
    const Duration timeout = std::max(deadline - read_clock(), Duration{});
    late_count += timeout == Duration{} ? 1 : 0;
    wait_until_readable(descriptor, timeout);
    if (Headers headers{}; read(descriptor.get_value(), &headers, sizeof(headers)) > 0 &&
                           headers.ip.daddr == htonl(request.path.own_ip) &&
                           headers.ip.ttl < IPDEFTTL && headers.udp.dest == htons(request.port)) {
      reply =
          ntohs(headers.ip.tot_len) == request.full_size ? EchoReply::kFullSize : EchoReply::kSmall;
    }
  }
  return reply;
}

// The attachments of a gateway share their routers, and an unanswered request blocks.
std::optional<EchoReply> get_cached_reply(const Request& request, Duration max_age) {
  thread_local std::map<Request, std::pair<Time, std::optional<EchoReply>>> results;
  const Time now = read_clock();
  std::erase_if(results, [&](const auto& entry) { return entry.second.first < now - max_age; });
  if (!results.contains(request)) {
    results[request] = {now, run_request(request)};
  }
  return results[request].second;
}

}  // namespace

std::optional<EchoReply> probe_hairpins(const NextHopState& next_hop, Address remote, uint16_t port,
                                        size_t full_size, Duration max_age) {
  if (!next_hop.proof_time.has_value()) {
    return EchoReply::kNone;
  }
  std::optional<EchoReply> least_reply;
  for (const HairpinPath& path : list_hairpin_paths(next_hop, remote)) {
    const Request request{path, port, std::max(std::min<size_t>(full_size, path.mtu), kSmallSize)};
    if (const auto reply = get_cached_reply(request, max_age)) {
      least_reply = std::min(least_reply.value_or(*reply), *reply);
    }
  }
  return least_reply;
}

}  // namespace zinnia
