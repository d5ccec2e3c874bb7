// The part of Attachment that keeps its ingress queues through a change of the links. Priority
// frames cannot pass the frames in a link, so a queue is flushed only if its link ends, and a
// bucket transfer moves the waiting frames to the target's queue. See
// journal/bugs/GW-200-transfer-flushes-ingress-queue.md.
#include <algorithm>

#include "gateway/core/attachment.h"
#include "shard/shard_map.h"

namespace zinnia {
namespace {

// A frame that waits for one shard delays the expiry in the others by at most this time.
constexpr Duration kMaxWatermarkDelay = 10s;

}  // namespace

void Attachment::update_shared_watermark(Time now) {
  shared_watermark_ = kNever;
  if (links_.size() > 1) {
    for (const auto& queue : ingress_queues_) {
      shared_watermark_ = std::min(shared_watermark_, queue->find_earliest_arrival());
    }
    shared_watermark_ = std::max(shared_watermark_, now - kMaxWatermarkDelay);
  }
}

std::vector<FlowQueues::Frame> Attachment::take_rerouted_ingress(Time now) {
  const proto::EndpointGroup& shards = get_shards();
  std::erase_if(ingress_queues_, [&](const auto& queue) {
    if (links_.keeps_link(queue->get_sender()->get_end(), build_link_end(), shards)) {
      return false;
    }
    queue->flush_frames();
    return true;
  });
  std::vector<FlowQueues::Frame> rerouted;
  if (ingress_queues_.empty() || !shards.has_steering() ||
      shards.steering_version() <= links_.get_shard_map_version()) {
    return rerouted;
  }
  const ShardSelector selector(shards, get_logical_link_id(end_.link_id));
  for (const auto& queue : ingress_queues_) {
    // Another shard's watermark may have passed such a frame.
    if (queue->find_earliest_arrival() < now - kMaxWatermarkDelay) {
      queue->flush_frames();
    }
    std::vector<FlowQueues::Frame> frames = queue->extract_frames([&](Bytes frame) {
      const auto index = static_cast<int>(selector.select_member(frame));
      return shards.members(index).endpoint_id() != queue->get_sender()->get_end().peer_id;
    });
    std::ranges::move(frames, std::back_inserter(rerouted));
  }
  return rerouted;
}

void Attachment::add_rerouted_ingress(std::vector<FlowQueues::Frame> frames, Time now) {
  const size_t source_index = links_.find_index(get_redirected_shard_id(get_shards()));
  const IngressQueue* source = source_index < links_.size()
                                   ? find_ingress_queue(links_[source_index].get_sender())
                                   : nullptr;
  for (FlowQueues::Frame& frame : frames) {
    LinkSender& sender = links_.select_link(frame.bytes).get_sender();
    IngressQueue* queue = find_ingress_queue(sender);
    if (queue == nullptr) {
      queue = &create_ingress_queue(sender, now);
      if (source != nullptr) {
        queue->copy_window(*source);
      }
    }
    queue->adopt_frame(std::move(frame), now);
  }
  update_shared_watermark(now);
}

}  // namespace zinnia
