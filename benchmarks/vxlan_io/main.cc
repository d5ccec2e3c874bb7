// Sends VXLAN packets over a veth pair and receives them, on one thread. Prints the CPU time per
// frame of both steps. The sender's includes the receiver's softirq. See ../vxlan_io.py.
#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>

#include <random>

#include "base/clock.h"
#include "gateway/protocol/vxlan_batch.h"
#include "io/tunnel_socket.h"
#include "kernel_rings.h"
#include "packet/checksum.h"

namespace zinnia {
namespace {

constexpr size_t kBatchSize = 128;
constexpr size_t kBatchCount = 1000;
constexpr uint32_t kSenderIp = 0xac100001;
constexpr uint32_t kReceiverIp = 0xac100002;
constexpr uint16_t kVxlanPort = 4789;

struct Frame {
  Bytes bytes;
  OuterFields fields;
};
using Sender = std::function<void(std::span<const Frame>)>;
// Returns the number of packets.
using Receiver = std::function<size_t()>;

int get_interface_index() { return static_cast<int>(if_nametoindex("underlay")); }
Address get_receiver_address() { return Address::from_parts(kReceiverIp, kVxlanPort); }

std::vector<Frame> build_frames(std::string_view sizes, uint32_t flow_count) {
  static const ByteVector kZeros(1464, 0);
  constexpr std::array kImixSizes{64, 64, 64, 64, 64, 64, 64, 590, 590, 590, 590, 1464};
  std::mt19937 random(flow_count);
  std::vector<Frame> frames(kBatchSize * kBatchCount);
  for (Frame& frame : frames) {
    frame.bytes = Bytes(kZeros).first(
        sizes == "imix" ? kImixSizes[random() % kImixSizes.size()]
                        : std::min(kZeros.size(), std::stoul(std::string(sizes))));
    frame.fields.flow_hash = random() % flow_count * 0x9e3779b1U;
  }
  return frames;
}

std::shared_ptr<std::vector<TunnelSocket>> open_send_sockets() {
  auto sockets = std::make_shared<std::vector<TunnelSocket>>();
  const sockaddr_in remote = convert_address(get_receiver_address());
  while (sockets->size() < kVxlanSourcePortCount) {
    sockets->push_back(TunnelSocket::open_send_socket(kSenderIp).value());
    check_system_call(connect(sockets->back().get_descriptor().get_value(),
                              reinterpret_cast<const sockaddr*>(&remote), sizeof(remote)),
                      "connect");
  }
  return sockets;
}

Sender make_sendmsg_sender(const VxlanCodec& codec, bool uses_gso) {
  return [&codec, uses_gso, sockets = open_send_sockets(), batch = VxlanBatch(),
          datagrams = ByteVector()](std::span<const Frame> frames) mutable {
    batch.clear_frames();
    for (const Frame& frame : frames) {
      batch.add_frame(frame.bytes, frame.fields, uses_gso);
    }
    for (const VxlanBatch::Aggregate& aggregate : batch.get_aggregates()) {
      datagrams.clear();
      for (const Bytes frame : aggregate.frames) {
        codec.append_datagram(frame, datagrams);
      }
      (*sockets)[aggregate.fields.get_source_port_index()].send_datagrams(
          get_receiver_address(), datagrams, kVxlanHeaderSize + aggregate.frames.front().size());
    }
  };
}

// One call for each connected socket.
Sender make_sendmmsg_sender(const VxlanCodec& codec, bool uses_gso) {
  struct Slot {
    ByteVector datagrams;
    iovec data{};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control{};
  };
  return [&codec, uses_gso, sockets = open_send_sockets(), batch = VxlanBatch(),
          slots = std::vector<Slot>(kBatchSize),
          messages = std::array<std::vector<mmsghdr>, kVxlanSourcePortCount>()](
             std::span<const Frame> frames) mutable {
    batch.clear_frames();
    for (const Frame& frame : frames) {
      batch.add_frame(frame.bytes, frame.fields, uses_gso);
    }
    for (size_t index = 0; const VxlanBatch::Aggregate& aggregate : batch.get_aggregates()) {
      Slot& slot = slots[index++];
      slot.datagrams.clear();
      for (const Bytes frame : aggregate.frames) {
        codec.append_datagram(frame, slot.datagrams);
      }
      slot.data = {slot.datagrams.data(), slot.datagrams.size()};
      store(slot.control.data(), cmsghdr{CMSG_LEN(sizeof(uint16_t)), SOL_UDP, UDP_SEGMENT});
      store<uint16_t>(&slot.control[CMSG_LEN(0)],
                      kVxlanHeaderSize + aggregate.frames.front().size());
      messages[aggregate.fields.get_source_port_index()].push_back(
          {{nullptr, 0, &slot.data, 1, slot.control.data(),
            aggregate.frames.size() > 1 ? slot.control.size() : 0}});
    }
    for (size_t port = 0; port < messages.size(); ++port) {
      sendmmsg((*sockets)[port].get_descriptor().get_value(), messages[port].data(),
               messages[port].size(), 0);
      messages[port].clear();
    }
  };
}

// Without a UDP checksum, which favors the rings.
void build_packet(const VxlanCodec& codec, const Frame& frame, ByteVector& packet) {
  const size_t ip_size = kVxlanOverhead + frame.bytes.size();
  iphdr ip{.ihl = 5,
           .version = 4,
           .tot_len = htons(ip_size),
           .ttl = 64,
           .protocol = IPPROTO_UDP,
           .saddr = htonl(kSenderIp),
           .daddr = htonl(kReceiverIp)};
  Checksum checksum;
  checksum.add_bytes(view_object(ip));
  ip.check = checksum.get_result();
  packet.clear();
  append_object(packet, ethhdr{{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, htons(ETH_P_IP)});
  append_object(packet, ip);
  append_object(packet, std::array<uint16_t, 4>{htons(50000 + frame.fields.get_source_port_index()),
                                                htons(kVxlanPort), htons(ip_size - sizeof(ip))});
  codec.append_datagram(frame.bytes, packet);
}

Sender make_ring_sender(const VxlanCodec& codec, const auto& ring) {
  return [&codec, ring, packet = ByteVector()](std::span<const Frame> frames) mutable {
    for (const Frame& frame : frames) {
      build_packet(codec, frame, packet);
      ring->add_packet(packet);
    }
    ring->send_packets();
  };
}

Sender make_sender(std::string_view method, const VxlanCodec& codec) {
  if (method == "ring") {
    return make_ring_sender(codec,
                            std::make_shared<PacketRing>(get_interface_index(), PACKET_TX_RING));
  }
  if (method == "xdp") {
    return make_ring_sender(codec, std::make_shared<XdpSocket>(get_interface_index(), false));
  }
  return method.starts_with("sendmmsg") ? make_sendmmsg_sender(codec, method.ends_with("gso"))
                                        : make_sendmsg_sender(codec, method.ends_with("gso"));
}

Receiver make_receiver(std::string_view method) {
  if (method == "xdp") {
    return std::bind_front(&XdpSocket::receive_packets,
                           std::make_shared<XdpSocket>(get_interface_index(), true));
  }
  const auto socket =
      std::make_shared<TunnelSocket>(TunnelSocket::open_socket(get_receiver_address(), 16).value());
  if (method == "ring") {
    // The socket only prevents ICMP errors.
    sock_filter drop_all{.code = BPF_RET};
    set_option(socket->get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
    return [socket, ring = std::make_shared<PacketRing>(get_interface_index(), PACKET_RX_RING)] {
      return ring->receive_packets();
    };
  }
  set_option(socket->get_descriptor(), SOL_UDP, UDP_GRO, method == "gro" ? 1 : 0);
  set_option(socket->get_descriptor(), IPPROTO_IP, IP_PKTINFO, 1);
  set_option(socket->get_descriptor(), IPPROTO_IP, IP_RECVTOS, 1);
  return [socket] {
    size_t count = 0;
    socket->receive_datagrams(kBatchSize, [&](MutableBytes /*datagram*/) { ++count; });
    return count;
  };
}

void run_benchmark(std::span<char*> arguments) {
  const VxlanCodec codec(1, 1450);
  const Sender send_frames = make_sender(arguments[0], codec);
  check_system_call(setns(open(arguments[4], O_RDONLY | O_CLOEXEC), CLONE_NEWNET), "setns");
  const Receiver receive_frames = make_receiver(arguments[1]);
  const std::vector<Frame> frames = build_frames(arguments[2], std::stoi(arguments[3]));
  size_t received_count = 0;
  Duration send_time{};
  const Duration start_time = read_thread_cpu_time();
  for (size_t offset = 0; offset < frames.size(); offset += kBatchSize) {
    send_time -= read_thread_cpu_time();
    send_frames(std::span(frames).subspan(offset, kBatchSize));
    send_time += read_thread_cpu_time();
    received_count += receive_frames();
  }
  if (received_count < frames.size() * 99 / 100) {
    throw std::runtime_error(fmt::format("{} of {} frames arrived", received_count, frames.size()));
  }
  fmt::print("{} {}\n", send_time.count() / frames.size(),
             (read_thread_cpu_time() - start_time - send_time).count() / frames.size());
}

}  // namespace
}  // namespace zinnia

int main(int argc, char** argv) try {
  if (argc != 6) {
    throw std::invalid_argument("expected SENDER RECEIVER SIZE FLOW_COUNT RECEIVER_NAMESPACE");
  }
  zinnia::run_benchmark({argv + 1, argv + argc});
} catch (const std::exception& error) {
  std::fprintf(stderr, "vxlan_io: %s\n", error.what());
  return 1;
}
