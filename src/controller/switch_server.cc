#include "controller/switch_server.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "base/clock.h"
#include "reconciler/switches/registration.h"

namespace zinnia {
namespace {

// A connection with more queued output than this receives no update until it has drained.
constexpr size_t kBlockingThresholdBytes = 64 * 1024;

// The name is not validated yet when it is first logged.
std::string format_name(const std::optional<SwitchProcess>& process) {
  constexpr size_t kMaxLoggedNameLength = 100;
  return process ? absl::CHexEscape(process->name.substr(0, kMaxLoggedNameLength)) : "(unnamed)";
}

absl::Status create_query_error(const std::optional<SwitchProcess>& process,
                                const std::string& cause,
                                absl::StatusCode code = absl::StatusCode::kUnavailable) {
  return absl::Status(code,
                      fmt::format("query to switch {} failed: {}", format_name(process), cause));
}

// Keys are sent, and reports are attributed, by name and by incarnation.
absl::Status check_identity(const Connection& connection, const proto::Hello& hello) {
  if (connection.get_peer_principal() != Principal{Role::kSwitch, hello.name()}) {
    return absl::PermissionDeniedError("the certificate is not that of the switch in the Hello");
  }
  // The reconciler refuses another version with a more useful message.
  if (is_feature_level_known(hello.protocol_version()) &&
      bind_incarnation(hello.incarnation(), hello.name()) != hello.incarnation()) {
    return absl::PermissionDeniedError("the incarnation is not one of the switch in the Hello");
  }
  return absl::OkStatus();
}

void set_record_times(ClockOffset& clock_offset, proto::QueryReply& reply) {
  const Time now = read_clock();
  const Time reply_time =
      reply.time_ns() == 0 ? now : clock_offset.convert_time(Time(reply.time_ns()), now);
  const double unix_time_s = (read_unix_time() - (now - reply_time)) / 1.0s;
  for (proto::MappingRecord& record : *reply.mutable_mapping_log()->mutable_records()) {
    record.set_time_s(unix_time_s - record.age_s());
  }
}

}  // namespace

SwitchServer::SwitchServer(EventLoop& loop, SwitchServerHandlers handlers,
                           SwitchServerOptions options)
    : loop_(loop), handlers_(std::move(handlers)), options_(options), tick_timer_(loop) {}

absl::Status SwitchServer::start(const HostPort& address, TlsIdentityPointer tls) {
  has_tls_ = tls != nullptr;
  auto listener = create_listener(
      loop_, address,
      [this](std::unique_ptr<Connection> connection) { accept_connection(std::move(connection)); },
      {}, std::move(tls));
  if (!listener.ok()) {
    return listener.status();
  }
  listener_ = *std::move(listener);
  run_tick();
  return absl::OkStatus();
}

void SwitchServer::send_message(ConnectionId id, const proto::ControllerMessage& message) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) {
    return;
  }
  Connection& connection = *found->second.connection;
  connection.send_message(message);
  if (!message.refusal().empty()) {
    spdlog::warn("refused switch {} at {}: {}", format_name(found->second.process),
                 connection.get_peer_name(), absl::CHexEscape(message.refusal()));
    connection.close_after_flush();
  } else if (connection.get_queued_bytes() > kBlockingThresholdBytes) {
    set_blocked(id, true);
  }
}

void SwitchServer::send_query(ConnectionId id, proto::Query query, QueryCallback callback) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) {
    callback(absl::UnavailableError("the queried switch has disconnected"));
    return;
  }
  query.set_id(++last_query_id_);
  found->second.queries[query.id()] = {std::move(callback), tick_};
  proto::ControllerMessage message;
  *message.add_queries() = std::move(query);
  send_message(id, message);
}

std::optional<ConnectionId> SwitchServer::find_connection(const SwitchProcess& process) const {
  const auto found = connections_by_process_.find(process);
  return found == connections_by_process_.end() ? std::nullopt : std::optional(found->second);
}

bool SwitchServer::is_replaced(const SwitchProcess& process) const {
  const auto same_name_connection = connections_by_process_.lower_bound({process.name, ""});
  return !find_connection(process) && same_name_connection != connections_by_process_.end() &&
         same_name_connection->first.name == process.name;
}

void SwitchServer::accept_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = ++last_connection_id_;
  connection->start({
      .on_message = [this, id](Bytes bytes) { handle_message(id, bytes); },
      .on_drained = [this, id] { set_blocked(id, false); },
      .on_closed =
          [this, id](const absl::Status& cause) {
            close_connection(id, std::string(cause.message()));
          },
  });
  sessions_[id] = {.connection = std::move(connection), .last_input_tick = tick_};
}

void SwitchServer::handle_message(ConnectionId id, Bytes bytes) {
  Session& session = sessions_.at(id);
  proto::SwitchEnvelope envelope;
  if (!parse_message(bytes, envelope)) {
    refuse_connection(id, fmt::format("a message of {} bytes is not a SwitchEnvelope of control "
                                      "protocol version {}",
                                      bytes.size(), kMaxFeatureLevel));
  } else if (envelope.report().has_hello() == session.process.has_value()) {
    refuse_connection(id, "the first message of a connection, and no other, must carry a Hello");
  } else if (envelope.has_report()) {
    handle_report(id, session, envelope.report());
  } else if (envelope.has_reply()) {
    handle_reply(session, std::move(*envelope.mutable_reply()));
  }
}

void SwitchServer::handle_report(ConnectionId id, Session& session,
                                 const proto::SwitchMessage& report) {
  if (report.has_hello()) {
    const proto::Hello& hello = report.hello();
    if (const absl::Status status =
            has_tls_ ? check_identity(*session.connection, hello) : absl::OkStatus();
        !status.ok()) {
      refuse_connection(id, std::string(status.message()));
      return;
    }
    // Registering the newcomer would declare every replica of the running process lost.
    if (const std::optional<Address> address = find_name_conflict(hello)) {
      absl::Status status = handlers_.check_hello(hello);
      status.Update(absl::FailedPreconditionError(
          fmt::format("switch {} is already running at {}; stop it or use another --name",
                      hello.name(), format_address(*address))));
      refuse_connection(id, std::string(status.message()));
      return;
    }
    session.process = {hello.name(), hello.incarnation()};
    session.tunnel_address = {hello.address()};
    session.registration = hello.registration();
    connections_by_process_[*session.process] = id;
    spdlog::info("switch {} connected from {}", format_name(session.process),
                 session.connection->get_peer_name());
  }
  drop_registry_.record_message(*session.process, report);
  load_registry_.record_final_statistics(*session.process, report);
  if (report.has_load()) {
    session.clock_offset.convert_time(Time(report.load().time_ns()), read_clock());
    load_registry_.record_report(*session.process, report.load());
  }
  handlers_.on_report(id, report);
}

// A process with the same tunnel address is a successor, whose predecessor's connection may stay
// open for some seconds after a power failure. So is one that a lost write registered later.
std::optional<Address> SwitchServer::find_name_conflict(const proto::Hello& hello) const {
  for (auto other = connections_by_process_.lower_bound({hello.name(), ""});
       other != connections_by_process_.end() && other->first.name == hello.name(); ++other) {
    const Session& session = sessions_.at(other->second);
    if (session.tunnel_address.value != hello.address() &&
        !reconciler::is_registered_before(session.registration, hello.registration())) {
      return session.tunnel_address;
    }
  }
  return std::nullopt;
}

void SwitchServer::handle_reply(Session& session, proto::QueryReply reply) {
  auto query = session.queries.extract(reply.id());
  if (query.empty()) {
    return;  // The query has timed out.
  }
  if (!reply.error().empty()) {
    query.mapped().callback(create_query_error(
        session.process, reply.error(),
        reply.error_code() == 0 ? absl::StatusCode::kUnavailable
                                : static_cast<absl::StatusCode>(reply.error_code())));
    return;
  }
  if (reply.has_mapping_log()) {
    set_record_times(session.clock_offset, reply);
  }
  drop_registry_.record_counters(*session.process, reply.statistics());
  query.mapped().callback(std::move(reply));
}

void SwitchServer::set_blocked(ConnectionId id, bool is_blocked) {
  if (std::exchange(sessions_.at(id).is_blocked, is_blocked) != is_blocked) {
    handlers_.on_blocked(id, is_blocked);
  }
}

void SwitchServer::refuse_connection(ConnectionId id, const std::string& reason) {
  proto::ControllerMessage message;
  message.set_refusal(reason);
  send_message(id, message);
}

void SwitchServer::close_connection(ConnectionId id, const std::string& cause) {
  const Session session = std::move(sessions_.extract(id).mapped());
  if (!session.process) {
    return;
  }
  spdlog::info("switch {} disconnected: {}", format_name(session.process), cause);
  if (find_connection(*session.process) == id) {
    connections_by_process_.erase(*session.process);
  }
  handlers_.on_disconnect(id);
  for (const auto& [query_id, query] : session.queries) {
    query.callback(create_query_error(session.process, cause));
  }
}

void SwitchServer::run_tick() {
  ++tick_;
  const auto has_elapsed = [this](uint64_t start_tick, int timeout_ticks) {
    return tick_ > start_tick + timeout_ticks;
  };
  const auto format_silence = [this](int ticks) {
    return fmt::format("no answer for {} ms", ticks * options_.tick_interval / 1ms);
  };
  std::vector<ConnectionId> silent_ids;
  for (auto& [id, session] : sessions_) {
    auto& queries = session.queries;
    while (!queries.empty() &&
           has_elapsed(queries.begin()->second.sent_tick, options_.query_timeout_ticks)) {
      queries.extract(queries.begin())
          .mapped()
          .callback(
              create_query_error(session.process, format_silence(options_.query_timeout_ticks)));
    }
    // The Hello of a switch with many slices can take longer than the timeout.
    if (const uint64_t bytes = session.connection->get_received_bytes();
        std::exchange(session.received_bytes, bytes) != bytes) {
      session.last_input_tick = tick_ - 1;
    }
    if (has_elapsed(session.last_input_tick, options_.silence_timeout_ticks)) {
      silent_ids.push_back(id);
    }
  }
  for (const ConnectionId id : silent_ids) {
    close_connection(id, format_silence(options_.silence_timeout_ticks));
  }
  tick_timer_.start(options_.tick_interval, [this] { run_tick(); });
}

}  // namespace zinnia
