#pragma once

#include "base/bytes.h"
#include "base/protocol.h"

namespace zinnia {

inline constexpr size_t kEthernetHeaderLength = 14;

// An IEEE 802.1Q tag with VLAN ID 0 gives only a priority, so its frame counts as untagged. Returns
// 0 if `frame` has no such tag.
inline size_t get_priority_tag_size(Bytes frame) {
  constexpr size_t kTagSize = 4;
  const bool has_tag = frame.size() >= kEthernetHeaderLength + kTagSize &&
                       (load_be32(&frame[12]) & 0xffff0fff) == 0x81000000;
  return has_tag ? kTagSize : 0;
}

// Appends the record of the frame that consists of `headers` and `payload`. Returns the copy of the
// frame, which is valid until `records` grows.
inline MutableBytes append_record(ByteVector& records, Bytes headers, Bytes payload = {}) {
  const size_t size = headers.size() + payload.size();
  append_object(records, __builtin_bswap32(static_cast<uint32_t>(size)));
  append_bytes(records, headers);
  append_bytes(records, payload);
  return MutableBytes(records).last(size);
}

// In the ingress of a VXLAN lane, a record with a body of this size has the outer UDP source port
// of the frames that follow it.
inline constexpr size_t kSourcePortRecordSize = 2;

inline void append_source_port_record(ByteVector& records, uint16_t source_port) {
  append_object(records, __builtin_bswap32(kSourcePortRecordSize));
  append_object(records, __builtin_bswap16(source_port));
}

// Removes the first record from `records`, which holds whole records, and returns its frame.
template <typename Byte>
std::span<Byte> take_record(std::span<Byte>& records) {
  const std::span<Byte> frame = records.subspan(kRecordHeaderSize, load_be32(records.data()));
  records = records.subspan(kRecordHeaderSize + frame.size());
  return frame;
}

inline size_t count_records(Bytes records) {
  size_t count = 0;
  for (; !records.empty(); take_record(records)) {
    ++count;
  }
  return count;
}

// Returns the longest prefix of unchecked `bytes` that consists of whole records with frames.
inline Bytes get_whole_frames(Bytes bytes) {
  Bytes remaining = bytes;
  while (remaining.size() >= kRecordHeaderSize && load_be32(remaining.data()) >= kMinPacketSize &&
         load_be32(remaining.data()) <= remaining.size() - kRecordHeaderSize) {
    take_record(remaining);
  }
  return bytes.first(bytes.size() - remaining.size());
}

}  // namespace zinnia
