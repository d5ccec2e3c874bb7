#pragma once

// The tunnel format. A datagram is a DatagramHeader and frames, then optional zero padding. A frame
// is a FrameHeader, messages encrypted under one slice's key, and a tag that also authenticates
// both headers and the destination's advertised address. A message is a MessageHeader and the
// structures listed beside its type. Integers are little-endian and no structure has implicit
// padding.

#include <cstdint>

#include "base/address.h"
#include "base/view.h"

namespace zinnia {

inline constexpr uint16_t kTunnelVersion = 1;
inline constexpr size_t kTagSize = 16;

struct DatagramHeader {
  uint16_t version;
  // The sender's advertised address.
  uint16_t port;
  uint32_t ip;
  Incarnation incarnation;
};

struct FrameHeader {
  SliceId slice_id;
  uint64_t nonce;
  uint32_t key_id;
  // Of the messages, without the tag.
  uint32_t size;
};

enum class MessageType : uint16_t {
  kPing = 1,         // PeerProbe
  kPong,             // PeerProbe
  kLinkData,         // LinkHeader, SegmentHeader, bytes
  kLinkAck,          // LinkAckHeader, AckHeader, AckRange...
  kLinkSkip,         // LinkHeader, Skip
  kRedirect,         // Redirect
  kLocationQuery,    // LocationQuery
  kRangeRequest,     // RangeHeader, LogPrefix
  kRangeData,        // RangeHeader, SegmentHeader, bytes
  kRangeAck,         // RangeHeader, AckHeader, AckRange...
  kLogStart,         // LogDataHeader, LogStart, ViewStart...
  kLogData,          // LogDataHeader, SegmentHeader, bytes
  kLogAck,           // LogAckHeader, AckHeader, AckRange...
  kVote,             // ReplicaHeader, Vote
  kSurveyRequest,    // ReplicaHeader, SurveyHeader, Address...
  kSurveyReply,      // ReplicaHeader, SurveyHeader, SurveyResult...
  kSnapshotRequest,  // SnapshotHeader, SnapshotRequest
  kSnapshotData,     // SnapshotHeader, SegmentHeader, bytes
  kSnapshotAck,      // SnapshotHeader, AckHeader, AckRange...
};

struct MessageHeader {
  MessageType type;
  uint16_t size;
};

struct PeerProbe {
  // The prober's clock, which the reply repeats.
  int64_t sent_at_ns;
};

// Keeps sums of offsets and sizes from overflowing.
inline constexpr uint64_t kMaxStreamOffset = uint64_t{1} << 62;

// A range of a byte stream. Without bytes it asks for an acknowledgement, and `offset` is the end
// of what the sender has transmitted.
struct SegmentHeader {
  static constexpr uint32_t kNoRecord = UINT32_MAX;

  uint64_t offset;
  // Counts the sender's transmissions, repeats included. Zero if a former receiver relays it.
  uint32_t serial;
  // Index of the first record that starts in this segment, so that the records after an
  // irreparable gap can still be delivered.
  uint32_t first_record;
};

struct AckHeader {
  // No receiver will ask again for the stream below this record boundary.
  uint64_t consumed;
  // The end of the contiguous bytes that this receiver holds. Advisory, like the ranges.
  uint64_t received;
  // The highest serial received from the addressed sender.
  uint32_t serial;
  // Received bytes that wait to be read, in KiB. They count against the sender's window.
  uint16_t backlog_kib;
  // Non-zero if another acknowledgement continues the ranges. Those that earlier acknowledgements
  // have listed may be omitted in either case.
  uint16_t is_truncated;
};

// Bytes held above a gap, relative to AckHeader::received.
struct AckRange {
  uint32_t begin;
  uint32_t end;
};

struct LinkHeader {
  EndpointId to_endpoint;
  LinkId link_id;
  View to_view;
  View from_view;
  // The switch of the sending endpoint, which differs from the datagram's sender after a relay.
  Address origin;
  uint64_t origin_machine_id;
  uint32_t to_generation;
  uint32_t from_generation;
};

// AckHeader::consumed is what the receiver has committed.
struct LinkAckHeader {
  LinkHeader link;
  // No successor of the receiver needs the stream below this offset to rebuild its outputs.
  uint64_t freed;
};

// After a double fault, nobody can supply what the receiver lacks below the record boundary
// `floor`.
struct Skip {
  uint64_t floor;
};

struct Redirect {
  EndpointId endpoint_id;
  View view;
  Address address;
  uint64_t generation;
};

// The primary of `endpoint_id` in `view` does not answer the endpoint in `origin`.
struct LocationQuery {
  EndpointId endpoint_id;
  View view;
  Redirect origin;
};

// One direction of a link between two resets.
struct LinkStreamId {
  EndpointId from_endpoint;
  LinkId link_id;
  uint32_t from_generation;
  uint32_t to_generation;

  auto operator<=>(const LinkStreamId&) const = default;
};

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool is_empty() const { return begin >= end; }
  bool operator==(const ByteRange&) const = default;
};

struct RangeHeader {
  LinkStreamId stream;
  uint64_t request_id;
  // Record boundaries. In a request, what is needed; in data, the first part that the holder has.
  ByteRange range;
};

// A log up to `position`, whose last record is of `view`. The order is that of recency.
struct LogPrefix {
  View view;
  uint64_t position = 0;

  auto operator<=>(const LogPrefix&) const = default;
};

struct ReplicaHeader {
  EndpointId vswitch_id;
  ReplicaId to_replica;
  ReplicaId from_replica;
  View view;
};

struct LogProgress {
  // A record boundary.
  uint64_t commit_position;
  // No successor needs the log below this record boundary.
  uint64_t tail;
  // Non-zero from a primary with bulk traffic, for whose records a backup need not spin.
  uint64_t is_bulk;
};

struct LogDataHeader {
  ReplicaHeader replica;
  LogProgress progress;
};

struct LogStart {
  static constexpr uint64_t kNone = UINT64_MAX;

  // For a voter: the end of the term's first record. Once the voter holds the log up to there,
  // everything that it holds is committed.
  uint64_t sync_position;
  // For a learner: where a checkpoint with the configuration begins.
  uint64_t learner_position;
};

// Where the records of `view` begin in a log.
struct ViewStart {
  View view;
  uint64_t position = 0;
};

struct FollowerStatus {
  enum class State : uint32_t {
    kLearning,
    kComplete,
    // It needs a kLogStart before it accepts bytes.
    kUnsynchronized,
    // The sender's log cannot bring it up to date.
    kLagging,
    // It has the handoff that the sender is passing on.
    kPastHandoff,
  };

  State state;
  // Rises whenever the follower may have discarded bytes that it had acknowledged as received.
  uint32_t session;
};

struct LogAckHeader {
  ReplicaHeader replica;
  FollowerStatus status;
};

struct Vote {
  enum class Kind : uint64_t {
    // Whether the receiver would vote in the term after the header's. Neither changes any state.
    kPreRequest,
    kPreGrant,
    kRequest,
    kGrant,
    // Also answers any message of a past view.
    kRefusal,
  };

  Kind kind;
  // The sender's whole log.
  LogPrefix log;
};

struct SurveyHeader {
  // A proof counts only if it is newer than the first request of its series.
  uint64_t series;
};

struct SurveyResult {
  Address address;
  // A PathState, which is kUnknown for a path that answers but has no proof yet.
  uint64_t state;
};

struct SnapshotHeader {
  EndpointId vswitch_id;
  ReplicaId learner_id;
  // Rises each time the learner starts a scan.
  uint64_t attempt;
};

struct SnapshotRequest {
  Epoch epoch;
  // The learner's first log position. The scan must not start from an older state.
  uint64_t min_position;
};

}  // namespace zinnia
