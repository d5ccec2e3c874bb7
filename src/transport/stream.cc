#include "transport/stream.h"

#include <absl/random/random.h>

#include "base/clock.h"

namespace zinnia {
namespace {

// The delay is random, so that a switch does not close all of its connections at once.
constexpr int kMaxShutdownDelayMs = 500;

}  // namespace

Stream::Stream(Socket socket, TlsIdentityPointer identity, OpenSslPointer<SSL> session)
    : socket_(std::move(socket)),
      identity_(std::move(identity)),
      tls_(session ? std::make_unique<TlsStream>(socket_, session.release()) : nullptr),
      check_timer_(std::make_shared<boost::asio::steady_timer>(socket_.get_executor())) {
  if (tls_) {
    schedule_session_check();
  }
}

Stream::~Stream() = default;

void Stream::start_handshake(TlsPurpose purpose,
                             std::function<void(boost::system::error_code)> callback) {
  if (!identity_) {
    callback({});
    return;
  }
  tls_ = std::make_unique<TlsStream>(socket_, identity_->create_session(purpose).release());
  tls_->async_handshake(TlsStream::client, std::move(callback));
  schedule_session_check();
}

void Stream::schedule_session_check() {
  // All streams of a process share one wake-up per second.
  static const Duration kPhase = absl::Uniform(absl::BitGen(), 0, 1000) * 1ms;
  start_timer(1s - (read_clock() + kPhase) % 1s, [this] {
    const SSL* session = tls_->native_handle();
    if (SSL_get0_peer_certificate(session) == nullptr ||
        identity_->check_session(session, checked_version_)) {
      schedule_session_check();
      return;
    }
    start_timer(absl::Uniform(absl::BitGen(), 0, kMaxShutdownDelayMs) * 1ms, [this] {
      boost::system::error_code ignored;
      std::ignore = socket_.shutdown(Socket::shutdown_both, ignored);
    });
  });
}

void Stream::start_timer(Duration delay, std::function<void()> callback) {
  check_timer_->expires_after(delay);
  check_timer_->async_wait([this, timer = std::weak_ptr(check_timer_),
                            callback = std::move(callback)](boost::system::error_code error) {
    if (!error && !timer.expired() && socket_.is_open()) {
      callback();
    }
  });
}

std::optional<Principal> Stream::get_peer_principal() const {
  return tls_ ? zinnia::get_peer_principal(tls_->native_handle()) : std::nullopt;
}

}  // namespace zinnia
