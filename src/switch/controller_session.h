#pragma once

#include <functional>
#include <memory>

#include "transport/connection.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// The connection to one controller replica, re-established for as long as the session exists. It
// lives on the control thread, and answers the controller's probes there, so that a stall of the
// packet thread is not taken for the loss of the switch.
class ControllerSession {
 public:
  // Numbers the session's connections, so that a late hello or reply cannot reach a later one.
  using ConnectionId = uint64_t;

  struct Handlers {
    // Must arrange for send_hello() to be called.
    std::function<void(ConnectionId)> on_connected;
    std::function<void(ConnectionId, proto::ControllerMessage)> on_message;
    // Another process has taken the name of the switch.
    std::function<void()> on_replaced = [] {};
  };

  ControllerSession(EventLoop& loop, HostPort address, Handlers handlers,
                    TlsIdentityPointer tls = nullptr);

  // `hello` must cover every report that was passed to send_report() before this call.
  void send_hello(ConnectionId id, const proto::SwitchEnvelope& hello);
  // Does nothing until the current connection has carried its hello.
  void send_report(const proto::SwitchEnvelope& report);
  void send_reply(ConnectionId id, const proto::SwitchEnvelope& reply);

  // Closes the connection, and opens another after a backoff.
  void schedule_reconnect(const std::string& cause);

  // Whether send_report() has an effect.
  bool has_sent_hello() const { return hello_time_ != kNever; }
  // Whether earlier output is still waiting for the controller.
  bool is_backlogged() const { return connection_ && connection_->get_queued_bytes() > 0; }

 private:
  void start_connection();
  void handle_message(Bytes bytes);

  EventLoop& loop_;
  HostPort address_;
  Handlers handlers_;
  TlsIdentityPointer tls_;
  // The connect timeout or the reconnect delay.
  Timer timer_;
  std::unique_ptr<Connection> connection_;
  ConnectionId connection_id_ = 0;
  // kNever until the current connection has carried its hello.
  Time hello_time_ = kNever;
  Duration backoff_;
  std::string last_logged_cause_;
};

}  // namespace zinnia
