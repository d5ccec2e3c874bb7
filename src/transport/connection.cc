#include "transport/connection.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "transport/channel.h"
#include "transport/handshake_thread.h"

namespace zinnia {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Accepting fails repeatedly while the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 100ms;

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, const tcp::endpoint& endpoint, AcceptHandler on_accepted,
              ConnectionLimits limits, TlsIdentityPointer tls)
      : acceptor_(std::make_shared<tcp::acceptor>(loop.get_context(), endpoint)),
        retry_timer_(loop),
        on_accepted_(std::move(on_accepted)),
        limits_(limits),
        handshakes_(tls ? std::make_unique<HandshakeThread>(std::move(tls)) : nullptr) {
    // A child process must not keep the port.
    fcntl(acceptor_->native_handle(), F_SETFD, FD_CLOEXEC);
    accept_connection();
  }

  uint16_t get_port() const override { return acceptor_->local_endpoint().port(); }

 private:
  void accept_connection() {
    acceptor_->async_accept(
        [this, acceptor = std::weak_ptr(acceptor_)](error_code error, tcp::socket socket) {
          if (acceptor.expired()) {
            return;
          }
          if (error) {
            spdlog::warn("cannot accept a connection: {}", error.message());
            retry_timer_.start(kAcceptRetryDelay, [this] { accept_connection(); });
            return;
          }
          const tcp::endpoint endpoint = socket.remote_endpoint(error);
          const HostPort peer{endpoint.address().to_string(), endpoint.port()};
          accept_connection();
          start_connection(std::move(socket), peer);
        });
  }

  void start_connection(tcp::socket socket, const HostPort& peer) {
    const auto deliver_stream =
        [this, peer, acceptor = std::weak_ptr(acceptor_)](std::unique_ptr<Stream> stream) {
          if (!acceptor.expired()) {
            on_accepted_(std::make_unique<Connection>(
                std::make_shared<Connection::Channel>(std::move(stream), peer, limits_)));
          }
        };
    if (handshakes_) {
      handshakes_->start_handshake(std::move(socket), format_host_port(peer), deliver_stream);
    } else {
      deliver_stream(std::make_unique<Stream>(std::move(socket)));
    }
  }

  std::shared_ptr<tcp::acceptor> acceptor_;
  Timer retry_timer_;
  AcceptHandler on_accepted_;
  ConnectionLimits limits_;
  std::unique_ptr<HandshakeThread> handshakes_;
};

}  // namespace

Connection::Connection(std::shared_ptr<Channel> channel) : channel_(std::move(channel)) {}
Connection::~Connection() { channel_->detach(); }

void Connection::start(ConnectionHandlers handlers) { channel_->start(std::move(handlers)); }

void Connection::send_message(const google::protobuf::MessageLite& message) {
  channel_->send_message(message);
}

void Connection::close_after_flush() { channel_->close_after_flush(); }
size_t Connection::get_queued_bytes() const { return channel_->get_queued_bytes(); }
const std::string& Connection::get_peer_name() const { return channel_->get_peer_name(); }

std::optional<Principal> Connection::get_peer_principal() const {
  return channel_->get_peer_principal();
}

std::unique_ptr<Connection> create_connection(EventLoop& loop, const HostPort& address,
                                              ConnectionLimits limits, TlsIdentityPointer tls) {
  return std::make_unique<Connection>(
      std::make_shared<Connection::Channel>(loop.get_context(), address, limits, std::move(tls)));
}

absl::StatusOr<std::unique_ptr<Listener>> create_listener(EventLoop& loop, const HostPort& address,
                                                          Listener::AcceptHandler on_accepted,
                                                          ConnectionLimits limits,
                                                          TlsIdentityPointer tls) {
  try {
    const auto endpoints =
        tcp::resolver(loop.get_context())
            .resolve(address.host, std::to_string(address.port), tcp::resolver::passive);
    return std::make_unique<TcpListener>(loop, *endpoints.begin(), std::move(on_accepted), limits,
                                         std::move(tls));
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", format_host_port(address), error.code().message()));
  }
}

}  // namespace zinnia
