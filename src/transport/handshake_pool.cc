#include "transport/handshake_pool.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/time.h"

namespace zinnia {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Duration kHandshakeTimeout = 10s;
// Allows two connections of each of 2,000 switches.
constexpr size_t kMaxHandshakeCount = 4096;
// Keeps the threads busy during a turn of the event loop. Their queue is in order of arrival.
constexpr size_t kMaxComputationCount = 32;

bool is_closed_by_peer(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

// An ssl::stream cannot change its executor. OpenSSL therefore works on the descriptor itself,
// where it reads no byte past the handshake, and the Stream is built afterwards.
struct HandshakePool::Handshake {
  // Runs on a thread of the pool, and returns the result of SSL_get_error().
  int process_input(int descriptor, TlsIdentity& identity, TlsPurpose purpose) {
    if (!session) {
      if (is_closed_by_peer(descriptor)) {
        return SSL_ERROR_ZERO_RETURN;
      }
      session = identity.create_session(purpose);
      SSL_set_fd(session.get(), descriptor);
    }
    ERR_clear_error();
    const int result = SSL_get_error(session.get(), SSL_accept(session.get()));
    if (result != SSL_ERROR_NONE && result != SSL_ERROR_WANT_READ &&
        result != SSL_ERROR_WANT_WRITE) {
      const auto verification = SSL_get_verify_result(session.get());
      spdlog::warn("TLS handshake with {} failed: {}", peer_name,
                   verification == X509_V_OK ? take_openssl_error()
                                             : X509_verify_cert_error_string(verification));
    }
    return result;
  }

  uint64_t serial;
  Stream::Socket socket;
  std::string peer_name;
  Callback callback;
  asio::steady_timer timer{socket.get_executor(), kHandshakeTimeout};
  bool has_begun = false;
  OpenSslPointer<SSL> session;
};

HandshakePool::~HandshakePool() {
  threads_.stop();
  threads_.join();
}

void HandshakePool::start_handshake(Stream::Socket socket, std::string peer_name,
                                    Callback callback) {
  if (handshakes_.size() == kMaxHandshakeCount) {
    erase_handshake(*handshakes_.begin()->second);
  }
  socket.native_non_blocking(true);
  const uint64_t serial = ++last_serial_;
  const auto handshake = std::make_shared<Handshake>(
      Handshake{serial, std::move(socket), std::move(peer_name), std::move(callback)});
  handshakes_[serial] = handshake;
  handshake->timer.async_wait([this, serial, lifetime = std::weak_ptr(lifetime_)](error_code) {
    if (!lifetime.expired() && handshakes_.contains(serial)) {
      erase_handshake(*handshakes_.at(serial));
    }
  });
  wait_for_socket(*handshake, Stream::Socket::wait_read);
}

// The socket closes at once, or else when a computation returns its pointer.
void HandshakePool::erase_handshake(const Handshake& handshake) {
  const uint64_t serial = handshake.serial;
  ready_handshakes_.erase({handshake.has_begun, serial});
  handshakes_.erase(serial);
}

void HandshakePool::wait_for_socket(Handshake& handshake, Stream::Socket::wait_type type) {
  handshake.socket.async_wait(
      type, [this, serial = handshake.serial, lifetime = std::weak_ptr(lifetime_)](error_code) {
        if (!lifetime.expired() && handshakes_.contains(serial)) {
          ready_handshakes_.emplace(handshakes_.at(serial)->has_begun, serial);
          start_computations();
        }
      });
}

void HandshakePool::start_computations() {
  for (; computation_count_ < kMaxComputationCount && !ready_handshakes_.empty();
       ++computation_count_) {
    std::shared_ptr<Handshake> next = handshakes_.at(
        ready_handshakes_.extract(std::prev(ready_handshakes_.end())).value().second);
    next->has_begun = true;
    asio::post(threads_,
               [this, handshake = next, descriptor = next->socket.native_handle(),
                loop = next->socket.get_executor(), lifetime = std::weak_ptr(lifetime_)]() mutable {
                 const int result = handshake->process_input(descriptor, *identity_, purpose_);
                 asio::post(loop, [this, lifetime, result, handshake = std::move(handshake)] {
                   if (!lifetime.expired()) {
                     handle_result(*handshake, result);
                   }
                 });
               });
  }
}

void HandshakePool::handle_result(Handshake& handshake, int result) {
  --computation_count_;
  start_computations();
  if (!handshakes_.contains(handshake.serial)) {
    return;
  }
  if (result == SSL_ERROR_WANT_READ || result == SSL_ERROR_WANT_WRITE) {
    wait_for_socket(handshake, result == SSL_ERROR_WANT_READ ? Stream::Socket::wait_read
                                                             : Stream::Socket::wait_write);
    return;
  }
  erase_handshake(handshake);
  if (result == SSL_ERROR_NONE) {
    handshake.callback(std::make_unique<Stream>(std::move(handshake.socket), identity_,
                                                std::move(handshake.session)));
  }
}

}  // namespace zinnia
