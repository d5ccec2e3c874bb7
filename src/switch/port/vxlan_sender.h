#pragma once

#include "switch/port/attachment.h"
#include "switch/port/neighbor_queue_probe.h"
#include "switch/tunnel_socket.h"

namespace zinnia {

// Sends the frames of one VXLAN attachment, in order and no faster than they leave the machine.
//
// The kernel drops silently what waits too long in a CoDel queue, and lets a new datagram overtake
// those that have waited for the resolution of the next hop. The sender therefore lets the kernel's
// queues drain when they hold a window of its output, refuse a datagram, or keep one in a neighbor
// queue. It sends aggregates while GsoMonitor permits that.
class VxlanSender {
 public:
  // `codec` and `handlers` must outlive the sender.
  VxlanSender(std::vector<TunnelSocket> sockets, Address remote, VxlanCodec& codec,
              AttachmentContext& context, const AttachmentHandlers& handlers);
  ~VxlanSender() { context_.poller.unwatch_descriptor(timer_); }

  absl::Status watch_timer() { return context_.poller.watch_descriptor(timer_, EPOLLIN, handler_); }

  bool accepts_records() const { return unsent_records_.empty() || is_next_hop_down(); }
  // Only if accepts_records(). Calls `on_egress_resumed` once it has sent those that remain.
  void send_records(Bytes records);
  // Continues the output of the preceding process, after the poller's next dispatch.
  void defer_records(Bytes records);
  Bytes get_unsent_records() const { return unsent_records_; }
  void drop_unsent_records();
  // See PortHost::set_egress_deadline(). The context's SendFence must be open.
  void set_send_deadline(Time deadline);
  // The machine's packet filter has dropped the last datagram.
  bool is_filtered() const { return is_filtered_; }
  // Of the frames sent so far.
  size_t get_max_frame_size() const { return max_frame_size_; }

  // The kernel's memory for the datagrams that have not left the machine.
  uint64_t read_queue_size() const;
  void set_socket_options();
  const std::vector<TunnelSocket>& get_sockets() const { return sockets_; }
  std::vector<TunnelSocket> take_sockets() { return std::move(sockets_); }

 private:
  static constexpr uint64_t kMinWindowSize = 96 * 1024;

  // Replaces `unsent_records_` with those of `records` that must wait.
  void send_frames(Bytes records);
  // Returns the frames that must wait.
  std::span<const Bytes> send_aggregate(const VxlanBatch::Aggregate& aggregate, bool may_wait);
  // Returns false if `frame` must wait.
  bool send_frame(Bytes frame, OuterFields fields, bool may_wait);
  // Each of `frames` is the body of a record. Returns zero or an errno value.
  int send_datagrams(std::span<const Bytes> frames, OuterFields fields);
  bool is_window_full();
  bool must_wait(bool may_wait) { return is_resolving_ || (may_wait && is_window_full()); }
  bool is_next_hop_down() const { return is_resolving_ && read_clock() < next_wait_time_; }
  // After the kernel has sent or dropped the datagrams in its neighbor queue.
  void finish_resolution(Time now);
  void start_timer();
  void release_held_records();
  void resume_output();
  // After the kernel's queues have drained.
  void adapt_window(Time now);

  // Their source ports let ECMP and RSS spread the attachment's flows.
  std::vector<TunnelSocket> sockets_;
  std::array<NeighborQueueProbe, kVxlanSourcePortCount> probes_;
  Address remote_;
  VxlanCodec& codec_;
  AttachmentContext& context_;
  const AttachmentHandlers& handlers_;
  Poller::Handler handler_{[this](uint32_t /*events*/) { resume_output(); }};
  FileDescriptor timer_;
  ByteVector buffer_;
  // The end of `buffer_`.
  Bytes unsent_records_;
  uint64_t window_size_ = kMinWindowSize;
  // The last send may be in the neighbor queue.
  bool is_resolving_ = false;
  // When read_queue_size() was last found to be at least kMinWindowSize.
  Time window_use_time_{};
  // An estimate of what has been added to read_queue_size() since the last check.
  size_t unchecked_size_ = 0;
  // Since the last datagram was sent.
  Time wait_start_time_{};
  size_t poll_count_ = 0;
  // For how long after `wait_start_time_` no datagram left, as behind the packets of other senders.
  Duration queue_delay_{};
  // At the last poll, and when it last fell or a datagram was sent.
  uint64_t queue_size_ = 0;
  Time progress_time_{};
  // After a wait without progress, the link does not wait before this time.
  Time next_wait_time_ = Time::min();
  Time send_deadline_ = kNever;
  // The unsent records wait for a later `send_deadline_`.
  bool is_held_ = false;
  size_t max_frame_size_ = 0;
  bool is_filtered_ = false;
};

}  // namespace zinnia
