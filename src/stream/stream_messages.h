#pragma once

// Encoding of the segments and acknowledgements that links, the log and snapshots share.

#include <optional>

#include "tunnel/outbox.h"

namespace zinnia {

inline constexpr size_t kMaxAckRanges = 32;
inline constexpr Duration kLazyAckDelay = 8ms;

// How long the receiver of a stream on `path` may hold its acknowledgement.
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
inline std::optional<Ack> parse_ack(ByteReader reader) {
  const auto header = reader.read_object<AckHeader>();
  if (reader.has_failed() || header.received > kMaxStreamOffset ||
      header.consumed > header.received ||
      reader.get_remaining().size() > kMaxAckRanges * sizeof(AckRange) ||
      reader.get_remaining().size() % sizeof(AckRange) != 0) {
    return std::nullopt;
  }
  return Ack{header, reader.get_remaining()};
}
std::optional<Skip> parse_skip(ByteReader reader);

enum class SegmentMode {
  kNormal,
  // Avoids a split, because the loss of either part would need the whole segment again.
  kRepair,
};

// `record` is the offset of the first record that starts at or above `offset`, if that is known.
// The receiver may hold its acknowledgement for `lazy_ack_delay`.
inline SegmentHeader build_segment_header(uint64_t offset, uint64_t size, uint32_t serial,
                                          uint64_t record, Duration lazy_ack_delay) {
  const bool has_record = record >= offset && record - offset < size;
  return {offset, serial,
          has_record ? static_cast<uint16_t>(record - offset) : SegmentHeader::kNoRecord,
          static_cast<uint16_t>(lazy_ack_delay / 1ms)};
}

// Appends a segment message with room for up to `max_size` stream bytes, and returns that room.
inline MutableBytes append_segment(const StreamRoute& route, uint64_t offset, uint64_t max_size,
                                   uint32_t serial, uint64_t record,
                                   SegmentMode mode = SegmentMode::kNormal,
                                   Duration lazy_ack_delay = {}) {
  // A shorter remainder of a datagram is not worth another message header.
  constexpr uint64_t kMinSplitSize = 64;
  const uint64_t min_size =
      mode == SegmentMode::kRepair
          ? kMaxUnsplitMessageSize - route.header.size() - sizeof(SegmentHeader)
          : kMinSplitSize;
  const MutableBytes body = route.writer.append_message(
      route.type, route.header, sizeof(SegmentHeader) + std::min(max_size, min_size),
      sizeof(SegmentHeader) + max_size);
  const MutableBytes room = body.subspan(sizeof(SegmentHeader));
  store(body.data(), build_segment_header(offset, room.size(), serial, record, lazy_ack_delay));
  return room;
}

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
