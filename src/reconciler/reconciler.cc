#include "reconciler/reconciler.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/refusals.h"
#include "reconciler/attachments/lane_views.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/contracts/capacity_views.h"
#include "reconciler/distributor.h"
#include "reconciler/fleet/detours.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/operations/switch_stop.h"
#include "reconciler/requests/request_queue.h"
#include "reconciler/requests/site_views.h"
#include "reconciler/requests/views.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/scheduler.h"
#include "reconciler/state/connection_exchange.h"
#include "reconciler/state/record_format.h"
#include "reconciler/state/record_scan.h"
#include "reconciler/state/settings.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/state/turn_budget.h"
#include "reconciler/switches/old_store_upgrade.h"
#include "reconciler/switches/registration.h"
#include "reconciler/switches/relay_distributor.h"
#include "reconciler/switches/site_prober.h"
#include "reconciler/switches/upgrade.h"
#include "reconciler/updates/key_rotation.h"
#include "reconciler/updates/orphaned_drains.h"
#include "reconciler/updates/tenant_policy.h"

namespace zinnia {

using namespace reconciler;

namespace {

// The longest interval between polls, which bounds the part of a pause that goes undetected.
constexpr Duration kMaxPollInterval = 100ms;
// A call this much later than the deadline means that the process was paused.
constexpr Duration kPauseThreshold = 200ms;
// After a pause, the time for reading the reports and events that queued up, before any decision.
constexpr Duration kResumeDelay = 100ms;

// The switch connects again, with a new Hello.
constexpr std::string_view kOutdatedHelloRefusal =
    "the store has lost placements that the switch received after its Hello";

// Calls `add_record(view, record)` for the newest `limit` records of one kind and the unfinished
// ones, or all if it is zero, oldest first. IDs are ordered within one replica only.
template <typename View, typename Record, typename AddRecord>
ViewBuilder<View> scan_by_creation(
    const StoreCache& store, std::string_view prefix,
    const Record& (proto::StoreRecord::*get_body)() const, size_t limit, AddRecord add_record,
    const std::type_identity_t<std::function<bool(const Record&)>>& is_selected = {}) {
  return [=, &store, scan = RecordScan(prefix), view = View(),
          records = std::map<std::pair<double, uint64_t>, RecordPointer>()]() mutable {
    const TurnBudget budget(store);
    const bool has_all_records =
        scan.visit_records(store, budget, [&](const RecordPointer& record) {
          const Record& body = (*record.*get_body)();
          if (!is_selected || is_selected(body)) {
            records[{body.created_at_s(), body.view().id()}] = record;
          }
        });
    for (; has_all_records && !records.empty() && !budget.is_exhausted();
         records.erase(records.begin())) {
      const Record& body = (*records.begin()->second.*get_body)();
      if (limit == 0 || records.size() <= limit || !is_finished(body)) {
        add_record(view, body);
      }
    }
    return has_all_records && records.empty() ? std::optional(std::move(view)) : std::nullopt;
  };
}

// Appends the changes of `store` to `changes`. Sets `error` if a record cannot be parsed.
void apply_events(std::span<const StateEvent> events, StoreCache& store,
                  std::vector<RecordChange>& changes, std::string& error) {
  for (const StateEvent& event : events) {
    if (!event.key.starts_with(kStateKeyPrefix)) {
      continue;
    }
    RecordPointer record = parse_event(event);
    if (event.value && !record) {
      error = fmt::format(
          "store key {} is not in format version {} to {}; this controller makes no decisions",
          event.key, kFirstFeatureLevel, kMaxFeatureLevel);
      continue;
    }
    std::string key = event.key.substr(kStateKeyPrefix.size());
    RecordPointer before = store.find_record(key);
    if (store.update_record(key, record, event.mod_revision)) {
      changes.push_back({std::move(key), std::move(before), std::move(record)});
    }
  }
}

struct StagedSnapshot {
  StoreCache store;
  std::vector<RecordChange> changes{};
  std::string error{};
};

auto make_move_predicate(const ClusterState& state, const MoveFilter& filter) {
  double min_creation_time_s = 0;
  uint64_t min_move_id = 0;
  if (const proto::SliceRecord* slice =
          filter.omits_former_slices ? state.store.find_slice(filter.slice) : nullptr) {
    min_creation_time_s = is_slice_recreated(state, *slice) ? std::numeric_limits<double>::max()
                                                            : slice->created_at_s();
  } else if (filter.omits_former_slices) {
    // A lost write may have given the name to another tenant.
    min_move_id = uint64_t{state.store.get_first_generation()} << 32;
  }
  return [=](const proto::MoveRecord& move) {
    return (filter.slice.empty() || move.view().slice() == filter.slice) &&
           move.view().id() >= min_move_id && move.created_at_s() >= min_creation_time_s &&
           move.created_at_s() <= filter.until_s &&
           (!is_finished(move) || move.view().finished_at_s() >= filter.since_s);
  };
}

}  // namespace

struct Reconciler::Components {
  Components(ReconcilerOptions initial_options, Time now)
      : options(std::move(initial_options)), time(now), poll_deadline(now) {}

  // Converts the caller's clock to `time`, which excludes pauses of this process.
  void advance_time(Time now) {
    const Duration lateness = now - paused_duration - std::max(poll_deadline, time);
    if (lateness > kPauseThreshold) {
      paused_duration += lateness;
      resume_at = now - paused_duration + kResumeDelay;
    }
    time = std::max(time, now - paused_duration);
  }

  void close_connection(ConnectionId connection) {
    const Session* session = state.observations.find_connection(connection);
    if (session == nullptr) {
      return;
    }
    distributor.remove_connection(connection);
    state.observations.close_connection(connection, time);
    const IncarnationId incarnation = session->identity.incarnation();
    if (has_snapshot && state.get_identity(session->identity.name()).incarnation() != incarnation) {
      state.observations.erase_session(incarnation);
    }
  }

  void refuse_connection(ConnectionId connection, std::string_view reason) {
    close_connection(connection);
    replies.emplace_back(OutgoingMessage{.connection = connection})
        .message.set_refusal(std::string(reason));
  }

  // The connection of such a process would exclude the next one with the name.
  void refuse_replaced_processes(const std::string& name) {
    const std::set<IncarnationId> incarnations = state.observations.get_incarnations(name);
    for (const IncarnationId& incarnation : incarnations) {
      const Session& session = *state.observations.find_session(incarnation);
      if (const absl::Status status = reconciler::check_hello(state.store, session.identity);
          session.connection && !status.ok()) {
        refuse_connection(*session.connection, std::string(status.message()));
      }
    }
  }

  // Such a process connected before the feature level rose.
  void refuse_unsupported_processes() {
    std::map<ConnectionId, std::string> reasons;
    for (const auto& [incarnation, session] : state.observations.get_sessions()) {
      if (const absl::Status status = check_switch_levels(state.store, session.identity);
          session.connection && !status.ok()) {
        reasons.emplace(*session.connection, status.message());
      }
    }
    for (const auto& [connection, reason] : reasons) {
      refuse_connection(connection, reason);
    }
  }

  void handle_switch_change(const RecordChange& change) {
    const proto::Hello& identity =
        change.after ? change.after->switch_record().identity() : proto::Hello::default_instance();
    if (change.after) {
      state.observations.expect_session(identity.incarnation(), time);
      refuse_replaced_processes(identity.name());
    }
    if (!change.before) {
      return;
    }
    const IncarnationId& former = change.before->switch_record().identity().incarnation();
    const Session* session = state.observations.find_session(former);
    if (session != nullptr && former != identity.incarnation()) {
      if (session->connection) {
        refuse_connection(*session->connection,
                          change.after ? fmt::format("{} has registered as switch {}",
                                                     kReplacedRefusalPrefix, identity.name())
                                       : "the switch was deleted");
      }
      state.observations.erase_session(former);
    }
  }

  void handle_changes(std::span<const RecordChange> changes) {
    for (const RecordChange& change : changes) {
      state.ledger.handle_record_change(change);
      if (change.key.starts_with(kSwitchPrefix)) {
        handle_switch_change(change);
      } else if (change.key == kMetaKey) {
        refuse_unsupported_processes();
      }
      state.totals.handle_record_change(change);
      scheduler.handle_record_change(change);
      distributor.handle_record_change(change);
    }
  }

  absl::Status check_hello(const proto::Hello& hello) const {
    const absl::Status status = reconciler::check_hello(state.store, hello);
    return status.ok() ? check_relocation(state, hello) : status;
  }

  bool accept_hello(ConnectionId connection, const proto::Hello& hello) {
    if (const absl::Status status = check_hello(hello); !status.ok()) {
      refuse_connection(connection, std::string(status.message()));
      return false;
    }
    if (const auto replaced = state.observations.open_session(connection, hello, time)) {
      distributor.remove_connection(*replaced);
      refuse_connection(*replaced, "the switch has opened another connection");
    }
    return true;
  }

  void add_replica_status(proto::ClusterStatus& status) const {
    status.set_controller(options.replica_name);
    status.set_is_loading_store(!has_snapshot);
    status.set_feature_level(has_snapshot ? state.get_feature_level() : 0);
    if (!has_snapshot) {
      // The counts stay zero, because a client may place slices on the switches that they include.
      // Without the store, every vswitch would also seem to belong to another one.
      status.clear_problems();
      status.add_problems(fmt::format(
          "the store is not loaded yet; connected switches: {}",
          std::ranges::count_if(state.observations.get_sessions(),
                                [](const auto& entry) { return entry.second.reachable; })));
    }
    if (state.has_partial_view) {
      status.set_has_partial_view(true);
      status.add_problems(fmt::format(
          "controller {} reaches fewer switches than another controller, so the problems "
          "below may not be real",
          status.controller()));
      std::ranges::rotate(*status.mutable_problems(), status.mutable_problems()->end() - 1);
    }
    if (!store_error.empty()) {
      status.add_problems(store_error);
    }
    if (const absl::Status refusal = old_store_upgrade.check_processes(); !refusal.ok()) {
      status.add_problems(std::string(refusal.message()));
    }
  }

  ReconcilerOptions options;
  ClusterState state;
  Committer committer{state, options,
                      [this](std::span<const RecordChange> changes) { handle_changes(changes); }};
  ConnectionExchange connection_exchange{state, options, committer};
  OldStoreUpgrade old_store_upgrade{state, committer};
  std::vector<BackgroundJob> jobs;
  PlanQueue plan_queue{options.max_inline_plan_size, jobs};
  Scheduler scheduler{state, options, committer, plan_queue};
  RequestQueue requests{state, options, committer, plan_queue};
  Distributor distributor{state};
  OrphanedDrains orphaned_drains{state};
  RelayDistributor relay_distributor{state};
  SiteProber site_prober{state, options};
  std::vector<OutgoingMessage> replies;
  std::shared_ptr<StagedSnapshot> staged_snapshot;
  bool has_snapshot = false;
  std::string store_error;

  Time time;
  Time poll_deadline;
  Duration paused_duration{};
  Time resume_at = Time::min();
};

Reconciler::Reconciler(ReconcilerOptions options, Time now)
    : components_(std::make_unique<Components>(std::move(options), now)) {}

Reconciler::~Reconciler() = default;

void Reconciler::stage_snapshot_entries(std::span<const StateEvent> entries, uint32_t generation,
                                        uint32_t lossless_rebuild_count, int64_t former_revision) {
  std::shared_ptr<StagedSnapshot>& staged = components_->staged_snapshot;
  if (!staged) {
    staged = std::make_shared<StagedSnapshot>(
        StagedSnapshot{StoreCache(generation, lossless_rebuild_count, former_revision)});
  }
  apply_events(entries, staged->store, staged->changes, staged->error);
}

void Reconciler::handle_store_snapshot(std::span<const StateEvent> entries, int64_t revision,
                                       uint32_t generation, Time now,
                                       uint32_t lossless_rebuild_count, int64_t former_revision) {
  Components& core = *components_;
  core.advance_time(now);
  if (!std::exchange(core.has_snapshot, true) || generation != core.state.store.get_generation()) {
    core.state.generation_loaded_at = core.time;
  }
  stage_snapshot_entries(entries, generation, lossless_rebuild_count, former_revision);
  std::shared_ptr<StagedSnapshot> staged = std::move(core.staged_snapshot);
  core.store_error = staged->error;
  std::swap(core.state.store, staged->store);
  core.state.totals = {};
  core.state.ledger = {};
  const std::vector<RecordChange> changes = std::move(staged->changes);
  // Freeing the former cache takes about as long as loading it.
  core.jobs.push_back({.run = [staged = std::move(staged)] { staged->store = StoreCache(); }});
  core.state.store.set_watch_revision(revision);
  core.committer.abandon_transactions(core.time);
  core.state.erase_unregistered_sessions();
  core.handle_changes(changes);
  std::map<ConnectionId, std::string> refusals;
  for (const auto& [incarnation, session] : core.state.observations.get_sessions()) {
    if (session.connection) {
      // The process may have connected before the store was loaded.
      if (const absl::Status status = check_hello(session.identity); !status.ok()) {
        refusals.emplace(*session.connection, std::string(status.message()));
      }
      for (const auto& [id, status] : session.vswitches) {
        if (is_hello_outdated(core.state.store, session, status)) {
          refusals.emplace(*session.connection, kOutdatedHelloRefusal);
          break;
        }
      }
      core.distributor.synchronize_connection(*session.connection);
      core.scheduler.mark_dirty(make_key(kSwitchPrefix, session.identity.name()));
    }
  }
  for (const auto& [connection, reason] : refusals) {
    core.refuse_connection(connection, reason);
  }
}

void Reconciler::handle_store_events(std::span<const StateEvent> events, Time now) {
  Components& core = *components_;
  core.advance_time(now);
  if (!events.empty()) {
    std::vector<RecordChange> changes;
    apply_events(events, core.state.store, changes, core.store_error);
    core.state.store.set_watch_revision(events.back().mod_revision);
    core.handle_changes(changes);
  }
}

void Reconciler::handle_transaction_result(uint64_t transaction_id, TransactionOutcome outcome,
                                           int64_t revision, Time now) {
  components_->advance_time(now);
  components_->committer.handle_result(transaction_id, outcome, revision, components_->time);
}

void Reconciler::set_live_replicas(std::vector<std::string> names,
                                   std::map<std::string, FeatureLevel> max_levels) {
  components_->connection_exchange.set_live_replicas(std::move(names), std::move(max_levels));
}

absl::Status Reconciler::check_hello(const proto::Hello& hello) const {
  return components_->check_hello(hello);
}

std::optional<int64_t> Reconciler::find_outdated_meta_revision(const proto::Hello& hello) const {
  const StoreCache& store = components_->state.store;
  return has_seen_unknown_writes(store, hello) ? std::optional(store.get_mod_revision(kMetaKey))
                                               : std::nullopt;
}

void Reconciler::handle_switch_message(ConnectionId connection, const proto::SwitchMessage& message,
                                       Time now) {
  Components& core = *components_;
  core.advance_time(now);
  const bool is_new = core.state.observations.find_connection(connection) == nullptr;
  if (is_new != message.has_hello()) {
    core.refuse_connection(connection, "exactly the first message must carry a Hello");
    return;
  }
  if (is_new && !core.accept_hello(connection, message.hello())) {
    return;
  }
  core.state.observations.record_message(connection, message, core.time);
  const Session& session = *core.state.observations.find_connection(connection);
  if (std::ranges::any_of(message.vswitches(), [&](const proto::VSwitchStatus& status) {
        return is_hello_outdated(core.state.store, session, status);
      })) {
    core.refuse_connection(connection, kOutdatedHelloRefusal);
    return;
  }
  if (message.has_load()) {
    core.state.load_history.record_report(core.state.store, session, message.load());
  }
  core.state.load_history.record_rtts(core.state.store, session, message.probed_rtts_ns());
  core.state.totals.handle_report(core.state.store, session, message);
  core.scheduler.handle_report(message);
  core.orphaned_drains.handle_report(connection, message);
  core.requests.handle_report(session, message);
  if (auto progress = message.is_stopping()
                          ? build_stop_progress(core.state.store, session.identity)
                          : std::nullopt) {
    *core.replies.emplace_back(OutgoingMessage{.connection = connection})
         .message.mutable_stop_progress() = *std::move(progress);
  }
  if (is_new) {
    core.distributor.synchronize_connection(connection);
  } else {
    core.distributor.handle_report(connection, message);
  }
}

void Reconciler::set_connection_blocked(ConnectionId connection, bool blocked) {
  components_->distributor.set_connection_blocked(connection, blocked);
}

void Reconciler::handle_disconnect(ConnectionId connection, Time now) {
  components_->advance_time(now);
  components_->close_connection(connection);
}

void Reconciler::handle_request(RequestId request_id, ApiRequest request, Time now,
                                const RequestOrigin& origin) {
  components_->advance_time(now);
  components_->requests.add_request(request_id, std::move(request), origin, components_->time);
}

void Reconciler::set_unix_time_offset(Duration offset) {
  components_->options.unix_time_offset = offset;
}

ReconcilerOutput Reconciler::poll(Time now) {
  Components& core = *components_;
  core.advance_time(now);
  ReconcilerOutput output{.messages = std::exchange(core.replies, {}),
                          .deadline = core.time + kMaxPollInterval};
  if (core.time < core.resume_at) {
    output.deadline = core.resume_at;
  } else if (core.store_error.empty() && core.old_store_upgrade.is_pending()) {
    core.state.observations.expire_silent_sessions(core.time);
    core.committer.release_transactions(core.time);
    core.old_store_upgrade.run_step(core.time, core.connection_exchange.get_max_levels());
    core.requests.defer_requests(core.time, core.old_store_upgrade.check_processes());
    core.committer.flush_output(core.time, output);
  } else if (core.has_snapshot && core.store_error.empty()) {
    const double unix_time_s =
        std::chrono::duration<double>(now + core.options.unix_time_offset).count();
    core.state.load_history.advance_time(core.state.store, unix_time_s);
    core.state.observations.expire_silent_sessions(core.time);
    const LivenessChanges liveness_changes = core.state.observations.take_liveness_changes();
    core.state.totals.handle_liveness_changes(core.state, liveness_changes);
    core.state.totals.apply_changes(core.state);
    ZINNIA_CHECK(!core.options.verifies_totals ||
                 (core.state.totals.matches_recomputation(core.state) &&
                  (core.state.store.get_indexes().contract_slice_names.empty() ||
                   core.state.get_ledger().matches_recomputation(core.state))));
    core.scheduler.handle_liveness_changes(liveness_changes);
    core.committer.release_transactions(core.time);
    core.connection_exchange.exchange_records(core.time, !liveness_changes.incarnations.empty());
    core.scheduler.set_live_replicas(core.connection_exchange.list_ranked_replicas());
    core.site_prober.send_probes(core.time, output.messages);
    core.scheduler.run_tasks(core.time, unix_time_s);
    core.requests.run_requests(core.time, unix_time_s);
    if (core.distributor.assign_barrier(core.committer.get_next_barrier())) {
      core.committer.request_barrier();
    }
    core.distributor.delete_unknown_endpoints(core.committer.get_completed_barrier());
    core.distributor.build_messages(output.messages);
    core.orphaned_drains.add_resumptions(output.messages);
    core.relay_distributor.add_tickets(core.time, output.messages);
    core.committer.flush_output(core.time, output);
    output.deadline = std::min(output.deadline, core.scheduler.get_deadline());
    if (core.scheduler.has_backlog() || core.requests.has_backlog() ||
        core.distributor.has_backlog()) {
      output.deadline = core.time + kNextTurnDelay;
    }
  }
  core.requests.flush_output(core.time, output);
  output.jobs = std::exchange(core.jobs, {});
  core.poll_deadline = output.deadline;
  output.deadline += core.paused_duration;
  return output;
}

uint64_t Reconciler::get_read_count() const { return components_->state.store.get_read_count(); }

bool Reconciler::is_store_loaded() const { return components_->has_snapshot; }

ViewBuilder<proto::ClusterStatus> Reconciler::scan_cluster_status() const {
  return [&core = *components_, builder = reconciler::scan_cluster_status(components_->state)] {
    std::optional<proto::ClusterStatus> status = builder();
    if (status) {
      core.add_replica_status(*status);
    }
    return status;
  };
}

std::vector<proto::DetourView> Reconciler::list_detours() const {
  return reconciler::list_detours(components_->state);
}

proto::UpgradeStatus Reconciler::get_upgrade_status() const {
  return build_upgrade_status(components_->state);
}

ViewBuilder<proto::SwitchList> Reconciler::scan_switches() const {
  const ClusterState& state = components_->state;
  return scan_records<proto::SwitchList>(
      state.store, kSwitchPrefix, [&state](auto& list, const auto& record) {
        *list.add_switches() = build_switch_view(state, record.switch_record().identity());
      });
}

ViewBuilder<proto::SiteList> Reconciler::scan_sites() const {
  return reconciler::scan_sites(components_->state);
}

ViewBuilder<proto::CapacityList> Reconciler::scan_capacity() const {
  return reconciler::scan_capacity(components_->state);
}

const proto::Hello* Reconciler::find_identity(const std::string& switch_name) const {
  const proto::SwitchRecord* record = components_->state.store.find_switch(switch_name);
  return record != nullptr ? &record->identity() : nullptr;
}

absl::StatusOr<proto::SwitchView> Reconciler::get_switch(const std::string& name) const {
  if (const proto::SwitchRecord* record = components_->state.store.find_switch(name)) {
    return build_switch_view(components_->state, record->identity());
  }
  return check_switch_name(components_->state.store, name);
}

ViewBuilder<std::vector<proto::AttachmentView>> Reconciler::scan_attachments() const {
  const ClusterState& state = components_->state;
  return scan_records<std::vector<proto::AttachmentView>>(
      state.store, kAttachmentPrefix, [&state](auto& views, const auto& record) {
        views.push_back(build_attachment_view(state, record.attachment()));
      });
}

ViewBuilder<proto::SliceList> Reconciler::scan_slices() const {
  const ClusterState& state = components_->state;
  return scan_records<proto::SliceList>(
      state.store, kSlicePrefix, [&state](auto& list, const auto& record) {
        *list.add_slices() = build_slice_view(state, record.slice());
      });
}

std::vector<uint64_t> Reconciler::list_slice_ids() const {
  std::vector<uint64_t> ids;
  for (const proto::StoreRecord* record : components_->state.store.list_records(kSlicePrefix)) {
    ids.push_back(record->slice().id());
  }
  return ids;
}

ViewBuilder<proto::GatewayGroupList> Reconciler::scan_gateway_groups() const {
  return reconciler::scan_gateway_groups(components_->state);
}

ViewBuilder<proto::ReservationList> Reconciler::scan_reservations() const {
  return reconciler::scan_reservations(components_->state);
}

proto::SliceLimits Reconciler::get_slice_limits(const std::string& name) const {
  const proto::SliceRecord* slice = components_->state.store.find_slice(name);
  return slice != nullptr ? slice->spec().limits() : proto::SliceLimits();
}

absl::StatusOr<proto::SliceView> Reconciler::get_slice(const std::string& name) const {
  const auto slice = get_slice_record(components_->state.store, name);
  if (!slice.ok()) {
    return slice.status();
  }
  proto::SliceView view = build_slice_view(components_->state, **slice);
  *view.mutable_spec() = build_spec_view(**slice);
  return view;
}

absl::Status Reconciler::check_tenant_access(const std::string& slice_name) const {
  return reconciler::check_tenant_access(components_->state, slice_name);
}

absl::StatusOr<proto::KeyStatus> Reconciler::get_key_status(const std::string& slice_name) const {
  const auto slice = get_slice_record(components_->state.store, slice_name);
  if (!slice.ok()) {
    return slice.status();
  }
  return build_key_status(components_->state, **slice);
}

ViewBuilder<proto::OperationList> Reconciler::scan_operations(size_t limit) const {
  const ClusterState& state = components_->state;
  return scan_by_creation<proto::OperationList>(
      state.store, kOperationPrefix, &proto::StoreRecord::operation, limit,
      [&state, limit](auto& list, const proto::OperationRecord& operation) {
        // The moves are read now, so the record must be the present one too.
        if (const auto* latest = state.store.find_operation(operation.view().id())) {
          *list.add_operations() = build_operation_view(state, *latest, limit == 0);
        }
      });
}

absl::StatusOr<proto::OperationView> Reconciler::get_operation(uint64_t id) const {
  if (const proto::OperationRecord* operation = components_->state.store.find_operation(id)) {
    return build_operation_view(components_->state, *operation);
  }
  return absl::NotFoundError(fmt::format("unknown operation {}", id));
}

bool Reconciler::is_operation_running(uint64_t id) const {
  const proto::OperationRecord* operation = components_->state.store.find_operation(id);
  return operation != nullptr && !is_finished(*operation);
}

proto::PlannerSettings Reconciler::get_settings() const {
  return reconciler::get_settings(components_->state.store);
}

ViewBuilder<proto::MoveList> Reconciler::scan_moves(size_t limit, const MoveFilter& filter) const {
  const ClusterState& state = components_->state;
  return scan_by_creation<proto::MoveList>(
      state.store, kMovePrefix, &proto::StoreRecord::move, limit,
      [&state](auto& list, const proto::MoveRecord& move) {
        *list.add_moves() = build_move_view(state, move);
      },
      make_move_predicate(state, filter));
}

absl::StatusOr<proto::MoveView> Reconciler::get_move(uint64_t id, const MoveFilter& filter) const {
  if (const proto::MoveRecord* move = components_->state.store.find_move(id);
      move != nullptr && make_move_predicate(components_->state, filter)(*move)) {
    return build_move_view(components_->state, *move);
  }
  return absl::NotFoundError(fmt::format("unknown move {}", id));
}

absl::StatusOr<std::vector<EndpointLocation>> Reconciler::locate_endpoints(
    const std::string& slice_name) const {
  const auto slice = get_slice_record(components_->state.store, slice_name);
  if (!slice.ok()) {
    return slice.status();
  }
  return list_endpoint_locations(components_->state, **slice);
}

}  // namespace zinnia
