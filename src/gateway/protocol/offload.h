#pragma once

#include <optional>

#include "packet/packet_view.h"
#include "zinnia/function.pb.h"

namespace zinnia {

// Ends the kernel's offloads, so that virtual links carry only wire-sized frames with complete
// checksums. A checksum is "partial" if its field holds only the sum of the pseudo-header.

// The header in front of each frame of a TAP device with IFF_VNET_HDR (virtio 1.2, 5.1.6).
struct VirtioHeader {
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kGsoTcpIpv4 = 1;
  static constexpr uint8_t kGsoTcpIpv6 = 4;
  static constexpr uint8_t kGsoEcn = 0x80;

  uint8_t flags = 0;
  uint8_t gso_type = 0;
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

inline constexpr uint16_t kTcpChecksumOffset = 16;
inline constexpr uint8_t kTcpPush = 0x08;

// Offsets in the frame of `view`, which has ports.
size_t get_transport_offset(const PacketView& view);
size_t get_payload_offset(const PacketView& view);

// The partial checksum of a packet with the addresses and the protocol of `view`.
uint16_t compute_partial_checksum(const PacketView& view, size_t transport_size);
bool has_partial_checksum(const PacketView& view);

// Completes the partial checksum at `offset` of `covered`, the bytes that it protects.
void complete_checksum(MutableBytes covered, size_t offset);

// Sets the length in the IP header `header`, and updates the checksum of an IPv4 header.
void set_ip_packet_size(uint8_t* header, size_t size);

// Appends the TCP or UDP packet `view`, which has a partial checksum, as packets with at most
// `segment_size` bytes of payload. Fails if that would make an excessive number of packets.
[[nodiscard]] bool append_segments(const PacketView& view, size_t segment_size,
                                   ByteVector& records);

// Appends the frames of `packet`, a VirtioHeader and a frame, or returns why it is dropped.
std::optional<proto::DropReason> append_tap_packet(MutableBytes packet, ByteVector& records);

}  // namespace zinnia
