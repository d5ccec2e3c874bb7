#pragma once

#include <bitset>

#include "gateway/port/attachment_port.h"
#include "gateway/port/underlay/neighbor_queue_probe.h"
#include "io/tunnel_socket.h"

namespace zinnia {

// Sends the frames of one VXLAN attachment, in order and no faster than they leave the machine.
//
// The kernel drops silently what waits too long in a CoDel queue, and lets a new datagram overtake
// those that have waited for the resolution of the next hop. The sender therefore lets the kernel's
// queues drain when they hold its share of an EgressWindow, refuse a datagram, or keep one in a
// neighbor queue. It sends aggregates while GsoMonitor permits that.
class VxlanSender {
 public:
  // `codec` and `handlers` must outlive the sender.
  VxlanSender(std::vector<TunnelSocket> sockets, Address remote, VxlanCodec& codec,
              AttachmentContext& context, const AttachmentHandlers& handlers);
  VxlanSender(const VxlanSender&) = delete;
  VxlanSender& operator=(const VxlanSender&) = delete;
  ~VxlanSender();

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
  // Replaces `unsent_records_` with those of `records` that must wait.
  void send_frames(Bytes records);
  // Returns the frames that must wait.
  std::span<const Bytes> send_aggregate(const VxlanBatch::Aggregate& aggregate, bool may_wait);
  // Returns false if `frame` must wait.
  bool send_frame(Bytes frame, OuterFields fields, bool may_wait);
  // Each of `frames` is the body of a record. Returns zero or an errno value.
  int send_datagrams(std::span<const Bytes> frames, OuterFields fields);
  // Whether frames of `frame_size` may share a send, given that GsoMonitor finds it atomic.
  bool may_aggregate(size_t frame_size) const;
  // Sets the flag for the next send of `frames` on the socket `index`.
  void update_dont_fragment(size_t index, std::span<const Bytes> frames);
  // Follows a change of the route.
  void update_window();
  // How many of `frames` the next send may have.
  size_t count_allowed_frames(std::span<const Bytes> frames, bool may_wait);
  // Like read_queue_size(), but skips the sockets that have been empty since their last send, and
  // estimates the bytes on the wire.
  uint64_t measure_queue_size();
  bool is_next_hop_down() const { return is_resolving_ && read_clock() < next_wait_time_; }
  // After the kernel has sent or dropped the datagrams in its neighbor queue.
  void finish_resolution(Time now);
  void start_timer();
  void release_held_records();
  void resume_output();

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
  std::shared_ptr<EgressWindow> window_;
  EgressWindow::Sender window_sender_{[this] { return measure_queue_size(); }};
  Time window_expiry_ = Time::min();
  bool is_on_link_ = false;
  // One bit for each socket that sets the don't-fragment flag.
  std::bitset<kVxlanSourcePortCount> unfragmentable_sockets_;
  // One bit for each socket that may have datagrams in the kernel.
  std::bitset<kVxlanSourcePortCount> busy_sockets_;
  // Of the recent sends, with exponentially falling weights: their bytes on the wire, and about the
  // kernel's memory for them.
  uint64_t recent_wire_size_ = 1;
  uint64_t recent_memory_size_ = 1;
  // The last send may be in the neighbor queue.
  bool is_resolving_ = false;
  // Since the last datagram was sent.
  Time wait_start_time_{};
  size_t poll_count_ = 0;
  // At the last poll, and when a datagram last left the interface or was sent.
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
