#include "store/peer_proxy.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "store/connection.h"

namespace zinnia::kv {
namespace {

using boost::asio::buffer;
using boost::system::error_code;
using namespace std::string_view_literals;

// Version 5, with the methods "no authentication" and "password". The reply selects the latter.
constexpr std::string_view kGreeting = "\5\2\0\2"sv;
constexpr std::string_view kGreetingReply = "\5\2"sv;
// Version 1 and the user name. The password's size and the password follow.
constexpr std::string_view kCredentialsPrefix = "\1\4etcd"sv;
constexpr std::string_view kCredentialsReply = "\1\0"sv;
// CONNECT to a host name. The name's size, the name and the port follow.
constexpr std::string_view kRequestPrefix = "\5\1\0\3"sv;
constexpr std::string_view kSuccessReply = "\5\0\0\1\0\0\0\0\0\0"sv;

// Each step starts the next one. Any error, or the end of either direction, closes both sockets.
class ProxyConnection : public std::enable_shared_from_this<ProxyConnection> {
 public:
  ProxyConnection(EventLoop& loop, std::unique_ptr<Stream> client, std::string credentials)
      : credentials_(std::move(credentials)),
        client_{std::move(client)},
        peer_{std::make_shared<Stream>(Stream::Socket(loop.get_context()), nullptr)} {}

  void read_greeting() {
    read_bytes(kGreeting.size(), [this] {
      if (message_ == kGreeting) {
        write_bytes(client_, kGreetingReply, [this] { read_credentials(); });
      }
    });
  }

 private:
  struct Side {
    std::shared_ptr<Stream> stream;
    std::array<char, 64 << 10> input{};
  };

  void close_sockets() const {
    close_stream(*client_.stream);
    close_stream(*peer_.stream);
  }

  auto create_handler(std::function<void()> on_success) {
    return [self = shared_from_this(), on_success = std::move(on_success)](
               error_code error, auto...) { error ? self->close_sockets() : on_success(); };
  }

  void read_bytes(size_t size, std::function<void()> on_success) {
    message_.resize(size);
    boost::asio::async_read(client_.stream->get_socket(), buffer(message_),
                            create_handler(std::move(on_success)));
  }

  void write_bytes(Side& destination, std::string_view bytes, std::function<void()> on_success) {
    boost::asio::async_write(destination.stream->get_socket(), buffer(bytes),
                             create_handler(std::move(on_success)));
  }

  void read_credentials() {
    read_bytes(credentials_.size(), [this] {
      if (CRYPTO_memcmp(message_.data(), credentials_.data(), credentials_.size()) == 0) {
        write_bytes(client_, kCredentialsReply, [this] { read_request(); });
      }
    });
  }

  void read_request() {
    read_bytes(kRequestPrefix.size() + 1, [this] {
      if (message_.starts_with(kRequestPrefix)) {
        read_bytes(static_cast<uint8_t>(message_.back()) + sizeof(uint16_t),
                   [this] { connect_peer(); });
      }
    });
  }

  void connect_peer() {
    const size_t name_size = message_.size() - sizeof(uint16_t);
    const HostPort address{message_.substr(0, name_size),
                           static_cast<uint16_t>(static_cast<uint8_t>(message_[name_size]) << 8 |
                                                 static_cast<uint8_t>(message_.back()))};
    // etcd sends nothing before the reply, so until then this only detects its timeout.
    forward_bytes(client_, peer_);
    connect_stream(peer_.stream, address, create_handler([this] {
                     write_bytes(client_, kSuccessReply, [this] { forward_bytes(peer_, client_); });
                   }));
  }

  void forward_bytes(Side& source, Side& destination) {
    source.stream->get_socket().async_read_some(
        buffer(source.input), [&, self = shared_from_this()](error_code error, size_t size) {
          if (error) {
            close_sockets();
          } else {
            write_bytes(destination, {source.input.data(), size},
                        [this, &source, &destination] { forward_bytes(source, destination); });
          }
        });
  }

  std::string credentials_;
  Side client_;
  Side peer_;
  std::string message_;
};

}  // namespace

absl::Status PeerProxy::start_proxy(const std::vector<HostPort>& peers) {
  const auto is_numeric = [](const HostPort& peer) {
    error_code error;
    boost::asio::ip::make_address(peer.host, error);
    return !error;
  };
  if (std::ranges::all_of(peers, is_numeric)) {
    return absl::OkStatus();
  }
  std::array<uint8_t, 16> secret{};
  if (RAND_bytes(secret.data(), secret.size()) != 1) {
    return absl::InternalError("cannot generate the proxy's password: " + take_openssl_error());
  }
  const std::string password = fmt::format("{:02x}", fmt::join(secret, ""));
  const std::string credentials =
      fmt::format("{}{}{}", kCredentialsPrefix, static_cast<char>(password.size()), password);
  auto acceptor = Acceptor::create(
      loop_, {"127.0.0.1", 0}, nullptr, TlsPurpose::kStoreServer,
      [this, credentials](std::unique_ptr<Stream> stream, const HostPort&) {
        std::make_shared<ProxyConnection>(loop_, std::move(stream), credentials)->read_greeting();
      });
  if (!acceptor.ok()) {
    return acceptor.status();
  }
  acceptor_ = *std::move(acceptor);
  const std::string url =
      fmt::format("socks5://etcd:{}@127.0.0.1:{}", password, acceptor_->get_port());
  environment_ = {"HTTP_PROXY=" + url, "HTTPS_PROXY=" + url, "NO_PROXY=0.0.0.0/0"};
  thread_ = std::thread([this] { loop_.run(); });
  return absl::OkStatus();
}

PeerProxy::~PeerProxy() {
  if (thread_.joinable()) {
    loop_.stop();
    thread_.join();
  }
}

}  // namespace zinnia::kv
