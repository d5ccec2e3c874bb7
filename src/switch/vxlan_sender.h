#pragma once

#include "switch/attachment.h"
#include "switch/tunnel_socket.h"

namespace zinnia {

// Sends the frames of one VXLAN attachment, in order and no faster than they leave the machine.
//
// The kernel drops silently what overflows the queue of an unresolved neighbor, and what waits too
// long in a CoDel queue. The sender therefore lets the kernel's queues drain when they hold a
// window of its output or refuse a datagram. It sends aggregates while GsoMonitor permits that.
class VxlanSender {
 public:
  // `codec` and `handlers` must outlive the sender.
  VxlanSender(std::vector<TunnelSocket> sockets, Address remote, VxlanCodec& codec,
              AttachmentContext& context, const AttachmentHandlers& handlers);
  ~VxlanSender() { context_.poller.unwatch_descriptor(timer_); }

  absl::Status watch_timer() { return context_.poller.watch_descriptor(timer_, EPOLLIN, handler_); }

  // Only without unsent records. Calls `on_egress_resumed` once it has sent those that remain.
  void send_records(Bytes records);
  // The same, but sends nothing before the poller's next dispatch.
  void defer_records(Bytes records);
  Bytes get_unsent_records() const { return unsent_records_; }
  void drop_unsent_records();
  // The machine's packet filter has dropped the last datagram.
  bool is_filtered() const { return is_filtered_; }
  // Of the frames sent so far.
  size_t get_max_frame_size() const { return max_frame_size_; }

  // The kernel's memory for the datagrams that have not left the machine.
  uint64_t read_queue_size() const;
  const std::vector<TunnelSocket>& get_sockets() const { return sockets_; }
  std::vector<TunnelSocket> take_sockets() { return std::move(sockets_); }

 private:
  // With kQueueCheckInterval and an aggregate, it is below the default of
  // net.ipv4.neigh.*.unres_qlen_bytes.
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
  void start_timer();
  void resume_output();
  // After the kernel's queues have drained.
  void adapt_window(Time now);

  // Their source ports let ECMP and RSS spread the attachment's flows.
  std::vector<TunnelSocket> sockets_;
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
  // The last send is known to have passed the neighbor queue. Otherwise kMinWindowSize applies.
  bool is_next_hop_resolved_ = false;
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
  // After a wait without progress, frames do not wait before this time.
  Time next_wait_time_ = Time::min();
  size_t max_frame_size_ = 0;
  bool is_filtered_ = false;
};

}  // namespace zinnia
