#pragma once

#include <optional>

#include "transport/event_loop.h"
#include "transport/host_port.h"
#include "transport/stream.h"

namespace zinnia {

class HandshakePool;

// Returns a listening socket on the first address that `address` resolves to, optionally within
// `protocol`. Port 0 selects a free port.
absl::StatusOr<boost::asio::ip::tcp::acceptor> open_listening_socket(
    boost::asio::io_context& context, const HostPort& address,
    std::optional<boost::asio::ip::tcp> protocol = std::nullopt);

// Accepts TCP connections on a loop. With an identity, it delivers only those that complete a TLS
// handshake.
class Acceptor {
 public:
  using StreamHandler = std::function<void(std::unique_ptr<Stream>, const HostPort& peer)>;

  // Port 0 selects a free port. `on_accepted` runs on the loop, and never after destruction.
  static absl::StatusOr<std::unique_ptr<Acceptor>> create(EventLoop& loop, const HostPort& address,
                                                          TlsIdentityPointer tls,
                                                          TlsPurpose purpose,
                                                          StreamHandler on_accepted);

  Acceptor(EventLoop& loop, boost::asio::ip::tcp::acceptor socket, TlsIdentityPointer tls,
           TlsPurpose purpose, StreamHandler on_accepted);
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;
  ~Acceptor();

  uint16_t get_port() const { return socket_->local_endpoint().port(); }

 private:
  void accept_connection();
  void start_stream(Stream::Socket socket);

  std::shared_ptr<boost::asio::ip::tcp::acceptor> socket_;
  Timer retry_timer_;
  StreamHandler on_accepted_;
  std::unique_ptr<HandshakePool> handshakes_;
};

}  // namespace zinnia
