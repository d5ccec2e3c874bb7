#pragma once

// The tunnel format. Integers are little-endian and no structure has implicit padding.
//
//   datagram       DatagramHeader, frames, optional zero padding
//   session frame  FrameHeader, encrypted sections of any slices, tag
//   slice frame    FrameHeader, encrypted SessionOffer and sections of one slice, tag
//   section        SliceSectionHeader, messages
//   message        MessageHeader, the structures listed beside its type
//
// A tag also authenticates both headers and the destination's advertised address. After the first
// round trip of its slices, a datagram is one session frame.

#include <cstdint>

#include "base/address.h"
#include "base/feature_level.h"
#include "base/time.h"
#include "base/view.h"

namespace zinnia {

inline constexpr uint8_t kTunnelVersion = 2;
inline constexpr size_t kTagSize = 16;
// The IPv4 and UDP headers.
inline constexpr size_t kUnderlayHeaderSize = 28;
// Every path must carry IP packets of this size.
inline constexpr size_t kMinPathMtu = 1024;
inline constexpr size_t kMinDatagramSize = kMinPathMtu - kUnderlayHeaderSize;
// A message body of this size fits a datagram on every path.
inline constexpr size_t kMaxUnsplitMessageSize = 800;

// What the sender of a datagram has received from its destination. Numbers wrap around.
struct PathAck {
  // Identifies the incarnation whose datagrams the other fields describe. Zero if there is none.
  uint32_t incarnation_hash;
  uint32_t highest_number;
  // How many lower numbers have not arrived.
  uint32_t missing_count;
  // Since the arrival of `highest_number`.
  uint32_t delay_us;
};

// In the order of urgency. kDeferred allows kDeferredAckDelay.
enum class AckRequest : uint8_t { kNone, kDeferred, kDelayed, kImmediate };

inline constexpr Duration kBatchTimeUnit = 8us;
inline constexpr FeatureLevel kBatchTimeFeatureLevel = 5;

struct DatagramHeader {
  uint8_t version;
  AckRequest ack_request;
  // The sender's advertised address.
  uint16_t port;
  uint32_t ip;
  // Counts the sender's datagrams to this destination. Unused in an MTU probe.
  uint32_t number;
  // How long the sender's thread has recently stalled.
  uint32_t stall_us : 24;
  // How long its batches take, in kBatchTimeUnit. Zero below kBatchTimeFeatureLevel, where a peer
  // would read it as a stall.
  uint32_t batch_time : 8;
  PathAck ack;
};

// A session frame ends before `key_id`, and the omitted fields count as zero.
struct FrameHeader {
  enum class Type : uint16_t { kPadding, kSession, kSlice };

  size_t get_wire_size() const {
    return type == Type::kSlice ? sizeof(FrameHeader) : offsetof(FrameHeader, key_id);
  }

  // Counts all frames of the sending process.
  uint64_t nonce;
  Type type;
  // Of the encrypted bytes, without the tag.
  uint16_t size;
  // These three and the nonce determine the key of a slice frame.
  uint32_t key_id;
  SliceId slice_id;
  Incarnation incarnation;
};

using PublicKey = std::array<uint8_t, 32>;

// Proves that the owner of `public_key` serves the slice whose key encrypts the offer.
struct SessionOffer {
  PublicKey public_key;
  // The receiver's own proof that the sender holds: the first bytes of the public key, or zero, and
  // the slice key that encrypted it.
  uint64_t proved_key_prefix;
  uint32_t proved_key_id;
  uint32_t needs_reply;
};

struct [[gnu::packed]] SliceSectionHeader {
  // The section holds a PeerProbe and padding instead of messages. Only in a session frame.
  static constexpr SliceId kProbe = 0;

  SliceId slice_id;
  uint16_t size;
};

enum class MessageType : uint16_t {
  kLinkData = 1,     // EncodedLinkHeader, SegmentHeader, bytes
  kLinkAck,          // EncodedLinkHeader, LinkAckHeader::freed, AckHeader, AckRange...
  kLinkSkip,         // EncodedLinkHeader, Skip
  kRedirect,         // Redirect
  kLocationQuery,    // LocationQuery
  kRangeRequest,     // RangeHeader, LogPrefix
  kRangeData,        // RangeHeader, SegmentHeader, bytes
  kRangeAck,         // RangeHeader, AckHeader, AckRange...
  kLogStart,         // LogDataHeader, LogStart, ViewStart...
  kLogData,          // LogDataHeader, SegmentHeader, bytes
  kLogAck,           // LogAckHeader, AckHeader, AckRange...
  kVote,             // ReplicaHeader, Vote
  kCheckRequest,     // ReplicaHeader, CheckHeader, Address...
  kCheckReply,       // ReplicaHeader, CheckHeader, CheckResult...
  kSnapshotRequest,  // SnapshotHeader, SnapshotRequest
  kSnapshotData,     // SnapshotHeader, SegmentHeader, bytes
  kSnapshotAck,      // SnapshotHeader, AckHeader, AckRange...
  kQuarantine,       // Quarantine
  kGateway,          // proto::GatewayMessage
  // From feature level 3 on. A receiver skips a type that it does not know.
  kMoveNotice = 20,  // MoveNotice, and from release 0.3.1 on PauseNotice

  kWatermarkQuery = 28,   // EncodedLinkHeader, WatermarkQuery
  kWatermarkReport = 29,  // EncodedLinkHeader, WatermarkReport
  kCapacityQuery = 32,    // CapacityQuery
  kCapacityReply,         // CapacityQuery, CapacityVerdict
};

struct MessageHeader {
  MessageType type;
  uint16_t size;
};

struct PeerProbe {
  // A proof and its reply both have their path's full size, unless `datagram_size` is zero.
  enum class Type : uint32_t {
    kMtuRequest,
    kMtuReply,
    kProofRequest,
    kProofReply,
    // From feature level 3. All probes of one round of a CapacityProver have the same time.
    kCapacityLoad,
    kCapacityTrain,
    // In these two, `datagram_size` counts the round's earlier requests.
    kCapacityRequest,
    // Followed by a CapacityReport.
    kCapacityReport,
  };

  // The prober's clock and the size of its datagram, which the reply repeats.
  int64_t sent_at_ns;
  uint32_t datagram_size;
  Type type;
};

// What has arrived of one round's padding. The train's duration starts where the load's ends.
struct CapacityReport {
  uint32_t load_bytes;
  uint32_t load_duration_us;
  uint32_t train_bytes;
  uint32_t train_duration_us;
};

// The move of an endpoint on the switch `source` would add `bytes_per_s` to the path from `from` to
// `to`. `from` answers, and `to` relays both messages if it receives them.
// From feature level 4, a kCapacityQuery may end with the addresses of *parallel peers*. The paths
// from `from` to those and to `to` then prove `shared_bytes_per_s` together.
struct CapacityQuery {
  EndpointId endpoint_id;
  Address source;
  Address from;
  Address to;
  uint64_t bytes_per_s;
  // The total of all paths that may share its bottleneck, or zero.
  uint64_t shared_bytes_per_s;
};

struct CapacityVerdict {
  // A narrow path keeps trying.
  enum class State : uint64_t { kPending, kNarrow, kProven };

  State state = State::kPending;
  // Of a narrow path. The first includes its other traffic, and that of other moves.
  uint64_t required_bytes_per_s = 0;
  uint64_t measured_bytes_per_s = 0;
  // Of its fastest complete train, which no congestion lowers. Zero without one.
  uint64_t train_bytes_per_s = 0;
};

// Keeps sums of offsets and sizes from overflowing.
inline constexpr uint64_t kMaxStreamOffset = uint64_t{1} << 62;

// A range of a byte stream. Without bytes it asks for an acknowledgement, and `offset` is the end
// of what the sender has transmitted.
struct SegmentHeader {
  static constexpr uint16_t kNoRecord = UINT16_MAX;

  uint64_t offset;
  // Counts the sender's transmissions, repeats included. Zero if a former receiver relays it.
  uint32_t serial;
  // Index of the first record that starts in this segment, so that the records after an
  // irreparable gap can still be delivered.
  uint16_t first_record;
  // If non-zero, the acknowledgement may wait this long.
  uint16_t lazy_ack_delay_ms;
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
  // Zero if the sending endpoint is a vswitch, whose successor can rebuild what it has sent.
  uint64_t origin_machine_id;
  uint32_t to_generation;
  uint32_t from_generation;
  // The clock of the stream's time records when a segment was sent. Zero in other messages, and at
  // feature level 2.
  uint64_t stream_clock_us = 0;
};

// Keeps sums of clocks from overflowing.
inline constexpr Time kMaxStreamClock = Time::max() / 4;

// From the receiver of a link to its sender.
struct WatermarkQuery {
  // The receiver's clock.
  int64_t sent_at_ns;
  // How often the queries that caused it have passed between two ports that close a cycle.
  uint64_t cycle_hop_count;
};

// No packet from `offset` on arrived before `watermark_ns`. That is on the query's clock, so a
// delay of either message only makes it older. An int64_t for each of Watermarks::partial follows.
struct WatermarkReport {
  uint64_t offset;
  int64_t watermark_ns;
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

// See MoveNotifier.
struct MoveNotice {
  uint16_t move_lifetime_ms;
  uint16_t full_queue_lifetime_ms;
};

// The part of MoveNotice::move_lifetime_ms that is not due to a bucket transfer's copy alone.
// Release 0.3.0 ignores it.
struct PauseNotice {
  uint16_t lifetime_ms;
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

// Input whose processing stopped the sender. Its successor drops it without running a function.
struct Quarantine {
  LinkStreamId stream;
  ByteRange range;
};

struct RangeHeader {
  LinkStreamId stream;
  uint64_t request_id;
  // Record boundaries. In a request, what is needed; in data, the first part that the holder has.
  ByteRange range;
  // In data: see RangeSource.
  uint64_t wait_hop_count = 0;
  // In a request: see RangeClient::set_urgent_offset().
  uint64_t urgent_offset = 0;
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
  // The LoadLevel of the primary's switch.
  uint32_t load_level;
  // From feature level 5 on, 1 if the primary waits only for the receipt of the records so far.
  uint32_t may_defer_records;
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
    // As kComplete, and its switch is over its memory capacity. Only from feature level 4 on.
    kOverCapacity,
  };

  State state;
  // Rises whenever the follower may have discarded bytes that it had acknowledged as received.
  uint32_t session;
  // The newest configuration that its switch has compiled.
  uint64_t config_version;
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

struct CheckHeader {
  // A proof counts only if it is newer than the first request of its series.
  uint64_t series;
  // Non-zero if a path counts as kDegraded until PeerMonitor::has_low_loss() holds.
  uint64_t needs_low_loss;
};

struct CheckResult {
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
