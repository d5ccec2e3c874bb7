#include "link/route_barrier.h"

#include <algorithm>

#include "shard/shard_map.h"

namespace zinnia {
namespace {

LinkSender* find_sender(RouteBarrier::Links links, EndpointId peer_id) {
  const auto link =
      std::ranges::find(links, peer_id, [](const auto& other) { return other->get_end().peer_id; });
  // A lane without a session has generation zero.
  return link != links.end() && (*link)->get_end().generation != 0 ? &(*link)->get_sender()
                                                                   : nullptr;
}

}  // namespace

EndpointId get_redirected_shard_id(const proto::EndpointGroup& shards) {
  return shards.transfer().phase() == proto::BucketTransfer::PHASE_REDIRECTING
             ? get_shard_id(shards, shards.transfer().source_index())
             : 0;
}

void RouteBarrier::follow_links(const proto::EndpointGroup& shards, Links links,
                                absl::FunctionRef<void(LinkSender&)> queue_marker) {
  source_ = find_sender(links, get_redirected_shard_id(shards));
  target_ = find_sender(links, get_shard_id(shards, shards.transfer().target_index()));
  if (source_ == nullptr || target_ == nullptr) {
    source_ = target_ = nullptr;
  } else if (transfer_id_ != shards.transfer().id() ||
             stream_ != source_->get_end().get_output_id()) {
    // A new link needs a marker too: the source may have forwarded packets of its predecessor.
    transfer_id_ = shards.transfer().id();
    stream_ = source_->get_end().get_output_id();
    queue_marker(*source_);
    marker_end_ = source_->get_cursor();
    source_->request_prompt_ack();
  }
  for (const auto& link : links) {
    link->get_sender().set_held(&link->get_sender() == target_);
  }
  release_target();
}

bool RouteBarrier::release_target() {
  if (!is_waiting() || source_->get_peer_committed() < marker_end_) {
    return false;
  }
  target_->set_held(false);
  source_ = target_ = nullptr;
  return true;
}

}  // namespace zinnia
