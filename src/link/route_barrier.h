#pragma once

#include "link/link.h"

namespace zinnia {

// A control record without any effect, with its header. Only its acknowledgement matters.
inline constexpr std::array<uint8_t, kRecordHeaderSize + 1> kRouteMarker = {
    0, 0, 0, 1, static_cast<uint8_t>(ControlRecordType::kRoute)};

// Returns the shard whose buckets the senders are redirecting, or zero.
EndpointId get_redirected_shard_id(const proto::EndpointGroup& shards);

// Keeps a port's packets in order when a bucket transfer changes their route. The source forwards
// the earlier ones, and acknowledges no later input until the target has committed those. So the
// link to the target transmits nothing until the source has acknowledged a kRouteMarker.
class RouteBarrier {
 public:
  using Links = std::span<const std::unique_ptr<Link>>;

  // Follows each change of `shards` or of the port's `links`. `queue_marker` must ensure that the
  // given link has a marker behind the packets of the former route.
  void follow_links(const proto::EndpointGroup& shards, Links links,
                    absl::FunctionRef<void(LinkSender&)> queue_marker);

  bool is_waiting() const { return source_ != nullptr; }
  // Ends the wait if the marker is acknowledged. Returns whether it did.
  bool release_target();

 private:
  // Both are null unless it is waiting.
  LinkSender* source_ = nullptr;
  LinkSender* target_ = nullptr;
  // Of the last marker.
  uint64_t transfer_id_ = 0;
  LinkStreamId stream_{};
  uint64_t marker_end_ = 0;
};

}  // namespace zinnia
