#include "node/hosted_vswitch.h"

namespace zinnia {
namespace {

using Members = google::protobuf::RepeatedPtrField<proto::Member>;

const proto::Member* find_member(const Members& members, const Incarnation& incarnation) {
  const auto member = std::ranges::find_if(members, [&](const proto::Member& candidate) {
    return std::ranges::equal(view_string(candidate.incarnation()), incarnation);
  });
  return member == members.end() ? nullptr : &*member;
}

// Returns this process's entry in the current or the pending set.
const proto::Member* find_replica(const proto::Placement& placement,
                                  const Incarnation& incarnation) {
  const proto::Member* member = find_member(placement.current().members(), incarnation);
  return member != nullptr ? member : find_member(placement.pending().members(), incarnation);
}

}  // namespace

HostedVSwitch::HostedVSwitch(SliceContext& slice, EndpointId id, EndpointCounters& counters,
                             StateReclaimer& reclaimer, proto::SwitchMessage& report)
    : task_(
          slice.local.scheduler, Priority::kForeground, [this](Time now) { return run(now); },
          &slice.tasks),
      context_{slice, id, counters, reclaimer, task_},
      report_(report) {}

bool HostedVSwitch::is_named(const proto::Placement& placement, const Incarnation& incarnation) {
  return !placement.deleted() && (find_replica(placement, incarnation) != nullptr ||
                                  find_member(placement.retiring(), incarnation) != nullptr);
}

void HostedVSwitch::apply_update(const proto::VSwitchUpdate& update, Time now) {
  const proto::Placement& placement = update.placement();
  is_report_due_ |= placement.version() > desired_.placement.version();
  desired_.placement = placement;
  if (update.config().version() > desired_.config.version()) {
    desired_.config = update.config();
    for (const auto& retired : retired_) {
      retired->apply_config(desired_.config);
    }
  }
  if (!placement.current().members().empty()) {
    context_.slice.forwarding.update_location(context_.id,
                                              {placement.current().epoch(), placement.generation(),
                                               Address{placement.current().members(0).address()}});
  }
  update_replica(now);
  task_.wake();
}

void HostedVSwitch::update_replica(Time now) {
  const proto::Placement& placement = desired_.placement;
  const proto::Member* member = find_replica(placement, context_.slice.local.incarnation);
  if (replica_ != nullptr) {
    // A deposed primary retires here, before its replica is freed.
    replica_->apply_desired_state(now);
    if (member != nullptr && member->replica_id() == replica_->get_id()) {
      return;
    }
    replica_.reset();
  }
  if (member == nullptr) {
    return;
  }
  const bool is_learner = std::ranges::any_of(placement.learners(), [&](const auto& learner) {
    return learner.member().replica_id() == member->replica_id();
  });
  const bool is_initial_member =
      placement.origin() == proto::Placement::ORIGIN_CREATION &&
      find_member(placement.current().members(), context_.slice.local.incarnation) != nullptr;
  if (is_learner || is_initial_member) {
    replica_ = std::make_unique<Replica>(context_, desired_, retired_, member->replica_id(),
                                         is_learner, now);
    replica_->apply_desired_state(now);
  }
}

void HostedVSwitch::handle_forwarding_change(EndpointId endpoint_id) {
  const bool is_sender = !retired_.empty() || (replica_ && replica_->get_primary() != nullptr);
  if (is_sender &&
      (endpoint_id == context_.id ||
       std::ranges::count(desired_.config.ports(), endpoint_id, &proto::Port::peer_id) > 0)) {
    is_report_due_ = true;
    task_.wake();
  }
}

void HostedVSwitch::handle_successor(Epoch epoch) {
  if (replica_ != nullptr) {
    replica_->handle_successor(epoch);
    task_.wake();
  }
}

void HostedVSwitch::handle_link_message(const LinkMessage& message, Time now) {
  task_.wake();
  const LinkHeader& header = message.header;
  const Primary* primary = replica_ != nullptr ? replica_->get_primary() : nullptr;
  if (message.type == MessageType::kLinkAck) {
    for (const auto& retired : retired_) {
      if (header.to_epoch <= retired->get_epoch()) {
        retired->handle_ack(message, now);
        return;
      }
    }
    if (primary != nullptr && header.to_epoch >= primary->get_first_epoch()) {
      replica_->handle_link_message(message, now);
    }
    return;
  }
  const Location location = context_.slice.forwarding.get_location(context_.id);
  if (primary == nullptr && location.epoch > header.to_epoch &&
      location.address != context_.slice.local.address) {
    relay_link_message(message, location, now);
  } else if (replica_ != nullptr) {
    replica_->handle_link_message(message, now);
  }
}

// Each relay raises the message's epoch, so it cannot loop.
void HostedVSwitch::relay_link_message(const LinkMessage& message, const Location& location,
                                       Time now) {
  LinkHeader header = message.header;
  header.to_epoch = location.epoch;
  forward_link_message(context_.slice.get_writer(location.address), header, message);
  if (const std::pair redirect(header.origin, now); redirect != last_redirect_) {
    last_redirect_ = redirect;
    context_.slice.send_redirect(header.origin, context_.id);
  }
}

bool HostedVSwitch::handle_replication_message(MessageType type, Bytes body, Address sender,
                                               Time now) {
  switch (type) {
    case MessageType::kLogData:
      task_.wake();
      return replica_ == nullptr || replica_->handle_log_data(body, sender, now);
    case MessageType::kLogAck:
      task_.wake();
      return replica_ == nullptr || replica_->handle_log_ack(body, now);
    case MessageType::kSealNotice:
      task_.wake();
      return replica_ == nullptr || replica_->handle_seal_notice(body, now);
    case MessageType::kCommitQuery:
    case MessageType::kCommitReply:
      return handle_commit_message(type, body, sender);
    default:
      return replica_ == nullptr || replica_->handle_snapshot_message(type, body, now);
  }
}

bool HostedVSwitch::handle_commit_message(MessageType type, Bytes body, Address sender) {
  ByteReader reader(body);
  const auto notice = reader.read_object<CommitNotice>();
  if (reader.has_failed()) {
    return false;
  }
  if (type == MessageType::kCommitReply) {
    for (const auto& retired : retired_) {
      retired->handle_commit_reply(notice);
    }
    task_.wake();
  } else if (const auto reply = replica_ ? replica_->answer_commit_query(notice) : std::nullopt) {
    context_.slice.get_writer(sender).send_message(MessageType::kCommitReply, view_object(*reply));
  } else {
    context_.slice.send_redirect(sender, context_.id);
  }
  return true;
}

// Charges the slice for the packets that the replica processes and the log that it writes or
// applies.
Time HostedVSwitch::run_replica(Time now) {
  const EndpointCounters& counters = context_.counters;
  const uint64_t packet_count = counters.packets_in;
  const uint64_t byte_count = counters.bytes_in + replica_->get_state().get_position();
  const Time deadline = replica_->run(now);
  context_.slice.local.activity.add_packets(counters.packets_in - packet_count);
  context_.slice.tasks.add_cost(
      counters.packets_in - packet_count,
      counters.bytes_in + replica_->get_state().get_position() - byte_count);
  return deadline;
}

Time HostedVSwitch::run(Time now) {
  Time deadline = replica_ != nullptr ? run_replica(now) : kNever;
  for (const auto& retired : retired_) {
    deadline = std::min(deadline, retired->transmit(now));
  }
  if (std::erase_if(retired_, [](const auto& retired) {
        return retired->has_successor() && !retired->holds_outputs();
      }) > 0) {
    deadline = now;
  }
  const StatusSummary summary = summarize_status();
  const uint64_t keys_version = context_.slice.cipher.get_keys_version();
  if (is_report_due_ || summary != reported_summary_ || keys_version != reported_keys_version_) {
    is_report_due_ = false;
    reported_summary_ = summary;
    reported_keys_version_ = keys_version;
    *report_.add_vswitches() = build_status();
    update_watches();
  }
  return deadline;
}

// A recovery deposes a primary on the evidence of its sealed backups.
std::vector<const proto::Member*> HostedVSwitch::list_probed_primaries() const {
  std::vector<const proto::Member*> primaries;
  if (replica_ != nullptr && replica_->is_sealed()) {
    for (const auto* set : {&desired_.placement.current(), &desired_.placement.pending()}) {
      if (!set->members().empty()) {
        primaries.push_back(&set->members(0));
      }
    }
  }
  return primaries;
}

HostedVSwitch::StatusSummary HostedVSwitch::summarize_status() const {
  StatusSummary summary;
  summary.holds_outputs = std::ranges::any_of(retired_, &RetiredPrimary::holds_outputs);
  if (replica_ != nullptr) {
    summary.role = replica_->get_role();
    summary.log_epoch = replica_->get_state().get_epoch();
    summary.sealed_epoch = replica_->get_sealed_epoch();
    summary.voted_epoch = replica_->get_voted_epoch();
    summary.config_version = replica_->get_state().get_config().version();
    summary.lagging_count = replica_->get_lagging_ids().size();
    summary.has_committed = replica_->has_committed();
  }
  for (const proto::Member* primary : list_probed_primaries()) {
    if (context_.slice.local.monitor.get_state(Address{primary->address()}) ==
        PathState::kUnreachable) {
      summary.unresponsive_ids.push_back(primary->replica_id());
    }
  }
  return summary;
}

proto::VSwitchStatus HostedVSwitch::build_status() const {
  const StatusSummary summary = summarize_status();
  proto::VSwitchStatus status;
  status.set_vswitch_id(context_.id);
  status.set_slice_id(context_.slice.cipher.get_slice_id());
  status.set_placement_version(desired_.placement.version());
  status.set_keys_version(context_.slice.cipher.get_keys_version());
  status.set_role(summary.role);
  status.set_log_epoch(summary.log_epoch);
  status.set_sealed_epoch(summary.sealed_epoch);
  status.set_voted_epoch(summary.voted_epoch);
  status.set_config_version(summary.config_version);
  status.set_committed(summary.has_committed);
  status.set_holds_outputs(summary.holds_outputs);
  status.set_probes_primaries(true);
  status.mutable_unresponsive_replica_ids()->Add(summary.unresponsive_ids.begin(),
                                                 summary.unresponsive_ids.end());
  if (summary.role == proto::VSwitchStatus::ROLE_PRIMARY || summary.holds_outputs) {
    for (const proto::Port& port : desired_.config.ports()) {
      (*status.mutable_neighbor_epochs())[port.peer_id()] =
          context_.slice.forwarding.get_location(port.peer_id()).epoch;
    }
  }
  if (replica_ != nullptr) {
    status.set_replica_id(replica_->get_id());
    status.set_log_position(replica_->get_state().get_position());
    status.set_log_epoch_position(replica_->get_state().get_epoch_position());
    status.set_handoff_pause_ns(replica_->get_handoff_pause().count());
    status.set_log_epoch_start(replica_->get_state().find_epoch_end(summary.log_epoch - 1));
    status.set_refused_epoch(replica_->get_refused_epoch());
    status.set_entries_copied(replica_->get_snapshots().get_copied_entry_count());
    status.set_bytes_copied(replica_->get_snapshots().get_copied_byte_count());
    status.mutable_lagging_replica_ids()->Add(replica_->get_lagging_ids().begin(),
                                              replica_->get_lagging_ids().end());
  }
  return status;
}

void HostedVSwitch::add_statistics(proto::EndpointStatistics& statistics) const {
  if (replica_ == nullptr) {
    return;
  }
  const ReplicaState& state = replica_->get_state();
  statistics.set_entry_count(state.get_store().get_flow_count());
  statistics.set_state_bytes(state.get_store().get_memory_bytes());
  statistics.set_entries_copied(replica_->get_snapshots().get_copied_entry_count());
  state.get_pipeline().read_statistics(*statistics.mutable_functions());
  if (const LogShipper* shipper = replica_->get_shipper()) {
    statistics.set_replication_lag_bytes(shipper->get_backup_lag());
  }
}

// A backup watches its primary and the target of a move. A primary watches everyone that it sends
// to, and so does the target, which thereby has their keys and round-trip times before the handoff.
void HostedVSwitch::update_watches() {
  const std::vector<PeerMonitor::Watch> former_watches = std::exchange(watches_, {});
  if (replica_ == nullptr) {
    return;
  }
  const proto::Placement& placement = desired_.placement;
  const proto::ReplicaSet& logged = replica_->get_state().get_replica_set();
  const Members& current =
      (logged.epoch() > placement.current().epoch() ? logged : placement.current()).members();
  const Members& pending = placement.pending().members();
  const auto watch_address = [&](uint64_t address) {
    if (address != 0) {
      watches_.push_back(context_.slice.watch_peer(Address{address}));
    }
  };
  const bool is_primary = replica_->get_primary() != nullptr;
  const bool is_target = !pending.empty() && pending[0].replica_id() == replica_->get_id();
  for (int index = 0; index < current.size() && (index == 0 || is_primary); ++index) {
    watch_address(current[index].address());
  }
  for (const proto::Member& member : pending) {
    watch_address(is_primary || is_target || &member == &pending[0] ? member.address() : 0);
  }
  for (const proto::Member* primary : list_probed_primaries()) {
    watches_.push_back(context_.slice.watch_peer(Address{primary->address()}, &task_));
  }
  for (const proto::Port& port : desired_.config.ports()) {
    watch_address(is_primary || is_target
                      ? context_.slice.forwarding.get_location(port.peer_id()).address.value
                      : 0);
  }
}

void HostedVSwitch::list_hot_memory(WorkingSet& set) const {
  set.add_range(&context_.counters, offsetof(EndpointCounters, drops));
  set.add_owned(replica_);
}

}  // namespace zinnia
