#pragma once

#include "base/bytes.h"
#include "base/protocol.h"

namespace zinnia {

inline constexpr size_t kEthernetHeaderLength = 14;

// Appends the record of the frame that consists of `headers` and `payload`. Returns the copy of the
// frame, which is valid until `records` grows.
inline MutableBytes append_record(ByteVector& records, Bytes headers, Bytes payload = {}) {
  const size_t size = headers.size() + payload.size();
  append_object(records, __builtin_bswap32(static_cast<uint32_t>(size)));
  append_bytes(records, headers);
  append_bytes(records, payload);
  return MutableBytes(records).last(size);
}

// Removes the first record from `records`, which holds whole records, and returns its frame.
template <typename Byte>
std::span<Byte> take_record(std::span<Byte>& records) {
  const std::span<Byte> frame = records.subspan(kRecordHeaderSize, load_be32(records.data()));
  records = records.subspan(kRecordHeaderSize + frame.size());
  return frame;
}

}  // namespace zinnia
