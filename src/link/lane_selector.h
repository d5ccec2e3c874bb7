#pragma once

#include <array>
#include <vector>

#include "base/bytes.h"
#include "base/view.h"

namespace zinnia {

// Spreads the outputs of one port over its active lanes, by rendezvous hashing of their two IP
// addresses. A flow therefore moves only to a lane that becomes active, or from one that ceases to
// be.
class LaneSelector {
 public:
  static constexpr uint32_t kNoLink = UINT32_MAX;

  struct Lane {
    EndpointId id;
    uint32_t link_index;
  };

  explicit LaneSelector(std::vector<Lane> active_lanes) : lanes_(std::move(active_lanes)) {}

  // Returns kNoLink if no lane is active.
  uint32_t select_link(Bytes frame);

 private:
  static constexpr int kBucketBitCount = 10;

  std::vector<Lane> lanes_;
  // By bucket: 1 + an index into `lanes_`. It is zero until its first packet, so that the first
  // record of a term does not wait for the whole table.
  std::array<uint8_t, 1 << kBucketBitCount> owners_{};
};

}  // namespace zinnia
