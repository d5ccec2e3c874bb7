#include "node/hosted_vswitch.h"
#include "function/program/program_config.h"
#include "gateway/core/standby_leases.h"

namespace zinnia {
namespace {

// Bounds the memory of a replica whose log has stopped.
constexpr size_t kMaxConfigCount = 8;
// Each step of a handoff or an election changes the status, and packets would wait while it is
// encoded and the control thread is woken. One report follows after about these durations instead.
constexpr Duration kStatusDelay = 3ms;
constexpr Duration kCandidateStatusDelay = 25ms;

// Returns the IDs under which `placement` names this process, ascending.
std::set<ReplicaId> list_replica_ids(const proto::Placement& placement,
                                     const Incarnation& incarnation) {
  std::set<ReplicaId> ids;
  for (const proto::Member* member : list_all_replicas(placement)) {
    if (std::ranges::equal(view_string(member->incarnation()), incarnation)) {
      ids.insert(member->replica_id());
    }
  }
  return ids;
}

std::string encode_status_key(proto::VSwitchStatus status) {
  for (proto::ReplicaStatus& replica : *status.mutable_replicas()) {
    replica.clear_log_position();
    replica.clear_entries_copied();
    replica.clear_bytes_copied();
    replica.clear_copy_age_ns();
  }
  return status.SerializeAsString();
}

}  // namespace

HostedVSwitch::HostedVSwitch(SliceContext& slice, RangeFetches& transfers, EndpointId id,
                             EndpointCounters& counters, StateReclaimer& reclaimer,
                             CopyWorker* copy_worker, proto::SwitchMessage& report)
    : task_(
          slice.local.scheduler, Priority::kForeground, [this](Time now) { return run(now); },
          &slice.account),
      context_{slice, transfers, id, counters, reclaimer, task_, control_task_, copy_worker},
      // At this priority, the packets of a poll leave first.
      control_task_(slice.local.scheduler, Priority::kControl,
                    [this](Time now) {
                      const Time deadline = run_control(now);
                      schedule_status(now);
                      return deadline;
                    }),
      status_task_(slice.local.scheduler, Priority::kBackground,
                   [this](Time now) {
                     report_status(now);
                     return kNever;
                   }),
      report_(report) {}

bool HostedVSwitch::is_named(const proto::Placement& placement, const Incarnation& incarnation) {
  return !placement.deleted() && !placement.current().members().empty() &&
         !list_replica_ids(placement, incarnation).empty();
}

void HostedVSwitch::apply_update(const proto::VSwitchUpdate& update, ConfigPointer config,
                                 Time now) {
  // A controller replica that is behind may send the same version with an earlier outline.
  if (update.placement().version() != desired_.placement.version() ||
      update.placement().outline().slice_generation() >=
          desired_.placement.outline().slice_generation()) {
    if (!std::ranges::equal(
            desired_.placement.port_quarantines(), update.placement().port_quarantines(), {},
            &proto::PortQuarantine::SerializeAsString, &proto::PortQuarantine::SerializeAsString)) {
      port_ledger_owner_ = {};
    }
    desired_.placement = update.placement();
  }
  desired_.drain_fence = std::max(desired_.drain_fence, update.drain_fence());
  const uint64_t known_version = context_.desired_config_version;
  if (config == nullptr && update.config().version() > known_version) {
    config = compile_config(update.config()).value_or(nullptr);
  }
  if (config != nullptr && config->spec.version() > known_version) {
    context_.desired_config_version = config->spec.version();
    for (const auto& replica : replicas_) {
      share_machine_code(*config, *replica->get_log().get_state().get_metadata().config);
    }
    context_.configs.push_back(std::move(config));
  }
  update_replicas(now);
  // A fence must hold before the next message is handled.
  report_status(now);
  task_.wake();
}

void HostedVSwitch::remove_obsolete_configs() {
  const uint64_t logged_version =
      replicas_.empty() ? 0 : replicas_.back()->get_log().get_state().get_config().version();
  std::vector<ConfigPointer>& configs = context_.configs;
  while (configs.size() > kMaxConfigCount ||
         (configs.size() > 1 && configs.front()->spec.version() <= logged_version)) {
    configs.erase(configs.begin());
  }
}

void HostedVSwitch::update_replicas(Time now) {
  const proto::Placement& placement = desired_.placement;
  const std::set<ReplicaId> ids = list_replica_ids(placement, context_.slice.local.incarnation);
  replicas_.erase(
      std::remove_if(replicas_.begin(), replicas_.end(),
                     [&](const auto& replica) { return !ids.contains(replica->get_id()); }),
      replicas_.end());
  const ReplicaId id = *ids.rbegin();
  if (!replicas_.empty() && replicas_.back()->get_id() >= id) {
    return;
  }
  const bool is_learner = find_remote_replica(placement, id) != nullptr ||
                          std::ranges::any_of(placement.learners(), [&](const auto& learner) {
                            return learner.member().replica_id() == id;
                          });
  if (is_learner || (placement.origin() == proto::Placement::ORIGIN_CREATION &&
                     find_member(placement.current().members(), id) != nullptr)) {
    replicas_.push_back(std::make_unique<Replica>(context_, desired_, id, is_learner, now));
  }
}

void HostedVSwitch::count_deletion_drops() {
  for (const auto& replica : replicas_) {
    if (auto* term = replica->get_term()) {
      term->get_primary().count_deletion_drops();
    }
  }
}

void HostedVSwitch::handle_forwarding_change(EndpointId endpoint_id) {
  // The group of a sharded vswitch has the ID of its first shard.
  if (endpoint_id != context_.id ||
      context_.slice.forwarding.get_group(endpoint_id).has_steering()) {
    std::ranges::for_each(replicas_, &Replica::handle_forwarding_change);
    task_.wake();
    control_task_.wake();
  }
}

void HostedVSwitch::handle_link_closure(const proto::LinkClosure& closure, Time now) {
  context_.link_closures.add_closure(closure, now);
  control_task_.wake();
}

void HostedVSwitch::handle_link_message(const LinkMessage& message, Time now) {
  if (PrimaryTerm* term = replicas_.empty() ? nullptr : replicas_.back()->get_term()) [[likely]] {
    term->handle_link_message(message, now);
  } else {
    handle_follower_link_message(message, now);
  }
}

[[gnu::noinline]] void HostedVSwitch::handle_follower_link_message(const LinkMessage& message,
                                                                   Time now) {
  task_.wake();
  if (const auto* segment = std::get_if<Segment>(&message.content)) {
    const Location location = context_.slice.forwarding.get_location(context_.id);
    if (location.view > message.header.to_view &&
        location.address != context_.slice.local.address) {
      relay_segment(message.header, *segment, location, now);
      return;
    }
  }
  if (!replicas_.empty()) {
    replicas_.back()->handle_link_message(message, now);
  }
}

void HostedVSwitch::handle_gateway_message(const proto::GatewayMessage& message, Time now) {
  if (replicas_.empty()) {
    return;
  }
  if (message.has_standby_lease_request()) {
    grant_lease_without_standby(context_.slice, desired_.placement.current(), message);
  } else if (replicas_.back()->get_term() != nullptr) {
    replicas_.back()->get_term()->handle_gateway_message(message, now);
  } else if (message.has_suspicion() && message.suspicion().suspect() == message.origin()) {
    // See Replica::report_isolation().
    check_primary(now);
  }
}

// Each relay raises the message's view, so it cannot loop.
void HostedVSwitch::relay_segment(LinkHeader header, const Segment& segment,
                                  const Location& location, Time now) {
  header.to_view = location.view;
  forward_segment({context_.slice.get_writer(location.address), MessageType::kLinkData,
                   EncodedLinkHeader(header).get_bytes()},
                  segment);
  if (const std::pair redirect(header.origin, now); redirect != last_redirect_) {
    last_redirect_ = redirect;
    context_.slice.send_redirect(header.origin, context_.id);
  }
}

bool HostedVSwitch::handle_replica_message(MessageType type, Bytes body, Address sender, Time now) {
  ByteReader reader(body);
  const ReplicaId id = reader.read_object<ReplicaHeader>().to_replica;
  const auto* replica = std::ranges::find(replicas_, id, &Replica::get_id);
  return !reader.has_failed() &&
         (replica == replicas_.end() || (*replica)->handle_message(type, body, sender, now));
}

bool HostedVSwitch::handle_snapshot_message(MessageType type, Bytes body, Time now) {
  return std::ranges::all_of(replicas_, [&](const auto& replica) {
    return replica->handle_snapshot_message(type, body, now);
  });
}

void HostedVSwitch::check_primary(Time now) {
  for (const auto& replica : replicas_) {
    replica->check_primary(now);
  }
}

bool HostedVSwitch::request_transfer() {
  control_task_.wake();
  return std::ranges::any_of(status_.replicas(), [](const proto::ReplicaStatus& replica) {
    return replica.is_log_term_primary() && !replica.lacks_majority();
  });
}

RangeSource HostedVSwitch::find_outputs(const RangeHeader& request, const LogPrefix& prefix) const {
  // Only the primary can tell a neighbor that its input is lost.
  const PrimaryTerm* term = replicas_.empty() ? nullptr : replicas_.back()->get_term();
  uint64_t wait_hop_count = 0;
  if (prefix == LogPrefix{}) {
    wait_hop_count = term == nullptr ? 1 : term->get_primary().handle_neighbor_request(request);
  }
  // The requester treats the bytes below the answer as missing, so the lowest offset is selected.
  RangeSource selected_source;
  uint64_t selected_begin = UINT64_MAX;
  for (const auto& replica : replicas_) {
    // A primary that asks for its predecessor's outputs may have that predecessor on its own
    // switch.
    if (prefix == LogPrefix{} || replica->get_term() == nullptr) {
      RangeSource source = replica->get_log().find_outputs(request.stream, prefix);
      const ByteRange range = source.find_range(request.range);
      if (!range.is_empty() && range.begin < selected_begin) {
        selected_source = std::move(source);
        selected_begin = range.begin;
      }
    }
  }
  selected_source.wait_hop_count = wait_hop_count;
  return selected_source;
}

// Charges the slice for the log that a replica writes or applies.
Time HostedVSwitch::run(Time now) {
  Time deadline = kNever;
  for (const auto& replica : replicas_) {
    const uint64_t position = replica->get_log().get_position();
    deadline = std::min(deadline, replica->run(now));
    context_.slice.account.add_cost(0, replica->get_log().get_position() - position);
  }
  return deadline;
}

Time HostedVSwitch::run_control(Time now) {
  remove_obsolete_configs();
  // A primary expires its own closures, and its successor gets the stops from the log.
  const bool is_primary = !replicas_.empty() && replicas_.back()->get_term() != nullptr;
  Time deadline = is_primary ? kNever : context_.link_closures.expire_closures({}, 0, now);
  for (const auto& replica : replicas_) {
    deadline = std::min(deadline, replica->run_control(now));
  }
  if (!replicas_.empty()) {
    move_meter_.update_meter(desired_.placement, *replicas_.back(), context_.counters, report_);
    deadline = std::min(deadline, update_port_ledger(now));
  }
  update_account();
  return deadline;
}

// Only a primary has turns. The configuration is in the log, so a successor needs no controller.
void HostedVSwitch::update_account() const {
  SliceAccount& account = context_.slice.account;
  uint64_t packets_per_s = 0;
  if (const Replica* replica = get_replica();
      replica != nullptr && replica->get_term() != nullptr) {
    for (const proto::Port& port : replica->get_log().get_state().get_config().ports()) {
      packets_per_s += port.commitment().packets_per_s();
      account.set_weight(port.commitment().weight());
    }
  }
  account.set_committed_rate(context_.id, packets_per_s);
}

Time HostedVSwitch::update_port_ledger(Time now) {
  Replica& replica = *replicas_.back();
  PrimaryTerm* term = replica.get_term();
  const std::pair owner(replica.get_id(), term != nullptr ? replica.get_log().get_view() : View{});
  if (std::exchange(port_ledger_owner_, owner) == owner) {
    return kNever;
  }
  replica.get_pipeline().set_port_ledger(
      {desired_.placement.port_quarantines(), [this] { control_task_.wake(); }});
  if (term == nullptr) {
    return kNever;
  }
  // The functions' timers are due now.
  term->get_primary().request_turn();
  return replica.run_control(now);
}

void HostedVSwitch::schedule_status(Time now) {
  unreported_since_ = std::min(unreported_since_, now);
  has_campaigned_ |=
      std::ranges::count(replicas_, proto::ReplicaStatus::ROLE_CANDIDATE, &Replica::get_role) > 0;
  status_task_.set_deadline(unreported_since_ +
                            (has_campaigned_ ? kCandidateStatusDelay : kStatusDelay));
}

void HostedVSwitch::report_status(Time now) {
  // The roles must match the logs.
  control_task_.set_deadline(run_control(now));
  unreported_since_ = kNever;
  has_campaigned_ = false;
  status_.Clear();
  status_.set_vswitch_id(context_.id);
  status_.set_slice_id(context_.slice.cipher.get_slice_id());
  status_.set_placement_version(desired_.placement.version());
  status_.set_slice_generation(desired_.placement.outline().slice_generation());
  status_.set_awaited_drain_fence(context_.link_closures.get_awaited_fence());
  status_.set_keys_version(context_.slice.cipher.get_keys_version());
  for (const auto& replica : replicas_) {
    *status_.add_replicas() = replica->build_status();
    if (replica->get_term() != nullptr) {
      replica->get_pipeline().add_port_claims(*status_.mutable_port_claims());
    }
  }
  if (std::string key = encode_status_key(status_); key != status_key_) {
    status_key_ = std::move(key);
    *report_.add_vswitches() = status_;
  }
}

uint64_t HostedVSwitch::get_config_bytes() const {
  const Replica* replica = get_replica();
  return replica == nullptr ? 0
                            : replica->get_log().get_state().get_metadata().config->memory_bytes;
}

void HostedVSwitch::add_statistics(proto::EndpointStatistics& statistics) const {
  const Replica* replica = get_replica();
  if (replica == nullptr || replica->get_role() == proto::ReplicaStatus::ROLE_RETIRED) {
    return;
  }
  const ReplicaState& state = replica->get_log().get_state();
  statistics.set_entry_count(state.get_store().get_flow_count());
  statistics.set_state_bytes(state.get_store().get_memory_bytes() + get_config_bytes());
  statistics.set_entries_copied(replica->get_snapshots().get_copied_entry_count());
  // The remote replica is not the newest one if a move has added a learner or a backup.
  for (const auto& other : replicas_) {
    if (other->get_role() == proto::ReplicaStatus::ROLE_FOLLOWER) {
      statistics.set_copy_age_ns(
          std::max<uint64_t>(statistics.copy_age_ns(), other->get_copy_age().count()));
    }
  }
  state.get_pipeline().read_statistics(*statistics.mutable_functions());
  if (const PrimaryTerm* term = replica->get_term()) {
    statistics.set_replication_lag_bytes(term->get_shipper().get_backup_lag());
    term->get_traffic().add_statistics(statistics);
  }
}

}  // namespace zinnia
