#include "stream/stream_messages.h"

namespace zinnia {
namespace {

// A shorter remainder of a datagram is not worth another message header.
constexpr uint64_t kMinSplitSize = 64;

}  // namespace

std::optional<Ack> parse_ack(ByteReader reader) {
  const auto header = reader.read_object<AckHeader>();
  if (reader.has_failed() || header.received > kMaxStreamOffset ||
      header.consumed > header.received ||
      reader.get_remaining().size() > kMaxAckRanges * sizeof(AckRange) ||
      reader.get_remaining().size() % sizeof(AckRange) != 0) {
    return std::nullopt;
  }
  return Ack{header, reader.get_remaining()};
}

std::optional<Skip> parse_skip(ByteReader reader) {
  const auto skip = reader.read_object<Skip>();
  if (reader.has_failed() || skip.floor > kMaxStreamOffset) {
    return std::nullopt;
  }
  return skip;
}

MutableBytes append_segment(const StreamRoute& route, uint64_t offset, uint64_t max_size,
                            uint32_t serial, uint64_t record, SegmentMode mode) {
  const uint64_t min_size =
      mode == SegmentMode::kRepair
          ? kMaxUnsplitMessageSize - route.header.size() - sizeof(SegmentHeader)
          : kMinSplitSize;
  const MutableBytes body = route.writer.append_message(
      route.type, route.header, sizeof(SegmentHeader) + std::min(max_size, min_size),
      sizeof(SegmentHeader) + max_size);
  const MutableBytes room = body.subspan(sizeof(SegmentHeader));
  const bool has_record = record >= offset && record - offset < room.size();
  const Duration ack_delay =
      mode == SegmentMode::kLazyAck ? get_lazy_ack_delay(route.writer.get_path()) : Duration{};
  store(body.data(), SegmentHeader{offset, serial,
                                   has_record ? static_cast<uint16_t>(record - offset)
                                              : SegmentHeader::kNoRecord,
                                   static_cast<uint16_t>(ack_delay / 1ms)});
  return room;
}

void forward_segment(const StreamRoute& route, const Segment& segment) {
  Bytes bytes = segment.bytes;
  do {
    const MutableBytes room =
        append_segment(route, segment.get_end() - bytes.size(), bytes.size(), segment.header.serial,
                       segment.header.offset + segment.header.first_record);
    std::copy_n(bytes.begin(), room.size(), room.data());
    bytes = bytes.subspan(room.size());
  } while (!bytes.empty());
}

}  // namespace zinnia
