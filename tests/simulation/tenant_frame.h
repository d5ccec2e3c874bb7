#pragma once

#include <optional>

#include "base/bytes.h"

namespace zinnia::simulation {

// The addresses and ports of a UDP packet over IPv4.
struct FlowTuple {
  uint32_t source = 0;
  uint32_t destination = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;

  FlowTuple get_reverse() const { return {destination, source, destination_port, source_port}; }
  auto operator<=>(const FlowTuple&) const = default;
};

// Identifies a packet. It stands at the start of the UDP payload.
struct PacketTag {
  static constexpr uint32_t kUnsolicited = UINT32_MAX;

  uint16_t slice_index = 0;
  // The attachment that sent it: 0 for `lan`, 1 for `wan`.
  uint16_t side = 0;
  // Counts the packets of one side. kUnsolicited marks a packet that the firewall must drop.
  uint32_t sequence = 0;
};

inline constexpr size_t kMinFrameSize = 60;
inline constexpr size_t kMaxFrameSize = 1514;

// Appends a record with a frame of `size` bytes to `records`.
void append_frame_record(const FlowTuple& tuple, const PacketTag& tag, size_t size,
                         ByteVector& records);

// `frame` has at least kMinFrameSize bytes.
FlowTuple read_tuple(Bytes frame);
PacketTag read_tag(Bytes frame);
// The tags of the frames whose headers are wholly inside `bytes`.
std::vector<PacketTag> find_tags(Bytes bytes);
// Checks the IPv4 header checksum and the payload.
bool is_frame_intact(Bytes frame);

}  // namespace zinnia::simulation
