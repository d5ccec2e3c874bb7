#include "link/lane_selector.h"

#include <algorithm>

#include "function/common/mix_hash.h"
#include "packet/address_hash.h"

namespace zinnia {
namespace {

// Zero for a frame without IP addresses.
uint32_t hash_frame(Bytes frame) {
  constexpr uint16_t kIpv4Type = 0x0800;
  constexpr size_t kEtherTypeOffset = 12;
  constexpr size_t kSourceOffset = 26;
  if (frame.size() >= kSourceOffset + 8 && load_be16(&frame[kEtherTypeOffset]) == kIpv4Type)
      [[likely]] {
    return extend_hash(extend_hash(0, &frame[kSourceOffset]), &frame[kSourceOffset + 4]);
  }
  PacketView view;
  return parse_constant_frame(frame, view) && view.get_network_protocol() != NetworkProtocol::kOther
             ? hash_addresses(view)
             : 0;
}

}  // namespace

uint32_t LaneSelector::select_link(Bytes frame) {
  if (lanes_.size() <= 1) {
    return lanes_.empty() ? kNoLink : lanes_[0].link_index;
  }
  const uint32_t bucket = hash_frame(frame) >> (32 - kBucketBitCount);
  if (owners_[bucket] == 0) [[unlikely]] {
    const auto compute_weight = [&](const Lane& lane) { return mix_hash(lane.id, bucket); };
    owners_[bucket] = 1 + (std::ranges::max_element(lanes_, {}, compute_weight) - lanes_.begin());
  }
  return lanes_[owners_[bucket] - 1].link_index;
}

}  // namespace zinnia
