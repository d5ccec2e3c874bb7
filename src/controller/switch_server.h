#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/address.h"
#include "controller/clock_offset.h"
#include "controller/drop_registry.h"
#include "controller/load_registry.h"
#include "reconciler/interface.h"
#include "transport/connection.h"

namespace zinnia {

struct SwitchServerOptions {
  // Timeouts are counted in ticks, and a pause of this process of any length is one tick.
  Duration tick_interval = 250ms;
  // A switch reports about once a second.
  int silence_timeout_ticks = 20;
  int query_timeout_ticks = 8;
};

struct SwitchServerHandlers {
  // A connection's first report has a Hello.
  std::function<void(ConnectionId, const proto::SwitchMessage&)> on_report;
  // While a connection is blocked, its updates must be held back and coalesced.
  std::function<void(ConnectionId, bool is_blocked)> on_blocked;
  // The last call for a connection that has reported.
  std::function<void(ConnectionId)> on_disconnect;
  // Why the store refuses the process in any case. A replaced one must learn that it is.
  std::function<absl::Status(const proto::Hello&)> check_hello = [](const proto::Hello&) {
    return absl::OkStatus();
  };
};

// The switches' connections to this replica. Used on the event loop's thread only.
class SwitchServer {
 public:
  using QueryCallback = std::function<void(absl::StatusOr<proto::QueryReply>)>;

  SwitchServer(EventLoop& loop, SwitchServerHandlers handlers, SwitchServerOptions options = {});

  absl::Status start(const HostPort& address, TlsIdentityPointer tls = nullptr);
  uint16_t get_port() const { return listener_->get_port(); }

  // Ignores a closed connection. A message with a `refusal` closes the connection.
  void send_message(ConnectionId id, const proto::ControllerMessage& message);

  // Runs `callback` exactly once, possibly before returning. The error is UNAVAILABLE after a
  // timeout, a disconnection or a reply with an `error`.
  void send_query(ConnectionId id, proto::Query query, QueryCallback callback);

  std::optional<ConnectionId> find_connection(const SwitchProcess& process) const;
  // Whether `process` is not connected and another process of its name is.
  bool is_replaced(const SwitchProcess& process) const;
  DropRegistry& get_drop_registry() { return drop_registry_; }
  LoadRegistry& get_load_registry() { return load_registry_; }

 private:
  struct PendingQuery {
    QueryCallback callback;
    uint64_t sent_tick = 0;
  };
  struct Session {
    std::unique_ptr<Connection> connection;
    // Absent until the Hello.
    std::optional<SwitchProcess> process;
    Address tunnel_address;
    proto::Registration registration;
    uint64_t last_input_tick = 0;
    uint64_t received_bytes = 0;
    bool is_blocked = false;
    // By query ID, which is the order of sending.
    std::map<uint64_t, PendingQuery> queries;
    ClockOffset clock_offset;
  };

  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_message(ConnectionId id, Bytes bytes);
  void handle_report(ConnectionId id, Session& session, const proto::SwitchMessage& report);
  // Returns the tunnel address of another connected process with the name in `hello`.
  std::optional<Address> find_name_conflict(const proto::Hello& hello) const;
  void handle_reply(Session& session, proto::QueryReply reply);
  void set_blocked(ConnectionId id, bool is_blocked);
  void refuse_connection(ConnectionId id, const std::string& reason);
  void close_connection(ConnectionId id, const std::string& cause);
  void run_tick();

  EventLoop& loop_;
  const SwitchServerHandlers handlers_;
  const SwitchServerOptions options_;
  std::unique_ptr<Listener> listener_;
  bool has_tls_ = false;
  Timer tick_timer_;
  uint64_t tick_ = 0;
  ConnectionId last_connection_id_ = 0;
  uint64_t last_query_id_ = 0;
  absl::flat_hash_map<ConnectionId, Session> sessions_;
  std::map<SwitchProcess, ConnectionId> connections_by_process_;
  DropRegistry drop_registry_;
  LoadRegistry load_registry_;
};

}  // namespace zinnia
