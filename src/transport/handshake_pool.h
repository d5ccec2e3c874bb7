#pragma once

// Private to src/transport.

#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "transport/stream.h"

namespace zinnia {

// Runs the server side of TLS handshakes, so that a burst of connections does not occupy the event
// loop. Destruction closes the connections whose handshakes are unfinished.
class HandshakePool {
 public:
  using Callback = std::function<void(std::unique_ptr<Stream>)>;

  HandshakePool(TlsIdentityPointer identity, TlsPurpose purpose)
      : identity_(std::move(identity)), purpose_(purpose) {}
  HandshakePool(const HandshakePool&) = delete;
  HandshakePool& operator=(const HandshakePool&) = delete;
  ~HandshakePool();

  // Runs `callback` on the executor of `socket` if the handshake succeeds, possibly after this
  // object's destruction. Logs a failure. Closes the oldest unfinished handshake if
  // kMaxHandshakeCount are running.
  void start_handshake(Stream::Socket socket, std::string peer_name, Callback callback);

 private:
  struct Handshake;

  TlsIdentityPointer identity_;
  TlsPurpose purpose_;
  // Oldest first. A finished handshake leaves an expired pointer.
  std::deque<std::weak_ptr<Handshake>> handshakes_;
  boost::asio::thread_pool threads_{4};
};

}  // namespace zinnia
