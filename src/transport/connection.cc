#include "transport/connection.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "transport/channel.h"

namespace zinnia {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Accepting fails repeatedly while the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 100ms;

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, const tcp::endpoint& endpoint, AcceptHandler on_accepted,
              ConnectionLimits limits)
      : acceptor_(std::make_shared<tcp::acceptor>(loop.get_context(), endpoint)),
        retry_timer_(loop),
        on_accepted_(std::move(on_accepted)),
        limits_(limits) {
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
          on_accepted_(std::make_unique<Connection>(
              std::make_shared<Connection::Channel>(std::move(socket), peer, limits_)));
        });
  }

  std::shared_ptr<tcp::acceptor> acceptor_;
  Timer retry_timer_;
  AcceptHandler on_accepted_;
  ConnectionLimits limits_;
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

std::unique_ptr<Connection> create_connection(EventLoop& loop, const HostPort& address,
                                              ConnectionLimits limits) {
  return std::make_unique<Connection>(
      std::make_shared<Connection::Channel>(loop.get_context(), address, limits));
}

absl::StatusOr<std::unique_ptr<Listener>> create_listener(EventLoop& loop, const HostPort& address,
                                                          Listener::AcceptHandler on_accepted,
                                                          ConnectionLimits limits) {
  try {
    const auto endpoints =
        tcp::resolver(loop.get_context())
            .resolve(address.host, std::to_string(address.port), tcp::resolver::passive);
    return std::make_unique<TcpListener>(loop, *endpoints.begin(), std::move(on_accepted), limits);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", format_host_port(address), error.code().message()));
  }
}

}  // namespace zinnia
