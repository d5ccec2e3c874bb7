#include "link/lane_selector.h"

#include <algorithm>

#include "function/common/mix_hash.h"
#include "packet/address_hash.h"

namespace zinnia {

uint32_t LaneSelector::select_link(Bytes frame) {
  if (lanes_.size() <= 1) {
    return lanes_.empty() ? kNoLink : lanes_[0].link_index;
  }
  PacketView view;
  const bool has_addresses =
      parse_constant_frame(frame, view) && view.get_network_protocol() != NetworkProtocol::kOther;
  const uint32_t bucket = has_addresses ? hash_addresses(view) >> (32 - kBucketBitCount) : 0;
  if (owners_[bucket] == 0) [[unlikely]] {
    const auto compute_weight = [&](const Lane& lane) { return mix_hash(lane.id, bucket); };
    owners_[bucket] = 1 + (std::ranges::max_element(lanes_, {}, compute_weight) - lanes_.begin());
  }
  return lanes_[owners_[bucket] - 1].link_index;
}

}  // namespace zinnia
