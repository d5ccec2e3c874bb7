#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "base/address.h"
#include "base/bytes.h"
#include "switch/file_descriptor.h"

namespace zinnia {

// The non-blocking UDP socket that carries all traffic between switches, with GSO and GRO.
class TunnelSocket {
 public:
  static absl::StatusOr<TunnelSocket> open_socket(Address address);

  const FileDescriptor& get_descriptor() const { return socket_; }
  Address get_address() const { return address_; }

  // See Host::send_datagrams(). Datagrams that the kernel refuses are dropped and counted.
  void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size);

  // Passes each waiting datagram to `handler`, until none is left or the kernel has returned about
  // `max_aggregates` GRO aggregates. A datagram is valid during the call. Returns whether none is
  // left.
  bool receive_datagrams(size_t max_aggregates, absl::FunctionRef<void(MutableBytes)> handler);

  uint64_t get_send_failure_count() const { return send_failure_count_; }
  // The errno of the last failed send.
  int get_last_send_error() const { return last_send_error_; }
  // Aggregates that the kernel dropped because the receive buffer was full.
  uint64_t read_receive_drop_count() const;

 private:
  TunnelSocket(FileDescriptor socket, Address address);

  FileDescriptor socket_;
  Address address_;
  ByteVector receive_buffer_;
  uint64_t send_failure_count_ = 0;
  int last_send_error_ = 0;
};

}  // namespace zinnia
