#include "http/http_connection.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
// Boost.URL's implementation, which exactly one source file includes.
#include <boost/url/src.hpp>

#include "config/json_message.h"
#include "transport/event_loop.h"
#include "transport/stream.h"
#include "zinnia/api.pb.h"

namespace zinnia {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

// Also bounds a chunk's size line and the trailer, which the parser takes only in one piece.
constexpr uint32_t kMaxHeaderSize = 16 * 1024;
// For a whole request, the wait for its first byte included, and for a whole reply.
constexpr Duration kTransferTimeout = 60s;
// An older connection closes after its next reply, so that certificates are verified again.
constexpr Duration kMaxConnectionAge = 60s;
constexpr Duration kLingerTimeout = 5s;

HttpReply describe_parse_error(error_code error, size_t body_limit) {
  if (error == http::error::body_limit) {
    return create_error_reply(
        413, fmt::format("the request body exceeds the limit of {} bytes", body_limit));
  }
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    return create_error_reply(
        431,
        fmt::format("the request's header, trailer or chunk line exceeds the limit of {} bytes",
                    kMaxHeaderSize));
  }
  return create_error_reply(400, "malformed HTTP request: " + error.message());
}

bool has_peer_closed(int socket) {
  pollfd entry{.fd = socket, .events = POLLRDHUP};
  return poll(&entry, 1, 0) == 1;
}

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::unique_ptr<Stream> stream, HttpMessageHandler handler,
                 HttpBodyLimitSelector select_body_limit)
      : stream_(std::move(stream)),
        handler_(std::move(handler)),
        select_body_limit_(std::move(select_body_limit)),
        timer_(stream_->get_executor()) {}

  void read_request() {
    keeps_alive_ = false;
    is_head_request_ = false;
    parser_.emplace();
    parser_->header_limit(kMaxHeaderSize);
    parser_->body_limit(UINT64_MAX);  // handle_header() lowers it.
    set_timeout(kTransferTimeout);
    http::async_read_header(*stream_, buffer_, *parser_,
                            continue_with(&HttpConnection::handle_header));
  }

  void send_reply(HttpReply reply) {
    response_ = {};
    response_.result(reply.status);
    response_.set(http::field::content_type, reply.content_type);
    response_.set("Content-Security-Policy",
                  "default-src 'self'; img-src data:; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : reply.headers) {
      response_.set(name, value);
    }
    response_.keep_alive(keeps_alive_);
    response_.content_length(reply.body.size());
    if (!is_head_request_) {
      response_.body() = std::move(reply.body);
    }
    set_timeout(kTransferTimeout);
    http::async_write(
        *stream_, response_,
        continue_with(keeps_alive_ ? &HttpConnection::read_request : &HttpConnection::shut_down));
  }

 private:
  // Returns a completion handler. After a network error or a timeout, nothing refers to the
  // connection any more, which closes it.
  std::function<void(error_code, size_t)> continue_with(void (HttpConnection::*step)()) {
    return [self = shared_from_this(), step](error_code error, size_t /*size*/) {
      if (!error) {
        std::invoke(step, *self);
      } else if (error.category() == make_error_code(http::error::bad_method).category() &&
                 error != http::error::end_of_stream) {
        self->send_reply(describe_parse_error(error, self->body_limit_));
      }
    };
  }

  void set_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_self = weak_from_this()](error_code error) {
      if (const auto self = weak_self.lock(); self && !error) {
        self->stream_->get_socket().close(error);  // NOLINT(bugprone-unused-return-value)
      }
    });
  }

  void handle_header() {
    const auto& request = parser_->get();
    is_head_request_ = request.method() == http::verb::head;
    const auto target = boost::urls::parse_origin_form(request.target());
    body_limit_ = select_body_limit_(
        {.method = std::string(request.method_string()), .path = target ? target->path() : ""});
    parser_->body_limit(body_limit_);
    if (parser_->content_length().value_or(0) > body_limit_) {
      send_reply(describe_parse_error(http::error::body_limit, body_limit_));
    } else if (request[http::field::content_type].starts_with("multipart/") ||
               request.count(http::field::content_encoding) != 0) {
      send_reply(create_error_reply(
          415, "the request body must be JSON, without multipart framing or a Content-Encoding"));
    } else if (boost::beast::iequals(request[http::field::expect], "100-continue")) {
      response_ = {http::status::continue_, request.version()};
      http::async_write(*stream_, response_, continue_with(&HttpConnection::read_body));
    } else {
      read_body();
    }
  }

  void read_body() {
    http::async_read(*stream_, buffer_, *parser_, continue_with(&HttpConnection::handle_request));
  }

  void handle_request() {
    http::request<http::string_body> request = parser_->release();
    keeps_alive_ = request.keep_alive() && read_clock() - start_time_ < kMaxConnectionAge;
    const auto target = boost::urls::parse_origin_form(request.target());
    if (!target) {
      send_reply(create_error_reply(400, "the request target is not a percent-encoded path"));
      return;
    }
    HttpMessage message{
        .method = std::string(request.method_string()),
        .path = target->path(),
        .body = std::move(request.body()),
        .is_abandoned = std::bind_front(has_peer_closed, stream_->get_socket().native_handle())};
    for (const boost::urls::param& parameter : target->params()) {
      if (!parameter.key.empty()) {
        message.query_parameters.emplace_back(parameter.key, parameter.value);
      }
    }
    for (const auto& header : request) {
      message.headers.emplace(absl::AsciiStrToLower(std::string(header.name_string())),
                              std::string(header.value()));
    }
    timer_.cancel();
    // The callback gives up its reference, so that only the loop's thread destroys the stream.
    handler_(std::move(message), [self = shared_from_this(),
                                  executor = stream_->get_executor()](HttpReply reply) mutable {
      asio::post(executor, [self = std::move(self), reply = std::move(reply)]() mutable {
        self->send_reply(std::move(reply));
      });
    });
  }

  // Closing with unread input would reset the connection before the client has read the reply.
  void shut_down() {
    handler_ = nullptr;
    response_ = {};
    error_code ignored;
    // NOLINTNEXTLINE(bugprone-unused-return-value)
    stream_->get_socket().shutdown(asio::socket_base::shutdown_send, ignored);
    set_timeout(kLingerTimeout);
    buffer_.clear();
    discard_input();
  }

  void discard_input() {
    stream_->get_socket().async_read_some(buffer_.prepare(buffer_.max_size()),
                                          continue_with(&HttpConnection::discard_input));
  }

  std::unique_ptr<Stream> stream_;
  HttpMessageHandler handler_;
  HttpBodyLimitSelector select_body_limit_;
  size_t body_limit_ = 0;
  asio::steady_timer timer_;
  boost::beast::flat_buffer buffer_{kMaxHeaderSize};
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  Time start_time_ = read_clock();
  // False until a request has been read to its end: an unread body is never parsed as a request.
  bool keeps_alive_ = false;
  bool is_head_request_ = false;
};

}  // namespace

std::string HttpMessage::get_header(const std::string& lowercase_name) const {
  const auto header = headers.find(lowercase_name);
  return header == headers.end() ? "" : header->second;
}

HttpReply create_error_reply(int status, std::string_view message) {
  proto::ApiError error;
  error.set_error(std::string(message));
  return {.status = status, .body = format_json_message(error)};
}

void serve_http_connection(std::unique_ptr<Stream> stream, HttpMessageHandler handler,
                           HttpBodyLimitSelector select_body_limit) {
  std::make_shared<HttpConnection>(std::move(stream), std::move(handler),
                                   std::move(select_body_limit))
      ->read_request();
}

void refuse_http_connection(std::unique_ptr<Stream> stream, HttpReply reply) {
  std::make_shared<HttpConnection>(std::move(stream), nullptr, nullptr)
      ->send_reply(std::move(reply));
}

}  // namespace zinnia
