#include "simulation/tenant_frame.h"

#include <algorithm>

#include "base/protocol.h"
#include "packet/frame_builder.h"

namespace zinnia::simulation {
namespace {

constexpr size_t kIpOffset = 14;
constexpr size_t kUdpOffset = 34;
constexpr size_t kTagOffset = 42;
constexpr size_t kFillOffset = kTagOffset + sizeof(PacketTag);

Bytes get_headers() {
  static const ByteVector headers = build_frame({.payload_size = 0});
  return headers;
}

uint16_t compute_header_checksum(Bytes frame) {
  return compute_reference_checksum(frame.subspan(kIpOffset, kUdpOffset - kIpOffset));
}

}  // namespace

void append_frame_record(const FlowTuple& tuple, const PacketTag& tag, size_t size,
                         ByteVector& records) {
  append_object(records, __builtin_bswap32(size));
  append_bytes(records, get_headers());
  append_object(records, tag);
  records.resize(records.size() + size - kFillOffset, static_cast<uint8_t>(tag.sequence));

  const MutableBytes frame = MutableBytes(records).last(size);
  store_be16(&frame[kIpOffset + 2], size - kIpOffset);
  store_be32(&frame[kIpOffset + 12], tuple.source);
  store_be32(&frame[kIpOffset + 16], tuple.destination);
  store_be16(&frame[kIpOffset + 10], 0);
  store_be16(&frame[kIpOffset + 10], compute_header_checksum(frame));
  store_be16(&frame[kUdpOffset], tuple.source_port);
  store_be16(&frame[kUdpOffset + 2], tuple.destination_port);
  store_be16(&frame[kUdpOffset + 4], size - kUdpOffset);
  // Zero stands for no UDP checksum.
  store_be16(&frame[kUdpOffset + 6], 0);
}

FlowTuple read_tuple(Bytes frame) {
  return {load_be32(&frame[kIpOffset + 12]), load_be32(&frame[kIpOffset + 16]),
          load_be16(&frame[kUdpOffset]), load_be16(&frame[kUdpOffset + 2])};
}

PacketTag read_tag(Bytes frame) { return load<PacketTag>(&frame[kTagOffset]); }

std::vector<PacketTag> find_tags(Bytes bytes) {
  std::vector<PacketTag> tags;
  while (const void* frame = memmem(bytes.data(), bytes.size(), get_headers().data(), kIpOffset)) {
    bytes = bytes.subspan(static_cast<const uint8_t*>(frame) - bytes.data());
    if (bytes.size() >= kFillOffset) {
      tags.push_back(read_tag(bytes));
    }
    bytes = bytes.subspan(kIpOffset);
  }
  return tags;
}

bool is_frame_intact(Bytes frame) {
  return frame.size() >= kMinFrameSize && compute_header_checksum(frame) == 0 &&
         std::ranges::all_of(frame.subspan(kFillOffset),
                             [fill = static_cast<uint8_t>(read_tag(frame).sequence)](uint8_t byte) {
                               return byte == fill;
                             });
}

}  // namespace zinnia::simulation
