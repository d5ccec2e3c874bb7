#include "io/tunnel_socket.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>

#include "io/poller.h"
#include "tunnel/wire.h"

namespace zinnia {
namespace {

// Holds the input of a 50 ms stall at 5 Gbit/s, because the kernel doubles it. Unused space is
// free.
constexpr int kSocketBufferSize = 16 << 20;
constexpr size_t kMaxAggregateSize = 65536;
// At a multiple of the page size, the starts of all buffers would share a few cache sets.
constexpr size_t kBufferStride = kMaxAggregateSize + 8192 + 256;
constexpr size_t kMaxBatchSize = 16;

template <typename Value>
struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(sizeof(Value))> bytes;
};

// The control buffer of `message` must have room for it.
template <typename Value>
void append_control_message(msghdr& message, int level, int type, Value value) {
  uint8_t* end = static_cast<uint8_t*>(message.msg_control) + message.msg_controllen;
  store(end, cmsghdr{CMSG_LEN(sizeof(value)), level, type});
  store(end + CMSG_LEN(0), value);
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

std::shared_ptr<ByteVector> allocate_buffer(size_t batch_size) {
  return std::make_shared<ByteVector>(std::min(batch_size, kMaxBatchSize) * kBufferStride);
}

void split_aggregate(MutableBytes remaining, size_t datagram_size,
                     absl::FunctionRef<void(MutableBytes)> handler) {
  do {
    const size_t size = std::min(datagram_size, remaining.size());
    // The kernel's copy does not leave the aggregate in the nearest caches.
    for (size_t offset = size; offset < std::min(2 * size, remaining.size()); offset += 64) {
      __builtin_prefetch(&remaining[offset]);
    }
    handler(remaining.first(size));
    remaining = remaining.subspan(size);
  } while (!remaining.empty());
}

uint32_t read_memory_counter(const FileDescriptor& socket, size_t index) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(socket.get_value(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[index];
}

}  // namespace

absl::StatusOr<TunnelSocket> TunnelSocket::open_socket(Address address, size_t batch_size) {
  auto socket = bind_socket(address, allocate_buffer(batch_size), false, false);
  if (socket.ok() && !set_socket_option(socket->socket_, SOL_UDP, UDP_GRO, 1)) {
    return make_errno_status("cannot enable UDP_GRO on " + format_address(address));
  }
  return socket;
}

absl::StatusOr<std::vector<TunnelSocket>> TunnelSocket::open_socket_group(Address address,
                                                                          uint32_t count,
                                                                          size_t batch_size,
                                                                          bool is_floating) {
  const Buffer buffer = allocate_buffer(batch_size);
  std::vector<TunnelSocket> sockets;
  while (sockets.size() < count) {
    // The first socket allows sharing only once it is bound, so an address in use is refused.
    absl::StatusOr<TunnelSocket> socket =
        bind_socket(address, buffer, !sockets.empty(), is_floating);
    if (!socket.ok()) {
      return socket.status();
    }
    set_socket_option(socket->socket_, SOL_SOCKET, SO_REUSEPORT, 1);
    address = socket->address_;
    sockets.push_back(*std::move(socket));
  }
  if (absl::Status status = sockets.back().set_group_filter({}, count); !status.ok()) {
    return status;
  }
  return sockets;
}

absl::StatusOr<TunnelSocket> TunnelSocket::open_group_member() const {
  return bind_socket(address_, receive_buffer_, true, true);
}

absl::Status TunnelSocket::set_group_filter(std::vector<sock_filter> instructions, uint32_t count) {
  instructions.insert(instructions.end(),
                      {
                          {.code = BPF_LD | BPF_W | BPF_ABS, .k = kSourceAddressOffset},
                          {.code = BPF_ALU | BPF_MOD | BPF_K, .k = count},
                          {.code = BPF_RET | BPF_A},
                      });
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  if (setsockopt(socket_.get_value(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    return make_errno_status("cannot divide the receive queue of UDP " + format_address(address_));
  }
  return absl::OkStatus();
}

std::vector<TunnelSocket> TunnelSocket::adopt_sockets(std::vector<FileDescriptor> descriptors,
                                                      size_t batch_size) {
  const Buffer buffer = allocate_buffer(batch_size);
  std::vector<TunnelSocket> sockets;
  for (FileDescriptor& descriptor : descriptors) {
    sockaddr_in local{};
    socklen_t size = sizeof(local);
    check_system_call(
        getsockname(descriptor.get_value(), reinterpret_cast<sockaddr*>(&local), &size),
        "getsockname");
    sockets.push_back({std::move(descriptor),
                       Address::from_parts(ntohl(local.sin_addr.s_addr), ntohs(local.sin_port)),
                       buffer});
  }
  return sockets;
}

absl::StatusOr<TunnelSocket> TunnelSocket::bind_socket(Address address, Buffer receive_buffer,
                                                       bool joins_group, bool is_floating) {
  const std::string operation = "cannot listen on UDP " + format_address(address);
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_in local = convert_address(address);
  socklen_t size = sizeof(local);
  // IP_PMTUDISC_PROBE forbids fragmentation and, unlike IP_PMTUDISC_DO, ignores ICMP errors, which
  // are not authenticated.
  if (!descriptor.is_open() ||
      !set_socket_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE) ||
      !set_socket_option(descriptor, SOL_SOCKET, SO_REUSEPORT, joins_group ? 1 : 0) ||
      !set_socket_option(descriptor, IPPROTO_IP, IP_FREEBIND, is_floating ? 1 : 0) ||
      bind(descriptor.get_value(), reinterpret_cast<sockaddr*>(&local), size) != 0 ||
      getsockname(descriptor.get_value(), reinterpret_cast<sockaddr*>(&local), &size) != 0) {
    return make_errno_status(operation);
  }
  set_socket_buffer_sizes(descriptor, kSocketBufferSize);
  return TunnelSocket(std::move(descriptor),
                      Address::from_parts(address.get_ip(), ntohs(local.sin_port)),
                      std::move(receive_buffer));
}

absl::StatusOr<TunnelSocket> TunnelSocket::open_send_socket(uint32_t ip) {
  absl::StatusOr<TunnelSocket> socket =
      bind_socket(Address::from_parts(ip, 0), allocate_buffer(0), false, true);
  if (socket.ok()) {
    set_socket_option(socket->socket_, SOL_SOCKET, SO_RCVBUF, 0);
  }
  return socket;
}

TunnelSocket::TunnelSocket(FileDescriptor socket, Address address, Buffer receive_buffer)
    : socket_(std::move(socket)), address_(address), receive_buffer_(std::move(receive_buffer)) {}

int TunnelSocket::send_datagrams(Address destination, Bytes datagrams, size_t datagram_size,
                                 uint8_t traffic_class) {
  return send_datagrams(convert_address(destination), datagrams, datagram_size, traffic_class);
}

int TunnelSocket::send_datagrams(const sockaddr_in& destination, Bytes datagrams,
                                 size_t datagram_size, uint8_t traffic_class) {
  iovec data{const_cast<uint8_t*>(datagrams.data()), datagrams.size()};
  msghdr message{.msg_name = const_cast<sockaddr_in*>(&destination),
                 .msg_namelen = sizeof(destination),
                 .msg_iov = &data,
                 .msg_iovlen = 1};
  std::array<ControlBuffer<int>, 2> control{};
  message.msg_control = &control;
  if (datagrams.size() > datagram_size) {
    append_control_message<uint16_t>(message, SOL_UDP, UDP_SEGMENT, datagram_size);
  }
  // Linux derives a priority from these obsolete bits, and only a socket option can override it.
  const bool implies_priority = (traffic_class & (IPTOS_LOWDELAY | IPTOS_THROUGHPUT)) != 0;
  if (implies_priority) {
    set_socket_option(socket_, IPPROTO_IP, IP_TOS, traffic_class);
    set_socket_option(socket_, SOL_SOCKET, SO_PRIORITY, 0);
  } else if (traffic_class != 0) {
    append_control_message<int>(message, IPPROTO_IP, IP_TOS, traffic_class);
  }
  const int error = sendmsg(socket_.get_value(), &message, 0) < 0 ? errno : 0;
  if (implies_priority) {
    set_socket_option(socket_, IPPROTO_IP, IP_TOS, 0);
  }
  return error;
}

void TunnelSocket::send_or_drop_datagrams(Address destination, Bytes datagrams,
                                          size_t datagram_size) {
  int error = send_datagrams(destination, datagrams, datagram_size);
  // GSO needs UDP checksums, a route without IPsec and, before Linux 6.11, checksum offload.
  if ((error == EIO || error == EINVAL) && datagrams.size() > datagram_size) {
    error = 0;
    for (ByteReader reader(datagrams); !reader.is_empty() && error == 0;) {
      const size_t size = std::min(datagram_size, reader.get_remaining().size());
      error = send_datagrams(destination, reader.read_bytes(size), size);
    }
  }
  // Path MTU discovery expects that larger datagrams fail.
  if (error != 0 && (error != EMSGSIZE || datagram_size <= kMinDatagramSize)) {
    ++send_failures_->count;
    send_failures_->last_error = error;
  }
}

bool TunnelSocket::receive_datagrams(size_t max_aggregates,
                                     absl::FunctionRef<void(MutableBytes)> handler,
                                     absl::FunctionRef<void()> on_aggregate) {
  const size_t batch_size = receive_buffer_->size() / kBufferStride;
  for (size_t total = 0; total < max_aggregates; total += batch_size) {
    if (receive_aggregates([&](Address /*source*/, MutableBytes aggregate, size_t datagram_size) {
          on_aggregate();
          split_aggregate(aggregate, datagram_size, handler);
        })) {
      return true;
    }
  }
  return false;
}

bool TunnelSocket::receive_aggregates(
    absl::FunctionRef<void(Address, MutableBytes, size_t)> handler) {
  struct Slot {
    iovec buffer;
    sockaddr_in source;
    std::array<ControlBuffer<in_pktinfo>, 2> control;
  };
  // Earlier releases have the same room, and may inherit a socket with timestamps in a rollback.
  static_assert(sizeof(ControlBuffer<timespec>) + sizeof(ControlBuffer<int>) <=
                sizeof(Slot::control));
  const size_t batch_size = receive_buffer_->size() / kBufferStride;
  std::array<mmsghdr, kMaxBatchSize> messages;
  std::array<Slot, kMaxBatchSize> slots;
  for (size_t index = 0; index < batch_size; ++index) {
    Slot& slot = slots[index];
    slot.buffer = {&(*receive_buffer_)[index * kBufferStride], kMaxAggregateSize};
    messages[index] = {{.msg_name = &slot.source,
                        .msg_namelen = sizeof(slot.source),
                        .msg_iov = &slot.buffer,
                        .msg_iovlen = 1,
                        .msg_control = &slot.control,
                        .msg_controllen = sizeof(slot.control)}};
  }
  const int count = recvmmsg(socket_.get_value(), messages.data(), batch_size, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    const Slot& slot = slots[index];
    const size_t size = messages[index].msg_len;
    size_t segment_size = size;
    msghdr& message = messages[index].msg_hdr;
    for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
         control = CMSG_NXTHDR(&message, control)) {
      // A socket asks only for UDP_GRO, SO_TIMESTAMPNS, IP_RECVTOS and IP_PKTINFO.
      if (control->cmsg_level == SOL_UDP) {
        segment_size = load<int>(CMSG_DATA(control));
      } else if (control->cmsg_level == SOL_SOCKET) {
        const auto time = load<timespec>(CMSG_DATA(control));
        arrival_time_ = time.tv_sec * 1s + time.tv_nsec * 1ns;
      } else if (control->cmsg_type == IP_TOS) {
        arrival_traffic_class_ = *CMSG_DATA(control);
      } else {
        arrival_interface_ = load<in_pktinfo>(CMSG_DATA(control)).ipi_ifindex;
      }
    }
    handler(Address::from_parts(ntohl(slot.source.sin_addr.s_addr), ntohs(slot.source.sin_port)),
            {static_cast<uint8_t*>(slot.buffer.iov_base), size}, segment_size);
  }
  return count < static_cast<int>(batch_size);
}

void TunnelSocket::enable_timestamps() {
  set_socket_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

bool TunnelSocket::disable_gro() {
  int has_gro = 1;
  socklen_t size = sizeof(has_gro);
  getsockopt(socket_.get_value(), SOL_UDP, UDP_GRO, &has_gro, &size);
  if (has_gro == 0) {
    return true;
  }
  set_socket_option(socket_, SOL_UDP, UDP_GRO, 0);
  const bool has_input = wait_until_readable(socket_, {});
  if (has_input) {
    set_socket_option(socket_, SOL_UDP, UDP_GRO, 1);
  }
  return !has_input;
}

uint64_t TunnelSocket::read_receive_drop_count() const {
  return read_memory_counter(socket_, SK_MEMINFO_DROPS);
}

uint64_t TunnelSocket::read_receive_queue_size() const {
  return read_memory_counter(socket_, SK_MEMINFO_RMEM_ALLOC);
}

uint64_t TunnelSocket::read_send_queue_size() const {
  return read_memory_counter(socket_, SK_MEMINFO_WMEM_ALLOC);
}

double TunnelSocket::read_send_buffer_usage() const {
  return static_cast<double>(read_send_queue_size()) /
         static_cast<double>(read_memory_counter(socket_, SK_MEMINFO_SNDBUF));
}

}  // namespace zinnia
