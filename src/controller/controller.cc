#include "controller/controller.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "controller/http_server.h"
#include "controller/loop_call.h"
#include "controller/random_bytes.h"
#include "reconciler/state/switch_records.h"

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

ReconcilerOptions create_reconciler_options(const std::string& name, Controller& controller) {
  return {.replica_name = name,
          .generate_random_bytes = generate_random_bytes,
          .get_slice_drops =
              [&controller](SliceId id) {
                google::protobuf::Map<std::string, uint64_t> drops;
                controller.get_switch_server().get_drop_registry().add_totals(id, drops);
                return drops;
              },
          .id_seed = load<uint64_t>(view_string(generate_random_bytes(sizeof(uint64_t))).data())};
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
      reconciler_(create_reconciler_options(name, *this), read_clock()),
      switch_server_(loop, create_switch_handlers()),
      store_feed_(loop, create_store_handlers()),
      read_barrier_(loop, store),
      event_log_([this](const proto::MoveView& move) { move_metrics_.record_move(move); }),
      poll_timer_(loop),
      cleanup_timer_(loop),
      attachment_timer_(loop) {}

absl::Status Controller::start(const HostPort& switch_listen, TlsIdentityPointer tls) {
  if (absl::Status status = switch_server_.start(switch_listen, std::move(tls)); !status.ok()) {
    return status;
  }
  watch_ = store_.watch_prefix(kWatchedPrefix, store_feed_.create_watch_handlers());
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
                            std::function<void()> callback, bool is_by_tenant) {
  // Tenants must not use up the operators' waits.
  if (are_waits_stopped_ || waits_.size() >= kMaxWaitCount / (is_by_tenant ? 2 : 1) ||
      condition()) {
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
  build_view_in_turns(loop_, reconciler_.scan_attachments(), [this](const auto& attachments) {
    event_log_.add_observed_events(attachment_monitor_.add_sample(attachments));
    event_log_.add_observed_events(detour_monitor_.add_sample(reconciler_.list_detours()));
    finish_waits();
    attachment_timer_.start(kAttachmentSampleInterval, [this] { sample_attachments(); });
  });
}

void Controller::stop_waits() {
  are_waits_stopped_ = true;
  finish_waits();
}

SwitchServerHandlers Controller::create_switch_handlers() {
  return {.on_report =
              [this](ConnectionId id, const proto::SwitchMessage& report) {
                if (const auto revision = reconciler_.find_outdated_meta_revision(report.hello())) {
                  generation_monitor_.handle_outdated_meta(
                      store_generation_, *revision,
                      reconciler::get_last_registration(report.hello()));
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

StoreFeedHandlers Controller::create_store_handlers() {
  return {.on_snapshot_entries = std::bind_front(&Controller::handle_snapshot_entries, this),
          .on_snapshot_end = std::bind_front(&Controller::handle_snapshot_end, this),
          .on_changes = std::bind_front(&Controller::handle_store_changes, this),
          .on_progress = [this](kv::Revision revision) {
            read_barrier_.handle_progress(store_generation_, revision);
          }};
}

void Controller::handle_snapshot_entries(const SnapshotHeader& header,
                                         std::span<const StateEvent> entries) {
  event_log_.add_snapshot_entries(entries);
  switch_server_.get_load_registry().add_snapshot_entries(entries);
  switch_server_.get_drop_registry().add_snapshot_entries(entries);
  reconciler_.stage_snapshot_entries(entries, static_cast<uint32_t>(header.generation),
                                     header.lossless_rebuild_count, header.former_revision);
}

void Controller::handle_snapshot_end(const SnapshotHeader& header) {
  spdlog::info("loaded {} records of store generation {} at revision {}", header.entry_count,
               header.generation, header.revision);
  store_generation_ = header.generation;
  generation_monitor_.handle_reload(header.generation, header.lossless_rebuild_count);
  event_log_.finish_snapshot(header.generation, header.revision);
  switch_server_.get_load_registry().finish_snapshot();
  reconciler_.handle_store_snapshot({}, header.revision, static_cast<uint32_t>(header.generation),
                                    read_clock(), header.lossless_rebuild_count,
                                    header.former_revision);
  has_store_changed_ = true;
  schedule_poll();
}

void Controller::handle_store_changes(std::span<const StateEvent> changes) {
  event_log_.handle_changes(changes);
  switch_server_.get_drop_registry().handle_changes(changes);
  reconciler_.handle_store_events(changes, read_clock());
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
  std::map<std::string, FeatureLevel> max_levels;
  replica_programs_.clear();
  for (const kv::Entry& replica : replicas) {
    names.push_back(replica.key);
    replica_programs_[replica.key] = parse_announcement(replica.value);
    max_levels[replica.key] = replica_programs_[replica.key].max_feature_level;
  }
  spdlog::info("live controllers: {}", absl::StrJoin(names, ", "));
  reconciler_.set_live_replicas(std::move(names), std::move(max_levels));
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
  for (BackgroundJob& job : output.jobs) {
    boost::asio::post(job_threads_, [this, job = std::move(job)] {
      job.run();
      loop_.post_task([this, on_completion = job.on_completion] {
        on_completion();
        schedule_poll();
      });
    });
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
  const std::vector<uint64_t> ids = reconciler_.list_slice_ids();
  const absl::flat_hash_set<SliceId> slice_ids(ids.begin(), ids.end());
  const auto is_deleted = [&](SliceId id) { return !slice_ids.contains(id); };
  switch_server_.get_drop_registry().remove_slices_if(is_deleted);
  switch_server_.get_load_registry().remove_slices_if(is_deleted);
  cleanup_timer_.start(kCleanupInterval, [this] { remove_deleted_slice_counters(); });
}

}  // namespace zinnia
