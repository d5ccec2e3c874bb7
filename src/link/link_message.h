#pragma once

#include <variant>

#include "stream/stream_messages.h"

namespace zinnia {

// A parsed kLinkData, kLinkAck or kLinkSkip message.
struct LinkMessage {
  LinkHeader header;
  std::variant<Segment, Ack, Skip, WatermarkQuery, WatermarkReport> content;
  // The encoded message, from the header on. Empty in a message to LocalPrimaries.
  Bytes body;
  // Of a WatermarkReport.
  Bytes partial_watermarks;
  // See LinkAckHeader.
  uint64_t freed = 0;
};

// Returns false if `body` is malformed.
bool parse_link_message(MessageType type, Bytes body, LinkMessage& message);

// The primaries of one slice on this switch. A link to one of them passes its segments in place,
// which saves their encoding, a copy and a poll.
class LocalPrimaries {
 public:
  virtual ~LocalPrimaries() = default;

  virtual bool has_primary(EndpointId id) const = 0;
  // Requires has_primary() of the message's `to_endpoint`.
  virtual void handle_local_message(const LinkMessage& message, Time now) = 0;
};

}  // namespace zinnia
