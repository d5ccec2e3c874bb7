#pragma once

// Encoding of the segments and acknowledgements that links, the log and snapshots share.

#include <optional>

#include "tunnel/outbox.h"

namespace zinnia {

inline constexpr size_t kMaxAckRanges = 32;
inline constexpr Duration kLazyAckDelay = 8ms;

// How long the receiver of a stream on the clean `path` may hold its acknowledgement.
inline Duration get_lazy_ack_delay(const Path& path) {
  return path.is_cpu_contended() ? kDeferredAckDelay : kLazyAckDelay;
}

// Where a stream's messages go, and the header that precedes each.
struct StreamRoute {
  MessageWriter writer;
  MessageType type;
  Bytes header;
};

struct Segment {
  SegmentHeader header;
  Bytes bytes;

  uint64_t get_end() const { return header.offset + bytes.size(); }
};

struct Ack {
  AckHeader header;
  // Holds AckRange structures in ascending order.
  Bytes ranges;
};

// Each takes the rest of the message and returns nullopt if it is malformed.
inline std::optional<Segment> parse_segment(ByteReader reader) {
  const auto header = reader.read_object<SegmentHeader>();
  const Bytes bytes = reader.get_remaining();
  if (reader.has_failed() || header.offset > kMaxStreamOffset ||
      (header.first_record != SegmentHeader::kNoRecord && header.first_record >= bytes.size())) {
    return std::nullopt;
  }
  return Segment{header, bytes};
}
std::optional<Ack> parse_ack(ByteReader reader);
std::optional<Skip> parse_skip(ByteReader reader);

enum class SegmentMode {
  kNormal,
  // The acknowledgement may wait for get_lazy_ack_delay().
  kLazyAck,
  // Avoids a split, because the loss of either part would need the whole segment again.
  kRepair,
};

// Appends a segment message with room for up to `max_size` stream bytes, and returns that room.
// `record` is the offset of the first record that starts at or above `offset`, if that is known.
MutableBytes append_segment(const StreamRoute& route, uint64_t offset, uint64_t max_size,
                            uint32_t serial, uint64_t record,
                            SegmentMode mode = SegmentMode::kNormal);

// Sends `segment` again, split as the datagram size requires.
void forward_segment(const StreamRoute& route, const Segment& segment);

// Serials wrap around.
inline bool is_serial_after(uint32_t left, uint32_t right) {
  return static_cast<int32_t>(left - right) > 0;
}

// Zero stands for no serial.
inline uint32_t get_later_serial(uint32_t left, uint32_t right) {
  return left == 0 || (right != 0 && is_serial_after(right, left)) ? right : left;
}

}  // namespace zinnia
