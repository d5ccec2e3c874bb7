#include "gateway/core/vxlan_lane.h"

#include <bit>
#include <ranges>

#include "gateway/core/attachment_lease.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using Claim = proto::LaneItem::Claim;
using proto::LaneMap;

constexpr Duration kPortPollInterval = 500us;
constexpr Duration kMaxNeighborWait =
    NeighborCache::kMaxRequestCount * NeighborCache::kRequestInterval;

}  // namespace

VxlanLane::VxlanLane(SliceContext& slice, const AttachmentLinks& links,
                     const proto::EndpointGroup::Member& member, const LanePort& port,
                     SourcePortOwnership::Handlers handlers)
    : Lane(slice, links, member),
      port_(port),
      claim_handlers_(std::move(handlers)),
      peers_(slice, id_,
             {std::bind_front(&VxlanLane::open_channel, this),
              std::bind_front(&VxlanLane::handle_item, this),
              [this](Time now) { claims_->release_idle_ports(now); },
              std::bind_front(&LanePath::handle_tunnel, &path_)}),
      tenant_state_(id_, port, links, peers_) {
  claim_handlers_.has_read_ingress = [this](Time time) {
    return port_.host.has_read_ingress(port_.attachment_id, time);
  };
}

VxlanLane::~VxlanLane() { set_route(nullptr); }

void VxlanLane::set_route(std::shared_ptr<AnycastRoute> route) {
  // An update of the attachment must not restart the route's proof.
  if (route_ != nullptr && route_ != route) {
    route_->remove_lane(port_.attachment_id, id_);
  }
  route_ = std::move(route);
  if (route_ != nullptr) {
    route_->add_lane(port_.attachment_id, std::bind_front(&VxlanLane::build_vote, this));
  }
}

void VxlanLane::set_group(const proto::EndpointGroup& group) {
  Lane::set_group(group);
  has_left_shards_ &= is_draining_;
  may_announce_ =
      std::ranges::find(group.members(), id_, &proto::EndpointGroup::Member::endpoint_id)
          ->may_announce();
  peers_.set_group(group);
}

void VxlanLane::set_config(const VxlanConfig& config, uint64_t version) {
  tenant_state_.set_mtu(config.mtu);
  proto::LanePresence::Tunnel tunnel;
  tunnel.set_version(version);
  tunnel.set_vni(config.vni);
  tunnel.set_local_address(config.local.value);
  tunnel.set_remote_address(config.remote.value);
  path_.set_tunnel(tunnel);
}

void VxlanLane::follow_links() {
  peers_.set_shard_count(links_.size());
  Lane::follow_links();
  if (links_.size() < link_states_.size()) {
    removed_lease_end_ = slice_.local.outbox.get_time() + LanePeers::kPresenceTimeout;
  }
  link_states_.resize(links_.size());
  if (claims_ != nullptr) {
    claims_->set_transfer(has_transfer_);
  }
}

void VxlanLane::reset_link_state(size_t index) {
  const bool is_new_shard = index >= link_states_.size();
  link_states_.resize(std::max(link_states_.size(), index + 1));
  link_states_[index] = {};
  tenant_state_.adopt_frames(index, UINT32_MAX);
  tenant_state_.forget_sent_frames(index);
  peers_.set_lane_map(index, {});
  if (claims_ != nullptr) {
    claims_->handle_link_reset(index, is_new_shard);
  }
}

uint32_t VxlanLane::get_lease_mask(Time now) const {
  uint32_t mask = 0;
  for (size_t index = 0; index < link_states_.size(); ++index) {
    mask |= now < link_states_[index].lease_expiry ? 1U << index : 0;
  }
  return mask;
}

void VxlanLane::enforce_leases(Time now) {
  is_egress_stopped_ = (is_egress_stopped_ || now < transferred_frames_end_) &&
                       std::cmp_less(std::popcount(get_lease_mask(now)), link_states_.size());
  if (is_egress_stopped_) {
    transferred_frames_end_ = now + kMaxNeighborWait;
    tenant_state_.park_all_frames();
  }
  for (size_t index = 0; index < link_states_.size(); ++index) {
    LinkState& link = link_states_[index];
    if (shards_[index].is_marker_released()) {
      tenant_state_.adopt_frames(index, shards_[index].marker_version);
    }
    if (now < link.lease_expiry && !is_egress_stopped_) {
      link.has_parked_frames = link.blocks_output = false;
      tenant_state_.resume_frames(index, now);
    } else if (!std::exchange(link.has_parked_frames, true)) {
      tenant_state_.park_frames(index);
      link.blocks_output = shards_[index].is_admitted() && port_.interface.has_value() &&
                           !port_.interface->get_output().empty();
    }
  }
}

bool VxlanLane::may_write_output(Time now) const {
  return is_serving() && get_lease_mask(now) != 0 &&
         std::ranges::none_of(link_states_, &LinkState::blocks_output);
}

void VxlanLane::find_port_frames() {
  const bool has_frames = !port_.host.get_port_state(port_.attachment_id).is_settled;
  // After a restart in place or the reset of a link, the frames may be any link's.
  const bool is_origin_known = std::ranges::any_of(link_states_, &LinkState::has_port_frames);
  for (LinkState& link : link_states_) {
    link.has_port_frames = has_frames && (link.has_port_frames || !is_origin_known);
  }
}

void VxlanLane::update_egress_deadline() {
  Time deadline = kNever;
  for (const LinkState& link : link_states_) {
    deadline = link.has_port_frames ? std::min(deadline, link.lease_expiry) : deadline;
  }
  if (deadline != kNever) {
    port_.host.set_egress_deadline(port_.attachment_id, deadline);
  }
}

void VxlanLane::prepare_write(std::optional<size_t> index, Time now) {
  find_port_frames();
  for (size_t other = 0; other < link_states_.size(); ++other) {
    LinkState& link = link_states_[other];
    link.has_port_frames |= index.has_value() ? other == index : now < link.lease_expiry;
  }
  update_egress_deadline();
}

bool VxlanLane::may_read_link(size_t index, Time now) const {
  return is_serving() && !is_egress_stopped_ && now < link_states_[index].lease_expiry &&
         shards_[index].is_marker_released() &&
         link_states_[index].marker_stage != MarkerStage::kPassingFrames &&
         !has_marker_stage(MarkerStage::kFlushing) && peers_.is_delivered(index);
}

void VxlanLane::handle_marker(size_t index, Bytes body) {
  if (const std::optional<MapMarker> marker = parse_marker<MapMarker>(body)) {
    record_marker(index, *marker);
    link_states_[index].marker_stage = MarkerStage::kPassingFrames;
  } else if (const std::optional<ActiveLaneMarker> lane = parse_marker<ActiveLaneMarker>(body);
             lane.has_value() && link_states_[index].active_sessions.size() < kMaxGroupSize) {
    link_states_[index].active_sessions[EndpointId{lane->lane_id}] = lane->session;
  }
}

bool VxlanLane::is_egress_flushed() const {
  return !port_.is_open || ((!port_.interface.has_value() ||
                             port_.interface->get_output().empty() || !is_serving()) &&
                            port_.host.is_egress_flushed(port_.attachment_id));
}

Time VxlanLane::advance_marker(size_t index, Time now) {
  LinkState& link = link_states_[index];
  Shard& shard = shards_[index];
  if (link.marker_stage == MarkerStage::kPassingFrames &&
      link.map_version >= shard.marker_version) {
    if (tenant_state_.pass_frames(index, shard.marker_version, link.active_sessions)) {
      link.marker_stage = MarkerStage::kFlushing;
      link.active_sessions.clear();
      if (has_transfer_ && tenant_state_.has_parked_frames() &&
          std::ranges::all_of(shards_, &Shard::is_admitted)) {
        transferred_frames_end_ = now + kMaxNeighborWait;
      }
    }
    enforce_leases(now);
  }
  if (link.marker_stage == MarkerStage::kFlushing) {
    if (!is_egress_flushed()) {
      return now + kPortPollInterval;
    }
    link.marker_stage = MarkerStage::kAwaitingSkew;
    link.arrival_end = now + kMaxUnderlaySkew;
    // The links may be read again.
    return now;
  }
  if (link.marker_stage != MarkerStage::kAwaitingSkew || !peers_.is_delivered(index)) {
    return kNever;
  }
  if (now < link.arrival_end) {
    return link.arrival_end;
  }
  link.marker_stage = MarkerStage::kConfirmed;
  tenant_state_.forget_sent_frames(index);
  confirm_marker(shard);
  return kNever;
}

bool VxlanLane::accept_assignment(size_t index, const Assignment& assignment, Time now) {
  // A new primary does not know the lane's kind before its first report.
  if (!assignment.has_lease() || std::cmp_greater(assignment.lanes_size(), kMaxGroupSize)) {
    schedule_report(shards_[index]);
    return false;
  }
  LinkState& link = link_states_[index];
  link.poll_end = assignment.poll_time_ns() != 0 ? now + kSuccessorTimeout : link.poll_end;
  if (assignment.session() == session_ && assignment.lease().duration_us() != 0) {
    link.lease_expiry = std::max(link.lease_expiry, compute_lease_expiry(assignment.lease(), now));
    if (is_serving() && port_.is_open) {
      find_port_frames();
      update_egress_deadline();
    }
  }
  if (assignment.has_total_ingress_bytes_per_s()) {
    link.lane_ingress_bytes_per_s = assignment.lane_ingress_bytes_per_s();
    link.total_ingress_bytes_per_s = assignment.total_ingress_bytes_per_s();
  }
  if (assignment.map_version() >= std::max(shards_[index].map_version, link.map_version + 1)) {
    link.map_version = assignment.map_version();
    peers_.set_lane_map(index, assignment.lanes());
  }
  return true;
}

void VxlanLane::handle_eviction() {
  if (is_serving()) {
    close_session(Status::STATE_CLOSING);
  }
}

bool VxlanLane::has_open_request(size_t index, Time now) const {
  return now + kLaneRenewalInterval >= link_states_[index].lease_expiry ||
         shards_[index].map_version < shards_[index].marker_version;
}

void VxlanLane::extend_report(size_t index, Report& report, Time now) const {
  report.mutable_lease()->set_requested_at_ns(now.count());
  if (now >= link_states_[index].poll_end) {
    report.clear_poll_time_ns();
    return;
  }
  for (size_t other = 0; other < links_.size(); ++other) {
    for (const LaneMap::Lane& entry : peers_.get_lane_map(other)) {
      if (entry.state() == LaneMap::STATE_EVICTED &&
          std::ranges::count(report.lost_sessions(), entry.lane_id(),
                             &proto::LaneSession::lane_id) == 0 &&
          std::cmp_less(report.lost_sessions_size(), kMaxGroupSize)) {
        proto::LaneSession& lost = *report.add_lost_sessions();
        lost.set_lane_id(entry.lane_id());
        lost.set_session(entry.session());
      }
    }
  }
}

SourcePortOwnership::Rank VxlanLane::get_rank(Time now) const {
  if (route_->is_leaving(now)) {
    return Claim::RANK_LEAVING;
  }
  return now < route_->get_change_time() + kRouteConvergenceTime ? Claim::RANK_JOINING
                                                                 : Claim::RANK_STEADY;
}

bool VxlanLane::keeps_route(Time now) const {
  return route_->is_kept(now) && get_rank(now) == Claim::RANK_STEADY;
}

void VxlanLane::update_claims(Time now) {
  claims_->set_rank(get_rank(now));
  claims_->set_route_change_pending(!keeps_route(now) || !peers_.do_all_keep_routes());
}

bool VxlanLane::accept_ingress(Time now) {
  route_->record_ingress(now);
  if (is_started()) {
    enforce_leases(now);
    update_claims(now);
  }
  return is_started() && !route_->may_be_inherited(now);
}

void VxlanLane::handle_message(const proto::GatewayMessage& message, Time now) {
  if (is_serving()) {
    enforce_leases(now);
    update_claims(now);
  }
  peers_.handle_message(message, now);
}

Time VxlanLane::get_poll_time() const {
  if (state_ != Status::STATE_STARTED || is_draining_ || has_due_work() ||
      claims_->awaits_links()) {
    return Time::min();
  }
  Time time = kNever;
  for (const LinkState& link : link_states_) {
    time = std::min(time,
                    link.marker_stage == MarkerStage::kConfirmed ? link.lease_expiry : Time::min());
  }
  return time;
}

// The learned state precedes the answer that lets the other lane start.
void VxlanLane::open_channel(EndpointId lane_id, Time now) {
  tenant_state_.open_channel(lane_id, now);
  claims_->open_channel(lane_id);
}

void VxlanLane::handle_item(EndpointId lane_id, const proto::LaneItem& item, Time now) {
  if (item.has_claim()) {
    claims_->handle_claim(lane_id, item.claim(), now);
  } else if (item.has_answer()) {
    claims_->handle_answer(lane_id, item.answer());
  } else {
    tenant_state_.handle_item(lane_id, item, !is_started(), now);
  }
}

// The route serves all tenants, so an unavailable shard of one must not keep it. The lane still
// delivers that shard's frames, in order, if the shard returns.
bool VxlanLane::is_used_by_a_shard(Time now) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, shards_.size()), [&](size_t index) {
    return now < link_states_[index].lease_expiry && !has_ended_egress(shards_[index]);
  });
}

std::vector<IngressDemand> VxlanLane::list_demands(const LanePath::Presences& presences,
                                                   Time now) const {
  const auto announcer_count = static_cast<uint64_t>(
      std::ranges::count_if(std::views::values(presences), &proto::LanePresence::is_announced));
  std::vector<IngressDemand> demands;
  for (size_t index = 0; index < link_states_.size(); ++index) {
    const LinkState& link = link_states_[index];
    const Address primary = slice_.forwarding.get_location(links_[index].get_end().peer_id).address;
    const bool has_lease = now < link.lease_expiry;
    if (!route_->is_announced(now)) {
      demands.push_back(
          {&slice_,
           id_,
           {slice_.local.address, primary},
           link.total_ingress_bytes_per_s / (announcer_count + 1),
           has_lease && slice_.local.monitor.get_state(primary) != PathState::kDegraded});
      continue;
    }
    const uint64_t other_bytes_per_s =
        link.total_ingress_bytes_per_s - link.lane_ingress_bytes_per_s;
    for (const auto& [gateway, presence] : presences) {
      if (presence.is_announced()) {
        demands.push_back({&slice_,
                           id_,
                           {gateway, primary},
                           link.lane_ingress_bytes_per_s / announcer_count,
                           has_lease && (presence.lease_mask() >> index & 1) != 0,
                           other_bytes_per_s / announcer_count});
      }
    }
  }
  return demands;
}

RouteVote VxlanLane::build_vote(Time now) const {
  RouteVote vote{.attachment_id = port_.attachment_id,
                 .is_port_open = port_.is_open,
                 .has_other_lanes = !peers_.is_empty(),
                 .lease_mask = is_started() ? get_lease_mask(now) : 0,
                 .presences = peers_.list_presences(now),
                 .is_new = is_new_,
                 .is_draining = is_draining_ && is_serving()};
  // An unavailable shard must not keep the route of all tenants.
  vote.has_joining_claim = std::cmp_equal(std::popcount(vote.lease_mask), link_states_.size()) &&
                           claims_ != nullptr && claims_->has_joining_claims();
  if (now < removed_lease_end_) {
    for (proto::LanePresence& other : std::views::values(vote.presences)) {
      other.set_lease_mask(other.lease_mask() & ((uint64_t{1} << link_states_.size()) - 1));
    }
  }
  const bool has_substitute = std::ranges::any_of(
      std::views::values(vote.presences), [&](const proto::LanePresence& other) {
        return other.keeps_route() && !route_->is_route_ignored(other, now);
      });
  // The heartbeats of a lane that has yet to begin its session are missing too.
  const bool knows_peers = is_started() && now >= epoch_start_ + LanePeers::kPresenceTimeout;
  if (may_announce_ && !is_draining_) {
    vote.intent = RouteVote::Intent::kAnnounce;
  } else if (knows_peers && std::ranges::none_of(std::views::values(vote.presences),
                                                 &proto::LanePresence::is_announced)) {
    vote.intent = RouteVote::Intent::kReturn;
  } else if (is_serving() &&
             (!has_substitute || (is_draining_ && !has_left_shards_ && is_used_by_a_shard(now)) ||
              (route_->is_announced(now) && !peers_.is_withdrawal_acknowledged(now)))) {
    vote.intent = RouteVote::Intent::kKeep;
  }
  if (vote.intent ==
      (route_->is_announced(now) ? RouteVote::Intent::kWithdraw : RouteVote::Intent::kAnnounce)) {
    vote.demands = list_demands(vote.presences, now);
  }
  return vote;
}

void VxlanLane::open_claims(uint32_t epoch, Time now) {
  peers_.start_epoch(session_, epoch);
  epoch_start_ = now;
  claims_ =
      std::make_unique<SourcePortOwnership>(id_, links_, peers_, port_.drops, claim_handlers_);
  claims_->set_transfer(has_transfer_);
  update_claims(now);
  claims_->introduce_session(now);
  arrival_end_ = kNever;
}

void VxlanLane::close_session(Status::State state) {
  set_state(state);
  peers_.start_epoch(0, peers_.get_epoch());
  claims_.reset();
  tenant_state_.drop_frames();
  if (port_.is_open) {
    port_.host.drop_unsent_egress(port_.attachment_id);
  }
  arrival_end_ = kNever;
}

Time VxlanLane::await_session(Time now) {
  const std::string_view former_blocker = path_.get_blocker();
  // A controller may act on the report of a drained lane at any later time.
  if (!port_.is_open || is_draining_) {
    path_.cancel_wait();
  } else if (path_.may_begin_session(peers_.list_presences(now), peers_.get_peer_count(), now)) {
    begin_session();
    open_claims(peers_.get_epoch() + 1, now);
  }
  has_status_change_ |= path_.get_blocker() != former_blocker;
  if (!path_.needs_presences()) {
    return kNever;
  }
  return peers_.query_presences(slice_.forwarding.get_location(links_[0].get_end().peer_id).address,
                                now);
}

// Until the other lanes know the session, they forward a flow's later frames without asking here.
Time VxlanLane::advance_start(Time now) {
  if (claims_->has_claims() || !std::ranges::all_of(shards_, &Shard::is_admitted)) {
    return kNever;
  }
  arrival_end_ = std::min(arrival_end_, now + kMaxUnderlaySkew);
  if (now < arrival_end_ || !claim_handlers_.has_read_ingress(arrival_end_)) {
    return std::max(arrival_end_, now + kPortPollInterval);
  }
  set_state(Status::STATE_STARTED);
  return now;
}

Time VxlanLane::advance_drain(bool has_held_ingress, Time now) {
  // Each later shard would restart the wait of the whole group for its withdrawal.
  has_left_shards_ |= is_draining_ && has_ended_egress();
  const Time silence_time =
      is_draining_ && has_ended_egress() ? route_->get_silence_time() : kNever;
  const Status::State state =
      silence_time != kNever ? Status::STATE_STOPPED : Status::STATE_STARTED;
  if (state != state_) {
    set_state(state);
  }
  if (now < silence_time) {
    return silence_time;
  }
  claim_handlers_.flush_frames();
  if (!claim_handlers_.has_read_ingress(silence_time) || claims_->has_claims() ||
      has_held_ingress || !links_.is_ingress_freed()) {
    return now + kPortPollInterval;
  }
  close_session(Status::STATE_LEAVING);
  return now;
}

Time VxlanLane::advance_state(bool has_held_ingress, Time now) {
  if (is_serving() && (!port_.is_open ||
                       (!path_.can_send() && path_.must_end_session(peers_.list_presences(now))))) {
    close_session(Status::STATE_CLOSING);
  }
  switch (state_) {
    case Status::STATE_JOINING:
      return advance_start(now);
    case Status::STATE_STARTED:
    case Status::STATE_STOPPED:
      return advance_drain(has_held_ingress, now);
    case Status::STATE_CLOSING:
      if (arrival_end_ == kNever && !is_egress_flushed()) {
        return now + kPortPollInterval;
      }
      arrival_end_ = std::min(arrival_end_, now + kMaxUnderlaySkew);
      if (now >= arrival_end_) {
        set_state(Status::STATE_LEAVING);
      }
      return arrival_end_;
    default:
      return await_session(now);
  }
}

Time VxlanLane::send_segments(Time now) {
  absl::InlinedVector<Address, kMaxGroupSize> relays;
  for (size_t index = 0; index < links_.size(); ++index) {
    if (now < link_states_[index].lease_expiry) {
      relays.push_back(slice_.forwarding.get_location(links_[index].get_end().peer_id).address);
    }
  }
  proto::LanePresence presence;
  presence.set_lease_mask(is_started() ? get_lease_mask(now) : 0);
  presence.set_keeps_route(keeps_route(now) && !has_underlay_error_);
  presence.set_is_announced(is_announced_ && !has_underlay_error_);
  presence.set_route_state(route_->get_state(now));
  presence.set_converged_change_ns(route_->get_converged_change(now).count());
  // An unfinished probe must not pass for a path that can replace another lane's.
  if (!path_.is_pending()) {
    *presence.mutable_path() = path_.get_report();
  }
  *presence.mutable_tunnel() = path_.get_tunnel();
  presence.set_has_session(is_serving());
  presence.set_ingress_silence_ms(route_->get_ingress_silence_ms(now));
  presence.set_newest_attachment_id(route_->get_newest_attachment_id());
  return peers_.send_segments(presence, relays, now);
}

Time VxlanLane::run_session(bool has_held_ingress, Time now) {
  const uint32_t generation = get_generation();
  const bool is_announced = route_->is_announced(now);
  has_status_change_ |= std::exchange(is_announced_, is_announced) != is_announced;
  is_new_ &= !is_announced;
  const bool is_withheld = is_started() && may_announce_ && route_->is_withheld(now);
  has_status_change_ |= std::exchange(is_route_withheld_, is_withheld) != is_withheld;
  const bool has_narrow_path = route_->get_narrow_path().has_value();
  has_status_change_ |= std::exchange(has_narrow_route_path_, has_narrow_path) != has_narrow_path;
  Time deadline = kNever;
  if (is_serving() && port_.is_open) {
    if (const Time change = route_->get_converged_change(now);
        change != Time{} && std::exchange(converged_change_, change) != change) {
      claims_->release_idle_ports(now);
    }
    update_claims(now);
    deadline = claims_->run(has_held_ingress, now);
    update_claims(now);
    for (size_t index = 0; index < links_.size(); ++index) {
      deadline = std::min(deadline, advance_marker(index, now));
    }
  }
  deadline = std::min(deadline, advance_state(has_held_ingress, now));
  if (get_generation() != generation) {
    // The links are still those of the former generation.
    return now;
  }
  return std::min({deadline, send_segments(now), send_due_reports(now)});
}

void VxlanLane::set_port_state(const PortState& port) {
  has_underlay_error_ = !port.underlay_error.empty();
  path_.set_port_state(port);
  has_status_change_ |=
      std::exchange(lacks_bgp_session_, port.lacks_bgp_session) != port.lacks_bgp_session;
}

void VxlanLane::add_status(proto::AttachmentStatus& status) const {
  Lane::add_status(status);
  add_narrow_path(route_->get_narrow_path(), status);
  if (is_route_withheld_ && status.error().empty()) {
    status.set_error(
        "it has withdrawn the anycast address, because it reaches fewer vswitches than another "
        "gateway");
  }
  status.mutable_lane()->set_is_announced(is_announced_);
  status.mutable_lane()->set_lacks_bgp_session(lacks_bgp_session_);
}

bool VxlanLane::save_state(proto::SavedLane& saved) const {
  // The channels start again, and may have frames until the markers are released.
  if (tenant_state_.has_parked_frames() ||
      (is_serving() && std::ranges::any_of(shards_, [](const Shard& shard) {
         return shard.released_version < std::max(shard.map_version, shard.marker_version);
       }))) {
    return false;
  }
  proto::SavedVxlanLane state;
  state.set_epoch(peers_.get_epoch());
  state.set_is_announced(route_->is_announced(Time{}));
  state.set_route_change_time_ns(route_->get_change_time().count());
  if (claims_ != nullptr) {
    claims_->save_state(state);
  }
  saved.set_vxlan(state.SerializeAsString());
  return Lane::save_state(saved);
}

void VxlanLane::restore_progress(const proto::SavedLane& saved, Time now) {
  Lane::restore_progress(saved, now);
  proto::SavedVxlanLane state;
  state.ParseFromString(saved.vxlan());
  route_->restore_state(state.is_announced(), Time{state.route_change_time_ns()}, now);
  peers_.start_epoch(0, state.epoch());
  if (is_serving()) {
    open_claims(state.epoch() + 1, now);
    claims_->restore_state(state, now);
  }
}

}  // namespace zinnia
