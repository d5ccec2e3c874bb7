#include "reconciler/state/observations.h"

#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// Reports that queued during a stall follow each other closely, and would measure the burst.
constexpr uint64_t kMinLoadIntervalNs = 500'000'000;
// Also lets the offset follow a path that has become longer.
constexpr Duration kMaxDriftPerLoadReport = 5ms;
// Keeps the arithmetic on a reported time from overflowing.
constexpr uint64_t kMaxClockNs = uint64_t{1} << 62;
constexpr double kCpuAverageWeight = 0.4;

void record_load(Session& session, const proto::LoadReport& report) {
  if (session.report_time_ns != 0 && report.time_ns() > session.report_time_ns &&
      report.time_ns() - session.report_time_ns < kMinLoadIntervalNs) {
    return;
  }
  const bool has_interval =
      session.report_time_ns != 0 && report.time_ns() > session.report_time_ns;
  const auto compute_rate = [&](uint64_t before, uint64_t after) {
    return has_interval && after >= before
               ? static_cast<double>(after - before) * 1e9 /
                     static_cast<double>(report.time_ns() - session.report_time_ns)
               : 0.0;
  };
  std::map<EndpointId, EndpointLoad> loads;
  for (const proto::EndpointStatistics& endpoint : report.endpoints()) {
    const EndpointLoad* previous = find_value(session.loads, endpoint.endpoint_id());
    // A counter outlives its endpoint on the switch, so a first sample gives no rate.
    const double packets_per_s =
        previous != nullptr ? compute_rate(previous->packets_in, endpoint.packets_in()) : 0.0;
    loads[endpoint.endpoint_id()] = {
        .resources = {.flows = endpoint.entry_count(),
                      .packets_per_s = static_cast<uint64_t>(packets_per_s),
                      .memory_bytes = endpoint.state_bytes()},
        .packets_in = endpoint.packets_in(),
        .entries_copied = endpoint.entries_copied()};
  }
  session.loads = std::move(loads);
  session.cpu_utilization = compute_rate(session.busy_ns, report.busy_ns()) / 1e9;
  session.average_cpu_utilization +=
      kCpuAverageWeight * (session.cpu_utilization - session.average_cpu_utilization);
  session.report_time_ns = report.time_ns();
  session.busy_ns = report.busy_ns();
  session.drops = report.drops();
  session.memory_bytes = report.memory_bytes();
}

void record_report_age(Session& session, const proto::SwitchMessage& message, Time now) {
  const uint64_t time_ns = std::max(message.time_ns(), message.load().time_ns());
  if (time_ns == 0) {
    return;
  }
  const Duration offset = now - Time(std::min(time_ns, kMaxClockNs));
  if (!session.clock_offset || offset > *session.clock_offset + kMaxReportDelay) {
    session.late_report_at = now;
  }
  const Duration drift = message.has_load() ? kMaxDriftPerLoadReport : 0ns;
  session.clock_offset = std::min(offset, session.clock_offset.value_or(offset) + drift);
}

template <typename Status>
void record_status(Session& session, std::map<EndpointId, Status>& statuses, EndpointId id,
                   const Status& status) {
  if (status.removed()) {
    statuses.erase(id);
    session.loads.erase(id);
  } else {
    statuses[id] = status;
  }
}

}  // namespace

void Observations::expect_session(const IncarnationId& incarnation, Time now) {
  if (find_session(incarnation) == nullptr) {
    sessions_.find_or_insert(incarnation).last_heard = now;
  }
}

std::optional<ConnectionId> Observations::open_session(ConnectionId connection,
                                                       const proto::Hello& hello, Time now) {
  Session& session = sessions_.find_or_insert(hello.incarnation());
  const std::optional<ConnectionId> replaced = session.connection;
  if (replaced) {
    close_connection(*replaced, now);
  }
  session.identity = hello;
  session.identity.clear_placements();
  session.placements.clear();
  for (const proto::Placement& placement : hello.placements()) {
    session.placements[placement.vswitch_id()] = placement;
  }
  session.connection = connection;
  session.unanswered_probe_time.reset();
  session.vswitches.clear();
  session.attachments.clear();
  session.reported_suspicions.Clear();
  connections_[connection] = &session;
  connections_by_address_.update(hello.address(), connection, true);
  incarnations_by_name_.update(hello.name(), hello.incarnation(), true);
  return replaced;
}

void Observations::record_message(ConnectionId connection, const proto::SwitchMessage& message,
                                  Time now) {
  Session& session = *connections_.at(connection);
  if (message.has_suspicions()) {
    session.reported_suspicions = message.suspicions();
  }
  record_stalls(session, message, now);
  set_reachable(session, true, now);
  if (!message.predecessor().empty() && session.predecessors.insert(message.predecessor()).second) {
    changes_.incarnations.insert(session.identity.incarnation());
  }
  if (message.has_probe_time_ns()) {
    session.answered_probe_time = std::min(Time(message.probe_time_ns()), now);
    session.unanswered_probe_time.reset();
  }
  record_report_age(session, message, now);
  if (!message.suspicions().refuted_addresses().empty()) {
    session.refuted_at = now;
  }
  if (message.has_load()) {
    record_load(session, message.load());
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    session.answers_probes |= status.probes_primaries();
    record_status(session, session.vswitches, status.vswitch_id(), status);
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    record_status(session, session.attachments, status.attachment_id(), status);
  }
}

void Observations::record_stalls(const Session& session, const proto::SwitchMessage& message,
                                 Time now) {
  for (const uint64_t address : message.suspicions().refuted_addresses()) {
    const Time* since = find_value(session.suspicions, address);
    if (since != nullptr && now < *since + kStallTimeout) {
      stalls_by_address_[address].stalled_at = now;
    }
  }
  for (const uint64_t address : message.suspicions().addresses()) {
    if (get_suspecting_switches(address).empty()) {
      stalls_by_address_[address].suspected_at = now;
      stalls_by_address_[address].reporter_address = session.identity.address();
    }
  }
  // Nobody probes a deposed primary, so its own message is the refutation. A mutual suspicion shows
  // a partition instead, and a Hello may come from a successor at the same address.
  if (StallRecord* record = find_value(stalls_by_address_, session.identity.address())) {
    const Time suspected_at = std::exchange(record->suspected_at, Time::min());
    if (now < suspected_at + kStallTimeout && !message.has_hello() &&
        std::ranges::count(session.reported_suspicions.addresses(), record->reporter_address) ==
            0) {
      record->stalled_at = now;
    }
  }
}

bool Observations::has_stalled_recently(uint64_t address, Time now) const {
  const StallRecord* record = find_value(stalls_by_address_, address);
  return record != nullptr && now < record->stalled_at + kStallHistory;
}

void Observations::set_reachable(Session& session, bool reachable, Time now) {
  const IncarnationId& incarnation = session.identity.incarnation();
  silence_queue_.erase({session.last_heard, incarnation});
  if (reachable) {
    session.last_heard = now;
    silence_queue_.emplace(now, incarnation);
  }
  if (session.reachable != reachable) {
    session.reachable = reachable;
    changes_.incarnations.insert(incarnation);
  }
  update_suspicions(session, now);
}

void Observations::update_suspicions(Session& session, Time now) {
  std::map<uint64_t, Time> suspicions;
  if (session.reachable) {
    for (const uint64_t address : session.reported_suspicions.addresses()) {
      const Time* since = find_value(session.suspicions, address);
      suspicions[address] = since != nullptr ? *since : now;
    }
  }
  const auto record_difference = [&](const auto& left, const auto& right, bool suspected) {
    for (const auto& [address, since] : left) {
      if (!right.contains(address)) {
        suspecting_by_address_.update(address, session.identity.incarnation(), suspected);
        changes_.addresses.insert(address);
        if (suspected) {
          newly_suspected_addresses_.insert(address);
        }
        changes_.incarnations.insert(session.identity.incarnation());
      }
    }
  };
  record_difference(suspicions, session.suspicions, true);
  record_difference(session.suspicions, suspicions, false);
  session.suspicions = std::move(suspicions);
}

void Observations::close_connection(ConnectionId connection, Time now) {
  if (const auto node = connections_.extract(connection)) {
    node.mapped()->connection.reset();
    connections_by_address_.update(node.mapped()->identity.address(), connection, false);
    set_reachable(*node.mapped(), false, now);
  }
}

void Observations::erase_session(const IncarnationId& incarnation) {
  if (const Session* session = find_session(incarnation)) {
    stalls_by_address_.erase(session->identity.address());
    incarnations_by_name_.update(session->identity.name(), incarnation, false);
    sessions_.erase_value(incarnation);
  }
}

void Observations::expire_silent_sessions(Time now) {
  while (!silence_queue_.empty() && silence_queue_.begin()->first + kSilenceTimeout <= now) {
    set_reachable(sessions_.find_or_insert(silence_queue_.begin()->second), false, now);
  }
}

void Observations::build_probes(Time now, std::vector<OutgoingMessage>& messages) {
  for (const uint64_t address : std::exchange(newly_suspected_addresses_, {})) {
    for (const ConnectionId connection : connections_by_address_.get_values(address)) {
      Session& session = *connections_.at(connection);
      if (!session.answers_probes) {
        continue;
      }
      session.unanswered_probe_time = session.unanswered_probe_time.value_or(now);
      messages.emplace_back(OutgoingMessage{.connection = connection})
          .message.set_probe_time_ns(now.count());
    }
  }
}

const Session* Observations::find_session(const IncarnationId& incarnation) const {
  return sessions_.find_value(incarnation);
}

const Session* Observations::find_connection(ConnectionId connection) const {
  Session* const* session = find_value(connections_, connection);
  return session != nullptr ? *session : nullptr;
}

const std::set<IncarnationId>& Observations::get_incarnations(const std::string& name) const {
  return incarnations_by_name_.get_values(name);
}

const std::set<IncarnationId>& Observations::get_suspecting_switches(uint64_t address) const {
  return suspecting_by_address_.get_values(address);
}

}  // namespace zinnia::reconciler
