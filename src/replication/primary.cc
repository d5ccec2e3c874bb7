#include "replication/primary.h"

namespace zinnia {
namespace {

constexpr size_t kTypicalRecordSize = 192;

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

}  // namespace

Primary::Primary(const VSwitchContext& context, ReplicaLog& log)
    : context_(context),
      log_(log),
      retention_(log, ports_),
      processor_(context, log, ports_, retention_),
      release_task_(context.slice.local.scheduler, Priority::kRelease, [this](Time now) {
        transmit_ports(now);
        return kNever;
      }) {}

void Primary::start_term(const proto::ReplicaSet& replica_set, uint32_t generation,
                         std::vector<Address> holders, Time now) {
  view_ = {replica_set.epoch(), replica_set.term()};
  const bool was_primary = !ports_.empty();
  const proto::Handoff* handoff = log_.get_final_handoff();
  const Time inherited_arrival = processor_.get_arrivals().find_inherited_arrival(now);
  if (!was_primary && log_.get_state().get_links().size() > 2) {
    redelivery_.load_recipes();
  }
  if (log_.get_undecided_handoff() != nullptr) {
    log_.resume_handoff(view_);
    update_ports(now);
    stage_record();
    return;
  }
  proto::Checkpoint checkpoint = build_checkpoint();
  *checkpoint.mutable_replica_set() = replica_set;
  checkpoint.set_generation(generation);
  append_checkpoint(std::move(checkpoint), now);
  processor_.get_arrivals().start_term(inherited_arrival, handoff != nullptr && !was_primary, now);
  // Its ports know what they have transmitted, and its search for outputs continues.
  if (was_primary) {
    return;
  }

  // Outputs in flight are normally freed within two hops, and then nothing need be fetched.
  Duration delay{};
  for (size_t port = 0; port < ports_.size(); ++port) {
    LinkSender& sender = ports_[port]->get_sender();
    sender.set_hole_state(HoleState::kOpen);
    if (handoff != nullptr && std::cmp_less(port, handoff->bottlenecks_size())) {
      sender.inherit_bottleneck(
          ByteReader(view_string(handoff->bottlenecks(static_cast<int>(port))))
              .read_object<Bottleneck>());
    }
    if (handoff != nullptr && std::cmp_less(port, handoff->reserve_extension_uses_size())) {
      sender.get_reserve().inherit_extension_use(
          handoff->reserve_extension_uses(static_cast<int>(port)));
    }
    if (handoff != nullptr && std::cmp_less(port, handoff->transmitted_ends_size())) {
      sender.assume_in_flight(handoff->transmitted_ends(static_cast<int>(port)));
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
  recovery_ = std::make_unique<OutputRecovery>(
      context_, log_, ports_, redelivery_, std::move(holders), now + delay, now + rebuild_delay);
}

proto::Checkpoint Primary::build_checkpoint() const {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  proto::Checkpoint checkpoint;
  *checkpoint.mutable_replica_set() = metadata.replica_set;
  checkpoint.set_generation(metadata.generation);
  checkpoint.set_last_link_serial(metadata.last_link_serial);
  checkpoint.set_refused_epoch(metadata.refused_epoch);
  return checkpoint;
}

void Primary::append_checkpoint(proto::Checkpoint checkpoint, Time now,
                                const proto::VSwitchConfig* config, const LinkReset& reset) {
  const ReplicaState& state = log_.get_state();
  const View logged_view = state.get_metadata().confirmation_view;
  const View confirmation_view = logged_view.epoch != 0 ? logged_view : view_;
  checkpoint.set_confirmation_epoch(confirmation_view.epoch);
  checkpoint.set_confirmation_term(confirmation_view.term);
  checkpoint.set_feature_level(context_.slice.local.outbox.get_feature_level());
  const ForwardingTable& forwarding = context_.slice.forwarding;
  for (const auto& port : (config != nullptr ? *config : state.get_config()).ports()) {
    const uint32_t peer_generation = port.peer_id() == reset.peer_id
                                         ? reset.peer_generation
                                         : forwarding.get_location(port.peer_id()).generation;
    ReplicaState::Link link;
    for (size_t index = 0; index < state.get_links().size(); ++index) {
      if (state.get_links()[index].end.link_id == port.link_id()) {
        link = state.get_links()[index];
        link.admission = index < ports_.size() ? ports_[index]->get_admission() : link.admission;
      }
    }
    if (link.end.generation != checkpoint.generation() || link.serial == 0 ||
        link.end.is_reset_by(peer_generation)) {
      checkpoint.set_last_link_serial(checkpoint.last_link_serial() + 1);
      link = {checkpoint.last_link_serial(), link.end, link.admission};
      link.cursors.output = port.peer_id() == reset.peer_id ? reset.output_size : 0;
    }
    link.end.peer_generation = std::max(link.end.peer_generation, peer_generation);
    link.admission.follow_fence(forwarding, port.peer_id());
    write_link(link, *checkpoint.add_links());
  }
  const bool has_new_gateway = !std::ranges::equal(
      ports_, state.get_links(), [](const auto& port, const ReplicaState::Link& link) {
        return !port->is_peer_gateway() ||
               port->get_admission().accepted_view.epoch == link.admission.accepted_view.epoch;
      });
  if (log_.append_checkpoint(std::move(checkpoint), now)) {
    update_ports(now);
    if (has_new_gateway) {
      retention_.handle_input_loss(now);
    }
    stage_record();
    input_deadline_ = Time::min();
  }
}

void Primary::update_ports(Time now) {
  LinkPorts former_ports = std::exchange(ports_, {});
  const std::vector<uint32_t> former_serials = std::exchange(serials_, {});
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    LinkEnd end = link.end;
    end.view = view_;
    end.is_replicated = true;
    const auto former = std::ranges::find(former_serials, link.serial);
    serials_.push_back(link.serial);
    LinkPort& port = *ports_.emplace_back(
        former != former_serials.end()
            ? std::move(former_ports[former - former_serials.begin()])
            : std::make_unique<LinkPort>(context_.slice, context_.counters, end, link.admission,
                                         link.cursors.input, link.outputs));
    port.set_end(end);
    port.set_limits(log_.get_state().get_config().limits());
    port.follow_fence();
  }
  bool has_removed_port = false;
  for (const auto& removed : former_ports) {
    if (removed != nullptr) {
      has_removed_port = true;
      removed->get_sender().count_reset_drops();
    }
  }
  if (serials_ != former_serials) {
    retention_.reset_ports(now);
  }
  redelivery_.hold_inputs();
  if (has_removed_port) {
    retention_.handle_input_loss(now);
  }
}

void Primary::apply_config(const CompiledConfig& config, Time now) {
  proto::Checkpoint checkpoint = build_checkpoint();
  checkpoint.set_config(config.serialized_spec);
  append_checkpoint(std::move(checkpoint), now, &config.spec);
}

void Primary::start_learner_log(Time now) {
  apply_config(*log_.get_state().get_metadata().config, now);
  retention_.forget_literals(now);
  redelivery_.restart_logging();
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

size_t Primary::find_port_index(EndpointId peer_id) const {
  return std::ranges::find(ports_, peer_id,
                           [](const auto& port) { return port->get_end().peer_id; }) -
         ports_.begin();
}

void Primary::reset_link(EndpointId peer_id, uint32_t peer_generation, Time now,
                         std::optional<uint64_t> delivered_end) {
  const size_t port = find_port_index(peer_id);
  OutputCarryover carryover(log_.get_state().get_links()[port].outputs,
                            ports_[port]->get_sender().withdraw_packets(delivered_end));
  append_checkpoint(build_checkpoint(), now, nullptr,
                    {peer_id, peer_generation, carryover.get_size()});
  if (carryover.get_size() != 0) {
    ports_[port]->get_sender().mark_untransmitted();
    carryover.set_destination(log_.get_state().get_links()[port].outputs);
    carryovers_.push_back(std::move(carryover));
  }
}

void Primary::log_peer_view(EndpointId peer_id, Time now) {
  for (const auto& port : ports_) {
    if (port->get_end().peer_id == peer_id) {
      port->accept_view(context_.slice.forwarding.get_location(peer_id).view);
    }
  }
  log_peer_changes(now);
}

void Primary::set_link_suspended(EndpointId peer_id, bool is_suspended) {
  for (const auto& port : ports_) {
    if (port->get_end().peer_id == peer_id && port->get_sender().set_suspended(is_suspended)) {
      context_.task.wake();
    }
  }
}

void Primary::append_barrier(Time now) {
  log_.append_batch({}, {}, {}, retention_.get_recipe_floor(), now);
}

void Primary::append_handoff(const proto::ReplicaSet& replica_set, Time now) {
  proto::Handoff handoff;
  *handoff.mutable_replica_set() = replica_set;
  for (const auto& port : ports_) {
    const Bottleneck bottleneck = port->get_sender().find_bottleneck();
    handoff.add_bottlenecks(&bottleneck, sizeof(bottleneck));
    handoff.add_reserve_extension_uses(port->get_sender().get_reserve().estimate_extension_use());
  }
  if (has_backlog()) {
    for (const auto& port : ports_) {
      handoff.add_transmitted_ends(port->get_sender().find_transmitted_end());
    }
  }
  processor_.get_arrivals().fill_handoff(handoff, now);
  log_.append_handoff(handoff, now);
}

bool Primary::has_backlog() const {
  return std::ranges::any_of(ports_,
                             [](const auto& port) { return port->get_sender().has_backlog(); });
}

void Primary::stage_record() {
  for (const auto& port : ports_) {
    port->stage_cursors(log_.get_position());
  }
  retention_.stage_literals();
}

void Primary::handle_message(const LinkMessage& message, Time now) {
  if (!std::holds_alternative<Ack>(message.content) || !retention_.is_settled()) {
    input_deadline_ = Time::min();
  }
  for (const auto& port : ports_) {
    if (port->get_end().link_id == message.header.link_id) {
      has_peer_change_ |= message.header.from_view > port->get_admission().accepted_view;
      port->handle_message(message, now);
      if (message.header.origin_machine_id == context_.slice.local.machine_id &&
          port->get_receiver().unprotect_former_input()) {
        retention_.handle_input_loss(now);
      }
    }
  }
}

void Primary::log_peer_changes(Time now) {
  has_peer_change_ = false;
  const bool is_logged = std::ranges::equal(
      ports_, log_.get_state().get_links(), [&](const auto& port, const ReplicaState::Link& link) {
        port->follow_fence();
        return port->get_admission().accepted_view == link.admission.accepted_view &&
               port->get_admission().fence.epoch == link.admission.fence.epoch &&
               (!context_.slice.forwarding.is_movable_attachment(link.end.peer_id) ||
                port->get_admission().fence.version == link.admission.fence.version) &&
               context_.slice.forwarding.get_location(link.end.peer_id).generation <=
                   link.end.peer_generation;
      });
  if (!is_logged) {
    append_checkpoint(build_checkpoint(), now);
  }
}

void Primary::process_input(Time now) {
  if (!redelivery_.is_empty() && redelivery_.append_record(now)) {
    stage_record();
    return;
  }
  // The ends of these queues keep moving, so no WorkingSet has them.
  log_.get_bytes().prefetch_tail(kTypicalRecordSize);
  for (size_t port = 0; ports_.size() == 2 && port < 2; ++port) {
    ports_[port]->get_sender().get_queue().get_bytes().prefetch_tail(
        ports_[1 - port]->get_receiver().count_unread_bytes());
  }
  const uint64_t position = log_.get_position();
  input_deadline_ = processor_.process_turn(now);
  if (log_.get_position() != position) {
    stage_record();
  }
}

void Primary::commit(uint64_t log_position) {
  for (const auto& port : ports_) {
    port->commit(log_position);
    port->get_sender().prefetch_unsent_bytes();
  }
  retention_.commit(log_position);
  // A switch with many slices sends once per poll anyway.
  if (!context_.slice.local.activity.is_shared()) {
    release_task_.wake();
  }
}

Time Primary::transmit_ports(Time now) {
  Time deadline = kNever;
  for (const auto& port : ports_) {
    deadline =
        std::min(deadline, is_receiving_ ? port->transmit(now) : port->transmit_outputs(now));
    if (port->get_sender().take_stall_change()) {
      context_.control_task.wake();
    }
  }
  return deadline;
}

Time Primary::recover_outputs(Time now) {
  const bool needed_holders = recovery_->needs_holders();
  const Time deadline = recovery_->run(now);
  input_deadline_ = std::min(input_deadline_, deadline);
  const bool is_finished = recovery_->is_finished();
  if (is_finished || recovery_->needs_holders() != needed_holders) {
    context_.control_task.wake();
  }
  const bool is_stalled = !is_finished && recovery_->is_stalled();
  if (is_stalled != retention_.has_deferred_holes()) {
    // The literals have passed over the holes, so they start again when one is filled.
    is_stalled ? retention_.defer_holes(recovery_->list_recipes(), now)
               : retention_.reset_ports(now);
    input_deadline_ = Time::min();
  }
  for (size_t port = 0; is_stalled && port < ports_.size(); ++port) {
    retention_.set_deferred_input(port, recovery_->get_needed_input(serials_[port]));
  }
  if (is_finished) {
    if (recovery_->has_late_outputs()) {
      retention_.forget_literals(now);
    }
    recovery_.reset();
    input_deadline_ = Time::min();
  }
  return deadline;
}

Time Primary::copy_carried_outputs(Time now) {
  if (carryovers_.back().copy_part(context_.slice.local.record)) {
    carryovers_.pop_back();
  }
  input_deadline_ = Time::min();
  return now;
}

Time Primary::transmit(Time now) {
  if (!is_receiving_) {
    return transmit_ports(now);
  }
  // A recovery would find no source for the holes that a carryover has yet to fill.
  Time deadline = kNever;
  if (!carryovers_.empty()) {
    deadline = copy_carried_outputs(now);
  } else if (recovery_ != nullptr) {
    deadline = recover_outputs(now);
  }
  if (!redelivery_.is_empty()) {
    deadline = std::min(deadline, redelivery_.run(now));
    input_deadline_ = std::min(input_deadline_, deadline);
  }
  // A set of one decides alone. Nothing in it is on two machines, so its neighbors hear nothing.
  const bool is_alone = log_.get_state().get_replica_set().members_size() == 1;
  if (is_alone) {
    retention_.commit(log_.get_commit_position());
  }
  const bool was_settled = retention_.is_settled();
  retention_.release_pins(now);
  if (retention_.is_settled() != was_settled) {
    input_deadline_ = Time::min();
    context_.control_task.wake();
  }
  return is_alone ? deadline : std::min(deadline, transmit_ports(now));
}

void Primary::redirect_senders() {
  for (const auto& port : ports_) {
    port->get_receiver().hand_off();
  }
}

void Primary::stop_receiving() {
  is_receiving_ = false;
  recovery_.reset();
  // The successor's records add holes to the queues, and those must not be skipped.
  for (const auto& port : ports_) {
    port->get_sender().set_hole_state(HoleState::kOpen);
  }
}

void Primary::list_hot_members(WorkingSet& set) const {
  set.add_members(*this, retention_);
  processor_.list_hot_members(set);
  set.add_members(input_deadline_, carryovers_);
  for (const auto& port : ports_) {
    set.add_owned(port);
  }
  retention_.list_hot_memory(set);
}

void Primary::list_input_memory(WorkingSet& set) const {
  log_.get_state().list_hot_memory(set);
  log_.get_state().get_pipeline().list_hot_memory(set);
}

}  // namespace zinnia
