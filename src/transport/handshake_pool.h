#pragma once

// Private to src/transport.

#include <boost/asio/thread_pool.hpp>
#include <map>
#include <set>

#include "transport/stream.h"

namespace zinnia {

// Runs the server side of TLS handshakes, so that a burst of connections does not occupy the event
// loop. Only the computations run on other threads. Under overload, those of begun handshakes come
// first and then those of the newest connections, because the oldest clients are about to give up.
// Destruction closes the connections whose handshakes are unfinished.
class HandshakePool {
 public:
  using Callback = std::function<void(std::unique_ptr<Stream>)>;

  HandshakePool(TlsIdentityPointer identity, TlsPurpose purpose)
      : identity_(std::move(identity)), purpose_(purpose) {}
  HandshakePool(const HandshakePool&) = delete;
  HandshakePool& operator=(const HandshakePool&) = delete;
  ~HandshakePool();

  // Runs `callback` on the executor of `socket` if the handshake succeeds. Logs a failure. Closes
  // the oldest unfinished handshake if there are kMaxHandshakeCount.
  void start_handshake(Stream::Socket socket, std::string peer_name, Callback callback);

 private:
  struct Handshake;

  void wait_for_socket(Handshake& handshake, Stream::Socket::wait_type type);
  void start_computations();
  // `result` is that of SSL_get_error().
  void handle_result(Handshake& handshake, int result);
  void erase_handshake(const Handshake& handshake);

  TlsIdentityPointer identity_;
  TlsPurpose purpose_;
  // By serial number.
  std::map<uint64_t, std::shared_ptr<Handshake>> handshakes_;
  uint64_t last_serial_ = 0;
  // The handshakes that wait for a thread: whether each has begun, and its serial number.
  std::set<std::pair<bool, uint64_t>> ready_handshakes_;
  size_t computation_count_ = 0;
  // Handlers hold a weak pointer to it, and do nothing after the pool's destruction.
  std::shared_ptr<void> lifetime_ = std::make_shared<char>();
  boost::asio::thread_pool threads_{4};
};

}  // namespace zinnia
