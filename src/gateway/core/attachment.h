#pragma once

#include "gateway/core/attachment_egress.h"
#include "gateway/core/attachment_kind.h"
#include "gateway/core/restart_announcement.h"

namespace zinnia {

class AnycastRoutes;
class MoveMeter;

// A tenant port on a gateway: polices frames from the host into its virtual links, and writes the
// links' packets to the host. It has no log, so writing a packet is what commits it.
//
// A read of the port enters the links at once, and a link's packets enqueue a *turn*. Any other
// event wakes the control task, which includes a turn. While a control step waits for the links,
// as in a move or a drain, the packets' events wake that task too. See
// journal/attachments-on-events.md.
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
  bool is_active_after(const View& view) const { return context_.is_active() && end_.view > view; }
  // See AttachmentKind.
  bool has_lane(EndpointId lane_id) const { return context_.kind->has_lane(lane_id); }
  void handle_forwarding_change(EndpointId endpoint_id);

  void handle_ingress(Bytes records, Time now);
  void credit_pause(IngressPause pause) { ingress_.credit_pause(pause); }
  void report_unread_input() { ingress_.report_unread_input(); }
  void set_node_delay(Duration total) { ingress_.get_policer().set_node_delay(total); }
  void handle_link_message(const LinkMessage& message, Time now);
  void handle_gateway_message(const proto::GatewayMessage& message, Time now);
  void handle_link_closure(const proto::LinkClosure& closure, Time now) {
    drain_.add_closure(closure, now);
  }
  void record_egress(Bytes records, Time now);
  void resume_egress();
  void reopen_port();

  proto::AttachmentStatus build_status() const;
  // The bytes that count against the limits of the ingress queues.
  uint64_t get_queue_size() const { return context_.links.count_uncommitted_bytes(); }
  // The tenant's packets that the vswitch may fetch again. Absent while some are still on their way
  // from another gateway.
  std::optional<RangeSource> find_outputs(const LinkStreamId& stream) const {
    return context_.kind->find_outputs(stream);
  }

  // See Node.
  bool announce_restart(Time now);
  // For a restart in place. save_state() returns false during a move or a change of the link.
  // restore_state() follows apply_update() with the saved update.
  bool save_state(proto::SavedAttachment& saved);
  void restore_state(const proto::SavedAttachment& saved, Time now);

 private:
  friend class AttachmentKind;
  friend class AttachmentRole;
  friend class LaneKind;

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
  LinkEnd build_link_end() const { return context_.kind->build_link_end(end_); }
  const proto::EndpointGroup& get_shards() const;
  // Starts each link again unless build_link_end() continues it.
  void update_links();
  void select_kind(const proto::AttachmentUpdate& update);
  // Null selects that of a fixed attachment.
  void set_kind(std::unique_ptr<AttachmentKind> kind);

  void close_port();
  // `error` is that of PortHost::open_attachment().
  void update_port_error(std::string error);
  Time open_port(Time now);
  void update_routing();

  void update_move_meter(const proto::AttachmentUpdate& update);
  void report_move();

  // Follows an event of a packet. `needs_turn` is false if the event has left no work.
  void schedule_work(bool needs_turn, Time now);
  // These three return the next deadline. The first two call the third.
  Time run_control(Time now);
  Time run_turn(Time now);
  Time move_packets(Time now);
  Time compute_poll_time() const;
  // For Scheduler::check_work().
  bool has_due_turn(Time now) const;
  absl::Status check_state(Time now) const;

  // No packet reads the members before `task_`.
  RangeFetches& transfers_;
  AnycastRoutes& routes_;
  proto::SwitchMessage& report_;
  proto::AttachmentUpdate last_update_;
  uint64_t version_ = 0;
  // With the latest view in which this gateway was active, and without the peer's generation.
  LinkEnd end_;
  uint64_t port_version_ = 0;
  proto::Commitment commitment_;
  std::unique_ptr<MoveMeter> move_meter_;
  RestartAnnouncement restart_announcement_;
  bool has_peer_change_ = false;
  bool needs_close_ = false;
  std::string open_error_;
  Time next_open_time_ = Time::min();
  uint64_t reported_keys_version_ = 0;
  Task task_;
  AttachmentContext context_;
  WorkItem turn_;
  // From this time on, each event of a packet wakes `task_`.
  Time poll_time_ = Time::min();
  AttachmentEgress egress_{context_, ingress_, drain_};
  AttachmentKind fixed_kind_{*this};
  AttachmentIngress ingress_{context_};
  AttachmentDrain drain_{context_, ingress_};
  // Null if `context_.kind` is `fixed_kind_`.
  std::unique_ptr<AttachmentKind> other_kind_;
};

}  // namespace zinnia
