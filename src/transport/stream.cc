#include "transport/stream.h"

namespace zinnia {

Stream::Stream(Socket socket, TlsIdentityPointer identity, OpenSslPointer<SSL> session)
    : socket_(std::move(socket)),
      identity_(std::move(identity)),
      tls_(session ? std::make_unique<TlsStream>(socket_, session.release()) : nullptr) {}

Stream::~Stream() = default;

void Stream::start_handshake(TlsPurpose purpose,
                             std::function<void(boost::system::error_code)> callback) {
  if (!identity_) {
    callback({});
    return;
  }
  tls_ = std::make_unique<TlsStream>(socket_, identity_->create_session(purpose).release());
  tls_->async_handshake(TlsStream::client, std::move(callback));
}

std::optional<Principal> Stream::get_peer_principal() const {
  return tls_ ? zinnia::get_peer_principal(tls_->native_handle()) : std::nullopt;
}

}  // namespace zinnia
