#pragma once

// Private to src/transport.

#include <optional>

#include "transport/connection.h"
#include "transport/stream.h"

namespace zinnia {

// The state of a Connection. Pending Asio operations share it, so it may outlive the Connection.
class Connection::Channel : public std::enable_shared_from_this<Channel> {
 public:
  // Wraps an accepted socket.
  Channel(std::unique_ptr<Stream> stream, const HostPort& peer, ConnectionLimits limits);
  // Connects to `peer` in start().
  Channel(boost::asio::io_context& context, const HostPort& peer, ConnectionLimits limits,
          TlsIdentityPointer tls);

  void start(ConnectionHandlers handlers);
  void send_message(const google::protobuf::MessageLite& message);
  void close_after_flush();
  // Closes the socket and suppresses every later handler.
  void detach();

  size_t get_queued_bytes() const { return queued_.size() + writing_.size(); }
  uint64_t get_received_bytes() const { return received_bytes_; }
  const std::string& get_peer_name() const { return peer_name_; }
  std::optional<Principal> get_peer_principal() const { return stream_->get_peer_principal(); }

 private:
  void connect_to_peer();
  void handle_connected(boost::system::error_code error);
  void start_transfers();
  void read_input();
  void deliver_messages();
  void schedule_write();
  void write_output();
  void close_with(const absl::Status& cause);
  // Closes the connection on `error`. Returns whether it is still open.
  bool check_result(boost::system::error_code error);

  std::unique_ptr<Stream> stream_;
  std::optional<HostPort> connect_address_;
  std::string peer_name_;
  ConnectionLimits limits_;
  ConnectionHandlers handlers_;
  ByteVector input_;
  size_t input_size_ = 0;
  uint64_t received_bytes_ = 0;
  ByteVector queued_;
  ByteVector writing_;
  bool is_established_ = false;
  bool is_write_pending_ = false;
  bool is_flushing_ = false;
  bool is_closed_ = false;
  bool is_detached_ = false;
};

}  // namespace zinnia
