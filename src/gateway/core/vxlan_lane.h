#pragma once

#include "base/lane_timeouts.h"
#include "gateway/core/anycast_route.h"
#include "gateway/core/lane.h"
#include "gateway/core/lane_path.h"
#include "gateway/core/shared_tenant_state.h"
#include "gateway/core/source_port_ownership.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// A lane of a VXLAN attachment behind an anycast address. No client keeps its flows in order, so it
// writes a shard's packets only under that shard's lease, and claims its ingress from the other
// lanes. See journal/vxlan-lanes.md.
//
// A session begins whenever the port is open and LanePath permits it, and starts once all shards
// and lanes know it. It closes until its egress has reached the tenant, because its end releases
// later packets.
class VxlanLane final : public Lane {
 public:
  // `handlers.has_read_ingress` is set here.
  VxlanLane(SliceContext& slice, const AttachmentLinks& links,
            const proto::EndpointGroup::Member& member, const LanePort& port,
            SourcePortOwnership::Handlers handlers);
  VxlanLane(const VxlanLane&) = delete;
  VxlanLane& operator=(const VxlanLane&) = delete;
  ~VxlanLane() override;

  // Precedes any other call.
  void set_route(std::shared_ptr<AnycastRoute> route);
  // `version` is that of the AttachmentUpdate.
  void set_config(const VxlanConfig& config, uint64_t version);
  // Whether the shards are transferring buckets. follow_links() must follow.
  void set_transfer(bool has_transfer) { has_transfer_ = has_transfer; }
  void set_port_state(const PortState& port);
  // See LanePath.
  std::string_view get_path_blocker() const { return path_.get_blocker(); }
  SharedTenantState& get_tenant_state() { return tenant_state_; }

  // Follows each read of the port. Returns false if its frames must be dropped: later ones may have
  // taken another lane before this session started.
  bool accept_ingress(Time now);
  void set_source_port(uint16_t port) { source_port_ = port; }
  // See SourcePortOwnership.
  bool admit_frame(Bytes frame, Time now) {
    route_->record_source_port(source_port_, now);
    return claims_->admit_frame(source_port_, frame, now);
  }
  Time get_hold_time() const { return claims_ != nullptr ? claims_->get_hold_time() : kNever; }

  // Precedes each use of the routed interface, whose waiting frames also need their shard's lease.
  void enforce_leases(Time now);
  // Whether the routed interface's output may be written.
  bool may_write_output(Time now) const;
  // Precedes each write to the open port. `index` is the frames' link, or empty for the routed
  // interface's output.
  void prepare_write(std::optional<size_t> index, Time now);
  void handle_message(const proto::GatewayMessage& message, Time now);
  // Whether a read or a write of the port has left work for run_session().
  bool has_due_work() const {
    return peers_.has_new_items() || (claims_ != nullptr && claims_->has_due_work());
  }
  // From this time on, run_session() must follow each event of a packet.
  Time get_poll_time() const;

  void set_group(const proto::EndpointGroup& group) override;
  void follow_links() override;
  bool may_read_link(size_t index, Time now) const override;
  void handle_marker(size_t index, Bytes body) override;
  Time run_session(bool has_held_ingress, Time now) override;
  void add_status(proto::AttachmentStatus& status) const override;
  bool save_state(proto::SavedLane& saved) const override;
  void restore_progress(const proto::SavedLane& saved, Time now) override;

 private:
  // How far the lane is from confirming the last MapMarker of a link.
  enum class MarkerStage : uint8_t { kConfirmed, kPassingFrames, kFlushing, kAwaitingSkew };

  struct LinkState {
    Time lease_expiry = Time::min();
    bool has_parked_frames = false;
    // The lease has ended while the routed interface's output may have had frames of the link.
    bool blocks_output = false;
    // The port may hold frames of the link.
    bool has_port_frames = false;
    // Of the map in `peers_`.
    uint32_t map_version = 0;
    MarkerStage marker_stage = MarkerStage::kConfirmed;
    // From the ActiveLaneMarkers, until the end of kPassingFrames.
    LanePeers::Sessions active_sessions;
    // In kAwaitingSkew.
    Time arrival_end;
    // Until then, a report may answer a poll.
    Time poll_end = Time::min();
    // The latest of a LaneAssignment.
    uint64_t lane_ingress_bytes_per_s = 0;
    uint64_t total_ingress_bytes_per_s = 0;
  };

  void reset_link_state(size_t index) override;
  bool accept_assignment(size_t index, const Assignment& assignment, Time now) override;
  void handle_eviction() override;
  bool has_open_request(size_t index, Time now) const override;
  Duration get_report_interval() const override { return kLaneRenewalInterval; }
  void extend_report(size_t index, Report& report, Time now) const override;

  bool is_started() const { return is_serving() && state_ != Status::STATE_JOINING; }
  bool has_marker_stage(MarkerStage stage) const {
    return std::ranges::count(link_states_, stage, &LinkState::marker_stage) != 0;
  }
  uint32_t get_lease_mask(Time now) const;
  SourcePortOwnership::Rank get_rank(Time now) const;
  // See LanePresence.
  bool keeps_route(Time now) const;
  // Passes the state of the routes to `claims_`.
  void update_claims(Time now);
  bool is_used_by_a_shard(Time now) const;
  // For a change of the route. A withdrawal moves this lane's ingress to the gateways of
  // `presences` that announce, and an announcement takes an equal share from them.
  std::vector<IngressDemand> list_demands(const LanePath::Presences& presences, Time now) const;
  RouteVote build_vote(Time now) const;
  void open_channel(EndpointId lane_id, Time now);
  void handle_item(EndpointId lane_id, const proto::LaneItem& item, Time now);
  void open_claims(uint32_t epoch, Time now);
  void close_session(Status::State state);
  bool is_egress_flushed() const;
  // Updates `has_port_frames`.
  void find_port_frames();
  void update_egress_deadline();
  // These return the next deadline.
  Time advance_state(bool has_held_ingress, Time now);
  Time await_session(Time now);
  Time advance_start(Time now);
  Time advance_drain(bool has_held_ingress, Time now);
  Time advance_marker(size_t index, Time now);
  Time send_segments(Time now);

  const LanePort port_;
  SourcePortOwnership::Handlers claim_handlers_;
  std::shared_ptr<AnycastRoute> route_;
  bool may_announce_ = false;
  bool has_transfer_ = false;
  // Until then, a frame that waits for a neighbor may precede the frames of another shard. All
  // egress stops if any lease ends meanwhile.
  Time transferred_frames_end_ = Time::min();
  bool is_egress_stopped_ = false;
  // No other gateway withdraws in favor of this one then.
  bool has_underlay_error_ = false;
  // See LaneStatus.
  bool is_announced_ = false;
  bool lacks_bgp_session_ = false;
  // In the present drain, all shards have once ended their egress.
  bool has_left_shards_ = false;
  // See RouteVote.
  bool is_new_ = true;
  // As last reported.
  bool has_narrow_route_path_ = false;
  bool is_route_withheld_ = false;
  // By link.
  std::vector<LinkState> link_states_;
  LanePath path_;
  LanePeers peers_;
  // Until then, another lane's presence may have the lease of a shard that a merge has removed.
  Time removed_lease_end_ = Time::min();
  // When the channels to the other lanes were opened.
  Time epoch_start_{};
  SharedTenantState tenant_state_;
  // Null unless is_serving().
  std::unique_ptr<SourcePortOwnership> claims_;
  // The last nonzero AnycastRoute::get_converged_change().
  Time converged_change_{};
  uint16_t source_port_ = 0;
  // While the session joins or closes: when the frames in the underlay have arrived, or kNever
  // before that wait.
  Time arrival_end_ = kNever;
};

}  // namespace zinnia
