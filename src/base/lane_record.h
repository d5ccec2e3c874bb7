#pragma once

// The records that the client of an all-active stream attachment and a lane exchange between their
// frames. docs/lanes.md describes the protocol.

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/protocol.h"

namespace zinnia {

// The `number` of a client's kOpen.
inline constexpr uint32_t kLaneProtocolVersion = 1;
// The type, and then `lane_id` and `number` in big-endian order.
inline constexpr size_t kLaneRecordSize = 13;
static_assert(kLaneRecordSize < kMinPacketSize);

struct LaneRecord {
  enum class Type : uint8_t { kOpen = 1, kStart, kStop, kBarrier, kFlush, kClose, kLost, kFence };

  Type type{};
  uint64_t lane_id = 0;
  // In kBarrier and kFlush, the sender's choice. Otherwise a session of `lane_id`.
  uint32_t number = 0;

  bool operator==(const LaneRecord&) const = default;
};

// With its record header.
using EncodedLaneRecord = std::array<uint8_t, kRecordHeaderSize + kLaneRecordSize>;

inline EncodedLaneRecord encode_lane_record(const LaneRecord& record) {
  EncodedLaneRecord bytes{};
  store_be32(bytes.data(), kLaneRecordSize);
  uint8_t* body = &bytes[kRecordHeaderSize];
  body[0] = static_cast<uint8_t>(record.type);
  store_be32(body + 1, static_cast<uint32_t>(record.lane_id >> 32));
  store_be32(body + 5, static_cast<uint32_t>(record.lane_id));
  store_be32(body + 9, record.number);
  return bytes;
}

// Returns nullopt if `body` has another size or an unknown type.
inline std::optional<LaneRecord> parse_lane_record(Bytes body) {
  using Type = LaneRecord::Type;
  if (body.size() != kLaneRecordSize || Type{body[0]} < Type::kOpen ||
      Type{body[0]} > Type::kFence) {
    return std::nullopt;
  }
  return LaneRecord{Type{body[0]}, uint64_t{load_be32(&body[1])} << 32 | load_be32(&body[5]),
                    load_be32(&body[9])};
}

}  // namespace zinnia
