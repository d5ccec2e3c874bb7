#pragma once

#include "gateway/core/flow_queues.h"
#include "gateway/core/ingress_window.h"
#include "link/link_sender.h"

namespace zinnia {

// Holds a tenant's frames while their link is busy, so that flows share it fairly and a standing
// queue is signaled. See AttachmentSpec.queue_delay_ms.
//
// A wait that a move or a fault causes must not lead to a drop. The *backlog* is what this queue
// and the link retain. Without that wait it would be smaller by its minimum since the wait, so only
// the excess over that minimum counts. Once that excess is a standing queue, the rest would never
// drain, and counts too.
class IngressQueue {
 public:
  // `max_watermark` limits the watermarks of the time records, and must outlive the queue.
  IngressQueue(LinkSender& sender, DropCounters& drops, const Time& max_watermark,
               Duration target_delay, Time now)
      : sender_(sender),
        drops_(drops),
        max_watermark_(max_watermark),
        target_delay_(target_delay),
        progress_time_(now) {}

  // Whether a link without an IngressQueue needs one.
  static bool is_link_busy(const LinkSender& sender) { return sender.has_unsent_bytes(kPageSize); }
  // Whether a frame may enter the link directly.
  bool may_bypass() const {
    return has_overflowed_ ? flows_.get_byte_count() == 0 && sender_.can_retain(kMaxPacketSize)
                           : !is_saturated();
  }
  void add_frame(Bytes frame, TimeInterval arrival);
  // Call before release_frames() during a move, which can slow the slice without stopping it.
  void exempt_move(Time now) { exempt_wait(FlowQueues::kInterval / 2, now); }

  // Passes on what the link has room for. Call after each acknowledgement and batch of frames.
  void release_frames(Time now);
  bool can_release_frames() const { return flows_.get_byte_count() != 0 && count_link_room() != 0; }
  // Passes on all frames.
  void flush_frames();
  // These three pass the flows of a bucket transfer to the target's queue. Without the source's
  // window, a new queue would first fill the later hops.
  std::vector<FlowQueues::Frame> extract_frames(absl::FunctionRef<bool(Bytes)> is_selected) {
    return flows_.extract_frames(is_selected);
  }
  void adopt_frame(FlowQueues::Frame frame, Time now);
  void copy_window(const IngressQueue& source) { window_.copy_size(source.window_); }
  // Whether it has been empty for so long that its measurements are outdated.
  bool is_idle(Time now) const;

  const LinkSender* get_sender() const { return &sender_; }
  Time find_earliest_arrival() const { return flows_.find_earliest_arrival(); }

 private:
  uint64_t count_unfreed_bytes() const {
    return sender_.get_cursor() - sender_.get_queue().get_begin();
  }
  bool is_saturated() const {
    return flows_.get_byte_count() != 0 || is_link_busy(sender_) ||
           count_unfreed_bytes() >= window_.get_size();
  }
  uint64_t count_link_room() const;
  void exempt_wait(Duration duration, Time now);
  void update_excess(Time now);
  bool is_queue_standing(Time now) const;
  size_t get_max_byte_count() const;
  bool is_full() const;
  void drop_excess_frames();
  void spill_frames();
  void write_frames(std::vector<FlowQueues::Frame>& frames);

  LinkSender& sender_;
  DropCounters& drops_;
  const Time& max_watermark_;
  Duration target_delay_;
  IngressWindow window_;
  // The link's freed offset, when that last rose, and the decaying peak of the time between rises.
  uint64_t freed_offset_ = sender_.get_queue().get_begin();
  Time progress_time_;
  Duration recent_gap_{};
  Time use_time_ = progress_time_;
  // Until then, the backlog may still grow because of a wait.
  Time exemption_end_ = Time::min();
  // An exempt backlog has exceeded this queue. It waits in the link, and new frames follow it.
  bool has_overflowed_ = false;
  uint64_t min_backlog_ = UINT64_MAX;
  Time min_backlog_time_ = progress_time_;
  uint64_t excess_size_ = 0;
  // Since when the excess has been over the target.
  Time excess_start_time_ = kNever;
  uint64_t excess_start_offset_ = 0;
  uint64_t excess_start_size_ = 0;
  FlowQueues flows_;
};

}  // namespace zinnia
