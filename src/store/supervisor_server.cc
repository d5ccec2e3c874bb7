#include "store/supervisor_server.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>

namespace zinnia::kv {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

constexpr uint64_t kMaxRequestSize = 4096;
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kAcceptRetryInterval = 100ms;

class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Stream::Socket socket, TlsIdentityPointer tls,
                   const SupervisorServer::Handler& handler)
      : stream_(std::move(socket), std::move(tls)),
        idle_timer_(stream_.get_executor()),
        handler_(handler) {}

  void start_handshake() {
    restart_idle_timer();
    stream_.start_handshake(TlsPurpose::kStoreServer,
                            [self = shared_from_this()](error_code error) {
                              if (!error) {
                                self->read_request();
                              }
                            });
  }

 private:
  void restart_idle_timer() {
    idle_timer_.expires_after(kIdleTimeout);
    idle_timer_.async_wait([weak_self = weak_from_this()](error_code error) {
      if (const auto self = weak_self.lock(); self && !error) {
        close_stream(self->stream_);
      }
    });
  }

  void read_request() {
    restart_idle_timer();
    parser_.emplace().body_limit(kMaxRequestSize);
    http::async_read(stream_, buffer_, *parser_,
                     [self = shared_from_this()](error_code error, size_t) {
                       if (!error) {
                         self->handle_request();
                       }
                     });
  }

  void handle_request() {
    handler_(std::string(parser_->get().target()),
             Json::parse(parser_->get().body(), nullptr, /*allow_exceptions=*/false),
             [self = shared_from_this()](const absl::StatusOr<Json>& result) {
               self->write_response(result);
             });
  }

  void write_response(const absl::StatusOr<Json>& result) {
    const Json body = result.ok() ? *result
                                  : Json{{"code", result.status().raw_code()},
                                         {"message", std::string(result.status().message())}};
    response_.result(result.ok() ? http::status::ok : http::status::service_unavailable);
    response_.body() = body.dump(-1, ' ', false, Json::error_handler_t::replace);
    response_.prepare_payload();
    http::async_write(stream_, response_, [self = shared_from_this()](error_code error, size_t) {
      if (!error) {
        self->read_request();
      }
    });
  }

  Stream stream_;
  boost::asio::steady_timer idle_timer_;
  const SupervisorServer::Handler& handler_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
};

}  // namespace

SupervisorServer::SupervisorServer(Acceptor acceptor, Handler handler, TlsIdentityPointer tls)
    : acceptor_(std::move(acceptor)),
      retry_timer_(acceptor_.get_executor()),
      handler_(std::move(handler)),
      tls_(std::move(tls)) {
  accept_connection();
}

void SupervisorServer::accept_connection() {
  accept_stream(acceptor_, [this](error_code error, Stream::Socket socket) {
    if (error) {
      retry_timer_.expires_after(kAcceptRetryInterval);
      retry_timer_.async_wait([this](error_code) { accept_connection(); });
      return;
    }
    std::make_shared<ServerConnection>(std::move(socket), tls_, handler_)->start_handshake();
    accept_connection();
  });
}

}  // namespace zinnia::kv
