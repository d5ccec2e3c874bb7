#include "controller/controller.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "controller/http_server.h"
#include "controller/random_bytes.h"
#include "store/rebuild_history.h"

namespace zinnia {
namespace {

// Covers kStateKeyPrefix and kv::kRebuildHistoryKey.
constexpr const char* kWatchedPrefix = "/zinnia/";
constexpr size_t kMaxWaitCount = kHttpThreadCount / 2;
constexpr Duration kCleanupInterval = 60s;
constexpr Duration kAttachmentSampleInterval = 500ms;
// Lets every running gateway connect to a controller that has just started.
constexpr Duration kFirstAttachmentSampleDelay = 5s;

ReplicaProgram get_own_program() { return {ZINNIA_VERSION, kMaxFeatureLevel}; }

ReconcilerOptions create_reconciler_options(const std::string& name) {
  return {.replica_name = name,
          .generate_random_bytes = generate_random_bytes,
          .id_seed = load<uint64_t>(view_string(generate_random_bytes(sizeof(uint64_t))).data())};
}

template <typename Source>
std::vector<StateEvent> convert_to_events(std::vector<Source> sources) {
  std::vector<StateEvent> events;
  events.reserve(sources.size());
  for (Source& source : sources) {
    events.push_back({std::move(source.key), std::move(source.value), source.revision});
  }
  return events;
}

TransactionOutcome convert_outcome(kv::Outcome outcome) {
  switch (outcome) {
    case kv::Outcome::kSuccess:
      return TransactionOutcome::kSuccess;
    case kv::Outcome::kConflict:
      return TransactionOutcome::kConflict;
    default:
      return TransactionOutcome::kUnknown;
  }
}

}  // namespace

Controller::Controller(EventLoop& loop, kv::Store& store, const std::string& name)
    : loop_(loop),
      store_(store),
      name_(name),
      reconciler_(create_reconciler_options(name), read_clock()),
      switch_server_(loop, create_switch_handlers()),
      read_barrier_(loop, store),
      event_log_([this](const proto::MoveView& move) { move_metrics_.record_move(move); }),
      poll_timer_(loop),
      cleanup_timer_(loop),
      attachment_timer_(loop) {}

absl::Status Controller::start(const HostPort& switch_listen, TlsIdentityPointer tls) {
  if (absl::Status status = switch_server_.start(switch_listen, std::move(tls)); !status.ok()) {
    return status;
  }
  watch_ = store_.watch_prefix(
      kWatchedPrefix,
      {.on_reload = [this](kv::Snapshot snapshot) { handle_store_reload(std::move(snapshot)); },
       .on_changes = [this](auto changes) { handle_store_changes(std::move(changes)); },
       .on_progress =
           [this](kv::Revision revision) {
             read_barrier_.handle_progress(store_generation_, revision);
           }});
  announcement_ =
      store_.announce_replica(name_, format_announcement(get_own_program()),
                              [this](const auto& replicas) { handle_live_replicas(replicas); });
  remove_deleted_slice_counters();
  attachment_timer_.start(kFirstAttachmentSampleDelay, [this] { sample_attachments(); });
  schedule_poll();
  return absl::OkStatus();
}

void Controller::submit_request(ApiRequest request, const RequestOrigin& origin,
                                std::function<void(ApiResponse)> callback) {
  request_callbacks_[++last_request_id_] = std::move(callback);
  reconciler_.handle_request(last_request_id_, std::move(request), read_clock(), origin);
  schedule_poll();
}

void Controller::wait_until(std::function<bool()> condition, Duration timeout,
                            std::function<void()> callback) {
  if (are_waits_stopped_ || waits_.size() >= kMaxWaitCount || condition()) {
    callback();
    return;
  }
  const auto wait = waits_.insert(
      waits_.end(), {std::move(condition), std::move(callback), std::make_unique<Timer>(loop_)});
  wait->timer->start(timeout, [this, wait] {
    wait->callback();
    waits_.erase(wait);
  });
}

void Controller::sample_attachments() {
  event_log_.add_observed_events(attachment_monitor_.add_sample(reconciler_.list_attachments()));
  finish_waits();
  attachment_timer_.start(kAttachmentSampleInterval, [this] { sample_attachments(); });
}

void Controller::stop_waits() {
  are_waits_stopped_ = true;
  finish_waits();
}

SwitchServerHandlers Controller::create_switch_handlers() {
  return {.on_report =
              [this](ConnectionId id, const proto::SwitchMessage& report) {
                if (const auto revision = reconciler_.find_outdated_meta_revision(report.hello())) {
                  generation_monitor_.handle_outdated_meta(store_generation_, *revision,
                                                           report.hello().registration());
                } else {
                  generation_monitor_.handle_report(report);
                }
                reconciler_.handle_switch_message(id, report, read_clock());
                schedule_poll();
              },
          .on_blocked =
              [this](ConnectionId id, bool is_blocked) {
                reconciler_.set_connection_blocked(id, is_blocked);
                schedule_poll();
              },
          .on_disconnect =
              [this](ConnectionId id) {
                reconciler_.handle_disconnect(id, read_clock());
                schedule_poll();
              },
          .check_hello = std::bind_front(&Reconciler::check_hello, &reconciler_)};
}

void Controller::handle_store_reload(kv::Snapshot snapshot) {
  const kv::Revision former_revision =
      kv::get_former_revision(snapshot.entries, snapshot.generation);
  // Releases up to 0.2.0 write no history. Their lossless rebuilds add one to the generation, and
  // their restores, like those of an external cluster, set it to the Unix time.
  const uint32_t rebuild_count =
      kv::take_lossless_rebuild_count(snapshot.entries, snapshot.generation).value_or(1);
  spdlog::info("loaded {} records of store generation {} at revision {}", snapshot.entries.size(),
               snapshot.generation, snapshot.revision);
  store_generation_ = snapshot.generation;
  generation_monitor_.handle_reload(snapshot.generation, rebuild_count);
  event_log_.handle_reload(snapshot);
  get_switch_server().get_load_registry().handle_reload(snapshot);
  reconciler_.handle_store_snapshot(convert_to_events(std::move(snapshot.entries)),
                                    snapshot.revision, static_cast<uint32_t>(snapshot.generation),
                                    read_clock(), rebuild_count, former_revision);
  has_store_changed_ = true;
  schedule_poll();
}

void Controller::handle_store_changes(std::vector<kv::Change> changes) {
  event_log_.handle_changes(changes);
  reconciler_.handle_store_events(convert_to_events(std::move(changes)), read_clock());
  has_store_changed_ = true;
  schedule_poll();
}

std::map<std::string, ReplicaProgram> Controller::get_replica_programs() const {
  std::map<std::string, ReplicaProgram> programs = replica_programs_;
  programs[name_] = get_own_program();
  return programs;
}

void Controller::handle_live_replicas(const std::vector<kv::Entry>& replicas) {
  std::vector<std::string> names;
  replica_programs_.clear();
  for (const kv::Entry& replica : replicas) {
    names.push_back(replica.key);
    replica_programs_[replica.key] = parse_announcement(replica.value);
  }
  spdlog::info("live controllers: {}", absl::StrJoin(names, ", "));
  reconciler_.set_live_replicas(names);
  schedule_poll();
}

// All inputs that are ready share one poll, so batches grow with the load.
void Controller::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    loop_.post_task([this] { poll_reconciler(); });
  }
}

void Controller::poll_reconciler() {
  is_poll_scheduled_ = false;
  reconciler_.set_unix_time_offset(read_unix_time() - read_clock());
  ReconcilerOutput output = reconciler_.poll(read_clock());
  for (StateTransaction& transaction : output.transactions) {
    commit_transaction(std::move(transaction));
  }
  for (const OutgoingMessage& outgoing : output.messages) {
    switch_server_.send_message(outgoing.connection, outgoing.message);
  }
  for (ApiResponse& response : output.responses) {
    const auto request = request_callbacks_.extract(response.request_id);
    request.mapped()(std::move(response));
  }
  for (const std::string& event : output.events) {
    spdlog::info("{}", event);
  }
  if (std::exchange(has_store_changed_, false)) {
    finish_waits();
  }
  if (output.deadline == kNever) {
    poll_timer_.cancel();
  } else {
    poll_timer_.start(output.deadline - read_clock(), [this] { schedule_poll(); });
  }
}

void Controller::commit_transaction(StateTransaction transaction) {
  kv::Transaction converted{.generation = store_generation_};
  for (StateTransaction::Comparison& comparison : transaction.comparisons) {
    converted.conditions.push_back({std::move(comparison.key), comparison.mod_revision});
  }
  for (StateTransaction::Write& write : transaction.writes) {
    converted.writes.push_back({std::move(write.key), std::move(write.value)});
  }
  store_.commit_transaction(converted, [this, id = transaction.id, generation = store_generation_](
                                           const kv::TransactionResult& result) {
    if (!result.error.ok()) {
      spdlog::debug("store transaction {} failed: {}", id, std::string(result.error.message()));
    }
    // A revision of an earlier generation means nothing to the reloaded cache.
    const TransactionOutcome outcome = generation == store_generation_
                                           ? convert_outcome(result.outcome)
                                           : TransactionOutcome::kUnknown;
    reconciler_.handle_transaction_result(id, outcome, result.revision, read_clock());
    schedule_poll();
  });
}

void Controller::finish_waits() {
  waits_.remove_if([this](const Wait& wait) {
    if (!are_waits_stopped_ && !wait.condition()) {
      return false;
    }
    wait.callback();
    return true;
  });
}

// If a slice is missing only because the cache is behind, the next load reports restore its
// counters.
void Controller::remove_deleted_slice_counters() {
  absl::flat_hash_set<SliceId> slice_ids;
  const proto::SliceList slices = reconciler_.list_slices();
  for (const proto::SliceView& slice : slices.slices()) {
    slice_ids.insert(slice.id());
  }
  const auto is_deleted = [&](SliceId id) { return !slice_ids.contains(id); };
  switch_server_.get_drop_registry().remove_slices_if(is_deleted);
  switch_server_.get_load_registry().remove_slices_if(is_deleted);
  cleanup_timer_.start(kCleanupInterval, [this] { remove_deleted_slice_counters(); });
}

}  // namespace zinnia
