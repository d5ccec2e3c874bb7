#include "reconciler/state/observations.h"

#include "base/stall_limits.h"
#include "reconciler/state/claim_keys.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

uint64_t get_shard_map_version(const Session& session, EndpointId id) {
  uint64_t version = 0;
  if (const proto::VSwitchStatus* status = find_value(session.vswitches, id)) {
    for (const proto::ReplicaStatus& replica : status->replicas()) {
      version = std::max(version, replica.shard_map_version());
    }
  }
  return version;
}

// Reports that queued during a stall follow each other closely, and would measure the burst.
constexpr uint64_t kMinLoadIntervalNs = 500'000'000;
constexpr double kCpuAverageWeight = 0.4;
// CPU time beyond this is not caused by the packets, but for example by a state copy.
constexpr double kMaxCpuPerPacketS = 50e-6;
constexpr double kMinBusyCpu = 0.5;

bool is_primary(const Session& session, EndpointId id) {
  if (const proto::AttachmentStatus* attachment = find_value(session.attachments, id)) {
    return attachment->epoch() != 0 && !attachment->has_lane();
  }
  const proto::VSwitchStatus* status = find_value(session.vswitches, id);
  return status != nullptr &&
         std::ranges::count(status->replicas(), proto::ReplicaStatus::ROLE_PRIMARY,
                            &proto::ReplicaStatus::role) != 0;
}

// The averages of work and packets start at the first measured interval, not at zero.
double get_work_weight(const Session& session) {
  return session.load_report_count <= 2 ? 1 : kCpuAverageWeight;
}

// Returns false if the report is ignored.
bool record_load(Session& session, const proto::LoadReport& report) {
  if (session.report_time_ns != 0 && report.time_ns() > session.report_time_ns &&
      report.time_ns() - session.report_time_ns < kMinLoadIntervalNs) {
    return false;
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
    const bool has_primary_role = is_primary(session, endpoint.endpoint_id());
    loads[endpoint.endpoint_id()] = {
        .resources = {.flows = endpoint.entry_count(),
                      .packets_per_s = static_cast<uint64_t>(packets_per_s),
                      .memory_bytes = endpoint.state_bytes()},
        .packets_in = endpoint.packets_in(),
        .packets_out = endpoint.packets_out(),
        .output_packets_per_s =
            previous != nullptr ? compute_rate(previous->packets_out, endpoint.packets_out()) : 0.0,
        .entries_copied = endpoint.entries_copied(),
        .is_primary = has_primary_role,
        .has_complete_rate = has_primary_role && previous != nullptr && previous->is_primary,
        .copy_age = Duration(endpoint.copy_age_ns()),
        .shard_map_version = get_shard_map_version(session, endpoint.endpoint_id()),
        .former_shard_map_version = previous != nullptr ? previous->shard_map_version : 0};
  }
  session.peer_addresses.clear();
  for (const auto& entry : report.peer_rtts_ns()) {
    session.peer_addresses.push_back(entry.first);
  }
  ++session.load_report_count;
  session.loads = std::move(loads);
  session.cpu_utilization = compute_rate(session.busy_ns, report.busy_ns()) / 1e9;
  session.average_cpu_utilization +=
      kCpuAverageWeight * (session.cpu_utilization - session.average_cpu_utilization);
  const double work = std::min(session.cpu_utilization,
                               compute_rate(session.thread_cpu_ns, report.thread_cpu_ns()) / 1e9);
  session.average_work += get_work_weight(session) * (work - session.average_work);
  session.thread_cpu_ns = report.thread_cpu_ns();
  session.report_time_ns = report.time_ns();
  session.busy_ns = report.busy_ns();
  session.drops = report.drops();
  session.memory_bytes = report.memory_bytes();
  return true;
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

Resources get_usage(const Session& session, const EndpointLoad& load) {
  Resources usage = load.resources;
  if (session.identity.gateway()) {
    usage.packets_per_s += static_cast<uint64_t>(load.output_packets_per_s);
  }
  return usage;
}

Resources sum_usage(const Session& session) {
  Resources total;
  for (const auto& [id, load] : session.loads) {
    total += get_usage(session, load);
  }
  return total;
}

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
  index_reported_endpoints(session, false);
  session.identity = hello;
  session.identity.clear_placements();
  session.placements.clear();
  session.slice_keys.clear();
  for (const proto::Placement& placement : hello.placements()) {
    session.placements[placement.vswitch_id()] = placement;
  }
  session.connection = connection;
  session.vswitches.clear();
  session.attachments.clear();
  session.attachment_versions.clear();
  session.reported_suspicions.Clear();
  connections_[connection] = &session;
  incarnations_by_name_.update(hello.name(), hello.incarnation(), true);
  index_reported_endpoints(session, true);
  return replaced;
}

void Observations::index_reported_endpoints(const Session& session, bool is_present) {
  for (const auto& [id, placement] : session.placements) {
    reporting_by_endpoint_.update(id, session.identity.incarnation(), is_present);
    reports_by_slice_name_.update(placement.outline().slice_name(),
                                  {session.identity.incarnation(), id}, is_present);
  }
  for (const auto& [id, status] : session.vswitches) {
    reporting_by_endpoint_.update(id, session.identity.incarnation(), is_present);
  }
  for (const auto& [id, status] : session.attachments) {
    index_attachment(session, status, is_present);
  }
}

void Observations::index_attachment(const Session& session, const proto::AttachmentStatus& status,
                                    bool is_present) {
  const ReportKey report{session.identity.incarnation(), status.attachment_id()};
  reporting_by_endpoint_.update(report.second, report.first, is_present);
  reports_by_slice_name_.update(status.slice_name(), report, is_present);
  for (const std::string& key : list_claim_index_keys(status, session.identity.name())) {
    reports_by_claim_key_.update(key, report, is_present);
  }
}

void Observations::record_message(ConnectionId connection, const proto::SwitchMessage& message,
                                  Time now) {
  Session& session = *connections_.at(connection);
  if (message.has_hello()) {
    session.had_endpoints_at_hello = message.vswitches_size() + message.attachments_size() != 0;
    session.former_attachments = message.former_attachments();
  }
  if (message.has_suspicions()) {
    session.reported_suspicions = message.suspicions();
  }
  set_reachable(session, true, now);
  if (message.has_mount_table()) {
    *session.identity.mutable_mount_table() = message.mount_table();
    changes_.incarnations.insert(session.identity.incarnation());
  }
  if (message.is_stopping() && !session.identity.is_stopping()) {
    session.identity.set_is_stopping(true);
    changes_.incarnations.insert(session.identity.incarnation());
  }
  if (message.is_orphaned_output_drained()) {
    session.identity.clear_has_orphaned_output();
  }
  session.slice_keys.insert(message.slice_keys().begin(), message.slice_keys().end());
  if (!message.predecessor().empty() && session.predecessors.insert(message.predecessor()).second) {
    changes_.incarnations.insert(session.identity.incarnation());
  }
  if (message.has_load() && record_load(session, message.load())) {
    attribute_cpu_load(session);
    if (message.load().excess_stall_ratio() > kMinStallingRatio) {
      stalling_switches_.insert(session.identity.incarnation());
    } else if (message.load().excess_stall_ratio() <= kMaxSteadyRatio) {
      stalling_switches_.erase(session.identity.incarnation());
    }
    for (const proto::EndpointStatistics& endpoint : message.load().endpoints()) {
      if (endpoint.has_traffic()) {
        traffic_[endpoint.endpoint_id()] = endpoint.traffic();
      }
    }
  }
  for (const proto::MoveReport& report : message.move_reports()) {
    if (report.has_traffic() && session.vswitches.contains(report.endpoint_id())) {
      traffic_[report.endpoint_id()] = report.traffic();
    }
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    record_status(session, session.vswitches, status.vswitch_id(), status);
    reporting_by_endpoint_.update(
        status.vswitch_id(), session.identity.incarnation(),
        !status.removed() || session.placements.contains(status.vswitch_id()));
    const auto has_replica = [&](const IncarnationId& incarnation) {
      return find_session(incarnation)->vswitches.contains(status.vswitch_id());
    };
    if (status.removed() &&
        std::ranges::none_of(get_reporting_switches(status.vswitch_id()), has_replica)) {
      primary_rates_.erase(status.vswitch_id());
      busy_packet_costs_s_.erase(status.vswitch_id());
      traffic_.erase(status.vswitch_id());
    }
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    if (const auto* former = find_value(session.attachments, status.attachment_id())) {
      index_attachment(session, *former, false);
    }
    record_status(session, session.attachments, status.attachment_id(), status);
    if (!status.removed()) {
      index_attachment(session, status, true);
    } else if (get_reporting_switches(status.attachment_id()).empty()) {
      primary_rates_.erase(status.attachment_id());
    }
    if (!status.has_orphaned_output()) {
      session.attachment_versions[status.attachment_id()] =
          status.removed() && status.version() == 0 ? kDeletedVersion : status.version();
    }
  }
  if (session.vswitches.empty() && session.attachments.empty()) {
    session.had_endpoints_at_hello = false;
  }
}

// Divides the switch's CPU load among its replicas in proportion to their packets.
void Observations::attribute_cpu_load(Session& session) {
  double total_packets_per_s = 0;
  for (const auto& [id, load] : session.loads) {
    total_packets_per_s += static_cast<double>(get_usage(session, load).packets_per_s);
    if (const Resources* rates =
            load.is_primary || session.identity.gateway() ? nullptr : find_primary_rates(id)) {
      total_packets_per_s += kBackupCpuShare * static_cast<double>(rates->packets_per_s);
    }
  }
  session.average_packets_per_s +=
      get_work_weight(session) * (total_packets_per_s - session.average_packets_per_s);
  // The cost of a packet falls as the rate rises, so it is not extrapolated to a higher rate.
  const double cpu_per_packet_s = std::min(
      session.average_work / std::max({session.average_packets_per_s, total_packets_per_s, 1.0}),
      kMaxCpuPerPacketS);
  for (auto& [id, load] : session.loads) {
    load.resources.cpu =
        cpu_per_packet_s * static_cast<double>(get_usage(session, load).packets_per_s);
    if (load.has_complete_rate) {
      primary_rates_[id] = {.packets_per_s = get_usage(session, load).packets_per_s,
                            .cpu = load.resources.cpu};
      if (load.resources.cpu >= kMinBusyCpu && !session.identity.gateway()) {
        busy_packet_costs_s_[id] = session.average_work / session.average_packets_per_s;
      }
    }
  }
}

absl::Status Observations::check_rates_known() const {
  for (const auto& [incarnation, session] : get_sessions()) {
    if (session.reachable && !session.placements.empty() && session.load_report_count < 2) {
      return absl::AbortedError("this controller has not yet measured the load of switch " +
                                session.identity.name());
    }
  }
  return absl::OkStatus();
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

bool Observations::has_unrefuted_suspicion(const Session& session) const {
  const Time* since = find_value(long_suspicions_, session.identity.address());
  return since != nullptr && session.last_heard <= *since;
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
        if (since + kMemberFailureTimeout <= now) {
          long_suspicions_[address] = since;
        }
        changes_.addresses.insert(address);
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
    set_reachable(*node.mapped(), false, now);
  }
}

std::set<std::string> Observations::list_stalling_machines() const {
  std::set<std::string> machines;
  for (const IncarnationId& incarnation : stalling_switches_) {
    if (const Session* session = find_session(incarnation); session->reachable) {
      machines.insert(session->identity.machine());
    }
  }
  return machines;
}

void Observations::erase_session(const IncarnationId& incarnation) {
  stalling_switches_.erase(incarnation);
  if (const Session* session = find_session(incarnation)) {
    long_suspicions_.erase(session->identity.address());
    incarnations_by_name_.update(session->identity.name(), incarnation, false);
    index_reported_endpoints(*session, false);
    sessions_.erase_value(incarnation);
  }
}

void Observations::expire_silent_sessions(Time now) {
  while (!silence_queue_.empty() && silence_queue_.begin()->first + kSilenceTimeout <= now) {
    set_reachable(sessions_.find_or_insert(silence_queue_.begin()->second), false, now);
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
