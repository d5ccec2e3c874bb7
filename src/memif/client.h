#pragma once

#include <absl/status/status.h>

#include <optional>

#include "memif/channel.h"
#include "memif/region.h"

namespace zinnia::memif {

// The client's side of one connection: it creates the memory, and has one ring in each direction.
class Client {
 public:
  // `socket` is a connected SOCK_SEQPACKET socket that outlives the client.
  Client(int socket, Mode mode) : socket_(socket), mode_(mode) {}

  // Answers the server's next message, if there is one. An error has the server's reason.
  absl::Status continue_handshake();
  // Null until the handshake is complete.
  Channel* get_channel() { return channel_.has_value() ? &*channel_ : nullptr; }
  const FileDescriptor& get_input_interrupt() const { return input_interrupt_; }
  // The rings are valid from the first answer on.
  const RingLayout& get_layout() const { return layout_; }

 private:
  absl::Status create_rings(const Hello& hello);
  absl::Status send_add_ring(const Ring& ring, uint16_t flags, const FileDescriptor& interrupt);

  int socket_;
  Mode mode_;
  size_t received_count_ = 0;
  FileDescriptor memory_;
  std::optional<Region> region_;
  FileDescriptor input_interrupt_;
  FileDescriptor output_interrupt_;
  RingLayout layout_;
  // Until `channel_` takes them.
  std::unique_ptr<RingPair> rings_;
  std::optional<Channel> channel_;
};

}  // namespace zinnia::memif
