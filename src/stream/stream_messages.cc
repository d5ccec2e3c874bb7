#include "stream/stream_messages.h"

namespace zinnia {

std::optional<Skip> parse_skip(ByteReader reader) {
  const auto skip = reader.read_object<Skip>();
  if (reader.has_failed() || skip.floor > kMaxStreamOffset) {
    return std::nullopt;
  }
  return skip;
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
