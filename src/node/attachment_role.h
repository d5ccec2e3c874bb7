#pragma once

#include "link/link_port.h"
#include "node/attachment_lease.h"
#include "node/attachment_move.h"

namespace zinnia {

class Attachment;

// Decides when a gateway is the active one of a movable attachment. The active gateway has the
// attachment's link, and a standby only its port. Each view is started once, by one gateway:
//
// - A handoff starts the next term. The link keeps its generation and its offsets.
// - A takeover, which GatewayArbiter decides, or the controller starts an epoch and a generation.
class AttachmentRole {
 public:
  AttachmentRole(Attachment& attachment, RangeTransfers& transfers, uint64_t version);

  void apply_update(const proto::AttachmentUpdate& update);
  void handle_message(const proto::GatewayMessage& message, Time now);
  // For a gateway that is not active.
  void handle_link_message(const LinkMessage& message, Time now);
  void hold_frame(Bytes frame);

  // Starts a view at this gateway. The attachment has the view's link.
  void handle_activation();
  // Ends the gateway's view if the forwarding table has a later one.
  void follow_location();
  void handle_port_opened() { port_mode_.reset(); }

  bool may_write_frames(Time now) const;
  bool may_take_egress() const { return !move_.has_value() || !move_->has_stopped_egress(); }
  // The ingress that a handoff passed on is still being fetched.
  bool is_fetching() const { return fetcher_ != nullptr; }
  // The link as the last handoff left it, or null.
  const LinkPort* get_former_link() const { return former_link_.get(); }
  void add_status(proto::AttachmentStatus& status) const;

  // Returns the next deadline.
  Time run(Time now);

  // Outside a move, the token is all that a restart in place must keep.
  bool is_moving() const {
    return move_id_ != 0 || is_fetching() || unconfirmed_handoff_.has_value() ||
           attraction_end_ != Time::min();
  }
  uint64_t get_token() const { return token_; }
  void set_token(uint64_t token) { token_ = token; }

 private:
  bool is_floating() const;
  Address get_primary() const;
  bool has_recent_proof(Address address, Time now) const;
  void handle_query(const proto::GatewayMessage& message, Time now);
  void accept_takeover(const proto::GatewayMessage::Takeover& takeover, Time now);
  void accept_handoff(const proto::GatewayMessage& message, Time now);
  void send_state(const GatewayRoute& route, uint64_t move_id, Time now);
  // Forwards them, or drops them on a standby.
  void release_held_frames(Time now);
  // Returns the link, or null on a standby.
  std::unique_ptr<LinkPort> step_down();
  void abandon_link();
  void start_handoff(Time now);
  Time run_move(Time now);
  Time run_fetcher(Time now);
  Time run_standby(Time now);
  Time update_port_mode(Time now);

  Attachment& attachment_;
  SliceContext& slice_;
  RangeTransfers& transfers_;
  const EndpointId id_;
  uint64_t token_;
  // In the latest update.
  uint64_t move_id_ = 0;
  std::optional<std::pair<PortMode, View>> port_mode_;
  Time next_refresh_time_{};
  Time location_check_time_ = Time::min();
  // Of all links that this gateway has given up.
  View accepted_view_;
  // The active gateway, if it is another.
  PeerMonitor::Watch active_watch_;

  // While active.
  AttachmentLease lease_;
  std::optional<AttachmentMove> move_;
  std::unique_ptr<RangeClient> fetcher_;
  LinkStreamId fetched_stream_{};
  Address predecessor_;
  PeerMonitor::Watch predecessor_watch_;
  Duration fetch_wait_{};
  Time last_fetch_time_{};

  // After a handoff. The link still transmits its ingress, and supplies it to the target.
  std::unique_ptr<LinkPort> former_link_;
  std::optional<proto::GatewayMessage> unconfirmed_handoff_;
  Address successor_;
  Time handoff_deadline_{};
  uint32_t handoff_count_ = 0;
  RetryTimer retry_;

  // As the target of a move that attracts a floating address.
  Time attraction_end_ = Time::min();
  View source_view_;
  GatewayRoute source_route_;
  uint64_t attracting_move_id_ = 0;
  ByteVector held_records_;
  bool is_ingress_notice_due_ = false;
};

}  // namespace zinnia
