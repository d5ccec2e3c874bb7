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
#include "base/protocol.h"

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
  // How many consecutive numbers up to `highest_number` are known to have arrived.
  uint16_t run_length;
  // Since the arrival of `highest_number`.
  uint16_t delay_us;
};

enum class AckRequest : uint8_t { kNone, kDelayed, kImmediate };

struct DatagramHeader {
  uint8_t version;
  AckRequest ack_request;
  // The sender's advertised address.
  uint16_t port;
  uint32_t ip;
  Incarnation incarnation;
  // Counts the sender's datagrams to this destination. Unused in an MTU probe.
  uint32_t number;
  // How long the sender's thread has recently stalled.
  uint32_t stall_us;
  PathAck ack;
};

struct FrameHeader {
  static constexpr SliceId kSession = UINT64_MAX;

  // The slice whose key `key_id` encrypts the frame, or kSession.
  SliceId slice_id;
  // Counts all frames of the sending process.
  uint64_t nonce;
  uint32_t key_id;
  // Of the encrypted bytes, without the tag.
  uint32_t size;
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
  kLinkData = 1,     // LinkHeader, SegmentHeader, bytes
  kLinkAck,          // LinkHeader, AckHeader, AckRange...
  kLinkSkip,         // LinkHeader, Skip
  kRedirect,         // Redirect
  kLogData,          // LogHeader, SegmentHeader, bytes
  kLogAck,           // LogAckHeader, AckHeader, AckRange...
  kCommitQuery,      // CommitNotice
  kCommitReply,      // CommitNotice
  kSnapshotRequest,  // SnapshotHeader, SnapshotRequest
  kSnapshotData,     // SnapshotHeader, SegmentHeader, bytes
  kSnapshotAck,      // SnapshotHeader, AckHeader, AckRange...
  kSealNotice,       // SealHeader, proto::SealNotice
};

struct MessageHeader {
  MessageType type;
  uint16_t size;
};

struct PeerProbe {
  // A proof and its reply both have their path's full size.
  enum class Type : uint32_t { kMtuRequest, kMtuReply, kProofRequest, kProofReply };

  // The prober's clock and the size of its datagram, which the reply repeats.
  int64_t sent_at_ns;
  uint32_t datagram_size;
  Type type;
};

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
  // The sender may free the stream below this record boundary. True in every later epoch.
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
  Epoch to_epoch;
  Epoch from_epoch;
  // The switch of the sending endpoint, which differs from the datagram's sender after a relay.
  Address origin;
  uint32_t to_generation;
  uint32_t from_generation;
  // Normally zero. In data: the switch through which the origin sent it, and through which
  // acknowledgements must return. In such an acknowledgement: its final destination.
  Address detour;
};

// The sender cannot supply the stream below `floor`, a committed record boundary.
struct Skip {
  uint64_t floor;
  // How long a former sender must be silent before the receiver gives up on the gap.
  int64_t wait_ns;
};

struct Redirect {
  EndpointId endpoint_id;
  Epoch epoch;
  Address address;
  uint64_t generation;
};

struct LogHeader {
  static constexpr uint64_t kNoStart = UINT64_MAX;
  // The same from a primary with bulk traffic, for whose records a backup need not spin. A switch
  // that does not know this value treats it like kNoStart, as it is above every position.
  static constexpr uint64_t kNoStartBulk = UINT64_MAX - 1;

  EndpointId vswitch_id;
  ReplicaId to_replica;
  Epoch epoch;
  // Where the log of a learner starts.
  uint64_t start;
  // Every follower holds the log below this position.
  uint64_t tail;
};

struct LogAckHeader {
  EndpointId vswitch_id;
  ReplicaId from_replica;
  Epoch epoch;
  // Non-zero once the follower's snapshot is complete.
  uint64_t is_complete;
};

// A former primary asks how much of its log survived, and the current primary answers.
struct CommitNotice {
  EndpointId vswitch_id;
  // The former primary's last epoch and its generation.
  Epoch epoch;
  uint64_t generation;
  // An epoch that it started. It asks about earlier ones while the position in the reply is zero.
  Epoch queried_epoch;
  // In a reply: the end of `queried_epoch` in the current log, or zero if the log lacks that epoch.
  // Records that end at or below it are committed; later ones never will be.
  uint64_t position;
};

struct SealHeader {
  EndpointId vswitch_id;
  ReplicaId to_replica;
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
