#pragma once

// A link's stream has *control records* between its packets: those whose
// body is shorter than kMinPacketSize. The first byte of the body is the type, and a receiver
// ignores unknown types. See journal/arrival-times-in-the-stream.md.

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/protocol.h"
#include "base/time_interval.h"

namespace zinnia {

enum class ControlRecordType : uint8_t { kTime = 1, kLaneMap, kLaneEviction, kRoute, kRecall };

inline bool is_control_record(size_t body_size) { return body_size < kMinPacketSize; }

// A gateway's time record covers the packets of this period. It stays under 1 ms, although each
// vswitch rounds it outward.
inline constexpr Duration kArrivalResolution = 950us;

// Applies to the packets up to the next one.
struct TimeRecord {
  // At their ingress gateway.
  TimeInterval arrival;
  // No later packet of the stream arrived before this.
  Time watermark;

  TimeRecord operator+(Duration offset) const { return {arrival + offset, watermark + offset}; }
};

// With its record header.
using EncodedTimeRecord = std::array<uint8_t, kRecordHeaderSize + kMinPacketSize - 1>;

// `record` is on the *stream clock*: that of the sending endpoint, which continues wherever the
// endpoint moves. The lower bounds may be rounded down by 8 ppm of their distance from the upper.
EncodedTimeRecord encode_time_record(const TimeRecord& record);
// `clock` is the stream clock, to within years. Returns nullopt if `body` is no time record's.
std::optional<TimeRecord> parse_time_record(Bytes body, Time clock);

}  // namespace zinnia
