#include "simulation/simulated_controller.h"

#include "simulation/cluster.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kWatchRetryInterval = 20ms;
constexpr Duration kLeaseInterval = 2s;
constexpr Duration kTransactionTimeout = 2s;
// Small, so that runs also exercise the trimming of the history.
constexpr size_t kHistoryLimit = 20;

}  // namespace

SimulatedController::SimulatedController(Cluster& cluster, size_t index, size_t controller_index)
    : Process(cluster.environment, index, fmt::format("c{}", controller_index),
              cluster.environment.profile.controller_locations[controller_index]),
      cluster_(cluster),
      controller_index_(controller_index) {}

void SimulatedController::handle_start() {
  Random& random = environment_.random;
  reconciler_ = std::make_unique<Reconciler>(
      ReconcilerOptions{
          .replica_name = name,
          .generate_random_bytes = [&random](size_t size) { return random.draw_bytes(size); },
          .unix_time_offset =
              environment_.get_time() + 1h + random.draw_duration(1s) - read_clock(),
          .history_limit = kHistoryLimit,
          .initial_feature_level = environment_.profile.initial_feature_level},
      read_clock());
  request_snapshot();
  start_timer(0ns, [this] { refresh_live_replicas(); });
}

void SimulatedController::handle_crash(bool is_silent) {
  reconciler_.reset();
  view_revision_ = 0;
  response_handlers_.clear();
  for (const auto& [id, connection] : std::exchange(connections_, {})) {
    if (!is_silent) {
      send_reset(*connection.peer, id);
    }
  }
}

Time SimulatedController::poll_core() {
  ReconcilerOutput output = reconciler_->poll(read_clock());
  for (const BackgroundJob& job : output.jobs) {
    job.run();
    job.on_completion();
  }
  if (!output.events.empty()) {
    cluster_.views.report_state_losses(reconciler_->list_slices());
  }
  cluster_.views.read_if_newer(*this);
  for (StateTransaction& transaction : output.transactions) {
    start_transaction(std::move(transaction));
  }
  for (OutgoingMessage& outgoing : output.messages) {
    send_message(std::move(outgoing));
  }
  for (const ApiResponse& response : output.responses) {
    if (const auto handler = response_handlers_.extract(response.request_id)) {
      handler.mapped()(response);
    } else {
      environment_.report_violation("P5.repeated_response", "{} answered request {} twice", name,
                                    response.request_id);
    }
  }
  for (const std::string& event : output.events) {
    environment_.write_trace("{}: {}", name, event);
  }
  return output.deadline;
}

void SimulatedController::submit_request(ApiRequest request, ResponseHandler handler) {
  post_action([this, request = std::move(request), handler = std::move(handler)]() mutable {
    const RequestId id = cluster_.allocate_id();
    response_handlers_[id] = std::move(handler);
    reconciler_->handle_request(id, std::move(request), read_clock());
  });
}

ConnectionId SimulatedController::accept_connection(SimulatedSwitch& peer) {
  return connections_.emplace(cluster_.allocate_id(), Connection{&peer}).first->first;
}

void SimulatedController::handle_switch_message(SimulatedSwitch& sender, ConnectionId connection,
                                                const proto::SwitchMessage& message) {
  if (const auto entry = connections_.find(connection); entry != connections_.end()) {
    entry->second.has_hello = true;
    reconciler_->handle_switch_message(connection, message, read_clock());
  } else {
    send_reset(sender, connection);
  }
}

void SimulatedController::handle_connection_reset(ConnectionId connection) {
  if (connections_.erase(connection) > 0) {
    reconciler_->handle_disconnect(connection, read_clock());
  }
}

void SimulatedController::set_switch_blocked(const SimulatedSwitch& peer, bool is_blocked) {
  for (const auto& [id, connection] : connections_) {
    if (connection.peer == &peer && connection.has_hello) {
      reconciler_->set_connection_blocked(id, is_blocked);
    }
  }
}

void SimulatedController::send_message(OutgoingMessage outgoing) {
  const auto entry = connections_.find(outgoing.connection);
  if (entry == connections_.end()) {
    return;
  }
  SimulatedSwitch& peer = *entry->second.peer;
  if (!outgoing.message.refusal().empty()) {
    connections_.erase(entry);
  }
  cluster_.network.send_control_message(*this, peer, [this, &peer, outgoing = std::move(outgoing)] {
    peer.handle_control_message(controller_index_, outgoing.connection, outgoing.message);
  });
}

void SimulatedController::send_reset(SimulatedSwitch& peer, ConnectionId connection) {
  cluster_.network.send_control_message(*this, peer, [this, &peer, connection] {
    peer.handle_connection_reset(controller_index_, connection);
  });
}

// A request that was sent before a crash may still commit, so this replica need not be alive.
bool SimulatedController::can_reach_store() const {
  return minority_count == 0 &&
         2 * static_cast<size_t>(std::ranges::count_if(
                 cluster_.controllers, &SimulatedController::is_store_member_connected)) >
             kControllerCount;
}

Duration SimulatedController::draw_store_delay() {
  const Duration delay = environment_.profile.store_delay;
  return delay / 2 + environment_.random.draw_duration(delay);
}

void SimulatedController::start_transaction(StateTransaction transaction) {
  Random& random = environment_.random;
  Duration delay = draw_store_delay();
  uint64_t start_count = get_start_count();
  if (!can_reach_store() || random.draw_boolean(environment_.profile.unknown_result_probability)) {
    // The transaction commits before the result, after it or never.
    const Duration limit = can_reach_store() ? 50ms : kTransactionTimeout;
    start_timer(random.draw_scaled_duration(100us, limit), [this, id = transaction.id] {
      reconciler_->handle_transaction_result(id, TransactionOutcome::kUnknown, 0, read_clock());
    });
    if (random.draw_boolean(0.3)) {
      return;
    }
    delay = random.draw_scaled_duration(100us, 2 * limit);
    start_count = 0;
  }
  environment_.schedule_action(delay, [this, start_count, transaction = std::move(transaction)] {
    run_transaction(transaction, start_count);
  });
}

// Only the process that `start_count` identifies receives the result.
void SimulatedController::run_transaction(const StateTransaction& transaction,
                                          uint64_t start_count) {
  TransactionOutcome outcome = TransactionOutcome::kUnknown;
  if (can_reach_store()) {
    ++store_access_count_;
    outcome = cluster_.commit_transaction(transaction) ? TransactionOutcome::kSuccess
                                                       : TransactionOutcome::kConflict;
  }
  if (outcome == TransactionOutcome::kSuccess) {
    for (const auto& controller : cluster_.controllers) {
      controller->schedule_watch_delivery();
    }
  }
  if (start_count == get_start_count()) {
    start_timer(draw_store_delay(),
                [this, id = transaction.id, outcome, revision = cluster_.store.revision] {
                  if (outcome == TransactionOutcome::kSuccess) {
                    written_revision_ = std::max(written_revision_, revision);
                  }
                  reconciler_->handle_transaction_result(id, outcome, revision, read_clock());
                });
  }
}

void SimulatedController::request_snapshot() {
  watch_index_.reset();
  schedule_watch_delivery();
}

void SimulatedController::schedule_watch_delivery() {
  if (!std::exchange(is_watch_scheduled_, true)) {
    environment_.schedule_action(draw_store_delay(), [this] { deliver_watch_events(); });
  }
}

void SimulatedController::deliver_watch_events() {
  if (!is_alive() || !can_reach_store() || watch_delay_count > 0) {
    environment_.schedule_action(kWatchRetryInterval, [this] { deliver_watch_events(); });
    return;
  }
  is_watch_scheduled_ = false;
  const testing::FakeStore& store = cluster_.store;
  const size_t end = store.log.size();
  if (const std::optional<size_t> begin = std::exchange(watch_index_, end)) {
    post_action([this, &store, begin, end, revision = store.revision] {
      view_revision_ = revision;
      reconciler_->handle_store_events(std::span(store.log).subspan(*begin, end - *begin),
                                       read_clock());
    });
  } else {
    post_action([this, entries = store.read_snapshot(), revision = store.revision] {
      view_revision_ = revision;
      reconciler_->handle_store_snapshot(entries, revision, cluster_.store.generation,
                                         read_clock());
    });
  }
}

void SimulatedController::refresh_live_replicas() {
  if (can_reach_store()) {
    std::vector<std::string> names;
    for (const auto& controller : cluster_.controllers) {
      if (controller->is_store_member_connected() && controller->is_running()) {
        names.push_back(controller->name);
      }
    }
    reconciler_->set_live_replicas(std::move(names));
  }
  start_timer(kLeaseInterval, [this] { refresh_live_replicas(); });
}

}  // namespace zinnia::simulation
