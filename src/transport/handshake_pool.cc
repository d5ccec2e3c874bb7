#include "transport/handshake_pool.h"

#include <spdlog/spdlog.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>

#include "base/time.h"

namespace zinnia {
namespace {

namespace asio = boost::asio;
using asio::posix::stream_descriptor;
using boost::system::error_code;

constexpr Duration kHandshakeTimeout = 10s;
// Allows two connections of each of 2,000 switches.
constexpr size_t kMaxHandshakeCount = 4096;

}  // namespace

// An ssl::stream cannot change its executor. OpenSSL therefore works on the descriptor itself,
// where it reads no byte past the handshake, and the Stream is built afterwards.
struct HandshakePool::Handshake : std::enable_shared_from_this<Handshake> {
  Handshake(asio::thread_pool& threads, Stream::Socket socket, TlsIdentityPointer tls)
      : loop_executor(socket.get_executor()),
        identity(std::move(tls)),
        descriptor(asio::make_strand(threads), socket.release()),
        timer(descriptor.get_executor()) {}

  void start_handshake(TlsPurpose purpose) {
    session = identity->create_session(purpose);
    SSL_set_fd(session.get(), descriptor.native_handle());
    descriptor.non_blocking(true);
    timer.expires_after(kHandshakeTimeout);
    timer.async_wait([weak_self = weak_from_this()](error_code error) {
      if (const auto self = weak_self.lock(); self && !error) {
        self->descriptor.close();
      }
    });
    continue_handshake();
  }

  void continue_handshake() {
    ERR_clear_error();
    const int result = SSL_get_error(session.get(), SSL_accept(session.get()));
    if (result == SSL_ERROR_NONE) {
      deliver_stream();
    } else if (result == SSL_ERROR_WANT_READ || result == SSL_ERROR_WANT_WRITE) {
      descriptor.async_wait(result == SSL_ERROR_WANT_READ ? stream_descriptor::wait_read
                                                          : stream_descriptor::wait_write,
                            [self = shared_from_this()](error_code error) {
                              if (!error && self->descriptor.is_open()) {
                                self->continue_handshake();
                              }
                            });
    } else {
      const auto verification = SSL_get_verify_result(session.get());
      spdlog::warn("TLS handshake with {} failed: {}", peer_name,
                   verification == X509_V_OK ? take_openssl_error()
                                             : X509_verify_cert_error_string(verification));
    }
  }

  void deliver_stream() {
    // The protocol matters only to calls that create a socket.
    Stream::Socket socket(loop_executor, asio::ip::tcp::v4(), descriptor.release());
    asio::post(loop_executor,
               [stream = std::make_unique<Stream>(std::move(socket), identity, std::move(session)),
                on_done = std::move(callback)]() mutable { on_done(std::move(stream)); });
  }

  Stream::executor_type loop_executor;
  TlsIdentityPointer identity;
  stream_descriptor descriptor;
  asio::steady_timer timer;
  OpenSslPointer<SSL> session;
  std::string peer_name;
  Callback callback;
};

HandshakePool::~HandshakePool() {
  threads_.stop();
  threads_.join();
}

void HandshakePool::start_handshake(Stream::Socket socket, std::string peer_name,
                                    Callback callback) {
  if (handshakes_.size() == kMaxHandshakeCount &&
      std::erase_if(handshakes_, [](const auto& entry) { return entry.expired(); }) == 0) {
    if (const auto oldest = handshakes_.front().lock()) {
      asio::post(oldest->timer.get_executor(), [oldest] { oldest->descriptor.close(); });
    }
    handshakes_.pop_front();
  }
  const auto handshake = std::make_shared<Handshake>(threads_, std::move(socket), identity_);
  handshakes_.push_back(handshake);
  handshake->peer_name = std::move(peer_name);
  handshake->callback = std::move(callback);
  asio::post(handshake->descriptor.get_executor(),
             [handshake, purpose = purpose_] { handshake->start_handshake(purpose); });
}

}  // namespace zinnia
