#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "tls/identity.h"
#include "transport/event_loop.h"
#include "transport/host_port.h"

namespace zinnia {

struct ConnectionLimits {
  // A longer incoming message closes the connection.
  size_t max_message_bytes = size_t{64} << 20;
  // A message sent while more than this is queued behind the write in progress closes the
  // connection.
  size_t max_queued_bytes = size_t{64} << 20;
};

// Handlers run from the event loop, never from inside a method of the connection. Each may destroy
// the connection.
struct ConnectionHandlers {
  // An outgoing connection is established. Optional.
  std::function<void()> on_connected;
  // `message` is valid during the call; see parse_message().
  std::function<void(Bytes message)> on_message;
  // The output queue has become empty. Optional.
  std::function<void()> on_drained;
  // The last call: the connection failed, was closed by the peer or exceeded a limit.
  std::function<void(const absl::Status& cause)> on_closed;
};

// A TCP stream of protobuf messages, each behind a 4-byte big-endian length. Destroying it closes
// the socket and discards queued output; no handler runs afterwards. TCP keepalive closes a
// connection whose peer's machine is silent for about 10 s. A paused peer process stays connected
// until its receive buffer has been full for as long.
class Connection {
 public:
  // Defined in transport/channel.h, which includes Asio.
  class Channel;

  explicit Connection(std::shared_ptr<Channel> channel);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Starts reading, after connecting if the connection is outgoing. Call once.
  void start(ConnectionHandlers handlers);

  // Queues `message` and never blocks. Messages queued in one callback share one write.
  void send_message(const google::protobuf::MessageLite& message);

  // Stops delivering messages, writes what is queued and then closes, which runs on_closed.
  void close_after_flush();

  // Bytes that the kernel has not yet accepted. To coalesce updates for a slow peer, send only
  // while this is zero and again in on_drained.
  size_t get_queued_bytes() const;
  // All input so far, including that of an incomplete message.
  uint64_t get_received_bytes() const;

  // HOST:PORT of the peer, for logs.
  const std::string& get_peer_name() const;
  // The subject of the peer's certificate. Absent on a plain connection.
  std::optional<Principal> get_peer_principal() const;

 private:
  std::shared_ptr<Channel> channel_;
};

// Returns an outgoing connection, which connects when it is started. Resolving a host name, unlike
// an IP address, starts a thread.
std::unique_ptr<Connection> create_connection(EventLoop& loop, const HostPort& address,
                                              ConnectionLimits limits = {},
                                              TlsIdentityPointer tls = nullptr);

// Accepts connections until it is destroyed.
class Listener {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Listener() = default;
  virtual uint16_t get_port() const = 0;
};

// With `tls`, handshakes run on another thread, and `on_accepted` gets only verified peers.
absl::StatusOr<std::unique_ptr<Listener>> create_listener(EventLoop& loop, const HostPort& address,
                                                          Listener::AcceptHandler on_accepted,
                                                          ConnectionLimits limits = {},
                                                          TlsIdentityPointer tls = nullptr);

[[nodiscard]] inline bool parse_message(Bytes bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace zinnia
