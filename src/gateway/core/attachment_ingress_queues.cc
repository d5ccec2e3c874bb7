// The IngressQueues of AttachmentIngress. Priority frames cannot pass the frames in a link, so a
// change of the links flushes a queue only if its link ends, and a bucket transfer moves the
// waiting frames to the target's queue. See journal/bugs/GW-200-transfer-flushes-ingress-queue.md.
#include <algorithm>

#include "gateway/core/attachment_ingress.h"
#include "gateway/core/attachment_kind.h"
#include "shard/shard_map.h"

namespace zinnia {
namespace {

// A frame that waits for one shard delays the expiry in the others by at most this time.
constexpr Duration kMaxWatermarkDelay = 10s;

}  // namespace

bool AttachmentIngress::may_schedule_frames() const {
  return !is_draining_ && !context_.kind->is_moving();
}

bool AttachmentIngress::schedule_frame(LinkSender& sender, Bytes frame, Time now) {
  IngressQueue* queue = find_queue(sender);
  if (queue == nullptr ? !IngressQueue::is_link_busy(sender) : queue->may_bypass()) [[likely]] {
    return false;
  }
  if (!may_schedule_frames()) {
    flush_scheduled_frames();
    return false;
  }
  if (queue == nullptr) {
    queue = &create_queue(sender, now);
  }
  const Time earliest = get_earliest_arrival(now);
  queue->add_frame(frame, {earliest, now});
  shared_watermark_ = context_.links.size() > 1 ? std::min(shared_watermark_, earliest) : kNever;
  return true;
}

void AttachmentIngress::release_scheduled_frames(TaskId watcher_id, Time now) {
  std::erase_if(queues_, [&](const auto& queue) {
    if (context_.slice.moves.is_move_recent()) {
      queue->exempt_move(now);
    }
    queue->release_frames(now);
    return queue->is_idle(now);
  });
  for (const auto& link : context_.links) {
    if (find_queue(link->get_sender()) != nullptr) {
      link->watch_transmission(watcher_id);
    }
  }
  update_shared_watermark(now);
}

void AttachmentIngress::flush_scheduled_frames() {
  for (const auto& queue : std::exchange(queues_, {})) {
    queue->flush_frames();
  }
  shared_watermark_ = kNever;
}

IngressQueue& AttachmentIngress::create_queue(LinkSender& sender, Time now) {
  return *queues_.emplace_back(std::make_unique<IngressQueue>(
      sender, context_.counters.drops, shared_watermark_, queue_delay_, now));
}

IngressQueue* AttachmentIngress::find_queue(const LinkSender& sender) const {
  const auto queue = std::ranges::find(queues_, &sender, &IngressQueue::get_sender);
  return queue == queues_.end() ? nullptr : queue->get();
}

void AttachmentIngress::update_shared_watermark(Time now) {
  shared_watermark_ = kNever;
  if (context_.links.size() > 1) {
    for (const auto& queue : queues_) {
      shared_watermark_ = std::min(shared_watermark_, queue->find_earliest_arrival());
    }
    shared_watermark_ = std::max(shared_watermark_, now - kMaxWatermarkDelay);
  }
}

std::vector<FlowQueues::Frame> AttachmentIngress::take_rerouted_frames(
    const LinkEnd& port, const proto::EndpointGroup& shards, Time now) {
  std::erase_if(queues_, [&](const auto& queue) {
    if (context_.links.keeps_link(queue->get_sender()->get_end(), port, shards)) {
      return false;
    }
    queue->flush_frames();
    return true;
  });
  std::vector<FlowQueues::Frame> rerouted;
  if (queues_.empty() || !shards.has_steering() ||
      shards.steering_version() <= context_.links.get_shard_map_version()) {
    return rerouted;
  }
  const ShardSelector selector(shards, get_logical_link_id(port.link_id));
  for (const auto& queue : queues_) {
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

void AttachmentIngress::add_rerouted_frames(std::vector<FlowQueues::Frame> frames,
                                            const proto::EndpointGroup& shards, Time now) {
  const size_t source_index = context_.links.find_index(get_redirected_shard_id(shards));
  const IngressQueue* source = source_index < context_.links.size()
                                   ? find_queue(context_.links[source_index].get_sender())
                                   : nullptr;
  for (FlowQueues::Frame& frame : frames) {
    LinkSender& sender = context_.links.select_link(frame.bytes).get_sender();
    IngressQueue* queue = find_queue(sender);
    if (queue == nullptr) {
      queue = &create_queue(sender, now);
      if (source != nullptr) {
        queue->copy_window(*source);
      }
    }
    queue->adopt_frame(std::move(frame), now);
  }
  update_shared_watermark(now);
}

}  // namespace zinnia
