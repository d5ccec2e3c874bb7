#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

// Builds and verifies the generator's Ethernet frames.
//
// Each frame carries a 14-byte tag at the start of its payload. A 64-byte IPv4 TCP frame has only
// 10 bytes of payload, so IPv4 TCP keeps 2 bytes of the tag in the IP identification and 2 in the
// urgent pointer. The rest of the payload is a pattern that the sequence number selects.
namespace zinnia::traffic {

inline constexpr int kTenantBits = 12;
inline constexpr int kFlowBits = 28;
inline constexpr int kSequenceBits = 24;
// The send time is in ticks and wraps after 275 s. Receivers restore the high bits.
inline constexpr int kTimeBits = 29;
inline constexpr Duration kTick = 512ns;

inline constexpr size_t kMinFrameSize = 64;

enum class PacketKind : uint8_t {
  kOpen,
  kOpenReply,
  kData,
  kClose,
  kCloseReply,
  // These two have no sequence number.
  kProbe,
  kDenied,
};

struct Tag {
  uint32_t tenant = 0;
  uint32_t flow = 0;
  uint32_t sequence = 0;
  uint32_t time = 0;
  PacketKind kind = PacketKind::kData;
};

enum class Protocol : uint8_t { kIcmp = 1, kTcp = 6, kUdp = 17 };

// An IPv6 address is fd00::/96 plus the 32 bits here. The ICMP echo identifier is the client port,
// and the server port of ICMP is zero.
struct Tuple {
  uint32_t client_address = 0;
  uint32_t server_address = 0;
  uint16_t client_port = 0;
  uint16_t server_port = 0;
  Protocol protocol = Protocol::kUdp;
  bool is_ipv6 = false;

  bool operator==(const Tuple&) const = default;
};

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpAck = 0x10;

// Every segment advertises this value. SYN segments offer the window scale.
inline constexpr uint32_t kTcpWindow = 65535;
inline constexpr int kTcpWindowScale = 13;

struct Packet {
  Tag tag;
  Tuple tuple;
  // From the server to the client.
  bool is_reverse = false;
  uint8_t tcp_flags = 0;
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgment = 0;
  uint32_t frame_size = 0;

  uint32_t get_header_size() const;
  // Sets frame_size to `size`, or to the smallest size that holds the headers and the tag.
  void set_frame_size(uint32_t size);
  // The TCP sequence numbers that the segment occupies.
  uint32_t get_tcp_length() const;
};

// Writes packet.frame_size bytes to `frame`.
void build_frame(const Packet& packet, uint8_t* frame);

// Two defects that leave the tag of an IPv4 frame readable.
void invalidate_ipv4_checksum(uint8_t* frame);
void invalidate_ipv4_length(uint8_t* frame);

enum class FrameStatus : uint8_t {
  kIntact,
  // The tag is intact, but a header, a checksum or the payload is not.
  kDamaged,
  kUnreadable,
  // An ICMP error with valid checksums, addressed to the sender of the packet that it quotes. The
  // parsed packet is the quoted one.
  kIcmpError,
};

// Fills `packet` unless the result is kUnreadable.
FrameStatus parse_frame(Bytes frame, Packet& packet);

}  // namespace zinnia::traffic
