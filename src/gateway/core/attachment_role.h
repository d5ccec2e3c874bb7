#pragma once

#include "gateway/core/attachment_kind.h"
#include "gateway/core/attachment_lease.h"
#include "gateway/core/attachment_move.h"
#include "gateway/core/client_confirmation.h"
#include "gateway/core/move_peer_monitor.h"
#include "gateway/core/peer_pause_monitor.h"
#include "gateway/core/standby_leases.h"
#include "gateway/core/standby_updates.h"
#include "link/link.h"

namespace zinnia {

// Decides when a gateway is the active one of a movable attachment. The active gateway has the
// attachment's link, and a standby only its port. Each view is started once, by one gateway:
//
// - A handoff starts the next term. The link keeps its generation and its offsets.
// - A takeover, which GatewayArbiter decides, or the controller starts an epoch and a generation.
class AttachmentRole final : public AttachmentKind {
 public:
  AttachmentRole(Attachment& attachment, RangeFetches& transfers, uint64_t version);

  void handle_ingress(Bytes records, Time now) override;
  bool start_egress(Time now) override;
  bool may_write_frames(Time now) const override;
  bool may_read_link(size_t /*index*/, Time /*now*/) const override {
    return !move_.has_value() || !move_->has_stopped_egress();
  }
  Time run_first_steps(Time now) override;
  Time get_poll_time() const override;

  void apply_update(const proto::AttachmentUpdate& update) override;
  void handle_message(const proto::GatewayMessage& message, Time now) override;
  void handle_standby_message(const LinkMessage& message, Time now) override;
  void handle_activation() override;
  // Ends the gateway's view if the forwarding table has a later one.
  void follow_location() override;
  void handle_port_opened() override;
  void handle_port_change() override;

  bool is_moving() const override {
    return move_id_ != 0 || has_route_trial() || is_fetching() ||
           unconfirmed_handoff_.has_value() ||
           (announcement_.has_value() && !announcement_->is_expired) || !is_handoff_confirmed();
  }
  bool is_paused(Time now) const override;
  std::optional<RangeSource> find_outputs(const LinkStreamId& stream) const override;
  void add_status(proto::AttachmentStatus& status) const override;
  bool save_state(proto::SavedAttachment& saved) const override;
  void restore_progress(const proto::SavedAttachment& saved, Time now) override;

 private:
  // The part of a move's target while it attracts a floating address. It lasts until the outcome of
  // the move is known.
  struct RouteAnnouncement {
    // A frame proves the route, so the move then continues.
    bool is_retracted() const { return should_withdraw && held_records.empty(); }
    PortMode get_port_mode() const {
      return is_retracted() ? PortMode::kDraining : announcing_mode;
    }

    uint64_t move_id = 0;
    // Of an AttachmentUpdate that has the move.
    uint64_t version = 0;
    View source_view;
    GatewayRoute source_route;
    // The address is not renewed after this.
    Time lease_end = Time::min();
    ByteVector held_records;
    // Of the first of them.
    Time first_arrival{};
    bool is_ingress_notice_due = false;
    // The kernel has removed the address. Without a controller, as during a restart in place,
    // this is the only evidence of an aborted move.
    bool is_expired = false;
    // See GatewayMessage.Query.
    bool should_withdraw = false;
    PortMode announcing_mode = PortMode::kAnnouncing;
  };

  // A handoff that the target is not known to have started.
  struct PendingHandoff {
    proto::GatewayMessage message;
    Address target;
    std::string neighbors;
    // The ends of the acknowledged and of the transmitted parts of `neighbors`.
    size_t acked_size = 0;
    size_t sent_size = 0;
    uint32_t attempt_count = 0;
    proto::GatewayMessage::AbandonedHandoff report;
    Time start_time{};
  };

  // The only link of the active gateway.
  Link& get_link() const { return context_.links[0]; }
  // The ingress that a handoff passed on is still being fetched.
  bool is_fetching() const { return fetcher_ != nullptr; }
  bool is_floating() const;
  void follow_move_request(const proto::AttachmentUpdate& update);
  void hold_frame(Bytes frame, Time now);
  // See GatewayMessage.State.
  bool is_outdated() const;
  Address get_primary() const;
  bool has_recent_proof(Address address, Time now) const;
  // Asks the host for an answer from the tenant's side that is newer than the move.
  void request_path_proof(uint64_t move_id, Time now);
  // Any answer counts if `move_id` is zero.
  bool has_path_proof(const PortState& port, uint64_t move_id) const;
  SourcePath build_source_path(const PortState& port) const;
  proto::GatewayMessage::PathReport build_path_report(const PortState& port,
                                                      const EchoState& echo) const;
  void ping_remote(EchoSender sender);
  EchoState get_echo_state(uint64_t move_id) const {
    return move_id == echo_move_id_ ? echo_state_ : EchoState{};
  }
  // Whether the active gateway knows that no takeover has deposed it.
  bool may_serve_tenant(Time now) const;
  // False from an accepted handoff until the vswitch has committed its view.
  bool is_handoff_confirmed() const;
  // The end of the lease that the source of a move grants by returning the time of a State.
  Time compute_target_lease_end(int64_t state_sent_at_ns, Address source, Time now) const;
  bool has_announcement_lease(Time now) const {
    return announcement_.has_value() && now < announcement_->lease_end;
  }
  // The other gateway of a move while it may hold the tenant's packets, or else Address{}.
  Address get_move_peer() const;
  void handle_state(const proto::GatewayMessage& message, Time now);
  void replace_partner();
  void handle_query(const proto::GatewayMessage& message, Time now);
  void accept_takeover(const proto::GatewayMessage::Takeover& takeover, Time now);
  // Precedes the start of `epoch`.
  void record_takeover(Epoch epoch);
  void accept_handoff(const proto::GatewayMessage& message, Time now);
  // `move_id` is zero for a primary.
  proto::GatewayMessage build_state(uint64_t move_id, Time now) const;
  void send_state(const GatewayRoute& route, uint64_t move_id, Time now);
  // Forwards the held frames, or drops them on a standby.
  void end_announcement(Time now);
  // Returns the link, or null on a standby.
  std::unique_ptr<Link> step_down();
  void abandon_link();
  // See GatewayMessage.Lease.
  bool can_take_over() const;
  // Leaves the attachment to a standby while the port has a PortState::underlay_error.
  Time handle_underlay_error(Time now);
  void set_requested_move_targets(std::vector<Address> targets);
  void update_route_status();
  bool has_route_trial() const {
    return move_.has_value() && is_route_trial(move_->get_request().id());
  }
  // Asks the controllers for a move, and starts a route trial if none arrives.
  Time request_move(Time now);
  // For a route trial in Stage::kReady. Returns the next deadline.
  Time finish_route_trial(Time now);
  void start_handoff(Time now);
  void send_handoff();
  // Returns whether `received_neighbors_` is complete.
  bool receive_neighbors(const proto::GatewayMessage::Handoff& handoff);
  Time run_move(Time now);
  void finish_fetch();
  // Makes the vswitch log the ingress that it has not freed and this gateway could not fetch.
  Time report_lost_ingress(Time now);
  // Asks an unreachable source, through the primary, whether it still has its ingress.
  Time query_predecessor(Time now);
  Time run_fetcher(Time now);
  void run_announcement(Time now);
  Time run_confirmation(Time now);
  Time run_standby(Time now);
  void apply_min_path_mtu(uint32_t mtu);
  Time update_port_mode(Time now);
  // For an active gateway without a lease from the primary.
  Time retain_address(PortMode mode, Time now);
  void set_port_mode(PortMode mode, Time now);

  SliceContext& slice_;
  RangeFetches& transfers_;
  const EndpointId id_;
  uint64_t token_;
  // In the latest update.
  uint64_t move_id_ = 0;
  std::optional<std::pair<PortMode, View>> port_mode_;
  // From an active gateway's restart in place until the first set_port_mode().
  bool has_inherited_address_ = false;
  Time next_refresh_time_{};
  Time location_check_time_ = Time::min();
  // Of all links that this gateway has given up.
  View accepted_view_;
  // The active gateway, if it is another.
  PeerMonitor::Watch active_watch_;
  bool has_port_change_ = false;
  ClientConfirmation confirmation_;
  MovePeerMonitor move_peer_monitor_;
  // For the active gateway while the primary searches, or for the other gateway of a move.
  PeerPauseMonitor pause_monitor_{slice_, context_.host};
  StandbyLeases standby_leases_{slice_, id_};
  // See AttachmentStatus.
  uint64_t takeover_move_id_ = 0;
  std::vector<proto::AttachmentStatus::Takeover> takeovers_;
  // The latest move in request_path_proof(), and the time of its first request.
  uint64_t proof_move_id_ = 0;
  Time proof_request_time_{};
  // Of the latest ping_remote().
  uint64_t echo_move_id_ = 0;
  EchoState echo_state_;
  StandbyUpdates standby_updates_;

  // While active.
  AttachmentLease lease_;
  ClientConfirmation handoff_confirmation_;
  LinkRateMeter traffic_;
  Time traffic_sample_time_{};
  std::optional<AttachmentMove> move_;
  std::unique_ptr<RangeClient> fetcher_;
  LinkStreamId fetched_stream_{};
  Address predecessor_;
  Time next_loss_report_time_{};
  Time next_predecessor_query_time_{};
  // From then on, handle_underlay_error() no longer waits for the vswitch to take the ingress.
  Time ingress_drain_deadline_ = kNever;
  // See PortState.
  bool is_port_route_unknown_ = false;
  // See AttachmentStatus.
  bool is_route_unknown_ = false;
  bool has_client_ = false;
  std::vector<Address> requested_move_targets_;
  // Standbys renew no leases during a move, so its candidates are those of this time.
  Time last_move_request_time_{};
  Time next_move_request_time_ = Time::min();
  // kNever while `requested_move_targets_` is empty.
  Time route_trial_time_ = kNever;
  size_t route_trial_count_ = 0;
  // See SourcePath::is_last_candidate.
  std::set<Address> refused_targets_;

  // After a handoff. The link still transmits its ingress, and supplies it to the target.
  std::unique_ptr<Link> former_link_;
  std::optional<PendingHandoff> unconfirmed_handoff_;
  // Its target is lost. It lasts until the next view.
  std::optional<PendingHandoff> abandoned_handoff_;
  RetryTimer retry_;
  // After handle_underlay_error() has ended the view, a search finds the port closed until then. As
  // a standby, this gateway may not detect the fault, and the primary would choose it again.
  Time takeover_holddown_end_ = Time::min();

  // As the target of a move.
  std::optional<RouteAnnouncement> announcement_;
  uint64_t received_move_id_ = 0;
  std::string received_neighbors_;
};

}  // namespace zinnia
