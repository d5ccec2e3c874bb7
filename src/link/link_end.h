#pragma once

#include <algorithm>

#include "link/link_header.h"
#include "link/slice_context.h"

namespace zinnia {

// One end of a virtual link, in one generation of each endpoint. When either generation changes,
// the link starts again from offset zero.
struct LinkEnd {
  LinkId link_id = 0;
  EndpointId id = 0;
  EndpointId peer_id = 0;
  // Zero until the peer's location is known.
  uint32_t peer_generation = 0;
  uint32_t generation = 0;
  View view;
  // True for a vswitch, and false for an attachment.
  bool is_replicated = false;

  LinkHeader build_header(const View& peer_view, const SwitchContext& local) const {
    const uint64_t machine_id = is_replicated ? 0 : local.machine_id;
    return {peer_id,       link_id,    peer_view,       view,
            local.address, machine_id, peer_generation, generation};
  }

  LinkStreamId get_output_id() const { return {id, link_id, generation, peer_generation}; }
  LinkStreamId get_input_id() const { return {peer_id, link_id, peer_generation, generation}; }

  // Whether a peer of generation `latest` has lost the state of this link.
  bool is_reset_by(uint32_t latest) const {
    return peer_generation != 0 && latest > peer_generation;
  }

  bool accepts(const LinkHeader& header) const {
    return header.link_id == link_id && header.to_generation == generation &&
           header.from_generation == peer_generation && peer_generation != 0;
  }
};

inline constexpr uint64_t kMinRetention = uint64_t{4} << 20;
inline constexpr uint64_t kMaxRetention = uint64_t{1} << 30;
// A receiver's window is larger, and must hold a whole record.
static_assert(kMinRetention >= kRecordHeaderSize + kMaxPacketSize);
// More than any link retains. It bounds the memory that a malformed message could claim.
inline constexpr uint64_t kMaxRetainedBytes = uint64_t{8} << 30;

// The bytes of the frames of half a second at the contracted rate, without record headers.
inline uint64_t get_contracted_backlog(const proto::SliceLimits& limits) {
  return limits.bits_per_s() / 8 / 2;
}

// The bytes that may wait at an ingress or at a router's port.
inline uint64_t get_retention_limit(const proto::SliceLimits& limits) {
  return std::clamp<uint64_t>(get_contracted_backlog(limits), kMinRetention, kMaxRetention);
}

// The bytes that wait for repairs on a path of `rtt`, at the rate of `contracted_backlog`. A lost
// datagram holds back all later packets for one round trip per lost transmission.
inline uint64_t compute_repair_size(uint64_t contracted_backlog, Duration rtt) {
  // At 1% of loss, one datagram in 10^10 needs more repairs.
  constexpr uint64_t kRepairCount = 4;
  return kRepairCount * contracted_backlog * (rtt / 1us) / (500ms / 1us);
}

// A stream offset that takes effect only when the log record that carries it commits.
class CommitCursor {
 public:
  explicit CommitCursor(uint64_t committed) : committed_(committed) {}

  // Notes that the record which ends at `log_position` advances the cursor to `offset`.
  void stage_offset(uint64_t offset, uint64_t log_position) {
    if (offset > (staged_.empty() ? committed_ : staged_.back().offset)) {
      staged_.push_back({offset, log_position});
    }
  }

  void commit(uint64_t log_position) {
    for (; !staged_.empty() && staged_.front().log_position <= log_position; staged_.pop_front()) {
      committed_ = staged_.front().offset;
    }
  }

  uint64_t get_committed() const { return committed_; }

 private:
  struct Step {
    uint64_t offset;
    uint64_t log_position;
  };

  InlineQueue<Step, 2> staged_;
  uint64_t committed_;
};

}  // namespace zinnia
