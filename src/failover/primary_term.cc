#include "failover/primary_term.h"

#include "base/state_loss_count.h"
#include "shard/map_compatibility.h"

namespace zinnia {
namespace {

using proto::Placement;

// A follower that has not compiled a new configuration after this long probably has no controller.
constexpr Duration kConfigTimeout = 500ms;
// A longer path may be narrow, and the commit of a handoff must not queue behind relayed input.
constexpr Duration kMaxEarlyRelayRtt = 1ms;
// Loss that is detected this soon after a handoff began before it.
constexpr Duration kLossDetectionTime = 2s;
constexpr int kLossDetectionRttCount = 64;
// A commit that is this late has stalled. That verdict must outlast the start of a recovery.
constexpr Duration kCommitStallTimeout = 300ms;
constexpr Duration kCommitStallLifetime = 2s;
// An idle log gets a record at this interval, so that a remote replica knows the age of its copy.
constexpr Duration kHeartbeatInterval = 250ms;
// Each change of the status causes a report.
constexpr uint64_t kUnsettledBytesUnit = uint64_t{256} << 10;

// Whether the switch has the shard map of a later configuration instead of that of the desired one.
bool is_desired_config_superseded(const VSwitchContext& context) {
  const proto::VSwitchConfig& config = context.configs.back()->spec;
  const proto::EndpointGroup& map = context.slice.forwarding.get_group(config.shard().vswitch_id());
  return config.has_shard() && map.has_steering() && !is_map_compatible(map, config);
}

bool is_retiring_shard(const PeerGroups& groups, EndpointId id) {
  return std::ranges::any_of(
      groups, [&](const auto& entry) { return get_retiring_shard_id(entry.second) == id; });
}

// The controller derives a NAT's next port range from the placement's count. Release 0.3.0 does not
// log that, and a survivor only estimates it.
bool lacks_state_loss_count(const ReplicaState::Metadata& metadata,
                            const proto::Placement& placement) {
  const uint32_t total = StateLossCount::decode_count(placement.state_loss_count()).total;
  return !metadata.config->spec.has_remote_replica() &&
         metadata.generation == placement.generation() && total != 0 &&
         total != kUnknownStateLossCount &&
         total != StateLossCount::decode_count(metadata.state_loss_count).total;
}

}  // namespace

PrimaryTerm::PrimaryTerm(const VSwitchContext& context, const DesiredVSwitch& desired,
                         ReplicaLog& log, const proto::ReplicaSet& replica_set, uint32_t generation,
                         std::unique_ptr<Primary> primary, Time now)
    : context_(context),
      desired_(desired),
      log_(log),
      is_sole_member_(replica_set.members_size() == 1),
      primary_(std::move(primary)),
      shipper_(std::make_unique<LogShipper>(context, replica_set.members(0).replica_id(), log,
                                            View{replica_set.epoch(), replica_set.term()})),
      turn_(context.slice.local.scheduler, Priority::kForeground,
            bind_work<&PrimaryTerm::run_turn, &PrimaryTerm::has_due_turn, &PrimaryTerm::check_state,
                      &PrimaryTerm::prefetch_turn>(*this),
            &context.slice.account),
      transmission_(
          context.slice.local.scheduler, Priority::kSend,
          bind_work<&PrimaryTerm::transmit_streams, &PrimaryTerm::has_due_transmission>(*this)),
      header_{context.id, 0, replica_set.members(0).replica_id(), shipper_->get_view()},
      transfer_(context, header_, log, last_series_),
      start_time_(now) {
  if (primary_ == nullptr) {
    primary_ = std::make_unique<Primary>(context, log);
    if (replica_set.term() == 1 && log.get_position() != 0 && !is_sole_member_) {
      // The record's time in flight is taken as half of the round trip to the source.
      const Address source{desired.placement.current().members(0).address()};
      handoff_time_ = now - context.slice.estimate_rtt(source) / 2;
    }
  }
  const uint64_t begin = log.get_position();
  context.link_closures.inherit_stops(log.get_state().get_metadata().link_stops);
  if (log.get_final_handoff() == nullptr) {
    lane_arbiter_.report_outage(*primary_);
  }
  primary_->start_term(replica_set, generation, list_holders(), now);
  for (int index = 1; index < replica_set.members_size(); ++index) {
    shipper_->add_follower(replica_set.members(index), begin,
                           {log.get_position(), LogStart::kNone});
  }
  add_remote_followers(begin, now);
  apply_instructions(now);
  drain_closing_links(now);
  update_term_end();
  schedule_turn(now);
  transmission_.enqueue_work();
}

std::vector<Address> PrimaryTerm::list_holders() const {
  std::vector<Address> holders;
  for (const proto::Member* member : list_named_members(desired_.placement)) {
    if (member->replica_id() != header_.from_replica &&
        std::ranges::count(desired_.placement.unfenced_replica_ids(), member->replica_id()) == 0) {
      holders.push_back({member->address()});
    }
  }
  remove_duplicates(holders);
  return holders;
}

// A successor could rebuild nothing from the input of a gateway that is down, of a closed link, or
// of a shard that a merge removes. The merge waits until that input is freed.
void PrimaryTerm::log_gateway_inputs(Time now) {
  for (size_t index = 0; index < primary_->get_ports().size(); ++index) {
    const Link& port = *primary_->get_ports()[index];
    const Location peer = context_.slice.forwarding.get_location(port.get_end().peer_id);
    if (context_.link_closures.is_closing(port.get_end()) ||
        is_retiring_shard(log_.get_state().get_metadata().peer_groups, port.get_end().peer_id) ||
        (port.is_peer_gateway() &&
         get_path_state(context_.slice, peer.address) == PathState::kUnreachable)) {
      primary_->unsettle_input(index, now);
    }
  }
}

// Input from a link that stays may have outputs for a closing one, so it waits for the update.
Time PrimaryTerm::drain_closing_links(Time now) {
  LinkClosures& closures = context_.link_closures;
  const LinkSet& ports = primary_->get_ports();
  std::vector<LinkEnd> ends;
  for (size_t index = 0; !closures.is_empty() && index < ports.size(); ++index) {
    ends.push_back(ports[index]->get_end());
  }
  // A shard's sibling links drain together with a closing link, but may outlast it.
  bool stops_input = false;
  for (size_t index = 0; index < ends.size(); ++index) {
    if (!ports.is_sibling_link(index)) {
      stops_input |= closures.stops_input(ends[index]);
    } else if (!stops_input) {
      closures.remove_stops(ends[index]);
    }
  }
  const bool has_config =
      log_.get_state().get_config().version() >= context_.desired_config_version;
  Time deadline = closures.expire_closures(ends, has_config ? desired_.drain_fence : 0, now);
  if (log_.get_undecided_handoff() == nullptr) {
    primary_->log_link_stops(now);
  }
  if (stops_input) {
    context_.slice.moves.report_move();
  }
  for (size_t index = 0; index < ports.size(); ++index) {
    primary_->set_input_paused(
        index, stops_input && closures.is_missed_by_a_stop(ports[index]->get_end()));
    deadline = std::min(deadline, closures.poll_port(*ports[index], now));
  }
  return deadline;
}

void PrimaryTerm::add_pending_followers(const proto::ReplicaSet& pending, Time now) {
  const uint64_t position = log_.get_position();
  for (const proto::Member& member : pending.members()) {
    if (member.replica_id() == header_.from_replica ||
        shipper_->has_follower(member.replica_id())) {
      continue;
    }
    const bool may_append = log_.get_undecided_handoff() == nullptr;
    shipper_->add_follower(member, position,
                           {LogStart::kNone, may_append ? position : LogStart::kNone});
    if (may_append && log_.get_position() == position) {
      primary_->start_learner_log(now);
      learner_position_ = position;
      learner_time_ = now;
    }
  }
}

void PrimaryTerm::add_remote_followers(uint64_t first_position, Time now) {
  const bool may_append = log_.get_undecided_handoff() == nullptr && config_deadline_ == kNever;
  for (const proto::Learner& remote : desired_.placement.remote_replicas()) {
    const bool may_be_empty = remote.has_snapshot_source();
    if (shipper_->has_follower(remote.member().replica_id()) || (may_be_empty && !may_append)) {
      continue;
    }
    const uint64_t position = log_.get_position();
    shipper_->add_remote_follower(remote.member(), may_be_empty ? position : first_position,
                                  {LogStart::kNone, may_be_empty ? position : LogStart::kNone});
    if (may_be_empty) {
      primary_->apply_config(*log_.get_state().get_metadata().config, now);
    }
  }
}

// The next primary could not supply the earlier log, and the remote replica would need a new copy.
bool PrimaryTerm::awaits_remote_replica(const proto::ReplicaSet& pending, Time now) const {
  return pending.planned_primary_id() != header_.from_replica &&
         now < learner_time_ + kMaxUsableRtt &&
         std::ranges::any_of(
             desired_.placement.remote_replicas(),
             [&](const auto& remote) {
               return shipper_->get_progress(remote.member().replica_id()).position <=
                      learner_position_;
             });
}

Time PrimaryTerm::append_heartbeat(Time now) {
  if (desired_.placement.remote_replicas().empty()) {
    return kNever;
  }
  if (now >= heartbeat_time_) {
    heartbeat_time_ = now + kHeartbeatInterval;
    if (may_append_barrier() && log_.get_commit_position() == log_.get_position()) {
      primary_->append_barrier(now);
    }
  }
  return heartbeat_time_;
}

void PrimaryTerm::prepare_resumption(Time now) {
  const proto::ReplicaSet& set = desired_.placement.resumption_set();
  if (is_sole_member_ && set.epoch() > header_.view.epoch && resumption_gate_ == nullptr) {
    add_pending_followers(set, now);
    resumption_gate_ =
        std::make_unique<HandoffGate>(context_, header_, ++last_series_, log_, set, true);
  }
}

bool PrimaryTerm::have_followers_compiled(uint64_t config_version) const {
  return std::ranges::all_of(list_all_replicas(desired_.placement), [&](const auto* member) {
    return !shipper_->has_follower(member->replica_id()) ||
           shipper_->get_progress(member->replica_id()).config_version >= config_version ||
           get_path_state(context_.slice, *member) == PathState::kUnreachable;
  });
}

// A follower that meets a configuration in the log before its control thread has compiled it stalls
// its packet thread. The first one arrives with the update that creates each replica.
void PrimaryTerm::update_config(Time now) {
  const uint64_t version = context_.desired_config_version;
  const uint64_t logged_version = log_.get_state().get_config().version();
  // Each uncommitted configuration keeps its predecessor in memory.
  const bool is_committed = log_.get_committed_metadata().config->spec.version() == logged_version;
  if (version > logged_version && is_committed && log_.get_undecided_handoff() == nullptr &&
      (logged_version == 0 || !is_desired_config_superseded(context_))) {
    config_deadline_ = std::min(config_deadline_, now + kConfigTimeout);
    if (logged_version != 0 && now < config_deadline_ && !have_followers_compiled(version)) {
      return;
    }
    primary_->apply_config(*context_.configs.back(), now, desired_.placement.state_loss_count());
    shipper_->update_committed_rate();
  } else if (logged_version != 0 && is_committed && log_.get_undecided_handoff() == nullptr &&
             lacks_state_loss_count(log_.get_state().get_metadata(), desired_.placement)) {
    primary_->apply_config(*log_.get_state().get_metadata().config, now,
                           desired_.placement.state_loss_count());
  }
  config_deadline_ = kNever;
}

void PrimaryTerm::apply_instructions(Time now) {
  const Placement& placement = desired_.placement;
  const proto::ReplicaSet& pending = placement.pending();
  const bool is_moving =
      pending.epoch() > header_.view.epoch &&
      header_.view.epoch ==
          (is_sole_member_ ? placement.fence_epoch() : placement.current().epoch()) &&
      (placement.tentative_term() == 0 || placement.tentative_term() == header_.view.term);
  update_config(now);
  // A new learner has compiled only the newest configuration, so its log starts with that. Those of
  // an earlier term join at once, while the log that they lack is still held.
  if (is_moving && (config_deadline_ == kNever || shipper_->get_commit_position() == 0)) {
    add_pending_followers(pending, now);
  }
  add_remote_followers(log_.get_position(), now);
  if (log_.get_undecided_handoff() != nullptr) {
    return;
  }
  primary_->log_feature_level(now);
  prepare_resumption(now);
  Members followers = pending.members();
  followers.MergeFrom(placement.resumption_set().members());
  for (const proto::Learner& remote : placement.remote_replicas()) {
    *followers.Add() = remote.member();
  }
  shipper_->retain_followers(followers);
  shipper_->set_tentative(is_moving && placement.tentative_term() != 0);
  shipper_->set_hedging(resumption_gate_ == nullptr &&
                        (!is_moving || placement.phase() != Placement::PHASE_ARMED));
  const ReplicaState& state = log_.get_state();
  if (is_moving && placement.phase() == Placement::PHASE_ABORTING &&
      pending.epoch() > state.get_metadata().refused_epoch) {
    primary_->refuse_epoch(pending.epoch(), now);
  }
  const bool is_armed = placement.phase() == Placement::PHASE_ARMED;
  if (!is_moving || pending.epoch() <= state.get_metadata().refused_epoch) {
    gate_.reset();
  } else if (gate_ == nullptr || gate_->get_pending().epoch() != pending.epoch() ||
             gate_->is_armed() != is_armed) {
    gate_ =
        std::make_unique<HandoffGate>(context_, header_, ++last_series_, log_, pending, is_armed);
  }
}

void PrimaryTerm::handle_gateway_message(const proto::GatewayMessage& message, Time now) {
  if (!message.has_lane_report()) {
    arbiter_.handle_message(message, now);
  } else if (!is_sole_member_) {
    lane_arbiter_.handle_report(message, now);
  }
}

void PrimaryTerm::handle_check_reply(const ReplicaHeader& header, ByteReader reader) {
  if (header.view == header_.view) {
    transfer_.handle_check_reply(header.from_replica, reader);
    for (HandoffGate* gate : {gate_.get(), resumption_gate_.get()}) {
      if (gate != nullptr) {
        gate->handle_check_reply(header.from_replica, reader);
      }
    }
  }
}

void PrimaryTerm::run_handoff_gate(HandoffGate* gate, Time now) {
  if (gate == nullptr || awaits_remote_replica(gate->get_pending(), now) ||
      !primary_->is_settled()) {
    return;
  }
  gate->set_takeover_pending(arbiter_.is_deciding(now) || lane_arbiter_.is_deciding());
  switch (gate->get_action(*shipper_, now)) {
    case HandoffGate::Action::kHandOff:
      primary_->append_handoff(gate->get_pending(), now);
      gate_.reset();
      resumption_gate_.reset();
      break;
    case HandoffGate::Action::kAppendBarrier:
      primary_->append_barrier(now);
      break;
    case HandoffGate::Action::kWait:
      break;
  }
}

// The target then has input when it learns of the commit, one hop before this replica could send
// it.
void PrimaryTerm::relay_input(const proto::ReplicaSet& next_set) {
  const proto::Member* member = find_member(next_set.members(), next_set.planned_primary_id());
  if (member == nullptr || member->replica_id() == header_.from_replica) {
    return;
  }
  const Address target{member->address()};
  if (context_.slice.local.monitor.get_rtt(target).value_or(kNever) < kMaxEarlyRelayRtt) {
    for (const auto& port : primary_->get_ports()) {
      port->get_receiver().relay_new_input({.view = {next_set.epoch(), 1}, .address = target});
    }
  }
}

Time PrimaryTerm::advance_bucket_transfer(Time now) {
  return primary_->has_transfer() && !is_log_ended()
             ? primary_->advance_transfer(lane_arbiter_.are_markers_confirmed(), now)
             : kNever;
}

void PrimaryTerm::update_term_end() {
  turn_.set_hold(TurnHold::kEndOfLog, is_log_ended());
  is_ending_ = is_log_ended() || is_sole_member_ || (gate_ != nullptr && gate_->is_armed());
}

Time PrimaryTerm::run(Time now) {
  if (log_.get_undecided_handoff() == nullptr) {
    primary_->follow_peers(now);
  }
  const Time transfer_deadline = advance_bucket_transfer(now);
  const Time output_deadline = primary_->restore_outputs(now);
  if (gate_ != nullptr) {
    context_.slice.moves.report_move();
  }
  run_handoff_gate(gate_.get(), now);
  if (is_sole_member_) {
    run_handoff_gate(resumption_gate_.get(), now);
    log_.commit_records(log_.get_position());
  }
  shipper_->set_distant_learners_held(gate_ != nullptr && gate_->may_congest_paths());
  if (had_unprotected_outputs_ != primary_->has_unprotected_outputs()) {
    had_unprotected_outputs_ = !had_unprotected_outputs_;
    context_.control_task.wake();
  }
  update_term_end();
  schedule_turn(now);
  transmission_.enqueue_work();
  return std::min(transfer_deadline, output_deadline);
}

Time PrimaryTerm::run_control(Time now) {
  const Time deadline = run_control_steps(now);
  update_term_end();
  schedule_turn(now);
  transmission_.enqueue_work();
  context_.task.wake();
  return deadline;
}

Time PrimaryTerm::run_control_steps(Time now) {
  apply_instructions(now);
  log_gateway_inputs(now);
  const Time backup_deadline = check_only_backup(now);
  const Time drain_deadline = drain_closing_links(now);
  OutputRecovery* recovery = primary_->get_recovery();
  if (recovery != nullptr) {
    recovery->retain_holders(list_holders());
  }
  has_settled_ |= primary_->is_settled() && (recovery == nullptr || !recovery->needs_holders());
  if (log_.get_undecided_handoff() != nullptr) {
    return kNever;
  }
  traffic_.add_samples(*primary_, *shipper_, desired_.placement, now);
  return std::min(
      {config_deadline_, drain_deadline, backup_deadline, append_heartbeat(now),
       transfer_proof_.run(traffic_, now),
       gate_ != nullptr ? gate_->check_paths(desired_.placement, traffic_, now) : kNever,
       resumption_gate_ != nullptr
           ? resumption_gate_->check_paths(desired_.placement, traffic_, now)
           : kNever,
       transfer_.run(*shipper_, gate_ == nullptr, now),
       may_append_barrier() ? lane_arbiter_.run(*primary_, now) : kNever,
       transfer_.get_successor_id() == 0 ? arbiter_.run(*primary_, now) : kNever});
}

ReplicaId PrimaryTerm::get_ready_successor_id() const {
  const ReplicaId id = transfer_.get_successor_id();
  return id != 0 && shipper_->get_progress(id).position == log_.get_position() ? id : 0;
}

// Every commit of a set of two waits for its backup.
bool PrimaryTerm::is_lossy_backup(const proto::Member& member) const {
  const Members& members = log_.get_state().get_replica_set().members();
  const Address address{member.address()};
  const Time loss_start = context_.slice.local.monitor.get_random_loss_start(address);
  if (loss_start == kNever || members.size() != 2 ||
      find_member(members, member.replica_id()) == nullptr ||
      find_member(desired_.placement.pending().members(), member.replica_id()) != nullptr) {
    return false;
  }
  // If a new backup is lossy too, the cause is elsewhere, and further copies would only add load.
  return header_.view.term > 1 ||
         loss_start >
             start_time_ + std::max(kLossDetectionTime,
                                    kLossDetectionRttCount * context_.slice.estimate_rtt(address));
}

Time PrimaryTerm::check_only_backup(Time now) {
  const Members& members = log_.get_state().get_replica_set().members();
  if (members.size() != 2) {
    return kNever;
  }
  const Address address{members[1].address()};
  const bool is_lossy = is_lossy_backup(members[1]);
  // Commits are late from the start of the loss, long before a repair reports its move.
  if (is_lossy || context_.slice.local.monitor.is_random_loss_suspected(address)) {
    context_.slice.moves.report_move();
  }
  if (is_lossy && log_.get_uncommitted_since() <
                      now - kCommitStallTimeout - 2 * context_.slice.estimate_rtt(address)) {
    stall_expiry_ = now + kCommitStallLifetime;
  } else if (!is_lossy || now >= stall_expiry_) {
    stall_expiry_ = kNever;
  }
  return is_lossy ? now + kMaxRetryInterval : kNever;
}

void PrimaryTerm::add_status(proto::ReplicaStatus& status) const {
  status.set_committed(shipper_->get_commit_position() != 0);
  status.set_is_settled(has_settled_);
  status.set_has_unprotected_outputs(primary_->has_unprotected_outputs());
  status.set_handoff_pause_ns(handoff_pause_.count());
  status.mutable_lagging_replica_ids()->Add(shipper_->get_lagging_ids().begin(),
                                            shipper_->get_lagging_ids().end());
  for (const proto::Member* member : list_all_replicas(desired_.placement)) {
    const ReplicaId id = member->replica_id();
    if (shipper_->has_follower(id) &&
        std::ranges::count(status.unreachable_replica_ids(), id) == 0 &&
        (get_path_state(context_.slice, *member) == PathState::kUnreachable ||
         is_lossy_backup(*member))) {
      status.add_unreachable_replica_ids(id);
    }
  }
  if (gate_ != nullptr) {
    status.set_unsettled_bytes(primary_->count_unsettled_bytes() / kUnsettledBytesUnit *
                               kUnsettledBytesUnit);
    for (const auto& [replica_id, address] : gate_->get_missing_paths()) {
      proto::ReplicaStatus::MissingPath& path = *status.add_missing_paths();
      path.set_replica_id(replica_id);
      path.set_address(address.value);
    }
    if (const auto& path = gate_->get_capacity_check().get_narrow_path()) {
      *status.mutable_narrow_path() = *path;
    }
  }
  // The update may commit once a drain is reported, so every successor must then be stopped too.
  const bool are_stops_committed =
      context_.link_closures.has_same_stops(log_.get_committed_metadata().link_stops);
  for (size_t index = 0; !is_sole_member_ && index < primary_->get_ports().size(); ++index) {
    const LinkEnd& end = primary_->get_ports()[index]->get_end();
    if (!context_.link_closures.is_closing(end) || primary_->is_input_pinned(index)) {
      status.add_pinned_link_ids(end.link_id);
    }
    if (are_stops_committed) {
      context_.link_closures.add_drains(*primary_->get_ports()[index],
                                        /*has_unwritten_output=*/false,
                                        *status.mutable_link_drains());
    }
  }
  const std::vector<ReplicaState::Link>& committed_links = log_.get_committed_metadata().links;
  for (const auto& port : primary_->get_ports()) {
    PeerAdmission admission{{}, port->get_admission().accepted_view};
    for (const ReplicaState::Link& link : committed_links) {
      if (link.end.link_id == port->get_end().link_id) {
        admission.fence = link.admission.fence;
      }
    }
    proto::LinkStatus& link = *status.add_links();
    link = build_link_status(context_.slice.forwarding, port->get_end(), admission);
    link.set_is_stalled(port->get_sender().is_stalled());
  }
  primary_->add_transfer_status(status);
  if (status.has_bucket_transfer()) {
    transfer_proof_.add_status(*status.mutable_bucket_transfer());
  }
}

}  // namespace zinnia
