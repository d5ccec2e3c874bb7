#pragma once

// The control records that a vswitch writes to each admitted lane when its proto::LaneMap changes.
// Each structure is the body of one record.

#include "base/view.h"
#include "link/time/time_record.h"

namespace zinnia {

// Ends the packets of earlier maps, and starts those of `version`.
struct [[gnu::packed]] MapMarker {
  ControlRecordType type = ControlRecordType::kLaneMap;
  uint32_t version = 0;
  // The packets behind the marker wait until every lane has confirmed this version.
  uint32_t wait_version = 0;
};

// The packets behind it may belong to flows of the evicted session, so the client must first close
// that session's connection.
struct [[gnu::packed]] EvictionMarker {
  ControlRecordType type = ControlRecordType::kLaneEviction;
  EndpointId lane_id = 0;
  uint32_t session = 0;
};

// One for each active session of a map precedes its MapMarker, whose type it shares.
struct [[gnu::packed]] ActiveLaneMarker {
  ControlRecordType type = ControlRecordType::kLaneMap;
  EndpointId lane_id = 0;
  uint32_t session = 0;
};

static_assert(sizeof(ActiveLaneMarker) != sizeof(MapMarker) &&
              sizeof(ActiveLaneMarker) < kMinPacketSize);
static_assert(sizeof(MapMarker) < kMinPacketSize && sizeof(EvictionMarker) < kMinPacketSize);

// Returns nullopt if `body` is that of another record.
template <typename Marker>
std::optional<Marker> parse_marker(Bytes body) {
  return body.size() == sizeof(Marker) && ControlRecordType{body[0]} == Marker{}.type
             ? std::optional(load<Marker>(body.data()))
             : std::nullopt;
}

}  // namespace zinnia
