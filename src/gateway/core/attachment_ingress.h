#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "gateway/core/attachment_context.h"
#include "gateway/core/ingress_backlog.h"
#include "gateway/core/ingress_policer.h"
#include "gateway/core/ingress_queue.h"

namespace zinnia {

// Polices the tenant's frames, and queues them in the attachment's links with their arrival times.
// The owner then releases them with AttachmentLinks::release_cursors().
class AttachmentIngress {
 public:
  explicit AttachmentIngress(AttachmentContext& context) : context_(context) {}

  IngressPolicer& get_policer() { return policer_; }
  // Applies `context.limits`. The policer keeps a higher former rate for the frames that may have
  // arrived before the update.
  void update_limits(bool is_first_update);
  // Ends that period once it has read them. Returns the time of the next check.
  Time apply_lowered_limits(Time now);
  bool has_former_limits() const { return limits_update_time_ != kNever; }
  // Zero selects FIFO queues.
  void set_queue_delay(Duration delay);
  // A drain needs the frames in their links.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }

  void credit_pause(IngressPause pause) {
    policer_.credit_pause(pause);
    record_pause(pause);
  }
  // The frames that are read at the end of `pause` may have arrived at any time during it.
  void record_pause(IngressPause pause) {
    if (pause.end >= last_pause_.end) {
      last_pause_ = {
          pause.end == last_pause_.end ? std::min(pause.start, last_pause_.start) : pause.start,
          pause.end};
    }
  }
  void report_unread_input() {
    policer_.report_unread_input();
    backlog_.report_unread_input();
  }
  // Precedes the frames of each read of the port.
  void start_read(size_t byte_count, Time now);
  Time get_last_read_time() const { return last_read_time_; }
  // No frame that has yet to enter `sender` has arrived before the result.
  Time get_watermark(const LinkSender& sender, Time now) const;

  // Polices the frames in `records`, and offers the admitted ones that filter_frame() passes.
  IngressUsage admit_frames(Bytes records, Time now);
  // The same, but passes each admitted frame to `handle_frame` instead.
  IngressUsage admit_frames(Bytes records, Time now, absl::FunctionRef<void(Bytes)> handle_frame);
  // Returns whether the tenant's `frame` enters the slice.
  bool filter_frame(Bytes frame, Time now) {
    return !is_routed() || context_.interface->filter_ingress(frame, now);
  }
  // Queues the tenant's `frame`, or counts it as `queue_full`.
  void offer_frame(Bytes frame, Time now);
  // Ignores the limit of the queue.
  void queue_frame(Bytes frame, Time now) {
    enter_link(context_.links.select_link(frame).get_sender(), frame, now);
  }

  // Whether frames may wait in an IngressQueue. Those need release_scheduled_frames() after each
  // read and link message.
  bool has_queues() const { return !queues_.empty(); }
  // Passes on what the links have room for. A link that regains room enqueues the item
  // `watcher_id`.
  void release_scheduled_frames(TaskId watcher_id, Time now);
  bool can_release_frames() const {
    return std::ranges::any_of(queues_, &IngressQueue::can_release_frames);
  }
  // A move or a drain needs the frames in their links.
  bool may_schedule_frames() const;
  void flush_scheduled_frames();
  // These precede and follow AttachmentLinks::update_links() with the same arguments.
  std::vector<FlowQueues::Frame> take_rerouted_frames(const LinkEnd& port,
                                                      const proto::EndpointGroup& shards, Time now);
  void add_rerouted_frames(std::vector<FlowQueues::Frame> frames,
                           const proto::EndpointGroup& shards, Time now);

  // While the ingress is held, offered frames wait for the next link.
  bool is_held() const { return hold_ != nullptr; }
  bool has_held_frames() const { return is_held() && hold_->frame_count != 0; }
  void start_hold(Time now);
  // Queues `frame` ahead of the held ones, whatever the limit.
  void queue_recalled_frame(Bytes frame, Time now);
  // Queues a bounded part of the held frames, and ends the hold with the last.
  void release_held_frames(Time now);
  // Counts them as drops, and ends the hold.
  void drop_held_frames();

 private:
  struct Hold {
    // No held frame has arrived before this.
    Time start_time = kNever;
    // Records, with their total size and number.
    std::deque<ByteVector> batches;
    size_t byte_count = 0;
    size_t frame_count = 0;
  };

  bool is_routed() const {
    return context_.interface.has_value() && context_.interface->has_addresses();
  }
  // Calls `handle_run(records, frame_count)` with each run of consecutive frames that the policer
  // admits and for which `is_selected` returns true.
  IngressUsage police_frames(Bytes records, Time now, auto is_selected, auto handle_run);
  void offer_run(Bytes records, size_t frame_count, Time now);
  // Whether the next frames for `sender` need no IngressQueue.
  bool bypasses_queue(const LinkSender& sender) const;
  // Returns false if `frame` enters its link directly.
  bool schedule_frame(LinkSender& sender, Bytes frame, Time now);
  IngressQueue& create_queue(LinkSender& sender, Time now);
  // Null if the link has none.
  IngressQueue* find_queue(const LinkSender& sender) const;
  void update_shared_watermark(Time now);
  void hold_frame(Bytes frame);
  // Precedes the frames that enter `sender` at `now`.
  void queue_arrival_time(LinkSender& sender, Time now);
  void enter_link(LinkSender& sender, Bytes frame, Time now);
  void repay_control_bytes(size_t byte_count);
  // No frame that is read at `now` or later has arrived before the result.
  Time get_earliest_arrival(Time now) const;
  // `now` unless a pause has just ended.
  Time get_pause_begin(Time now) const;

  AttachmentContext& context_;
  // Null unless the ingress is held.
  std::unique_ptr<Hold> hold_;
  Duration queue_delay_{};
  // For the links that were recently busy.
  std::vector<std::unique_ptr<IngressQueue>> queues_;
  // The limit of every link's watermark: a bucket transfer can move a waiting frame to another
  // link.
  Time shared_watermark_ = kNever;
  // Queued beyond the limit, less a share of what was queued within it afterwards.
  size_t excess_control_bytes_ = 0;
  Time last_read_time_ = Time::min();
  IngressPause last_pause_;
  IngressBacklog backlog_;
  IngressPolicer policer_;
  // kNever unless the policer has yet to get `context_.limits`.
  Time limits_update_time_ = kNever;
  bool is_draining_ = false;
};

}  // namespace zinnia
