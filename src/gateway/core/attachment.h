#pragma once

#include <deque>

#include "gateway/core/attachment_links.h"
#include "gateway/core/ingress_backlog.h"
#include "gateway/core/ingress_policer.h"
#include "gateway/core/ingress_queue.h"
#include "gateway/core/packet_captures.h"
#include "gateway/core/port_host.h"
#include "gateway/core/restart_announcement.h"
#include "gateway/protocol/routed_interface.h"
#include "link/link_closures.h"

namespace zinnia {

class AnycastRoutes;
class AttachmentRole;
class Lane;
class MoveMeter;
class StreamLane;
class VxlanLane;
namespace proto {
class GatewayMessage;
}

// A tenant port on a gateway: polices frames from the host into its virtual links, and writes the
// links' packets to the host. It has no log, so writing a packet is what commits it.
class Attachment {
 public:
  // Changes of status are appended to `report`. The caller then calls apply_update().
  Attachment(SliceContext& slice, RangeFetches& transfers, EndpointId id,
             EndpointCounters& counters, PacketCaptures& captures, PortHost& host,
             AnycastRoutes& routes, proto::SwitchMessage& report);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment();

  // `update` is at least as new as the last.
  void apply_update(const proto::AttachmentUpdate& update);
  // Whether this gateway is active in a view later than `view`.
  bool is_active_after(const View& view) const { return is_active() && end_.view > view; }
  // Whether links and gateway messages know this gateway's part of the attachment as `lane_id`.
  bool has_lane(EndpointId lane_id) const;
  void handle_forwarding_change(EndpointId endpoint_id);

  void handle_ingress(Bytes records, Time now);
  void credit_pause(IngressPause pause) {
    policer_.credit_pause(pause);
    record_pause(pause);
  }
  void report_unread_input() {
    policer_.report_unread_input();
    backlog_.report_unread_input();
  }
  void set_node_delay(Duration total) { policer_.set_node_delay(total); }
  void handle_link_message(const LinkMessage& message, Time now);
  void handle_gateway_message(const proto::GatewayMessage& message, Time now);
  void handle_link_closure(const proto::LinkClosure& closure, Time now);
  void record_egress(Bytes records, Time now);
  void resume_egress();
  void reopen_port();

  proto::AttachmentStatus build_status() const;
  // The bytes that count against the limits of the ingress queues.
  uint64_t get_queue_size() const { return links_.count_uncommitted_bytes(); }
  // The tenant's packets that the vswitch may fetch again. Absent while some are still on their way
  // from another gateway.
  std::optional<RangeSource> find_outputs(const LinkStreamId& stream) const;

  void list_hot_members(WorkingSet& set) const;

  // See Node.
  bool announce_restart(Time now);
  // For a restart in place. save_state() returns false during a move or a change of the link.
  // restore_state() follows apply_update() with the saved update.
  bool save_state(proto::SavedAttachment& saved);
  void restore_state(const proto::SavedAttachment& saved, Time now);

 private:
  friend class AttachmentRole;

  // How far a link's unread egress has been searched for the answer to a recall.
  struct RecallScan {
    LinkStreamId stream;
    uint64_t end = 0;
    // The end of the last fragment that it has taken.
    uint64_t fragments_end = 0;
  };

  struct Drain {
    LinkClosures closures;
    // See LinkClosures::add_drains().
    bool has_unwritten_output = true;
    // Serialized.
    std::string reported_drains;
    // Unless it is kNever, the tenant's frames since then wait for the next link.
    Time hold_start_time = kNever;
    // Records, with their total size and number.
    std::deque<ByteVector> held_batches;
    size_t held_size = 0;
    size_t held_count = 0;
    // No frame has entered a link since the last recall of fragments.
    bool has_recalled = false;
    // The input streams that have yet to end their answer to it.
    std::vector<LinkStreamId> recall_streams;
    std::vector<RecallScan> recall_scans;
  };

  // What the active gateway has learned about the tenant, and the frames between the link and the
  // port. Both a handoff and a restart in place pass it on.
  void save_tenant_state(proto::SavedAttachment& saved);
  void restore_tenant_state(const proto::SavedAttachment& saved, Time now);
  // A handoff may bring a later port than the controller has.
  void set_port(const proto::Port& port, uint64_t version);
  bool may_start_view(const View& view) const;
  // Makes this gateway the active one.
  void start_view(const View& view, uint32_t generation);
  // Makes it a standby.
  LinkPointers take_links();
  bool is_active() const { return !links_.empty(); }
  // The only link of an active movable attachment.
  Link& get_link() const { return links_[0]; }
  LinkEnd build_link_end() const;
  const proto::EndpointGroup& get_shards() const;
  // Starts each link again unless build_link_end() continues it.
  void update_links();
  void update_lane(const proto::AttachmentUpdate& update);
  void create_vxlan_lane(const proto::EndpointGroup::Member& member);
  // Follows each call that can start or end the lane's session.
  void follow_lane_session();
  Time run_lane(Time now);

  // The policer keeps a higher former rate for the frames that may have arrived before the update.
  void update_limits(const proto::SliceLimits& limits, bool is_first_update);
  // Ends that period once it has read them. Returns the time of the next check.
  Time apply_lowered_limits(Time now);
  // Polices the frames in `records`, and passes on those that it admits.
  IngressUsage admit_frames(Bytes records, Time now);
  void admit_lane_frames(Bytes records, Time now);
  // Returns whether the tenant's `frame` enters the link.
  bool filter_ingress(Bytes frame, Time now) {
    return !interface_.has_value() || !interface_->has_addresses() ||
           interface_->filter_ingress(frame, now);
  }
  // Queues the tenant's `frame`, or counts it as `queue_full`.
  void offer_ingress(Bytes frame, Time now);
  // Whether frames may wait in an IngressQueue. A move or a drain needs them in their links.
  bool may_schedule_ingress() const;
  // Returns false if `frame` enters its link directly.
  bool schedule_ingress(LinkSender& sender, Bytes frame, Time now);
  void release_scheduled_ingress(Time now);
  IngressQueue& create_ingress_queue(LinkSender& sender, Time now);
  // Null if the link has none.
  IngressQueue* find_ingress_queue(const LinkSender& sender) const;
  void flush_scheduled_ingress();
  void update_shared_watermark(Time now);
  // These precede and follow a change of the links.
  std::vector<FlowQueues::Frame> take_rerouted_ingress(Time now);
  void add_rerouted_ingress(std::vector<FlowQueues::Frame> frames, Time now);
  // No frame that has yet to enter `sender` has arrived before the result.
  Time get_watermark(const LinkSender& sender, Time now) const;
  // Ignores the limit of the queue.
  void queue_ingress(Bytes frame, Time now) {
    enter_link(links_.select_link(frame).get_sender(), frame, now);
  }
  // Gives `frame` its arrival time and its offset.
  void enter_link(LinkSender& sender, Bytes frame, Time now);
  // The frames that are read at the end of `pause` may have arrived at any time during it.
  void record_pause(IngressPause pause) {
    if (pause.end >= last_pause_.end) {
      last_pause_ = {
          pause.end == last_pause_.end ? std::min(pause.start, last_pause_.start) : pause.start,
          pause.end};
    }
  }
  // No frame that is read at `now` or later has arrived before the result.
  Time get_earliest_arrival(Time now) const;
  // `now` unless a pause has just ended.
  Time get_pause_begin(Time now) const;
  PortState get_port_state() const { return is_open_ ? host_.get_port_state(id_) : PortState{}; }
  void close_port();
  // `error` is that of PortHost::open_attachment().
  void update_port_error(std::string error);
  Time open_port(Time now);
  void update_routing();
  void block_egress(Time now);
  // These return false if the host took nothing. `index` is that of a link.
  bool write_records(Bytes records, std::optional<size_t> link_index, Time now);
  bool write_pending_output(Time now);
  bool write_batch(size_t index, const RecordBatch& batch, Time now);
  // Returns false if the link has nothing that may be written now.
  bool peek_egress(size_t index, size_t max_count, RecordBatch& batch, Time now);
  void check_port_backlog(Time now);
  bool must_wait_for_neighbors(Time now);
  // Returns true if more packets may be ready.
  bool write_egress(Time now);

  void update_move_meter(const proto::AttachmentUpdate& update);
  void measure_move_pause(Time now);
  void report_move();

  bool must_stop_ingress() const;
  bool is_ingress_held() const { return drain_ != nullptr && drain_->hold_start_time != kNever; }
  void hold_ingress(Bytes frame);
  // Returns whether it has queued a request. See link/fragment_recall.h.
  bool recall_fragments();
  bool is_recall_pending() const;
  // LinkReceiver::peek_packets(), which first handles the answers to a recall.
  bool peek_link(Link& link, size_t max_count, RecordBatch& batch, Time now);
  // Takes the answer to a recall from behind the egress that the port has yet to accept.
  void scan_recall_answer(Link& link, Time now);
  // Whether that has taken a fragment that is still ahead of the link's cursor.
  bool has_scanned_fragment(Link& link) const;
  // Whether `drain_` has state that a handoff or a restart in place would lose.
  bool has_drain_state() const;
  void handle_recalled_fragment(Bytes frame, Time now);
  void release_held_frames(Time now);
  void drop_held_ingress();
  void add_drains(proto::AttachmentStatus& status) const;
  Time run_drain(Time now);
  Time run_links(Time now);
  Time run(Time now);

  SliceContext& slice_;
  RangeFetches& transfers_;
  EndpointId id_;
  EndpointCounters& counters_;
  PortHost& host_;
  AnycastRoutes& routes_;
  proto::SwitchMessage& report_;
  proto::AttachmentUpdate last_update_;
  uint64_t version_ = 0;
  proto::AttachmentSpec spec_;
  proto::SliceLimits limits_;
  // With the latest view in which this gateway was active, and without the peer's generation.
  LinkEnd end_;
  uint64_t port_version_ = 0;
  AttachmentLinks links_;
  // A fixed attachment has neither, one with standbys the first, and an all-active one the second.
  std::unique_ptr<AttachmentRole> role_;
  std::unique_ptr<Lane> lane_;
  // `lane_`, if it is of that kind.
  StreamLane* stream_lane_ = nullptr;
  VxlanLane* vxlan_lane_ = nullptr;
  // The link whose packets are written next.
  size_t egress_index_ = 0;
  // Null unless an update is about to end the link, or has just done so.
  std::unique_ptr<Drain> drain_;
  std::unique_ptr<MoveMeter> move_meter_;
  Time last_ingress_time_ = Time::min();
  // Empty on a standby, and if the attachment is bridged and has no routed output left.
  std::optional<RoutedInterface> interface_;
  IngressPolicer policer_;
  IngressBacklog backlog_;
  // kNever unless the policer has yet to get `limits_`.
  Time limits_update_time_ = kNever;
  // Zero selects FIFO queues.
  Duration queue_delay_{};
  // For the links that were recently busy.
  std::vector<std::unique_ptr<IngressQueue>> ingress_queues_;
  // The limit of every link's watermark: a bucket transfer can move a waiting frame to another
  // link.
  Time shared_watermark_ = kNever;
  IngressPause last_pause_;
  // Queued beyond the limit, less a share of what was queued within it afterwards.
  size_t excess_control_bytes_ = 0;
  Time next_backlog_check_time_ = Time::min();
  Time port_empty_time_ = Time::min();
  // While it is present, egress waits in the link for room in the neighbor cache: after a takeover,
  // and while the requests are behind a stream client's backlog.
  std::optional<Time> neighbor_wait_end_;
  bool were_neighbors_half_full_ = false;
  bool has_waited_for_requests_ = false;
  PeerMonitor::Watch watch_;
  RestartAnnouncement restart_announcement_;
  bool has_peer_change_ = false;
  bool has_kernel_port_ = false;
  bool needs_close_ = false;
  bool is_open_ = false;
  bool is_egress_blocked_ = false;
  Time egress_retry_time_{};
  std::string open_error_;
  Time next_open_time_ = Time::min();
  uint64_t reported_keys_version_ = 0;
  bool is_report_due_ = false;
  PacketCaptures& captures_;
  Task task_;
};

}  // namespace zinnia
