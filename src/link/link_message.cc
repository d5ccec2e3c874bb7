#include "link/link_message.h"

#include "link/link_header.h"

namespace zinnia {

bool parse_link_message(MessageType type, Bytes body, LinkMessage& message) {
  ByteReader reader(body);
  if (!read_link_header(reader, message.header)) {
    return false;
  }
  message.body = body;
  message.freed = type == MessageType::kLinkAck ? reader.read_object<uint64_t>() : 0;
  const auto set_content = [&](const auto& content) {
    if (content.has_value()) {
      message.content = *content;
    }
    return content.has_value();
  };
  switch (type) {
    case MessageType::kLinkData:
      return set_content(parse_segment(reader));
    case MessageType::kWatermarkQuery:
      message.content = reader.read_object<WatermarkQuery>();
      return !reader.has_failed();
    case MessageType::kWatermarkReport:
      message.content = reader.read_object<WatermarkReport>();
      message.partial_watermarks = reader.get_remaining();
      return !reader.has_failed();
    case MessageType::kLinkAck:
      return set_content(parse_ack(reader));
    default:
      return set_content(parse_skip(reader));
  }
}

}  // namespace zinnia
