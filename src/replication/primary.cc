#include "replication/primary.h"

#include "base/state_loss_count.h"
#include "replication/transfer_agent.h"
#include "shard/map_compatibility.h"
#include "shard/sibling_record.h"

namespace zinnia {
namespace {

void write_link(const ReplicaState::Link& link, proto::Checkpoint::Link& entry) {
  entry.set_serial(link.serial);
  entry.set_peer_generation(link.end.peer_generation);
  entry.set_input_cursor(link.cursors.input);
  entry.set_output_cursor(link.cursors.output);
  entry.set_freed(link.outputs != nullptr ? link.outputs->get_begin() : 0);
  entry.set_fence_version(link.admission.fence.version);
  entry.set_fence_epoch(link.admission.fence.epoch);
  entry.set_accepted_epoch(link.admission.accepted_view.epoch);
  entry.set_accepted_term(link.admission.accepted_view.term);
}

struct LaneLink {
  // Zero unless it is admitted.
  uint32_t session = 0;
  std::string markers;
};

// Adds `groups` and their lane maps to `checkpoint`. Returns the link of each lane.
std::map<EndpointId, LaneLink> write_groups(const PeerGroups& groups,
                                            const ReplicaState::Metadata& former,
                                            const LaneDecisions& decisions,
                                            proto::Checkpoint& checkpoint) {
  std::map<EndpointId, LaneLink> links;
  for (const auto& [peer_id, group] : groups) {
    proto::Checkpoint::PeerGroup& entry = *checkpoint.add_peer_groups();
    entry.set_peer_id(peer_id);
    *entry.mutable_group() = group;
    if (!group.is_lane_group()) {
      continue;
    }
    LaneMapChange change =
        advance_lane_map(former.get_lane_map(peer_id, checkpoint.generation()), group, decisions);
    for (const proto::EndpointGroup::Member& member : group.members()) {
      const proto::LaneMap::Lane& lane = get_lane_entry(change.map, member.endpoint_id());
      links[member.endpoint_id()] = {is_admitted(lane) ? lane.session() : 0,
                                     std::move(change.markers[member.endpoint_id()])};
    }
    *entry.mutable_lane_map() = std::move(change.map);
  }
  return links;
}

// The queue of a link between shards also holds a SiblingPacketHeader for each datagram.
proto::SliceLimits get_link_limits(const proto::VSwitchConfig& config, uint32_t port) {
  // An Ethernet and an IPv4 header.
  constexpr size_t kMinRelayedFrameSize = 34;
  static_assert(sizeof(SiblingPacketHeader) <= kMinRelayedFrameSize);
  proto::SliceLimits limits = config.limits();
  if (std::cmp_equal(port, config.ports_size())) {
    limits.set_bits_per_s(2 * std::min(limits.bits_per_s(), UINT64_MAX / 2));
  }
  return limits;
}

// A successor delivers or counts the packets that the primary of `view` still holds.
bool has_successor(const VSwitchContext& context, const View& view) {
  return context.slice.forwarding.get_location(context.id).view > view;
}

// Whether `id` is a shard in `former_groups`, and its vswitch has lost it in `groups`.
bool is_removed_shard(EndpointId id, const PeerGroups& former_groups, const PeerGroups& groups) {
  for (const auto& [peer_id, group] : former_groups) {
    for (const proto::EndpointGroup::Member& shard : group.members()) {
      if (shard.endpoint_id() == id && group.has_steering() && groups.contains(peer_id)) {
        return get_shard_id(groups.at(peer_id), shard.index()) != id;
      }
    }
  }
  return false;
}

}  // namespace

Primary::Primary(const VSwitchContext& context, ReplicaLog& log)
    : context_(context),
      log_(log),
      retention_(log, links_),
      processor_(context, log, links_, retention_) {}

Primary::~Primary() = default;

void Primary::start_term(const proto::ReplicaSet& replica_set, uint32_t generation,
                         std::vector<Address> holders, Time now) {
  view_ = {replica_set.epoch(), replica_set.term()};
  const bool was_primary = !links_.empty();
  const proto::Handoff* handoff = log_.get_final_handoff();
  const Time inherited_arrival = processor_.get_arrivals().find_inherited_arrival(now);
  if (log_.get_undecided_handoff() != nullptr) {
    log_.resume_handoff(view_);
    update_links(now);
    return;
  }
  proto::Checkpoint checkpoint = build_checkpoint();
  *checkpoint.mutable_replica_set() = replica_set;
  if (generation != checkpoint.generation()) {
    if (log_.get_state().get_config().has_remote_replica()) {
      checkpoint.set_state_loss_clock_ns(log_.get_state().get_clock(now).count());
    }
    // This log may lack earlier recoveries too. Each raised the generation by one, from at least
    // the store generation, which is the upper half of an epoch.
    const int64_t former_generation =
        std::max<int64_t>(checkpoint.generation(), static_cast<uint32_t>(view_.epoch >> 32));
    checkpoint.set_state_loss_count(
        StateLossCount::decode_count(checkpoint.state_loss_count()).total +
        static_cast<uint32_t>(std::max<int64_t>(generation - former_generation, 1)));
  }
  checkpoint.set_generation(generation);
  append_checkpoint(std::move(checkpoint), now);
  has_peer_change_ |= handoff != nullptr;
  processor_.get_arrivals().start_term(inherited_arrival, was_primary ? nullptr : handoff, now);
  // Its links know what they have transmitted, and its search for outputs continues.
  if (was_primary) {
    return;
  }

  // Outputs in flight are normally freed within two hops, and then nothing need be fetched.
  Duration delay{};
  for (size_t index = 0; index < links_.size(); ++index) {
    LinkSender& sender = links_[index]->get_sender();
    sender.set_hole_state(HoleState::kOpen);
    if (handoff != nullptr && std::cmp_less(index, handoff->bottlenecks_size())) {
      sender.inherit_bottleneck(
          Bottleneck::parse_bytes(view_string(handoff->bottlenecks(static_cast<int>(index)))));
    }
    if (handoff != nullptr && std::cmp_less(index, handoff->reserve_extension_uses_size())) {
      sender.get_reserve().inherit_extension_use(
          handoff->reserve_extension_uses(static_cast<int>(index)));
    }
    if (handoff != nullptr && std::cmp_less(index, handoff->transmitted_ends_size())) {
      sender.assume_in_flight(handoff->transmitted_ends(static_cast<int>(index)));
    } else if (handoff != nullptr) {
      sender.assume_in_flight(sender.get_cursor());
      const Location peer = context_.slice.forwarding.get_location(sender.get_end().peer_id);
      delay = std::max(delay, 2 * (context_.slice.estimate_rtt(peer.address) + kMinRetryInterval));
    }
  }
  // The source of a handoff supplies its backlog, and the senders' paths may be narrow.
  Duration rebuild_delay = 2 * delay;
  if (handoff != nullptr && !handoff->transmitted_ends().empty()) {
    for (const Address holder : holders) {
      rebuild_delay = std::max(rebuild_delay, compute_holder_timeout(context_.slice, holder));
    }
  }
  recovery_ = std::make_unique<OutputRecovery>(context_, log_, links_, std::move(holders),
                                               now + delay, now + rebuild_delay);
}

proto::Checkpoint Primary::build_checkpoint() const {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  proto::Checkpoint checkpoint;
  *checkpoint.mutable_replica_set() = metadata.replica_set;
  checkpoint.set_generation(metadata.generation);
  checkpoint.set_last_link_serial(metadata.last_link_serial);
  checkpoint.set_refused_epoch(metadata.refused_epoch);
  checkpoint.set_state_loss_clock_ns(metadata.state_loss_clock.count());
  // The present time would not do: a lost primary may have continued from the last record.
  if (!metadata.config->spec.has_remote_replica() ||
      log_.get_state().get_record_clock() - metadata.state_loss_clock <
          metadata.config->recovery_period) {
    checkpoint.set_state_loss_count(metadata.state_loss_count);
  }
  return checkpoint;
}

void Primary::append_checkpoint(proto::Checkpoint checkpoint, Time now,
                                const proto::VSwitchConfig* config, const LinkReset& reset,
                                const LaneDecisions& decisions) {
  const ReplicaState& state = log_.get_state();
  const View logged_view = state.get_metadata().confirmation_view;
  const View confirmation_view = logged_view.epoch != 0 ? logged_view : view_;
  checkpoint.set_confirmation_epoch(confirmation_view.epoch);
  checkpoint.set_confirmation_term(confirmation_view.term);
  checkpoint.set_feature_level(context_.slice.local.outbox.get_feature_level());
  *checkpoint.mutable_link_stops() = context_.link_closures.list_stops();
  const ForwardingTable& forwarding = context_.slice.forwarding;
  const proto::VSwitchConfig& next_config = config != nullptr ? *config : state.get_config();
  const PeerGroups groups = find_peer_groups(next_config);
  LaneDecisions lane_decisions = decisions;
  for (const auto& link : links_) {
    if (link->is_suspected()) {
      lane_decisions[link->get_end().peer_id].is_suspected = true;
    }
  }
  const auto lanes = write_groups(groups, state.get_metadata(), lane_decisions, checkpoint);
  for (const LinkIdentity& identity : list_links(next_config, groups)) {
    const auto lane = lanes.find(identity.peer_id);
    const uint32_t peer_generation = identity.peer_id == reset.peer_id
                                         ? reset.peer_generation
                                         : forwarding.get_location(identity.peer_id).generation;
    ReplicaState::Link link;
    for (size_t index = 0; index < state.get_links().size(); ++index) {
      if (state.get_links()[index].end.link_id == identity.link_id &&
          state.get_links()[index].end.peer_id == identity.peer_id) {
        link = state.get_links()[index];
        link.admission = index < links_.size() ? links_[index]->get_admission() : link.admission;
      }
    }
    if (link.end.generation != checkpoint.generation() || link.serial == 0 ||
        (lane != lanes.end() ? link.end.peer_generation != lane->second.session
                             : link.end.is_reset_by(peer_generation))) {
      checkpoint.set_last_link_serial(checkpoint.last_link_serial() + 1);
      link = {
          .serial = checkpoint.last_link_serial(), .end = link.end, .admission = link.admission};
      link.cursors.output = identity.peer_id == reset.peer_id ? reset.output_size : 0;
    }
    proto::Checkpoint::Link& entry = *checkpoint.add_links();
    if (lane != lanes.end()) {
      link.end.peer_generation = lane->second.session;
      link.admission.accepted_view = {lane->second.session, 0};
      link.cursors.output += lane->second.markers.size();
      entry.set_markers(lane->second.markers);
    } else {
      link.end.peer_generation = std::max(link.end.peer_generation, peer_generation);
    }
    link.admission.follow_fence(forwarding, identity.peer_id);
    write_link(link, entry);
  }
  if (!groups.empty()) {
    write_transfer(next_config, groups, checkpoint);
  }
  // A shard is removed once it has committed every packet, which a successor may not know yet.
  for (const auto& link : links_) {
    if (is_removed_shard(link->get_end().peer_id, state.get_metadata().peer_groups, groups)) {
      link->get_sender().withdraw_packets(0);
    }
  }
  // An idle lane is removed once it has delivered its queue, which a successor may not know yet.
  for (const auto& [port_id, map] : state.get_metadata().lane_maps) {
    for (const proto::LaneMap::Lane& lane : map.lanes()) {
      if (const uint32_t index = find_link_index(lane.lane_id());
          lane.state() == proto::LaneMap::STATE_IDLE && !lanes.contains(lane.lane_id()) &&
          index < links_.size()) {
        links_[index]->get_sender().withdraw_packets(0);
      }
    }
  }
  std::vector<LinkId> new_gateway_link_ids;
  for (size_t index = 0; index < links_.size(); ++index) {
    if (links_[index]->is_peer_gateway() &&
        links_[index]->get_admission().accepted_view.epoch !=
            state.get_links()[index].admission.accepted_view.epoch) {
      new_gateway_link_ids.push_back(links_[index]->get_end().link_id);
    }
  }
  // A new primary does not know whether the gateways still have its predecessor's input.
  const bool is_successor = links_.empty() && !state.get_links().empty();
  if (log_.append_checkpoint(std::move(checkpoint), now)) {
    update_links(now);
    if (is_successor) {
      retention_.unprotect_outputs(now);
    }
    for (size_t index = 0; index < links_.size(); ++index) {
      if (std::ranges::count(new_gateway_link_ids, links_[index]->get_end().link_id) != 0) {
        retention_.handle_input_loss(index, now);
      }
    }
  }
}

PeerGroups Primary::find_peer_groups(const proto::VSwitchConfig& config) const {
  const PeerGroups& logged_groups = log_.get_state().get_metadata().peer_groups;
  // A handoff describes the links by their indexes, so the record after it keeps them.
  if (log_.get_final_handoff() != nullptr) {
    return logged_groups;
  }
  PeerGroups groups;
  for (const LinkIdentity& port : list_ports(config)) {
    const proto::EndpointGroup& group = context_.slice.forwarding.get_group(port.peer_id);
    const auto logged = logged_groups.find(port.peer_id);
    const bool is_logged = logged != logged_groups.end();
    if (group.version() > (is_logged ? logged->second.version() : 0) &&
        (port.peer_id != config.shard().vswitch_id() || is_map_compatible(group, config))) {
      groups.emplace(port.peer_id, group);
    } else if (is_logged) {
      groups.insert(*logged);
    }
  }
  return groups;
}

void Primary::update_selectors() {
  const ReplicaState& state = log_.get_state();
  const PeerGroups& groups = state.get_metadata().peer_groups;
  for (int index = 0; index < state.get_config().ports_size(); ++index) {
    const proto::Port& port = state.get_config().ports(index);
    if (const auto group = groups.find(port.peer_id());
        group != groups.end() && group->second.has_steering()) {
      links_.set_shard_selector(index, ShardSelector(group->second, port.link_id()));
    } else if (group != groups.end() && group->second.is_lane_group()) {
      std::vector<LaneSelector::Lane> active_lanes;
      for (const auto& lane : state.get_metadata().lane_maps.at(port.peer_id()).lanes()) {
        if (const uint32_t link_index = find_link_index(lane.lane_id());
            lane.state() == proto::LaneMap::STATE_ACTIVE && link_index < links_.size()) {
          active_lanes.push_back({lane.lane_id(), link_index});
        }
      }
      links_.set_lane_selector(index, LaneSelector(std::move(active_lanes)));
    }
  }
}

void Primary::count_link_drops(Link& link) {
  // A drained link has delivered its queue, although a successor may have no acknowledgement yet.
  // A shard without buckets has only reports.
  if (!has_successor(context_, view_) && !context_.link_closures.stops_input(link.get_end()) &&
      (log_.get_state().owns_buckets() || (transfer_ != nullptr && transfer_->bounds_queue()))) {
    link.get_sender().count_reset_drops();
  }
}

void Primary::count_deletion_drops() {
  if (has_successor(context_, view_)) {
    return;
  }
  for (const auto& link : links_) {
    count_link_drops(*link);
  }
  context_.counters.drops.count_drop(proto::DROP_REASON_LINK_RESET,
                                     log_.get_state().get_pipeline().count_partial_datagrams());
}

void Primary::update_links(Time now) {
  const ReplicaState& state = log_.get_state();
  const proto::VSwitchConfig& config = state.get_config();
  LinkSet former_links = std::exchange(links_, {});
  std::vector<uint32_t> new_indexes(former_links.size(), OutputRetention::kRemoved);
  bool has_same_links = former_links.size() == state.get_links().size();
  for (const ReplicaState::Link& link : state.get_links()) {
    LinkEnd end = link.end;
    end.view = view_;
    end.is_replicated = true;
    const uint32_t former_index = former_links.find_serial(link.serial);
    const bool is_new = former_index == former_links.size();
    has_same_links &= former_index == links_.size();
    if (!is_new) {
      new_indexes[former_index] = links_.size();
    }
    const bool is_sibling = std::cmp_equal(link.port, config.ports_size());
    Link& link_port = links_.add_link(
        {end.link_id, link.lane_address, link.serial, static_cast<uint16_t>(link.port),
         !is_sibling && config.ports(static_cast<int>(link.port)).closes_cycle(), is_sibling},
        is_new ? std::make_unique<Link>(context_.slice, context_.counters, end, link.admission,
                                        link.cursors.input, link.outputs)
               : former_links.take_link(former_index));
    link_port.set_end(end);
    // Nothing in a set of one is on two machines, so its neighbors hear nothing.
    link_port.set_transmission_held(state.get_replica_set().members_size() == 1);
    link_port.set_stall_listener([this] { context_.control_task.wake(); });
    // A successor on another machine inherits the time records in this link's queue.
    link_port.get_sender().set_clock_offset(state.get_clock(now) - now);
    link_port.set_limits(get_link_limits(config, link.port));
    link_port.set_commitment(is_sibling ? proto::Commitment::default_instance()
                                        : config.ports(static_cast<int>(link.port)).commitment());
    link_port.follow_fence();
    link_port.stage_accepted_view(link.admission.accepted_view, log_.get_position());
    link_port.stage_cursors(log_.get_position());
  }
  checkpoint_position_ = log_.get_position();
  update_selectors();
  update_queue_limits();
  follow_transfers();
  for (const auto& removed : former_links) {
    if (removed != nullptr) {
      count_link_drops(*removed);
    }
  }
  if (!has_same_links) {
    reset_position_ = log_.get_position();
    former_links.empty() ? retention_.reset_pins(now) : retention_.update_links(new_indexes, now);
  }
  processor_.get_arrivals().get_watermarks().handle_checkpoint();
  request_turn();
}

void Primary::update_queue_limits() {
  const bool limits_queues =
      is_backup_over_capacity_ && std::ranges::any_of(log_.get_state().get_config().functions(),
                                                      &proto::FunctionSpec::has_router);
  for (const auto& link : links_) {
    link->get_sender().set_backup_over_capacity(limits_queues);
  }
}

void Primary::apply_config(const CompiledConfig& config, Time now, uint32_t state_loss_count) {
  proto::Checkpoint checkpoint = build_checkpoint();
  checkpoint.set_config(config.serialized_spec);
  // After an empty restart, a lost mapping may be on the ports of any earlier generation. Without
  // a remote replica, the count selects a NAT's ports beyond the recovery period too.
  if (config.spec.has_remote_replica() ? log_.get_state().get_config().version() == 0
                                       : state_loss_count != 0) {
    checkpoint.set_state_loss_count(state_loss_count);
  }
  // A vswitch sends only whole datagrams. One that waits at such a port is from an earlier link,
  // and the next link may recall the rest of it, behind the later packets of its flow.
  std::vector<uint32_t> abandoned_ports;
  const auto& ports = config.spec.ports();
  for (size_t index = 0; index < links_.size(); ++index) {
    if (links_.is_sibling_link(index) || links_[index]->is_peer_gateway()) {
      continue;
    }
    const proto::Port& former =
        log_.get_state().get_config().ports(static_cast<int>(links_.get_port(index)));
    const auto port = std::ranges::find(ports, former.name(), &proto::Port::name);
    if (port != ports.end() && port->peer_id() != former.peer_id()) {
      abandoned_ports.push_back(port - ports.begin());
    }
  }
  append_checkpoint(std::move(checkpoint), now, &config.spec);
  for (const uint32_t port : abandoned_ports) {
    log_.get_state().get_pipeline().abandon_datagrams(port, log_.get_state().get_clock(now));
  }
}

void Primary::start_learner_log(Time now) {
  apply_config(*log_.get_state().get_metadata().config, now);
  retention_.clear_literals(now);
}

void Primary::refuse_epoch(Epoch epoch, Time now) {
  proto::Checkpoint checkpoint = build_checkpoint();
  checkpoint.set_refused_epoch(epoch);
  append_checkpoint(std::move(checkpoint), now);
}

void Primary::log_feature_level(Time now) {
  if (log_.get_state().get_feature_level() < context_.slice.local.outbox.get_feature_level()) {
    append_checkpoint(build_checkpoint(), now);
  }
}

void Primary::log_link_stops(Time now) {
  if (!context_.link_closures.has_same_stops(log_.get_state().get_metadata().link_stops)) {
    append_checkpoint(build_checkpoint(), now);
  }
}

uint32_t Primary::find_link_index(EndpointId peer_id) const {
  return std::ranges::find(links_, peer_id,
                           [](const auto& link_port) { return link_port->get_end().peer_id; }) -
         links_.begin();
}

void Primary::reset_link(EndpointId peer_id, uint32_t peer_generation, Time now,
                         std::optional<uint64_t> delivered_end) {
  const size_t former_index = find_link_index(peer_id);
  OutputCarryover carryover(log_.get_state().get_links()[former_index].outputs,
                            links_[former_index]->get_sender().withdraw_packets(delivered_end));
  append_checkpoint(build_checkpoint(), now, nullptr,
                    {peer_id, peer_generation, carryover.get_size()});
  if (carryover.get_size() != 0) {
    // Each checkpoint adopts the latest groups, which renumbers the links.
    const size_t index = find_link_index(peer_id);
    links_[index]->get_sender().mark_untransmitted();
    carryover.set_destination(log_.get_state().get_links()[index].outputs);
    carryovers_.push_back(std::move(carryover));
  }
}

void Primary::log_peer_view(EndpointId peer_id, Time now) {
  for (const auto& link_port : links_) {
    if (link_port->get_end().peer_id == peer_id) {
      link_port->accept_view(context_.slice.forwarding.get_location(peer_id).view);
    }
  }
  log_peer_changes(now);
}

void Primary::set_link_suspended(EndpointId peer_id, bool is_suspended) {
  if (const uint32_t index = find_link_index(peer_id);
      index < links_.size() && links_[index]->get_sender().set_suspended(is_suspended)) {
    context_.task.wake();
  }
}

void Primary::apply_lane_decisions(const LaneDecisions& decisions, Time now) {
  append_checkpoint(build_checkpoint(), now, nullptr, {}, decisions);
}

void Primary::set_lane_suspected(EndpointId lane_id, bool is_suspected, Time now) {
  if (const uint32_t index = find_link_index(lane_id);
      index < links_.size() && links_[index]->is_suspected() != is_suspected) {
    links_[index]->set_suspected(is_suspected);
    if (is_suspected) {
      unsettle_input(index, now);
    }
  }
}

bool Primary::is_input_stopped(EndpointId peer_id) const {
  const uint32_t index = find_link_index(peer_id);
  return index < links_.size() && context_.link_closures.stops_input(links_[index]->get_end());
}

void Primary::append_barrier(Time now) {
  log_.append_batch({}, {}, {}, retention_.get_edit_floor(), now);
}

void Primary::append_handoff(const proto::ReplicaSet& replica_set, Time now) {
  proto::Handoff handoff;
  *handoff.mutable_replica_set() = replica_set;
  for (const auto& link_port : links_) {
    const Bottleneck bottleneck = link_port->get_sender().find_bottleneck();
    handoff.add_bottlenecks(&bottleneck, sizeof(bottleneck));
    handoff.add_reserve_extension_uses(
        link_port->get_sender().get_reserve().estimate_extension_use());
  }
  if (has_backlog()) {
    for (const auto& link_port : links_) {
      handoff.add_transmitted_ends(link_port->get_sender().find_transmitted_end());
    }
  }
  processor_.get_arrivals().fill_handoff(handoff, now);
  log_.append_handoff(handoff, now);
}

bool Primary::has_backlog() const {
  return std::ranges::any_of(
      links_, [](const auto& link_port) { return link_port->get_sender().has_backlog(); });
}

void Primary::log_peer_changes(Time now) {
  has_peer_change_ = false;
  const bool is_logged = std::ranges::equal(
      links_, log_.get_state().get_links(),
      [&](const auto& link_port, const ReplicaState::Link& link) {
        link_port->follow_fence();
        return link_port->get_admission().accepted_view == link.admission.accepted_view &&
               link_port->get_admission().fence.epoch == link.admission.fence.epoch &&
               (!context_.slice.forwarding.is_movable_attachment(link.end.peer_id) ||
                link_port->get_admission().fence.version == link.admission.fence.version) &&
               (link.is_lane() ||
                context_.slice.forwarding.get_location(link.end.peer_id).generation <=
                    link.end.peer_generation);
      });
  const auto get_version = [](const auto& entry) { return entry.second.version(); };
  if (!is_logged || !std::ranges::equal(find_peer_groups(log_.get_state().get_config()),
                                        log_.get_state().get_metadata().peer_groups, {},
                                        get_version, get_version)) {
    append_checkpoint(build_checkpoint(), now);
  }
}

Time Primary::recover_outputs(Time now) {
  const bool needed_holders = recovery_->needs_holders();
  const Time deadline = recovery_->run(now);
  turn_deadline_ = std::min(turn_deadline_, deadline);
  const bool is_finished = recovery_->is_finished();
  if (is_finished || recovery_->needs_holders() != needed_holders) {
    context_.control_task.wake();
  }
  const bool is_stalled = !is_finished && recovery_->is_stalled();
  if (is_stalled != retention_.has_deferred_holes()) {
    // The literals have passed over the holes, so they start again when one is filled.
    is_stalled ? retention_.defer_holes(recovery_->list_edits(), now) : retention_.reset_pins(now);
    request_turn();
  }
  for (size_t index = 0; is_stalled && index < links_.size(); ++index) {
    retention_.set_deferred_input(index, recovery_->get_needed_input(links_.get_serial(index)));
  }
  if (is_finished) {
    if (recovery_->has_late_outputs()) {
      retention_.clear_literals(now);
    }
    recovery_.reset();
    request_turn();
  }
  return deadline;
}

Time Primary::copy_carried_outputs(Time now) {
  if (carryovers_.back().copy_part(context_.slice.local.record)) {
    carryovers_.pop_back();
  }
  request_turn();
  return now;
}

Time Primary::restore_outputs(Time now) {
  // A recovery would find no source for the holes that a carryover has yet to fill.
  Time deadline = kNever;
  if (!carryovers_.empty()) {
    deadline = copy_carried_outputs(now);
  } else if (recovery_ != nullptr) {
    deadline = recover_outputs(now);
  }
  // A set of one decides alone.
  if (log_.get_state().get_replica_set().members_size() == 1) {
    retention_.commit_literals(log_.get_commit_position());
  }
  const bool was_settled = retention_.is_settled();
  retention_.update_settlement();
  if (retention_.is_settled() != was_settled) {
    request_turn();
    context_.control_task.wake();
  }
  return deadline;
}

void Primary::unsettle_excessive_pins(Time now) {
  if (retention_.unsettle_excessive_pins(now)) {
    context_.control_task.wake();
  }
}

void Primary::redirect_senders() {
  for (const auto& link_port : links_) {
    link_port->get_receiver().hand_off();
  }
}

void Primary::stop_receiving() {
  recovery_.reset();
  // The successor's records add holes to the queues, and those must not be skipped.
  for (const auto& link_port : links_) {
    link_port->get_sender().set_hole_state(HoleState::kOpen);
    link_port->stop_acknowledging();
  }
}

}  // namespace zinnia
