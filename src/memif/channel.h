#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>

#include "memif/ring_pair.h"

namespace zinnia::memif {

// The descriptors of a connection, which its handshake owns.
struct ChannelDescriptors {
  int socket = -1;
  int input_interrupt = -1;
  int output_interrupt = -1;
};

// A connection after its handshake, as a non-blocking byte stream of records.
//
// Its owner calls receive_bytes() when the socket or the input interrupt is readable. After that
// call and after an incomplete send_bytes(), it polls RingPair::check_events() until that ends the
// polling. A polled connection makes no system call.
class Channel {
 public:
  using InterruptFunction = std::function<void(int event_descriptor)>;

  Channel(std::unique_ptr<RingPair> rings, ChannelDescriptors descriptors,
          InterruptFunction send_interrupt)
      : rings_(std::move(rings)),
        descriptors_(descriptors),
        send_interrupt_(std::move(send_interrupt)) {}

  // Both return the number of bytes, or nothing once the connection has ended. The socket is then
  // readable, and receive_bytes() first returns the input that precedes the end.
  std::optional<size_t> receive_bytes(MutableBytes space);
  std::optional<size_t> send_bytes(Bytes records);
  // Why the connection has ended.
  const absl::Status& get_status() const { return status_; }

  RingPair& get_rings() { return *rings_; }
  const RingPair& get_rings() const { return *rings_; }

 private:
  // Ends the connection after an error of `rings_`.
  void report_ring_error();

  std::unique_ptr<RingPair> rings_;
  ChannelDescriptors descriptors_;
  InterruptFunction send_interrupt_;
  absl::Status status_;
};

}  // namespace zinnia::memif
