#pragma once

// Private to src/transport.

#include <boost/asio/thread_pool.hpp>

#include "transport/stream.h"

namespace zinnia {

// Runs the server side of TLS handshakes, so that a burst of connections does not occupy the event
// loop. Destruction closes the connections whose handshakes are unfinished.
class HandshakeThread {
 public:
  using Callback = std::function<void(std::unique_ptr<Stream>)>;

  explicit HandshakeThread(TlsIdentityPointer identity) : identity_(std::move(identity)) {}
  HandshakeThread(const HandshakeThread&) = delete;
  HandshakeThread& operator=(const HandshakeThread&) = delete;
  ~HandshakeThread();

  // Runs `callback` on the executor of `socket` if the handshake succeeds, possibly after this
  // object's destruction. Logs a failure.
  void start_handshake(Stream::Socket socket, std::string peer_name, Callback callback);

 private:
  struct Handshake;

  TlsIdentityPointer identity_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace zinnia
