#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <linux/filter.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"
#include "io/file_descriptor.h"

namespace zinnia {

// A non-blocking UDP socket with GSO. One carries all traffic between switches, and others serve
// VXLAN attachments.
class TunnelSocket {
 public:
  // The socket has GRO. Each of the `batch_size` buffers holds one aggregate of up to 64 KiB.
  static absl::StatusOr<TunnelSocket> open_socket(Address address, size_t batch_size = 4);

  // Opens `count` sockets on one address. A datagram goes to the one whose index is its source IP
  // address modulo `count`, so that a sender which fills a receive buffer delays few others.
  // With `is_floating`, the machine need not have the address yet.
  //
  // They have no GRO: a read could not tell several datagrams from one whose inner UDP packet is
  // unsegmented, in which a tenant's payload stands where the further headers would.
  static absl::StatusOr<std::vector<TunnelSocket>> open_socket_group(Address address,
                                                                     uint32_t count,
                                                                     size_t batch_size,
                                                                     bool is_floating = false);

  // Adds a socket to the group of this one, with the next index. Closing a socket changes the index
  // of another.
  absl::StatusOr<TunnelSocket> open_group_member() const;
  // `instructions` may return the index of a datagram's socket. They precede the rule above.
  absl::Status set_group_filter(std::vector<sock_filter> instructions, uint32_t count);
  static constexpr auto kSourceAddressOffset = static_cast<uint32_t>(SKF_NET_OFF + 12);

  // Opens a socket that only sends, from an ephemeral port. The machine need not have `ip` yet.
  static absl::StatusOr<TunnelSocket> open_send_socket(uint32_t ip);

  // Takes over sockets that another process has opened with one of the above.
  static std::vector<TunnelSocket> adopt_sockets(std::vector<FileDescriptor> descriptors,
                                                 size_t batch_size = 4);

  const FileDescriptor& get_descriptor() const { return socket_; }
  Address get_address() const { return address_; }

  // Sends all or none of `datagrams`, which are as in Host::send_datagrams(), in one system call.
  // Returns zero or the errno. A `traffic_class` of zero selects the socket's, and only such a send
  // is thread-safe. No `traffic_class` changes the priority in this machine's qdiscs.
  int send_datagrams(Address destination, Bytes datagrams, size_t datagram_size,
                     uint8_t traffic_class = 0);
  // The kernel reads `destination` itself, as SendFence requires.
  int send_datagrams(const sockaddr_in& destination, Bytes datagrams, size_t datagram_size,
                     uint8_t traffic_class = 0);

  // The same, but sends them one by one if the route refuses GSO, and counts a failure.
  void send_or_drop_datagrams(Address destination, Bytes datagrams, size_t datagram_size);

  // Passes each waiting datagram to `handler`, until none is left or the kernel has returned about
  // `max_aggregates` GRO aggregates. A datagram is valid during the call. Returns whether none is
  // left. `on_aggregate` runs before the datagrams of each aggregate.
  bool receive_datagrams(
      size_t max_aggregates, absl::FunctionRef<void(MutableBytes)> handler,
      absl::FunctionRef<void()> on_aggregate = [] {});

  // Passes one batch of aggregates to `handler`, each with its source and the size of its
  // datagrams. Returns whether none is left.
  bool receive_aggregates(absl::FunctionRef<void(Address, MutableBytes, size_t)> handler);
  // Of the aggregate that `handler` has. Zero unless the socket has IP_PKTINFO.
  int get_arrival_interface() const { return arrival_interface_; }
  // The same for IP_RECVTOS.
  uint8_t get_arrival_traffic_class() const { return arrival_traffic_class_; }
  // When the kernel received that aggregate, by CLOCK_REALTIME. Empty without enable_timestamps().
  std::optional<Time> get_arrival_time() const { return arrival_time_; }
  void enable_timestamps();

  // Returns false and keeps GRO while input waits, whose aggregates would lose their sizes.
  bool disable_gro();

  uint64_t get_send_failure_count() const { return send_failures_->count; }
  // The errno of the last failed send.
  int get_last_send_error() const { return send_failures_->last_error; }
  // Aggregates that the kernel dropped because the receive buffer was full.
  uint64_t read_receive_drop_count() const;
  // The kernel's memory for the waiting datagrams: for each, its size plus at least
  // kMinDatagramOverhead.
  uint64_t read_receive_queue_size() const;
  static constexpr size_t kMinDatagramOverhead = 64;
  // The same for the sent datagrams that have not left the machine.
  uint64_t read_send_queue_size() const;
  // That size as a fraction of the send buffer.
  double read_send_buffer_usage() const;

 private:
  using Buffer = std::shared_ptr<ByteVector>;
  struct SendFailures {
    std::atomic<uint64_t> count;
    std::atomic<int> last_error;
  };

  TunnelSocket(FileDescriptor socket, Address address, Buffer receive_buffer);
  static absl::StatusOr<TunnelSocket> bind_socket(Address address, Buffer receive_buffer,
                                                  bool joins_group, bool is_floating);

  FileDescriptor socket_;
  Address address_;
  int arrival_interface_ = 0;
  uint8_t arrival_traffic_class_ = 0;
  std::optional<Time> arrival_time_;
  // The sockets of a group share one.
  Buffer receive_buffer_;
  std::unique_ptr<SendFailures> send_failures_ = std::make_unique<SendFailures>();
};

}  // namespace zinnia
