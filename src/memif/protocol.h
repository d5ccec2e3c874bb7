#pragma once

// The control messages and the shared memory of memif 2.0, which DPDK and VPP define. See
// docs/rings.md.

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "io/file_descriptor.h"

namespace zinnia::memif {

inline constexpr uint16_t kVersion = 0x0200;
inline constexpr uint32_t kCookie = 0x03e31f20;
// In slots. Their indexes have 16 bits.
inline constexpr uint8_t kMaxLog2RingSize = 14;
// In bytes.
inline constexpr uint8_t kMaxLog2PackedRingSize = 24;

enum class Mode : uint8_t {
  // A chain of buffers holds one frame.
  kEthernet = 0,
  // Zinnia's extension. A ring has no descriptors, and holds the byte stream of a stream attachment
  // with its control records. See journal/ring-attachments.md.
  kPacked = 128,
};

enum class MessageType : uint16_t {
  kAck = 1,
  kHello,
  kInit,
  kAddRegion,
  kAddRing,
  kConnect,
  kConnected,
  kDisconnect,
};

constexpr bool has_descriptor(MessageType type) {
  return type == MessageType::kAddRegion || type == MessageType::kAddRing;
}

using Name = std::array<char, 32>;
inline constexpr Name kOwnName{"zinnia"};

struct [[gnu::packed]] Hello {
  static constexpr MessageType kType = MessageType::kHello;

  Name name = kOwnName;
  uint16_t min_version = kVersion;
  uint16_t max_version = kVersion;
  uint16_t max_region_index = 0;
  uint16_t max_server_ring_index = 0;
  uint16_t max_client_ring_index = 0;
  uint8_t max_log2_ring_size = kMaxLog2RingSize;
};

struct [[gnu::packed]] Init {
  static constexpr MessageType kType = MessageType::kInit;

  uint16_t version = kVersion;
  uint32_t interface_id = 0;
  Mode mode = Mode::kEthernet;
  std::array<char, 24> secret{};
  Name name = kOwnName;
};

// It carries the descriptor of the memory.
struct [[gnu::packed]] AddRegion {
  static constexpr MessageType kType = MessageType::kAddRegion;

  uint16_t index = 0;
  uint64_t size = 0;
};

// It carries the eventfd with which the ring's writer interrupts its reader.
struct [[gnu::packed]] AddRing {
  static constexpr MessageType kType = MessageType::kAddRing;
  static constexpr uint16_t kClientToServerFlag = 1;

  uint16_t flags = 0;
  uint16_t index = 0;
  uint16_t region_index = 0;
  uint32_t offset = 0;
  uint8_t log2_size = 0;
  uint16_t private_header_size = 0;
};

struct Connect {
  static constexpr MessageType kType = MessageType::kConnect;

  Name interface_name = kOwnName;
};

struct Connected {
  static constexpr MessageType kType = MessageType::kConnected;

  Name interface_name = kOwnName;
};

struct Disconnect {
  static constexpr MessageType kType = MessageType::kDisconnect;

  uint32_t code = 0;
  std::array<char, 96> reason{};
};

// One datagram of the SOCK_SEQPACKET control socket.
struct Message {
  template <Plain Body>
  Body get_body() const {
    return load<Body>(body.data());
  }

  MessageType type{};
  std::array<uint8_t, 126> body{};
};
static_assert(sizeof(Message) == 128);

template <Plain Body>
Message make_message(const Body& body) {
  Message message{Body::kType};
  store(message.body.data(), body);
  return message;
}

struct ReceivedMessage {
  Message message;
  FileDescriptor descriptor;
};

// Neither function blocks.
absl::Status send_message(int socket, const Message& message,
                          const FileDescriptor& descriptor = {});
// Absent if the socket is empty. The end of the connection and a Disconnect are errors with the
// code kUnavailable.
absl::StatusOr<std::optional<ReceivedMessage>> receive_message(int socket);
// Sends the start of `reason` and shuts the socket down.
void send_disconnect(int socket, std::string_view reason);

// In the Ethernet mode, the ring's descriptors follow it. The client advances `head` and the server
// `tail`: from the client, `head` publishes frames, and towards the client empty buffers.
struct RingHeader {
  // The reader sets it while it polls.
  static constexpr uint16_t kMaskInterruptFlag = 1;

  uint32_t cookie;
  uint16_t flags;
  uint16_t head;
  std::array<uint8_t, 56> head_padding;
  uint16_t tail;
  std::array<uint8_t, 62> tail_padding;
};
static_assert(sizeof(RingHeader) == 128);

struct Descriptor {
  // The frame continues in the next buffer.
  static constexpr uint16_t kNextFlag = 1;

  uint16_t flags;
  uint16_t region_index;
  // The capacity of an empty buffer, or else the size of its content.
  uint32_t length;
  uint32_t offset;
  uint32_t metadata;
};

// In the packed mode it follows a RingHeader, whose `head` and `tail` are unused, and precedes the
// ring's bytes. The offsets count bytes modulo 2^32.
struct PackedOffsets {
  uint32_t write_offset;
  std::array<uint8_t, 124> write_padding;
  uint32_t read_offset;
  std::array<uint8_t, 124> read_padding;
};

constexpr size_t get_ring_byte_count(Mode mode, uint8_t log2_size) {
  return sizeof(RingHeader) + (mode == Mode::kPacked ? sizeof(PackedOffsets) + (1U << log2_size)
                                                     : sizeof(Descriptor) << log2_size);
}

}  // namespace zinnia::memif
