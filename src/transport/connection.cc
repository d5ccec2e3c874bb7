#include "transport/connection.h"

#include "transport/acceptor.h"
#include "transport/channel.h"

namespace zinnia {
namespace {

class TcpListener final : public Listener {
 public:
  explicit TcpListener(std::unique_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}

  uint16_t get_port() const override { return acceptor_->get_port(); }

 private:
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace

Connection::Connection(std::shared_ptr<Channel> channel) : channel_(std::move(channel)) {}
// NOLINTNEXTLINE(bugprone-exception-escape): channel_ is shared, so shared_from_this cannot throw.
Connection::~Connection() { channel_->detach(); }

void Connection::start(ConnectionHandlers handlers) { channel_->start(std::move(handlers)); }

void Connection::send_message(const google::protobuf::MessageLite& message) {
  channel_->send_message(message);
}

void Connection::close_after_flush() { channel_->close_after_flush(); }
size_t Connection::get_queued_bytes() const { return channel_->get_queued_bytes(); }

uint64_t Connection::get_received_bytes() const { return channel_->get_received_bytes(); }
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
  auto acceptor = Acceptor::create(
      loop, address, std::move(tls), TlsPurpose::kServer,
      [on_accepted = std::move(on_accepted), limits](std::unique_ptr<Stream> stream,
                                                     const HostPort& peer) {
        on_accepted(std::make_unique<Connection>(
            std::make_shared<Connection::Channel>(std::move(stream), peer, limits)));
      });
  if (!acceptor.ok()) {
    return acceptor.status();
  }
  return std::make_unique<TcpListener>(*std::move(acceptor));
}

}  // namespace zinnia
