#include "transport/acceptor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "transport/handshake_pool.h"

namespace zinnia {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Accepting fails repeatedly while the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 100ms;
// With one per turn, clients would time out in the kernel's queue while the loop is busy.
constexpr int kMaxAcceptsPerTurn = 64;

// A child process must keep neither the port nor a connection.
void set_close_on_exec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

}  // namespace

absl::StatusOr<tcp::acceptor> open_listening_socket(boost::asio::io_context& context,
                                                    const HostPort& address,
                                                    std::optional<tcp> protocol) {
  try {
    tcp::resolver resolver(context);
    const std::string port = std::to_string(address.port);
    const auto endpoints =
        protocol ? resolver.resolve(*protocol, address.host, port, tcp::resolver::passive)
                 : resolver.resolve(address.host, port, tcp::resolver::passive);
    return tcp::acceptor(context, endpoints.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", format_host_port(address), error.code().message()));
  }
}

absl::StatusOr<std::unique_ptr<Acceptor>> Acceptor::create(EventLoop& loop, const HostPort& address,
                                                           TlsIdentityPointer tls,
                                                           TlsPurpose purpose,
                                                           StreamHandler on_accepted) {
  auto socket = open_listening_socket(loop.get_context(), address);
  if (!socket.ok()) {
    return socket.status();
  }
  return std::make_unique<Acceptor>(loop, *std::move(socket), std::move(tls), purpose,
                                    std::move(on_accepted));
}

Acceptor::Acceptor(EventLoop& loop, tcp::acceptor socket, TlsIdentityPointer tls,
                   TlsPurpose purpose, StreamHandler on_accepted)
    : socket_(std::make_shared<tcp::acceptor>(std::move(socket))),
      retry_timer_(loop),
      on_accepted_(std::move(on_accepted)),
      handshakes_(tls ? std::make_unique<HandshakePool>(std::move(tls), purpose) : nullptr) {
  set_close_on_exec(socket_->native_handle());
  socket_->non_blocking(true);
  accept_connection();
}

Acceptor::~Acceptor() = default;

void Acceptor::accept_connection() {
  socket_->async_accept(
      [this, acceptor = std::weak_ptr(socket_)](error_code error, tcp::socket socket) {
        if (acceptor.expired()) {
          return;
        }
        if (error) {
          spdlog::warn("cannot accept a connection: {}", error.message());
          retry_timer_.start(kAcceptRetryDelay, [this] { accept_connection(); });
          return;
        }
        for (int count = 1; !error; ++count) {
          start_stream(std::move(socket));
          if (acceptor.expired()) {
            return;
          }
          if (count == kMaxAcceptsPerTurn) {
            break;
          }
          socket = socket_->accept(error);
        }
        accept_connection();
      });
}

void Acceptor::start_stream(tcp::socket socket) {
  set_close_on_exec(socket.native_handle());
  error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);  // NOLINT(bugprone-unused-return-value)
  const tcp::endpoint endpoint = socket.remote_endpoint(ignored);
  const HostPort peer{endpoint.address().to_string(), endpoint.port()};
  const auto deliver_stream = [this, peer](std::unique_ptr<Stream> stream) {
    on_accepted_(std::move(stream), peer);
  };
  if (handshakes_) {
    handshakes_->start_handshake(std::move(socket), format_host_port(peer), deliver_stream);
  } else {
    deliver_stream(std::make_unique<Stream>(std::move(socket)));
  }
}

}  // namespace zinnia
