#pragma once

#include <absl/status/status.h>

#include <optional>
#include <vector>

#include "memif/channel.h"
#include "memif/region.h"

namespace zinnia::memif {

// The server's side of one connection's set-up. It checks the untrusted client's messages, and owns
// the socket, the mappings and the descriptors for as long as the connection lasts.
class ServerHandshake {
 public:
  static constexpr size_t kMaxRegionCount = 4;
  // For all regions. DPDK's largest rings need 65 MiB with its default buffers.
  static constexpr uint64_t kMaxMemorySize = uint64_t{128} << 20;

  ServerHandshake(FileDescriptor socket, bool needs_packed_mode)
      : socket_(std::move(socket)), needs_packed_mode_(needs_packed_mode) {}

  absl::Status send_hello() const;
  // Answers the client's next message, if there is one. The client gets the message of an error,
  // whose code is kUnavailable if the client has ended the connection.
  absl::Status continue_handshake();
  // The same for a message that a preceding process has answered. It sends nothing.
  absl::Status accept_message(ReceivedMessage received);

  // Only the destructor may follow.
  void close_socket() { socket_ = {}; }

  bool is_complete() const { return is_complete_; }
  const FileDescriptor& get_socket() const { return socket_; }
  const std::vector<ReceivedMessage>& get_messages() const { return messages_; }

  // These two need a complete handshake.
  const FileDescriptor& get_input_interrupt() const;
  // See create_ring_pair() for `buffer_count`.
  Channel create_channel(Channel::InterruptFunction send_interrupt, uint32_t buffer_count) const;

 private:
  absl::Status accept_init(const Init& init);
  absl::Status accept_region(const AddRegion& request, const FileDescriptor& memory);
  absl::Status accept_ring(const AddRing& request, const FileDescriptor& interrupt);
  absl::Status accept_connect();

  FileDescriptor socket_;
  bool needs_packed_mode_;
  std::vector<ReceivedMessage> messages_;
  std::vector<Region> regions_;
  RingLayout layout_;
  // The indexes of the rings' messages in `messages_`.
  size_t input_message_index_ = 0;
  size_t output_message_index_ = 0;
  bool is_complete_ = false;
};

}  // namespace zinnia::memif
