#pragma once

#include <vector>

#include "gateway/protocol/vxlan.h"

namespace zinnia {

// Groups egress frames into aggregates, each of which is one send with UDP_SEGMENT. A frame may
// overtake those of other flows to join frames of its size. See journal/vxlan-batching.md.
class VxlanBatch {
 public:
  static constexpr size_t kMaxAggregateFrameCount = 64;
  // With the VXLAN headers. Some devices take less than 64 KiB.
  static constexpr size_t kMaxAggregateSize = 60'000;

  struct Aggregate {
    // Of its last frame. The source port and the traffic class are those of all.
    OuterFields fields;
    // Only the last may be shorter than the first.
    std::vector<Bytes> frames;
  };

  void clear_frames();
  // `frame` must stay valid until clear_frames().
  void add_frame(Bytes frame, OuterFields fields, bool may_aggregate);
  // Sending them in this order keeps the order of each flow.
  std::span<const Aggregate> get_aggregates() const { return {aggregates_.data(), count_}; }

 private:
  // Those from `count_` on are unused, and keep their memory.
  std::vector<Aggregate> aggregates_;
  size_t count_ = 0;
  // The indexes of each source port's aggregates.
  std::array<std::vector<uint32_t>, kVxlanSourcePortCount> port_indexes_;
  // By the high byte of a flow's hash: the index of the aggregate with its last frame.
  std::array<uint32_t, 256> flow_indexes_{};
};

}  // namespace zinnia
