#pragma once

#include "base/gateway_timeouts.h"
#include "gateway/core/attachment_drain.h"

namespace zinnia {

// Writes the packets of an attachment's links, and the routed interface's output, to the port.
// The owner then acknowledges them with AttachmentLinks::release_cursors().
class AttachmentEgress {
 public:
  AttachmentEgress(AttachmentContext& context, AttachmentIngress& ingress, AttachmentDrain& drain)
      : context_(context), ingress_(ingress), drain_(drain) {}

  // Writes a bounded amount. Returns the next deadline.
  Time run_turn(Time now);
  // Whether run_turn() would write a packet. See bind_work().
  bool has_writable_packet(Time now) const;

  bool is_blocked() const { return is_blocked_; }
  // The port may have room again.
  void unblock_port() { is_blocked_ = false; }
  // Egress then waits in the links while the neighbor cache is half full.
  void start_neighbor_wait(Time now) { neighbor_wait_end_ = now + kNeighborWaitTimeout; }
  // Counts and captures the `frame_count` frames that have left.
  void record_frames(Bytes records, size_t frame_count, Time now);

 private:
  void block_port(Time now);
  // These return false if the host took nothing. `index` is that of a link.
  bool write_records(Bytes records, size_t frame_count, std::optional<size_t> index, Time now);
  bool write_routed_output(Time now);
  bool write_pending_output(Time now);
  void write_routed_batch(size_t index, const RecordBatch& batch, Time now);
  bool write_batch(size_t index, const RecordBatch& batch, Time now);
  // Returns false if the link has nothing that may be written now.
  bool peek_link(size_t index, size_t max_count, RecordBatch& batch, Time now);
  void check_port_backlog(Time now);
  bool must_wait_for_neighbors(Time now);
  // Returns true if more packets may be ready.
  bool write_packets(Time now);

  AttachmentContext& context_;
  AttachmentIngress& ingress_;
  AttachmentDrain& drain_;
  // The link whose packets are written next.
  uint32_t next_index_ = 0;
  bool is_blocked_ = false;
  bool were_neighbors_half_full_ = false;
  bool has_waited_for_requests_ = false;
  Time retry_time_{};
  Time next_backlog_check_time_ = Time::min();
  Time port_empty_time_ = Time::min();
  // While it is present, egress waits in the link for room in the neighbor cache: after a takeover,
  // and while the requests are behind a stream client's backlog.
  std::optional<Time> neighbor_wait_end_;
};

}  // namespace zinnia
